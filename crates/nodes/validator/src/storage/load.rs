//! Rebuilds a hub's leaves from the store at a start. Whatever is loaded is checked against the
//! ledger, so a damaged or forged store can cost time but never yields a wrong leaf.

use std::{
    collections::BTreeSet,
    io, mem,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use meterline_protocol::Epoch;
use meterline_validator_core::{Signed, Snapshot};

use super::{
    Storage,
    catalog::Catalog,
    format::{Part, PartName, RecordName},
};
use crate::{hub::ServedHub, ledger::retry};

/// How often a read is tried before its object counts as lost.
const READ_ATTEMPTS: u32 = 3;
const READ_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The pause before a store that could not be read is tried again.
const RELOAD_INTERVAL: Duration = Duration::from_secs(5);

/// Puts back the earlier catalog if a reload gains nothing, or a refill overtakes it. The listed
/// one would vouch for records that cannot be read, and so keep them from being written again.
struct Undo<'a> {
    storage: &'a Storage,
    earlier: Option<Catalog>,
}

impl Drop for Undo<'_> {
    fn drop(&mut self) {
        if let Some(earlier) = self.earlier.take() {
            *self.storage.catalog.lock() = earlier;
        }
    }
}

impl Storage {
    /// Restores the hub's state from the store. The hub's feed must be up to date, and stand still.
    pub async fn load(&self, hub: &ServedHub, was_listed_at_start: bool) {
        let listed = self.parse_all(&retry("list the store", || self.list()).await);
        *self.catalog.lock() = Catalog::of(&listed);
        self.forget_abandoned(hub);
        let held = self.load_newest(hub).await;
        let signed = self.load_signed(hub, &listed, &held).await;

        let newest = hub.state.borrow().status().newest;
        tracing::info!("loaded epoch {} of hub {}; the ledger has {newest}", held.epoch(), hub.id);
        hub.update(|state| state.restore(held, signed, was_listed_at_start));
    }

    /// Loads the store again for as long as the newest root is missing and the store may have it.
    /// Its fault may pass, and nobody else may have a copy.
    ///
    /// It also loads what a start passed over, because its view of the ledger was behind its store.
    pub async fn keep_reloading(&self, hub: &ServedHub) {
        let stored = self.catalog.lock().names().map(|it| it.epoch).max().unwrap_or_default();
        let mut tried = hub.state.borrow().held().epoch();
        self.reload_while_unread(hub).await;
        while tried < stored {
            hub.wait_until(|state| state.status().newest > tried).await;
            tried = hub.state.borrow().status().newest;
            self.reload_unless_refilled(hub).await;
            self.reload_while_unread(hub).await;
        }
    }

    async fn reload_unless_refilled(&self, hub: &ServedHub) {
        tokio::select! {
            biased;
            () = hub.wait_until(|state| !state.needs_refill()) => {}
            () = self.reload(hub) => {}
        }
    }

    async fn reload_while_unread(&self, hub: &ServedHub) {
        while self.has_unread() && hub.state.borrow().needs_refill() {
            self.reload_unless_refilled(hub).await;
        }
        self.has_unread.store(false, Relaxed);
    }

    async fn reload(&self, hub: &ServedHub) {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let _writing = self.writing.lock().await;
        let Ok(names) = self.list().await else { return };
        let listed = Catalog::of(&self.parse_all(&names));
        let earlier = mem::replace(&mut *self.catalog.lock(), listed);
        let mut undo = Undo { storage: self, earlier: Some(earlier) };
        self.forget_abandoned(hub);
        let held = self.load_newest(hub).await;
        if held.epoch() > hub.state.borrow().held().epoch() {
            tracing::info!("loaded epoch {} of hub {} after all", held.epoch(), hub.id);
            undo.earlier = None;
            hub.update(|state| state.adopt(held));
        }
    }

    /// The newest root on the ledger that the store's intact records add up to.
    async fn load_newest(&self, hub: &ServedHub) -> Arc<Snapshot> {
        while let Some(chain) = self.newest_chain(hub) {
            match self.replay(hub, &Snapshot::default(), &chain).await {
                Ok(snapshot) => return snapshot,
                Err(bad) => self.catalog.lock().retain(|record| *record != bad),
            }
        }
        Arc::default()
    }

    fn newest_chain(&self, hub: &ServedHub) -> Option<Vec<RecordName>> {
        let state = hub.state.borrow();
        let catalog = self.catalog.lock();
        let mut landed = catalog.names().rev().filter(|it| state.root_id(it.epoch) == Some(it.id));
        landed.find_map(|record| catalog.chain(Epoch(0), record.epoch, record.id))
    }

    /// The root that was signed for the epoch after the ledger's newest. Any trace of one counts,
    /// even an incomplete record, since a second signature could split the validators for good.
    async fn load_signed(
        &self,
        hub: &ServedHub,
        listed: &BTreeSet<PartName>,
        held: &Snapshot,
    ) -> Option<Signed> {
        let epoch = hub.state.borrow().status().newest.next();
        let id = listed.iter().find(|part| part.record.epoch == epoch)?.record.id;
        let chain = self.catalog.lock().chain(held.epoch(), epoch, id);
        let mut leaves = None;
        if let Some(chain) = chain {
            match self.replay(hub, held, &chain).await {
                Ok(snapshot) => leaves = Some(snapshot),
                Err(bad) => self.catalog.lock().retain(|record| *record != bad),
            }
        }
        Some(Signed { epoch, id, leaves })
    }

    /// Applies a chain of records to `base`. If that fails, it returns the record to blame.
    async fn replay(
        &self,
        hub: &ServedHub,
        base: &Snapshot,
        chain: &[RecordName],
    ) -> Result<Arc<Snapshot>, RecordName> {
        let last = *chain.last().expect("a chain to a later epoch has a record");
        let mut builder = hub.state.borrow().begin_refill(base);
        let mut root = None;
        for &record in chain {
            let parts = self.catalog.lock().parts(record);
            let mut size = 0;
            for part in parts {
                let (contents, bytes) = self.read_patiently(&part).await.or(Err(record))?;
                size += bytes;
                root = Some(contents.root);
                contents.leaves.iter().try_for_each(|frame| builder.add(frame)).or(Err(record))?;
                if builder.is_full() {
                    self.workers.hash(self.hub, &mut builder).await.or(Err(record))?;
                }
            }
            self.catalog.lock().set_bytes(&record, size);
        }
        let root = root.filter(|root| root.id() == last.id).ok_or(last)?;
        self.workers.finish(self.hub, builder, root).await.or(Err(last))
    }

    async fn read_patiently(&self, part: &PartName) -> io::Result<(Part, u64)> {
        let mut attempts = 0;
        loop {
            let error = match self.read_sized(part).await {
                Ok(read) => return Ok(read),
                Err(error) => error,
            };
            tracing::warn!("cannot read {} from the store: {error}", part.to_name(&self.prefix));
            attempts += 1;
            let is_damaged = error.kind() == io::ErrorKind::InvalidData;
            if attempts == READ_ATTEMPTS || is_damaged {
                self.has_unread.fetch_or(!is_damaged, Relaxed);
                return Err(error);
            }
            tokio::time::sleep(READ_RETRY_DELAY).await;
        }
    }
}
