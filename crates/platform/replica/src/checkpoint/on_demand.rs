//! Layers that a machine does not hold in memory, and reads only when it needs some of them.
//!
//! They are saved, sent and scrubbed like any other layer. But a start does not wait to read them, and
//! the machine cannot repair them. If a checkpoint needs a damaged chunk, the replica stops, and its
//! next start has the peers repair it.

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;

use super::{Checkpoint, ChunkReader, Layer};
use crate::record::PREFIX_BYTES;

/// Such layers have the labels from this one up. All chunks of one but its last have the same size.
pub const FIRST_ON_DEMAND_LABEL: u64 = 1 << 63;

/// An empty file: a checkpoint could not read one of these layers, so the next start must check them.
pub const UNREADABLE: &str = "unreadable-layer";

/// Turns what a machine has handed out for such a layer into the chunk to save. It may block.
pub type Completer = Box<dyn FnMut(Bytes) -> io::Result<Bytes> + Send + Sync>;

/// It stays readable after a newer checkpoint has replaced it.
pub struct OnDemandLayer(Arc<Layer>);

impl OnDemandLayer {
    pub fn chunk_count(&self, chunk_bytes: usize) -> u64 {
        self.0.bytes().div_ceil((PREFIX_BYTES + chunk_bytes) as u64)
    }

    /// Blocks on the disk. The chunk has passed its checksum.
    pub fn read_chunk(&self, place: u64, chunk_bytes: usize) -> io::Result<Bytes> {
        let length = (PREFIX_BYTES + chunk_bytes) as u64;
        let offset = place * length;
        let chunk = self.0.read(offset, length.min(self.0.bytes() - offset));
        chunk.inspect_err(|_| self.0.keep_when_replaced())
    }
}

impl Checkpoint {
    pub fn on_demand_layers(&self) -> BTreeMap<u64, OnDemandLayer> {
        let layers = self.layers.base.range(FIRST_ON_DEMAND_LABEL..);
        layers.map(|(label, layer)| (*label, OnDemandLayer(layer.clone()))).collect()
    }

    /// Reads those of them that have at most so many bytes.
    pub fn check_on_demand_layers(&self, most_bytes: u64) -> io::Result<()> {
        let mut layers = self.layers.base.clone().split_off(&FIRST_ON_DEMAND_LABEL);
        layers.retain(|_, layer| layer.bytes() <= most_bytes);
        let chunks = ChunkReader::new(&layers);
        while chunks.next_chunk()?.is_some() {}
        Ok(())
    }
}
