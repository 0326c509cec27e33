//! Tells whether a leader's link is too narrow for its log. This module does no I/O.
//!
//! Such a leader goes on committing, and the timeouts allow for the time that its entries take to
//! arrive. But it commits less than it is offered, so its entries wait longer and longer.
//! Its followers then test whether their own links are wider (see `net::burst`).

use std::time::Duration;

use tokio::time::Instant;

use super::{duty::Condition, health::SYNC_SLOW};
use crate::{policy::Lag, timeouts::Timeouts};

/// A replica that failed as the leader does not offer itself for this long.
const RETRY: Duration = Duration::from_secs(60);
/// A full link also delays probes and reports, so the signs of it come and go. A gap this short is none.
const GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Uplink {
    commit_lag: Lag,
    failed_at: Option<Instant>,
    sending_at: Option<Instant>,
}

/// What a leader that reaches a quorum knows of its log.
pub struct Sending {
    pub last: u64,
    pub committed: u64,
    /// Whether a majority without it syncs promptly, so that a long store time is spent on receiving.
    pub disks_are_prompt: bool,
}

impl Uplink {
    pub fn look(
        &mut self,
        now: Instant,
        timeouts: Timeouts,
        sending: Option<Sending>,
    ) -> Condition {
        let is_within = |at: Option<Instant>, limit| at.is_some_and(|at| now - at < limit);
        if let Some(Sending { last, committed, disks_are_prompt }) = sending {
            self.sending_at = Some(now);
            let limit = timeouts.with_store_time(Duration::ZERO).commit_stall();
            let is_late = self.commit_lag.look(now, last, committed) >= limit;
            if is_late && disks_are_prompt && timeouts.storing() >= SYNC_SLOW * 2 {
                self.failed_at = Some(now);
            }
        }
        let is_sending = is_within(self.sending_at, GAP);
        if !is_sending {
            self.commit_lag = Lag::default();
        }
        if is_within(self.failed_at, GAP) {
            Condition::Failing
        } else if !is_sending && is_within(self.failed_at, RETRY) {
            Condition::Marginal
        } else {
            Condition::Able
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Condition::*, *};
    use crate::Tuning;

    #[test]
    fn a_leader_fails_only_if_its_commits_are_late_because_entries_are_slow_to_arrive() {
        // It leads for 5 s, and its commits are so late.
        let cases = [
            ("a narrow link", 2000, 500, true, 5000, Failing),
            ("one that keeps up", 1000, 500, true, 5000, Able),
            ("slow disks", 2000, 500, false, 5000, Able),
            ("a busy machine", 2000, 10, true, 5000, Able),
            ("it has handed over", 2000, 500, true, 64_000, Marginal),
            ("it may try again", 2000, 500, true, 65_000, Able),
        ];
        for (case, late_ms, store_ms, disks_are_prompt, until_ms, expected) in cases {
            let timeouts = Timeouts::new(&Tuning::default(), Duration::ZERO)
                .with_store_time(Duration::from_millis(store_ms));
            let (start, mut uplink, mut condition) = (Instant::now(), Uplink::default(), Able);
            for ms in (0..=until_ms).step_by(50) {
                let committed = u64::saturating_sub(ms, late_ms);
                let sending =
                    (ms <= 5000).then_some(Sending { last: ms, committed, disks_are_prompt });
                condition = uplink.look(start + Duration::from_millis(ms), timeouts, sending);
            }
            assert_eq!(condition, expected, "{case}");
        }
    }

    #[test]
    fn a_leader_goes_on_failing_although_its_quorum_is_lost_for_moments() {
        let timeouts = Timeouts::new(&Tuning::default(), Duration::ZERO)
            .with_store_time(Duration::from_millis(500));
        let (start, mut uplink) = (Instant::now(), Uplink::default());
        for ms in (0..5000).step_by(50) {
            let sending = Sending { last: ms + 1, committed: 0, disks_are_prompt: true };
            let sending = (ms % 1000 < 700).then_some(sending);
            let condition = uplink.look(start + Duration::from_millis(ms), timeouts, sending);
            assert_eq!(condition, if ms < 1500 { Able } else { Failing }, "at {ms}");
        }
    }
}
