//! Brings back from the archive the trees of a root that this replica no longer holds, or never
//! did, because it has restarted since.
//!
//! Anyone may ask for any root, so one background thread does it, one root at a time.

use std::{collections::BTreeMap, sync::Arc};

use meterline_archive as archive;
use meterline_escrow::PublicTrees;
use meterline_protocol::{Epoch, hub::Denied};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::{Hub, sealer::Computed};

const WAITING: usize = 32;
/// Those nearest to the newest final root are kept, so that asking for others cannot push it out.
const KEPT: usize = 8;

pub type Request = (Epoch, oneshot::Sender<Option<Arc<Computed>>>);

pub struct Recall {
    requests: mpsc::Sender<Request>,
    kept: Mutex<BTreeMap<Epoch, Arc<Computed>>>,
}

impl Recall {
    pub fn new() -> (Self, mpsc::Receiver<Request>) {
        let (requests, queue) = mpsc::channel(WAITING);
        (Self { requests, kept: Mutex::default() }, queue)
    }
}

/// A root's trees, for a thread that must not compute at length.
pub async fn root(hub: &Hub, epoch: Epoch) -> Result<Arc<Computed>, Denied> {
    if let Some(computed) = held(hub, epoch) {
        return Ok(computed);
    }
    if !(Epoch(1)..=hub.view.head.borrow().epochs.posted).contains(&epoch) {
        return Err(Denied::NotHeld);
    }
    let (reply, found) = oneshot::channel();
    hub.recall.requests.try_send((epoch, reply)).map_err(|_| Denied::Again)?;
    found.await.map_err(|_| Denied::Again)?.ok_or(Denied::NotHeld)
}

pub async fn run(hub: Arc<Hub>, mut requests: mpsc::Receiver<Request>) {
    while let Some((epoch, reply)) = requests.recv().await {
        if !reply.is_closed() {
            let _ = reply.send(load(&hub, epoch).await.ok());
        }
    }
}

/// A posted root's trees, for a background thread.
pub async fn load(hub: &Hub, epoch: Epoch) -> Result<Arc<Computed>, archive::Error> {
    if let Some(computed) = held(hub, epoch) {
        return Ok(computed);
    }
    let summary = hub.archive.summary(epoch).await?;
    let (root, at_ms) = (summary.root, hub.host.system.unix_ms());
    let (accounts, providers) = summary.trees(&root)?;
    let computed = Arc::new(Computed { root, trees: PublicTrees { accounts, providers }, at_ms });
    // Freed after the lock is let go, since intake threads take it too.
    let claimable = hub.view.head.borrow().epochs.claimable;
    let _outdated = {
        let mut kept = hub.recall.kept.lock();
        kept.insert(epoch, computed.clone());
        let farthest = kept.keys().copied().max_by_key(|epoch| epoch.0.abs_diff(claimable.0));
        farthest.filter(|_| kept.len() > KEPT).and_then(|epoch| kept.remove(&epoch))
    };
    Ok(computed)
}

fn held(hub: &Hub, epoch: Epoch) -> Option<Arc<Computed>> {
    hub.roots.get(epoch).or_else(|| hub.recall.kept.lock().get(&epoch).cloned())
}
