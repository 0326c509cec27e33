//! The messages, and their protection as datagrams. That is QUIC's (RFC 9001), as rustls implements it.

use borsh::{BorshDeserialize, BorshSerialize};
use rustls::{
    Side,
    quic::{PacketKey, Version},
};

use super::{
    Datagram, MAX_DATAGRAM, Way,
    cipher::{self, TAG_BYTES},
};
use crate::prefetch;

/// An [`Id`] and a packet number.
const HEADER_BYTES: usize = 9;
const MAX_MESSAGE: usize = MAX_DATAGRAM - HEADER_BYTES - TAG_BYTES;
/// The most bytes that follow a [`Head::Data`] in a datagram.
pub const MAX_DATA: usize = MAX_MESSAGE - 18;
/// A probe is as long as the longest datagram, so a path that drops long ones is not used.
pub const PADDING: &[u8] = &[0; MAX_MESSAGE - 1];
/// Half of the packets that one key may protect (RFC 9001, 6.6).
const RENEW_AT: u32 = 1 << 22;

/// Says where in a server a connection is.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Id {
    /// It is a datagram's first byte, by which the network chooses among the server's sockets.
    pub socket: u8,
    pub slot: u32,
}

/// A message is one of these and then any bytes. It is one datagram, or one frame of the connection.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Head {
    Data(Piece),
    /// As data, and the server is to send over the connection all that is unacknowledged.
    Recover(Piece),
    /// The server sends it back.
    Probe,
    Offer {
        id: Id,
        secret: [u8; 32],
    },
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    /// Where its bytes belong in the sender's stream.
    pub offset: u64,
    /// How much of the other stream its sender has.
    pub ack: u64,
    /// The server owes no more replies to those bytes.
    pub is_settled: bool,
}

pub struct Opened<'a> {
    pub head: Head,
    pub bytes: &'a [u8],
    /// Whether its number is the highest so far, so that it is no replay.
    pub is_newest: bool,
}

pub struct Keys {
    id: Id,
    sealing: Box<dyn PacketKey>,
    opening: Box<dyn PacketKey>,
    /// Packets are numbered from 1.
    last_sealed: u32,
    last_opened: u32,
}

impl Datagram {
    /// The connection that it claims to belong to.
    pub fn id(&self) -> Option<Id> {
        Id::deserialize(&mut &self.bytes[..self.length]).ok()
    }
}

impl Keys {
    /// A `secret` must never be used again.
    pub fn new(id: Id, secret: &[u8; 32], side: Side) -> Self {
        let keys = cipher::suite().keys(secret, side, Version::V1);
        let (sealing, opening) = (keys.local.packet, keys.remote.packet);
        Self { id, sealing, opening, last_sealed: 0, last_opened: 0 }
    }

    pub fn prefetch(&self, way: Way) {
        prefetch(match way {
            Way::In => &*self.opening,
            Way::Out => &*self.sealing,
        });
    }

    pub fn are_due_for_renewal(&self) -> bool {
        self.last_sealed.max(self.last_opened) >= RENEW_AT
    }

    pub fn may_seal(&self) -> bool {
        self.last_sealed < 2 * RENEW_AT
    }

    pub fn seal(&mut self, head: Head, bytes: &[u8], datagram: &mut Datagram) {
        assert!(self.may_seal());
        self.last_sealed += 1;
        let mut room = &mut datagram.bytes[..];
        (self.id, self.last_sealed, head).serialize(&mut room).expect("a head fits");
        room[..bytes.len()].copy_from_slice(bytes);
        let end = MAX_DATAGRAM - room.len() + bytes.len();
        let (header, message) = datagram.bytes[..end].split_at_mut(HEADER_BYTES);
        let tag = self.sealing.encrypt_in_place(self.last_sealed.into(), header, message);
        datagram.length = end + TAG_BYTES;
        datagram.bytes[end..datagram.length].copy_from_slice(tag.expect("it is short").as_ref());
    }

    /// It is `None` unless the other side has sealed it.
    pub fn open<'a>(&mut self, datagram: &'a mut Datagram) -> Option<Opened<'a>> {
        let (header, sealed) =
            datagram.bytes[..datagram.length].split_at_mut_checked(HEADER_BYTES)?;
        let number = u32::from_le_bytes(*header.last_chunk()?);
        let mut bytes = self.opening.decrypt_in_place(number.into(), header, sealed).ok()?;
        let is_newest = number > self.last_opened;
        self.last_opened = self.last_opened.max(number);
        Some(Opened { head: Head::deserialize(&mut bytes).ok()?, bytes, is_newest })
    }
}
