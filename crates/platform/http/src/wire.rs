//! A connection that we have dialled.
//!
//! The side that closes a connection first cannot use its port again for a minute, and Linux has
//! some 28,000 for each peer. So a process that closes many connections resets them, which frees the port.

use std::{
    io,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll},
    time::{Duration, Instant},
};

use hyper_util::client::legacy::connect::{Connected, Connection};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

/// So many are closed in good order in each second, since some servers log every reset.
const ORDERLY_CLOSES: usize = 100;
/// A muted socket still wakes its reader once it holds this much, so a fast sender is never held up.
const MUTED_BYTES: i32 = 16 << 10;

pub struct Wire(Arc<Mutex<Socket>>);

/// Keeps a [`Wire`] from waking its reader for every few bytes. It does nothing once that is closed.
#[derive(Clone)]
pub struct Mute(Weak<Mutex<Socket>>);

struct Socket {
    stream: TcpStream,
    is_muted: bool,
}

impl Wire {
    pub(crate) fn new(stream: TcpStream) -> Self {
        Self(Arc::new(Socket { stream, is_muted: false }.into()))
    }

    pub fn mute(&self) -> Mute {
        Mute(Arc::downgrade(&self.0))
    }
}

impl Mute {
    /// Returns whether that has changed anything. When it ends, what has come meanwhile wakes the
    /// reader. The end of the connection always does.
    pub fn set(&self, is_muted: bool) -> bool {
        let Some(socket) = self.0.upgrade() else { return false };
        let mut socket = socket.lock();
        let has_changed = socket.is_muted != is_muted
            && set_low_water(&socket.stream, if is_muted { MUTED_BYTES } else { 1 });
        socket.is_muted ^= has_changed;
        has_changed
    }
}

/// Only Linux is known to look at the bytes that it holds when this mark is lowered.
#[expect(unsafe_code, reason = "no safe wrapper has this option")]
fn set_low_water(stream: &TcpStream, bytes: i32) -> bool {
    let (descriptor, value) = (std::os::fd::AsRawFd::as_raw_fd(stream), (&raw const bytes).cast());
    cfg!(target_os = "linux")
        // SAFETY: the socket is open, and the option's value is an `int` of four bytes.
        && unsafe { libc::setsockopt(descriptor, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, 4) } == 0
}

impl Drop for Socket {
    fn drop(&mut self) {
        /// When this second's first connection was closed, and how many have been.
        static CLOSED: Mutex<Option<(Instant, usize)>> = Mutex::new(None);
        let count = {
            let mut closed = CLOSED.lock();
            closed.take_if(|(since, _)| since.elapsed() >= Duration::from_secs(1));
            let (_, count) = closed.get_or_insert_with(|| (Instant::now(), 0));
            *count += 1;
            *count
        };
        if count > ORDERLY_CLOSES {
            let _ = socket2::SockRef::from(&self.stream).set_linger(Some(Duration::ZERO));
        }
    }
}

impl Connection for Wire {
    fn connected(&self) -> Connected {
        self.0.lock().stream.connected()
    }
}

impl AsyncRead for Wire {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Wire {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0.lock().stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0.lock().stream).poll_write_vectored(context, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// Hyper drops it next. An end that was sent now would be an orderly close.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::{Read, Write};

    use tokio::{io::AsyncReadExt, time::timeout};

    use super::*;

    async fn pair(listener: &std::net::TcpListener) -> (Wire, std::net::TcpStream) {
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        (Wire::new(stream), listener.accept().unwrap().0)
    }

    #[tokio::test]
    async fn a_muted_wire_is_woken_by_many_bytes_by_its_end_and_when_it_is_heard_again() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let ((mut wire, mut peer), mut buffer) = (pair(&listener).await, [0; 1 << 16]);
        let mute = wire.mute();
        let mut read =
            async |ms| timeout(Duration::from_millis(ms), wire.read(&mut buffer)).await.ok()?.ok();
        assert!(mute.set(true) && !mute.set(true));
        peer.write_all(b"few").unwrap();
        assert_eq!(read(50).await, None);
        assert!(mute.set(false));
        assert_eq!(read(10_000).await, Some(3));
        mute.set(true);
        peer.write_all(&[0; MUTED_BYTES as usize]).unwrap();
        assert_eq!(read(10_000).await, Some(MUTED_BYTES as usize));
        drop(peer);
        assert_eq!(read(10_000).await, Some(0));
    }

    #[tokio::test]
    async fn only_the_first_of_many_closes_leave_a_port_waiting() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (mut wires, mut peers) = (Vec::new(), Vec::new());
        for _ in 0..3 * ORDERLY_CLOSES {
            let (wire, peer) = pair(&listener).await;
            wires.push(wire);
            peers.push(peer);
        }
        drop(wires);
        let are_reset = Vec::from_iter(peers.iter_mut().map(|it| it.read(&mut [0]).is_err()));
        assert!(!are_reset[0] && are_reset.contains(&true));
    }
}
