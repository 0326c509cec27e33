//! A real thread's event loop.
//!
//! Waking a sleeping thread costs more than reading a voucher, checking it and answering it, and
//! the sender pays much of that. So a thread with thousands of sockets does what a network card
//! does with interrupts: while it has little work each event wakes it at once, and when it has more
//! it sleeps through them, and takes them all in its next round.

use std::{
    cell::Cell,
    io,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use crate::{Job, Priority};

/// Rounds begin this many times their own length apart, or a beat apart if that is less. So a thread
/// delays nothing until it takes a tenth of a core.
const SPACING: u32 = 10;
/// How many beats a quiet thread may run ahead of that.
const BURST: u32 = 8;
/// How many tasks a coalesced thread runs before it looks for more events, if it never runs out.
const TASKS_A_ROUND: u32 = 1024;
/// A shortage of descriptors or threads may strike all replicas at once, so a new thread waits it
/// out. After this long the process ends, since only that may free them.
const LONGEST_SHORTAGE: Duration = Duration::from_secs(600);
const SHORTAGE_RETRY: Duration = Duration::from_millis(100);

/// Runs `job` on this thread, which it has to itself.
pub fn run<T>(priority: Priority, job: impl Future<Output = T>) -> T {
    thread_local!(static WOKE_AT: Cell<Instant> = Cell::new(Instant::now()));
    crate::cores::settle(priority);
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    if let Priority::Coalesced(beat) = priority {
        let pace = Mutex::new(Pace { beat, paid_until: WOKE_AT.get() });
        let nap = move || {
            let mut pace = pace.lock().expect("only this thread has it");
            std::thread::sleep(pace.nap(WOKE_AT.get().elapsed(), Instant::now()));
        };
        runtime.event_interval(TASKS_A_ROUND).on_thread_park(nap);
        runtime.on_thread_unpark(|| WOKE_AT.set(Instant::now()));
    }
    runtime.enable_all();
    outlast_shortage("a few descriptors: raise ulimit -n", || runtime.build()).block_on(job)
}

/// Starts a thread that runs `job`. The caller waits for as long as the system refuses one.
pub(crate) fn spawn(name: &str, priority: Priority, job: Job) {
    // A start that fails drops its closure.
    let job = Arc::new(Mutex::new(Some(job)));
    outlast_shortage("room: raise ulimit -u or TasksMax, or free some memory", || {
        let job = job.clone();
        std::thread::Builder::new().name(name.into()).spawn(move || {
            let job = job.lock().expect("only this thread has it").take();
            run(priority, job.expect("only one thread starts"));
        })
    });
}

fn outlast_shortage<T>(need: &str, mut attempt: impl FnMut() -> io::Result<T>) -> T {
    let began = Instant::now();
    let mut result =
        attempt().inspect_err(|error| tracing::warn!(%error, "a new thread waits for {need}"));
    while result.is_err() && began.elapsed() < LONGEST_SHORTAGE {
        std::thread::sleep(SHORTAGE_RETRY);
        result = attempt();
    }
    result.unwrap_or_else(|error| panic!("a thread needs {need}: {error}"))
}

/// A leaky bucket of rounds.
struct Pace {
    beat: Duration,
    paid_until: Instant,
}

impl Pace {
    /// How long to sleep before waiting for events, after a round of so much `work`.
    fn nap(&mut self, work: Duration, now: Instant) -> Duration {
        self.paid_until = self.paid_until.max(now) + self.beat.min(work * SPACING);
        (self.paid_until - now).saturating_sub(self.beat * BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_thread_never_naps_and_a_busy_one_keeps_the_beat() {
        for (case, idle_us, work_us, nap_us) in [
            ("a round of several beats", 0, 5000, 0),
            ("a round of one beat", 0, 1000, 0),
            ("a shorter one", 0, 300, 700),
            ("a very short one", 0, 30, 270),
            ("under a tenth of a core", 300, 30, 0),
        ] {
            let [idle, work, expected] = [idle_us, work_us, nap_us].map(Duration::from_micros);
            let (mut now, mut nap) = (Instant::now(), Duration::ZERO);
            let mut pace = Pace { beat: Duration::from_millis(1), paid_until: now };
            for round in 0..100 {
                now += nap + idle + work;
                nap = pace.nap(work, now);
                assert!(round >= BURST || nap.is_zero(), "{case}");
            }
            assert_eq!(nap, expected, "{case}");
        }
    }
}
