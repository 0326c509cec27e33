//! Checkpoints on disk: a small manifest, and the immutable layer files that it lists.
//!
//! Successive checkpoints share most of their layers, so each writes only what has changed. The
//! machine decides what a layer holds and when it is replaced. A checkpoint takes effect when its
//! manifest is renamed over the last, which happens only after all of its layers are durable.
//!
//! A replica that is behind keeps its own layers, and adds a peer's newest ones as a **delta**.

mod appender;
mod layer;
mod manifest;
mod on_demand;
mod parity;
mod receive;
mod store;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use openraft::{Snapshot, SnapshotMeta, StoredMembership, alias};
use parking_lot::Mutex;
use tokio::sync::mpsc;

pub use self::{
    layer::{Folder, LAYER_PREFIX, Layer, UNFINISHED_PREFIX},
    manifest::{Header, Listed, Manifest, Stack},
    on_demand::{Completer, FIRST_ON_DEMAND_LABEL, OnDemandLayer, UNREADABLE},
    receive::Receiving,
    store::Checkpoints,
};
use crate::{
    Error, Machine,
    error::invalid,
    raft::{self, Types},
};

/// The manifest's file.
pub const NAME: &str = "checkpoint";
/// Chunks that may wait between whoever makes them and the disk.
pub const CHUNKS_AHEAD: usize = 4;

/// By the machine's labels.
pub type Layers = BTreeMap<u64, Arc<Layer>>;
/// Chunks with their layers' labels, and then `None`. A channel that closes before that was abandoned.
pub type Chunks = mpsc::Receiver<Option<(u64, Bytes)>>;
pub type ChunkSender = mpsc::Sender<Option<(u64, Bytes)>>;

/// Some of a peer's digests, by their entries' indexes.
pub type Digests = BTreeMap<u64, u64>;

/// A whole, synced checkpoint. It stays readable after a newer one has taken its place.
pub struct Checkpoint {
    pub header: Header,
    pub layers: Stack<Arc<Layer>>,
    /// If it was received: earlier states that are known to lead to it.
    pub ancestors: Digests,
    pub is_manifest_damaged: AtomicBool,
}

impl Checkpoint {
    pub(crate) fn new(header: Header, layers: Stack<Arc<Layer>>, ancestors: Digests) -> Arc<Self> {
        Arc::new(Self { header, layers, ancestors, is_manifest_damaged: false.into() })
    }

    /// The checkpoint on disk, if any. Its layers are checked only as they are read.
    pub fn find(folder: &Folder) -> io::Result<Option<Arc<Self>>> {
        let names = folder.disk.list()?;
        if !names.iter().any(|name| name == NAME) {
            return Ok(None);
        }
        let Manifest { header, layers } = Manifest::read(&*folder.disk)?;
        let layers = layers.try_map(|listed| Layer::open(folder, *listed, &names))?;
        Ok(Some(Self::new(header, layers, Digests::new())))
    }

    pub fn manifest(&self) -> Manifest {
        let Ok(layers) = self.layers.try_map(|layer| Ok::<_, Infallible>(layer.listed()));
        Manifest { header: self.header.clone(), layers }
    }

    pub fn bytes(&self) -> u64 {
        self.layers.values().map(|layer| layer.bytes()).sum()
    }

    /// What it takes to send this to a replica that has the state at `index`.
    pub fn bytes_after(&self, index: u64) -> u64 {
        if self.layers.is_too_far_from(index) {
            return self.bytes();
        }
        let layers = self.layers.values().map(|layer| layer.listed());
        layers.filter(|layer| layer.written_at > index).map(|layer| layer.bytes).sum()
    }

    /// Whether a read of any of its files has failed.
    pub fn is_damaged(&self) -> bool {
        self.is_manifest_damaged.load(Relaxed) || self.layers.values().any(|it| it.is_damaged())
    }

    /// An error of the kind `InvalidData` means that the checkpoint is damaged, and that a machine
    /// which had applied nothing is as it was.
    pub async fn restore(&self, machine: &mut impl Machine) -> io::Result<()> {
        for delta in &self.layers.deltas {
            meterline_host::note_rare("delta-restored");
            let chunks = ChunkReader::new(delta);
            while chunks.next_chunk()?.is_some() {}
        }
        let mut in_memory = self.layers.base.clone();
        in_memory.retain(|label, _| *label < FIRST_ON_DEMAND_LABEL);
        match machine.restore(ChunkReader::new(&in_memory)).await {
            Ok(()) => apply_deltas(&self.layers.deltas, machine).await.map_err(io::Error::other),
            Err(error) if self.is_damaged() => Err(invalid(error.to_string())),
            Err(error) => Err(io::Error::other(Error::Incompatible(error.to_string()))),
        }
    }

    pub fn snapshot(self: &Arc<Self>) -> alias::SnapshotOf<Types, Arc<Self>> {
        let Header { last, members, members_since, .. } = &self.header;
        let last_membership =
            StoredMembership::new(members_since.map(Into::into), raft::to_raft(members));
        let meta = SnapshotMeta { last_log_id: last.map(Into::into), last_membership };
        Snapshot { meta, snapshot: self.clone() }
    }
}

pub async fn apply_deltas(deltas: &[Layers], machine: &mut impl Machine) -> io::Result<()> {
    for delta in deltas {
        machine.apply_delta(ChunkReader::new(delta)).await?;
    }
    Ok(())
}

/// Hands out the chunks of a checkpoint, in the order of their layers' labels and then as they were
/// written. Its clones share one position, so several threads can divide the chunks between them.
#[derive(Clone)]
pub struct ChunkReader(Arc<Mutex<Unread>>);

/// The layers that are left, last first, each with the offset of its next chunk.
type Unread = Vec<(Arc<Layer>, u64)>;

impl ChunkReader {
    pub(crate) fn new(layers: &Layers) -> Self {
        Self(Arc::new(Mutex::new(layers.values().rev().map(|layer| (layer.clone(), 0)).collect())))
    }

    /// Blocks on the disk. A chunk has passed its checksum, and `None` is the end.
    pub fn next_chunk(&self) -> io::Result<Option<Bytes>> {
        self.next_unread()?.map(|chunk| chunk.read()).transpose()
    }

    /// Only finds the next chunk, so that a caller who needs their order can read them on other threads.
    pub fn next_unread(&self) -> io::Result<Option<UnreadChunk>> {
        let mut unread = self.0.lock();
        while unread.pop_if(|(layer, offset)| *offset == layer.bytes()).is_some() {}
        let Some((layer, next_offset)) = unread.last_mut() else { return Ok(None) };
        let (layer, offset) = (layer.clone(), *next_offset);
        let length = layer.length_at(offset)?;
        *next_offset += length;
        Ok(Some(UnreadChunk { layer, offset, length }))
    }
}

pub struct UnreadChunk {
    layer: Arc<Layer>,
    offset: u64,
    length: u64,
}

impl UnreadChunk {
    pub fn read(&self) -> io::Result<Bytes> {
        self.layer.read(self.offset, self.length)
    }
}
