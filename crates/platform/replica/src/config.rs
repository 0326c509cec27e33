//! How a replica finds its group, and the few things worth tuning.

use std::{collections::BTreeSet, fmt, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{Hash, HubId, LedgerId, PublicKey, SecretKey};
use serde::{Deserialize, Serialize};

use crate::{
    Error,
    membership::{Endpoint, Membership},
};

pub(crate) const MAX_STREAMS: u8 = 16;

/// A founder's is its place in [`Config::members`], from 0. Later members get higher ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ReplicaId(pub u8);

impl ReplicaId {
    pub(crate) const SLOTS: u8 = 8;

    /// A small number that no other present member has.
    pub(crate) fn slot(self) -> u8 {
        self.0 % Self::SLOTS
    }
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Absent in a founder's file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<ReplicaId>,
    /// Where its fellow replicas reach it, as `host:port`.
    pub address: String,
    pub key: PublicKey,
}

impl Member {
    /// A founder.
    pub fn new(address: String, key: PublicKey) -> Self {
        Self { id: None, address, key }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The group's name. A replica refuses a folder or a peer that bears another. It follows from
    /// the rest of the node's file (see [`Config::of_hub`] and [`Config::of_ledger`]).
    #[serde(skip)]
    pub group: String,
    pub id: ReplicaId,
    /// Where to take connections from fellow replicas, as `host:port`.
    pub listen: String,
    /// The founders, or the members with their ids as they were at some later time. The log has
    /// any changes since.
    pub members: Vec<Member>,
    /// Passes the restart barrier without hearing from every other replica. If this disk is older
    /// than it should be, that **can lose confirmed data**. It cannot be set in a file, where it
    /// would stay in force at every later start.
    ///
    /// It gains a group that serves again after a majority of its disks is gone for good, and no
    /// speed. Turn it on only then, for one start. See `journal/decisions/restart-gate.md`.
    #[serde(skip)]
    pub unsafe_skip_restart_barrier: bool,
    #[serde(default)]
    pub tuning: Tuning,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Tuning {
    /// The interval between Raft heartbeats. Timeouts between replicas are multiples of this plus a
    /// third of the measured round-trip time, so distant replicas need no other value.
    pub heartbeat_ms: u64,
    /// How long `propose`, `read` and `peek` wait before they answer "unknown".
    pub deadline_ms: u64,
    /// TCP streams in each link that carries commands, digests or checkpoints.
    pub streams: u8,
    /// Uncommitted log entries that a leader allows. Commands that find no room share the next.
    pub entries_in_flight: usize,
    /// The size of one log file.
    pub segment_bytes: u64,
    /// How much of the newest log is also kept in memory.
    pub cache_bytes: u64,
    /// No checkpoint is due before the log has grown by this much.
    pub checkpoint_floor_bytes: u64,
    /// How fast this replica's own checkpoints are written, unless much memory waits for them.
    pub checkpoint_bytes_per_s: u64,
    /// The checkpoint and the log are reread once in this time, to find rot.
    pub scrub_interval_ms: u64,
    /// The most that a leader sends to followers that are behind, while it can commit without them.
    pub catch_up_bytes_per_s: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            heartbeat_ms: 50,
            deadline_ms: 3000,
            streams: 6,
            entries_in_flight: 3,
            segment_bytes: 64 << 20,
            cache_bytes: 64 << 20,
            checkpoint_floor_bytes: 512 << 20,
            checkpoint_bytes_per_s: 128 << 20,
            scrub_interval_ms: 3_600_000,
            catch_up_bytes_per_s: 1 << 30,
        }
    }
}

impl Tuning {
    pub(crate) fn heartbeats(&self, count: u32) -> Duration {
        Duration::from_millis(self.heartbeat_ms) * count
    }

    /// How long to wait for work that involves no round trip, such as winding down.
    pub(crate) fn patience(&self) -> Duration {
        self.heartbeats(20)
    }
}

impl Config {
    pub fn new(id: ReplicaId, listen: String, members: Vec<Member>) -> Self {
        let (group, tuning) = Default::default();
        Self { group, id, listen, members, unsafe_skip_restart_barrier: false, tuning }
    }

    /// Names the group as the one that runs this ledger.
    pub fn of_ledger(self, ledger: LedgerId) -> Self {
        Self { group: format!("ledger-{ledger}"), ..self }
    }

    /// Names the group as the one that runs this hub.
    pub fn of_hub(self, ledger: LedgerId, hub: HubId) -> Self {
        Self { group: format!("hub-{hub}-on-ledger-{ledger}"), ..self }
    }

    /// Whether it goes on with what it has, since no peer could repair it or the operator has said so.
    pub(crate) fn may_lose_data(&self) -> bool {
        self.is_alone() || self.unsafe_skip_restart_barrier
    }

    pub(crate) fn group_hash(&self) -> [u8; 8] {
        *Hash::of(&[self.group.as_bytes()]).0.first_chunk().expect("a hash is longer")
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        let (size, tuning) = (self.members.len(), &self.tuning);
        let keys: BTreeSet<_> = self.members.iter().map(|member| member.key).collect();
        let ids: BTreeSet<_> = self.members.iter().filter_map(|member| member.id).collect();
        let rules = [
            (ids.is_empty() || ids.len() == size, "give each member an id of its own, or none"),
            (!ids.is_empty() || matches!(size, 1 | 3 | 5), "list one, three or five founders"),
            (ids.len() != 1, "list the members as `member add` prints them"),
            (self.endpoint(self.id).is_some(), "id must be a place in members, or an id there"),
            (keys.len() == size, "give each member a key of its own"),
            ((1..=10_000).contains(&tuning.heartbeat_ms), "heartbeat_ms must be 1 to 10000"),
            ((1..=MAX_STREAMS).contains(&tuning.streams), "streams must be 1 to 16"),
            (tuning.entries_in_flight > 0, "entries_in_flight must be above 0"),
            (tuning.checkpoint_bytes_per_s > 0, "checkpoint_bytes_per_s must be above 0"),
            (
                (1..1 << 32).contains(&tuning.scrub_interval_ms),
                "scrub_interval_ms must be 1 ms to 49 days",
            ),
            (tuning.catch_up_bytes_per_s > 0, "catch_up_bytes_per_s must be above 0"),
        ];
        match rules.iter().find(|(holds, _)| !holds) {
            Some((_, advice)) => Err(Error::Config(advice)),
            None => Ok(()),
        }
    }

    pub(crate) fn check_with(&self, key: &SecretKey) -> Result<(), Error> {
        self.check()?;
        if self.own_endpoint().key != key.public() {
            return Err(Error::Config("this replica's key is not the one listed for its id"));
        }
        Ok(())
    }

    /// `None` if this file is from after the founding.
    pub(crate) fn founders(&self) -> Option<Vec<ReplicaId>> {
        let lists_founders = self.members.iter().all(|member| member.id.is_none());
        lists_founders.then(|| self.endpoints().map(|(id, _)| id).collect())
    }

    /// Whether this file is from after a change that `membership` lacks. A list with ids is printed
    /// only once it is committed, and ids only rise.
    pub(crate) fn is_newer_than(&self, membership: &Membership) -> bool {
        let highest = self.members.iter().filter_map(|member| member.id).max();
        let was_removed = |id| Some(id) < highest && self.endpoint(id).is_none();
        highest >= Some(membership.next_id) || membership.ids().any(was_removed)
    }

    pub(crate) fn endpoints(&self) -> impl Iterator<Item = (ReplicaId, Endpoint)> {
        (0..=u8::MAX).zip(self.members.iter().cloned()).map(
            |(place, Member { id, address, key })| {
                (id.unwrap_or(ReplicaId(place)), Endpoint { address, key })
            },
        )
    }

    pub(crate) fn endpoint(&self, id: ReplicaId) -> Option<Endpoint> {
        self.endpoints().find(|(other, _)| *other == id).map(|(_, endpoint)| endpoint)
    }

    pub(crate) fn own_endpoint(&self) -> Endpoint {
        self.endpoint(self.id).expect("the configuration has been checked")
    }

    /// Whether this is a group of one, which never changes.
    pub(crate) fn is_alone(&self) -> bool {
        self.members.len() == 1
    }
}
