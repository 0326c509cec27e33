//! The replica's own threads, which all end together.

use std::io;

use meterline_host::{Host, Job, Priority};
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::JoinSet,
};

pub struct Threads {
    host: Host,
    /// Each thread holds a receiver for as long as it runs.
    stop: watch::Sender<()>,
}

impl Threads {
    pub fn new(host: Host) -> Self {
        Self { host, stop: watch::Sender::new(()) }
    }

    pub fn spawn(
        &self,
        name: &str,
        priority: Priority,
        job: impl Future<Output = ()> + Send + 'static,
    ) {
        let mut stop = self.stop.subscribe();
        self.host.spawn(name, priority, async move {
            tokio::select! {
                biased;
                _ = stop.changed() => {}
                () = job => {}
            }
        });
    }

    pub fn helper(&self, name: &str, priority: Priority) -> Helper {
        let (jobs, mut queue) = mpsc::unbounded_channel::<Job>();
        let mut stop = self.stop.subscribe();
        self.host.spawn(name, priority, async move {
            let mut running = JoinSet::new();
            loop {
                tokio::select! {
                    biased;
                    _ = stop.changed() => break,
                    Some(_) = running.join_next() => {}
                    Some(job) = queue.recv() => drop(running.spawn(job)),
                }
            }
            drop(queue);
            running.shutdown().await;
        });
        Helper { jobs }
    }

    /// Ends every thread at its next `await`, and waits for that.
    pub async fn join(self) {
        self.stop.send_replace(());
        self.stop.closed().await;
    }
}

/// A thread that uses the disk on behalf of those that must not block.
/// Its queue needs no bound of its own: each of its few callers waits for one job at a time.
#[derive(Clone)]
pub struct Helper {
    jobs: mpsc::UnboundedSender<Job>,
}

impl Helper {
    pub fn spawn(&self, job: impl Future<Output = ()> + Send + 'static) {
        let _ = self.jobs.send(Box::pin(job));
    }

    /// The job runs to its end even if the caller loses interest.
    pub async fn run<T: Send + 'static>(
        &self,
        job: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let (reply, result) = oneshot::channel();
        self.spawn(async move { drop(reply.send(job.await)) });
        result.await.map_err(|_| stopping())?
    }
}

/// What a call to another thread returns once that has ended.
pub fn stopping() -> io::Error {
    io::Error::new(io::ErrorKind::Interrupted, "the replica is stopping")
}

pub fn is_stopping(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::Interrupted
}
