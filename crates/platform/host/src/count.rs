//! Counts what is sent over a network's connections, both those dialled and those accepted.

use std::{
    io,
    net::IpAddr,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use async_trait::async_trait;
use meterline_protocol::{PublicKey, SecretKey};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{Incoming, Listener, Net, Stream};

/// Returns `net`, with every byte that is written to one of its streams added to `sent`.
pub fn count_sent(net: Arc<dyn Net>, sent: Arc<AtomicU64>) -> Arc<dyn Net> {
    Arc::new(Counted { inner: net, sent })
}

struct Counted<T> {
    inner: T,
    sent: Arc<AtomicU64>,
}

fn counted<T>(inner: T, sent: &Arc<AtomicU64>) -> Box<Counted<T>> {
    Box::new(Counted { inner, sent: sent.clone() })
}

#[async_trait]
impl Net for Counted<Arc<dyn Net>> {
    async fn listen(&self, address: &str, key: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Ok(counted(self.inner.listen(address, key).await?, &self.sent))
    }

    async fn dial(
        &self,
        address: &str,
        theirs: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream> {
        Ok(counted(self.inner.dial(address, theirs, ours).await?, &self.sent))
    }

    fn prepare(&self, address: &str) {
        self.inner.prepare(address);
    }
}

#[async_trait]
impl Listener for Counted<Box<dyn Listener>> {
    async fn accept(&mut self) -> Box<dyn Incoming> {
        counted(self.inner.accept().await, &self.sent)
    }
}

#[async_trait]
impl Incoming for Counted<Box<dyn Incoming>> {
    fn source(&self) -> Option<IpAddr> {
        self.inner.source()
    }

    async fn secure(self: Box<Self>) -> io::Result<(Stream, Option<PublicKey>)> {
        let (stream, key) = self.inner.secure().await?;
        Ok((counted(stream, &self.sent), key))
    }
}

impl AsyncRead for Counted<Stream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_read(context, buffer)
    }
}

impl AsyncWrite for Counted<Stream> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.inner).poll_write(context, bytes))?;
        self.sent.fetch_add(written as u64, Relaxed);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}
