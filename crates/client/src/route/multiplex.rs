//! Many channels over one socket to a relay. The multiplexer adds and removes the frames' envelopes.
//!
//! Whoever reads the socket sorts all that has arrived into the channels' inboxes, and is the one whom
//! the socket wakes next. That is a link or else the connection's task, which takes over whenever a
//! channel is closed. So a provider with one hub passes no bytes between tasks.

use std::{
    fmt::Display,
    io,
    mem::{MaybeUninit, take},
    pin::Pin,
    task::{Context, Poll, Waker},
    time::Duration,
};

use meterline_host::{Socket, Stream, frame};
use meterline_protocol::relay::{ENVELOPE_BYTES, Envelope, MAX_REPLY};
use tinyvec::TinyVec;
use tokio::{
    io::{AsyncRead, ReadBuf},
    time::Instant,
};

use super::Outgoing;

/// If a channel is given up after the relay has sent nothing at all for this long, the whole
/// connection is closed. The other channels then fail over at once, without a timeout each.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(750);
/// The most bytes that wait for one channel's reader. The answers to a full window take half of it.
const MAX_UNREAD: usize = 32 << 20;
/// The most that a TLS record holds.
const READ_BYTES: usize = 16 << 10;
/// After so many reads in a row, the reader gives others a turn.
const READS_A_TURN: usize = 16;

#[derive(Default)]
pub struct Multiplexer {
    /// It is present from the handshake until a failure.
    stream: Option<Stream>,
    /// In the order of their numbers.
    inboxes: TinyVec<[Inbox; 1]>,
    next_channel: u32,
    /// The start of an envelope whose rest has yet to arrive.
    partial: Vec<u8>,
    outgoing: Outgoing,
    /// The channel that will write what is outgoing, once the others have had a turn to add to it.
    gatherer: Option<u32>,
    task: Option<Waker>,
    last_write: Option<Instant>,
    /// When the first request was written since anything was last read.
    silent_since: Option<Instant>,
    address: String,
    failure: Option<String>,
}

#[derive(Default)]
struct Inbox {
    channel: u32,
    frames: Vec<u8>,
    /// How many of those bytes have been read, and where the frame that is being read ends.
    consumed: usize,
    frame_end: usize,
    reader: Option<Waker>,
    /// Whether its link is delaying a frame, and would rather add it to the next write.
    is_delaying: bool,
}

/// When a connection last carried a packet.
#[derive(Clone, Copy)]
pub(crate) enum LastWrite {
    /// A write is about to happen, and a frame that is sent now joins it.
    Pending,
    At(Instant),
    Never,
}

impl Multiplexer {
    pub fn new(address: String) -> Self {
        Self { address, ..Self::default() }
    }

    pub fn connected(&mut self, dialled: io::Result<Stream>) {
        match dialled {
            Ok(stream) => self.stream = self.failure.is_none().then_some(stream),
            Err(error) => self.fail(error),
        }
    }

    pub fn stream(&self) -> Option<&dyn Socket> {
        self.stream.as_deref()
    }

    pub fn open_channel(&mut self) -> u32 {
        let channel = self.next_channel;
        self.next_channel = channel.wrapping_add(1);
        let place = self.inboxes.partition_point(|inbox| inbox.channel < channel);
        self.inboxes.insert(place, Inbox { channel, ..Inbox::default() });
        channel
    }

    pub fn close_channel(&mut self, channel: u32, now: Instant) {
        self.inboxes.retain(|inbox| inbox.channel != channel);
        if self.silent_since.is_some_and(|since| now - since >= SILENCE_TIMEOUT) {
            return self.fail("it has stopped answering");
        }
        frame::put(self.outgoing.buffer(), &Envelope::<()> { channel, message: None });
        wake(&mut self.task);
    }

    /// The connection's task, which ends when the connection fails.
    pub fn poll_serve(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        self.task = Some(cx.waker().clone());
        self.read(None, &mut Vec::new(), cx);
        self.write(Instant::now(), cx);
        if self.failure.is_some() { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Reads no further than the end of a frame, so that a link can take over after any.
    pub fn poll_inbox(
        &mut self,
        channel: u32,
        buffer: &mut ReadBuf<'_>,
        cx: &Context<'_>,
    ) -> Poll<io::Result<()>> {
        let inbox = self.inbox(channel).expect("a channel has an inbox");
        if inbox.consumed == inbox.frame_end {
            let Some(length) = inbox.frames[inbox.consumed..].first_chunk() else {
                inbox.reader = Some(cx.waker().clone());
                self.check()?;
                return Poll::Pending;
            };
            inbox.frame_end += length.len() + u32::from_le_bytes(*length) as usize;
        }
        let count = buffer.remaining().min(inbox.frame_end - inbox.consumed);
        buffer.put_slice(&inbox.frames[inbox.consumed..][..count]);
        inbox.consumed += count;
        if inbox.consumed > inbox.frames.len() / 2 {
            inbox.frames = inbox.frames[inbox.consumed..].to_vec();
            inbox.frame_end -= take(&mut inbox.consumed);
        }
        Poll::Ready(Ok(()))
    }

    pub fn receive(
        &mut self,
        channel: u32,
        frames: &mut Vec<u8>,
        cx: &mut Context<'_>,
    ) -> io::Result<()> {
        let inbox = self.inbox(channel).expect("a channel has an inbox");
        inbox.reader.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
        frames.extend_from_slice(&take(&mut inbox.frames)[inbox.consumed..]);
        (inbox.consumed, inbox.frame_end) = (0, 0);
        self.read(Some(channel), frames, cx);
        self.check()
    }

    /// The `reader`'s frames go straight into `frames`.
    fn read(&mut self, reader: Option<u32>, frames: &mut Vec<u8>, cx: &mut Context<'_>) {
        let mut buffer = [const { MaybeUninit::uninit() }; READ_BYTES];
        for _ in 0..READS_A_TURN {
            let Some(stream) = &mut self.stream else { return };
            let mut buffer = ReadBuf::uninit(&mut buffer);
            let sorted = match Pin::new(stream).poll_read(cx, &mut buffer) {
                Poll::Pending => return,
                Poll::Ready(Err(error)) => Err(error.into()),
                Poll::Ready(Ok(())) if buffer.filled().is_empty() => Err(frame::Error::Closed),
                Poll::Ready(Ok(())) => self.sort(buffer.filled(), reader, frames),
            };
            if let Err(error) = sorted {
                return self.fail(error);
            }
        }
        cx.waker().wake_by_ref();
    }

    fn sort(
        &mut self,
        bytes: &[u8],
        reader: Option<u32>,
        frames: &mut Vec<u8>,
    ) -> Result<(), frame::Error> {
        let mut partial = take(&mut self.partial);
        let mut rest = bytes;
        if !partial.is_empty() {
            partial.extend_from_slice(bytes);
            rest = &partial;
        }
        while let Some(end) = frame::frame_end(rest, MAX_REPLY)? {
            self.deliver(&rest[4..end], reader, frames).map_err(frame::Error::Malformed)?;
            rest = &rest[end..];
        }
        let is_untouched = rest.len() > bytes.len();
        self.partial = if is_untouched { partial } else { rest.to_vec() };
        Ok(())
    }

    /// Hands an envelope's message to its channel, as a frame. A closed channel's is dropped.
    fn deliver(
        &mut self,
        envelope: &[u8],
        reader: Option<u32>,
        frames: &mut Vec<u8>,
    ) -> io::Result<()> {
        self.silent_since = None;
        let Some((&[a, b, c, d, 1], message)) = envelope.split_first_chunk() else {
            return Err(io::Error::other("an envelope without a message"));
        };
        let frames = match self.inbox(u32::from_le_bytes([a, b, c, d])) {
            None => return Ok(()),
            Some(inbox) if Some(inbox.channel) == reader => frames,
            Some(inbox) if inbox.frames.len() > MAX_UNREAD => {
                return Err(io::Error::other("more replies than requests"));
            }
            Some(inbox) => {
                wake(&mut inbox.reader);
                &mut inbox.frames
            }
        };
        frames.extend_from_slice(&(message.len() as u32).to_le_bytes());
        frames.extend_from_slice(message);
        Ok(())
    }

    pub fn send_by_task(&mut self, channel: u32, frames: &[u8], now: Instant) -> io::Result<()> {
        self.check()?;
        self.wrap(channel, frames, now);
        wake(&mut self.task);
        Ok(())
    }

    pub fn send(&mut self, channel: u32, frames: &[u8], now: Instant, cx: &mut Context<'_>) {
        self.wrap(channel, frames, now);
        match self.gatherer {
            _ if self.outgoing.is_empty() => {}
            Some(other) if other != channel => {}
            None if self.inboxes.len() > 1 => {
                // A packet is about to leave, so frames that join it cost no packet of their own.
                self.gatherer = Some(channel);
                for inbox in &mut self.inboxes {
                    if take(&mut inbox.is_delaying) {
                        wake(&mut inbox.reader);
                    }
                }
                cx.waker().wake_by_ref();
            }
            _ => self.write(now, cx),
        }
    }

    /// Puts each of these whole `frames` in an envelope. The link's window bounds how many wait.
    fn wrap(&mut self, channel: u32, mut frames: &[u8], now: Instant) {
        while let Some((length, rest)) = frames.split_first_chunk() {
            let (message, rest) = rest.split_at(u32::from_le_bytes(*length) as usize);
            let (length, out) = ((ENVELOPE_BYTES + message.len()) as u32, self.outgoing.buffer());
            out.extend_from_slice(&length.to_le_bytes());
            out.extend_from_slice(&channel.to_le_bytes());
            out.push(1);
            out.extend_from_slice(message);
            frames = rest;
            self.silent_since.get_or_insert(now);
            self.inbox(channel).expect("a channel has an inbox").is_delaying = false;
        }
    }

    fn write(&mut self, now: Instant, cx: &mut Context<'_>) {
        self.gatherer = None;
        let Some(stream) = self.stream.as_mut().filter(|_| !self.outgoing.is_empty()) else {
            return;
        };
        self.last_write = Some(now);
        if let Poll::Ready(Err(error)) = self.outgoing.poll_write(stream, cx) {
            // The relay's last words may say why.
            self.read(None, &mut Vec::new(), cx);
            self.fail(error);
        }
    }

    pub fn last_write(&mut self, channel: u32) -> LastWrite {
        if !self.outgoing.is_empty() {
            return LastWrite::Pending;
        }
        self.inbox(channel).expect("a channel has an inbox").is_delaying = true;
        self.last_write.map_or(LastWrite::Never, LastWrite::At)
    }

    fn inbox(&mut self, channel: u32) -> Option<&mut Inbox> {
        let place = self.inboxes.binary_search_by_key(&channel, |inbox| inbox.channel).ok()?;
        Some(&mut self.inboxes[place])
    }

    fn fail(&mut self, why: impl Display) {
        self.failure.get_or_insert_with(|| format!("relay {}: {why}", self.address));
        self.stream = None;
        self.inboxes.iter_mut().for_each(|inbox| wake(&mut inbox.reader));
        wake(&mut self.task);
    }

    pub fn check(&self) -> io::Result<()> {
        self.failure.clone().map_or(Ok(()), |why| Err(io::Error::other(why)))
    }
}

fn wake(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}
