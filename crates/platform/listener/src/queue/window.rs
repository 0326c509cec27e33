//! Limits the vouchers of the spare line that are on their way, by the delay that they meet there.
//!
//! By Little's law, they wait for [`TARGET_DELAY`] if as many are on their way as are answered in that
//! time. So the window doubles in each round trip while answers are prompt, and follows the hub's
//! speed once they are not.
//!
//! Beyond [`MAX_SPARE_WINDOW`] it grows only as long as that adds little to their wait, as in TCP Vegas.
//! A fixed limit would cap the rate of a hub whose commits are slow, however idle its cores.

use std::{mem::take, time::Duration};

use tokio::time::Instant;

/// It is longer than a round trip between continents, and far shorter than any client's timeout.
const TARGET_DELAY: Duration = Duration::from_millis(500);
const MIN_SPARE_WINDOW: usize = 64;
/// The most vouchers of the spare line that may be unanswered, unless more are known to be prompt.
pub const MAX_SPARE_WINDOW: usize = 2048;
/// Spare vouchers that add no more than this to the wait hold nobody up.
pub const PROMPT_TIME: Duration = Duration::from_millis(25);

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
    answered_at: Option<Instant>,
    /// The sum of all vouchers' time on their way in this period, in seconds.
    waited: f64,
    /// The mean wait in the last period with no wider window than the usual, or in any better one since.
    base_delay: f64,
    /// How many would be on their way at the last period's rate, if they waited [`PROMPT_TIME`] longer than that.
    path: usize,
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
        let most = MAX_SPARE_WINDOW.max(self.prompt).max(self.path);
        self.this_period.max(self.last_period).clamp(MIN_SPARE_WINDOW, most)
    }

    pub fn sent(&mut self, count: usize) {
        self.in_flight += count;
    }

    pub fn dropped(&mut self, count: usize) {
        self.in_flight -= count;
    }

    pub fn answered(&mut self, count: usize, now: Instant) {
        let gap = now - self.answered_at.replace(now).unwrap_or(now);
        self.waited += self.in_flight as f64 * gap.as_secs_f64();
        let age = now - *self.period_began.get_or_insert(now);
        if age >= TARGET_DELAY {
            self.measure_path(age);
            self.last_period = if age < 2 * TARGET_DELAY { self.this_period } else { 0 };
            self.this_period = 0;
            self.period_began = Some(now);
        }
        self.this_period += count;
        self.in_flight -= count;
    }

    fn measure_path(&mut self, period: Duration) {
        let answers = self.this_period as f64;
        let delay = take(&mut self.waited) / answers.max(1.0);
        // A queue that the wider window itself has made must not count as part of the path.
        let was_widened = self.size() > MAX_SPARE_WINDOW;
        self.base_delay = if was_widened { self.base_delay.min(delay) } else { delay };
        let rate = answers / period.as_secs_f64();
        self.path = (rate * (self.base_delay + PROMPT_TIME.as_secs_f64())) as usize;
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

    /// An endless backlog meets a path of `delay_ms`, and a server that answers so many in each
    /// millisecond. Returns the answers and the longest wait in the last second.
    fn flood(seconds: u64, delay_ms: u64, capacity: impl Fn(u64) -> usize) -> (usize, u64) {
        let (mut window, began) = (SpareWindow::default(), Instant::now());
        let (mut sent_at, mut answers, mut longest) = (VecDeque::new(), 0, 0);
        for ms in 0..seconds * 1000 {
            let due =
                sent_at.iter().take(capacity(ms)).take_while(|at| *at + delay_ms <= ms).count();
            if due > 0 {
                window.answered(due, began + Duration::from_millis(ms));
                if ms >= (seconds - 1) * 1000 {
                    (answers, longest) = (answers + due, longest.max(ms - sent_at[0]));
                }
                sent_at.drain(..due);
            }
            sent_at.extend(std::iter::repeat_n(ms, window.room()));
            window.sent(window.room());
        }
        (answers, longest)
    }

    #[test]
    fn a_long_path_does_not_cap_the_rate() {
        for delay_ms in [5, 30, 60] {
            assert_eq!(flood(5, delay_ms, |_| 200).0, 200_000, "{delay_ms} ms");
        }
    }

    #[test]
    fn a_flood_adds_only_the_prompt_time_to_the_wait_even_after_a_stall() {
        for capacity in [10, 100, 400] {
            let stalling = |ms| if (10_000..11_500).contains(&ms) { 0 } else { capacity };
            let (_, longest) = flood(60, 3, stalling);
            assert!(
                longest <= (MAX_SPARE_WINDOW / capacity) as u64 + 30,
                "{capacity}: {longest} ms"
            );
        }
    }
}
