//! A real thread's event loop.
//!
//! Waking a sleeping thread costs more than reading a voucher, checking it and answering it, and
//! the sender pays much of that. So a thread with thousands of sockets does what a network card
//! does with interrupts: while events are rare each wakes it at once, and when they are frequent
//! it sleeps through them, and takes them all on the next beat.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use crate::Priority;

/// How many wake-ups in quick succession a quiet thread is allowed.
const BURST: u32 = 8;
/// How many tasks a coalesced thread runs before it looks for more events, if it never runs out.
const TASKS_A_ROUND: u32 = 1024;

/// Runs `job` on this thread, which it has to itself.
pub fn run<T>(priority: Priority, job: impl Future<Output = T>) -> T {
    crate::cores::settle(priority);
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    if let Priority::Coalesced(beat) = priority {
        let pace = Mutex::new(Pace { beat, paid_until: Instant::now() });
        let nap = move || pace.lock().expect("only this thread has it").nap(Instant::now());
        runtime.event_interval(TASKS_A_ROUND).on_thread_park(move || std::thread::sleep(nap()));
    }
    let runtime = runtime.enable_all().build();
    runtime.expect("a thread needs a few descriptors: raise ulimit -n").block_on(job)
}

/// A leaky bucket of wake-ups.
struct Pace {
    beat: Duration,
    paid_until: Instant,
}

impl Pace {
    /// How long to sleep before waiting for events.
    fn nap(&mut self, now: Instant) -> Duration {
        self.paid_until = self.paid_until.max(now) + self.beat;
        (self.paid_until - now).saturating_sub(self.beat * BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_thread_never_naps_and_a_busy_one_keeps_the_beat() {
        for (work_us, nap_us) in [(5000, 0), (1000, 0), (300, 700), (0, 1000)] {
            let (mut now, mut nap) = (Instant::now(), Duration::ZERO);
            let mut pace = Pace { beat: Duration::from_millis(1), paid_until: now };
            for round in 0..100 {
                now += nap + Duration::from_micros(work_us);
                nap = pace.nap(now);
                assert!(round >= BURST || nap.is_zero());
            }
            assert_eq!(nap, Duration::from_micros(nap_us));
        }
    }
}
