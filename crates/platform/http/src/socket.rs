//! A peer's socket: it notes when the peer does not read, and ends so that no answer is mistaken.
//!
//! HTTP/1.0 has no final chunk, so an answer that is cut off in good order would look whole. Such a
//! connection is therefore reset, however it ends, unless hyper shuts it down after a whole answer.
//! The kernel does the same if the process is killed.
//!
//! Closing a socket with an upload unread resets it too, and many clients then lose our answer. So
//! after a shutdown we discard what still arrives, which nginx calls a lingering close.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    sync::watch,
    time::{Instant, Sleep, sleep},
};

use crate::{Connection, SLOWEST, Stall, connections::Direction};

/// A connection that we have shut down is closed once its peer has been silent for this long.
const LINGER: Duration = Duration::from_secs(2);

pub(crate) struct Socket {
    stream: TcpStream,
    connection: Connection,
    stall: Stall,
    /// Whether closing it now would reset it.
    resets: bool,
    lingering: Option<Lingering>,
    /// A server that is stopping does not wait for its idle peers to close.
    is_stopping: watch::Receiver<bool>,
}

struct Lingering {
    deadline: Instant,
    silence: Pin<Box<Sleep>>,
}

impl Socket {
    pub fn new(
        stream: TcpStream,
        connection: Connection,
        is_stopping: watch::Receiver<bool>,
    ) -> Self {
        let stall = Stall::new(connection.clone(), Direction::Download);
        Self { stream, connection, stall, resets: false, lingering: None, is_stopping }
    }

    fn set_resets(&mut self, resets: bool) -> io::Result<()> {
        if self.resets != resets {
            SockRef::from(&self.stream).set_linger(resets.then_some(Duration::ZERO))?;
            self.resets = resets;
        }
        Ok(())
    }
}

impl Lingering {
    /// Discards what the peer sends, until it closes, falls silent or has had its time.
    fn poll(&mut self, stream: &mut TcpStream, context: &mut Context) -> Poll<()> {
        let mut unwanted = [0; 16 << 10];
        while Instant::now() < self.deadline {
            let mut buffer = ReadBuf::new(&mut unwanted);
            match Pin::new(&mut *stream).poll_read(context, &mut buffer) {
                Poll::Pending => return self.silence.as_mut().poll(context),
                Poll::Ready(Ok(())) if !buffer.filled().is_empty() => {
                    self.silence.as_mut().reset(Instant::now() + LINGER);
                }
                Poll::Ready(_) => break,
            }
        }
        Poll::Ready(())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let is_close_delimited = self.connection.is_close_delimited();
        self.set_resets(is_close_delimited)?;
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
        if self.lingering.is_none() {
            self.set_resets(false)?;
            ready!(Pin::new(&mut self.stream).poll_shutdown(context))?;
        }
        if *self.is_stopping.borrow() {
            return Poll::Ready(Ok(()));
        }
        let Self { stream, lingering, .. } = &mut *self;
        let begin =
            || Lingering { deadline: Instant::now() + SLOWEST, silence: Box::pin(sleep(LINGER)) };
        lingering.get_or_insert_with(begin).poll(stream, context).map(Ok)
    }
}
