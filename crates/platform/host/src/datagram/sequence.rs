//! Numbers the bytes that one side sends, and puts those that it receives in order. It does no I/O.

use std::io;

use bytes::BytesMut;

use super::wire::{MAX_DATA, Piece};

/// The most bytes that may be unacknowledged as datagrams. It is less than TCP's first window, and
/// all beyond it go over TCP, under its congestion control.
const WINDOW: usize = 4 << 10;
/// A buffer for a few vouchers or receipts is kept, so that it can be prefetched for the next.
const KEPT_BYTES: usize = 512;
/// The most pieces that wait for an earlier one.
const MAX_EARLY: usize = 16;

#[derive(Default)]
pub struct Sequence {
    pub sent: u64,
    /// The last bytes sent, which went only as datagrams.
    pub unacknowledged: Vec<u8>,
    pub received: u64,
    /// The end of the last bytes that came as a datagram first.
    pub received_by_datagram: u64,
    /// The other side's replies to so many of our bytes have all been received.
    pub settled: u64,
    pub unread: BytesMut,
    early: Vec<(Piece, Vec<u8>)>,
}

impl Sequence {
    pub fn fits_a_datagram(&self, bytes: &[u8]) -> bool {
        bytes.len() <= MAX_DATA && self.unacknowledged.len() + bytes.len() <= WINDOW
    }

    pub fn send_as_datagram(&mut self, bytes: &[u8], is_settled: bool) -> Piece {
        let offset = self.sent;
        self.sent += bytes.len() as u64;
        self.unacknowledged.reserve_exact(bytes.len());
        self.unacknowledged.extend_from_slice(bytes);
        Piece { offset, ack: self.received, is_settled }
    }

    /// The piece begins with the bytes that are returned, so that it never has to wait for a datagram.
    pub fn send_reliably(&mut self, count: usize, is_settled: bool) -> (Piece, Vec<u8>) {
        let offset = self.sent - self.unacknowledged.len() as u64;
        self.sent += count as u64;
        (Piece { offset, ack: self.received, is_settled }, std::mem::take(&mut self.unacknowledged))
    }

    /// One that finds no room is lost, like any other.
    pub fn receive_datagram(&mut self, piece: Piece, bytes: &[u8]) {
        if piece.ack > self.sent || self.unread.len() > WINDOW {
            return;
        }
        if piece.offset <= self.received {
            self.append_datagram(piece, bytes);
            self.append_early();
        } else if self.early.len() < MAX_EARLY {
            self.early.push((piece, bytes.into()));
        }
    }

    pub fn receive_reliably(&mut self, piece: Piece, bytes: &[u8]) -> io::Result<()> {
        if piece.ack > self.sent || piece.offset > self.received {
            return Err(io::Error::other("a piece is ahead of its stream"));
        }
        self.append(piece, bytes);
        self.append_early();
        Ok(())
    }

    fn append_early(&mut self) {
        while let Some(next) = self.early.iter().position(|it| it.0.offset <= self.received) {
            let (piece, bytes) = self.early.swap_remove(next);
            self.append_datagram(piece, &bytes);
        }
    }

    fn append_datagram(&mut self, piece: Piece, bytes: &[u8]) {
        if self.append(piece, bytes) {
            self.received_by_datagram = self.received;
        }
    }

    /// Returns whether any of the bytes were new.
    fn append(&mut self, piece: Piece, bytes: &[u8]) -> bool {
        match usize::try_from(self.sent - piece.ack).unwrap_or(usize::MAX) {
            0 if self.unacknowledged.capacity() > KEPT_BYTES => self.unacknowledged = Vec::new(),
            left => {
                self.unacknowledged.drain(..self.unacknowledged.len().saturating_sub(left));
            }
        }
        if piece.is_settled {
            self.settled = self.settled.max(piece.ack);
        }
        let new = &bytes[(self.received - piece.offset).min(bytes.len() as u64) as usize..];
        self.unread.extend_from_slice(new);
        self.received += new.len() as u64;
        !new.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.unacknowledged.capacity() + self.unread.capacity() + self.early.len() * MAX_DATA
    }
}
