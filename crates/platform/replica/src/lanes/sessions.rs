//! What a log entry is made of, and the replicated state that lets each command through once,
//! in its lane's order. Pure.
//!
//! Proposers send again whatever they have not seen applied, so the log may hold a command twice,
//! or early. Every replica skips the same ones.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{ReplicaId, raft};

/// One start of one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    pub replica: ReplicaId,
    pub boot: u64,
}

/// A command's place among those of its origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket {
    /// Lanes take turns in slots, which is what bounds the state.
    pub slot: u16,
    /// Higher than that of every lane that had the slot before.
    pub lane: u64,
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Item {
    /// Ends the session of the replica's previous boot. The proposer names one more than the
    /// generation it has seen, so a straggler from an earlier boot cannot end a later session.
    Open { origin: Origin, generation: u64 },
    /// Followed by the command itself.
    Command { origin: Origin, ticket: Ticket, bytes: u32 },
    /// Does nothing. Its position is a floor for the boot it names (R7). A leader's names its run.
    Floor { origin: Origin },
}

impl Item {
    /// Takes the first item of a batch, with its command if it has one.
    pub fn take(batch: &mut Bytes) -> io::Result<(Self, Bytes)> {
        let item = raft::take(batch)?;
        let bytes = if let Self::Command { bytes, .. } = item { bytes as usize } else { 0 };
        Ok((item, raft::take_bytes(batch, bytes)?))
    }

    pub fn origin(&self) -> Origin {
        let (Self::Open { origin, .. } | Self::Command { origin, .. } | Self::Floor { origin }) =
            self;
        *origin
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Session {
    pub generation: u64,
    pub boot: u64,
    /// By slot: its latest lane, and how many of that lane's commands have been applied.
    pub slots: BTreeMap<u16, (u64, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sessions(BTreeMap<ReplicaId, Session>);

impl Sessions {
    pub fn of(&self, replica: ReplicaId) -> Option<&Session> {
        self.0.get(&replica)
    }

    pub fn open(&mut self, origin: Origin, generation: u64) {
        let replaces = |old: &Session| old.boot != origin.boot && old.generation < generation;
        if self.of(origin.replica).is_none_or(replaces) {
            let session = Session { generation, boot: origin.boot, slots: BTreeMap::new() };
            self.0.insert(origin.replica, session);
        }
    }

    /// Whether it is this command's turn. If so, its turn is now over.
    pub fn admit(&mut self, origin: Origin, ticket: Ticket) -> bool {
        let session = self.0.get_mut(&origin.replica).filter(|open| open.boot == origin.boot);
        let Some(session) = session else { return false };
        let slot = session.slots.entry(ticket.slot).or_default();
        let is_next = (ticket.lane, ticket.sequence) == *slot
            || (ticket.lane > slot.0 && ticket.sequence == 0);
        if is_next {
            *slot = (ticket.lane, ticket.sequence + 1);
        }
        is_next
    }
}
