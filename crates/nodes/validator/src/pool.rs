//! Threads that serve one queue of jobs for each hub, round robin, so that no hub starves another.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use meterline_host::{Host, Job, Priority};
use meterline_protocol::{
    HubId, Root,
    validator::{FalseRoot, Leaves},
};
use meterline_validator_core::{Export, Snapshot, TreeBuilder};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

/// The threads end when this is dropped. Callers bound how many jobs they have queued.
pub(crate) struct Pool {
    shared: Arc<Shared>,
    threads: usize,
}

struct Shared {
    queues: Mutex<Queues>,
    /// Has one permit for each queued job.
    queued: Semaphore,
}

#[derive(Default)]
struct Queues {
    jobs: BTreeMap<HubId, VecDeque<Job>>,
    /// The hubs that have jobs, in the order of their turns.
    turns: VecDeque<HubId>,
}

impl Pool {
    pub fn start(host: &Host, name: &str, threads: usize) -> Self {
        let shared = Arc::new(Shared { queues: Mutex::default(), queued: Semaphore::new(0) });
        for _ in 0..threads {
            let shared = shared.clone();
            host.spawn(name, Priority::Normal, async move {
                while let Ok(permit) = shared.queued.acquire().await {
                    permit.forget();
                    let job = shared.queues.lock().pop();
                    job.expect("each permit has its job").await;
                }
            });
        }
        Self { shared, threads }
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    /// Queues `job` at once, and returns its result. If the result is dropped before the job has
    /// started, the job is skipped.
    pub fn run<T, F>(&self, hub: HubId, job: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let (sender, result) = oneshot::channel();
        let job = Box::pin(async move {
            if !sender.is_closed() {
                let _ = sender.send(job.await);
            }
        });
        self.shared.queues.lock().push(hub, job);
        self.shared.queued.add_permits(1);
        async move {
            match result.await {
                Ok(result) => result,
                // The pool is gone, so the validator is stopping, and this task with it.
                Err(_) => std::future::pending().await,
            }
        }
    }

    /// Hashes the builder's waiting pairs on all threads.
    pub async fn hash(&self, hub: HubId, builder: &mut TreeBuilder) -> Result<(), FalseRoot> {
        let jobs = builder.jobs().into_iter();
        let results: Vec<_> = jobs.map(|job| self.run(hub, async move { job.run() })).collect();
        for hashed in results {
            builder.restore(hashed.await?)?;
        }
        Ok(())
    }

    /// Hashes all that the builder has been given, which must yield `root`.
    pub async fn finish(
        &self,
        hub: HubId,
        mut builder: TreeBuilder,
        root: Root,
    ) -> Result<Arc<Snapshot>, FalseRoot> {
        self.hash(hub, &mut builder).await?;
        self.run(hub, async move { builder.finish(root).map(Arc::new) }).await
    }

    /// Lists the next batch of each share on the threads, and removes the shares that are done.
    pub async fn next_batch(&self, hub: HubId, shares: &mut Vec<Export>) -> Vec<Leaves> {
        let list = |mut share: Export| self.run(hub, async move { (share.next_batch(), share) });
        let results: Vec<_> = shares.drain(..).map(list).collect();
        let mut leaves = Vec::new();
        for listed in results {
            let (frames, share) = listed.await;
            leaves.extend(frames);
            if !share.is_done() {
                shares.push(share);
            }
        }
        leaves
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.queued.close();
    }
}

impl Queues {
    fn push(&mut self, hub: HubId, job: Job) {
        let queue = self.jobs.entry(hub).or_default();
        if queue.is_empty() {
            self.turns.push_back(hub);
        }
        queue.push_back(job);
    }

    fn pop(&mut self) -> Option<Job> {
        let hub = self.turns.pop_front()?;
        let queue = self.jobs.get_mut(&hub)?;
        let job = queue.pop_front();
        if !queue.is_empty() {
            self.turns.push_back(hub);
        }
        job
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_hub_with_a_long_queue_delays_another_by_one_job() {
        let order = Arc::new(Mutex::new(Vec::new()));
        let mut queues = Queues::default();
        for hub in [0, 0, 0, 0, 1, 2, 1] {
            let order = order.clone();
            queues.push(HubId(hub), Box::pin(async move { order.lock().push(hub) }));
        }
        while let Some(job) = queues.pop() {
            job.now_or_never();
        }
        assert_eq!(*order.lock(), [0, 1, 2, 0, 1, 0, 0]);
    }
}
