//! Makes checkpoints durable, and knows which one is in effect.

use std::{
    collections::btree_map::Entry,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use meterline_host::{Host, note_rare};
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use super::{
    Checkpoint, Chunks, Completer, Digests, FIRST_ON_DEMAND_LABEL, Folder, Header, Layer, Layers,
    Manifest, NAME, Stack, UNFINISHED_PREFIX, UNREADABLE,
    appender::{Appender, Pace},
    receive::Transfers,
};
use crate::{log::DiskThreads, recover::leave_note, threads::stopping};

/// This replica's checkpoints.
pub struct Checkpoints {
    pub host: Host,
    pub(super) disk: DiskThreads,
    bytes_per_s: u64,
    /// The newest entry at which a majority is known to have this replica's results.
    agreed: watch::Receiver<u64>,
    /// What a restart would find. It may be ahead of what Raft has accepted.
    named: tokio::sync::Mutex<Option<Arc<Checkpoint>>>,
    /// The newest that Raft knows of.
    current: Mutex<Option<Arc<Checkpoint>>>,
    pub(super) transfers: Transfers,
    /// The bytes that each of this replica's last two checkpoints wrote.
    written: Mutex<[u64; 2]>,
    pub is_building: AtomicBool,
    /// See [`crate::Machine::is_checkpoint_urgent`].
    pub is_urgent: Arc<AtomicBool>,
}

impl Checkpoints {
    pub fn new(
        host: Host,
        disk: DiskThreads,
        bytes_per_s: u64,
        agreed: watch::Receiver<u64>,
        found: Option<Arc<Checkpoint>>,
    ) -> Self {
        Self {
            host,
            disk,
            bytes_per_s,
            agreed,
            named: found.clone().into(),
            current: found.into(),
            transfers: Transfers::default(),
            written: Default::default(),
            is_building: false.into(),
            is_urgent: Arc::default(),
        }
    }

    pub fn current(&self) -> Option<Arc<Checkpoint>> {
        self.current.lock().clone()
    }

    /// What a restart would find.
    pub async fn on_disk(&self) -> Option<Arc<Checkpoint>> {
        self.named.lock().await.clone()
    }

    pub fn adopt(&self, checkpoint: &Arc<Checkpoint>) {
        let mut current = self.current.lock();
        if current.as_ref().is_none_or(|current| current.header.last <= checkpoint.header.last) {
            *current = Some(checkpoint.clone());
        }
    }

    /// What the next checkpoint is likely to write. One compaction does not raise this.
    pub fn usual_bytes_written(&self) -> u64 {
        let [last, before] = *self.written.lock();
        last.min(before)
    }

    /// Makes a checkpoint of the `kept` layers and of new ones. `None` if it was abandoned.
    pub async fn save(
        self: &Arc<Self>,
        header: Header,
        kept: Layers,
        chunks: Chunks,
        complete: Completer,
    ) -> io::Result<Option<Arc<Checkpoint>>> {
        let (this, began) = (self.clone(), Instant::now());
        let save = async move {
            let Some(mut layers) =
                this.write_new_layers(header.index(), &kept, chunks, complete).await?
            else {
                return Ok(None);
            };
            let bytes = layers.values().map(|layer| layer.bytes()).sum();
            layers.extend(kept);
            // A peer that is rebuilt from a checkpoint takes its state on trust, and then sides with
            // it (R8). So none takes effect before a majority has the same results. That is known
            // already if this one repairs another of the same entry, as it may after a restart.
            if this.current().is_none_or(|current| current.header.last != header.last) {
                let mut agreed = this.agreed.clone();
                agreed
                    .wait_for(|agreed| *agreed >= header.index())
                    .await
                    .map_err(|_| stopping())?;
            }
            let checkpoint = Checkpoint::new(header, Stack::whole(layers), Digests::new());
            this.name(&checkpoint).await?;
            let (total, took) = (checkpoint.bytes(), began.elapsed());
            tracing::debug!(written = bytes, total, ?took, "saved a checkpoint");
            let mut written = this.written.lock();
            *written = [bytes, written[0]];
            // This replica is making progress, so nobody will resume an old transfer to it.
            this.transfers.forget_interrupted();
            Ok(Some(checkpoint))
        };
        self.disk.alarm.check(self.disk.chores.run(save).await)
    }

    async fn write_new_layers(
        &self,
        index: u64,
        kept: &Layers,
        mut chunks: Chunks,
        mut complete: Completer,
    ) -> io::Result<Option<Layers>> {
        let mut appender = Appender::new();
        let mut layers = Layers::new();
        while let Some(chunk) = chunks.recv().await {
            let Some((label, chunk)) = chunk else {
                appender.sync().await?;
                return Ok(Some(layers));
            };
            assert!(!kept.contains_key(&label), "a new layer needs a label of its own");
            let layer = match layers.entry(label) {
                Entry::Occupied(layer) => layer.into_mut(),
                Entry::Vacant(place) => place.insert(self.create_layer(index, None)?),
            };
            let chunk = if label < FIRST_ON_DEMAND_LABEL { Ok(chunk) } else { complete(chunk) };
            if chunk.is_err() {
                note_rare("on-demand-layer-unreadable");
                leave_note(&*self.host.disk, UNREADABLE).await?;
            }
            appender.append(layer, &chunk?, self.pace()).await?;
        }
        Ok(None)
    }

    fn pace(&self) -> Pace {
        match self.is_urgent.load(Relaxed) {
            true => Pace::unlimited(&*self.host.system),
            false => Pace::at_most(&*self.host.system, self.bytes_per_s),
        }
    }

    pub(super) fn create_layer(
        &self,
        written_at: u64,
        source: Option<u64>,
    ) -> io::Result<Arc<Layer>> {
        let folder = Folder { disk: self.host.disk.clone(), chores: self.disk.chores.clone() };
        Layer::create(&folder, self.host.system.random(), written_at, source)
    }

    /// Makes this the checkpoint that a restart finds, unless that is already a newer one.
    pub(super) async fn name(&self, checkpoint: &Arc<Checkpoint>) -> io::Result<()> {
        let mut named = self.named.lock().await;
        if named.as_ref().is_some_and(|named| named.header.last > checkpoint.header.last) {
            return Ok(());
        }
        let disk = &self.host.disk;
        let unfinished = format!("{UNFINISHED_PREFIX}{NAME}");
        let bytes = Manifest::file(&borsh::to_vec(&checkpoint.manifest())?);
        let file = disk.create(&unfinished)?;
        file.write_at(&bytes, 0)?;
        file.sync().await?;
        file.uncache(bytes.len() as u64);
        for layer in checkpoint.layers.values() {
            layer.will_be_listed()?;
        }
        // The layers' names must be durable before the manifest's can be.
        disk.sync().await?;
        disk.rename(&unfinished, NAME)?;
        disk.sync().await?;

        let Some(old) = named.replace(checkpoint.clone()) else { return Ok(()) };
        for layer in old.layers.values() {
            if !checkpoint.layers.values().any(|kept| Arc::ptr_eq(kept, layer)) {
                note_rare("layer-replaced");
                layer.was_replaced();
            }
        }
        Ok(())
    }
}
