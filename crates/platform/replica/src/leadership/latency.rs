//! Judges a leader by how long the group's commands wait, whatever the cause. This module does no I/O.
//!
//! A leader whose link is too narrow, in either direction, goes on committing, and the timeouts
//! allow for its slow entries. Only the commands that queue for its log show the trouble. So each
//! replica reports its own [`Latency`], and a leader fails while most of those are late.
//! Its followers meanwhile test whether they could do better (see `net::burst`).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::Instant;

use super::{duty::Condition, health::Stall};
use crate::{ReplicaId, policy::Lag, promptness::Work, timeouts::Timeouts};

/// A command is late after this many ticks, which are half a second and over three round trips.
const LATE_TICKS: u32 = 10;
/// A leader fails once commands have been late for this long without a break.
pub const LATE_FOR: Duration = Duration::from_secs(2);
/// A replica that failed as the leader does not offer itself for this long.
const RETRY: Duration = Duration::from_secs(60);

/// How one replica's own commands fare under the present leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Latency {
    /// It has had none lately, and so has no say.
    #[default]
    Idle,
    Timely,
    Late,
}

pub fn is_mostly_late(group: &[Latency]) -> bool {
    let count = |wanted| group.iter().filter(|latency| **latency == wanted).count();
    count(Latency::Late) > count(Latency::Timely)
}

#[derive(Default)]
pub struct LatencyMeter {
    leader: Option<ReplicaId>,
    oldest: Lag,
    idle: Stall<u64>,
}

impl LatencyMeter {
    /// The `apply_lag` is not held against the leader. An overloaded group's commands wait there, and
    /// they would under any leader.
    pub fn look(
        &mut self,
        now: Instant,
        timeouts: Timeouts,
        leader: Option<ReplicaId>,
        (proposed, ended): Work,
        apply_lag: Duration,
    ) -> Latency {
        if self.leader != leader {
            *self = Self { leader, ..Self::default() };
        }
        let wait = self.oldest.look(now, proposed, ended).saturating_sub(apply_lag);
        let limit = timeouts.ticks(LATE_TICKS);
        if self.idle.look(now, (proposed == ended).then_some(ended)) >= limit {
            Latency::Idle
        } else if wait < limit {
            Latency::Timely
        } else {
            Latency::Late
        }
    }
}

#[derive(Default)]
pub struct LatencyCheck {
    late: Stall<()>,
    failed_at: Option<Instant>,
}

impl LatencyCheck {
    /// `is_late` says whether this replica leads a group that is mostly late.
    pub fn look(&mut self, now: Instant, is_late: bool) -> Condition {
        if self.late.look(now, is_late.then_some(())) >= LATE_FOR {
            self.failed_at = Some(now);
            Condition::Failing
        } else if self.failed_at.is_some_and(|at| now - at < RETRY) {
            Condition::Marginal
        } else {
            Condition::Able
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Condition::*, Latency::*, *};

    #[test]
    fn a_command_is_late_only_by_its_wait_for_the_present_leaders_log() {
        // Work, the leader and the apply lag are as given after the first look.
        for (case, work, leader, apply_lag_ms, at_ms, expected) in [
            ("a short wait", (1, 0), 0, 0, 450, Timely),
            ("a long wait", (1, 0), 0, 0, 500, Late),
            ("a busy state machine", (1, 0), 0, 450, 900, Timely),
            ("a new leader", (1, 0), 1, 0, 500, Timely),
            ("just answered", (1, 1), 0, 0, 500, Timely),
            ("answered long ago", (1, 1), 0, 0, 550, Idle),
        ] {
            let timeouts = Timeouts::new(&crate::Tuning::default(), Duration::ZERO);
            let (start, mut meter) = (Instant::now(), LatencyMeter::default());
            let mut latency =
                meter.look(start, timeouts, Some(ReplicaId(0)), (1, 0), Duration::ZERO);
            for ms in (50..=at_ms).step_by(50) {
                let [since, apply_lag] = [ms, apply_lag_ms].map(Duration::from_millis);
                latency =
                    meter.look(start + since, timeouts, Some(ReplicaId(leader)), work, apply_lag);
            }
            assert_eq!(latency, expected, "{case}");
        }
    }

    #[test]
    fn a_leader_fails_while_commands_are_late_at_most_replicas_that_have_any() {
        // It sees this group until the first time, and then no longer leads.
        for (case, group, until_ms, at_ms, expected) in [
            ("a narrow way out", [Late, Late, Late], 2000, 2000, Failing),
            ("a narrow way in", [Timely, Late, Late], 2000, 2000, Failing),
            ("one replica has all the clients", [Idle, Late, Idle], 2000, 2000, Failing),
            ("a hiccup", [Late, Late, Late], 1950, 2000, Able),
            ("a narrow follower", [Timely, Late, Idle], 9000, 9000, Able),
            ("no load", [Idle, Idle, Idle], 9000, 9000, Able),
            ("it has handed over", [Late, Late, Late], 2000, 61_950, Marginal),
            ("it may try again", [Late, Late, Late], 2000, 62_000, Able),
        ] {
            let (start, mut check, mut condition) = (Instant::now(), LatencyCheck::default(), Able);
            for ms in (0..=at_ms).step_by(50) {
                let is_late = ms <= until_ms && is_mostly_late(&group);
                condition = check.look(start + Duration::from_millis(ms), is_late);
            }
            assert_eq!(condition, expected, "{case}");
        }
    }
}
