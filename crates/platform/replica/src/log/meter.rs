//! Notices a disk that has turned slow.

use std::time::Duration;

use tokio::time::Instant;

use crate::timeouts::{LONGEST_SYNC, RecentLongest};

/// A sync that takes longer than this is slow.
const SLOW: Duration = Duration::from_millis(100);
/// A disk that has been left alone for this long gets another chance.
const FORGIVEN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Meter {
    began: Option<Instant>,
    /// When the latest sync ended, and the time in the unbroken run of slow ones up to it.
    run: Option<(Instant, Duration)>,
    longest: RecentLongest,
}

impl Meter {
    pub fn begin(&mut self, now: Instant) {
        self.began = Some(now);
    }

    pub fn end(&mut self, now: Instant) {
        let took = self.under_way_for(now);
        if took < LONGEST_SYNC {
            self.longest.record(now, took);
        }
        self.run = (took > SLOW).then(|| (now, self.slow_for(now)));
        self.began = None;
    }

    fn under_way_for(&self, now: Instant) -> Duration {
        self.began.map_or(Duration::ZERO, |began| now - began)
    }

    /// The longest of the recent syncs and the one under way. `None` while the disk is hung.
    pub fn sync_time(&self, now: Instant) -> Option<Duration> {
        Some(self.longest.get(now).max(self.under_way_for(now))).filter(|it| *it < LONGEST_SYNC)
    }

    /// The time spent in slow syncs since the last prompt one, counting one still under way.
    pub fn slow_for(&self, now: Instant) -> Duration {
        let idle_until = self.began.unwrap_or(now);
        let earlier = self.run.filter(|(ended, _)| idle_until - *ended < FORGIVEN);
        let current = Some(now - idle_until).filter(|taken| *taken > SLOW);
        earlier.map_or(Duration::ZERO, |(_, total)| total) + current.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unbroken_run_of_slow_syncs_counts() {
        // Syncs from and until these times, the last perhaps unfinished; now; the time counted.
        let cases: [(&[_], _, _); 6] = [
            (&[(0, 1), (1, 999)], 50, 0),
            (&[(0, 999)], 150, 150),
            (&[(0, 200), (210, 410)], 500, 400),
            (&[(0, 200), (210, 999)], 360, 350),
            (&[(0, 200), (200, 400), (400, 401)], 402, 0),
            (&[(0, 200), (200, 400)], 2400, 0),
        ];
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        for (syncs, now, expected) in cases {
            let mut meter = Meter::default();
            for &(from, until) in syncs {
                meter.begin(at(from));
                if until <= now {
                    meter.end(at(until));
                }
            }
            assert_eq!(meter.slow_for(at(now)).as_millis(), expected, "{syncs:?}");
        }
    }
}
