//! One hub's leaves in the validator's store: a checkpoint, and a log of the changes since.
//!
//! Memory is the working copy, and the store is read only at a start, for a peer's refill, and to
//! look for damage. Whenever the store lacks a root that memory holds, that root is written again.
//! A record for the epoch after the ledger's newest is also the note that its root has been signed.

mod catalog;
pub mod format;
mod load;
mod maintain;

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use meterline_protocol::{Epoch, HubId};
use meterline_validator_core::{Export, Snapshot};
use parking_lot::Mutex;
use tokio::time::timeout;

use self::{
    catalog::Catalog,
    format::{Part, PartName, RecordName},
};
use crate::{Node, Store, hub::ServedHub, ledger::retry, pool::Pool};

/// A store that takes longer than this over one object has failed.
const STORE_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct Storage {
    store: Arc<dyn Store>,
    workers: Arc<Pool>,
    hub: HubId,
    /// What the names of all this hub's objects start with.
    prefix: String,
    catalog: Mutex<Catalog>,
    /// Held while records are written or objects are deleted, since a record that is being written
    /// is not in the catalog yet, and would be taken for garbage.
    writing: tokio::sync::Mutex<()>,
    last_error: Mutex<Option<String>>,
    has_unread: AtomicBool,
    /// Whether the last read succeeded. It is `None` before the first.
    is_readable: Mutex<Option<bool>>,
}

impl Storage {
    pub fn new(node: &Node, hub: HubId) -> Self {
        Self {
            store: node.store.clone(),
            workers: node.workers.clone(),
            hub,
            prefix: format!("{}-{:05}-", node.ledger.id(), hub.0),
            catalog: Mutex::default(),
            writing: tokio::sync::Mutex::new(()),
            last_error: Mutex::default(),
            has_unread: AtomicBool::new(false),
            is_readable: Mutex::default(),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.catalog.lock().bytes()
    }

    pub fn last_error(&self) -> Option<String> {
        self.last_error.lock().clone()
    }

    /// Whether loading gave up on an object that may be intact, and that is still needed.
    pub fn has_unread(&self) -> bool {
        self.has_unread.load(Relaxed)
    }

    /// Makes durable both `base`, which is on the ledger, and the later root `next`.
    pub async fn save(
        &self,
        hub: &ServedHub,
        base: &Arc<Snapshot>,
        next: &Arc<Snapshot>,
    ) -> io::Result<()> {
        let _writing = self.writing.lock().await;
        self.report(async {
            self.refresh(hub).await?;
            if *self.is_readable.lock() != Some(true) {
                self.probe().await?;
            }
            self.ensure(base, &Arc::default()).await?;
            self.ensure(next, base).await
        })
        .await
    }

    /// The stored parts that lead from the root of epoch `have` to `held`, if there are any.
    pub fn changes_between(
        &self,
        hub: &ServedHub,
        have: Epoch,
        held: &Snapshot,
    ) -> Option<Vec<PartName>> {
        // All of a root's leaves are quicker to list from memory than to replay from the log.
        if have == Epoch(0) {
            return None;
        }
        self.forget_abandoned(hub);
        let catalog = self.catalog.lock();
        let chain = catalog.chain(have, held.epoch(), held.id())?;
        Some(chain.into_iter().flat_map(|record| catalog.parts(record)).collect())
    }

    /// Reads one part. If that fails its record is forgotten, so that maintenance replaces it.
    pub async fn read(&self, part: &PartName) -> io::Result<Part> {
        let read = self.read_sized(part).await;
        if let Err(error) = &read {
            tracing::warn!("cannot read {} from the store: {error}", part.to_name(&self.prefix));
            self.catalog.lock().retain(|record| *record != part.record);
        }
        read.map(|(contents, _)| contents)
    }

    async fn read_sized(&self, part: &PartName) -> io::Result<(Part, u64)> {
        let name = part.to_name(&self.prefix);
        let bytes = self.get(&name).await?;
        Ok((Part::from_bytes(&name, &bytes)?, bytes.len() as u64))
    }

    async fn get(&self, name: &str) -> io::Result<Bytes> {
        let read = async { timeout(STORE_TIMEOUT, self.store.get(name)).await? }.await;
        *self.is_readable.lock() = Some(read.is_ok());
        read
    }

    fn has_failed_a_read(&self) -> bool {
        *self.is_readable.lock() == Some(false)
    }

    /// Writes a small object and reads it back. That tells one bad object, which can be written
    /// again, from a store that gives nothing back, on which no signature may rest.
    async fn probe(&self) -> io::Result<()> {
        let name = format!("{}probe", self.prefix);
        timeout(STORE_TIMEOUT, self.store.put(&name, Bytes::from_static(b"probe"))).await??;
        self.get(&name).await.map_err(|error| {
            io::Error::new(error.kind(), format!("it cannot read back what it wrote: {error}"))
        })?;
        // If it stays, it is swept as garbage.
        let _ = self.remove(&name).await;
        Ok(())
    }

    /// The names of all the hub's objects.
    pub async fn list(&self) -> io::Result<Vec<String>> {
        timeout(STORE_TIMEOUT, self.store.list(&self.prefix)).await?
    }

    /// Deletes all the hub's objects.
    pub async fn clear(&self) {
        retry("delete a hub's objects", || async {
            for name in self.list().await? {
                self.remove(&name).await?;
            }
            Ok(())
        })
        .await;
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        timeout(STORE_TIMEOUT, self.store.remove(name)).await?
    }

    fn parse_all(&self, names: &[String]) -> BTreeSet<PartName> {
        names.iter().filter_map(|name| PartName::parse(&self.prefix, name)).collect()
    }

    /// Corrects the catalog by a listing, which it returns. The store may have been wiped or
    /// rewound while the validator was running.
    async fn refresh(&self, hub: &ServedHub) -> io::Result<Vec<String>> {
        let names = self.list().await?;
        self.catalog.lock().retain_listed(&self.parse_all(&names));
        self.forget_abandoned(hub);
        Ok(names)
    }

    /// Forgets the records of roots that were signed, but in whose place another root has landed.
    fn forget_abandoned(&self, hub: &ServedHub) {
        let state = hub.state.borrow();
        self.catalog
            .lock()
            .retain(|record| state.root_id(record.epoch).is_none_or(|id| id == record.id));
    }

    /// The records from which a start would rebuild this snapshot.
    fn chain_to(&self, snapshot: &Snapshot) -> Option<Vec<RecordName>> {
        self.catalog.lock().chain(Epoch(0), snapshot.epoch(), snapshot.id())
    }

    /// Writes `snapshot` unless the store has it: as changes if the store has `base`, or else whole.
    async fn ensure(&self, snapshot: &Arc<Snapshot>, base: &Arc<Snapshot>) -> io::Result<()> {
        if self.chain_to(snapshot).is_some() {
            return Ok(());
        }
        let base = if self.chain_to(base).is_some() { base.clone() } else { Arc::default() };
        let (name, parts, bytes) = self.write(snapshot, base).await?;
        self.catalog.lock().insert(name, parts, bytes);
        Ok(())
    }

    /// Writes one record, and returns its name, its number of parts and its size.
    async fn write(
        &self,
        snapshot: &Arc<Snapshot>,
        base: Arc<Snapshot>,
    ) -> io::Result<(RecordName, u32, u64)> {
        let root = *snapshot.root().expect("a store always has the state before the first root");
        let record = RecordName { epoch: root.epoch, from: base.epoch(), id: root.id() };
        let mut shares = Export::shares(snapshot, &base);
        let mut parts = 0;
        let mut size = 0;
        while !shares.is_empty() {
            let leaves = self.workers.next_batch(self.hub, &mut shares).await;
            let part = PartName { record, index: parts, is_last: shares.is_empty() };
            let name = part.to_name(&self.prefix);
            let bytes = Part { root, leaves }.to_bytes(&name);
            parts += 1;
            size += bytes.len() as u64;
            timeout(STORE_TIMEOUT, self.store.put(&name, bytes.into())).await??;
        }
        Ok((record, parts, size))
    }

    /// Runs `work`, and keeps its outcome for the health check.
    async fn report<T>(&self, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let result = work.await;
        if let Err(error) = &result {
            tracing::warn!("cannot keep hub {} in the store: {error}", self.hub);
        }
        *self.last_error.lock() = result.as_ref().err().map(io::Error::to_string);
        result
    }
}
