//! Timeouts between replicas, which follow what is measured. This module does no I/O.
//!
//! A peer that is making progress is not timed out. Every timeout follows the round-trip time. One
//! that waits for a vote or an entry to be stored also follows the **store time**: how long a replica
//! takes to receive one append and to sync its log. Each replica measures its own and reports it.
//! Work that is still under way counts, so the first slow sync is allowed for like any later one.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use crate::Tuning;

/// A tick is never longer than this many heartbeats. At the default, that suits round trips of up to
/// 600 ms.
pub const LONGEST_TICK: u32 = 5;
/// A follower trusts its leader, and a leader its quorum, for this many ticks after hearing from it.
pub const LEASE_TICKS: u32 = 7;
/// A sync that takes longer than this is hung, and nobody waits for it. An entry can wait for two
/// syncs, so a slower disk could not keep the promised 10 s.
pub const LONGEST_SYNC: Duration = Duration::from_secs(5);

/// Timeouts are counted in **ticks**. A tick is one heartbeat interval plus a third of the round trip
/// to the farthest peer.
///
/// The third comes from the tightest timeout. A leader has one heartbeat in flight to each follower,
/// so its newest acknowledged heartbeat can be two round trips old, and the lease must exceed that.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    heartbeat: Duration,
    tick: Duration,
    store_time: Duration,
}

impl Timeouts {
    pub fn new(tuning: &Tuning, round_trip: Duration) -> Self {
        let tick = tuning.heartbeats(1) + round_trip / 3;
        let tick = tick.min(tuning.heartbeats(LONGEST_TICK));
        Self { heartbeat: tuning.heartbeats(1), tick, store_time: Duration::ZERO }
    }

    pub fn with_store_time(self, store_time: Duration) -> Self {
        Self { store_time, ..self }
    }

    /// How long it may take to store a vote or an entry, which first waits for the one before it.
    pub fn storing(self) -> Duration {
        self.store_time * 2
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

    /// The same, for an answer that is given only once something has been stored.
    pub fn stored_answer(self) -> Duration {
        self.link() + self.storing()
    }

    /// A leader that commits nothing for this long is failing. On a local network that is long enough
    /// to dial a dead link again. Between distant replicas a handover is no slower than that.
    pub fn commit_stall(self) -> Duration {
        self.lease() + self.heartbeat * 23 + self.storing()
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

/// The store time of the quickest majority, so that a sick minority gains no time by being slow.
///
/// Each replica that answers comes with its store time, unless its disk is hung, and with whether it
/// is in working order otherwise. One that is not counts only if there is no majority without it.
pub fn quorum_store_time(
    replicas: impl Iterator<Item = (Option<Duration>, bool)>,
    majority: usize,
) -> Duration {
    let mut times = Vec::from_iter(replicas.filter_map(|(time, works)| Some((!works, time?))));
    times.sort_unstable();
    times.into_iter().take(majority).map(|(_, time)| time).max().unwrap_or_default()
}

/// The longest of the durations that were recorded in the last [`LONGEST_SYNC`].
#[derive(Default)]
pub struct RecentLongest(VecDeque<(Instant, Duration)>);

impl RecentLongest {
    pub fn record(&mut self, now: Instant, sample: Duration) {
        self.0.retain(|(at, longer)| *longer > sample && now - *at < LONGEST_SYNC);
        self.0.push_back((now, sample));
    }

    pub fn get(&self, now: Instant) -> Duration {
        let recent = self.0.iter().find(|(at, _)| now - *at < LONGEST_SYNC);
        recent.map_or(Duration::ZERO, |(_, sample)| *sample)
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
    fn only_a_slow_replica_that_a_majority_needs_lengthens_the_timeouts() {
        let (prompt, slow, hung) = ((Some(1), true), (Some(2000), true), (None, true));
        let cut_off = (Some(0), false);
        let cases: [(_, &[_], _); 7] = [
            ("one is slow", &[slow, prompt, prompt], 1),
            ("two are", &[slow, prompt, slow], 2000),
            ("one is slow, and one is dead", &[prompt, slow], 2000),
            ("one is slow, and one is hung", &[hung, prompt, slow], 2000),
            ("one is slow, and one is sent nothing", &[prompt, slow, cut_off], 2000),
            ("the slow one is behind the barrier", &[prompt, (Some(2000), false)], 2000),
            ("all are hung", &[hung, hung, hung], 0),
        ];
        for (case, replicas, expected) in cases {
            let replicas =
                replicas.iter().map(|(ms, works)| (ms.map(Duration::from_millis), *works));
            assert_eq!(quorum_store_time(replicas, 2).as_millis(), expected, "{case}");
        }
    }

    #[test]
    fn a_long_duration_is_remembered_for_a_while() {
        let (start, mut longest) = (Instant::now(), RecentLongest::default());
        for (at, sample, expected) in
            [(0, 900, 900), (1000, 300, 900), (5000, 1, 300), (6000, 2, 2)]
        {
            let now = start + Duration::from_millis(at);
            longest.record(now, Duration::from_millis(sample));
            assert_eq!(longest.get(now).as_millis(), expected, "at {at}");
        }
        assert_eq!(longest.get(start + Duration::from_secs(11)), Duration::ZERO);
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
