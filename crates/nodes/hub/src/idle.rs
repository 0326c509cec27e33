//! Long computations in the time that no other thread wants.
//!
//! A thread of low priority still makes its core look busy, so the threads that receipts wait for
//! are queued behind it and behind each other. An idle thread does not. But it may get no time at
//! all, and it cannot be given a higher priority later. So its jobs must be repeatable and take no
//! lock, and their owner repeats those that are late.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use meterline_escrow::Sealed;
use meterline_host::Priority;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, timeout_at},
};

use crate::Hub;

/// A seal's work waits for idle time for this long, or for a quarter of the epoch if that is less.
const PATIENCE: Duration = Duration::from_secs(2);
/// Fewer changed pairs than this take a few milliseconds.
const SMALL_SEAL: usize = 10_000;
/// More than this would be late even on idle cores.
pub const LARGE_SEAL: usize = 4_000_000;
/// This bounds what a thread that gets no time keeps alive.
const JOBS_WAITING: usize = 8;

type Job = Box<dyn FnOnce() + Send>;

/// Whether the work on this seal is for idle threads.
pub fn suits(hub: &Hub, sealed: &Sealed) -> bool {
    (hub.host.system.threshold(SMALL_SEAL)..LARGE_SEAL).contains(&(sealed.pair_count() as usize))
}

/// Until when the work on a seal that has just been made may be left to them.
pub fn deadline(hub: &Hub, sealed: &Sealed) -> Instant {
    match suits(hub, sealed) {
        true => Instant::now() + PATIENCE.min(Duration::from_millis(hub.config.epoch_ms) / 4),
        false => Instant::now(),
    }
}

pub struct IdleThreads(Vec<mpsc::Sender<Job>>);

impl IdleThreads {
    pub fn start(hub: &Hub, count: usize) -> Self {
        let start = |_| {
            let (queue, mut jobs) = mpsc::channel::<Job>(JOBS_WAITING);
            hub.host.spawn("idle", Priority::Idle, async move {
                while let Some(job) = jobs.recv().await {
                    job();
                }
            });
            queue
        };
        Self((0..count).map(start).collect())
    }

    /// The results of `job` for each number below `parts`. The caller's thread computes those that
    /// are missing at the `deadline`.
    pub async fn map<T: Send + 'static>(
        &self,
        parts: usize,
        deadline: Instant,
        job: impl Fn(usize) -> T + Send + Sync + 'static,
    ) -> Vec<T> {
        if Instant::now() >= deadline {
            return (0..parts).map(job).collect();
        }
        let job = Arc::new(job);
        let lend = |part: usize| {
            let (job, (reply, result)) = (job.clone(), oneshot::channel());
            let _ = self.0[part % self.0.len()].try_send(Box::new(move || {
                if !reply.is_closed() {
                    let _ = reply.send(job(part));
                }
            }));
            result
        };
        let mut lent = VecDeque::from_iter((0..parts).map(lend));
        let mut results = Vec::with_capacity(parts);
        while let Some(next) = lent.front_mut()
            && let Ok(result) = timeout_at(deadline, next).await
        {
            results.push(result.unwrap_or_else(|_| job(results.len())));
            lent.pop_front();
        }
        // The idle threads go on from the front, so this begins at the back.
        let first_late = results.len();
        while let Some(mut last) = lent.pop_back() {
            last.close();
            let result = last.try_recv().unwrap_or_else(|_| job(first_late + lent.len()));
            results.insert(first_late, result);
        }
        results
    }

    /// As [`Self::map`], with one part.
    pub async fn run<T: Send + 'static>(
        &self,
        deadline: Instant,
        job: impl Fn() -> T + Send + Sync + 'static,
    ) -> T {
        self.map(1, deadline, move |_| job()).await.remove(0)
    }

    /// Drops `value` in idle time, or at once if too much is waiting for that.
    pub fn free(&self, value: impl Send + 'static) {
        let _ = self.0[0].try_send(Box::new(move || drop(value)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestHub;

    #[tokio::test]
    async fn parts_that_are_in_time_are_computed_by_idle_threads() {
        let (test, _seals) = TestHub::new().await;
        let deadline = Instant::now() + Duration::from_secs(3600);
        let job = |part| (part, std::thread::current().name() == Some("idle"));
        let results = IdleThreads::start(&test.hub, 2).map(3, deadline, job).await;
        assert_eq!(results, [(0, true), (1, true), (2, true)]);
    }

    #[tokio::test]
    async fn a_thread_that_gets_no_more_time_holds_nothing_up() {
        let (queue, mut jobs) = mpsc::channel::<Job>(JOBS_WAITING);
        let idle = IdleThreads(vec![queue]);
        // The last rounds find the queue full.
        for _ in 0..JOBS_WAITING {
            let deadline = Instant::now() + Duration::from_millis(20);
            let do_one = async { jobs.try_recv().map(|job| job()) };
            let (results, _) = tokio::join!(biased; idle.map(4, deadline, |part| part), do_one);
            assert_eq!(results, [0, 1, 2, 3]);
        }
    }
}
