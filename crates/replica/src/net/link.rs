//! One ordered stream of frames over several TCP streams, since one alone may be capped far below
//! what the log needs.
//!
//! Bytes are dealt round the streams in stripes of a fixed size. Both ends count, so nothing is
//! labelled or reordered, and small frames mostly stay on one stream.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes};
use meterline_host::Stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};

use crate::{MAX_CHUNK_BYTES, error::invalid, raft};

const STRIPE_BYTES: usize = 32 << 10;
/// Above the largest chunk, header or run of entries.
const MAX_FRAME_BYTES: usize = 2 * MAX_CHUNK_BYTES;

/// Neither half is cancel-safe: a link that was interrupted must be dropped.
pub struct Link {
    pub reader: Reader,
    pub writer: Writer,
}

impl Link {
    /// Both ends must list the streams in the same order.
    pub fn new(streams: Vec<Stream>) -> Self {
        let (readers, writers) = streams.into_iter().map(tokio::io::split).unzip();
        let writer = Writer { stripes: Stripes::new(writers), frame: Vec::new() };
        Self { reader: Reader(Stripes::new(readers)), writer }
    }
}

struct Stripes<T> {
    streams: Vec<T>,
    /// Bytes so far, modulo one stripe on every stream.
    offset: usize,
}

impl<T> Stripes<T> {
    fn new(streams: Vec<T>) -> Self {
        Self { streams, offset: 0 }
    }

    /// The stream that carries the next bytes, and how many of `wanted` it carries.
    fn next(&mut self, wanted: usize) -> (&mut T, usize) {
        let stream = self.offset / STRIPE_BYTES;
        let length = wanted.min(STRIPE_BYTES - self.offset % STRIPE_BYTES);
        self.offset = (self.offset + length) % (STRIPE_BYTES * self.streams.len());
        (&mut self.streams[stream], length)
    }
}

pub struct Writer {
    stripes: Stripes<WriteHalf<Stream>>,
    frame: Vec<u8>,
}

impl Writer {
    /// Sends a frame: its length, a message, then raw bytes.
    pub async fn send(&mut self, head: &impl BorshSerialize, tail: &[Bytes]) -> io::Result<()> {
        self.frame.clear();
        self.frame.extend_from_slice(&[0; 4]);
        raft::put(&mut self.frame, head);
        tail.iter().for_each(|bytes| self.frame.extend_from_slice(bytes));
        let length = u32::try_from(self.frame.len() - 4).expect("frames are bounded");
        self.frame[..4].copy_from_slice(&length.to_le_bytes());

        let mut rest = &self.frame[..];
        while !rest.is_empty() {
            let (stream, length) = self.stripes.next(rest.len());
            stream.write_all(&rest[..length]).await?;
            stream.flush().await?;
            rest = &rest[length..];
        }
        Ok(())
    }
}

pub struct Reader(Stripes<ReadHalf<Stream>>);

impl Reader {
    /// The next frame's message, and the raw bytes after it.
    pub async fn receive<T: BorshDeserialize>(&mut self) -> io::Result<(T, Bytes)> {
        let length = raft::take::<u32>(&mut self.read(4).await?)? as usize;
        if length > MAX_FRAME_BYTES {
            return Err(invalid(format!("a frame of {length} bytes")));
        }
        let mut frame = self.read(length).await?;
        Ok((raft::take(&mut frame)?, frame))
    }

    async fn read(&mut self, length: usize) -> io::Result<Bytes> {
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let (stream, stripe) = self.0.next(length - bytes.len());
            let mut room = (&mut bytes).limit(stripe);
            while room.has_remaining_mut() {
                if stream.read_buf(&mut room).await? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
        }
        Ok(bytes.into())
    }
}
