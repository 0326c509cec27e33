//! The rule by which a leader hands over (see the parent module). This module does no I/O.
//!
//! Comparing duties in order of importance puts all replicas in one order. So while their
//! conditions stay the same the lead only moves up that order, and cannot go round in a circle.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

use super::{duty::Duty, health::Health};
use crate::{ReplicaId, net::Report, raft::Position, timeouts::Timeouts};

/// The grace period of the built-in duties, which have already waited before they count as failing.
/// After trouble that hit all replicas at once, it lets the leader be the last to recover.
const GRACE_TICKS: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handover {
    pub successor: ReplicaId,
    pub duty: Duty,
}

#[derive(Default)]
pub struct Succession {
    /// Since when this leader has been failing at each duty.
    failing_since: BTreeMap<Duty, Instant>,
    /// For how long each follower has been seen to be better than this leader at a duty.
    better_for: BTreeMap<(Duty, ReplicaId), Duration>,
    looked_at: Option<Instant>,
}

impl Succession {
    /// Says whether to hand over now. A replica that does not lead passes no followers. `asked_at` says
    /// when a follower was asked for its report.
    pub fn look(
        &mut self,
        now: Instant,
        timeouts: Timeouts,
        leader: &Health,
        followers: &[(ReplicaId, Report)],
        asked_at: impl Fn(ReplicaId) -> Option<Instant>,
    ) -> Option<Handover> {
        let elapsed = now - self.looked_at.replace(now).unwrap_or(now);
        let before = self.better_for.clone();
        // A missing report only pauses a duty's own grace period, which is long enough to meet many.
        self.better_for.retain(|(duty, id), _| {
            let is_unheard = followers.iter().all(|(other, _)| other != id);
            is_unheard && leader.is_failing(*duty) && !duty.grace.is_zero()
        });
        self.failing_since.retain(|duty, _| leader.is_failing(*duty));
        let mut handover = None;
        for duty in leader.failing() {
            let failing_since = *self.failing_since.entry(duty).or_insert(now);
            let mut is_due = false;
            let mut candidates = Vec::new();
            for (id, report) in followers.iter().filter(|(_, it)| it.able.contains(duty)) {
                // A report from before the trouble began cannot show that the follower is free of it.
                if asked_at(*id) < Some(failing_since) {
                    continue;
                }
                let time = before.get(&(duty, *id)).map_or(Duration::ZERO, |time| *time + elapsed);
                self.better_for.insert((duty, *id), time);
                if is_no_worse_above(duty, leader, report) {
                    is_due |= time >= duty.grace.max(timeouts.ticks(GRACE_TICKS));
                    candidates.push((*id, *report));
                }
            }
            if is_due && handover.is_none() {
                handover = best(&candidates).map(|successor| Handover { successor, duty });
            }
        }

        let handover = handover?;
        self.better_for.clear();
        Some(handover)
    }
}

/// Ignores the steal time of followers whose logs end before the leader's begins. A transfer to one
/// of them fails, and the outage that follows costs far more than the steal time did.
pub fn discount_stragglers(followers: &mut [(ReplicaId, Report)], purged: Option<Position>) {
    for (_, report) in followers.iter_mut().filter(|(_, report)| report.last < purged) {
        report.able = report.able.without(Duty::CPU).without(Duty::RUN);
    }
}

/// At some duties a follower is better only if it has shown that, as by a link that is wider than the leader's.
pub fn discount_unless(
    followers: &mut [(ReplicaId, Report)],
    duty: Duty,
    is_better: impl Fn(&Report) -> bool,
) {
    for (_, report) in followers.iter_mut().filter(|(_, report)| !is_better(report)) {
        report.able = report.able.without(duty);
    }
}

/// Leaves out the followers that could win only with the leader's vote.
///
/// A leader that cannot commit has a longer log than they have, and so would not give it. It would
/// only fall silent, when what they need is its log.
pub fn keep_those_with_a_majority(
    followers: &mut Vec<(ReplicaId, Report)>,
    leader: ReplicaId,
    majority: usize,
) {
    let bits = |(id, _): &(ReplicaId, Report)| 1u8 << id.slot();
    let known = followers.iter().map(bits).sum::<u8>() | 1 << leader.slot();
    let electable: u8 = followers.iter().filter(|(_, it)| it.is_electable()).map(bits).sum();
    // A peer that the leader cannot hear may still vote for one that can.
    let voters = |report: &Report| (electable | report.reaches & !known).count_ones() as usize;
    followers.retain(|(_, report)| voters(report) >= majority);
}

/// The electable follower that is able at the most important duties.
pub fn best(followers: &[(ReplicaId, Report)]) -> Option<ReplicaId> {
    let electable = followers.iter().filter(|(_, report)| report.is_electable());
    let merit = |report: &Report| (report.able, report.serving, report.last);
    electable.max_by_key(|(_, report)| merit(report)).map(|(id, _)| *id)
}

/// Whether the follower could do all that the leader does and that matters more than `duty`.
fn is_no_worse_above(duty: Duty, leader: &Health, follower: &Report) -> bool {
    let mut above = leader.conditions.iter().map(|(other, _)| *other).filter(|other| *other < duty);
    above.all(|other| leader.is_failing(other) || follower.able.contains(other))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Tuning, leadership::duty::Condition};

    const LEDGER: Duty = Duty::new(0, "ledger", Duration::from_secs(8));
    const SEAL: Duty = Duty::new(1, "seal", Duration::from_secs(10));
    const ALL: [Duty; 7] =
        [Duty::CONNECT, Duty::APPLY, Duty::COMMIT, LEDGER, SEAL, Duty::SYNC, Duty::CPU];

    /// A replica that fails at these duties, and is able at the rest.
    fn failing(duties: &[Duty]) -> Health {
        let condition = |duty| (duty, Condition::able_if(!duties.contains(&duty)));
        Health { conditions: ALL.map(condition).into(), is_electable: true }
    }

    /// The simulation's gray seed 405272794.
    #[test]
    fn a_follower_that_needs_a_checkpoint_is_not_better_for_its_steal_time() {
        let at = |index| Some(Position { index, ..Position::default() });
        let follower = |last| Report { last, able: failing(&[]).able(), ..Report::default() };
        let mut followers = [(ReplicaId(1), follower(at(8))), (ReplicaId(2), follower(at(9)))];
        discount_stragglers(&mut followers, at(9));
        let better = followers.map(|(_, report)| report.able.contains(Duty::CPU));
        assert_eq!(better, [false, true]);
    }

    #[test]
    fn a_leader_that_cannot_commit_gives_way_only_to_one_that_can_win_without_it() {
        let well = |reaches| Report { able: failing(&[]).able(), reaches, ..Report::default() };
        let cases: [(_, &[_], _); 4] = [
            ("both are well", &[well(0b101), well(0b011)], 2),
            ("the other is behind the barrier", &[well(0b101), Report::default()], 0),
            ("the other is dead", &[well(0b001)], 0),
            ("only the leader cannot hear the other", &[well(0b101)], 1),
        ];
        for (case, reports, expected) in cases {
            let mut followers = Vec::from_iter((1..).map(ReplicaId).zip(reports.iter().copied()));
            keep_those_with_a_majority(&mut followers, ReplicaId(0), 2);
            assert_eq!(followers.len(), expected, "{case}");
        }
    }

    /// Runs the rule for 100 s on a group whose health at each millisecond is given. Replica 0 leads
    /// at first. Returns when each handover came, in ms, and to whom.
    fn handovers(group: impl Fn(u64) -> Vec<Health>) -> Vec<(u64, u8)> {
        let timeouts = Timeouts::new(&Tuning::default(), Duration::ZERO);
        let start = Instant::now();
        let mut rules = [(); 3].map(|()| Succession::default());
        let mut leader = 0;
        let mut handovers = Vec::new();
        for ms in (0..100_000).step_by(50) {
            let group = group(ms);
            let report = |it: &Health| Report { able: it.able(), ..Report::default() };
            let reports = (0..).map(ReplicaId).zip(group.iter().map(report));
            let followers = Vec::from_iter(reports.filter(|(id, _)| usize::from(id.0) != leader));
            let now = start + Duration::from_millis(ms);
            if let Some(handover) =
                rules[leader].look(now, timeouts, &group[leader], &followers, |_| Some(now))
            {
                leader = usize::from(handover.successor.0);
                handovers.push((ms, handover.successor.0));
            }
        }
        handovers
    }

    #[test]
    fn the_lead_moves_only_to_a_replica_that_does_better_and_then_stays() {
        let (connect, commit, sync) = (Duty::CONNECT, Duty::COMMIT, Duty::SYNC);
        let cases: [(_, [&[Duty]; 3], &[_]); 12] = [
            ("all is well", [&[], &[], &[]], &[]),
            ("the leader is deaf", [&[connect], &[], &[sync]], &[(200, 1)]),
            ("its disk is slow", [&[sync], &[sync], &[]], &[(200, 2)]),
            ("all disks are slow", [&[sync], &[sync], &[sync]], &[]),
            ("the hub is overloaded", [&[Duty::APPLY]; 3], &[]),
            ("the ledger is down", [&[LEDGER]; 3], &[]),
            ("only the leader lacks it", [&[LEDGER], &[], &[LEDGER]], &[(8000, 1)]),
            ("its sealer hangs", [&[SEAL], &[SEAL], &[]], &[(10_000, 2)]),
            ("each lacks another thing", [&[SEAL], &[LEDGER], &[LEDGER]], &[]),
            ("receipts before roots", [&[commit], &[LEDGER], &[LEDGER, sync]], &[(200, 1)]),
            ("roots before speed", [&[sync], &[LEDGER], &[SEAL]], &[]),
            ("and the other way round", [&[LEDGER], &[sync], &[SEAL]], &[(8000, 1)]),
        ];
        for (case, group, expected) in cases {
            assert_eq!(handovers(|_| group.map(failing).into()), expected, "{case}");
        }
    }

    #[test]
    fn a_follower_must_be_better_for_the_whole_grace_period() {
        // The ledger returns after 50 s, and the leader is the last to notice.
        let back_at = |back_ms, ms| failing(if ms < back_ms { &[LEDGER] } else { &[] });
        let outage = |ms| vec![back_at(57_000, ms), back_at(50_000, ms), back_at(51_000, ms)];
        assert_eq!(handovers(outage), []);

        // The followers take turns at being ahead, for less than the grace period each.
        let overload = |ms: u64| {
            let behind_if = |turn| failing(if ms / 150 % 2 == turn { &[Duty::APPLY] } else { &[] });
            vec![failing(&[Duty::APPLY]), behind_if(0), behind_if(1)]
        };
        assert_eq!(handovers(overload), []);
    }

    #[test]
    fn the_grace_period_begins_with_a_report_that_is_newer_than_the_trouble() {
        let timeouts = Timeouts::new(&Tuning::default(), Duration::ZERO);
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let followers = [(ReplicaId(1), Report { able: failing(&[]).able(), ..Report::default() })];
        let leader = failing(&[Duty::CONNECT]);
        let mut rule = Succession::default();
        // The leader fails from 100 ms on, and no poll is answered between 0 and 400 ms.
        let handover = (100..1000).step_by(50).find(|&ms| {
            let asked_at = |_| Some(at(if ms < 400 { 0 } else { ms }));
            rule.look(at(ms), timeouts, &leader, &followers, asked_at).is_some()
        });
        assert_eq!(handover, Some(600));
    }

    #[test]
    fn a_followers_hiccup_at_another_duty_does_not_restart_the_grace_period() {
        let hiccups = |ms: u64| failing(if ms % 1000 < 100 { &[Duty::APPLY] } else { &[] });
        assert_eq!(handovers(|ms| vec![failing(&[LEDGER]), hiccups(ms)]), [(8100, 1)]);
    }

    #[test]
    fn a_missing_report_pauses_the_grace_period_and_does_not_restart_it() {
        let at_times_unheard = |ms: u64| {
            let follower = (ms % 1000 < 800 || ms > 10_000).then(|| failing(&[]));
            Vec::from_iter([failing(&[LEDGER])].into_iter().chain(follower))
        };
        assert_eq!(handovers(at_times_unheard), [(10_000, 1)]);
    }

    #[test]
    fn a_leader_that_loses_cpu_time_hands_over_to_a_follower_that_does_not() {
        let well = || failing(&[]);
        let starved = || failing(&[Duty::CPU]);
        let restarting = Health { is_electable: false, ..well() };
        let cases: [(_, _, &[_]); 6] = [
            ("all lose time", vec![starved(), starved(), starved()], &[]),
            ("the better one cannot lead", vec![starved(), restarting, starved()], &[]),
            ("it could not settle", vec![starved(), failing(&[LEDGER]), starved()], &[]),
            ("the next will do", vec![starved(), failing(&[LEDGER]), well()], &[(10_000, 2)]),
            ("it is alone", vec![starved()], &[]),
            ("only it loses time", vec![starved(), well()], &[(10_000, 1)]),
        ];
        for (case, group, expected) in cases {
            assert_eq!(handovers(|_| group.clone()), expected, "{case}");
        }
        let was_short = |ms| vec![if ms < 10_000 { starved() } else { well() }, well()];
        assert_eq!(handovers(was_short), []);
    }
}
