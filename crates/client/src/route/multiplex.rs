//! Many channels over one connection to a relay.
//!
//! A [`Channel`] reads and writes the same frames as a connection to a hub does. So links and
//! inquirers need not know whether a relay is in between, and each hub's link keeps its own window
//! and fails over by itself. The multiplexer only adds and removes the frames' envelopes.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    io,
    mem::{swap, take},
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker},
    time::Duration,
};

use meterline_host::{Net, Stream, frame};
use meterline_protocol::{
    Hash, PublicKey, SecretKey,
    relay::{ENVELOPE_BYTES, Envelope, MAX_REPLY, RelayInfo},
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf, ReadHalf, WriteHalf},
    task::AbortHandle,
    time::Instant,
};

/// If a channel is given up after the relay has sent nothing at all for this long, the whole
/// connection is closed. The other channels then fail over at once, without a timeout each.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(750);
/// The most bytes that wait for one channel's reader. The answers to a full window take half of it.
const MAX_UNREAD: usize = 32 << 20;
/// A buffer that a burst has grown beyond this is not kept.
const KEPT_BUFFER: usize = 16 << 10;

/// A relay's key, and the key that we prove to it.
type Ends = (PublicKey, Option<PublicKey>);

/// One client's connections to relays. The routes to all hubs share it.
pub(crate) struct RelayPool {
    seed: u64,
    /// The place, in a hub's list, of a relay that comes first whatever the seed.
    preferred: Option<usize>,
    connections: Mutex<BTreeMap<Ends, Weak<Multiplexer>>>,
}

impl RelayPool {
    pub fn new(seed: u64) -> Self {
        Self { seed, preferred: None, connections: Mutex::default() }
    }

    pub fn preferring(self, place: usize) -> Self {
        Self { preferred: Some(place), ..self }
    }

    /// Orders relays by rendezvous hashing. So this client prefers the same relay for every hub, and
    /// a change to the list moves only the clients of the relays that came or went.
    pub fn rank(&self, relays: &[RelayInfo]) -> Vec<RelayInfo> {
        let mut ranked = relays.to_vec();
        ranked.sort_by_cached_key(|relay| Hash::of(&[&self.seed.to_le_bytes(), &relay.key.0]).0);
        if let Some(place) = self.preferred.and_then(|place| place.checked_rem(relays.len())) {
            ranked.sort_by_key(|relay| *relay != relays[place]);
        }
        ranked
    }

    /// Opens a channel, on a new connection if there is none. A failure to connect shows when it is read.
    pub fn open(&self, net: &Arc<dyn Net>, relay: &RelayInfo, ours: Option<&SecretKey>) -> Channel {
        let mut connections = self.connections.lock();
        connections.retain(|_, connection| connection.strong_count() > 0);
        let entry = connections.entry((relay.key, ours.map(SecretKey::public))).or_default();
        let multiplexer = match entry.upgrade().filter(|it| it.state.lock().failure.is_none()) {
            Some(multiplexer) => multiplexer,
            None => Multiplexer::connect(net.clone(), relay.clone(), ours.cloned()),
        };
        *entry = Arc::downgrade(&multiplexer);
        let number = multiplexer.state.lock().open_channel();
        Channel { state: multiplexer.state.clone(), multiplexer, number }
    }
}

/// One connection to a relay. It closes when its last channel is dropped.
struct Multiplexer {
    state: Arc<Mutex<State>>,
    task: AbortHandle,
}

#[derive(Default)]
struct State {
    channels: BTreeMap<u32, Inbox>,
    next_channel: u32,
    unwritten: Vec<u8>,
    writer: Option<Waker>,
    last_write: Option<Instant>,
    /// The links that are delaying a frame, and that would rather add it to the next write.
    delayed: BTreeMap<u32, Waker>,
    /// When the first request was written since anything was last read.
    silent_since: Option<Instant>,
    failure: Option<String>,
}

#[derive(Default)]
struct Inbox {
    bytes: Vec<u8>,
    /// How many of those bytes have been read.
    consumed: usize,
    reader: Option<Waker>,
}

impl Multiplexer {
    fn connect(net: Arc<dyn Net>, relay: RelayInfo, ours: Option<SecretKey>) -> Arc<Self> {
        let state = Arc::<Mutex<State>>::default();
        let shared = state.clone();
        let task = tokio::spawn(async move {
            let error = match Box::pin(net.dial(&relay.address, relay.key, ours.as_ref())).await {
                Ok(stream) => exchange(&shared, stream).await,
                Err(error) => error.into(),
            };
            shared.lock().fail(format!("relay {}: {error}", relay.address));
        });
        Arc::new(Self { state, task: task.abort_handle() })
    }
}

impl Drop for Multiplexer {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn exchange(state: &Mutex<State>, stream: Stream) -> frame::Error {
    let (input, output) = tokio::io::split(stream);
    let Err(error) = tokio::select! {
        biased;
        result = read(state, input) => result,
        result = write(state, output) => result,
    };
    error
}

type Forever = Result<std::convert::Infallible, frame::Error>;

async fn read(state: &Mutex<State>, mut input: ReadHalf<Stream>) -> Forever {
    let mut frames = frame::Reader::new(MAX_REPLY);
    loop {
        let envelope = frames.next_bytes(&mut input).await?;
        state.lock().receive(&envelope).map_err(frame::Error::Malformed)?;
    }
}

async fn write(state: &Mutex<State>, mut output: WriteHalf<Stream>) -> Forever {
    let mut bytes = Vec::new();
    loop {
        let delayed = poll_fn(|cx| state.lock().poll_unwritten(cx)).await;
        if !delayed.is_empty() {
            // A packet is about to leave, so frames that join it cost no packet of their own.
            delayed.into_values().for_each(Waker::wake);
            tokio::task::yield_now().await;
        }
        state.lock().take_unwritten(&mut bytes);
        output.write_all(&bytes).await?;
        output.flush().await?;
        bytes.clear();
        bytes.shrink_to(KEPT_BUFFER);
    }
}

impl State {
    fn open_channel(&mut self) -> u32 {
        let number = self.next_channel;
        self.next_channel = number.wrapping_add(1);
        self.channels.insert(number, Inbox::default());
        number
    }

    /// Hands an envelope's message to its channel, as a frame. A closed channel's is dropped.
    fn receive(&mut self, envelope: &[u8]) -> io::Result<()> {
        self.silent_since = None;
        let Some((&[a, b, c, d, 1], message)) = envelope.split_first_chunk() else {
            return Err(io::Error::other("an envelope without a message"));
        };
        let Some(inbox) = self.channels.get_mut(&u32::from_le_bytes([a, b, c, d])) else {
            return Ok(());
        };
        if inbox.bytes.len() > MAX_UNREAD {
            return Err(io::Error::other("more replies than requests"));
        }
        inbox.bytes.extend_from_slice(&(message.len() as u32).to_le_bytes());
        inbox.bytes.extend_from_slice(message);
        wake(&mut inbox.reader);
        Ok(())
    }

    /// Puts each of these whole `frames` in an envelope. The link's window bounds how many wait.
    fn send(&mut self, channel: u32, mut frames: &[u8]) {
        while let Some((length, rest)) = frames.split_first_chunk() {
            let (message, rest) = rest.split_at(u32::from_le_bytes(*length) as usize);
            let length = (ENVELOPE_BYTES + message.len()) as u32;
            self.unwritten.extend_from_slice(&length.to_le_bytes());
            self.unwritten.extend_from_slice(&channel.to_le_bytes());
            self.unwritten.push(1);
            self.unwritten.extend_from_slice(message);
            frames = rest;
        }
        self.silent_since.get_or_insert_with(Instant::now);
        self.delayed.remove(&channel);
        wake(&mut self.writer);
    }

    /// Waits until there is something to write, and then gives the links that want to know.
    fn poll_unwritten(&mut self, cx: &mut Context<'_>) -> Poll<BTreeMap<u32, Waker>> {
        if self.unwritten.is_empty() {
            self.writer = Some(cx.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(take(&mut self.delayed))
    }

    fn take_unwritten(&mut self, empty: &mut Vec<u8>) {
        swap(&mut self.unwritten, empty);
        self.last_write = Some(Instant::now());
    }

    fn fail(&mut self, why: String) {
        self.failure.get_or_insert(why);
        self.channels.values_mut().for_each(|inbox| wake(&mut inbox.reader));
    }

    fn check(&self) -> io::Result<()> {
        self.failure.clone().map_or(Ok(()), |why| Err(io::Error::other(why)))
    }
}

fn wake(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

/// One conversation with one hub. Each write must consist of whole frames.
pub(crate) struct Channel {
    multiplexer: Arc<Multiplexer>,
    /// This is the multiplexer's. Reaching it directly saves a cache miss on each poll.
    state: Arc<Mutex<State>>,
    number: u32,
}

/// Lets a link time its frames by the writes of all the channels on its connection.
pub(crate) struct WriteClock {
    state: Arc<Mutex<State>>,
    channel: u32,
}

/// When a connection last carried a packet.
#[derive(Clone, Copy)]
pub(crate) enum LastWrite {
    /// A write is about to happen, and a frame that is sent now joins it.
    Pending,
    At(Instant),
    Never,
}

impl WriteClock {
    /// Also has the task woken before the connection's next write, unless that is pending already.
    pub fn poll_last_write(&self, cx: &mut Context<'_>) -> LastWrite {
        let mut state = self.state.lock();
        if !state.unwritten.is_empty() {
            return LastWrite::Pending;
        }
        if state.channels.len() > 1 {
            state.delayed.insert(self.channel, cx.waker().clone());
        }
        state.last_write.map_or(LastWrite::Never, LastWrite::At)
    }
}

impl Channel {
    pub fn write_clock(&self) -> WriteClock {
        WriteClock { state: self.state.clone(), channel: self.number }
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        state.channels.remove(&self.number);
        state.delayed.remove(&self.number);
        if state.silent_since.is_some_and(|since| since.elapsed() >= SILENCE_TIMEOUT) {
            state.fail("the relay has stopped answering".into());
            self.multiplexer.task.abort();
            return;
        }
        frame::put(&mut state.unwritten, &Envelope::<()> { channel: self.number, message: None });
        wake(&mut state.writer);
    }
}

impl AsyncRead for Channel {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut state = self.state.lock();
        let inbox = state.channels.get_mut(&self.number).expect("a channel has an inbox");
        let unread = &inbox.bytes[inbox.consumed..];
        if unread.is_empty() {
            inbox.reader = Some(cx.waker().clone());
            state.check()?;
            return Poll::Pending;
        }
        let count = unread.len().min(buffer.remaining());
        buffer.put_slice(&unread[..count]);
        inbox.consumed += count;
        if inbox.consumed > inbox.bytes.len() / 2 {
            inbox.bytes.drain(..take(&mut inbox.consumed));
            inbox.bytes.shrink_to(KEPT_BUFFER);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Channel {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        frames: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.state.lock();
        state.check()?;
        state.send(self.number, frames);
        Poll::Ready(Ok(frames.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
