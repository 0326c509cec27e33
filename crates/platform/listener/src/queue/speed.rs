//! Measures a server's speed, so that its queue can be judged by time and not by count.

use std::time::Duration;

use tokio::time::Instant;

/// A backlog that is worked off within this time is a burst, and no overload.
pub const BURST_TIME: Duration = Duration::from_millis(200);
/// In each [`BURST_TIME`], an earlier speed loses one part in this many.
const FADING: usize = 8;

#[derive(Default)]
pub struct Speed {
    period_began: Option<Instant>,
    this_period: usize,
    best: usize,
}

impl Speed {
    /// The most that has lately been answered in one [`BURST_TIME`].
    pub fn burst(&self) -> usize {
        self.best.max(self.this_period)
    }

    pub fn answered(&mut self, count: usize, now: Instant) {
        if now - *self.period_began.get_or_insert(now) >= BURST_TIME {
            let best = (self.best - self.best.div_ceil(FADING)).max(self.this_period);
            *self = Self { period_began: Some(now), this_period: 0, best };
        }
        self.this_period += count;
    }
}
