//! Connections that fall silent, or are reset, on demand.

use std::{
    io::{self, ErrorKind},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use async_trait::async_trait;
use futures_util::{FutureExt, future::BoxFuture};
use meterline_host::{self as host, Stream};
use meterline_protocol::{PublicKey, SecretKey};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::watch,
};

use super::Conditions;

pub struct Net {
    pub inner: Arc<dyn host::Net>,
    pub conditions: watch::Receiver<Conditions>,
}

impl Net {
    fn route(&self, address: &str) -> Route {
        Route { address: address.into(), conditions: self.conditions.clone() }
    }
}

#[async_trait]
impl host::Net for Net {
    async fn listen(&self, address: &str, key: &SecretKey) -> io::Result<Box<dyn host::Listener>> {
        Ok(Box::new(Via(self.inner.listen(address, key).await?, self.route(address))))
    }

    async fn dial(
        &self,
        address: &str,
        theirs: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream> {
        let mut route = self.route(address);
        route.passable().await?;
        Ok(Socket::wrap(self.inner.dial(address, theirs, ours).await?, route))
    }
}

struct Via<T>(T, Route);

#[async_trait]
impl host::Listener for Via<Box<dyn host::Listener>> {
    async fn accept(&mut self) -> Box<dyn host::Incoming> {
        Box::new(Via(self.0.accept().await, self.1.clone()))
    }
}

#[async_trait]
impl host::Incoming for Via<Box<dyn host::Incoming>> {
    async fn secure(self: Box<Self>) -> io::Result<(Stream, Option<PublicKey>)> {
        let Via(incoming, mut route) = *self;
        route.passable().await?;
        let (stream, key) = incoming.secure().await?;
        Ok((Socket::wrap(stream, route), key))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Clear,
    Silent,
    Reset,
}

/// The conditions as they concern one address.
#[derive(Clone)]
struct Route {
    address: String,
    conditions: watch::Receiver<Conditions>,
}

impl Route {
    fn state(&mut self) -> State {
        match &*self.conditions.borrow_and_update() {
            now if now.reset.contains(&self.address) => State::Reset,
            now if now.silent.contains(&self.address) => State::Silent,
            _ => State::Clear,
        }
    }

    async fn changed(mut self) -> Self {
        self.conditions.changed().await.expect("conditions are kept while the process lives");
        self
    }

    async fn passable(&mut self) -> io::Result<()> {
        loop {
            match self.state() {
                State::Clear => return Ok(()),
                State::Reset => return Err(ErrorKind::ConnectionReset.into()),
                State::Silent => *self = self.clone().changed().await,
            }
        }
    }
}

/// One direction of a socket. Each has its own, since two tasks may wait on them.
struct Valve {
    state: State,
    change: BoxFuture<'static, Route>,
}

impl Valve {
    fn new(mut route: Route) -> Self {
        Self { state: route.state(), change: route.changed().boxed() }
    }

    fn poll_open(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.state != State::Reset
            && let Poll::Ready(route) = self.change.poll_unpin(context)
        {
            *self = Self::new(route);
        }
        match self.state {
            State::Clear => Poll::Ready(Ok(())),
            State::Silent => Poll::Pending,
            State::Reset => Poll::Ready(Err(ErrorKind::ConnectionReset.into())),
        }
    }
}

struct Socket {
    inner: Stream,
    route: Route,
    reads: Valve,
    writes: Valve,
}

impl Socket {
    fn wrap(inner: Stream, route: Route) -> Stream {
        let (reads, writes) = (Valve::new(route.clone()), Valve::new(route.clone()));
        Box::new(Self { inner, route, reads, writes })
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.reads.poll_open(context))?;
        Pin::new(&mut self.inner).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.writes.poll_open(context))?;
        Pin::new(&mut self.inner).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.writes.poll_open(context))?;
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.writes.poll_open(context))?;
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}

impl Drop for Socket {
    /// Closing it now would tell the other side something that a cut cable would not.
    fn drop(&mut self) {
        if self.route.state() == State::Silent
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let inner = std::mem::replace(&mut self.inner, Box::new(tokio::io::empty()));
            let mut route = self.route.clone();
            runtime.spawn(async move { route.passable().await.map(|()| drop(inner)) });
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    fn connected() -> (watch::Sender<Conditions>, Stream, tokio::io::DuplexStream) {
        let (announce, conditions) = watch::channel(Conditions::default());
        let (near, far) = tokio::io::duplex(64);
        (announce, Socket::wrap(Box::new(near), Route { address: "a:1".into(), conditions }), far)
    }

    #[tokio::test]
    async fn silence_holds_back_bytes_and_even_a_close() {
        let (announce, mut near, mut far) = connected();
        announce.send_modify(|conditions| conditions.silent.push("a:1".into()));
        far.write_u8(7).await.unwrap();
        assert!(near.read_u8().now_or_never().is_none());
        assert!(near.write_u8(8).now_or_never().is_none());
        drop(near);
        tokio::task::yield_now().await;
        assert!(far.read_u8().now_or_never().is_none());
        announce.send_replace(Conditions::default());
        assert_eq!(far.read_u8().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    }

    #[tokio::test]
    async fn a_reset_wakes_a_waiting_reader() {
        let (announce, mut near, _far) = connected();
        let reader = tokio::spawn(async move { near.read_u8().await });
        tokio::task::yield_now().await;
        announce.send_modify(|conditions| conditions.reset.push("a:1".into()));
        assert_eq!(reader.await.unwrap().unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
}
