//! What replicas say to each other.

use std::{io, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, VoteRequest, VoteResponse,
};

use crate::{
    Config, ReplicaId,
    error::invalid,
    fork::{Claim, Comparison, history::History, lineage::Traits},
    incarnation::{Incarnations, Introduction},
    lanes::{CommandCheck, check_batch},
    leadership::{duty::DutySet, latency::Latency},
    membership::{Logged, admin::Listing, change::Refusal, discovery::Survey, leader::Proposal},
    raft::{self, Ballot, Head, Kind, Position, Types, Vote, next_index},
};

/// The first bytes on every stream.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub version: u8,
    pub purpose: Purpose,
    /// Random, and the same on all streams of a link.
    pub link: u64,
    pub stream: u8,
    pub streams: u8,
    /// A hash of the group's name, since two groups may have been given the same keys.
    pub group: [u8; 8],
}

impl Hello {
    pub const VERSION: u8 = 29;
    pub const BYTES: usize = 20;

    /// The greeting for a link of one stream.
    pub fn new(config: &Config, purpose: Purpose, link: u64) -> Self {
        let group = config.group_hash();
        Self { version: Self::VERSION, purpose, link, stream: 0, streams: 1, group }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    /// A [`Call`], its [`Reply`], and so on. Never behind bulk data.
    Calls,
    /// The leader's [`History`], and then pipelined [`Append`]s, answered by an [`Appended`].
    Append,
    /// A follower's commands, to the leader.
    Forward,
    /// One checkpoint, to a follower that is far behind.
    Checkpoint,
    /// The newest digest of the replica that was dialled, whenever it has applied more (R8).
    Digests,
    /// A stream for the replica whose id follows (see `detour`).
    DetourTo,
    /// A stream from the replica whose id follows. That one's own greeting comes next.
    DetourFrom,
    /// Padding, which shows how fast the replica that dialled can send.
    Burst,
    /// An operator's command, under the key of the replica that is dialled.
    Admin,
    /// A follower's commands, to another follower (see `share`).
    Share,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Call {
    /// Before it has a floor, a replica answers only the calls that need no Raft (R7).
    Poll,
    /// A poll that also tells the peer of the caller's incarnation.
    Introduce(Introduction),
    /// Tests that large messages get through. Both it and its reply are padded.
    Probe,
    /// These three pass `fork::guard` first.
    Heartbeat(Append, History),
    PreVote(Candidacy, History),
    Vote(Candidacy, History),
    Transfer {
        from: Ballot,
        to: ReplicaId,
        last: Option<Position>,
    },
    /// Asks the leader to commit an entry that names the caller's boot (R7).
    Floor {
        boot: u64,
    },
    /// Asks the leader what must be applied before a linearizable read.
    ReadIndex,
    Digest {
        index: u64,
    },
    /// A poll that also asks for the membership.
    Survey,
    /// Passes an operator's command on to the leader.
    Propose(Box<Proposal>),
    /// Passes an operator's declaration on to one boot of a peer.
    DeclareLost {
        boot: u64,
        lost: Vec<ReplicaId>,
    },
    /// See `fork`.
    Compare(Claim),
}

impl Call {
    /// The bytes that follow this call and its reply. A probe's fill more than one packet, even on a
    /// network with jumbo frames, so that it finds a path that drops only full packets.
    pub fn padding(&self) -> Bytes {
        Bytes::from_static(if matches!(self, Self::Probe) { &[0; 10_000] } else { &[] })
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "most replies are reports, and none is kept")]
pub enum Reply {
    /// Behind the restart barrier, not the leader, or the like.
    Unable,
    Report(Report),
    Probed,
    Appended(Appended),
    Voted {
        vote: WireVote,
        granted: bool,
        last: Option<Position>,
    },
    Transferring,
    Floor(Position),
    ReadIndex(u64),
    /// With the entry at which it was taken, since that may be of another history.
    Digest(u64, Option<(Position, Traits)>),
    Survey(Box<Survey>),
    Proposed(Result<Listing, Refusal>),
    Compared(Box<Comparison>),
}

/// How a replica is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub boot: u64,
    pub incarnations: Incarnations,
    /// These two include what is not yet synced.
    pub ballot: Ballot,
    pub last: Option<Position>,
    pub applied: u64,
    /// The weight of the entries in its log that it has yet to apply.
    pub unapplied_bytes: u64,
    /// The index of its checkpoint, or 0.
    pub checkpointed: u64,
    /// Its disk was wiped or damaged, and it has not yet been made whole.
    pub lost_data: bool,
    /// It is behind its barrier, with a disk for which neither its machine nor an `adoption` vouches.
    pub is_on_new_machine: bool,
    /// See `fork`.
    pub keeps_apart: bool,
    /// See `anchor`. The last is the newest entry that it knows to be committed, and only a survey has it.
    pub is_anchored: bool,
    pub is_old: bool,
    pub era: u64,
    pub refused_in: Option<u64>,
    pub committed: Option<Claim>,
    pub leading: bool,
    /// Leading, but not heard by a majority.
    pub stranded: bool,
    /// How long it has been without a leader or, as one, without a majority.
    pub silence_ms: u64,
    pub serving: bool,
    /// Its commands and entries are applied without delay (see `promptness`).
    pub is_prompt: bool,
    pub latency: Latency,
    pub checkpointing: bool,
    /// It is past its restart barrier.
    pub is_voter: bool,
    /// The duties of a leader that it could take over. Empty if it could not be elected.
    pub able: DutySet,
    /// The peers that have answered its probes lately, as one bit for each slot.
    pub reaches: u8,
    /// This rises whenever the group may have lost confirmed data (see `quarantine`).
    pub loss_mark: u64,
    /// Its store time (see `timeouts`). `None` while its disk is hung.
    pub store_ms: Option<u32>,
    /// It has lately sent much faster than its leader does (see `burst`).
    pub has_wider_link: bool,
    /// See `starvation`.
    pub lost_cpu_percent: Option<u8>,
    /// If it has lately been behind: how much of the log is no reason to send it layers (see `laggards`).
    pub tolerable_lag_bytes: Option<u64>,
}

impl Report {
    pub fn reaches(&self, peer: ReplicaId) -> bool {
        self.reaches & (1 << peer.slot()) != 0
    }

    pub fn store_time(&self) -> Option<Duration> {
        self.store_ms.map(|ms| Duration::from_millis(ms.into()))
    }

    pub fn is_electable(&self) -> bool {
        !self.able.is_empty()
    }
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct WireVote(Ballot, bool);

impl From<Vote> for WireVote {
    fn from(vote: Vote) -> Self {
        Self(Ballot::of(&vote), vote.committed)
    }
}

impl From<WireVote> for Vote {
    fn from(WireVote(ballot, committed): WireVote) -> Self {
        ballot.vote(committed)
    }
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Candidacy {
    pub ballot: Ballot,
    pub last: Option<Position>,
    /// The leader that asked the candidate to take over.
    pub sponsor: Option<Ballot>,
}

impl From<VoteRequest<Types>> for Candidacy {
    fn from(request: VoteRequest<Types>) -> Self {
        let sponsor = request.leadership_transfer_from.as_ref().map(Ballot::of);
        Self {
            ballot: Ballot::of(&request.vote),
            last: request.last_log_id.map(Into::into),
            sponsor,
        }
    }
}

impl From<Candidacy> for VoteRequest<Types> {
    fn from(Candidacy { ballot, last, sponsor }: Candidacy) -> Self {
        Self {
            vote: ballot.vote(false),
            last_log_id: last.map(Into::into),
            leadership_transfer_from: sponsor.map(|sponsor| sponsor.vote(true)),
        }
    }
}

impl From<VoteResponse<Types>> for Reply {
    fn from(response: VoteResponse<Types>) -> Self {
        let last = response.last_log_id.map(Into::into);
        Self::Voted { vote: response.vote.into(), granted: response.vote_granted, last }
    }
}

/// Followed by the entries' batches.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Append {
    leader: Ballot,
    previous: Option<Position>,
    committed: Option<Position>,
    entries: Vec<Head>,
}

impl Append {
    pub fn leader(&self) -> Ballot {
        self.leader
    }

    pub fn split(request: AppendEntriesRequest<Types>) -> (Self, Vec<Bytes>) {
        let (entries, batches) = request.entries.into_iter().map(Head::split).unzip();
        let (previous, committed) =
            (request.prev_log_id.map(Into::into), request.leader_commit.map(Into::into));
        (Self { leader: Ballot::of(&request.vote), previous, committed, entries }, batches)
    }

    /// A replica does not stand for election once its log has demoted it. If it alone had that entry
    /// when the leader died, the others might need its vote, and their logs would be too short for it.
    /// So it takes the entry only once that is committed, which does not depend on it.
    pub fn has_uncommitted_demotion(&self, me: ReplicaId, ours: &Logged) -> bool {
        let news =
            self.entries.iter().filter(|it| Some(it.position) > self.committed.max(ours.since));
        ours.is_voter(me) && news.filter_map(|it| it.kind.membership()).any(|it| !it.is_voter(me))
    }

    /// Checks the entries too, so that a faulty leader cannot give us one that we cannot apply.
    pub fn join(
        self,
        mut batches: Bytes,
        is_well_formed: CommandCheck,
    ) -> io::Result<AppendEntriesRequest<Types>> {
        let (mut before, mut entries) = (self.previous, Vec::with_capacity(self.entries.len()));
        for head in &self.entries {
            let in_order =
                head.position.index == next_index(before) && Some(head.position) > before;
            if !in_order || head.kind == (Kind::Batch { bytes: 0 }) {
                return Err(invalid("entries that no leader would send"));
            }
            before = Some(head.position);
            let batch = raft::take_bytes(&mut batches, head.batch_bytes())?;
            check_batch(batch.clone(), None, is_well_formed)?;
            entries.push(head.join(batch));
        }
        Ok(AppendEntriesRequest {
            vote: self.leader.vote(true),
            prev_log_id: self.previous.map(Into::into),
            leader_commit: self.committed.map(Into::into),
            entries,
        })
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Appended {
    Synced(Option<Position>),
    Conflict { at: Position, hint: Option<Vec<Position>> },
    HigherVote(WireVote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Synced(last.map(Into::into)),
            Err(AppendError::Conflict { log_id, hint }) => {
                let hint = hint.map(|hint| hint.log_ids.into_iter().map(Into::into).collect());
                Self::Conflict { at: log_id.into(), hint }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote.into()),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::Synced(last) => Ok(last.map(Into::into)),
            Appended::Conflict { at, hint } => {
                let hint =
                    hint.map(|ids| ConflictHint::new(ids.into_iter().map(Into::into).collect()));
                Err(AppendError::Conflict { log_id: at.into(), hint })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote.into())),
        }
    }
}
