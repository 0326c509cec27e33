//! Stores a root's leaves in the archive, on a background thread and at a steady pace (R13), and
//! removes what is no longer needed.
//!
//! The pairs that changed come packed from the sealer. Those of a provider whose turn it is are
//! read straight from its tree.

use std::{convert::Infallible, mem::take, sync::Arc, time::Duration};

use futures_util::future::try_join_all;
use meterline_archive::{self as archive, Archive};
use meterline_protocol::{
    Epoch, ProviderId, Root,
    archive::{PartName, Run, Summary, is_turn},
};
use tokio::time::{Instant, sleep_until};

use crate::{Hub, steward::when};

/// A part ends with the run that takes it to this size. Each is one write and one sync.
const PART: usize = 1 << 20;
/// Parts that are on their way at once, to hide a distant store's delay.
const PARTS_AT_ONCE: usize = 4;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Archive(#[from] archive::Error),
    #[error("this replica has moved on to a newer root")]
    Outdated,
}

/// Waits until this replica has computed `root` too, and stores what is under it.
pub async fn store(hub: Arc<Hub>, root: Root) -> Result<(), Error> {
    let mut newest = hub.roots.newest.subscribe();
    let reached = newest.wait_for(|at| at.as_ref().is_some_and(|at| at.root.epoch >= root.epoch));
    let computed = reached.await.expect("the hub holds the sender").clone();
    let computed = computed.filter(|computed| computed.root == root).ok_or(Error::Outdated)?;
    let began = Instant::now();
    let summary = Summary::new(root, &computed.trees.accounts, &computed.trees.providers);
    let changes = hub.roots.changes(root.epoch).ok_or(Error::Outdated)?;
    let complete = !can_build_on_last(&hub, &root).await?;

    let mut parts = Parts::new(&hub.archive, root.epoch, hub.config.tuning.archive_bytes_per_s);
    let mut changes = changes.iter().peekable();
    for &(id, _) in &summary.providers {
        let provider = ProviderId(id);
        let changed = changes.next_if(|run| run.provider == provider);
        if complete || is_turn(provider, root.epoch) {
            let all = hub.roots.pairs_of(root.epoch, provider).await;
            parts.add(all.ok_or(Error::Outdated)?).await?;
        } else if let Some(run) = changed {
            parts.add(run.clone()).await?;
        }
    }
    parts.flush().await?;
    let count = parts.names.len();
    hub.archive.put_root(&summary, parts.names, complete).await?;
    tracing::info!(epoch = %root.epoch, parts = count, took = ?began.elapsed(), "archived a root");
    Ok(())
}

/// Whoever stored the epoch before made sure of the one before that, and so on.
async fn can_build_on_last(hub: &Hub, root: &Root) -> Result<bool, Error> {
    let before @ Epoch(1..) = Epoch(root.epoch.0 - 1) else { return Ok(false) };
    match hub.archive.index(before).await {
        Ok(index) if index.root == root.previous => Ok(true),
        Err(error @ archive::Error::Store(_)) => Err(error.into()),
        _ => {
            tracing::error!(
                "the archive lacks epoch {before}, so a demand for its pairs would freeze the \
                 hub: give all replicas the same `archive`"
            );
            Ok(false)
        }
    }
}

/// Claims are cumulative, and demands and exits use no root before the newest final one. So older
/// ones are kept only for readers whose news is late.
pub async fn prune(hub: &Hub) -> Infallible {
    let (old_roots, mut oldest) = (hub.config.tuning.archive_old_roots, Epoch(0));
    loop {
        let moved = |claimable: Epoch| Some(Epoch(claimable.0.checked_sub(old_roots)?));
        oldest = when(hub, |head| moved(head.epochs.claimable).filter(|new| *new > oldest)).await;
        let archive = hub.archive.clone();
        if let Err(error) = hub.aside("pruner", async move { archive.prune(oldest).await }).await {
            tracing::warn!("the archive keeps growing: {error}");
        }
    }
}

/// Gathers runs into parts, and stores them.
struct Parts<'a> {
    archive: &'a Archive,
    epoch: Epoch,
    bytes_per_s: u64,
    /// When the next part may leave.
    due: Instant,
    /// Each with its size.
    waiting: Vec<(Vec<Run>, usize)>,
    names: Vec<PartName>,
}

impl<'a> Parts<'a> {
    fn new(archive: &'a Archive, epoch: Epoch, bytes_per_s: u64) -> Self {
        let (waiting, names) = Default::default();
        Self { archive, epoch, bytes_per_s, due: Instant::now(), waiting, names }
    }

    async fn add(&mut self, run: Run) -> Result<(), Error> {
        if self.waiting.last().is_none_or(|(_, size)| *size >= PART) {
            if self.waiting.len() == PARTS_AT_ONCE {
                self.flush().await?;
            }
            self.waiting.push(Default::default());
        }
        let (runs, size) = self.waiting.last_mut().expect("a part has room");
        *size += run.size();
        runs.push(run);
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), Error> {
        let (archive, epoch, mut puts) = (self.archive, self.epoch, Vec::new());
        for (runs, size) in take(&mut self.waiting) {
            // Time that a slow store took is not made up for with a burst.
            let leaves = self.due.max(Instant::now());
            self.due = leaves + Duration::from_secs_f64(size as f64 / self.bytes_per_s as f64);
            puts.push(async move {
                sleep_until(leaves).await;
                archive.put_part(epoch, &runs).await
            });
        }
        self.names.extend(try_join_all(puts).await?.into_iter().flatten());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use meterline_archive::{Memory, Store, Tree};
    use meterline_protocol::{Amount, HubId, LedgerId, PairLeaf};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn runs_leave_in_order_one_part_at_a_time_and_at_the_set_pace() {
        let (store, ledger, hub) = (Arc::new(Memory::default()), LedgerId([1; 8]), HubId(0));
        let (archive, began) = (Archive::new(store.clone(), ledger, hub), Instant::now());
        // Two bytes a pair, and four runs to a part.
        let pairs = || (0..PART as u32 / 8).map(|account| (account, PairLeaf { total: Amount(1) }));
        let runs =
            Vec::from_iter((0..37).map(|id| Run::pack(ProviderId(id), &Tree::new(), pairs())));
        let mut parts = Parts::new(&archive, Epoch(1), PART as u64);
        for run in &runs {
            parts.add(run.clone()).await.unwrap();
        }
        parts.flush().await.unwrap();
        assert_eq!((parts.names.len(), began.elapsed().as_secs()), (10, 9));
        let mut stored = Vec::new();
        for name in parts.names {
            let bytes = store.get(&name.path(ledger, hub, Epoch(1))).await.unwrap().unwrap();
            stored.extend(name.unpack(&bytes).unwrap());
        }
        assert!(stored == runs);
    }
}
