//! `--find-limit`: the highest scale at which p99 stays within 20 ms.
//!
//! Short probes, each on a fresh fleet, close in on it. The answer is then a full run that
//! holds, with settlement and every check; if one does not, the next is tried a little lower.

use anyhow::Result;

use crate::{
    report::{Report, Try},
    run::Depth,
    workload::Workload,
};

/// Probing stops when the highest scale that held is this near the lowest that did not.
const PRECISION: f64 = 1.08;
const MAX_PROBES: usize = 14;
/// One slow moment can spoil a short probe, and would cap the whole search. So a probe that misses
/// by no more than this gets a second try. Both are reported, and only a full run is an answer.
const NEAR_MISS_MS: f64 = 40.0;
/// Each full run that does not hold is followed by one at this share of its scale.
const RETREATS: [f64; 5] = [0.93, 0.9, 0.85, 0.8, 0.6];

type Run<'a> = dyn Fn(&Workload, f64, Depth) -> Result<Report> + 'a;

pub fn find(
    workload: &Workload,
    first: f64,
    run: impl Fn(&Workload, f64, Depth) -> Result<Report>,
) -> Result<Report> {
    let (mut tries, short) = (Vec::new(), shortened(workload));
    let mut search = Search { held: None, failed: None, next: first };
    let mut repeated = None;
    while tries.len() < MAX_PROBES && !search.is_done() {
        let report = attempt(&run, &short, search.next, Depth::Probe, &mut tries)?;
        if !report.violations.is_empty() {
            return Ok(Report { search: tries, ..report });
        }
        let is_near = report.wait_ms.p99.is_some_and(|p99| p99 <= NEAR_MISS_MS);
        if !report.holds() && is_near && repeated.replace(search.next) != Some(search.next) {
            continue;
        }
        search.learn(report.holds(), report.receipts_per_s / report.offered_per_s);
    }
    let (mut scale, mut retreats) = (search.held.unwrap_or(search.next), RETREATS.iter());
    loop {
        let report = attempt(&run, workload, scale, Depth::Full, &mut tries)?;
        match retreats.next() {
            Some(share) if report.violations.is_empty() && !report.holds() => scale *= share,
            _ => return Ok(Report { search: tries, ..report }),
        }
    }
}

fn attempt(
    run: &Run<'_>,
    workload: &Workload,
    scale: f64,
    depth: Depth,
    tries: &mut Vec<Try>,
) -> Result<Report> {
    let report = run(workload, scale, depth)?;
    let tried = report.as_try(depth == Depth::Full);
    eprintln!("{tried}");
    tries.push(tried);
    Ok(report)
}

/// One epoch, and so one seal, is enough to probe a workload in which nothing else is timed.
fn shortened(workload: &Workload) -> Workload {
    let is_steady = workload.streams.iter().all(|stream| {
        stream.start_s.or(stream.stop_s).or(stream.top_up_s).is_none() && stream.burst.is_none()
    });
    let mut short = workload.clone();
    if is_steady && workload.faults.is_empty() {
        short.duration_s = workload.duration_s.min(workload.epoch_s.max(10.0));
    }
    short
}

struct Search {
    held: Option<f64>,
    failed: Option<f64>,
    next: f64,
}

impl Search {
    fn is_done(&self) -> bool {
        self.held.zip(self.failed).is_some_and(|(held, failed)| failed / held <= PRECISION)
    }

    /// `served` is the share of the offered rate that the last probe got.
    fn learn(&mut self, held: bool, served: f64) {
        *(if held { &mut self.held } else { &mut self.failed }) = Some(self.next);
        self.next = match self.held.zip(self.failed) {
            Some((held, failed)) => (held * failed).sqrt(),
            None if held => self.next * 2.0,
            // A hub that could not keep up has shown roughly what it can do.
            None => self.next * 0.7 * served.clamp(0.1, 1.0),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_closes_in_on_a_limit_from_either_side() {
        for limit in [0.004, 0.3, 0.99, 1.0, 3.7, 20.0] {
            let mut search = Search { held: None, failed: None, next: 1.0 };
            for _ in 0..MAX_PROBES {
                if !search.is_done() {
                    search.learn(search.next <= limit, 1.3 * limit / search.next);
                }
            }
            assert!((limit / PRECISION..=limit).contains(&search.held.unwrap()), "{limit}");
        }
    }
}
