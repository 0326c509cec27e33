//! How far the peers' digests confirm this replica's results. Pure: the time is handed in.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::Instant;

use crate::ReplicaId;

/// A peer's digests that are kept for entries which this replica has yet to apply.
const SAMPLES_AHEAD: usize = 4096;

/// A machine's digest after the entry with this index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    pub index: u64,
    pub digest: u64,
}

pub struct Tally {
    peers: BTreeMap<ReplicaId, Peer>,
    /// How many peers make a majority with us.
    needed: usize,
    agreed: u64,
    /// When we first saw that we had applied each recent index.
    recent: VecDeque<(Instant, u64)>,
    /// What we had applied before those. A peer that has come less far is **behind**.
    overdue: u64,
}

#[derive(Default)]
struct Peer {
    /// Not yet compared, oldest first.
    samples: VecDeque<Sample>,
    applied: u64,
    heard_at: Option<Instant>,
    advanced_at: Option<Instant>,
    /// The newest entries at which its results were ours, and were not.
    same_at: u64,
    differs_at: u64,
    /// Since when it has been behind, and applying entries.
    catching_up_since: Option<Instant>,
}

impl Tally {
    pub fn new(peers: impl Iterator<Item = ReplicaId>, majority: usize) -> Self {
        let peers = peers.map(|id| (id, Peer::default())).collect();
        Self { peers, needed: majority - 1, agreed: 0, recent: VecDeque::new(), overdue: 0 }
    }

    pub fn hear(&mut self, now: Instant, peer: ReplicaId, sample: Sample) {
        let Some(peer) = self.peers.get_mut(&peer) else { return };
        if sample.index > peer.applied {
            peer.advanced_at = Some(now);
        }
        (peer.applied, peer.heard_at) = (sample.index, Some(now));
        // A peer that has restarted applies entries again.
        while peer.samples.pop_back_if(|newest| newest.index >= sample.index).is_some() {}
        peer.samples.truncate(SAMPLES_AHEAD);
        peer.samples.push_back(sample);
    }

    /// Returns the newest entry at which a majority is known to have our results.
    pub fn compare(&mut self, applied: u64, digest_at: impl Fn(u64) -> Option<u64>) -> u64 {
        for peer in self.peers.values_mut() {
            while let Some(theirs) = peer.samples.pop_front_if(|it| it.index <= applied) {
                let Some(ours) = digest_at(theirs.index) else { continue };
                let at =
                    if ours == theirs.digest { &mut peer.same_at } else { &mut peer.differs_at };
                *at = theirs.index.max(*at);
            }
        }
        let mut same = Vec::from_iter(self.peers.values().map(|peer| peer.same_at));
        same.sort_unstable_by(|a, b| b.cmp(a));
        self.agreed = same[self.needed - 1];
        self.agreed
    }

    /// How far we may answer without a majority's results, if at all.
    ///
    /// A sound majority must serve although one of it still applies a backlog, which may be minutes
    /// long. So a peer that has been catching up for `lag` is not waited for, if too few are level
    /// without it. Those that are level must still agree, and no difference may be undecided.
    pub fn unchecked(&mut self, now: Instant, applied: u64, lag: Duration) -> Option<u64> {
        if self.recent.back().map_or(self.overdue, |(_, index)| *index) < applied {
            self.recent.push_back((now, applied));
        }
        while let Some((_, index)) = self.recent.pop_front_if(|(at, _)| now - *at >= lag) {
            self.overdue = index;
        }
        let (mut level, mut catching_up, mut confirmed) = (0, 0, applied);
        for peer in self.peers.values_mut() {
            let is_behind = peer.applied < self.overdue;
            let is_advancing = peer.advanced_at.is_some_and(|at| now - at < lag);
            let since = peer.catching_up_since.unwrap_or(now);
            peer.catching_up_since = (is_behind && is_advancing).then_some(since);
            if !is_behind && peer.heard_at.is_some_and(|at| now - at < lag) {
                level += 1;
                confirmed = confirmed.min(peer.same_at);
            } else if is_advancing && now - since >= lag {
                catching_up += 1;
            }
        }
        let is_disputed = self.peers.values().any(|peer| peer.differs_at > self.agreed);
        let must_do_without = level < self.needed && level + catching_up >= self.needed;
        (must_do_without && !is_disputed).then_some(confirmed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RIGHT: u64 = 7;
    const WRONG: u64 = 8;

    fn tally(size: usize) -> Tally {
        Tally::new((1..size as u8).map(ReplicaId), size / 2 + 1)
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
                tally.hear(Instant::now(), ReplicaId(id), Sample { index, digest });
            }
            assert_eq!(tally.compare(10, |_| Some(RIGHT)), agreed, "{case}");
        }
    }

    #[test]
    fn a_replica_that_is_always_behind_its_peer_is_still_confirmed() {
        let mut tally = tally(3);
        for index in 100..200 {
            tally.hear(Instant::now(), ReplicaId(1), Sample { index, digest: RIGHT });
        }
        assert_eq!(tally.compare(150, |_| Some(RIGHT)), 150);
    }

    #[test]
    fn only_a_peer_that_is_needed_and_is_catching_up_is_not_waited_for() {
        // We apply one entry in each step of 100 ms, from 1000 on. A peer says this at each step.
        type Says = fn(u64) -> Option<(u64, u64)>;
        let level: Says = |step| Some((999 + step, RIGHT));
        let catching_up: Says = |step| Some((step, RIGHT));
        let hung: Says = |_| Some((5, RIGHT));
        let dead: Says = |_| None;
        let just_woken: Says = |step| Some((step.max(45), RIGHT));
        let differed: Says = |step| (step == 0).then_some((1000, WRONG));
        let cases: [(_, &[_], _); 8] = [
            ("it is needed", &[dead, catching_up], Some(1050)),
            ("another is level", &[level, catching_up], None),
            ("those that are level still count", &[level, catching_up, dead, dead], Some(1049)),
            ("there is no majority", &[catching_up, dead, dead, dead], None),
            ("we are cut off", &[dead, dead], None),
            ("it applies nothing", &[dead, hung], None),
            ("it may be level in a moment", &[dead, just_woken], None),
            ("a difference is undecided", &[differed, catching_up], None),
        ];
        for (case, peers, expected) in cases {
            let (start, mut tally, mut unchecked) = (Instant::now(), tally(peers.len() + 1), None);
            for step in 0..=50 {
                let now = start + Duration::from_millis(100 * step);
                for (id, says) in (1..).zip(peers) {
                    if let Some((index, digest)) = says(step) {
                        tally.hear(now, ReplicaId(id), Sample { index, digest });
                    }
                }
                tally.compare(1000 + step, |_| Some(RIGHT));
                unchecked = tally.unchecked(now, 1000 + step, Duration::from_secs(1));
            }
            assert_eq!(unchecked, expected, "{case}");
        }
    }
}
