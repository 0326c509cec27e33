//! Measures how long a peer keeps its connection waiting, by not sending or by not reading.
//!
//! A peer could hide a stall by moving a byte now and then. So waits add up, and only bytes pay
//! them off, at a minimum data rate.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::Instant,
};

use crate::{Connection, connections::Direction};

/// A peer that moves this many bytes for each second that we wait is not stalling.
const MIN_BYTES_PER_SECOND: u32 = 16 << 10;

/// The waits in one direction of one connection.
pub struct Stall {
    connection: Connection,
    direction: Direction,
    /// The earlier waits that no bytes have paid off.
    debt: Duration,
    waiting_since: Option<Instant>,
}

impl Stall {
    pub(crate) fn new(connection: Connection, direction: Direction) -> Self {
        Self { connection, direction, debt: Duration::ZERO, waiting_since: None }
    }

    pub fn note_waiting(&mut self) {
        if self.waiting_since.is_none() {
            let now = Instant::now();
            self.waiting_since = Some(now);
            self.connection.set_stalled(self.direction, Some(now - self.debt));
        }
    }

    pub fn note_progress(&mut self, bytes: usize) {
        if let Some(since) = self.waiting_since.take() {
            self.debt += since.elapsed();
            self.connection.set_stalled(self.direction, None);
        }
        let paid = Duration::from_secs(bytes as u64) / MIN_BYTES_PER_SECOND;
        self.debt = self.debt.saturating_sub(paid);
    }
}

impl Drop for Stall {
    fn drop(&mut self) {
        self.note_progress(0);
    }
}

/// A socket that notes when its peer does not read.
pub(crate) struct Watched {
    stream: TcpStream,
    stall: Stall,
}

impl Watched {
    pub fn new(stream: TcpStream, connection: Connection) -> Self {
        Self { stream, stall: Stall::new(connection, Direction::Download) }
    }
}

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Watched {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(context, bytes);
        match written {
            Poll::Ready(Ok(count)) => self.stall.note_progress(count),
            Poll::Ready(Err(_)) => {}
            Poll::Pending => self.stall.note_waiting(),
        }
        written
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
