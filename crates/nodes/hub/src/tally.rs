//! Counts what this replica answers, and how long that takes. It is told once for each batch.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use meterline_protocol::hub::{Answer, Traffic, WAIT_BOUNDS_US};

#[derive(Default)]
pub struct Tally {
    /// Receipted, refused, and to be sent again.
    outcomes: [AtomicU64; 3],
    waits: [AtomicU64; WAIT_BOUNDS_US.len() + 1],
    waited_us: AtomicU64,
}

impl Tally {
    pub fn note(&self, answers: &[Answer], wait: Duration) {
        let mut outcomes = [0; 3];
        for answer in answers {
            outcomes[match answer {
                Answer::Receipted(_) => 0,
                Answer::Refused(_) => 1,
                Answer::Again => 2,
            }] += 1;
        }
        for (total, more) in self.outcomes.iter().zip(outcomes) {
            total.fetch_add(more, Relaxed);
        }
        let (count, wait_us) = (answers.len() as u64, wait.as_micros() as u64);
        let bucket = WAIT_BOUNDS_US.partition_point(|&bound| bound < wait_us);
        self.waits[bucket].fetch_add(count, Relaxed);
        self.waited_us.fetch_add(wait_us.saturating_mul(count), Relaxed);
    }

    pub fn read(&self) -> Traffic {
        let read = |count: &AtomicU64| count.load(Relaxed);
        let [receipted, refused, again] = self.outcomes.each_ref().map(read);
        let (waits, waited_us) = (self.waits.each_ref().map(read), read(&self.waited_us));
        Traffic { receipted, refused, again, waits, waited_us }
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::Refusal;

    use super::*;

    #[test]
    fn every_answer_in_a_batch_counts_with_the_batchs_wait() {
        let (tally, refused) = (Tally::default(), Answer::Refused(Refusal::Frozen));
        tally.note(&[refused, refused, Answer::Again], Duration::from_micros(1000));
        tally.note(&[refused], Duration::from_micros(1001));
        tally.note(&[Answer::Again], Duration::from_secs(60));
        let mut waits = Traffic::default().waits;
        (waits[1], waits[2], waits[15]) = (3, 1, 1);
        let expected = Traffic { receipted: 0, refused: 3, again: 2, waits, waited_us: 60_004_001 };
        assert_eq!(tally.read(), expected);
    }
}
