//! One timetable for the raft thread's periodic work.
//!
//! Waking a thread costs more than most of these tasks do, and a dozen of them that each kept their
//! own time would wake it a dozen times. So their waits all end on the heartbeats of one clock.

use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

#[derive(Clone, Copy)]
pub struct Pulse {
    began: Instant,
    heartbeat: Duration,
}

impl Pulse {
    pub fn new(heartbeat: Duration) -> Self {
        Self { began: Instant::now(), heartbeat }
    }

    /// Ends on the heartbeat that is nearest to the end of `wait`, which is one heartbeat or more.
    pub fn sleep(self, wait: Duration) -> Sleep {
        sleep_until(self.nearest(Instant::now() + wait))
    }

    pub fn heartbeats(self, count: u32) -> Sleep {
        self.sleep(self.heartbeat * count)
    }

    fn nearest(self, to: Instant) -> Instant {
        let latest = to + self.heartbeat / 2;
        let past = latest.duration_since(self.began).as_nanos() % self.heartbeat.as_nanos();
        latest - Duration::from_nanos(past as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn tasks_that_began_apart_wake_together_and_keep_their_periods() {
        let pulse = Pulse::new(Duration::from_millis(50));
        let task = async |work_ms, heartbeats| {
            let mut woke = Vec::new();
            for _ in 0..3 {
                tokio::time::sleep(Duration::from_millis(work_ms)).await;
                pulse.heartbeats(heartbeats).await;
                woke.push(pulse.began.elapsed().as_millis());
            }
            woke
        };
        let (quick, rare, slow) = tokio::join!(task(1, 1), task(7, 3), task(30, 1));
        assert_eq!([quick, rare, slow], [[50, 100, 150], [150, 300, 450], [100, 200, 300]]);
    }
}
