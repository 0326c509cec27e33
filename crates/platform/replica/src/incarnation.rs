//! Incarnations fence a machine that was replaced, so that it cannot skip the restart barrier (R7).
//!
//! The witness proves that a disk is the one that this *machine* last wrote. It cannot know whether
//! another machine has run the same replica since. Only the peers can know that.
//!
//! So each passage through the barrier begins a new **incarnation**, which is a random number, and
//! a replica introduces it to a quorum of its peers before it runs Raft. An ordinary restart resumes
//! the incarnation in the witness's record, but only if a majority of the group still know each
//! other's incarnations. Every such majority includes a peer from the successor's quorum.
//!
//! A replica whose group cannot do without it leaves its record on the machine's disk when it stops,
//! so that it can resume after a reboot. A snapshot could bring that record back, so it works once:
//! the next start must *renew* the incarnation, at exactly the peers that were left at the stop. Only
//! their very processes honour the copy on the disk, since any other may have missed a renewal.
//!
//! Otherwise all this is kept in memory, beside the witness's record. A peer that has forgotten vouches
//! for nobody, so forgetting costs only time. This module does no I/O, and `model::fencing` checks it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ReplicaId, membership::Membership, net::Report};

const SLOTS: usize = ReplicaId::SLOTS as usize;

pub type Incarnation = u64;

/// A replica's own incarnation, and the last that each peer has introduced to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Incarnations {
    pub own: Incarnation,
    /// By their slots.
    pub peers: [Option<Incarnation>; SLOTS],
    #[borsh(skip)]
    pub renewal: Option<Renewal>,
}

/// An incarnation that must be replaced before its replica resumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Renewal {
    pub replaces: Incarnation,
    /// One bit for the slot of each peer at which it may be replaced.
    peers: u8,
    /// In the copy on the disk, their boots. A bare majority has at most three peers.
    boots: Option<[u64; 3]>,
}

/// Tells a peer of our incarnation. It is a compare-and-swap, so that an introduction which was
/// delayed in the network cannot undo that of a successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Introduction {
    replaces: Option<Incarnation>,
    pub incarnation: Incarnation,
}

/// The answers of some peers to a poll.
pub type Answers = [(ReplicaId, Report)];

impl Incarnations {
    pub fn new(own: Incarnation) -> Self {
        Self { own, peers: [None; SLOTS], renewal: None }
    }

    /// Call it after the last acknowledgement. With this replica, those that are `up` must be a bare
    /// majority. Returns the copy for the disk.
    pub fn require_renewal_at(&mut self, up: &Answers) -> Self {
        let peers = up.iter().fold(0, |bits, (id, _)| bits | 1 << id.slot());
        let renewal = *self.renewal.insert(Renewal { replaces: self.own, peers, boots: None });
        // Any other may be replaced, and a snapshot would then vouch for its former machine.
        let known = std::array::from_fn(|slot| self.peers[slot].filter(|_| peers & 1 << slot != 0));
        let boots = Some(std::array::from_fn(|at| up[at % up.len()].1.boot));
        Self { renewal: Some(Renewal { boots, ..renewal }), peers: known, ..*self }
    }

    /// The record as a new start takes it over. Each start has another `fresh` number.
    pub fn restarted(self, fresh: Incarnation) -> Self {
        let is_due = self.renewal.is_some_and(|it| it.replaces == self.own);
        Self { own: if is_due { fresh } else { self.own }, ..self }
    }

    /// What replica `me` may tell `peer` while it is trying to resume.
    pub fn renewal_for(
        &self,
        me: ReplicaId,
        peer: ReplicaId,
        report: &Report,
    ) -> Option<Introduction> {
        let Renewal { replaces, peers, boots } = self.renewal?;
        let is_named =
            peers & 1 << peer.slot() != 0 && boots.is_none_or(|it| it.contains(&report.boot));
        self.introduction(me, &report.incarnations)
            .filter(|it| is_named && it.replaces == Some(replaces))
    }

    pub fn of(&self, peer: ReplicaId) -> Option<Incarnation> {
        self.peers[usize::from(peer.slot())]
    }

    /// What replica `me` must tell a peer that holds `theirs`, if anything. A replica that is still
    /// trying to resume an incarnation must not introduce it.
    pub fn introduction(&self, me: ReplicaId, theirs: &Self) -> Option<Introduction> {
        let replaces = theirs.of(me);
        (replaces != Some(self.own)).then_some(Introduction { replaces, incarnation: self.own })
    }

    pub fn accept(&mut self, from: ReplicaId, introduction: Introduction) {
        if self.of(from) == introduction.replaces {
            self.peers[usize::from(from.slot())] = Some(introduction.incarnation);
        }
    }

    /// Whether this replica and a majority of the voters all know each other's incarnations.
    ///
    /// It would not be enough for them to know ours. In a group of five, one of them could be a
    /// replaced machine too, and the other a peer that missed our successor.
    pub fn may_resume(&self, me: ReplicaId, group: &Membership, answers: &Answers) -> bool {
        (0..1u32 << answers.len()).any(|chosen| {
            let peers = answers.iter().enumerate().filter(|(at, _)| chosen & 1 << at != 0);
            let peers = peers.map(|(_, (id, report))| (*id, &report.incarnations));
            let members: Vec<_> = peers.chain([(me, self)]).collect();
            let is_known_to_all = |(id, member): &(ReplicaId, &Self)| {
                let mut others = members.iter().filter(|(other, _)| other != id);
                others.all(|(_, other)| other.of(*id) == Some(member.own))
            };
            let voters = members.iter().filter(|(id, _)| group.is_voter(*id)).count();
            voters >= group.majority() && members.iter().all(is_known_to_all)
        })
    }

    /// Whether so many peers know this incarnation that no earlier one can be resumed.
    pub fn has_fenced_predecessors(&self, fence: &Fence, answers: &Answers) -> bool {
        let knows_us =
            |(_, it): &&(ReplicaId, Report)| it.incarnations.of(fence.me) == Some(self.own);
        fence.is_quorum(&Vec::from_iter(answers.iter().filter(knows_us).copied()))
    }
}

/// Says whom replica `me` must tell of a new incarnation.
pub struct Fence<'a> {
    pub me: ReplicaId,
    pub group: &'a Membership,
    pub declared_lost: &'a [ReplicaId],
}

impl Fence<'_> {
    /// Whether these peers are a majority of the voters and past their own barriers, or are all our
    /// peers. The second case lets a group start after a loss of power.
    pub fn is_quorum(&self, peers: &Answers) -> bool {
        let voters = peers.iter().filter(|(id, it)| it.is_voter && self.group.is_voter(*id));
        let mut needed = self.group.ids().filter(|id| {
            *id != self.me && self.group.is_awaited(*id) && !self.declared_lost.contains(id)
        });
        voters.count() >= self.group.majority()
            || needed.all(|id| peers.iter().any(|(peer, _)| *peer == id))
    }
}
