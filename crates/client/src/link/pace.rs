//! How far apart a link's frames leave. No socket, and the time is handed in.
//!
//! A voucher that leaves at once is a packet each way, and a network or a hub runs out of packets
//! long before it runs out of bytes. So the later its answers come, the longer a link leaves between
//! frames, and what arrives meanwhile shares one. Distance alone is not lateness: only the wait
//! beyond the connection's quickest counts.
//!
//! There are two gaps, and the longer holds. The *thrifty* one comes early, before queues
//! have formed, and moves slowly. The other follows the lateness however far it goes, and ends with the answers.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// The thrifty gap is so many times the lateness beyond `PROMPT`, up to a limit.
const THRIFT: u32 = 3;
const PROMPT: Duration = Duration::from_millis(1);
const LONGEST_THRIFT: Duration = Duration::from_millis(8);
/// Once that has not been enough, and lateness stands beyond `STRAINED`, it rises again, steeply.
const STRAIN: u32 = 9;
const STRAINED: Duration = Duration::from_millis(5);
/// It then lasts at most this many of the quickest answers, so a link that is near is left alone.
const TRIPS: u32 = 8;
/// Nor does it rise after so many frames that each left alone with all answered: that caller waits for every
/// answer, so no company can come.
const LONELY: u8 = 8;
/// It follows an average that moves slowly, and that a stall hardly moves at all.
const STANDING_SMOOTHING: u32 = 8;
const STANDING_LATEST: Duration = Duration::from_millis(10);

/// So much lateness comes of batching alone.
const USUAL: Duration = Duration::from_millis(3);
/// One stall is no reason to wait as long again, so a frame counts for at most this.
const LATEST: Duration = Duration::from_millis(100);
/// This late, the network may be full, and spacing alone would go on filling it. So a small frame
/// waits for all answers, or for this long.
const CONGESTED: Duration = Duration::from_millis(20);
const CONGESTED_GAP: Duration = Duration::from_secs(1);
/// The newest frame is one part in so many of the average.
const SMOOTHING: u32 = 4;
/// More submissions than this make a frame worth sending, and shorten the gap in proportion.
const FEW: usize = 4;
/// So many fill several packets, and gain nothing by waiting for more.
const LARGE: usize = 64;

#[derive(Default)]
pub struct Pace {
    /// When each left, and how many of its answers are still to come.
    frames: VecDeque<(Instant, usize)>,
    last_left: Option<Instant>,
    quickest: Option<Duration>,
    /// Moving averages: of the last few frames, and of more.
    lateness: Duration,
    standing: Duration,
    /// How many frames in a row have left alone.
    lonely: u8,
}

impl Pace {
    /// When a frame of so many submissions may leave, if not `now`.
    pub fn wait(&self, submissions: usize, now: Instant) -> Option<Instant> {
        let left = self.last_left.filter(|_| submissions < LARGE)?;
        let shortened = |gap: Duration| gap * FEW as u32 / submissions.max(FEW) as u32;
        let thrifty = self.thrifty_gap();
        let gap = match () {
            () if self.frames.is_empty() => shortened(thrifty),
            () if self.lateness >= CONGESTED => CONGESTED_GAP,
            () => shortened(thrifty.max(self.lateness.saturating_sub(USUAL))),
        };
        Some(left + gap).filter(|due| *due > now)
    }

    fn thrifty_gap(&self) -> Duration {
        let short = (self.standing.saturating_sub(PROMPT) * THRIFT).min(LONGEST_THRIFT);
        let long = self.standing.saturating_sub(STRAINED) * STRAIN;
        let longest = self.quickest.filter(|_| self.lonely < LONELY).unwrap_or_default() * TRIPS;
        short.max(long.min(longest))
    }

    /// Counts the gap from a write that another channel made on the same socket.
    pub fn follow(&mut self, last_write: Option<Instant>) {
        self.last_left = last_write;
    }

    pub fn sent(&mut self, submissions: usize, now: Instant) {
        let is_alone = submissions == 1 && self.frames.is_empty();
        self.lonely = if is_alone { self.lonely.saturating_add(1) } else { 0 };
        self.frames.push_back((now, submissions));
        self.last_left = Some(now);
    }

    pub fn answered(&mut self, mut answers: usize, now: Instant) {
        while let Some((left, owed)) = self.frames.pop_front() {
            if owed > answers {
                return self.frames.push_front((left, owed - answers));
            }
            answers -= owed;
            let took = now - left;
            let quickest = *self.quickest.insert(self.quickest.map_or(took, |it| it.min(took)));
            let late = took - quickest;
            self.lateness = average(self.lateness, late.min(LATEST), SMOOTHING);
            self.standing = average(self.standing, late.min(STANDING_LATEST), STANDING_SMOOTHING);
        }
    }
}

fn average(old: Duration, new: Duration, parts: u32) -> Duration {
    (old * (parts - 1) + new) / parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_answers_spread_small_frames_out_and_distant_ones_do_not() {
        // The waits for earlier frames, the size of the next, and its gap.
        for (answers_ms, submissions, gap_ms) in [
            (&[][..], 1, 0),
            (&[80, 80], 1, 0),
            (&[3, 11], 1, 0),
            (&[3, 47], 1, 8),
            (&[80, 124], 4, 8),
            (&[3, 47], 16, 2),
            (&[3, 47], LARGE, 0),
            (&[3, 9000], 1, 1000),
            (&[3, 67, 3], 1, 9),
            (&[3, 200, 200], 16, 1000),
            (&[3, 200, 200], LARGE, 0),
        ] {
            let (mut pace, now) = (Pace::default(), Instant::now());
            for &ms in answers_ms {
                pace.sent(3, now);
                pace.answered(1, now);
                pace.answered(2, now + Duration::from_millis(ms));
            }
            assert_eq!(pace.wait(submissions, now + LONGEST_THRIFT), None, "all is answered");
            pace.sent(1, now);
            let due = pace.wait(submissions, now).unwrap_or(now);
            assert_eq!(due - now, Duration::from_millis(gap_ms), "{answers_ms:?}");
            assert_eq!(pace.wait(submissions, due), None);
        }
    }

    #[test]
    fn a_standing_lateness_spaces_frames_even_when_all_is_answered() {
        // How late so many frames were, the size of the next, and its gap.
        for (late_ms, frames, submissions, gap_ms) in [
            (1, 100, 1, 0),
            (2, 100, 1, 3),
            (3, 100, 1, 6),
            (3, 100, 12, 2),
            (3, 100, LARGE, 0),
            (500, 100, 1, 8),
            (500, 1, 1, 1),
        ] {
            let gap = gap_after(40, late_ms, frames, 1, submissions);
            assert_eq!(gap, gap_ms, "{frames} by {late_ms} ms");
        }
    }

    #[test]
    fn a_strained_link_waits_longer_if_company_may_come_and_it_is_not_near() {
        // The quickest answer, how late a hundred others were, their frames' size, and the next gap.
        for (quickest_ms, late_ms, size, gap_ms) in [
            (6, 5, 2, 8),
            (6, 7, 2, 18),
            (6, 10, 2, 45),
            (60, 500, 2, 45),
            (2, 10, 2, 16),
            (1, 10, 2, 8),
            (6, 10, 1, 8),
        ] {
            let gap = gap_after(quickest_ms, late_ms, 100, size, 1);
            assert_eq!(gap, gap_ms, "{quickest_ms} and {late_ms} ms, in frames of {size}");
        }
    }

    /// In ms, for the `next` submissions, once one quick frame and so many late ones are answered.
    fn gap_after(quickest_ms: u64, late_ms: u64, frames: usize, size: usize, next: usize) -> u128 {
        let (mut pace, now) = (Pace::default(), Instant::now());
        for late_ms in std::iter::once(0).chain(std::iter::repeat_n(late_ms, frames)) {
            pace.sent(size, now);
            pace.answered(size, now + Duration::from_millis(quickest_ms + late_ms));
        }
        ((pace.wait(next, now).unwrap_or(now) - now).as_micros() + 500) / 1000
    }
}
