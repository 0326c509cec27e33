//! One client's connection.
//!
//! Its memory is bounded whatever the client does: one frame being read, a fixed number of small
//! unanswered requests, and one batch of replies. An answer is looked up only when it can be sent.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use meterline_host::{Incoming, Stream, frame};
use meterline_listener::{Buffer, Caller, Class, Frames, Place};
use meterline_protocol::{
    Height, PublicKey, VERSION,
    ledger::{
        Status,
        wire::{Goodbye, MAX_REQUEST, MAX_UNANSWERED, QUIET_HEARTBEAT, Query, Reply, Request},
    },
};
use meterline_settlement::Chain;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::{mpsc, oneshot},
    time::{MissedTickBehavior, interval, sleep, timeout},
};

use crate::{
    dismissal::until_dismissed,
    machine::{Verdict, View},
    server::{Backend, Standing},
};

/// How long a client may take over its greeting, or over reading one batch of replies.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long a query waits for a block.
const HOLD: Duration = Duration::from_secs(5);
const HEARTBEAT: Duration = Duration::from_millis(500);
/// Requests that are read before the writing half has taken them up.
const READ_AHEAD: usize = 16;
/// Replies that are ready together are written together, up to about this many bytes.
const BATCH: usize = 16 << 10;

/// Connections take turns at intake, so an admitted key may hold only a few. Otherwise one lying
/// validator, or one stolen hot key, could make every hub's root wait behind thousands of its own.
/// This is enough for each replica of a hub of five, with room for connections that it has abandoned.
const MAX_CONNECTIONS_PER_KEY: usize = 16;

/// Whom a listener serves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Audience {
    Anyone,
    /// Callers who prove the key of an admitted hub, or of one of its validators.
    Admitted,
}

/// What one listener's connections share.
pub struct Node<B> {
    pub audience: Audience,
    pub view: View,
    pub backend: B,
}

/// A verdict that is to come. `None` means that the outcome is unknown.
pub type Decision = BoxFuture<'static, Option<Verdict>>;

/// A request that is ready to be answered.
enum Ready {
    Submit { id: u32, verdict: Option<Verdict> },
    Ask { id: u32, query: Option<Query> },
    Status { id: u32 },
    Waiting { id: u32, rest: Option<Decision> },
}

/// Why a connection ends, and so its last words.
struct End(Option<Reply>);

impl From<Goodbye> for End {
    fn from(goodbye: Goodbye) -> Self {
        Self(Some(Reply::Goodbye(goodbye)))
    }
}

impl From<frame::Error> for End {
    fn from(error: frame::Error) -> Self {
        match error {
            frame::Error::Closed | frame::Error::Io(_) => Self(None),
            _ => Goodbye::Malformed(error.to_string()).into(),
        }
    }
}

/// Serves one connection to its end.
pub async fn serve(incoming: Box<dyn Incoming>, node: Arc<Node<impl Backend>>, place: Place) {
    let Ok(Ok((stream, key))) = timeout(PATIENCE, incoming.secure()).await else { return };
    let (from, to) = tokio::io::split::<Stream>(stream);
    let mut ear = Ear { from, frames: place.frames(MAX_REQUEST) };
    let mut mouth = Mouth { to, bytes: Vec::new(), written: 0, buffer: place.buffer() };
    let Err(End(Some(last))) = node.converse(key, &place, &mut ear, &mut mouth).await else {
        return;
    };
    frame::put(&mut mouth.bytes, &last);
    if mouth.flush().await.is_ok() {
        // Closing with unread input resets the connection, which could lose those words.
        let linger = async {
            mouth.to.shutdown().await?;
            tokio::io::copy(&mut ear.from, &mut tokio::io::sink()).await
        };
        let _ = timeout(HEARTBEAT, linger).await;
    }
}

impl<B: Backend> Node<B> {
    async fn converse(
        &self,
        key: Option<PublicKey>,
        place: &Place,
        ear: &mut Ear<impl AsyncRead + Unpin>,
        mouth: &mut Mouth<impl AsyncWrite + Unpin>,
    ) -> Result<Infallible, End> {
        let mut dismissed = std::future::pending().boxed();
        if self.audience == Audience::Admitted {
            let is_admitted = |key: &_| self.view.latest().read(|it| it.book().is_admitted(key));
            let Some(key) = key.filter(is_admitted) else {
                // A replica that is not serving may not have heard of the admission yet.
                let serving = self.backend.standing().serving;
                return Err(if serving { Goodbye::NotAdmitted } else { Goodbye::Elsewhere }.into());
            };
            place.identify(Class::Operator, Caller::Key(key));
            place.limit_caller_to(MAX_CONNECTIONS_PER_KEY);
            dismissed = until_dismissed(self.view.clone(), key).boxed();
        }
        let is_quiet = timeout(PATIENCE, self.greet(ear)).await.map_err(|_| End(None))??;
        frame::put(&mut mouth.bytes, &Reply::Welcome { height: self.view.height() });
        let (requests, mut waiting) = mpsc::channel(READ_AHEAD);
        tokio::select! {
            biased;
            () = self.backend.stops_serving() => Err(Goodbye::Elsewhere.into()),
            goodbye = dismissed => Err(goodbye.into()),
            ended = self.listen(ear, requests) => ended,
            ended = self.speak(mouth, &mut waiting, place.buffer(), is_quiet) => ended,
        }
    }

    /// Returns whether the client has asked for no heartbeats while it is idle.
    async fn greet(&self, ear: &mut Ear<impl AsyncRead + Unpin>) -> Result<bool, End> {
        let (first, is_quiet) = match ear.next().await? {
            Request::QuietHello { version, ledger } => (Request::Hello { version, ledger }, true),
            other => (other, false),
        };
        let goodbye = match first {
            Request::Status { id } => {
                return Err(End(Some(Reply::Status { id, status: self.status() })));
            }
            Request::Hello { version, .. } if version != VERSION => {
                Goodbye::Version { speaks: VERSION }
            }
            Request::Hello { ledger: wanted, .. } => match self.view.ledger() {
                Some(ledger) if ledger != wanted => Goodbye::WrongLedger { ledger },
                // A new client sees whatever an earlier one did.
                Some(_) if self.backend.standing().serving && self.backend.catch_up().await => {
                    return Ok(is_quiet);
                }
                _ => Goodbye::Elsewhere,
            },
            _ => Goodbye::Malformed("open with a hello".into()),
        };
        Err(goodbye.into())
    }

    async fn listen(
        &self,
        ear: &mut Ear<impl AsyncRead + Unpin>,
        requests: mpsc::Sender<BoxFuture<'static, Ready>>,
    ) -> Result<Infallible, End> {
        loop {
            let room = requests.reserve().await.map_err(|_| End(None))?;
            let ready = match ear.next().await? {
                Request::Hello { .. } | Request::QuietHello { .. } => {
                    Err(Goodbye::Malformed("say hello only once".into()))?
                }
                Request::Submit { id, transaction } => {
                    let notice = || std::future::ready(Ready::Waiting { id, rest: None }).boxed();
                    let still_waiting = || drop(requests.try_send(notice()));
                    // It counts as unanswered from now on, so that heartbeats go out while it waits.
                    let (hand_over, offered) = oneshot::channel();
                    room.send(Box::pin(async move {
                        match offered.await {
                            Ok(decision) => Self::await_verdict(id, decision).await,
                            Err(_) => Ready::Submit { id, verdict: None },
                        }
                    }));
                    let decided = self.backend.offer(transaction, still_waiting).await;
                    let _ = hand_over.send(confirmed(self.view.clone(), decided).boxed());
                    continue;
                }
                Request::Ask { id, at_least, query } => {
                    let needed = match query {
                        Query::Block { height, .. } => height.max(at_least),
                        Query::Feed { from, .. } => from.height.max(at_least),
                        _ => at_least,
                    };
                    let reached = reach(self.view.clone(), needed);
                    reached.map(move |ok| Ready::Ask { id, query: ok.then_some(query) }).boxed()
                }
                Request::Status { id } => async move { Ready::Status { id } }.boxed(),
            };
            room.send(ready);
        }
    }

    fn await_verdict(id: u32, mut decision: Decision) -> BoxFuture<'static, Ready> {
        let Some(every) = B::WAITING_EVERY else {
            return decision.map(move |verdict| Ready::Submit { id, verdict }).boxed();
        };
        Box::pin(async move {
            match timeout(every, &mut decision).await {
                Ok(verdict) => Ready::Submit { id, verdict },
                Err(_) => Ready::Waiting { id, rest: Some(decision) },
            }
        })
    }

    async fn speak(
        &self,
        mouth: &mut Mouth<impl AsyncWrite + Unpin>,
        waiting: &mut mpsc::Receiver<BoxFuture<'static, Ready>>,
        mut held: Buffer,
        is_quiet: bool,
    ) -> Result<Infallible, End> {
        let (mut unanswered, mut tip) = (FuturesUnordered::new(), self.view.tip.clone());
        let mut heartbeat = interval(HEARTBEAT);
        heartbeat.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            held.set(unanswered.len() * B::UNANSWERED_BYTES);
            let room = unanswered.len() < MAX_UNANSWERED;
            let is_resting = is_quiet && unanswered.is_empty();
            let reply = tokio::select! {
                biased;
                _ = heartbeat.tick(), if !is_resting => Reply::Tip { height: self.view.height() },
                Ok(()) = tip.changed() => Reply::Tip { height: self.view.height() },
                Some(mut ready) = unanswered.next() => {
                    if let Ready::Waiting { id, rest } = &mut ready {
                        unanswered.extend(rest.take().map(|rest| Self::await_verdict(*id, rest)));
                    }
                    self.answer(ready)?
                }
                Some(request) = waiting.recv(), if room => {
                    unanswered.push(request);
                    continue;
                }
                () = std::future::ready(()), if !mouth.bytes.is_empty() => {
                    mouth.flush().await?;
                    continue;
                }
                () = sleep(QUIET_HEARTBEAT), if is_resting => Reply::Tip { height: self.view.height() },
            };
            frame::put(&mut mouth.bytes, &reply);
            if mouth.bytes.len() >= BATCH {
                mouth.flush().await?;
                tokio::task::yield_now().await;
            }
        }
    }

    fn answer(&self, ready: Ready) -> Result<Reply, Goodbye> {
        Ok(match ready {
            Ready::Submit { id, verdict } => {
                Reply::Submitted { id, result: verdict.ok_or(Goodbye::Elsewhere)? }
            }
            Ready::Ask { id, query: None } => Reply::NotYet { id },
            Ready::Ask { id, query: Some(query) } => {
                let (height, finding) =
                    self.backend.find(&self.view, query).ok_or(Goodbye::Elsewhere)?;
                Reply::Found { id, height, finding }
            }
            Ready::Status { id } => Reply::Status { id, status: self.status() },
            Ready::Waiting { id, .. } => Reply::Waiting { id },
        })
    }

    pub fn status(&self) -> Status {
        let Standing { replica, leader, serving, waiting_for } = self.backend.standing();
        let chain = self.view.chain();
        Status {
            replica,
            leader,
            serving,
            waiting_for,
            newest: chain.read(Chain::newest),
            queued: self.view.latest().read(Chain::queued),
            providers: chain.read(|chain| chain.book().provider_count()),
            terms: chain.read(|chain| chain.book().terms()),
        }
    }
}

/// Intake may have taken a verdict from a block that no majority has confirmed yet (R8).
async fn confirmed(view: View, decided: Decision) -> Option<Verdict> {
    let verdict = decided.await?;
    let height = view.latest().height();
    reach(view, height).await.then_some(verdict)
}

/// Whether the block came in time.
async fn reach(mut view: View, height: Height) -> bool {
    let reached = timeout(HOLD, view.tip.wait_for(|tip| tip.height >= height)).await;
    matches!(reached, Ok(Ok(_)))
}

struct Ear<R> {
    from: R,
    frames: Frames,
}

impl<R: AsyncRead + Unpin> Ear<R> {
    async fn next(&mut self) -> Result<Request, frame::Error> {
        self.frames.next(&mut self.from).await
    }
}

struct Mouth<W> {
    to: W,
    bytes: Vec<u8>,
    written: usize,
    buffer: Buffer,
}

impl<W: AsyncWrite + Unpin> Mouth<W> {
    /// Cancel-safe, so that last words never land in the middle of a frame.
    async fn flush(&mut self) -> Result<(), End> {
        self.buffer.set(self.bytes.capacity());
        let write = async {
            while self.written < self.bytes.len() {
                match self.to.write(&self.bytes[self.written..]).await? {
                    0 => return Err(io::ErrorKind::WriteZero.into()),
                    count => self.written += count,
                }
            }
            self.to.flush().await
        };
        timeout(PATIENCE, write).await.ok().and_then(Result::ok).ok_or(End(None))?;
        (self.bytes, self.written) = (Vec::new(), 0);
        self.buffer.set(0);
        Ok(())
    }
}
