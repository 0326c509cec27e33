//! Decides when a link's next frame may leave. This is a pure state machine.
//!
//! A voucher that leaves at once costs a packet each way, and networks and servers run out of packets
//! long before they run out of bytes. So a link measures its queueing delay, as LEDBAT does: the
//! latency of its newest answer, less the lowest latency that it has seen. It leaves a gap between
//! frames that grows with the delay beyond a target, and whatever arrives meanwhile shares a frame.
//!
//! The sender must measure this itself, because the queue may be in the network, where no server
//! sees it. Only the newest sample counts, so the gap ends as soon as a stall does.
//!
//! The exception follows an outage. A fair queue answers promptly whoever has caught up, so those
//! links see no delay, and their packets would take the time that the others' backlogs need.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// A queueing delay up to this long causes no gap.
const TARGET_DELAY: Duration = Duration::from_millis(1);
/// This many submissions fill two packets, and so they gain little by waiting for more.
const LARGE_FRAME: usize = 32;
/// A short gap is this many times the excess delay. It saves enough packets to be worth more than it costs.
const SHORT_GAP_GAIN: u32 = 3;
/// A longer gap saves few more packets. So it is only half of the excess delay, and ends with the answers.
const MAX_SHORT_GAP: Duration = Duration::from_millis(8);
/// No hub is further away than this. A connection that begins with a backlog sees no lower latency.
const MAX_BASE_LATENCY: Duration = Duration::from_millis(500);
/// The least gap while the hub works off an outage's backlog. Answers still come well within a second.
const CATCHING_UP_GAP: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Pace {
    pub is_hub_catching_up: bool,
    last_frame: Option<Instant>,
    /// The frames that are not fully answered, oldest first.
    unanswered: VecDeque<Frame>,
    /// When the last packet left on this link's socket.
    last_write: Option<Instant>,
    lowest_latency: Option<Duration>,
    newest_latency: Duration,
}

struct Frame {
    sent: Instant,
    answers_owed: usize,
}

impl Pace {
    /// When a frame of so many submissions may leave, if not `now`.
    pub fn wait(&self, submissions: usize, now: Instant) -> Option<Instant> {
        let batched = self.last_frame.filter(|_| self.is_hub_catching_up);
        let due = self.last_write.map(|at| at + self.gap());
        let due = due.max(batched.map(|at| at + CATCHING_UP_GAP))?;
        (submissions < LARGE_FRAME && due > now).then_some(due)
    }

    /// The same for a link that carries many providers, which leaves only short gaps. Its delay may be
    /// that of a flood in the hub's fair queue, for which its other providers must not wait.
    pub fn wait_briefly(&self, submissions: usize, now: Instant) -> Option<Instant> {
        let due = self.last_write? + self.gap().min(MAX_SHORT_GAP);
        (submissions < LARGE_FRAME && due > now).then_some(due)
    }

    pub fn prefetch(&self) {
        meterline_host::prefetch_back(&self.unanswered);
    }

    fn gap(&self) -> Duration {
        let Some((oldest, newest)) = self.unanswered.front().zip(self.unanswered.back()) else {
            return self.gap_for(self.newest_latency).min(MAX_SHORT_GAP);
        };
        // The oldest frame will take at least this long. So while no answer comes, the gap grows
        // exponentially.
        let pending_latency = newest.sent - oldest.sent;
        self.gap_for(self.newest_latency.max(pending_latency))
    }

    fn gap_for(&self, latency: Duration) -> Duration {
        let base_latency = self.lowest_latency.unwrap_or(latency).min(MAX_BASE_LATENCY);
        let queueing_delay = latency.saturating_sub(base_latency);
        let excess = queueing_delay.saturating_sub(TARGET_DELAY);
        let short_gap = (excess * SHORT_GAP_GAIN).min(MAX_SHORT_GAP);
        short_gap.max(excess / 2)
    }

    /// Counts the gap from a write that another channel made on the same socket.
    pub fn follow(&mut self, last_write: Option<Instant>) {
        self.last_write = last_write;
    }

    pub fn sent(&mut self, submissions: usize, now: Instant) {
        self.unanswered.push_back(Frame { sent: now, answers_owed: submissions });
        (self.last_write, self.last_frame) = (Some(now), Some(now));
    }

    pub fn answered(&mut self, mut answers: usize, now: Instant) {
        while let Some(oldest) = self.unanswered.front_mut() {
            if oldest.answers_owed > answers {
                oldest.answers_owed -= answers;
                return;
            }
            answers -= oldest.answers_owed;
            let latency = now - oldest.sent;
            self.newest_latency = latency;
            self.lowest_latency = Some(self.lowest_latency.map_or(latency, |it| it.min(latency)));
            self.unanswered.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A link whose frames have been answered after these latencies, and the time after the last.
    fn after(latencies_ms: &[u32]) -> (Pace, Instant) {
        let mut pace = Pace::default();
        let mut now = Instant::now();
        for &latency in latencies_ms {
            pace.sent(3, now);
            pace.answered(1, now);
            now += latency * MS;
            pace.answered(2, now);
        }
        (pace, now)
    }

    #[test]
    fn the_gap_follows_the_queueing_delay_and_not_the_distance() {
        for (name, latencies_ms, submissions, gap_ms) in [
            ("a new link", &[][..], 1, 0),
            ("a distant hub", &[80, 80], 1, 0),
            ("within the target", &[3, 4], 1, 0),
            ("just beyond the target", &[3, 5], 1, 3),
            ("as far beyond it, at a distance", &[80, 82], 1, 3),
            ("well beyond it", &[3, 16], 1, 8),
            ("a congested network", &[3, 404], LARGE_FRAME - 1, 200),
            ("a large frame", &[3, 404], LARGE_FRAME, 0),
            ("a backlog from the start", &[4501], 1, 2000),
            ("a stall that has ended", &[3, 9000, 3], 1, 0),
        ] {
            let (mut pace, now) = after(latencies_ms);
            assert_eq!(pace.wait(1, now), None, "{name}: all is answered");
            pace.sent(1, now);
            let due = pace.wait(submissions, now).unwrap_or(now);
            assert_eq!(due - now, gap_ms * MS, "{name}");
            assert_eq!(pace.wait(submissions, due), None, "{name}");
        }
    }

    #[test]
    fn a_link_that_gets_no_answers_backs_off() {
        assert!((15..40).contains(&frames_without_answers(&[3])));
        assert!(frames_without_answers(&[]) < 540, "on a new connection");
    }

    fn frames_without_answers(earlier_latencies_ms: &[u32]) -> usize {
        let (mut pace, began) = after(earlier_latencies_ms);
        let mut frames = 0;
        for ms in 0..10_000 {
            let now = began + ms * MS;
            if pace.wait(1, now).is_none() {
                pace.sent(1, now);
                frames += 1;
            }
        }
        frames
    }

    #[test]
    fn an_old_stall_hardly_delays_a_link_that_shares_its_socket() {
        let (mut pace, now) = after(&[3, 9000]);
        pace.follow(Some(now));
        assert_eq!(pace.wait(1, now), Some(now + MAX_SHORT_GAP));
    }

    #[test]
    fn a_flood_that_waits_at_the_hub_does_not_hold_up_a_shared_link() {
        let (mut pace, mut now) = (Pace::default(), Instant::now());
        for latency_ms in [10, 1200] {
            pace.sent(1, now);
            now += Duration::from_millis(latency_ms);
            pace.answered(1, now);
        }
        pace.sent(1, now);
        assert!(pace.wait(1, now) > Some(now + Duration::from_millis(500)));
        assert_eq!(pace.wait_briefly(1, now), Some(now + MAX_SHORT_GAP));
        assert_eq!(pace.wait_briefly(1, now + MAX_SHORT_GAP), None);
    }
}
