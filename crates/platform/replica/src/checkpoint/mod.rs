//! Checkpoints on disk: a small manifest, and the immutable layer files that it lists.
//!
//! Successive checkpoints share most of their layers, so each writes only what has changed. The
//! machine decides what a layer holds and when it is replaced. A checkpoint takes effect when its
//! manifest is renamed over the last, which happens only after all of its layers are durable.

mod appender;
mod layer;
mod store;

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meterline_host::Disk;
use openraft::{Snapshot, SnapshotMeta, StoredMembership, alias};
use parking_lot::Mutex;
use tokio::sync::mpsc;

pub use self::{
    layer::{Folder, LAYER_PREFIX, Layer, UNFINISHED_PREFIX},
    store::{Checkpoints, Receiving},
};
use crate::{
    Error, Machine, ReplicaId,
    error::invalid,
    lanes::Sessions,
    raft::{self, Position, Types},
    record,
};

/// The manifest's file.
pub const NAME: &str = "checkpoint";
/// Chunks that may wait between whoever makes them and the disk.
pub const CHUNKS_AHEAD: usize = 4;

/// All replicated state other than the machine's.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub last: Option<Position>,
    pub members: Vec<ReplicaId>,
    pub members_since: Option<Position>,
    pub sessions: Sessions,
}

/// On disk, this is one checksummed record.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub header: Header,
    /// By the machine's labels.
    pub layers: BTreeMap<u64, Listed>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Listed {
    pub id: u64,
    pub bytes: u64,
}

impl Manifest {
    pub fn read(disk: &dyn Disk) -> io::Result<Self> {
        let file = disk.open(NAME)?;
        let length = record::length_at(&*file, NAME, 0, file.size()?)?;
        raft::take(&mut record::read_at(&*file, NAME, 0, length, 0)?)
            .map_err(|error| invalid(format!("{NAME} cannot be decoded: {error}")))
    }
}

/// By the machine's labels.
pub type Layers = BTreeMap<u64, Arc<Layer>>;
/// Chunks with their layers' labels, and then `None`. A channel that closes before that was abandoned.
pub type Chunks = mpsc::Receiver<Option<(u64, Bytes)>>;
pub type ChunkSender = mpsc::Sender<Option<(u64, Bytes)>>;

/// A whole, synced checkpoint. It stays readable after a newer one has taken its place.
pub struct Checkpoint {
    pub header: Header,
    pub layers: Layers,
    pub is_manifest_damaged: AtomicBool,
}

impl Checkpoint {
    pub(crate) fn new(header: Header, layers: Layers) -> Arc<Self> {
        Arc::new(Self { header, layers, is_manifest_damaged: false.into() })
    }

    /// The checkpoint on disk, if any. Its layers are checked only as they are read.
    pub fn find(folder: &Folder) -> io::Result<Option<Arc<Self>>> {
        let names = folder.disk.list()?;
        if !names.iter().any(|name| name == NAME) {
            return Ok(None);
        }
        let Manifest { header, layers: listed } = Manifest::read(&*folder.disk)?;
        let mut layers = Layers::new();
        for (label, listed) in listed {
            layers.insert(label, Layer::open(folder, listed, &names)?);
        }
        Ok(Some(Self::new(header, layers)))
    }

    pub fn manifest(&self) -> Manifest {
        let layers = self.layers.iter().map(|(label, layer)| (*label, layer.listed()));
        Manifest { header: self.header.clone(), layers: layers.collect() }
    }

    pub fn bytes(&self) -> u64 {
        self.layers.values().map(|layer| layer.bytes()).sum()
    }

    /// Whether a read of any of its files has failed.
    pub fn is_damaged(&self) -> bool {
        self.is_manifest_damaged.load(Relaxed) || self.layers.values().any(|it| it.is_damaged())
    }

    /// An error of the kind `InvalidData` means that the checkpoint is damaged.
    pub async fn restore(&self, machine: &mut impl Machine) -> io::Result<()> {
        let unread = self.layers.values().rev().map(|layer| (layer.clone(), 0)).collect();
        match machine.restore(ChunkReader(Arc::new(Mutex::new(unread)))).await {
            Ok(()) => Ok(()),
            Err(error) if self.is_damaged() => Err(invalid(error.to_string())),
            Err(error) => Err(io::Error::other(Error::Incompatible(error.to_string()))),
        }
    }

    pub fn snapshot(self: &Arc<Self>) -> alias::SnapshotOf<Types, Arc<Self>> {
        let Header { last, members, members_since, .. } = &self.header;
        let last_membership =
            StoredMembership::new(members_since.map(Into::into), raft::membership(members));
        let meta = SnapshotMeta { last_log_id: last.map(Into::into), last_membership };
        Snapshot { meta, snapshot: self.clone() }
    }
}

/// Hands out the chunks of a checkpoint, in the order of their layers' labels and then as they were
/// written. Its clones share one position, so several threads can divide the chunks between them.
#[derive(Clone)]
pub struct ChunkReader(Arc<Mutex<Unread>>);

/// The layers that are left, last first, each with the offset of its next chunk.
type Unread = Vec<(Arc<Layer>, u64)>;

impl ChunkReader {
    /// Blocks on the disk. A chunk has passed its checksum, and `None` is the end.
    pub fn next_chunk(&self) -> io::Result<Option<Bytes>> {
        let mut unread = self.0.lock();
        while unread.pop_if(|(layer, offset)| *offset == layer.bytes()).is_some() {}
        let Some((layer, next_offset)) = unread.last_mut() else { return Ok(None) };
        let (layer, offset) = (layer.clone(), *next_offset);
        let length = layer.length_at(offset)?;
        *next_offset += length;
        drop(unread);
        layer.read(offset, length).map(Some)
    }
}
