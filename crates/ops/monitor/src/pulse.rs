//! Turns a hub's counters, which restart with their replicas, into rates and waits. Pure.

use meterline_protocol::hub::{Status, Traffic, WAIT_BOUNDS_US};

/// What each replica said when asked at one moment, if it answered.
pub type Reading = [Option<(Status, Traffic)>];

/// Receipts a second between two readings. `None` unless some replica served at both.
pub fn rate(before: &Reading, after: &Reading, seconds: f64) -> Option<f64> {
    // One that does not serve may be replaying its log.
    let count = |reading: &Reading| {
        let serving = reading.iter().flatten().filter(|(status, _)| status.serving);
        serving.map(|(status, _)| status.receipts).max()
    };
    Some(count(after)?.saturating_sub(count(before)?) as f64 / seconds)
}

/// How many answers took how long.
#[derive(Default)]
pub struct Waits([u64; WAIT_BOUNDS_US.len() + 1]);

impl Waits {
    /// Adds the answers that were given between two readings.
    pub fn add(&mut self, before: &Reading, after: &Reading) {
        for pair in before.iter().zip(after) {
            let (Some((_, before)), Some((_, after))) = pair else { continue };
            let restarted = after.waits.iter().zip(before.waits).any(|(&now, then)| now < then);
            for ((sum, now), then) in self.0.iter_mut().zip(after.waits).zip(before.waits) {
                *sum = sum.saturating_add(if restarted { now } else { now - then });
            }
        }
    }

    /// The wait that `share` of the answers kept within, interpolated as Prometheus does.
    pub fn quantile_ms(&self, share: f64) -> Option<f64> {
        let mut rank = share * self.0.iter().map(|&count| count as f64).sum::<f64>();
        if rank == 0.0 {
            return None;
        }
        let mut low = 0.0;
        for (count, bound) in self.0.iter().zip(WAIT_BOUNDS_US) {
            let (count, high) = (*count as f64, bound as f64 / 1e3);
            if rank <= count {
                return Some(low + (high - low) * rank / count);
            }
            (rank, low) = (rank - count, high);
        }
        Some(low)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A replica whose answers all took up to 0.5 ms, from 0.5 to 1 ms, or longer than any bound.
    fn said(serving: bool, receipts: u64, waits: [u64; 3]) -> Option<(Status, Traffic)> {
        let mut traffic = Traffic::default();
        [traffic.waits[0], traffic.waits[1], traffic.waits[15]] = waits;
        Some((Status { serving, receipts, ..Status::default() }, traffic))
    }

    #[test]
    fn restarts_and_silence_make_no_false_peaks() {
        let before = [said(true, 100, [10, 10, 0]), said(true, 90, [0; 3])];
        for (name, after, per_s, median) in [
            ("idle", before.clone(), Some(0.0), None),
            (
                "busy",
                [said(true, 120, [10, 20, 0]), said(true, 140, [0, 10, 0])],
                Some(20.0),
                Some(0.75),
            ),
            ("only a laggard answers", [None, said(true, 95, [0; 3])], Some(0.0), None),
            ("a restart", [said(true, 104, [4, 0, 0]), None], Some(2.0), Some(0.25)),
            ("none serves", [said(false, 900, [10, 10, 1]), None], None, Some(3000.0)),
        ] {
            let mut waits = Waits::default();
            waits.add(&before, &after);
            assert_eq!(
                (rate(&before, &after, 2.0), waits.quantile_ms(0.5)),
                (per_s, median),
                "{name}"
            );
        }
    }
}
