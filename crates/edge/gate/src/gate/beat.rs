//! Lets the streams of a busy gateway rest between their turns.
//!
//! A turn's wake-up, read and write cost ten times as much as a token in it. So a core gives out
//! turns at a fixed rate, and a stream that has had one does not hear its server until the next.
//! While tokens come more slowly than that rate nothing waits. Above it the beat grows with the load.
//!
//! Only the server's socket is muted. Money, checkpoints and the charge wake a stream as ever.

use std::time::Duration;

use meterline_http::Mute;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::mpsc,
    time::{Instant, sleep_until},
};

/// The time between two turns on one core, of which a turn takes about a tenth.
const SPACING: Duration = Duration::from_micros(250);
/// The least that is worth a timer, and the most that a token waits for the beat.
const REST: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(40)];

pub struct Beat {
    schedule: Mutex<Schedule>,
    /// A socket is in it at most once for each answer, so connections bound it.
    resting: mpsc::UnboundedSender<(Mute, Instant)>,
}

struct Schedule {
    spacing: Duration,
    /// When the last turn that was given out is due.
    last: Instant,
}

impl Schedule {
    /// Until when a stream rests that has had a turn just `now`.
    fn book(&mut self, now: Instant) -> Option<Instant> {
        self.last = (self.last.max(now) + self.spacing).min(now + REST[1]);
        (self.last >= now + REST[0]).then_some(self.last)
    }
}

impl Beat {
    pub fn start() -> Self {
        let (resting, mut queue) = mpsc::unbounded_channel::<(Mute, Instant)>();
        tokio::spawn(async move {
            while let Some((server, due)) = queue.recv().await {
                if Instant::now() < due {
                    sleep_until(due).await;
                }
                server.set(false);
            }
        });
        let spacing = SPACING / Handle::current().metrics().num_workers() as u32;
        Self { schedule: Schedule { spacing, last: Instant::now() }.into(), resting }
    }

    /// For a stream that has passed on all that its `server` has sent.
    pub fn rest(&self, server: &Mute) {
        let due = self.schedule.lock().book(Instant::now());
        if let Some(due) = due.filter(|_| server.set(true)) {
            // The queue is closed only when the runtime ends.
            let _ = self.resting.send((server.clone(), due));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{cmp::Reverse, collections::BinaryHeap};

    use super::*;

    /// Plays streams of 100 tokens a second for a second, and gives their last rest in milliseconds.
    fn beat_ms(streams: u32) -> u128 {
        let (start, gap) = (Instant::now(), Duration::from_millis(10));
        let mut schedule = Schedule { spacing: SPACING, last: start };
        let mut turns =
            BinaryHeap::from_iter((0..streams).map(|it| Reverse(start + gap * it / streams)));
        loop {
            let Reverse(now) = turns.pop().unwrap();
            let due = schedule.book(now).unwrap_or(now);
            if now >= start + 100 * gap {
                return (due - now).as_millis();
            }
            turns.push(Reverse(due.max(now + gap)));
        }
    }

    #[test]
    fn the_beat_grows_with_the_load_from_nothing_to_its_bound() {
        assert_eq!([1, 30, 80, 120, 5000].map(beat_ms), [0, 0, 20, 30, 40]);
    }
}
