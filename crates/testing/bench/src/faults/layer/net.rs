//! Connections that fall silent, or are reset, on demand.
//!
//! A silent connection behaves as TCP does when its packets are lost: nothing arrives, not even a
//! close, and everything arrives once the path is back.

use std::{
    io::{self, ErrorKind},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use async_trait::async_trait;
use futures_util::{FutureExt, future::BoxFuture};
use meterline_host::{
    self as host, Stream,
    datagram::{Datagram, DatagramSocket},
};
use meterline_protocol::{PublicKey, SecretKey};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::watch,
};

use super::Conditions;

/// The largest write that gets through an MTU black hole.
const MTU: usize = 1400;

pub struct Net {
    pub inner: Arc<dyn host::Net>,
    pub conditions: watch::Receiver<Conditions>,
}

impl Net {
    fn route(&self, address: &str, is_inbound: bool) -> Route {
        let conditions = self.conditions.clone();
        Route { address: address.into(), is_inbound, is_on_bad_path: rand::random(), conditions }
    }
}

#[async_trait]
impl host::Net for Net {
    async fn listen(&self, address: &str, key: &SecretKey) -> io::Result<Box<dyn host::Listener>> {
        Ok(Box::new(Listener(self.inner.listen(address, key).await?, self.route(address, true))))
    }

    async fn listen_with_datagrams(
        &self,
        address: &str,
        key: &SecretKey,
        count: usize,
    ) -> io::Result<(Box<dyn host::Listener>, Vec<Box<dyn DatagramSocket>>)> {
        let (listener, sockets) = self.inner.listen_with_datagrams(address, key, count).await?;
        let route = Route { is_on_bad_path: true, ..self.route(address, true) };
        let wrap = |socket| Box::new(Datagrams(socket, route.clone())) as _;
        let sockets = sockets.into_iter().map(wrap).collect();
        Ok((Box::new(Listener(listener, route)), sockets))
    }

    async fn dial(
        &self,
        address: &str,
        theirs: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream> {
        let mut route = self.route(address, false);
        route.passable().await?;
        Ok(Socket::wrap(self.inner.dial(address, theirs, ours).await?, route))
    }
}

/// It loses all datagrams while any of its listener's connections is silent or reset.
struct Datagrams(Box<dyn DatagramSocket>, Route);

impl Datagrams {
    fn get_through(&mut self) -> bool {
        matches!(self.1.state(), State::Clear | State::Narrow)
    }
}

impl DatagramSocket for Datagrams {
    fn poll_receive(&mut self, cx: &mut Context<'_>, datagrams: &mut [Datagram]) -> Poll<usize> {
        self.0.poll_receive(cx, datagrams).map(|count| if self.get_through() { count } else { 0 })
    }

    fn send(&mut self, datagrams: &[Datagram]) {
        if self.get_through() {
            self.0.send(datagrams);
        }
    }
}

struct Listener(Box<dyn host::Listener>, Route);

#[async_trait]
impl host::Listener for Listener {
    async fn accept(&mut self) -> Box<dyn host::Incoming> {
        let incoming = self.0.accept().await;
        let route = Route { is_on_bad_path: rand::random(), ..self.1.clone() };
        Box::new(Caller { incoming: Some(incoming), route })
    }
}

struct Caller {
    /// `None` once its handshake has begun.
    incoming: Option<Box<dyn host::Incoming>>,
    route: Route,
}

#[async_trait]
impl host::Incoming for Caller {
    async fn secure(self: Box<Self>) -> io::Result<(Stream, Option<PublicKey>)> {
        self.secure_with_datagrams().await.map(|(stream, key, _)| (stream, key))
    }

    async fn secure_with_datagrams(
        mut self: Box<Self>,
    ) -> io::Result<(Stream, Option<PublicKey>, bool)> {
        self.route.passable().await?;
        let incoming = self.incoming.take().expect("it is secured once");
        let (stream, key, has_datagrams) = incoming.secure_with_datagrams().await?;
        Ok((Socket::wrap(stream, self.route.clone()), key, has_datagrams))
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        if let Some(incoming) = self.incoming.take() {
            self.route.close(incoming, false);
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Clear,
    /// Only small writes get through.
    Narrow,
    Silent,
    Reset,
}

/// The conditions as they concern one connection.
#[derive(Clone)]
struct Route {
    address: String,
    is_inbound: bool,
    /// Whether it is among the half that `half_flows` silences.
    is_on_bad_path: bool,
    conditions: watch::Receiver<Conditions>,
}

impl Route {
    fn state(&mut self) -> State {
        match &*self.conditions.borrow_and_update() {
            now if now.reset.contains(&self.address) => State::Reset,
            now if now.silent.contains(&self.address) => State::Silent,
            now if now.deaf && self.is_inbound => State::Silent,
            now if now.half_flows && self.is_on_bad_path => State::Silent,
            now if now.mtu_hole => State::Narrow,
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
                State::Clear | State::Narrow => return Ok(()),
                State::Reset => return Err(ErrorKind::ConnectionReset.into()),
                State::Silent => *self = self.clone().changed().await,
            }
        }
    }

    /// Drops a connection once a close could get through. Any sooner would tell the other side
    /// something that a cut cable would not.
    fn close(&self, connection: impl Send + 'static, is_stuck: bool) {
        let is_held = move |state| state == State::Silent || (state == State::Narrow && is_stuck);
        let mut route = self.clone();
        if is_held(route.state())
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(async move {
                while is_held(route.state()) {
                    route = route.changed().await;
                }
                drop(connection);
            });
        }
    }
}

/// One direction of a socket. Each has its own, since two tasks may wait on them.
struct Valve {
    state: State,
    /// A write was too large for a narrow route, and nothing can pass it.
    is_stuck: bool,
    change: BoxFuture<'static, Route>,
}

impl Valve {
    fn new(mut route: Route) -> Self {
        Self { state: route.state(), is_stuck: false, change: route.changed().boxed() }
    }

    fn poll_open(&mut self, context: &mut Context<'_>, bytes: usize) -> Poll<io::Result<()>> {
        while self.state != State::Reset
            && let Poll::Ready(route) = self.change.poll_unpin(context)
        {
            *self = Self { is_stuck: self.is_stuck, ..Self::new(route) };
        }
        self.is_stuck = self.state != State::Clear && (self.is_stuck || bytes > MTU);
        match self.state {
            State::Narrow if self.is_stuck => Poll::Pending,
            State::Clear | State::Narrow => Poll::Ready(Ok(())),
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
        ready!(self.reads.poll_open(context, 0))?;
        Pin::new(&mut self.inner).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.writes.poll_open(context, bytes.len()))?;
        Pin::new(&mut self.inner).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.writes.poll_open(context, 0))?;
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.writes.poll_open(context, 0))?;
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let inner = std::mem::replace(&mut self.inner, Box::new(tokio::io::empty()));
        self.route.close(inner, self.writes.is_stuck);
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    type Connected = (watch::Sender<Conditions>, Stream, tokio::io::DuplexStream);

    fn connected() -> Connected {
        connected_as(false, false)
    }

    fn connected_as(is_inbound: bool, is_on_bad_path: bool) -> Connected {
        let (announce, conditions) = watch::channel(Conditions::default());
        let (near, far) = tokio::io::duplex(4 * MTU);
        let route = Route { address: "a:1".into(), is_inbound, is_on_bad_path, conditions };
        (announce, Socket::wrap(Box::new(near), route), far)
    }

    #[tokio::test]
    async fn a_partial_fault_silences_only_its_own_connections() {
        let deaf = Conditions { deaf: true, ..Conditions::default() };
        let half = Conditions { half_flows: true, ..Conditions::default() };
        for (conditions, is_inbound, is_on_bad_path, works) in [
            (&deaf, true, false, false),
            (&deaf, false, true, true),
            (&half, true, false, true),
            (&half, false, true, false),
        ] {
            let (announce, mut near, mut far) = connected_as(is_inbound, is_on_bad_path);
            announce.send_replace(conditions.clone());
            far.write_u8(7).await.unwrap();
            assert_eq!(near.read_u8().now_or_never().is_some(), works);
            assert_eq!(near.write_u8(8).now_or_never().is_some(), works);
        }
    }

    #[tokio::test]
    async fn an_mtu_hole_stops_a_large_write_and_all_behind_it() {
        let (announce, mut near, mut far) = connected();
        announce.send_modify(|conditions| conditions.mtu_hole = true);
        assert!(near.write_all(&[0; MTU]).now_or_never().is_some());
        assert!(near.write_all(&[0; MTU + 1]).now_or_never().is_none());
        assert!(near.write_u8(8).now_or_never().is_none());
        far.write_u8(7).await.unwrap();
        assert!(near.read_u8().now_or_never().is_some());
        announce.send_replace(Conditions::default());
        assert!(near.write_all(&[0; MTU + 1]).now_or_never().is_some());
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
