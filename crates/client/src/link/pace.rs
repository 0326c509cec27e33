//! How far apart a link's frames leave. No socket, and the time is handed in.
//!
//! A voucher that leaves at once is a packet each way, and a network or a hub runs out of packets
//! long before it runs out of bytes. So the later its answers come, the longer a link leaves between
//! frames, and what arrives meanwhile shares one. Distance alone is not lateness: only the wait
//! beyond the connection's quickest counts. A link with nothing on its way never waits.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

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
    quickest: Option<Duration>,
    /// A moving average.
    lateness: Duration,
}

impl Pace {
    /// When a frame of so many submissions may leave, if not `now`.
    pub fn wait(&self, submissions: usize, now: Instant) -> Option<Instant> {
        let (left, _) = self.frames.back().filter(|_| submissions < LARGE)?;
        let gap = self.lateness.saturating_sub(USUAL) * FEW as u32 / submissions.max(FEW) as u32;
        let gap = if self.lateness >= CONGESTED { CONGESTED_GAP } else { gap };
        Some(*left + gap).filter(|due| *due > now)
    }

    pub fn sent(&mut self, submissions: usize, now: Instant) {
        self.frames.push_back((now, submissions));
    }

    pub fn answered(&mut self, mut answers: usize, now: Instant) {
        while let Some((left, owed)) = self.frames.pop_front() {
            if owed > answers {
                return self.frames.push_front((left, owed - answers));
            }
            answers -= owed;
            let took = now - left;
            let quickest = *self.quickest.insert(self.quickest.map_or(took, |it| it.min(took)));
            let late = (took - quickest).min(LATEST);
            self.lateness = (self.lateness * (SMOOTHING - 1) + late) / SMOOTHING;
        }
    }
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
            (&[3, 15], 1, 0),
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
            assert_eq!(pace.wait(submissions, now), None, "nothing is on its way");
            pace.sent(1, now);
            let due = pace.wait(submissions, now).unwrap_or(now);
            assert_eq!(due - now, Duration::from_millis(gap_ms), "{answers_ms:?}");
            assert_eq!(pace.wait(submissions, due), None);
        }
    }
}
