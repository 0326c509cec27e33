//! When the leader's next entry may leave. This module does no I/O.
//!
//! An entry costs each replica up to 500 µs of CPU whatever its size, so under load entries should
//! grow instead of multiplying. Only a lightly loaded leader with nothing uncommitted sends a command
//! at once. Otherwise entries leave a gap apart, or two under a heavy load, as far as there is room:
//! for `entries_in_flight`, and for as many more as leave in one round trip.

use std::{collections::VecDeque, ops::Range, time::Duration};

use tokio::time::Instant;

const GAP: Duration = Duration::from_millis(2);
/// An entry earns a first gap by its bytes in the first range, and a second by those in the other. So
/// a load is light up to 250 KB a second, which a few callers that wait for each answer do not reach,
/// and heavy from 8 MB.
const EARNING_BYTES: [Range<usize>; 2] = [0..512, 16 << 10..32 << 10];
/// The most entries that distance adds to those in flight. It is half of a follower's window.
const MOST_ON_THE_WAY: usize = 32;

pub struct Cadence {
    entries_in_flight: usize,
    full_bytes: usize,
    /// The size of each uncommitted entry, up to `full_bytes`.
    uncommitted: VecDeque<usize>,
    most_uncommitted: usize,
    /// The gap behind an uncommitted entry.
    gap: Duration,
    sent_at: Instant,
    /// A leaky bucket of the gaps that entries have earned. It holds one.
    paid_until: Instant,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Due {
    Now,
    At(Instant),
    /// Ask again at the next commit, or sooner. That needs no timer.
    Later,
}

impl Cadence {
    pub fn new(entries_in_flight: usize, full_bytes: usize, now: Instant) -> Self {
        Self {
            entries_in_flight,
            full_bytes,
            uncommitted: VecDeque::new(),
            most_uncommitted: entries_in_flight,
            gap: GAP,
            sent_at: now,
            paid_until: now,
        }
    }

    pub fn due(&self, waiting_bytes: usize, now: Instant) -> Due {
        // A full link also lengthens the round trip, and must not be given more bytes for that.
        let full_entries = self.uncommitted.iter().sum::<usize>() / self.full_bytes;
        let has_room =
            self.uncommitted.len() < self.most_uncommitted && full_entries < self.entries_in_flight;
        match () {
            () if waiting_bytes == 0 || !has_room => Due::Later,
            () if waiting_bytes >= self.full_bytes => Due::Now,
            () if !self.uncommitted.is_empty() && now < self.sent_at + self.gap => Due::Later,
            () if now + GAP < self.paid_until => Due::At(self.paid_until - GAP),
            () => Due::Now,
        }
    }

    pub fn sent(&mut self, bytes: usize, now: Instant) {
        self.uncommitted.push_back(bytes.min(self.full_bytes));
        self.sent_at = now;
        let earned = |range: Range<usize>| {
            GAP * (bytes.clamp(range.start, range.end) - range.start) as u32 / range.len() as u32
        };
        let earned = EARNING_BYTES.map(earned).into_iter().sum::<Duration>();
        self.paid_until = self.paid_until.clamp(now, now + GAP) + earned;
    }

    /// The oldest entry is committed, which `took` so long.
    pub fn committed(&mut self, took: Duration, round_trip: Duration) {
        self.uncommitted.pop_front();
        let on_the_way = MOST_ON_THE_WAY.min(round_trip.div_duration_f64(GAP) as usize);
        self.most_uncommitted = self.entries_in_flight.saturating_add(on_the_way);
        // When commits are slow, entries would otherwise leave in a bunch, and all that came after
        // them would wait a whole commit for room.
        self.gap = GAP.max(took.div_f64(self.most_uncommitted as f64));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_micros(100);

    /// Runs for two seconds. Returns the second one's entries, and the most ticks between two of them.
    fn entries(bytes_a_tick: usize, commit_ticks: u32, round_trip_ticks: u32) -> (usize, u32) {
        let began = Instant::now();
        let mut cadence = Cadence::new(3, 2 << 20, began);
        let (mut waiting, mut sent) = (0, Vec::new());
        for tick in 0..20_000_u32 {
            if tick.checked_sub(commit_ticks).is_some_and(|at| sent.binary_search(&at).is_ok()) {
                cadence.committed(TICK * commit_ticks, TICK * round_trip_ticks);
            }
            waiting += bytes_a_tick;
            if cadence.due(waiting, began + TICK * tick) == Due::Now {
                cadence.sent(std::mem::take(&mut waiting), began + TICK * tick);
                sent.push(tick);
            }
        }
        sent.retain(|tick| *tick >= 10_000);
        (sent.len(), sent.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap())
    }

    #[test]
    fn entries_follow_the_load_and_the_distance() {
        for (case, bytes_a_tick, commit, round_trip, expected) in [
            ("a light load goes with each commit", 20, 5, 1, (2000, 5)),
            ("a moderate one keeps a gap", 100, 5, 1, (500, 20)),
            ("a heavy one keeps two gaps", 5000, 5, 1, (250, 40)),
            ("distance makes nothing wait for room", 100, 310, 300, (500, 20)),
            ("under a heavy load either", 5000, 310, 300, (250, 40)),
            ("slow syncs space entries evenly", 100, 300, 1, (100, 100)),
            ("full entries do not wait", 1 << 20, 5, 1, (5000, 2)),
            ("and distance adds none of those", 1 << 20, 1000, 990, (30, 996)),
        ] {
            assert_eq!(entries(bytes_a_tick, commit, round_trip), expected, "{case}");
        }
    }

    #[test]
    fn a_command_with_no_commit_to_wait_for_is_given_a_time() {
        let now = Instant::now();
        let mut cadence = Cadence::new(3, 2 << 20, now);
        for _ in 0..10 {
            cadence.sent(2 << 20, now);
            cadence.committed(TICK, TICK);
        }
        assert_eq!(cadence.due(1, now), Due::At(now + 2 * GAP));
        assert_eq!(cadence.due(1, now + 2 * GAP), Due::Now);
    }
}
