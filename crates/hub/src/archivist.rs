//! Stores a root's leaves in the archive, on a background thread and at a steady pace (R13).
//!
//! Usually that is the pairs that the epoch changed. Now and then it is every pair, read straight
//! from the trees, so that a reader's walk back has an end.

use std::{mem::take, sync::Arc, time::Duration};

use futures_util::future::try_join_all;
use meterline_archive::{self as archive, Archive};
use meterline_escrow::Sealed;
use meterline_protocol::{
    Epoch, ProviderId, Root,
    archive::{PairRow, PartName, Summary},
};
use tokio::time::{Instant, sleep_until};

use crate::Hub;

/// A part is then 1 MiB, which is all that a reader of one provider's pairs usually needs.
const ROWS_IN_A_PART: usize = 1 << 16;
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
    let trees = &computed.trees;

    let mut parts = Parts::new(&hub.archive, hub.config.tuning.archive_bytes_per_s);
    let since = match changes(&hub, &root).await? {
        Some(sealed) => {
            let row = |((provider, account), total)| PairRow { provider, account, total };
            let mut rows: Vec<PairRow> = sealed.pairs.iter().map(row).collect();
            rows.sort_unstable_by_key(|row| (row.provider, row.account));
            parts.add(&rows).await?;
            Epoch(root.epoch.0 - 1)
        }
        None => {
            let providers = Vec::from_iter(trees.providers.iter().map(|(id, _)| ProviderId(id)));
            for provider in providers {
                let rows = hub.roots.pairs_of(root.epoch, provider).await;
                parts.add(&rows.ok_or(Error::Outdated)?).await?;
            }
            Epoch(0)
        }
    };
    parts.flush().await?;
    let accounts = trees.accounts.iter().map(|(index, leaf)| (index, *leaf)).collect();
    let providers = trees.providers.iter().map(|(id, leaf)| (id, *leaf)).collect();
    let summary = Summary { root, accounts, providers, since, parts: parts.names };
    Ok(hub.archive.put_summary(&summary).await?)
}

/// What the root's epoch changed, if storing that is enough.
async fn changes(hub: &Hub, root: &Root) -> Result<Option<Arc<Sealed>>, Error> {
    let before = Epoch(root.epoch.0 - 1);
    let enough = !before.0.is_multiple_of(hub.config.tuning.archive_all_every);
    let Some(sealed) = hub.roots.changes(root.epoch).filter(|_| enough) else { return Ok(None) };
    match hub.archive.summary(before).await {
        Ok(summary) if summary.root.id() == root.previous => Ok(Some(sealed)),
        Err(error @ archive::Error::Store(_)) => Err(error.into()),
        _ => {
            tracing::error!(
                "the archive lacks epoch {before}, so a demand for its pairs would freeze the \
                 hub: give all replicas the same `archive`"
            );
            Ok(None)
        }
    }
}

/// Cuts sorted rows into parts, and stores them.
struct Parts<'a> {
    archive: &'a Archive,
    bytes_per_s: u64,
    /// When the next part may leave.
    due: Instant,
    rows: Vec<PairRow>,
    names: Vec<PartName>,
}

impl<'a> Parts<'a> {
    fn new(archive: &'a Archive, bytes_per_s: u64) -> Self {
        Self { archive, bytes_per_s, due: Instant::now(), rows: Vec::new(), names: Vec::new() }
    }

    async fn add(&mut self, mut rows: &[PairRow]) -> Result<(), Error> {
        const FULL: usize = ROWS_IN_A_PART * PARTS_AT_ONCE;
        while let Some(more) = rows.split_off(..FULL - self.rows.len()) {
            self.rows.extend(more);
            self.flush().await?;
        }
        self.rows.extend(rows);
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), Error> {
        let (archive, rows) = (self.archive, take(&mut self.rows));
        let mut puts = Vec::new();
        for part in rows.chunks(ROWS_IN_A_PART) {
            // Time that a slow store took is not made up for with a burst.
            let leaves = self.due.max(Instant::now());
            let seconds = size_of_val(part) as f64 / self.bytes_per_s as f64;
            self.due = leaves + Duration::from_secs_f64(seconds);
            puts.push(async move {
                sleep_until(leaves).await;
                archive.put_part(part).await
            });
        }
        self.names.extend(try_join_all(puts).await?.into_iter().flatten());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use meterline_archive::{Memory, Store};
    use meterline_protocol::{AccountIndex, Amount, HubId, LedgerId};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn rows_leave_in_order_one_part_at_a_time_and_at_the_set_pace() {
        let (store, ledger, hub) = (Arc::new(Memory::default()), LedgerId([1; 8]), HubId(0));
        let (archive, began) = (Archive::new(store.clone(), ledger, hub), Instant::now());
        let row = |n: u32| PairRow {
            provider: ProviderId(n / 1000),
            account: AccountIndex(n % 1000),
            total: Amount(n.into()),
        };
        let rows = Vec::from_iter((0..9 * ROWS_IN_A_PART as u32 + 1).map(row));
        let mut parts = Parts::new(&archive, 1 << 20);
        for run in [&rows[..7], &rows[7..7], &rows[7..580_000], &rows[580_000..]] {
            parts.add(run).await.unwrap();
        }
        parts.flush().await.unwrap();
        assert_eq!((parts.names.len(), began.elapsed().as_secs()), (10, 9));
        let mut stored = Vec::new();
        for name in parts.names {
            let bytes = store.get(&name.path(ledger, hub)).await.unwrap().unwrap();
            stored.extend(name.unpack(&bytes).unwrap());
        }
        assert!(stored == rows);
    }
}
