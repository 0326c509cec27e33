//! How many small frames a link has on their way. No socket, and the time is handed in.
//!
//! A voucher that leaves at once is a packet each way, and a network can run out of packets long
//! before it runs out of bytes. So the later its answers come, the fewer frames a link sends, and
//! what arrives meanwhile shares one. Distance alone is not lateness: only the wait beyond the
//! connection's quickest counts. It needs no timer, since whatever is held is behind an answer.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// The frames on their way, times the lateness, stay within this. One is always allowed.
const ALLOWANCE: Duration = Duration::from_millis(12);
/// So many submissions fill several packets, and gain nothing by waiting for more.
const LARGE: usize = 64;

#[derive(Default)]
pub struct Pace {
    /// When each left, and how many of its answers are still to come.
    frames: VecDeque<(Instant, usize)>,
    quickest: Option<Duration>,
    /// Of the newest frame that was answered.
    lateness: Duration,
}

impl Pace {
    pub fn allows(&self, submissions: usize) -> bool {
        let frames = self.frames.len() as u32;
        frames == 0 || submissions >= LARGE || self.lateness * (frames + 1) <= ALLOWANCE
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
            let quickest = self.quickest.map_or(took, |quickest| quickest.min(took));
            (self.quickest, self.lateness) = (Some(quickest), took - quickest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_answers_mean_fewer_small_frames_and_distant_ones_do_not() {
        for (answers_ms, frames) in [
            (&[][..], 100),
            (&[80, 80], 100),
            (&[3, 5], 6),
            (&[80, 85], 2),
            (&[3, 900], 1),
            (&[3, 900, 3], 100),
        ] {
            let (mut pace, now) = (Pace::default(), Instant::now());
            for &ms in answers_ms {
                pace.sent(3, now);
                pace.answered(1, now);
                pace.answered(2, now + Duration::from_millis(ms));
            }
            let sent = (0..100).map_while(|_| pace.allows(1).then(|| pace.sent(1, now))).count();
            assert_eq!(sent, frames, "{answers_ms:?}");
            assert!(pace.allows(LARGE));
        }
    }
}
