//! Tells whether a leader is so short of CPU that it should hand over at once. This module does no I/O.
//!
//! No other duty shows that. Clients' windows bound what is in flight, so each commit is only a little
//! late while the group serves a fraction of its load.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use super::{cpu_steal::RETRY, duty::Condition};

const SAMPLE: Duration = Duration::from_secs(1);
/// One pause, as for a migration, spoils at most two samples.
const SAMPLES: usize = 3;
const FAILING_FROM_PERCENT: u8 = 25;
/// A follower does better only if it loses at most this fraction of what its leader does.
const BETTER_BY: u8 = 4;

/// The time that a replica has lost so far. A thread that often wakes on a busy machine waits for its
/// own process too, so waiting counts half as much as steal time.
pub fn time_lost(stolen: Option<Duration>, waited: Option<Duration>) -> Option<Duration> {
    Some(stolen? + waited.unwrap_or_default() / 2)
}

#[derive(Default)]
pub struct Starvation {
    /// The share of each of the last samples that was lost.
    percents: VecDeque<u8>,
    sample: Option<(Instant, Option<Duration>)>,
    failed_as_leader_at: Option<Instant>,
}

impl Starvation {
    /// `read_counter` returns the [`time_lost`]. It is called once in each sample.
    pub fn measure(&mut self, now: Instant, read_counter: impl FnOnce() -> Option<Duration>) {
        if self.sample.is_some_and(|(began, _)| now - began < SAMPLE) {
            return;
        }
        let counter = read_counter();
        let share = self.sample.and_then(|(began, before)| {
            Some(counter?.checked_sub(before?)?.div_duration_f64(now - began))
        });
        match share {
            Some(share) => self.percents.push_front((100.0 * share).min(100.0) as u8),
            None => self.percents.clear(),
        }
        self.percents.truncate(SAMPLES);
        self.sample = Some((now, counter));
    }

    pub fn condition(&mut self, now: Instant, is_leader: bool) -> Condition {
        if self.least_percent() >= Some(FAILING_FROM_PERCENT) {
            if is_leader {
                self.failed_as_leader_at = Some(now);
            }
            Condition::Failing
        } else if self.failed_as_leader_at.is_some_and(|at| now - at < RETRY) {
            Condition::Marginal
        } else {
            Condition::Able
        }
    }

    /// What this replica reports.
    pub fn worst_percent(&self) -> Option<u8> {
        self.percents.iter().copied().max().filter(|_| self.percents.len() == SAMPLES)
    }

    pub fn is_outdone_by(&self, their_worst_percent: Option<u8>) -> bool {
        let both = their_worst_percent.zip(self.least_percent());
        both.is_some_and(|(theirs, ours)| theirs <= ours / BETTER_BY)
    }

    fn least_percent(&self) -> Option<u8> {
        self.percents.iter().copied().min().filter(|_| self.percents.len() == SAMPLES)
    }
}

#[cfg(test)]
mod tests {
    use super::{Condition::*, *};

    #[test]
    fn only_a_lasting_shortage_fails_a_leader_and_only_a_much_smaller_one_outdoes_it() {
        let cases: [(_, &[u64], _, _, _); 5] = [
            ("half is lost", &[500, 500, 500], Failing, Some(12), true),
            ("a follower is short too", &[500, 500, 500], Failing, Some(13), false),
            ("a follower cannot tell", &[500, 500, 500], Failing, None, false),
            ("one pause", &[0, 900, 900], Able, Some(1), false),
            ("it has recovered", &[500, 500, 500, 0], Marginal, Some(1), false),
        ];
        for (case, lost_ms, condition, theirs, is_outdone) in cases {
            let (mut meter, mut now) = (Starvation::default(), Instant::now());
            let (mut lost, mut found) = (Duration::ZERO, Able);
            for ms in [0].iter().chain(lost_ms) {
                (now, lost) = (now + SAMPLE, lost + Duration::from_millis(*ms));
                meter.measure(now, || Some(lost));
                found = meter.condition(now, true);
            }
            assert_eq!((found, meter.is_outdone_by(theirs)), (condition, is_outdone), "{case}");
        }
    }
}
