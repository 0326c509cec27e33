//! A program's handles on the [`Network`]. Keys are compared rather than proved: only the holder
//! of a secret key can name it in a call, which is all that TLS would add.

use std::{
    future::poll_fn,
    io::{self, ErrorKind},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use async_trait::async_trait;
use meterline_host::{
    Incoming, Listener, Net, Stream,
    datagram::{DatagramSocket, Dialled},
};
use meterline_protocol::{PublicKey, SecretKey};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};

use super::{
    MachineId, Network, datagrams,
    network::{Call, Door, EndId, Heard, Segment},
};

/// How far a writer may get ahead of its reader. Small, so that writers do block.
const WINDOW: usize = 32 << 10;

pub struct Port {
    pub network: Arc<Mutex<Network>>,
    pub machine: MachineId,
}

#[async_trait]
impl Net for Port {
    async fn listen(&self, address: &str, key: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Ok(self.listen_with_datagrams(address, key, 0).await?.0)
    }

    async fn listen_with_datagrams(
        &self,
        address: &str,
        key: &SecretKey,
        count: usize,
    ) -> io::Result<(Box<dyn Listener>, Vec<Box<dyn DatagramSocket>>)> {
        let taken = self.network.lock().doors.insert(address.into(), Door::default());
        assert!(taken.is_none(), "two programs listen at {address}");
        let (network, key) = (self.network.clone(), key.public());
        let listen = |place| datagrams::Socket::listen(&self.network, address, place as u8);
        let porter = Porter { network, address: address.into(), key, has_datagrams: count > 0 };
        Ok((Box::new(porter), (0..count).map(listen).collect()))
    }

    async fn dial(
        &self,
        address: &str,
        theirs: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream> {
        self.call(address, theirs, ours, false).await
    }

    async fn dial_with_datagrams(
        &self,
        address: &str,
        theirs: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream> {
        // Some callers are of an earlier release.
        let offers_datagrams = self.network.lock().dice.chance(0.8);
        self.call(address, theirs, ours, offers_datagrams).await
    }
}

impl Port {
    async fn call(
        &self,
        address: &str,
        wanted: PublicKey,
        ours: Option<&SecretKey>,
        offers_datagrams: bool,
    ) -> io::Result<Stream> {
        let caller = ours.map(SecretKey::public);
        let call = Call { address: address.into(), wanted, caller, offers_datagrams };
        let id = self.network.lock().dial(self.machine, call).ok_or(ErrorKind::HostUnreachable)?;
        let mut socket = Box::new(Socket { network: self.network.clone(), id });
        if socket.read_u8().await.map_err(|_| ErrorKind::ConnectionRefused)? == 0 {
            return Ok(socket);
        }
        Ok(Box::new(Dialled::new(socket, datagrams::Socket::beside(&self.network, id.0, address))))
    }
}

struct Porter {
    network: Arc<Mutex<Network>>,
    address: String,
    key: PublicKey,
    has_datagrams: bool,
}

#[async_trait]
impl Listener for Porter {
    async fn accept(&mut self) -> Box<dyn Incoming> {
        let next = |context: &mut Context<'_>| {
            let mut network = self.network.lock();
            let door = network.doors.get_mut(&self.address).expect("it is ours");
            door.waker = Some(context.waker().clone());
            door.backlog.pop_front().map_or(Poll::Pending, Poll::Ready)
        };
        let (id, call) = poll_fn(next).await;
        let socket = Socket { network: self.network.clone(), id };
        let has_datagrams = self.has_datagrams && call.offers_datagrams;
        Box::new(Caller {
            socket,
            right_key: call.wanted == self.key,
            key: call.caller,
            has_datagrams,
        })
    }
}

impl Drop for Porter {
    fn drop(&mut self) {
        let mut network = self.network.lock();
        let door = network.doors.remove(&self.address).expect("it is ours");
        door.backlog.into_iter().for_each(|(id, _)| network.release(id));
    }
}

struct Caller {
    socket: Socket,
    right_key: bool,
    key: Option<PublicKey>,
    has_datagrams: bool,
}

#[async_trait]
impl Incoming for Caller {
    async fn secure(self: Box<Self>) -> io::Result<(Stream, Option<PublicKey>)> {
        self.secure_with_datagrams().await.map(|(stream, key, _)| (stream, key))
    }

    async fn secure_with_datagrams(
        mut self: Box<Self>,
    ) -> io::Result<(Stream, Option<PublicKey>, bool)> {
        if !self.right_key {
            return Err(io::Error::other("the caller wanted another key"));
        }
        self.socket.write_u8(self.has_datagrams.into()).await?;
        Ok((Box::new(self.socket), self.key, self.has_datagrams))
    }
}

struct Socket {
    network: Arc<Mutex<Network>>,
    id: EndId,
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut network = self.network.lock();
        // Now and then a read stops short, in the middle of whatever it holds.
        let most = if network.dice.chance(0.05) { 1 + network.dice.index(40) } else { WINDOW };
        let end = network.end(self.id);
        match (end.heard, end.inbox.is_empty()) {
            (Heard::Reset, _) => return Poll::Ready(Err(ErrorKind::ConnectionReset.into())),
            (Heard::Close, true) => return Poll::Ready(Ok(())),
            (Heard::Nothing, true) => {
                end.reader = Some(context.waker().clone());
                return Poll::Pending;
            }
            (_, false) => {}
        }
        let (ready, _) = end.inbox.as_slices();
        let length = ready.len().min(buffer.remaining()).min(most);
        buffer.put_slice(&ready[..length]);
        end.inbox.drain(..length);
        let other = network.end((self.id.0, 1 - self.id.1));
        other.unread -= length;
        other.writer.take().into_iter().for_each(Waker::wake);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut network = self.network.lock();
        let end = network.end(self.id);
        if end.heard == Heard::Reset {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        if end.unread == WINDOW {
            end.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        let length = bytes.len().min(WINDOW - end.unread);
        end.unread += length;
        network.send(self.id, Segment::Data(bytes[..length].to_vec()));
        Poll::Ready(Ok(length))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.network.lock().send(self.id, Segment::Close);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.network.lock().release(self.id);
    }
}
