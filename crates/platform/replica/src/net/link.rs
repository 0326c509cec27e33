//! One ordered stream of frames in each direction, over one TCP stream or over several.

use std::{io, pin::pin, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes};
use meterline_host::Stream;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf},
    sync::mpsc::{self, error::TrySendError},
    time::{Instant, timeout_at},
};

use super::multipath;
use crate::{MAX_CHUNK_BYTES, error::invalid, raft};

/// Above the largest chunk, header or run of entries.
pub const MAX_FRAME_BYTES: usize = 2 * MAX_CHUNK_BYTES;

/// Neither half is cancel-safe: a link that was interrupted must be dropped.
pub struct Link {
    pub reader: Reader,
    pub writer: Writer,
}

impl Link {
    pub fn new(stream: Stream) -> Self {
        let (reader, writer) = tokio::io::split(stream);
        Self { reader: Reader::Stream(reader), writer: Writer::Stream(writer) }
    }

    /// Makes one link of all the streams. See [`multipath::start`] for `stall_timeout`.
    pub fn over(
        mut streams: Vec<Stream>,
        stall_timeout: impl Fn() -> Duration + Send + 'static,
    ) -> Self {
        if streams.len() == 1 {
            return Self::new(streams.remove(0));
        }
        Self::queued(streams, stall_timeout)
    }

    /// The same, with a task of its own even for one stream.
    pub fn queued(
        streams: Vec<Stream>,
        stall_timeout: impl Fn() -> Duration + Send + 'static,
    ) -> Self {
        let arrived_at = Arc::new(Mutex::new(Instant::now()));
        let (frames, segments) = multipath::start(streams, arrived_at.clone(), stall_timeout);
        let reader = Reader::Multipath { segments, unread: Bytes::new(), arrived_at };
        Self { reader, writer: Writer::Multipath(frames) }
    }
}

pub enum Writer {
    Stream(WriteHalf<Stream>),
    Multipath(mpsc::Sender<Vec<Bytes>>),
}

impl Writer {
    /// Sends a frame: its length, a message, then raw bytes.
    pub async fn send(&mut self, head: &impl BorshSerialize, tail: &[Bytes]) -> io::Result<()> {
        match self {
            Self::Stream(stream) => {
                stream.write_all(&joined(front(head, tail), tail)).await?;
                stream.flush().await
            }
            Self::Multipath(frames) => {
                frames.send(parts(head, tail)).await.map_err(|_| io::ErrorKind::BrokenPipe.into())
            }
        }
    }

    /// The same, if that needs no waiting. Only a link from [`Link::queued`] is sure to tell.
    pub fn try_send(&mut self, head: &impl BorshSerialize, tail: &[Bytes]) -> io::Result<bool> {
        let Self::Multipath(frames) = self else { return Ok(false) };
        match frames.try_reserve() {
            Ok(place) => place.send(parts(head, tail)),
            Err(TrySendError::Full(())) => return Ok(false),
            Err(TrySendError::Closed(())) => return Err(io::ErrorKind::BrokenPipe.into()),
        }
        Ok(true)
    }
}

/// A frame's length and its message.
fn front(head: &impl BorshSerialize, tail: &[Bytes]) -> Vec<u8> {
    let mut front = vec![0; 4];
    raft::put(&mut front, head);
    let length = front.len() - 4 + tail.iter().map(Bytes::len).sum::<usize>();
    front[..4].copy_from_slice(&u32::try_from(length).expect("frames are bounded").to_le_bytes());
    front
}

/// A segment holds bytes of one part, so a small frame is made into one.
fn parts(head: &impl BorshSerialize, tail: &[Bytes]) -> Vec<Bytes> {
    let front = front(head, tail);
    match front.len() + tail.iter().map(Bytes::len).sum::<usize>() <= multipath::SEGMENT_BYTES {
        true => vec![joined(front, tail)],
        false => [&[front.into()], tail].concat(),
    }
}

fn joined(mut front: Vec<u8>, tail: &[Bytes]) -> Bytes {
    front.reserve_exact(tail.iter().map(Bytes::len).sum());
    tail.iter().for_each(|bytes| front.extend_from_slice(bytes));
    front.into()
}

pub enum Reader {
    Stream(ReadHalf<Stream>),
    Multipath { segments: mpsc::Receiver<Bytes>, unread: Bytes, arrived_at: Arc<Mutex<Instant>> },
}

impl Reader {
    /// The next frame's message, and the raw bytes after it.
    pub async fn receive<T: BorshDeserialize>(&mut self) -> io::Result<(T, Bytes)> {
        self.receive_timed(|_, _| ()).await
    }

    /// The same. Whenever more of the frame has come, `on_progress` is told how long the frame has
    /// taken so far, and how many bytes are new.
    pub async fn receive_timed<T: BorshDeserialize>(
        &mut self,
        on_progress: impl Fn(Duration, usize),
    ) -> io::Result<(T, Bytes)> {
        let length = raft::take::<u32>(&mut self.read(4, |_| ()).await?)? as usize;
        if length > MAX_FRAME_BYTES {
            return Err(invalid(format!("a frame of {length} bytes")));
        }
        let began = Instant::now();
        let mut frame = self.read(length, |bytes| on_progress(began.elapsed(), bytes)).await?;
        Ok((raft::take(&mut frame)?, frame))
    }

    /// Like `receive`, but it fails once nothing has arrived on any stream for `silence`, not even an
    /// acknowledgement of what we send. The limit is asked for again when it is reached.
    pub async fn receive_unless_silent<T: BorshDeserialize>(
        &mut self,
        silence: impl Fn() -> Duration,
    ) -> io::Result<(T, Bytes)> {
        let began = Instant::now();
        let arrived_at = match self {
            Self::Stream(_) => Arc::new(Mutex::new(began)),
            Self::Multipath { arrived_at, .. } => arrived_at.clone(),
        };
        let mut frame = pin!(self.receive_timed(|_, _| *arrived_at.lock() = Instant::now()));
        let deadline = || began.max(*arrived_at.lock()) + silence();
        loop {
            match timeout_at(deadline(), &mut frame).await {
                Err(_) if Instant::now() < deadline() => {}
                outcome => return outcome?,
            }
        }
    }

    async fn read(&mut self, length: usize, on_progress: impl Fn(usize)) -> io::Result<Bytes> {
        if let Self::Multipath { unread, .. } = self
            && unread.len() >= length
        {
            on_progress(length);
            return Ok(unread.split_to(length));
        }
        let mut bytes = Vec::with_capacity(length).limit(length);
        while bytes.has_remaining_mut() {
            let before = bytes.remaining_mut();
            match self {
                Self::Stream(stream) => {
                    if stream.read_buf(&mut bytes).await? == 0 {
                        return Err(io::ErrorKind::UnexpectedEof.into());
                    }
                }
                Self::Multipath { segments, unread, .. } => {
                    if unread.is_empty() {
                        *unread = segments.recv().await.ok_or(io::ErrorKind::UnexpectedEof)?;
                    }
                    let wanted = unread.len().min(bytes.remaining_mut());
                    bytes.put_slice(&unread.split_to(wanted));
                }
            }
            on_progress(before - bytes.remaining_mut());
        }
        Ok(bytes.into_inner().into())
    }
}
