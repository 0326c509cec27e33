//! Bytes on their way into a socket.
//!
//! A connection has a buffer only while it has bytes to write. It takes that from its thread, which
//! used it a moment ago, so thousands of quiet connections need no memory and miss no cache.

use std::{
    cell::RefCell,
    io,
    mem::take,
    pin::Pin,
    task::{Context, Poll, ready},
};

use meterline_host::Stream;
use tokio::io::AsyncWrite;

/// How many buffers a thread keeps, and the largest.
const SPARE_BUFFERS: usize = 4;
const SPARE_BYTES: usize = 128 << 10;

thread_local!(static SPARE: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) });

pub fn take_buffer() -> Vec<u8> {
    SPARE.with_borrow_mut(Vec::pop).unwrap_or_default()
}

pub fn return_buffer(mut buffer: Vec<u8>) {
    buffer.clear();
    SPARE.with_borrow_mut(|spare| {
        if spare.len() < SPARE_BUFFERS && (1..=SPARE_BYTES).contains(&buffer.capacity()) {
            spare.push(buffer);
        }
    });
}

#[derive(Default)]
pub struct Outgoing {
    bytes: Vec<u8>,
    written: usize,
}

impl Outgoing {
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// For appending to.
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        if self.bytes.capacity() == 0 {
            self.bytes = take_buffer();
        }
        &mut self.bytes
    }

    pub fn clear(&mut self) {
        return_buffer(take(self).bytes);
    }

    pub fn poll_write(
        &mut self,
        stream: &mut Stream,
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        // A writer that never quite catches up must not keep all it has ever written.
        if self.written > self.bytes.len() / 2 && self.written < self.bytes.len() {
            self.bytes.drain(..take(&mut self.written));
        }
        let mut stream = Pin::new(stream);
        while self.written < self.bytes.len() {
            match ready!(stream.as_mut().poll_write(cx, &self.bytes[self.written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.written += count,
            }
        }
        if !self.is_empty() {
            ready!(stream.poll_flush(cx))?;
        }
        self.clear();
        Poll::Ready(Ok(()))
    }
}
