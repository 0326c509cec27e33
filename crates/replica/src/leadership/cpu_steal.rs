//! Measures CPU steal time: the share of its cores that a virtual machine's host keeps from it.
//!
//! Every commit waits for the leader, but only for the quicker followers, so a machine that loses
//! CPU time does far less harm as a follower. This module does no I/O.

use std::time::Duration;

use tokio::time::Instant;

/// Steal time is added up over this long, because a host may take cores for a moment.
pub const WINDOW: Duration = Duration::from_secs(5);
const MARGIN_PERCENT: u32 = 10;

/// Whether a leader loses so much more than a follower that it should hand over. A host steals more
/// from a busier machine, so the leader must lose twice as much, and a margin on top.
pub fn is_much_worse(leader_percent: u8, follower_percent: u8) -> bool {
    u32::from(leader_percent) > 2 * u32::from(follower_percent) + MARGIN_PERCENT
}

#[derive(Default)]
pub struct CpuStealMonitor {
    /// The share in the last whole window, if there was one and both of its ends could be read.
    pub percent: Option<u8>,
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
}

#[cfg(test)]
mod tests {
    use super::*;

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
