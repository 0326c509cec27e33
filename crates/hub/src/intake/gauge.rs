//! Tells whether a thread is keeping up. No socket, and the time is handed in.
//!
//! As in CoDel, a burst is no strain: only a queue that stands. Distance is not lateness: only the
//! wait beyond the log's quickest counts. And a log is often late for its own reasons, such as a
//! slow sync, so payers are blamed for that only while their surge is large enough to matter.

use std::{mem::take, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::ration::Strain;

/// A batch is late if it takes this much longer than the quickest.
const SLACK: Duration = Duration::from_millis(4);
/// Lateness is a strain once most batches were late in this many ticks in a row.
const LATE_TICKS: u32 = 3;
/// The quickest is forgotten at this pace a tick, since a new leader may be further away.
const FORGETTING: Duration = Duration::from_micros(20);
/// A queue stands once this many batches in a row had no room for some sender without a backlog.
const CRAMPED: u32 = 64;
/// While a surge makes the log late, backlogs fill a thread's part of it only this far.
const SPARE: usize = 512;
/// A replica's payers may surge by this many vouchers a second, together, and not be blamed.
const HARMLESS: u64 = 80_000;
/// A log that answers nothing for this long has stalled. What piled up meanwhile is nobody's
/// fault, so no strain counts for four times as long.
const STALL: Duration = Duration::from_millis(100);
/// A stall this long is a failover. Fewer replicas are left to clear what piled up, and to ration
/// them meanwhile would keep the heaviest payers out for longer than the failover did.
const FAILOVER: Duration = Duration::from_millis(500);
const RECOVERING: Duration = Duration::from_secs(10);
/// Nobody's usual rate is known at first.
const STARTING: Duration = Duration::from_secs(5);

/// A leaky bucket that all of a replica's threads pour their payers' surges into.
#[derive(Default)]
pub struct Surge {
    empty_at: Mutex<Option<Instant>>,
}

impl Surge {
    /// Whether it holds more than a harmless surge could pile up without a stall.
    fn overflows(&self, vouchers: u64, now: Instant) -> bool {
        let mut empty_at = self.empty_at.lock();
        let level = empty_at.map_or(Duration::ZERO, |at| at - now)
            + Duration::from_micros(vouchers * 1_000_000 / HARMLESS);
        *empty_at = Some(now + level.min(2 * STALL));
        level > STALL
    }
}

pub struct Gauge {
    surge: Arc<Surge>,
    is_surging: bool,
    /// Submissions that have left the desk and have no answer yet.
    in_flight: usize,
    cramped: u32,
    quickest: Duration,
    /// Of the newest batch that was answered.
    took: Duration,
    answered: Instant,
    excused_until: Instant,
    /// Submissions answered in this tick, and how many of them late.
    logged: usize,
    late: usize,
    late_ticks: u32,
}

impl Gauge {
    pub fn new(surge: Arc<Surge>, now: Instant) -> Self {
        Self {
            surge,
            is_surging: false,
            in_flight: 0,
            cramped: 0,
            quickest: Duration::MAX,
            took: Duration::ZERO,
            answered: now,
            excused_until: now + STARTING,
            logged: 0,
            late: 0,
            late_ticks: 0,
        }
    }

    pub fn gathered(&mut self, submissions: usize, had_room: bool) {
        self.in_flight += submissions;
        self.cramped = if had_room { 0 } else { CRAMPED.min(self.cramped + 1) };
    }

    pub fn answered(&mut self, submissions: usize, began: Instant, now: Instant) {
        let silence = now - began.max(self.answered);
        if silence >= STALL {
            let excused = if silence >= FAILOVER { RECOVERING } else { 4 * silence };
            self.excused_until = self.excused_until.max(now + excused);
        }
        (self.took, self.answered) = (now - began, now);
        self.quickest = self.quickest.min(self.took);
        self.in_flight -= submissions;
        self.logged += submissions;
        self.late += if self.is_late() { submissions } else { 0 };
    }

    /// Whether senders with a backlog may have more than a turn in each batch.
    pub fn has_spare(&self) -> bool {
        !(self.is_surging && self.is_late()) || self.in_flight < SPARE
    }

    pub fn is_excused(&self, now: Instant) -> bool {
        now < self.excused_until
    }

    /// Ends a tick, in which this thread's payers surged by so many vouchers.
    pub fn strain(&mut self, surge: u64, now: Instant) -> Strain {
        let is_late = take(&mut self.late) > take(&mut self.logged) / 2;
        self.late_ticks = if is_late { LATE_TICKS.min(self.late_ticks + 1) } else { 0 };
        let stands = self.cramped >= CRAMPED;
        self.cramped %= CRAMPED;
        self.quickest = self.quickest.saturating_add(FORGETTING);
        self.is_surging = !self.is_excused(now) && self.surge.overflows(surge, now);
        match () {
            () if stands && !self.is_excused(now) => Strain::Full,
            () if self.late_ticks == LATE_TICKS && self.is_surging => Strain::Late,
            () => Strain::None,
        }
    }

    fn is_late(&self) -> bool {
        self.took.saturating_sub(self.quickest) > SLACK
    }
}

#[cfg(test)]
mod tests {
    use super::{super::ration::TICK, *};

    /// Five batches a tick, which each take `usual_ms` for 6 s, and then `then_ms` for 0.4 s.
    #[derive(Clone, Copy)]
    struct Scene {
        usual_ms: u64,
        stall_ms: u64,
        then_ms: u64,
        surge_per_s: u64,
        had_room: bool,
    }

    /// The worst strain in the last part, and whether a backlog then had what was spare.
    fn judge(scene: Scene) -> (Strain, bool) {
        let (mut now, ms) = (Instant::now() + Duration::from_secs(1), Duration::from_millis);
        let (mut gauge, mut worst) = (Gauge::new(Arc::default(), now), Strain::None);
        gauge.gathered(SPARE, true);
        for tick in 0..320 {
            let is_usual = tick < 300;
            if tick == 300 {
                now += ms(scene.stall_ms);
                gauge.answered(0, now - ms(scene.stall_ms + scene.usual_ms), now);
            }
            for _ in 0..5 {
                now += TICK / 5;
                gauge.gathered(256, is_usual || scene.had_room);
                let took = if is_usual { scene.usual_ms } else { scene.then_ms };
                gauge.answered(256, now - ms(took), now);
            }
            worst = worst.max(gauge.strain(if is_usual { 0 } else { scene.surge_per_s / 50 }, now));
        }
        (worst, gauge.has_spare())
    }

    #[test]
    fn a_stall_excuses_what_piled_up_and_a_failover_far_more() {
        for (stall_ms, excused_ms) in [(90, 0), (200, 800), (700, 10_000), (30_000, 10_000)] {
            let (start, ms) = (Instant::now(), Duration::from_millis);
            let (mut gauge, began) = (Gauge::new(Arc::default(), start), start + STARTING);
            gauge.answered(0, began, began + ms(stall_ms));
            let end = (0..).find(|after| !gauge.is_excused(began + ms(stall_ms + after)));
            assert_eq!(end, Some(excused_ms), "{stall_ms}");
        }
    }

    #[test]
    fn what_counts_as_a_strain() {
        let flood =
            Scene { usual_ms: 2, stall_ms: 0, then_ms: 12, surge_per_s: 300_000, had_room: true };
        for (name, scene, expected) in [
            ("a flood that makes the log late", flood, (Strain::Late, false)),
            ("a flood that does not", Scene { then_ms: 4, ..flood }, (Strain::None, true)),
            (
                "a distant leader",
                Scene { usual_ms: 80, then_ms: 82, ..flood },
                (Strain::None, true),
            ),
            (
                "a new whale, and a slow disk",
                Scene { surge_per_s: 60_000, ..flood },
                (Strain::None, true),
            ),
            (
                "a queue that stands",
                Scene { surge_per_s: 0, had_room: false, ..flood },
                (Strain::Full, true),
            ),
            (
                "catching up",
                Scene { stall_ms: 300, had_room: false, ..flood },
                (Strain::None, true),
            ),
        ] {
            assert_eq!(judge(scene), expected, "{name}");
        }
    }
}
