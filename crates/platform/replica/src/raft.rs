//! openraft's types and settings as we use them, and their forms on disk and on the wire.

use std::{collections::BTreeMap, fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use openraft::{EntryPayload, SnapshotPolicy, TokioRuntime, alias, impls::leader_id_adv::LeaderId};
use openraft_rt::deterministic_rng::DeterministicRng;

use crate::{
    ReplicaId, Tuning,
    apply::Applier,
    error::invalid,
    membership::{Endpoint, Membership, Role, Seat},
    timeouts::{LEASE_TICKS, LONGEST_TICK},
};

openraft::declare_raft_types!(
    pub Types: D = Batch, R = (), NodeId = ReplicaId, Node = RaftNode, AsyncRuntime = Runtime,
);

/// Draws election timeouts from a seed. A task that makes openraft start other tasks must run
/// within `Runtime::scope`.
pub type Runtime = DeterministicRng<TokioRuntime>;
pub type Raft = openraft::Raft<Types, Applier>;
pub type Vote = alias::VoteOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Entry = alias::EntryOf<Types>;
pub type RaftMembership = openraft::Membership<ReplicaId, RaftNode>;

/// openraft has no place for what belongs to a whole membership, so each member carries that.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RaftNode {
    endpoint: Option<Endpoint>,
    is_learner: bool,
    next_id: ReplicaId,
}

pub fn settings(tuning: &Tuning) -> openraft::Config {
    let heartbeat = tuning.heartbeat_ms;
    let longest_tick = heartbeat * u64::from(LONGEST_TICK);
    openraft::Config {
        heartbeat_interval: heartbeat,
        // These are upper bounds. `leadership::election` acts earlier, by the measured round trip.
        election_timeout_min: u64::from(LEASE_TICKS - 1) * longest_tick,
        election_timeout_max: u64::from(LEASE_TICKS) * longest_tick,
        enable_pre_vote: Some(true),
        backoff: Some(format!("10ms 20ms ...{}ms", 20 + 4 * heartbeat)),
        // A busy machine must not hold up heartbeats. What queues is ranges of the log.
        enable_unbounded_state_machine_buffer: Some(true),
        broadcast_submitted_on_append: Some(true),
        // The monitor decides both.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        // R7. `leadership::election` also keeps this off on a follower.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        ..Default::default()
    }
}

/// Encoded proposals, merged into one log entry.
#[derive(Clone, Default)]
pub struct Batch(pub Bytes);

impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

impl fmt::Debug for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A vote, without whether a majority has granted it. Ordered as Raft orders votes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    pub term: u64,
    pub candidate: ReplicaId,
}

impl Ballot {
    pub fn of(vote: &Vote) -> Self {
        Self { term: vote.leader_id.term, candidate: vote.leader_id.node_id }
    }

    pub fn vote(self, committed: bool) -> Vote {
        Vote { leader_id: LeaderId { term: self.term, node_id: self.candidate }, committed }
    }
}

/// Names one log entry. Of two logs, the one whose last position is greater is the more recent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub leader: Ballot,
    pub index: u64,
}

impl From<LogId> for Position {
    fn from(id: LogId) -> Self {
        let leader = Ballot { term: id.leader_id.term, candidate: id.leader_id.node_id };
        Self { leader, index: id.index }
    }
}

impl From<Position> for LogId {
    fn from(position: Position) -> Self {
        Self::new(position.leader.vote(true).leader_id, position.index)
    }
}

/// The index that follows `position`.
pub fn next_index(position: Option<Position>) -> u64 {
    position.map_or(0, |position| position.index.saturating_add(1))
}

/// An entry without the bytes of its batch, which are stored and sent after it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub position: Position,
    pub kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    Blank,
    Batch {
        bytes: u32,
    },
    /// The founders.
    Members(Vec<ReplicaId>),
    Membership(Box<Membership>),
}

impl Kind {
    pub fn membership(&self) -> Option<Membership> {
        match self {
            Self::Blank | Self::Batch { .. } => None,
            Self::Members(ids) => Some(Membership::of_founders(ids)),
            Self::Membership(membership) => Some(Membership::clone(membership)),
        }
    }
}

impl Head {
    pub fn split(entry: Entry) -> (Self, Bytes) {
        let (kind, batch) = match entry.payload {
            EntryPayload::Blank => (Kind::Blank, Bytes::new()),
            EntryPayload::Membership(members) => {
                let members = from_raft(&members);
                let founders = members.founders().map(Kind::Members);
                (founders.unwrap_or_else(|| Kind::Membership(Box::new(members))), Bytes::new())
            }
            EntryPayload::Normal(Batch(batch)) => {
                assert!(!batch.is_empty(), "an entry read without its batch must not be passed on");
                let bytes = u32::try_from(batch.len()).expect("batches are bounded");
                (Kind::Batch { bytes }, batch)
            }
        };
        (Self { position: entry.log_id.into(), kind }, batch)
    }

    pub fn join(&self, batch: Bytes) -> Entry {
        let payload = match (&self.kind, self.kind.membership()) {
            (_, Some(membership)) => EntryPayload::Membership(to_raft(&membership)),
            (Kind::Batch { .. }, _) => EntryPayload::Normal(Batch(batch)),
            _ => EntryPayload::Blank,
        };
        Entry { log_id: self.position.into(), payload }
    }

    pub fn batch_bytes(&self) -> usize {
        match self.kind {
            Kind::Batch { bytes } => bytes as usize,
            Kind::Blank | Kind::Members(_) | Kind::Membership(_) => 0,
        }
    }
}

pub fn to_raft(membership: &Membership) -> RaftMembership {
    let Membership { seats, next_id } = membership;
    if seats.is_empty() {
        return RaftMembership::default();
    }
    let node = |it: &Seat| {
        (
            it.id,
            RaftNode {
                endpoint: it.endpoint.clone(),
                is_learner: it.role == Role::Learner,
                next_id: *next_id,
            },
        )
    };
    let nodes = BTreeMap::from_iter(seats.iter().map(node));
    RaftMembership::new(vec![membership.voters().collect()], nodes).expect("each voter has a seat")
}

pub fn from_raft(membership: &RaftMembership) -> Membership {
    let seat = |(&id, node): (&ReplicaId, &RaftNode)| {
        let is_voter = membership.voter_ids().any(|voter| voter == id);
        let without_vote = if node.is_learner { Role::Learner } else { Role::Staging };
        let role = if is_voter { Role::Voter } else { without_vote };
        Seat { id, role, endpoint: node.endpoint.clone() }
    };
    let next_id = membership.nodes().map(|(_, node)| node.next_id).max().unwrap_or_default();
    Membership { seats: membership.nodes().map(seat).collect(), next_id }
}

/// Appends a value's encoding.
pub fn put(out: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(out).expect("encoding into memory cannot fail");
}

/// Decodes a value from the front of `bytes`, and leaves the rest.
pub fn take<T: BorshDeserialize>(bytes: &mut Bytes) -> io::Result<T> {
    let mut rest = &bytes[..];
    let value = T::deserialize(&mut rest)?;
    bytes.advance(bytes.len() - rest.len());
    Ok(value)
}

/// Cuts `length` bytes from the front of `bytes`, without copying them.
pub fn take_bytes(bytes: &mut Bytes, length: usize) -> io::Result<Bytes> {
    if length > bytes.len() {
        return Err(invalid("fewer bytes than were announced"));
    }
    Ok(bytes.split_to(length))
}
