//! One conversation with one hub, on a connection to a relay that others share.
//!
//! A [`Channel`] reads and writes the same frames as a connection to a hub does. So handshakes and
//! inquirers need not know whether a relay is in between, and each hub's link keeps its own window
//! and fails over by itself.
//!
//! The connection's task serves the socket for a channel that is used as a stream, whose user may stop
//! reading at any time. A link never stops, so it serves the socket itself, through its [`Port`].

use std::{
    future::poll_fn,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use meterline_host::{Net, prefetch};
use meterline_protocol::{SecretKey, relay::RelayInfo};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    task::AbortHandle,
    time::Instant,
};

use super::multiplex::{LastWrite, Multiplexer};

/// It closes when its last channel is dropped.
pub struct RelayConnection {
    multiplexer: Arc<Mutex<Multiplexer>>,
    task: AbortHandle,
}

impl RelayConnection {
    pub fn open(net: Arc<dyn Net>, relay: RelayInfo, ours: Option<SecretKey>) -> Arc<Self> {
        let multiplexer = Arc::new(Mutex::new(Multiplexer::new(relay.address.clone())));
        let shared = multiplexer.clone();
        let task = tokio::spawn(async move {
            let dialled = net.dial_with_datagrams(&relay.address, relay.key, ours.as_ref()).await;
            shared.lock().connected(dialled);
            poll_fn(|cx| shared.lock().poll_serve(cx)).await;
        });
        Arc::new(Self { multiplexer, task: task.abort_handle() })
    }

    pub fn has_failed(&self) -> bool {
        self.multiplexer.lock().check().is_err()
    }

    pub fn open_channel(self: Arc<Self>) -> Channel {
        let number = self.multiplexer.lock().open_channel();
        Channel { port: Port { multiplexer: self.multiplexer.clone(), number }, connection: self }
    }
}

impl Drop for RelayConnection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Each write must consist of whole frames.
pub struct Channel {
    connection: Arc<RelayConnection>,
    port: Port,
}

/// A link's way to its channel. It must not be used once that has been dropped.
#[derive(Clone)]
pub struct Port {
    multiplexer: Arc<Mutex<Multiplexer>>,
    number: u32,
}

impl Port {
    pub fn prefetch(&self) {
        prefetch(&*self.multiplexer);
    }

    pub fn prefetch_stream(&self) {
        self.multiplexer.lock().stream().map(prefetch);
    }

    /// Appends the whole frames that have arrived, even if the connection has then failed. From now on
    /// the caller must call it whenever it is woken, since other channels may depend on that.
    pub fn receive(&self, frames: &mut Vec<u8>, cx: &mut Context<'_>) -> io::Result<()> {
        self.multiplexer.lock().receive(self.number, frames, cx)
    }

    /// Sends whole frames. The caller must likewise call it whenever it is woken, even with none.
    /// A failure wakes it, and shows in [`Self::receive`].
    pub fn send(&self, frames: &[u8], now: Instant, cx: &mut Context<'_>) {
        self.multiplexer.lock().send(self.number, frames, now, cx);
    }

    /// Also has the caller woken before the connection's next write, unless that is pending already.
    pub fn last_write(&self) -> LastWrite {
        self.multiplexer.lock().last_write(self.number)
    }
}

impl Channel {
    pub fn port(&self) -> Port {
        self.port.clone()
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.port.multiplexer.lock().close_channel(self.port.number, Instant::now());
        if self.connection.has_failed() {
            self.connection.task.abort();
        }
    }
}

impl AsyncRead for Channel {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.port.multiplexer.lock().poll_inbox(self.port.number, buffer, cx)
    }
}

impl AsyncWrite for Channel {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        frames: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.port.multiplexer.lock().send_by_task(self.port.number, frames, Instant::now())?;
        Poll::Ready(Ok(frames.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
