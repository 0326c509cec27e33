//! Private, ordered byte streams between holders of keys.
//!
//! Nothing here has a deadline: a frozen peer makes a call wait for ever, so callers set their own.

use std::{io, net::IpAddr, time::Duration};

use async_trait::async_trait;
use meterline_protocol::{PublicKey, SecretKey};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::datagram::DatagramSocket;

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// Woken by the thread that dialled or secured it, so best used there. Flush after writing.
pub type Stream = Box<dyn Socket>;

#[async_trait]
pub trait Net: Send + Sync {
    /// Takes connections at `address` (`host:port`), as the holder of `key`.
    async fn listen(&self, address: &str, key: &SecretKey) -> io::Result<Box<dyn Listener>>;

    /// Connects to whoever holds `theirs`, and to nobody else. Proves that we hold `ours`, if given.
    async fn dial(
        &self,
        address: &str,
        theirs: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream>;

    /// As [`Self::listen`], with `count` sockets for [datagrams](crate::datagram) at the same address, or
    /// none if this network cannot. A datagram goes to the one whose place is its first byte.
    async fn listen_with_datagrams(
        &self,
        address: &str,
        key: &SecretKey,
        _count: usize,
    ) -> io::Result<(Box<dyn Listener>, Vec<Box<dyn DatagramSocket>>)> {
        Ok((self.listen(address, key).await?, Vec::new()))
    }

    /// As [`Self::dial`], but the stream is a [`crate::datagram::Dialled`] if the listener agrees.
    async fn dial_with_datagrams(
        &self,
        address: &str,
        theirs: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream> {
        self.dial(address, theirs, ours).await
    }

    /// Advice that `address` may have to be dialled in a failover. It returns at once.
    fn prepare(&self, _address: &str) {}

    /// Measures the network's round trip to the listener at `address`, without the time that programs
    /// take at either end. It is `None` if nobody listens there, or this network cannot tell.
    async fn round_trip(&self, _address: &str) -> Option<Duration> {
        None
    }
}

#[async_trait]
pub trait Listener: Send {
    /// Cancel-safe. Rides out passing failures, such as a shortage of descriptors.
    async fn accept(&mut self) -> Box<dyn Incoming>;
}

/// A connection from nobody in particular yet. It can be handed to another thread.
#[async_trait]
pub trait Incoming: Send {
    /// The address that it comes from, if the network has addresses.
    fn source(&self) -> Option<IpAddr> {
        None
    }

    /// Shakes hands. Also returns the key that the caller proved it holds, if any.
    async fn secure(self: Box<Self>) -> io::Result<(Stream, Option<PublicKey>)>;

    /// Takes the place of [`Self::secure`] for a listener with datagrams. If it also returns true, the
    /// stream must be used through a [`crate::datagram::Accepted`].
    async fn secure_with_datagrams(
        self: Box<Self>,
    ) -> io::Result<(Stream, Option<PublicKey>, bool)> {
        self.secure().await.map(|(stream, key)| (stream, key, false))
    }
}
