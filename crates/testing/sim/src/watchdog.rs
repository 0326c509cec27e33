//! Ends a seed that will never end. It counts CPU time, since a busy machine makes any seed take long.

use std::{thread, time::Duration};

use rustix::time::{ClockId, clock_gettime};

/// Most seeds take a few seconds. One that computes for this long is in an endless loop.
const MOST_CPU_TIME: Duration = Duration::from_secs(300);
const LOOK_EVERY: Duration = Duration::from_secs(30);
/// A simulation never waits in real time, so one that gets less than this between looks is blocked.
const LEAST_PROGRESS: Duration = Duration::from_millis(10);

pub(crate) fn abort_if_hung() {
    let mut before = Duration::ZERO;
    loop {
        thread::sleep(LOOK_EVERY);
        let used = clock_gettime(ClockId::ProcessCPUTime);
        let used = Duration::try_from(used).expect("CPU time is not negative");
        if let Some(why) = why_hung(before, used) {
            eprintln!("no end after {used:?} of CPU time: {why}");
            std::process::abort();
        }
        before = used;
    }
}

fn why_hung(before: Duration, used: Duration) -> Option<&'static str> {
    if used >= MOST_CPU_TIME {
        return Some("it is in an endless loop");
    }
    (used - before < LEAST_PROGRESS).then_some("it is blocked")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_is_ended_if_it_loops_or_is_blocked_but_not_if_it_only_gets_few_turns() {
        let why =
            |before, used| why_hung(Duration::from_millis(before), Duration::from_millis(used));
        assert_eq!(why(290_000, 300_000), Some("it is in an endless loop"));
        assert_eq!(why(5_000, 5_001), Some("it is blocked"));
        assert_eq!(why(5_000, 5_500), None);
    }
}
