//! `--find-limit`: the highest scale at which the rate holds.
//!
//! It is a bisection with short probes, each on a fresh fleet. The answer is then confirmed by full
//! runs, with settlement and every check. If those do not hold, a lower scale is tried.
//!
//! One slow moment can spoil a run, and a bisection never recovers from a wrong verdict. So each
//! scale is judged by the majority of up to three runs.

use anyhow::Result;

use crate::{report::Report, run::Depth, workload::Workload};

/// Probing stops when the highest scale that held is this near the lowest that did not.
const PRECISION: f64 = 1.08;
const MAX_PROBED_SCALES: usize = 14;
/// How many runs must agree on a scale.
const MAJORITY: usize = 2;
/// Each scale whose full runs do not hold is followed by this share of it.
const RETREATS: [f64; 5] = [0.93, 0.9, 0.85, 0.8, 0.6];

/// What the search needs to know of a run.
trait Trial {
    fn holds(&self) -> bool;
    fn has_violations(&self) -> bool;
    /// The share of the offered rate that was served.
    fn served(&self) -> f64;
}

impl Trial for Report {
    fn holds(&self) -> bool {
        self.held()
    }

    fn has_violations(&self) -> bool {
        !self.violations.is_empty()
    }

    fn served(&self) -> f64 {
        self.receipts_per_s / self.offered_per_s
    }
}

pub fn find(
    workload: &Workload,
    first: f64,
    run: impl Fn(&Workload, f64, Depth) -> Result<Report>,
) -> Result<Report> {
    let short = shortened(workload);
    let mut tries = Vec::new();
    let report = search(first, |scale, depth| {
        let is_full = depth == Depth::Full;
        let report = run(if is_full { workload } else { &short }, scale, depth)?;
        let tried = report.as_try(is_full);
        eprintln!("{tried}");
        tries.push(tried);
        Ok(report)
    })?;
    Ok(Report { search: tries, ..report })
}

/// Returns the last run that it made.
fn search<T: Trial>(first: f64, mut run: impl FnMut(f64, Depth) -> Result<T>) -> Result<T> {
    let mut search = Search { held: None, failed: None, next: first };
    for _ in 0..MAX_PROBED_SCALES {
        let probe = vote(|| run(search.next, Depth::Probe))?;
        if probe.has_violations() {
            return Ok(probe);
        }
        search.learn(probe.holds(), probe.served());
        if search.is_done() {
            break;
        }
    }
    let mut scale = search.held.unwrap_or(search.next);
    let mut retreats = RETREATS.iter();
    loop {
        let full = vote(|| run(scale, Depth::Full))?;
        match retreats.next() {
            Some(share) if !full.has_violations() && !full.holds() => scale *= share,
            _ => return Ok(full),
        }
    }
}

/// Repeats `run` until a majority agrees, and returns the run that decided. A violation ends it at once.
fn vote<T: Trial>(mut run: impl FnMut() -> Result<T>) -> Result<T> {
    let mut held = 0;
    let mut failed = 0;
    loop {
        let trial = run()?;
        let votes = if trial.holds() { &mut held } else { &mut failed };
        *votes += 1;
        if *votes == MAJORITY || trial.has_violations() {
            return Ok(trial);
        }
    }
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

    struct Fake {
        scale: f64,
        holds: bool,
        served: f64,
    }

    impl Trial for Fake {
        fn holds(&self) -> bool {
            self.holds
        }

        fn has_violations(&self) -> bool {
            false
        }

        fn served(&self) -> f64 {
            self.served
        }
    }

    #[test]
    fn the_search_finds_a_limit_from_either_side_whichever_one_run_misleads_it() {
        for limit in [0.004, 0.3, 0.99, 1.0, 3.7, 20.0] {
            for misleading in 0..40 {
                let mut runs = 0..;
                let found = search(1.0, |scale, _| {
                    let is_misleading = runs.next() == Some(misleading);
                    let holds = (scale <= limit) != is_misleading;
                    Ok(Fake { scale, holds, served: 1.3 * limit / scale })
                });
                let found = found.unwrap();
                let is_right = found.holds && (limit / PRECISION..=limit).contains(&found.scale);
                assert!(is_right, "{limit}, with run {misleading} wrong: {}", found.scale);
            }
        }
    }
}
