//! Timeouts between replicas, which follow the measured round-trip time. This module does no I/O.

use std::{collections::VecDeque, time::Duration};

use crate::Tuning;

/// A tick is never longer than this many heartbeats. At the default, that suits round trips of up to
/// 600 ms.
pub const LONGEST_TICK: u32 = 5;
/// A follower trusts its leader, and a leader its quorum, for this many ticks after hearing from it.
pub const LEASE_TICKS: u32 = 7;

/// Timeouts are counted in **ticks**. A tick is one heartbeat interval plus a third of the round trip
/// to the farthest peer.
///
/// The third comes from the tightest timeout. A leader has one heartbeat in flight to each follower,
/// so its newest acknowledged heartbeat can be two round trips old, and the lease must exceed that.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    heartbeat: Duration,
    tick: Duration,
}

impl Timeouts {
    pub fn new(tuning: &Tuning, round_trip: Duration) -> Self {
        let tick = tuning.heartbeats(1) + round_trip / 3;
        Self { heartbeat: tuning.heartbeats(1), tick: tick.min(tuning.heartbeats(LONGEST_TICK)) }
    }

    pub fn ticks(self, count: u32) -> Duration {
        self.tick * count
    }

    pub fn lease(self) -> Duration {
        self.ticks(LEASE_TICKS)
    }

    /// How long a peer may leave a link without an answer before we dial it again. It is 20 heartbeats
    /// for a busy peer, and the four round trips that dialling can take (see `net::dial`).
    pub fn link(self) -> Duration {
        self.ticks(12) + self.heartbeat * 8
    }

    /// A leader that commits nothing for this long is failing. On a local network that is long enough
    /// to dial a dead link again. Between distant replicas a handover is no slower than that.
    pub fn commit_stall(self) -> Duration {
        self.lease() + self.heartbeat * 23
    }

    /// A state machine that is this far behind the commit index is failing. Applying is local work, so
    /// only a part of this follows the round trip: the time in which a follower gets the entries.
    pub fn apply_lag(self) -> Duration {
        self.lease() + self.heartbeat * 13
    }

    /// How long a peer's report, or its answer to a probe, counts as current.
    pub fn freshness(self) -> Duration {
        self.ticks(10)
    }
}

/// Estimates the round-trip time to one peer as the minimum of recent samples. The minimum measures
/// the path. A mean would also measure a sick peer's delays, and so give it more time.
#[derive(Default)]
pub struct RoundTrip(VecDeque<Duration>);

impl RoundTrip {
    const SAMPLES: usize = 4;

    pub fn record(&mut self, sample: Duration) {
        self.0.push_front(sample);
        self.0.truncate(Self::SAMPLES);
    }

    pub fn estimate(&self) -> Option<Duration> {
        self.0.iter().copied().min()
    }

    /// The longest of the recent samples, which includes the time spent in queues.
    pub fn slowest(&self) -> Option<Duration> {
        self.0.iter().copied().max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lease_outlasts_two_round_trips_and_a_heartbeat() {
        let tuning = Tuning::default();
        for round_trip in [0, 1, 50, 200, 400, 600].map(Duration::from_millis) {
            let needed = 2 * round_trip + tuning.heartbeats(1);
            let lease = Timeouts::new(&tuning, round_trip).lease();
            assert!(lease >= needed + tuning.heartbeats(6), "{round_trip:?}");
        }
    }

    #[test]
    fn the_estimate_follows_the_path_and_ignores_a_slow_answer() {
        let mut round_trip = RoundTrip::default();
        let samples = [(1, 1), (900, 1), (2, 1), (200, 1), (201, 2), (202, 2), (203, 200), (3, 3)];
        for (sample, estimate) in samples {
            round_trip.record(Duration::from_millis(sample));
            assert_eq!(round_trip.estimate(), Some(Duration::from_millis(estimate)));
        }
    }
}
