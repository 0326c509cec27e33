//! Moves bytes between one provider's socket and its [`Session`].
//!
//! It reads only in the turns that the listener gives it. Answers are written as soon as they come,
//! and that time is charged with its next turn.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use futures_util::future::BoxFuture;
use meterline_host::{
    Incoming, Stream,
    datagram::{Accepted, Datagram, Id, Way},
    frame, prefetch,
};
use meterline_listener::{Buffer, Meter};
use meterline_protocol::PublicKey;
use tokio::{
    io::ReadBuf,
    time::{Instant, Sleep, sleep},
};

use crate::{directory::Keys, hub_links::LinksByHub, session::Session, worker::Worker};

/// A caller that has not proved a provider's key within this time is dropped.
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
/// A provider that leaves a write untaken for this long is dropped.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Connection {
    pub session: Session,
    pub waker: Waker,
    /// Whether it is in its thread's list of those to write to.
    pub is_answered: bool,
    /// The time for which its thread has set its alarm.
    pub held_until: Option<Instant>,
    socket: Socket,
    meter: Meter,
    memory: Buffer,
}

/// Its buffers are allocated only while they hold something.
struct Socket {
    stage: Stage,
    /// The frames, or the part of one, that the last turn left.
    unread: Vec<u8>,
    /// The write that is under way, and how much of it the stream has taken.
    unsent: Vec<u8>,
    sent: usize,
    /// It has stopped reading, since the provider is not taking its replies.
    awaits_room: bool,
    hello_timeout: Timeout,
    write_timeout: Timeout,
}

#[expect(clippy::large_enum_variant, reason = "a box would cost most frames a cache miss")]
enum Stage {
    Handshake(BoxFuture<'static, io::Result<(Stage, Option<PublicKey>)>>),
    Secured(Stream),
    WithDatagrams(Accepted),
}

impl Stage {
    async fn shake_hands(incoming: Box<dyn Incoming>) -> io::Result<(Self, Option<PublicKey>)> {
        let source = incoming.source();
        Ok(match incoming.secure_with_datagrams().await? {
            (stream, key, false) => (Self::Secured(stream), key),
            (stream, key, true) => (Self::WithDatagrams(Accepted::new(stream, source)), key),
        })
    }

    fn stream(&mut self) -> Option<&mut dyn meterline_host::Socket> {
        match self {
            Self::Handshake(_) => None,
            Self::Secured(stream) => Some(&mut **stream),
            Self::WithDatagrams(stream) => Some(stream),
        }
    }
}

/// It starts when it is first checked.
#[derive(Default)]
struct Timeout(Option<Pin<Box<Sleep>>>);

impl Timeout {
    fn check(&mut self, length: Duration, cx: &mut Context<'_>) -> io::Result<()> {
        match self.0.get_or_insert_with(|| Box::pin(sleep(length))).as_mut().poll(cx) {
            Poll::Ready(()) => Err(io::ErrorKind::TimedOut.into()),
            Poll::Pending => Ok(()),
        }
    }
}

impl Connection {
    pub fn new(incoming: Box<dyn Incoming>, session: Session, meter: Meter, waker: Waker) -> Self {
        let socket = Socket {
            stage: Stage::Handshake(Box::pin(Stage::shake_hands(incoming))),
            unread: Vec::new(),
            unsent: Vec::new(),
            sent: 0,
            awaits_room: false,
            hello_timeout: Timeout::default(),
            write_timeout: Timeout::default(),
        };
        let memory = session.place.buffer();
        Self { session, waker, is_answered: false, held_until: None, socket, meter, memory }
    }

    pub fn prefetch_stream(&self, way: Way) {
        match &self.socket.stage {
            Stage::Handshake(_) => {}
            Stage::Secured(stream) => prefetch(&**stream),
            Stage::WithDatagrams(stream) => stream.prefetch(way),
        }
    }

    pub fn prefetch_for_turn(&self, keys: &Keys) {
        self.prefetch_stream(Way::In);
        self.meter.prefetch();
        self.session.prefetch(keys);
    }

    /// Returns whether the datagram has brought something to read.
    pub fn receive(&mut self, datagram: &mut Datagram, worker: &mut Worker) -> bool {
        let Stage::WithDatagrams(stream) = &mut self.socket.stage else { return false };
        worker.datagrams.as_mut().is_some_and(|socket| stream.receive(datagram, socket))
    }

    /// Runs now, or queues for a turn. Returns whether it is still open.
    pub fn take_turn(&mut self, worker: &mut Worker, input: &mut [u8]) -> bool {
        let Self { session, socket, meter, waker, .. } = self;
        let turn = |cx: &mut Context<'_>| match socket.take_turn(session, worker, input, cx) {
            Ok(()) => Poll::Pending,
            Err(_) => Poll::Ready(()),
        };
        meter.poll(turn, &mut Context::from_waker(waker)).is_pending()
    }

    /// Writes what is due, outside a turn, and moves `now` on. Returns whether it is still open.
    pub fn write(&mut self, worker: &mut Worker, now: &mut Instant) -> bool {
        let cx = &mut Context::from_waker(&self.waker);
        let Ok(has_written) = self.socket.write(&mut self.session, worker, cx) else {
            return false;
        };
        if has_written {
            let began = std::mem::replace(now, Instant::now());
            self.meter.note_write(*now - began);
        }
        true
    }

    /// Tells the listener how much memory it takes.
    pub fn charge(&mut self, links: &LinksByHub) {
        let mut buffers = self.socket.unread.capacity() + self.socket.unsent.len();
        if let Stage::WithDatagrams(stream) = &self.socket.stage {
            buffers += stream.bytes();
        }
        self.memory.set_total(buffers + self.session.bytes(links));
    }
}

impl Socket {
    fn take_turn(
        &mut self,
        session: &mut Session,
        worker: &mut Worker,
        input: &mut [u8],
        cx: &mut Context<'_>,
    ) -> Result<(), frame::Error> {
        if !session.is_proven() {
            self.hello_timeout.check(HELLO_TIMEOUT, cx)?;
        }
        if let Stage::Handshake(handshake) = &mut self.stage {
            let Poll::Ready(secured) = handshake.as_mut().poll(cx)? else { return Ok(()) };
            (self.stage, session.key) = secured;
        }
        if session.place.is_output_turn() {
            session.slow_down();
        } else {
            self.read(session, worker, input, cx)?;
            session.follow_up(worker, cx);
        }
        if session.is_proven() {
            self.hello_timeout = Timeout::default();
            if let (Stage::WithDatagrams(stream), Some(socket)) =
                (&mut self.stage, &worker.datagrams)
            {
                stream.offer_keys(
                    Id { socket: socket.place, slot: session.slot },
                    &*worker.relay.system,
                );
            }
        }
        if self.write(session, worker, cx)? {
            session.place.note_written();
        }
        Ok(())
    }

    fn read(
        &mut self,
        session: &mut Session,
        worker: &mut Worker,
        input: &mut [u8],
        cx: &mut Context<'_>,
    ) -> Result<(), frame::Error> {
        let Some(stream) = self.stage.stream() else { return Ok(()) };
        let mut input = ReadBuf::new(input);
        loop {
            let mut rest = input.filled();
            if !self.unread.is_empty() {
                self.unread.extend_from_slice(rest);
                rest = &self.unread;
            }
            let flow = session.receive(&mut rest, worker)?;
            if rest.len() != self.unread.len() {
                self.unread = rest.to_vec();
            }
            if flow.is_break() {
                cx.waker().wake_by_ref();
                return Ok(());
            }
            self.awaits_room = !session.outbox.has_room();
            input.clear();
            if self.awaits_room || Pin::new(&mut *stream).poll_read(cx, &mut input)?.is_pending() {
                return Ok(());
            } else if input.filled().is_empty() {
                return Err(frame::Error::Closed);
            }
        }
    }

    /// Returns whether a write was completed.
    fn write(
        &mut self,
        session: &mut Session,
        worker: &mut Worker,
        cx: &mut Context<'_>,
    ) -> io::Result<bool> {
        let mut has_written = false;
        while !self.unsent.is_empty() || session.outbox.take_due(&mut self.unsent) {
            if !self.send_as_datagram(session, worker) && self.poll_unsent(cx)?.is_pending() {
                self.write_timeout.check(WRITE_TIMEOUT, cx)?;
                break;
            }
            (self.unsent, self.sent, self.write_timeout) = Default::default();
            has_written = true;
        }
        if self.awaits_room && session.outbox.has_room() {
            self.awaits_room = false;
            cx.waker().wake_by_ref();
        }
        Ok(has_written)
    }

    /// Returns whether the whole write could go that way.
    fn send_as_datagram(&mut self, session: &Session, worker: &mut Worker) -> bool {
        let Stage::WithDatagrams(stream) = &mut self.stage else { return false };
        stream.owes_more = session.owes_more();
        let socket = worker.datagrams.as_mut().filter(|_| self.sent == 0);
        socket.is_some_and(|socket| stream.try_send(&self.unsent, socket))
    }

    fn poll_unsent(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Some(stream) = self.stage.stream() else { return Poll::Pending };
        let mut stream = Pin::new(stream);
        while self.sent < self.unsent.len() {
            match ready!(stream.as_mut().poll_write(cx, &self.unsent[self.sent..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.sent += count,
            }
        }
        stream.poll_flush(cx)
    }
}
