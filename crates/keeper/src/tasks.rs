//! Background work on hubs: at most one task for each, so that a dead hub holds up no other.

use std::collections::BTreeSet;

use meterline_protocol::HubId;
use tokio::task::JoinSet;

use crate::Error;

pub struct HubTasks {
    /// What the tasks do, for the log.
    what: &'static str,
    tasks: JoinSet<(HubId, Result<(), Error>)>,
    running: BTreeSet<HubId>,
    /// The hubs whose last task failed. A run of failures is logged once.
    failing: BTreeSet<HubId>,
}

impl HubTasks {
    pub fn new(what: &'static str) -> Self {
        Self { what, tasks: JoinSet::new(), running: BTreeSet::new(), failing: BTreeSet::new() }
    }

    /// Starts `task`, unless the hub's last one is still running.
    pub fn start(
        &mut self,
        hub: HubId,
        task: impl Future<Output = Result<(), Error>> + Send + 'static,
    ) {
        if self.running.insert(hub) {
            self.tasks.spawn(async move { (hub, task.await) });
        }
    }

    /// Collects the tasks that have ended. It logs their errors, and returns a failure of the store.
    pub fn collect(&mut self) -> Result<(), Error> {
        while let Some(ended) = self.tasks.try_join_next() {
            let Ok((hub, result)) = ended else { continue };
            self.running.remove(&hub);
            match result {
                Ok(()) => drop(self.failing.remove(&hub)),
                Err(error) if error.is_fatal() => return Err(error),
                Err(error) => {
                    if self.failing.insert(hub) {
                        tracing::warn!(%hub, %error, "cannot {} just now", self.what);
                    }
                }
            }
        }
        Ok(())
    }
}
