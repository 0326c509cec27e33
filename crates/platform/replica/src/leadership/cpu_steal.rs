//! Measures CPU steal time: the share of its cores that a virtual machine's host keeps from it.
//!
//! Every commit waits for the leader, but only for the quicker followers, so a machine that loses
//! CPU time does far less harm as a follower. This module does no I/O.

use std::time::Duration;

use tokio::time::Instant;

use super::duty::Condition;

/// Steal time is added up over this long, because a host may take cores for a moment.
pub const WINDOW: Duration = Duration::from_secs(5);
const ABLE_BELOW_PERCENT: u8 = 5;
const FAILING_ABOVE_PERCENT: u8 = 10;
/// A host steals more from a busier machine, so steal time can follow the lead from one replica to the
/// next. A replica that has failed as the leader therefore does not offer itself for this long.
pub(super) const RETRY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct CpuStealMonitor {
    /// The share in the last whole window, if there was one and both of its ends could be read.
    percent: Option<u8>,
    failed_as_leader_at: Option<Instant>,
    /// When the current window began, and the steal counter then.
    window: Option<(Instant, Option<Duration>)>,
}

impl CpuStealMonitor {
    /// `read_counter` returns all the time that a core has lost. It is called once in each window.
    pub fn measure(&mut self, now: Instant, read_counter: impl FnOnce() -> Option<Duration>) {
        if self.window.is_some_and(|(began, _)| now - began < WINDOW) {
            return;
        }
        let counter = read_counter();
        self.percent = self.window.and_then(|(began, before)| {
            let share = counter?.checked_sub(before?)?.div_duration_f64(now - began);
            Some((100.0 * share).round().min(100.0) as u8)
        });
        self.window = Some((now, counter));
    }

    /// This replica's condition at the `cpu` duty. One that cannot measure its steal time is marginal.
    pub fn condition(&mut self, now: Instant, is_leader: bool) -> Condition {
        let Some(percent) = self.percent else { return Condition::Marginal };
        if percent > FAILING_ABOVE_PERCENT {
            if is_leader {
                self.failed_as_leader_at = Some(now);
            }
            return Condition::Failing;
        }
        let has_failed_lately = self.failed_as_leader_at.is_some_and(|at| now - at < RETRY);
        if percent < ABLE_BELOW_PERCENT && !has_failed_lately {
            Condition::Able
        } else {
            Condition::Marginal
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_that_lost_cpu_time_as_the_leader_does_not_take_the_lead_back_soon() {
        let mut monitor = CpuStealMonitor::default();
        let start = Instant::now();
        for (case, second, percent, is_leader, expected) in [
            ("it has only just started", 0, None, false, Condition::Marginal),
            ("little is stolen", 5, Some(4), false, Condition::Able),
            ("too much to take the lead", 10, Some(5), false, Condition::Marginal),
            ("not enough to give it up", 15, Some(10), true, Condition::Marginal),
            ("a follower loses much", 20, Some(30), false, Condition::Failing),
            ("and recovers", 25, Some(0), false, Condition::Able),
            ("the leader loses just enough", 30, Some(11), true, Condition::Failing),
            ("it recovers once it follows", 629, Some(0), false, Condition::Marginal),
            ("it may try again", 630, Some(0), false, Condition::Able),
        ] {
            monitor.percent = percent;
            let now = start + Duration::from_secs(second);
            assert_eq!(monitor.condition(now, is_leader), expected, "{case}");
        }
    }

    #[test]
    fn a_share_is_known_only_from_two_readings_in_a_row() {
        let mut monitor = CpuStealMonitor::default();
        let start = Instant::now();
        // The seconds stolen so far as each window ends, and the share then.
        let windows = [
            (Some(900), None),
            (Some(901), Some(20)),
            (None, None),
            (Some(903), None),
            (Some(903), Some(0)),
            (Some(7), None),
        ];
        for (window, (stolen, percent)) in (0..).zip(windows) {
            monitor.measure(start + WINDOW * window, || stolen.map(Duration::from_secs));
            assert_eq!(monitor.percent, percent, "window {window}");
        }
    }
}
