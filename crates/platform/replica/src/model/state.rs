//! The model's state: each replica's disk and memory, and what the group has committed.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::quality::FixedState;

use crate::{
    ReplicaId,
    barrier::{Floor, RestartBarrier},
    log::witness::{LogEnd, Witness},
    net::Report,
    raft::{Ballot, Position},
};

/// openraft orders votes by term and then by candidate, so each vote has one candidate. The model
/// numbers the votes in that order, and calls the number a term.
pub type Term = u8;

/// One more than the highest term that any check uses.
pub const TERMS: usize = 4;

pub fn ballot(term: Term) -> Ballot {
    Ballot { term: term.into(), candidate: ReplicaId(0) }
}

/// The term of each entry. That names the entry, as long as no term is won twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    terms: [Term; 7],
    len: u8,
    /// One bit for each entry that changes the membership.
    changes: u8,
}

impl Log {
    pub fn len(&self) -> u8 {
        self.len
    }

    pub fn push(&mut self, term: Term) {
        self.terms[usize::from(self.len)] = term;
        self.len += 1;
    }

    pub fn push_change(&mut self, term: Term) {
        self.changes |= 1 << self.len;
        self.push(term);
    }

    pub fn stage(&self) -> usize {
        self.changes.count_ones() as usize
    }

    pub fn prefix(mut self, len: u8) -> Self {
        self.terms[usize::from(len)..].fill(0);
        self.changes &= (1 << len) - 1;
        self.len = len;
        self
    }

    pub fn starts_with(&self, other: &Self) -> bool {
        other.len <= self.len && self.prefix(other.len) == *other
    }

    pub fn last(&self) -> Option<Position> {
        let index = self.len.checked_sub(1)?;
        Some(Position { leader: ballot(self.terms[usize::from(index)]), index: index.into() })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub term: Term,
    pub log: Log,
    /// The `lost-data` file.
    pub lost_data: bool,
    /// `None` on an empty disk.
    pub end: Option<LogEnd>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// It runs no Raft, because it has no floor.
    Waiting,
    Follower,
    Candidate,
    Leader,
}

/// How far a replica has come in learning a floor.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Rejoining {
    /// Whether it is in the middle of a round of polls. At most one replica is at a time.
    pub is_polling: bool,
    /// The entry that a leader has appended for this boot, and whether it has committed it.
    pub floor_entry: Option<(Position, bool)>,
}

/// The part of a [`Report`] that the barrier reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Answer {
    pub boot: u8,
    pub term: Term,
    pub last: Option<Position>,
    pub lost_data: bool,
    pub is_on_new_machine: bool,
    pub leading: bool,
    pub stage: u8,
}

impl From<Answer> for Report {
    fn from(answer: Answer) -> Self {
        let Answer { last, lost_data, is_on_new_machine, leading, .. } = answer;
        let (boot, ballot) = (answer.boot.into(), ballot(answer.term));
        Self { boot, ballot, last, lost_data, is_on_new_machine, leading, ..Self::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    pub disk: Disk,
    /// What a rewind brings back.
    pub backup: Disk,
    /// The log with its unsynced entries. Only a leader has any.
    pub log: Log,
    pub role: Role,
    /// How often it has restarted since the round of polls that is under way began.
    pub boot: u8,
    /// What it has answered in that round.
    pub answered: Option<Answer>,
    pub barrier: RestartBarrier,
    pub witness: Witness,
    pub rejoining: Rejoining,
    /// Whether it has lost saved data and not passed the barrier since. Only the checker knows.
    pub has_forgotten: bool,
    /// The same, if an operator has only said so.
    pub is_declared_lost: bool,
    /// Neither its machine nor an operator vouches for its disk.
    pub is_on_new_machine: bool,
    /// See `Group::roles_of`.
    pub roles: u16,
    /// How many entries it has committed as the leader, while there are changes for it to make.
    pub has_committed: u8,
    /// The terms in which it has stood for election.
    pub stood_in: [bool; TERMS],
    /// Whether each term's candidate has this replica's vote, and how much of the log each term's
    /// leader has been told that this replica holds. Both are really in that peer's memory, so they
    /// outlast this replica's restarts. They are kept here so that no replica names another.
    pub granted: [bool; TERMS],
    pub acknowledged: [u8; TERMS],
}

impl Replica {
    pub fn term(&self) -> Term {
        self.disk.term
    }

    pub fn answer(&self) -> Answer {
        Answer {
            boot: self.boot,
            term: self.term(),
            last: self.log.last(),
            lost_data: self.barrier.lost_data(),
            is_on_new_machine: self.is_on_new_machine,
            leading: self.role == Role::Leader,
            stage: self.log.stage() as u8,
        }
    }

    /// Makes the log and a vote durable, and tells the witness, as the log's writer does.
    pub fn sync(&mut self, term: Term) {
        if (self.disk.term, self.disk.log) == (term, self.log) {
            return;
        }
        self.disk.term = term;
        self.disk.log = self.log;
        // Only a comparison with the backup can tell two lengths apart, so we count no further.
        let mut end = self.disk.end.expect("a running replica has begun a segment");
        if self.backup.end == Some(end) {
            end.bytes += 1;
        }
        self.disk.end = Some(end);
        self.witness.synced(end, None);
    }

    pub fn committed_floor(&self) -> Option<Floor> {
        let (entry, is_committed) = self.rejoining.floor_entry?;
        is_committed.then(|| Floor::committed(entry))
    }
}

/// How many more of each step a run may take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub restarts: u8,
    /// Commands from clients. A new leader's first entry is extra.
    pub writes: u8,
    /// Backups, other than the one that every replica has of its first disk.
    pub backups: u8,
    /// Entries that a leader appends to give a replica its floor.
    pub floor_entries: u8,
}

/// What the properties are judged by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    pub committed: Log,
    /// The furthest that any log has come in the changes of membership.
    pub newest_stage: u8,
    pub was_won: [bool; TERMS],
    pub lost_an_entry: bool,
    pub won_a_term_twice: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct State {
    pub replicas: Vec<Replica>,
    pub budget: Budget,
    pub history: History,
}

impl State {
    pub fn poller(&self) -> Option<usize> {
        self.replicas.iter().position(|replica| replica.rejoining.is_polling)
    }
}

/// Symmetry reduction: states that differ only in the order of their replicas hash alike, so the
/// checker explores one of them. That is sound because no replica names another, and each has its own roles.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let fingerprint = |replica| FixedState::default().hash_one(replica);
        let mut replicas: Vec<u64> = self.replicas.iter().map(fingerprint).collect();
        replicas.sort_unstable();
        (replicas, self.budget, self.history).hash(hasher);
    }
}
