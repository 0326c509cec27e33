//! A stream whose small writes travel as datagrams, beside the TLS connection that carries the rest.
//!
//! Over TCP a quiet caller's request and its answer take three packets, and each meets a cold socket.
//! As datagrams they take two, and a server moves dozens of callers' in one system call.
//!
//! Each direction is still one ordered stream of bytes, so no user of it sees loss, copies or disorder.
//! A piece says where it belongs, and acknowledges what has come the other way. There are no other
//! acknowledgements, and only the caller has a timer. That runs from its first datagram until the
//! server says that it owes nothing more. If it runs out, both sides send over TCP all that is
//! unacknowledged. So a server may send datagrams only while that timer is sure to be running.
//!
//! A caller sends data this way only once a probe has come back. Where datagrams are blocked, nothing waits.

mod accepted;
mod cipher;
mod dialled;
mod end;
mod sequence;
#[cfg(test)]
mod tests;
mod wire;

use std::{
    net::SocketAddr,
    task::{Context, Poll},
};

pub use self::{accepted::Accepted, dialled::Dialled, wire::Id};

/// As in QUIC, it fits any path that carries IPv6.
pub const MAX_DATAGRAM: usize = 1200;
/// The most datagrams that are received or sent in one call.
pub const BATCH: usize = 32;

/// Whether bytes are about to be read or written.
#[derive(Clone, Copy)]
pub enum Way {
    In,
    Out,
}

#[derive(Clone)]
#[repr(C)]
pub struct Datagram {
    /// Where it comes from or goes to. A caller's socket has only one peer, and needs none.
    pub peer: Option<SocketAddr>,
    pub length: usize,
    pub bytes: [u8; MAX_DATAGRAM],
}

impl Datagram {
    pub const EMPTY: Self = Self { peer: None, length: 0, bytes: [0; MAX_DATAGRAM] };
}

/// Anyone can send to it, and what it sends may be lost, copied or overtaken. Errors count as loss.
pub trait DatagramSocket: Send {
    /// Fills the first few of `datagrams`, and says how many.
    fn poll_receive(&mut self, cx: &mut Context<'_>, datagrams: &mut [Datagram]) -> Poll<usize>;

    /// It never waits.
    fn send(&mut self, datagrams: &[Datagram]);
}

/// One of a server's sockets, which all connections of one thread share.
pub struct SharedSocket {
    pub socket: Box<dyn DatagramSocket>,
    /// Its place among the server's sockets.
    pub place: u8,
    outgoing: Vec<Datagram>,
    queued: usize,
}

impl SharedSocket {
    pub fn new(socket: Box<dyn DatagramSocket>, place: u8) -> Self {
        Self { socket, place, outgoing: vec![Datagram::EMPTY; BATCH], queued: 0 }
    }

    /// Sends what its connections have written. Call it before the thread sleeps.
    pub fn flush(&mut self) {
        if self.queued > 0 {
            self.socket.send(&self.outgoing[..std::mem::take(&mut self.queued)]);
        }
    }

    fn queue(&mut self, peer: Option<SocketAddr>) -> &mut Datagram {
        if self.queued == BATCH {
            self.flush();
        }
        let datagram = &mut self.outgoing[self.queued];
        self.queued += 1;
        datagram.peer = peer;
        datagram
    }
}
