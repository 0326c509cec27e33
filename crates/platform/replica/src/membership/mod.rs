//! Who is in the group. The log records that, and a file only says how to find the first peers.
//!
//! As in Raft, a membership takes effect at a replica as soon as it is in that replica's log, and the
//! voters change by one at a time. No id is used twice.
//!
//! - `change`: which changes are allowed. Pure.
//! - `directory`: what this replica knows of its group.
//! - `discovery`: how it learns more, and how it finds out that it was removed.
//! - `admin`, `leader`: an operator's commands, and the leader's part in them.

pub mod admin;
pub mod change;
mod directory;
pub mod discovery;
pub mod leader;

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::PublicKey;

pub use self::directory::Directory;
use crate::{ReplicaId, raft::Position};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endpoint {
    /// Where its fellow replicas reach it, as `host:port`.
    pub address: String,
    pub key: PublicKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// It is sent the log, and nobody depends on it.
    Learner,
    /// It has no vote, but the restart barrier waits for it. A replica is staging just before and
    /// just after it is a voter, so the most recent log names everyone who is a voter in any log that
    /// could still win an election.
    Staging,
    Voter,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seat {
    pub id: ReplicaId,
    pub role: Role,
    /// `None` for a founder that has never moved. Each replica's file says where that one is.
    pub endpoint: Option<Endpoint>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Membership {
    /// In the order of their ids.
    pub seats: Vec<Seat>,
    /// No lower id is given to a new member.
    pub next_id: ReplicaId,
}

impl Membership {
    pub fn of_founders(ids: &[ReplicaId]) -> Self {
        let seats = ids.iter().map(|&id| Seat { id, role: Role::Voter, endpoint: None }).collect();
        Self { seats, next_id: ReplicaId(ids.len() as u8) }
    }

    /// The founders, if nothing has changed since.
    pub fn founders(&self) -> Option<Vec<ReplicaId>> {
        Some(Vec::from_iter(self.ids())).filter(|ids| *self == Self::of_founders(ids))
    }

    pub fn ids(&self) -> impl Iterator<Item = ReplicaId> + Clone {
        self.seats.iter().map(|seat| seat.id)
    }

    pub fn voters(&self) -> impl Iterator<Item = ReplicaId> + Clone {
        self.seats.iter().filter(|seat| seat.role == Role::Voter).map(|seat| seat.id)
    }

    pub fn seat(&self, id: ReplicaId) -> Option<&Seat> {
        self.seats.iter().find(|seat| seat.id == id)
    }

    pub fn contains(&self, id: ReplicaId) -> bool {
        self.seat(id).is_some()
    }

    pub fn is_voter(&self, id: ReplicaId) -> bool {
        self.seat(id).is_some_and(|seat| seat.role == Role::Voter)
    }

    /// Whether the restart barrier waits for it.
    pub fn is_awaited(&self, id: ReplicaId) -> bool {
        self.seat(id).is_some_and(|seat| seat.role != Role::Learner)
    }

    pub fn has_removed(&self, id: ReplicaId) -> bool {
        id < self.next_id && !self.contains(id)
    }

    pub fn majority(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    /// Whether these are fewer than half of the voters.
    pub fn is_minority(&self, includes: impl Fn(ReplicaId) -> bool) -> bool {
        2 * self.voters().filter(|id| includes(*id)).count() < self.voters().count()
    }
}

/// A membership, and the entry that holds it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Logged {
    /// `None` at a replica that has no log, and goes by its file.
    pub since: Option<Position>,
    pub membership: Membership,
}

impl Logged {
    pub fn index(&self) -> u64 {
        self.since.map_or(0, |since| since.index)
    }
}

impl Deref for Logged {
    type Target = Membership;

    fn deref(&self) -> &Membership {
        &self.membership
    }
}
