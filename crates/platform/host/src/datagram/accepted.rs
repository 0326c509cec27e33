//! The server's end.

use std::{
    io,
    mem::take,
    net::{IpAddr, SocketAddr},
    pin::Pin,
    task::{Context, Poll, ready},
};

use rustls::Side;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{
    Datagram, Id, SharedSocket, Way,
    end::{End, MAX_WRITE},
    wire::{Head, Keys, Opened},
};
use crate::{Stream, System, turn};

/// As a stream it reads what came either way, and writes to the connection. One task must do both.
pub struct Accepted {
    end: End,
    /// Where the connection comes from. TCP's handshake has proved that, so datagrams are exchanged with
    /// no other address, and nobody can have them sent to a stranger.
    source: Option<IpAddr>,
    peer: Option<SocketAddr>,
    /// The caller's timer may have stopped, unless it has sent a datagram beyond this offset.
    untimed_to: u64,
    /// Bytes from datagrams that no turn has counted yet.
    uncounted: usize,
    /// Whether more replies are to follow the next write. A mistake only costs packets.
    pub owes_more: bool,
}

impl Accepted {
    /// For a stream whose handshake has agreed on datagrams.
    pub fn new(stream: Stream, source: Option<IpAddr>) -> Self {
        let (peer, untimed_to, uncounted, owes_more) = Default::default();
        Self { end: End::new(stream), source, peer, untimed_to, uncounted, owes_more }
    }

    pub fn prefetch(&self, way: Way) {
        self.end.prefetch(way);
    }

    /// How much memory its buffers take.
    pub fn bytes(&self) -> usize {
        self.end.bytes()
    }

    /// Sends the caller new keys with the next write, if it needs them. Without any it sends no datagrams.
    pub fn offer_keys(&mut self, id: Id, system: &dyn System) {
        if self.end.keys.as_ref().is_none_or(Keys::are_due_for_renewal) {
            let mut secret = [0; 32];
            secret.as_chunks_mut().0.fill_with(|| system.random().to_le_bytes());
            self.end.keys = Some(Keys::new(id, &secret, Side::Server));
            self.end.queue(Head::Offer { id, secret }, &[]);
        }
    }

    /// Takes a datagram that has this connection's id. Returns whether it has brought more to read.
    pub fn receive(&mut self, datagram: &mut Datagram, socket: &mut SharedSocket) -> bool {
        let (peer, End { keys, sequence, .. }) = (datagram.peer, &mut self.end);
        let is_from_caller = self.source.is_none() || self.source == peer.map(|peer| peer.ip());
        let Some(keys) = keys.as_mut().filter(|_| is_from_caller) else { return false };
        let Some(Opened { head, bytes, is_newest }) = keys.open(datagram) else { return false };
        if is_newest {
            // A NAT may have given the caller another port.
            self.peer = peer;
        }
        let before = sequence.unread.len();
        match head {
            Head::Data(piece) => sequence.receive_datagram(piece, bytes),
            Head::Probe if is_newest && keys.may_seal() => {
                keys.seal(head, bytes, socket.queue(peer))
            }
            _ => {}
        }
        self.uncounted += sequence.unread.len() - before;
        sequence.unread.len() > before
    }

    /// Writes all of `bytes` as one datagram, or else none of them. Returns whether it did.
    pub fn try_send(&mut self, bytes: &[u8], socket: &mut SharedSocket) -> bool {
        let is_settled = self.is_settled();
        if self.end.sequence.received_by_datagram <= self.untimed_to {
            return false;
        }
        let Some((keys, head)) = self.end.as_datagram(bytes, is_settled) else { return false };
        keys.seal(head, bytes, socket.queue(self.peer));
        self.note_sent();
        true
    }

    fn is_settled(&self) -> bool {
        !self.owes_more && self.end.sequence.unread.is_empty()
    }

    fn note_sent(&mut self) {
        if self.is_settled() {
            self.untimed_to = self.end.sequence.received;
        }
    }
}

impl AsyncRead for Accepted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        data: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        turn::count_read(take(&mut self.uncounted));
        let _ = self.end.poll_flush(cx)?;
        while !self.end.read(data) {
            match ready!(self.end.poll_message(cx))? {
                Some(Head::Recover(_)) => {
                    self.untimed_to = self.end.sequence.received;
                    self.end.resend();
                    let _ = self.end.poll_flush(cx)?;
                }
                Some(_) => {}
                None => break,
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Accepted {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.end.poll_flush(cx))?;
        let (count, is_settled) = (bytes.len().min(MAX_WRITE), self.is_settled());
        self.end.queue_piece(Head::Data, &bytes[..count], is_settled);
        self.note_sent();
        Poll::Ready(Ok(count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.end.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.end.poll_shutdown(cx)
    }
}
