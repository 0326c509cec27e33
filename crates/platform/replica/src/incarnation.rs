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
//! All this is kept in memory, beside the witness's record. A peer that has forgotten vouches for
//! nobody, so forgetting costs only time. This module does no I/O, and `model::fencing` checks it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Config, ReplicaId, net::Report};

/// The size of the largest group.
const MEMBERS: usize = 5;

pub type Incarnation = u64;

/// A replica's own incarnation, and the last that each peer has introduced to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Incarnations {
    pub own: Incarnation,
    peers: [Option<Incarnation>; MEMBERS],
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
        Self { own, peers: [None; MEMBERS] }
    }

    fn of(&self, peer: ReplicaId) -> Option<Incarnation> {
        self.peers[usize::from(peer.0)]
    }

    /// What replica `me` must tell a peer that holds `theirs`, if anything. A replica that is still
    /// trying to resume an incarnation must not introduce it.
    pub fn introduction(&self, me: ReplicaId, theirs: &Self) -> Option<Introduction> {
        let replaces = theirs.of(me);
        (replaces != Some(self.own)).then_some(Introduction { replaces, incarnation: self.own })
    }

    pub fn accept(&mut self, from: ReplicaId, introduction: Introduction) {
        if self.of(from) == introduction.replaces {
            self.peers[usize::from(from.0)] = Some(introduction.incarnation);
        }
    }

    /// Whether this replica is one of a majority in which everyone knows everyone's incarnation.
    ///
    /// It would not be enough for them to know ours. In a group of five, one of them could be a
    /// replaced machine too, and the other a peer that missed our successor.
    pub fn may_resume(&self, config: &Config, answers: &Answers) -> bool {
        (0..1u32 << answers.len()).any(|chosen| {
            let peers = answers.iter().enumerate().filter(|(at, _)| chosen & 1 << at != 0);
            let peers = peers.map(|(_, (id, report))| (*id, &report.incarnations));
            let members: Vec<_> = peers.chain([(config.id, self)]).collect();
            let is_known_to_all = |(id, member): &(ReplicaId, &Self)| {
                let mut others = members.iter().filter(|(other, _)| other != id);
                others.all(|(_, other)| other.of(*id) == Some(member.own))
            };
            members.len() >= config.majority() && members.iter().all(is_known_to_all)
        })
    }

    /// Whether so many peers know this incarnation that no earlier one can be resumed.
    pub fn has_fenced_predecessors(&self, config: &Config, answers: &Answers) -> bool {
        let knows_us = |report: &&Report| report.incarnations.of(config.id) == Some(self.own);
        is_fencing_quorum(config, answers.iter().map(|(_, report)| report).filter(knows_us))
    }
}

/// Whether these peers could fence our predecessors: they are a majority of the group and past their
/// own barriers, or they are all our peers. The second case lets a group start after a loss of power.
pub fn is_fencing_quorum<'a>(
    config: &Config,
    peers: impl Iterator<Item = &'a Report> + Clone,
) -> bool {
    let voters = peers.clone().filter(|report| report.is_voter).count();
    voters >= config.majority() || peers.count() == config.others().count()
}
