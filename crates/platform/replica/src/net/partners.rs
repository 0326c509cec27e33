//! The leader's choice of the followers that send each other their pieces (see `share`). This module does
//! no I/O.
//!
//! Two followers are **partners** while both serve and reach each other, and neither is in doubt. So one
//! that is dead, paused or behind is sent no copies. Copies may also be lost, or may fill a narrow link.
//! So a follower whose link to the leader breaks, or whose commands turn late, is left out for a while, and
//! for twice as long each time that it soon happens again.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

use super::Report;
use crate::{ReplicaId, leadership::latency::Latency};

/// An origin hears of its partners several times in this, and so drops a link that may be dead.
const FIRST_PAUSE_HEARTBEATS: u32 = 20;
const MOST_DOUBLINGS: u32 = 6;

pub struct Partners {
    first_pause: Duration,
    followers: BTreeMap<ReplicaId, Trust>,
}

#[derive(Default)]
struct Trust {
    /// Whether it has sent or been sent a copy since its last pause began.
    is_exchanging: bool,
    /// The end of that pause, and its length.
    pause: Option<(Instant, Duration)>,
}

impl Partners {
    pub fn new(heartbeat: Duration) -> Self {
        Self { first_pause: heartbeat * FIRST_PAUSE_HEARTBEATS, followers: BTreeMap::new() }
    }

    /// Those to which `origin` should send copies.
    pub fn of(
        &mut self,
        now: Instant,
        origin: ReplicaId,
        reports: &[(ReplicaId, Report)],
    ) -> Vec<ReplicaId> {
        let (late, mut fit): (Vec<_>, Vec<_>) =
            reports.iter().partition(|(_, report)| report.latency == Latency::Late);
        late.iter().for_each(|(id, _)| self.doubt(now, *id));
        fit.retain(|(id, report)| report.serving && self.trusts(now, *id));
        let Some((_, ours)) = fit.iter().find(|(id, _)| *id == origin) else { return Vec::new() };
        let linked = fit.iter().filter(|(id, it)| ours.reaches(*id) && it.reaches(origin));
        linked.map(|(id, _)| *id).filter(|id| *id != origin).collect()
    }

    /// Leaves those of a piece's `holders` to which it may be named. Its `origin` may not know of a doubt yet.
    pub fn vet(&mut self, now: Instant, origin: ReplicaId, holders: &mut Vec<ReplicaId>) {
        holders.retain(|id| *id != origin && self.trusts(now, *id) && self.trusts(now, origin));
        for id in holders.iter().flat_map(|holder| [*holder, origin]) {
            self.followers.entry(id).or_default().is_exchanging = true;
        }
    }

    /// Something has gone wrong at this follower, for which copies may be to blame.
    pub fn doubt(&mut self, now: Instant, follower: ReplicaId) {
        let Some(trust) = self.followers.get_mut(&follower).filter(|it| it.is_exchanging) else {
            return;
        };
        let longest = self.first_pause * (1 << MOST_DOUBLINGS);
        let recent = trust.pause.filter(|(ended, _)| now < *ended + longest);
        let length = recent.map_or(self.first_pause, |(_, length)| longest.min(2 * length));
        *trust = Trust { is_exchanging: false, pause: Some((now + length, length)) };
    }

    pub fn forget(&mut self, member: ReplicaId) {
        self.followers.remove(&member);
    }

    fn trusts(&self, now: Instant, follower: ReplicaId) -> bool {
        self.followers.get(&follower).and_then(|it| it.pause).is_none_or(|(ends, _)| now >= ends)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEARTBEAT: Duration = Duration::from_millis(50);
    const IDS: [ReplicaId; 2] = [ReplicaId(1), ReplicaId(2)];

    fn well() -> Report {
        Report { serving: true, reaches: 0b111, ..Report::default() }
    }

    #[test]
    fn two_followers_are_partners_only_while_both_are_well() {
        for (case, second, are_partners) in [
            ("both are well", Some(well()), true),
            ("one is silent", None, false),
            ("one is behind", Some(Report { serving: false, ..well() }), false),
            ("one cannot call the other", Some(Report { reaches: 0b001, ..well() }), false),
            ("one's commands are late", Some(Report { latency: Latency::Late, ..well() }), false),
        ] {
            let reports = Vec::from_iter(IDS.into_iter().zip([well()].into_iter().chain(second)));
            for [origin, other] in [IDS, [IDS[1], IDS[0]]] {
                let partners = Partners::new(HEARTBEAT).of(Instant::now(), origin, &reports);
                assert_eq!(partners, Vec::from_iter(are_partners.then_some(other)), "{case}");
            }
        }
    }

    #[test]
    fn trouble_that_comes_with_copies_stops_them_for_twice_as_long_each_time() {
        let (mut partners, mut now) = (Partners::new(HEARTBEAT), Instant::now());
        let reports = IDS.map(|id| (id, well()));
        partners.doubt(now, IDS[1]);
        for (calm_s, pause_s) in
            [1, 2, 4, 8, 16, 32, 64, 64].map(|it| (1, it)).into_iter().chain([(64, 1)])
        {
            now += Duration::from_secs(calm_s);
            let mut holders = vec![IDS[1]];
            partners.vet(now, IDS[0], &mut holders);
            assert_eq!(holders, [IDS[1]]);
            (0..3).for_each(|_| partners.doubt(now, IDS[1]));
            now += Duration::from_secs(pause_s);
            partners.vet(now - HEARTBEAT, IDS[0], &mut holders);
            assert_eq!((holders, partners.of(now - HEARTBEAT, IDS[1], &reports)), (vec![], vec![]));
            assert_eq!(partners.of(now, IDS[0], &reports), [IDS[1]]);
        }
    }
}
