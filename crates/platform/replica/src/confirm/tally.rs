//! How far the peers' digests confirm this replica's results. This module does no I/O.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ReplicaId, membership::Membership};

/// A peer's digests that are kept for entries which this replica has yet to apply.
const SAMPLES_AHEAD: usize = 4096;

/// A machine's digest after the entry with this index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    pub index: u64,
    pub digest: u64,
}

#[derive(Default)]
pub struct Tally {
    /// The other voters.
    peers: BTreeMap<ReplicaId, Peer>,
    /// How many peers make a majority with us.
    needed: usize,
}

#[derive(Default)]
struct Peer {
    /// Not yet compared, oldest first.
    samples: VecDeque<Sample>,
    /// The newest entry at which its results were ours.
    same_at: u64,
}

impl Tally {
    /// From now on only these voters' results count, this replica's own included.
    pub fn follow(&mut self, me: ReplicaId, membership: &Membership) {
        let mut old = std::mem::take(&mut self.peers);
        let others = membership.voters().filter(|id| *id != me);
        self.peers = others.map(|id| (id, old.remove(&id).unwrap_or_default())).collect();
        self.needed = membership.majority() - usize::from(membership.is_voter(me));
    }

    pub fn hear(&mut self, peer: ReplicaId, sample: Sample) {
        let Some(peer) = self.peers.get_mut(&peer) else { return };
        // A peer that has restarted applies entries again.
        while peer.samples.pop_back_if(|newest| newest.index >= sample.index).is_some() {}
        peer.samples.truncate(SAMPLES_AHEAD);
        peer.samples.push_back(sample);
    }

    /// Returns the newest entry at which a majority is known to have our results.
    pub fn compare(&mut self, applied: u64, digest_at: impl Fn(u64) -> Option<u64>) -> u64 {
        for peer in self.peers.values_mut() {
            while let Some(theirs) = peer.samples.pop_front_if(|it| it.index <= applied) {
                if digest_at(theirs.index) == Some(theirs.digest) {
                    peer.same_at = theirs.index.max(peer.same_at);
                }
            }
        }
        let mut same = Vec::from_iter(self.peers.values().map(|peer| peer.same_at));
        same.sort_unstable_by(|a, b| b.cmp(a));
        same.get(self.needed - 1).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::membership::Role;

    const RIGHT: u64 = 7;
    const WRONG: u64 = 8;

    fn tally(size: usize) -> Tally {
        let mut tally = Tally::default();
        tally.follow(ReplicaId(0), &founders(size));
        tally
    }

    fn founders(size: usize) -> Membership {
        Membership::of_founders(&Vec::from_iter((0..size as u8).map(ReplicaId)))
    }

    #[test]
    fn a_learners_results_confirm_nothing_not_even_its_own() {
        for (learner, agreed) in [(3, 5), (0, 5), (1, 9)] {
            let (mut tally, mut membership) = (tally(4), founders(4));
            for (id, index) in [(1, 2), (2, 5), (3, 9)] {
                tally.hear(ReplicaId(id), Sample { index, digest: RIGHT });
            }
            membership.seats[learner].role = Role::Learner;
            tally.follow(ReplicaId(0), &membership);
            assert_eq!(tally.compare(10, |_| Some(RIGHT)), agreed, "{learner} is a learner");
        }
    }

    #[test]
    fn results_are_confirmed_as_far_as_a_majority_has_the_same() {
        let cases: [(&str, &[_], _); 6] = [
            ("one peer of two is enough", &[(9, RIGHT), (2, RIGHT)], 9),
            ("one that differs is not", &[(9, WRONG), (2, RIGHT)], 2),
            ("and holds up nothing", &[(9, WRONG), (8, RIGHT)], 8),
            ("one that is ahead cannot be compared yet", &[(11, RIGHT), (0, RIGHT)], 0),
            ("five need two peers", &[(9, RIGHT), (8, WRONG), (4, RIGHT), (3, RIGHT)], 4),
            ("nor do two that differ alike", &[(9, WRONG), (9, WRONG)], 0),
        ];
        for (case, peers, agreed) in cases {
            let mut tally = tally(peers.len() + 1);
            for (id, &(index, digest)) in (1..).zip(peers) {
                tally.hear(ReplicaId(id), Sample { index, digest });
            }
            assert_eq!(tally.compare(10, |_| Some(RIGHT)), agreed, "{case}");
        }
    }

    #[test]
    fn a_replica_that_is_always_behind_its_peer_is_still_confirmed() {
        let mut tally = tally(3);
        for index in 100..200 {
            tally.hear(ReplicaId(1), Sample { index, digest: RIGHT });
        }
        assert_eq!(tally.compare(150, |_| Some(RIGHT)), 150);
    }
}
