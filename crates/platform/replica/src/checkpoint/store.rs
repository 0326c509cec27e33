//! Makes checkpoints durable: this replica's own, and those that it receives.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io,
    sync::{Arc, atomic::AtomicBool},
};

use meterline_host::{Host, note_rare};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use super::{
    CHUNKS_AHEAD, Checkpoint, ChunkSender, Chunks, Folder, Header, Layer, Layers, Manifest, NAME,
    UNFINISHED_PREFIX, appender::Appender,
};
use crate::{log::DiskThreads, record, threads::stopping};

/// This replica's checkpoints.
pub struct Checkpoints {
    host: Host,
    disk: DiskThreads,
    bytes_per_s: u64,
    /// The newest entry at which a majority is known to have this replica's results.
    agreed: watch::Receiver<u64>,
    /// What a restart would find. It may be ahead of what Raft has accepted.
    named: tokio::sync::Mutex<Option<Arc<Checkpoint>>>,
    /// The newest that Raft knows of.
    current: Mutex<Option<Arc<Checkpoint>>>,
    /// What the last transfer had written when it broke. The transfer under way holds the lock.
    interrupted: tokio::sync::Mutex<Layers>,
    /// Changes when a transfer begins, which ends the one before.
    transfer_began: watch::Sender<()>,
    /// The bytes that each of this replica's last two checkpoints wrote.
    written: Mutex<[u64; 2]>,
    pub is_building: AtomicBool,
}

/// The network's end of a checkpoint that is being received.
pub struct Receiving {
    /// By label, how many bytes of each layer this replica has already.
    pub held: oneshot::Receiver<BTreeMap<u64, u64>>,
    /// Takes the rest.
    pub chunks: ChunkSender,
    pub saved: oneshot::Receiver<Arc<Checkpoint>>,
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
            interrupted: Default::default(),
            transfer_began: Default::default(),
            written: Default::default(),
            is_building: false.into(),
        }
    }

    pub fn current(&self) -> Option<Arc<Checkpoint>> {
        self.current.lock().clone()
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
    ) -> io::Result<Option<Arc<Checkpoint>>> {
        let this = self.clone();
        let save = async move {
            let Some(mut layers) = this.write_new_layers(&kept, chunks).await? else {
                return Ok(None);
            };
            let bytes = layers.values().map(|layer| layer.bytes()).sum();
            layers.extend(kept);
            // A peer that is rebuilt from a checkpoint takes its state on trust, and then sides with
            // it (R8). So none takes effect before a majority has the same results. That is known
            // already if this one repairs another of the same entry, as it may after a restart.
            if this.current().is_none_or(|current| current.header.last != header.last) {
                let last = header.last.map_or(0, |last| last.index);
                let mut agreed = this.agreed.clone();
                agreed.wait_for(|agreed| *agreed >= last).await.map_err(|_| stopping())?;
            }
            let checkpoint = Checkpoint::new(header, layers);
            this.name(&checkpoint).await?;
            tracing::debug!(written = bytes, total = checkpoint.bytes(), "saved a checkpoint");
            let mut written = this.written.lock();
            *written = [bytes, written[0]];
            // This replica is making progress, so nobody will resume an old transfer to it.
            if let Ok(mut interrupted) = this.interrupted.try_lock() {
                interrupted.clear();
            }
            Ok(Some(checkpoint))
        };
        self.disk.alarm.check(self.disk.chores.run(save).await)
    }

    async fn write_new_layers(
        &self,
        kept: &Layers,
        mut chunks: Chunks,
    ) -> io::Result<Option<Layers>> {
        let mut appender = Appender::new(&*self.host.system, self.bytes_per_s);
        let mut layers = Layers::new();
        while let Some(chunk) = chunks.recv().await {
            let Some((label, chunk)) = chunk else {
                appender.sync().await?;
                return Ok(Some(layers));
            };
            assert!(!kept.contains_key(&label), "a new layer needs a label of its own");
            let layer = match layers.entry(label) {
                Entry::Occupied(layer) => layer.into_mut(),
                Entry::Vacant(place) => place.insert(self.create_layer(None)?),
            };
            appender.append(layer, &chunk).await?;
        }
        Ok(None)
    }

    /// Begins to copy a peer's checkpoint, from where an earlier transfer of its layers broke off.
    pub fn receive(self: &Arc<Self>, manifest: Manifest) -> Receiving {
        let (tell_held, held) = oneshot::channel();
        let (chunks, from_network) = mpsc::channel(CHUNKS_AHEAD);
        let (tell_saved, saved) = oneshot::channel();
        self.transfer_began.send_replace(());
        let mut next_began = self.transfer_began.subscribe();
        let this = self.clone();
        let copy = async move {
            let mut layers = this.interrupted.lock().await;
            *layers = this.layers_for(&manifest, &layers).await?;
            let held = layers.iter().map(|(label, layer)| (*label, layer.bytes()));
            let _ = tell_held.send(held.collect());
            if this.fill_layers(&manifest, &layers, from_network, &mut next_began).await? {
                let checkpoint = Checkpoint::new(manifest.header, std::mem::take(&mut layers));
                this.name(&checkpoint).await?;
                let _ = tell_saved.send(checkpoint);
            }
            Ok(())
        };
        let alarm = self.disk.alarm.clone();
        self.disk.chores.spawn(async move { drop(alarm.check(copy.await)) });
        Receiving { held, chunks, saved }
    }

    /// A layer for each of the peer's. It is empty, unless some or all of it has been copied before.
    async fn layers_for(&self, manifest: &Manifest, interrupted: &Layers) -> io::Result<Layers> {
        let named = self.named.lock().await.clone();
        let finished = named.iter().flat_map(|checkpoint| checkpoint.layers.values());
        let copies = finished.chain(interrupted.values()).filter(|layer| !layer.is_damaged());
        let mut copies: BTreeMap<_, _> = copies.map(|layer| (layer.source, layer)).collect();
        let mut layers = Layers::new();
        for (label, listed) in &manifest.layers {
            let layer = match copies.remove(&Some(listed.id)) {
                Some(copy) => copy.clone(),
                None => self.create_layer(Some(listed.id))?,
            };
            if layer.bytes() > 0 && interrupted.values().any(|it| Arc::ptr_eq(it, &layer)) {
                note_rare("transfer-resumed");
            }
            layers.insert(*label, layer);
        }
        Ok(layers)
    }

    /// Returns whether every layer is whole. Whatever has come is synced either way.
    ///
    /// It is not paced: a replica that needs a checkpoint confirms nothing meanwhile, and the sender
    /// already yields to the group's commits.
    async fn fill_layers(
        &self,
        manifest: &Manifest,
        layers: &Layers,
        mut chunks: Chunks,
        next_began: &mut watch::Receiver<()>,
    ) -> io::Result<bool> {
        let is_whole = |label: &u64| layers[label].bytes() == manifest.layers[label].bytes;
        let mut appender = Appender::new(&*self.host.system, u64::MAX);
        loop {
            let chunk = tokio::select! {
                biased;
                _ = next_began.changed() => None,
                chunk = chunks.recv() => chunk.flatten(),
            };
            let is_wanted = |(label, _): &(u64, _)| layers.contains_key(label) && !is_whole(label);
            let Some((label, chunk)) = chunk.filter(is_wanted) else { break };
            appender.append(&layers[&label], &chunk).await?;
        }
        appender.sync().await?;
        Ok(layers.keys().all(is_whole))
    }

    fn create_layer(&self, source: Option<u64>) -> io::Result<Arc<Layer>> {
        let folder = Folder { disk: self.host.disk.clone(), chores: self.disk.chores.clone() };
        Layer::create(&folder, self.host.system.random(), source)
    }

    /// Makes this the checkpoint that a restart finds, unless that is already a newer one.
    async fn name(&self, checkpoint: &Arc<Checkpoint>) -> io::Result<()> {
        let mut named = self.named.lock().await;
        if named.as_ref().is_some_and(|named| named.header.last > checkpoint.header.last) {
            return Ok(());
        }
        let disk = &self.host.disk;
        let unfinished = format!("{UNFINISHED_PREFIX}{NAME}");
        let mut bytes = Vec::new();
        record::put(&mut bytes, 0, &checkpoint.manifest(), &[]);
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
