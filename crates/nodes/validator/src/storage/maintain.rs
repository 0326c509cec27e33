//! Keeps a hub's part of the store whole and bounded: it scrubs, repairs, compacts and deletes.
//!
//! A new checkpoint is written once the changes since the last one are larger than it. Those
//! changes are kept until the checkpoint after that. So a peer that has just been sent a whole root
//! can still fetch what has changed since, and the store stays within a few checkpoints' size.

use std::{io, sync::Arc, time::Duration};

use meterline_protocol::Epoch;
use meterline_validator_core::Snapshot;
use tokio::time::{Instant, timeout};

use super::{Storage, format::PartName};
use crate::hub::ServedHub;

/// Maintenance runs after each new root, and at least this often.
const INTERVAL: Duration = Duration::from_secs(5);
/// The pause after a failed compaction doubles up to this. One that does not fit takes the room
/// that roots need, for as long as it runs.
const LONGEST_BACKOFF: Duration = Duration::from_secs(600);

impl Storage {
    /// It never returns.
    pub async fn maintain(&self, hub: &ServedHub) {
        let mut last_scrubbed = None;
        let mut backoff = INTERVAL;
        let mut compact_from = Instant::now();
        loop {
            let epoch = hub.state.borrow().held().epoch();
            // Otherwise every record would be taken for damaged, one after another.
            if !self.has_failed_a_read() {
                last_scrubbed = self.scrub_next(last_scrubbed).await;
            }
            if let Ok(held) = self.report(self.repair_and_sweep(hub)).await
                && Instant::now() >= compact_from
            {
                if let Err(error) = self.compact(&held).await {
                    tracing::warn!(
                        "cannot compact hub {}, and will wait {backoff:?}: {error}",
                        self.hub
                    );
                    compact_from = Instant::now() + backoff;
                    backoff = LONGEST_BACKOFF.min(2 * backoff);
                    // The next round deletes the parts that it wrote.
                    continue;
                }
                backoff = INTERVAL;
            }
            let _ = timeout(INTERVAL, hub.wait_until(|state| state.held().epoch() > epoch)).await;
        }
    }

    /// Reads back the part that follows `last`, so that damage is found while memory can repair it.
    async fn scrub_next(&self, last: Option<PartName>) -> Option<PartName> {
        let next = {
            let catalog = self.catalog.lock();
            let parts = || catalog.names().flat_map(|record| catalog.parts(record));
            parts().find(|part| Some(*part) > last).or_else(|| parts().next())?
        };
        let _ = self.read(&next).await;
        Some(next)
    }

    /// Writes again whatever the store has lost, and then deletes the objects that it no longer
    /// needs. Returns the root held, which the store now has.
    async fn repair_and_sweep(&self, hub: &ServedHub) -> io::Result<Arc<Snapshot>> {
        let _writing = self.writing.lock().await;
        let (held, signed) = {
            let state = hub.state.borrow();
            (state.held().clone(), state.signed().and_then(|signed| signed.leaves.clone()))
        };
        let mut names = self.refresh(hub).await?;
        let repair = async {
            if self.has_failed_a_read() {
                self.probe().await?;
            }
            self.ensure(&held, &Arc::default()).await?;
            let Some(signed) = signed else { return Ok(()) };
            self.ensure(&signed, &held).await
        };
        let repaired = repair.await;
        // The sweep follows a failed write too, since it may free the room that the write lacked.
        // A peer's refill may have found a record unreadable meanwhile. Nothing may be deleted until
        // the next round has replaced that record.
        if self.chain_to(&held).is_some() {
            names.retain(|name| self.is_garbage(name, held.epoch()));
            for name in names {
                self.remove(&name).await?;
            }
        }
        repaired.map(|()| held)
    }

    /// An object of a later epoch is never garbage. It may be the note of a signature, or the only
    /// copy of leaves that could not be read at the start.
    fn is_garbage(&self, name: &str, held: Epoch) -> bool {
        PartName::parse(&self.prefix, name).is_none_or(|part| {
            part.record.epoch <= held && !self.catalog.lock().contains(&part.record)
        })
    }

    async fn compact(&self, held: &Arc<Snapshot>) -> io::Result<()> {
        let Some(chain) = self.chain_to(held) else { return Ok(()) };
        let Some(outgrown) = self.catalog.lock().outgrown_checkpoint(&chain) else { return Ok(()) };
        // Offers must not wait for this. It is safe without the lock, since only this task sweeps.
        let (checkpoint, parts, bytes) = self.write(held, Arc::default()).await?;
        let _writing = self.writing.lock().await;
        let mut catalog = self.catalog.lock();
        catalog.insert(checkpoint, parts, bytes);
        catalog.retain(|record| record.epoch > outgrown);
        Ok(())
    }
}
