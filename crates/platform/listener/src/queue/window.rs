//! Limits the vouchers of the spare line that are on their way, by the delay that they meet there.
//!
//! By Little's law, they wait for [`TARGET_DELAY`] if as many are on their way as are answered in that
//! time. So the window doubles in each round trip while answers are prompt, and follows the hub's
//! speed once they are not. It needs no estimate of the round trip, which a standing queue would spoil.

use std::time::Duration;

use tokio::time::Instant;

/// It is longer than a round trip between continents, and far shorter than any client's timeout.
const TARGET_DELAY: Duration = Duration::from_millis(500);
const MIN_SPARE_WINDOW: usize = 64;
/// The most vouchers of the spare line that may be unanswered, unless more are known to be prompt.
pub const MAX_SPARE_WINDOW: usize = 2048;

#[derive(Default)]
pub struct SpareWindow {
    pub in_flight: usize,
    pub is_closed: bool,
    /// How many the server is known to answer promptly.
    pub prompt: usize,
    /// Answers are counted in periods of [`TARGET_DELAY`].
    period_began: Option<Instant>,
    this_period: usize,
    last_period: usize,
}

impl SpareWindow {
    /// How many more may be sent.
    pub fn room(&self) -> usize {
        if self.is_closed {
            return 0;
        }
        self.size().saturating_sub(self.in_flight)
    }

    pub fn size(&self) -> usize {
        let most = MAX_SPARE_WINDOW.max(self.prompt);
        self.this_period.max(self.last_period).clamp(MIN_SPARE_WINDOW, most)
    }

    pub fn sent(&mut self, count: usize) {
        self.in_flight += count;
    }

    pub fn dropped(&mut self, count: usize) {
        self.in_flight -= count;
    }

    pub fn answered(&mut self, count: usize, now: Instant) {
        let age = now - *self.period_began.get_or_insert(now);
        if age >= TARGET_DELAY {
            self.last_period = if age < 2 * TARGET_DELAY { self.this_period } else { 0 };
            self.this_period = 0;
            self.period_began = Some(now);
        }
        self.this_period += count;
        self.in_flight -= count;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn a_hub_of_any_speed_is_kept_busy_and_its_queue_stays_near_the_target() {
        // The hub's answers in each millisecond, and the round trip in milliseconds.
        for (speed, round_trip) in [(1, 2), (2, 200), (100, 10)] {
            let began = Instant::now();
            let mut window = SpareWindow::default();
            let mut sent_at = VecDeque::new();
            let mut delays = Vec::new();
            for ms in 0..20_000 {
                let count = sent_at.iter().take(speed).filter(|at| **at + round_trip <= ms).count();
                delays.extend(sent_at.drain(..count).map(|at| ms - at).filter(|_| ms >= 10_000));
                window.answered(count, began + Duration::from_millis(ms));
                sent_at.extend(std::iter::repeat_n(ms, window.room()));
                window.sent(window.room());
            }
            assert_eq!(delays.len(), 10_000 * speed, "{speed}");
            assert!(delays.iter().all(|ms| *ms <= 510), "{speed}");
        }
    }
}
