//! Messages on a stream: a little-endian `u32` length, then that many bytes of Borsh.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The least room offered to a read. Small, since a hub holds thousands of quiet connections.
const READ_ROOM: usize = 2048;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the connection was closed")]
    Closed,
    #[error("a frame of {length} bytes is over the limit of {limit}: send smaller frames")]
    Oversized { length: usize, limit: usize },
    #[error("a frame is malformed ({0}): see docs/protocol.md")]
    Malformed(io::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Appends one frame to `out`.
pub fn put(out: &mut Vec<u8>, message: &impl BorshSerialize) {
    let start = out.len();
    out.extend_from_slice(&[0; 4]);
    message.serialize(out).expect("encoding into memory cannot fail");
    let length = u32::try_from(out.len() - start - 4).expect("a frame is under 4 GiB");
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// Writes one frame and flushes it.
pub async fn send(
    to: &mut (impl AsyncWrite + Unpin),
    message: &impl BorshSerialize,
) -> io::Result<()> {
    let mut bytes = Vec::new();
    put(&mut bytes, message);
    to.write_all(&bytes).await?;
    to.flush().await
}

/// Takes the first message from `bytes`, if all of it is there. Frames longer than `limit` are an error.
pub fn take<T: BorshDeserialize>(bytes: &mut &[u8], limit: usize) -> Result<Option<T>, Error> {
    let Some(end) = frame_end(bytes, limit)? else { return Ok(None) };
    let message = borsh::from_slice(&bytes[4..end]).map_err(Error::Malformed)?;
    bytes.advance(end);
    Ok(Some(message))
}

/// Where the first frame ends, if all of it is there.
pub fn frame_end(bytes: &[u8], limit: usize) -> Result<Option<usize>, Error> {
    let Some(header) = bytes.first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*header) as usize;
    if length > limit {
        return Err(Error::Oversized { length, limit });
    }
    Ok(Some(4 + length).filter(|end| *end <= bytes.len()))
}

/// Cuts a stream into frames. Its memory follows the bytes received, not the length announced.
pub struct Reader {
    buffer: BytesMut,
    limit: usize,
    /// The largest capacity that the buffer has had. Its allocation never shrinks.
    allocated: usize,
}

impl Reader {
    /// Frames longer than `limit` are an error.
    pub fn new(limit: usize) -> Self {
        Self { buffer: BytesMut::new(), limit, allocated: 0 }
    }

    /// The next message. Cancel-safe.
    pub async fn next<T: BorshDeserialize>(
        &mut self,
        from: &mut (impl AsyncRead + Unpin),
    ) -> Result<T, Error> {
        loop {
            if let Some(message) = self.buffered()? {
                return Ok(message);
            }
            self.fill(from).await?;
        }
    }

    /// The next frame undecoded, for those who keep parts of it. Cancel-safe.
    pub async fn next_bytes(
        &mut self,
        from: &mut (impl AsyncRead + Unpin),
    ) -> Result<Bytes, Error> {
        self.next_bytes_charged(from, drop).await
    }

    /// As [`Self::next_bytes`]. Before each read, it tells `charge` how large its buffer is.
    pub async fn next_bytes_charged(
        &mut self,
        from: &mut (impl AsyncRead + Unpin),
        mut charge: impl FnMut(usize),
    ) -> Result<Bytes, Error> {
        loop {
            if let Some(end) = frame_end(&self.buffer, self.limit)? {
                return Ok(self.buffer.split_to(end).freeze().slice(4..));
            }
            charge(self.make_room());
            self.fill(from).await?;
        }
    }

    /// The next message, if all of it has been read already.
    pub fn buffered<T: BorshDeserialize>(&mut self) -> Result<Option<T>, Error> {
        let mut rest = &self.buffer[..];
        let message = take(&mut rest, self.limit)?;
        self.buffer.advance(self.buffer.len() - rest.len());
        Ok(message)
    }

    /// Reads once. Call it only when [`Self::buffered`] has nothing. Cancel-safe.
    pub async fn fill(&mut self, from: &mut (impl AsyncRead + Unpin)) -> Result<(), Error> {
        self.make_room();
        match from.read_buf(&mut self.buffer).await? {
            0 => Err(Error::Closed),
            _ => Ok(()),
        }
    }

    /// Prepares the buffer for the next read, and returns how many bytes it occupies.
    pub fn make_room(&mut self) -> usize {
        if self.buffer.capacity() - self.buffer.len() < READ_ROOM / 2 {
            self.buffer.reserve(self.buffer.len().max(READ_ROOM));
            self.allocated = self.allocated.max(self.buffer.capacity());
        }
        self.allocated
    }
}
