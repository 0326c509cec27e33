//! A line to the ledger: one task that holds a connection to some replica, and moves to the next
//! when that one leaves or falls silent.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use meterline_host::{Net, Stream, frame, patience};
use meterline_protocol::{
    Height, LedgerId, SecretKey, VERSION,
    ledger::{
        Status,
        wire::{Goodbye, MAX_REPLY, MAX_UNANSWERED, QUIET_HEARTBEAT, Reply, Request},
    },
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::{Notify, Semaphore, mpsc, oneshot, watch},
    task::JoinHandle,
    time::{Instant, sleep, timeout},
};

use super::{Error, Network};

/// A live replica speaks twice a second while a call is open. One that is then silent for this long
/// is frozen or cut off.
const SILENCE: Duration = Duration::from_secs(2);
/// A replica holds a query for at most 5 s, and says as often that a transaction is still waiting.
/// One that says nothing of its oldest call for this long has a thread that hangs, even if it
/// still answers other calls.
const CALL_TIMEOUT: Duration = Duration::from_secs(8);
/// The pause before trying the next replica.
const PAUSE: Duration = Duration::from_millis(50);

/// Asks one replica how it is doing, whether it is serving or not.
pub async fn status_of(net: &dyn Net, network: &Network, address: &str) -> Result<Status, Error> {
    let greeting = greet(net, network, address, None, Request::Status { id: 0 });
    match patience::timeout(SILENCE, greeting).await.map_err(|_| silent(address))?? {
        (Reply::Status { status, .. }, ..) => Ok(status),
        _ => Err(Error::Nonsense),
    }
}

/// Asks the replica that has `network`'s key which ledger it serves.
pub async fn id_of(net: &dyn Net, network: &Network, address: &str) -> Result<LedgerId, Error> {
    let hello = Request::Hello { version: VERSION, ledger: network.ledger };
    let greeting = greet(net, network, address, None, hello);
    match patience::timeout(SILENCE, greeting).await.map_err(|_| silent(address))? {
        Err(Error::Goodbye(Goodbye::WrongLedger { ledger })) => Ok(ledger),
        greeted => greeted.map(|_| network.ledger),
    }
}

/// Connects, says `first` and reads the reply.
async fn greet(
    net: &dyn Net,
    network: &Network,
    address: &str,
    key: Option<&SecretKey>,
    first: Request,
) -> Result<(Reply, Stream, frame::Reader), Error> {
    let exchange = async {
        let mut stream = net.dial(address, network.key, key).await?;
        frame::send(&mut stream, &first).await?;
        let mut reader = frame::Reader::new(MAX_REPLY);
        Ok::<_, frame::Error>((reader.next(&mut stream).await?, stream, reader))
    };
    match exchange.await {
        Ok((Reply::Goodbye(goodbye), ..)) => Err(goodbye.into()),
        Ok(greeted) => Ok(greeted),
        Err(error) => Err(unreachable(format_args!("{address}: {error}"))),
    }
}

fn silent(address: &str) -> Error {
    unreachable(format_args!("{address} does not answer"))
}

fn unreachable(why: impl ToString) -> Error {
    Error::Unreachable(why.to_string())
}

struct Call {
    id: u32,
    request: Request,
    reply: oneshot::Sender<Reply>,
}

pub struct Line {
    next_id: AtomicU32,
    calls: mpsc::Sender<Call>,
    news: Arc<News>,
    task: JoinHandle<()>,
}

struct News {
    /// The newest block that any replica has told of.
    height: watch::Sender<Option<Height>>,
    /// Each value sent here fails the calls that are waiting.
    trouble: watch::Sender<Error>,
}

impl Line {
    /// `first` picks the replica to try first, so that clients spread over them.
    pub fn open(
        net: Arc<dyn Net>,
        network: Network,
        key: Option<SecretKey>,
        first: u64,
        patience: Duration,
    ) -> Self {
        let (calls, waiting) = mpsc::channel(MAX_UNANSWERED);
        let trouble = watch::Sender::new(Error::Nonsense);
        let news = Arc::new(News { height: watch::Sender::new(None), trouble });
        let keeper = Keeper { net, network, key, waiting, news: news.clone(), timeouts: 0 };
        let task = tokio::spawn(keeper.run(first as u16, patience));
        Self { next_id: AtomicU32::new(0), calls, news, task }
    }

    pub fn height(&self) -> Option<Height> {
        *self.news.height.borrow()
    }

    pub async fn reach(&self, height: Height) -> Result<Height, Error> {
        let mut known = self.news.height.subscribe();
        self.patiently(async {
            let reached = known.wait_for(|known| *known >= Some(height)).await;
            reached.expect("the line holds the sender").unwrap_or_default()
        })
        .await
    }

    /// Sends the request, on one connection after another, until it is answered.
    pub async fn call(&self, mut request: impl FnMut(u32) -> Request) -> Result<Reply, Error> {
        self.patiently(async {
            loop {
                let (id, (reply, replied)) =
                    (self.next_id.fetch_add(1, Ordering::Relaxed), oneshot::channel());
                self.calls.send(Call { id, request: request(id), reply }).await.ok()?;
                if let Ok(reply) = replied.await {
                    return Some(reply);
                }
            }
        })
        .await?
        .ok_or_else(|| unreachable("the runtime that connected to it has stopped"))
    }

    async fn patiently<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        let mut trouble = self.news.trouble.subscribe();
        tokio::select! {
            biased;
            done = work => Ok(done),
            _ = trouble.changed() => Err(trouble.borrow().clone()),
        }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Keeper {
    net: Arc<dyn Net>,
    network: Network,
    /// The key that it proves to the ledger, if any.
    key: Option<SecretKey>,
    waiting: mpsc::Receiver<Call>,
    news: Arc<News>,
    /// How many greetings have timed out since the last welcome.
    timeouts: usize,
}

impl Keeper {
    async fn run(mut self, first: u16, patience: Duration) {
        let mut served = Instant::now();
        // A minority of the replicas may have the wrong genesis or version while the others serve.
        let mut mismatched = BTreeSet::new();
        let count = self.network.addresses.len();
        for turn in usize::from(first).. {
            let error = match self.connect(turn, || served.elapsed() >= patience).await {
                Ok((stream, reader)) => {
                    let Err(error) = self.converse(stream, reader).await;
                    (served, self.timeouts) = (Instant::now(), 0);
                    mismatched.clear();
                    error
                }
                Err(error) => error,
            };
            tracing::debug!(%error, "trying another ledger replica");
            match error {
                Error::Goodbye(Goodbye::Elsewhere) | Error::Unreachable(_)
                    if served.elapsed() < patience => {}
                Error::Goodbye(Goodbye::Elsewhere) => {
                    self.news.trouble.send_replace(unreachable("no replica is serving"));
                }
                Error::Goodbye(Goodbye::WrongLedger { .. } | Goodbye::Version { .. }) => {
                    mismatched.insert(turn % count);
                    if 2 * mismatched.len() > count || served.elapsed() >= patience {
                        self.news.trouble.send_replace(error);
                    }
                }
                lasting => drop(self.news.trouble.send_replace(lasting)),
            }
            sleep(PAUSE + (served.elapsed() / 20).min(5 * PAUSE)).await;
        }
    }

    /// The public has tens of thousands of idle connections. The few hubs and validators keep the
    /// heartbeats, by which they find a frozen replica sooner.
    fn is_quiet(&self) -> bool {
        self.key.is_none()
    }

    /// The public is many, so it waits longer for a welcome while no replica gives one in time.
    /// Once the line `is_overdue`, calls do not wait with it.
    async fn connect(
        &mut self,
        turn: usize,
        is_overdue: impl Fn() -> bool,
    ) -> Result<(Stream, frame::Reader), Error> {
        let addresses = &self.network.addresses;
        let address = turn.checked_rem(addresses.len()).map(|index| &addresses[index]);
        let address = address.ok_or_else(|| unreachable("no address is given"))?;
        let timeouts = if self.is_quiet() { self.timeouts } else { 0 };
        {
            let mut hello = pin!(self.say_hello(address));
            for _ in 0..patience::backoff(timeouts, addresses.len()) {
                if let Ok(answer) = patience::timeout(SILENCE, &mut hello).await {
                    return answer;
                }
                if is_overdue() {
                    self.news.trouble.send_replace(silent(address));
                }
            }
        }
        self.timeouts += 1;
        Err(silent(address))
    }

    async fn say_hello(&self, address: &str) -> Result<(Stream, frame::Reader), Error> {
        let say = |hello| greet(&*self.net, &self.network, address, self.key.as_ref(), hello);
        let (version, ledger) = (VERSION, self.network.ledger);
        let quiet = match self.is_quiet() {
            true => Some(say(Request::QuietHello { version, ledger }).await),
            false => None,
        };
        let greeted = match quiet {
            None | Some(Err(Error::Goodbye(Goodbye::Malformed(_)))) => {
                say(Request::Hello { version, ledger }).await
            }
            Some(greeted) => greeted,
        };
        match greeted? {
            (Reply::Welcome { height }, stream, reader) => {
                self.news.learn(height);
                Ok((stream, reader))
            }
            _ => Err(Error::Nonsense),
        }
    }

    /// When this returns, its unanswered calls are dropped, and their callers send them again.
    async fn converse(
        &mut self,
        stream: Stream,
        reader: frame::Reader,
    ) -> Result<Infallible, Error> {
        let ((from, to), is_quiet) = (tokio::io::split(stream), self.is_quiet());
        let open = Open {
            calls: Mutex::default(),
            called: Notify::new(),
            room: Semaphore::new(MAX_UNANSWERED),
        };
        tokio::select! {
            biased;
            ended = open.listen(from, reader, &self.news, is_quiet) => ended,
            ended = open.speak(to, &mut self.waiting) => ended,
        }
    }
}

impl News {
    fn learn(&self, height: Height) {
        self.height.send_if_modified(|known| {
            let newer = Some(height) > *known;
            *known = Some(height).max(*known);
            newer
        });
    }
}

/// The unanswered calls of one connection.
struct Open {
    calls: Mutex<BTreeMap<u32, oneshot::Sender<Reply>>>,
    called: Notify,
    room: Semaphore,
}

impl Open {
    async fn speak(
        &self,
        mut to: impl AsyncWrite + Unpin,
        waiting: &mut mpsc::Receiver<Call>,
    ) -> Result<Infallible, Error> {
        let mut bytes = Vec::new();
        loop {
            if waiting.is_empty() || self.room.available_permits() == 0 || bytes.len() > 16 << 10 {
                to.write_all(&bytes).await.map_err(unreachable)?;
                to.flush().await.map_err(unreachable)?;
                bytes.clear();
            }
            let room = self.room.acquire().await.map_err(unreachable)?;
            let call = waiting.recv().await.ok_or_else(|| unreachable("the line is closed"))?;
            if !call.reply.is_closed() {
                room.forget();
                self.calls.lock().insert(call.id, call.reply);
                self.called.notify_waiters();
                frame::put(&mut bytes, &call.request);
            }
        }
    }

    /// Resolves once a live replica would have spoken again.
    async fn until_overdue(&self, is_quiet: bool) {
        if is_quiet && self.calls.lock().is_empty() {
            let _ = timeout(QUIET_HEARTBEAT, self.called.notified()).await;
        }
        patience::sleep(SILENCE).await;
    }

    async fn listen(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut reader: frame::Reader,
        news: &News,
        is_quiet: bool,
    ) -> Result<Infallible, Error> {
        let mut oldest_call = None;
        let mut oldest_since = Instant::now();
        loop {
            let oldest_now = self.calls.lock().keys().next().copied();
            if oldest_now != oldest_call {
                oldest_call = oldest_now;
                oldest_since = Instant::now();
            }
            let is_stuck = oldest_call.is_some() && oldest_since.elapsed() > CALL_TIMEOUT;
            let reply = tokio::select! {
                biased;
                reply = reader.next(&mut from) => reply.map_err(unreachable)?,
                // If it is we who are late, the answer is among what we have yet to read.
                () = async {}, if is_stuck => return Err(unreachable("a replica left a call unanswered")),
                () = self.until_overdue(is_quiet) => return Err(unreachable("a replica fell silent")),
            };
            if let Reply::Tip { height } | Reply::Found { height, .. } = reply {
                news.learn(height);
            }
            let id = match reply {
                Reply::Tip { .. } => continue,
                // Leaving would cost the transaction its place in the queue.
                Reply::Waiting { id } => {
                    if oldest_call == Some(id) {
                        oldest_since = Instant::now();
                    }
                    continue;
                }
                Reply::Goodbye(goodbye) => return Err(goodbye.into()),
                Reply::Welcome { .. } => return Err(Error::Nonsense),
                Reply::Submitted { id, .. }
                | Reply::Found { id, .. }
                | Reply::NotYet { id }
                | Reply::Status { id, .. } => id,
            };
            let caller = self.calls.lock().remove(&id).ok_or(Error::Nonsense)?;
            self.room.add_permits(1);
            // The caller may have lost interest.
            let _ = caller.send(reply);
        }
    }
}

#[cfg(test)]
mod tests;
