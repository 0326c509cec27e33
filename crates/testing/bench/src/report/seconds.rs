//! The run, second by second.

use serde::Serialize;

use super::Evidence;
use crate::{tally::Percentiles, time::SECOND};

#[derive(Serialize)]
pub struct SecondReport {
    pub at_s: f64,
    pub receipts: u64,
    /// Of the vouchers planned in this second.
    pub unserved: u64,
    pub wait_ms: Percentiles,
    /// A host takes cores in spells of a few seconds, which the whole run's average hides.
    pub stolen_cores: Option<f64>,
}

impl Evidence<'_> {
    pub(super) fn series(&self) -> Vec<SecondReport> {
        let starts = (0..self.workload.measured().end).step_by(SECOND as usize);
        let seconds = starts.zip(&self.harvest.tally.seconds).map(|(start, second)| {
            let unserved = second.due - second.waits.count();
            let noise = self.noise.as_ref();
            SecondReport {
                at_s: self.since_warmup(start),
                receipts: second.receipts,
                unserved,
                wait_ms: second.waits.percentiles(unserved),
                stolen_cores: noise.and_then(|noise| noise.stolen_cores(start..=start + SECOND)),
            }
        });
        seconds.collect()
    }
}

/// The median of the p99s of the measured seconds in which anything was due. Of two in the middle
/// it is the worse. `None` is endless.
pub(super) fn median_p99(seconds: &[SecondReport]) -> Option<f64> {
    let measured = seconds.iter().filter(|it| it.at_s >= 0.0 && it.wait_ms.max != Some(0.0));
    let mut p99s = Vec::from_iter(measured.map(|it| it.wait_ms.p99.unwrap_or(f64::INFINITY)));
    p99s.sort_by(f64::total_cmp);
    Some(p99s.get(p99s.len() / 2).copied().unwrap_or(0.0)).filter(|p99| p99.is_finite())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_median_second_leaves_out_the_warm_up_and_idle_seconds() {
        let cases: [(&[_], _); 4] = [
            (&[Some(99.0), Some(3.0), None, Some(1.0)], Some(3.0)),
            (&[None, Some(0.0), Some(0.0), Some(1.0), Some(2.0)], Some(2.0)),
            (&[Some(1.0), Some(1.0), None, None], None),
            (&[Some(5.0)], Some(0.0)),
        ];
        for (p99s, expected) in cases {
            let second = |(at_s, &p99): (i32, &Option<f64>)| SecondReport {
                at_s: at_s.into(),
                receipts: 0,
                unserved: 0,
                wait_ms: Percentiles { p50: p99, p99, p999: p99, max: p99 },
                stolen_cores: None,
            };
            let seconds = Vec::from_iter((-1..).zip(p99s).map(second));
            assert_eq!(median_p99(&seconds), expected, "{p99s:?}");
        }
    }
}
