//! A machine that remembers every command, so that a test can see any loss, repeat or reordering.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    thread::sleep,
    time::Duration,
};

use bytes::Bytes;
use meterline_replica::{
    ChunkReader, Completer, FIRST_ON_DEMAND_LABEL, Machine, OnDemandLayer, Publication,
};

const COMMANDS_PER_CHUNK: usize = 100;
/// A checkpoint keeps the oldest layers of the last one, up to this many.
const LAYERS_KEPT: usize = 3;

/// Each command of this writer makes its chunk 300,000 bytes longer.
pub const BULKY_WRITER: u32 = 0xb01c;
const PADDING: u64 = u64::MAX;

/// If this writer wrote the first command, each checkpoint copies an on-demand layer from the last.
pub const ARCHIVING_WRITER: u32 = 0xa4c1;
/// More than a start checks.
pub const ARCHIVE_BYTES: usize = 5 << 20;
const ARCHIVE_CHUNK_BYTES: usize = 2 << 20;

/// If this writer wrote the first command, every checkpoint is urgent.
pub const URGENT_WRITER: u32 = 0x0a5a;

/// Command number `count` of one `writer`.
pub fn command(writer: u32, count: u32) -> Bytes {
    let id = u64::from(writer) << 32 | u64::from(count);
    id.to_le_bytes().repeat(1 + count as usize % 64).into()
}

/// Unless it `CHECKS` them, it takes any bytes for a well-formed command.
#[derive(Default)]
pub struct Tape<const CHECKS: bool = true> {
    ids: Vec<u64>,
    digest: u64,
    saving: Range<usize>,
    archive_bytes_unsaved: usize,
    archive: Option<Arc<OnDemandLayer>>,
    /// Where each layer of the last checkpoint ends, which is also its label.
    layer_ends: Vec<usize>,
    /// How many deltas it has taken since it was last restored.
    pub deltas: usize,
    /// Makes it get the next command wrong, like bad memory.
    pub glitch: Arc<AtomicBool>,
    on_glitch: OnceLock<Box<dyn FnOnce() + Send>>,
    /// How long it takes over each command.
    pub apply_ms: Arc<AtomicU64>,
    /// How many commands it had applied at its newest publication.
    pub published: Arc<AtomicU64>,
}

impl<const CHECKS: bool> Tape<CHECKS> {
    pub fn len(&self) -> usize {
        self.ids.len()
    }

    /// The counts of one writer's commands, in the order applied.
    pub fn of(&self, writer: u32) -> Vec<u32> {
        self.ids.iter().filter(|id| *id >> 32 == u64::from(writer)).map(|id| *id as u32).collect()
    }

    /// Runs before anybody can hear of the wrong result.
    pub fn on_glitch(&self, action: impl FnOnce() + Send + 'static) {
        assert!(self.on_glitch.set(Box::new(action)).is_ok());
    }

    fn push(&mut self, id: u64) {
        self.ids.push(id);
        self.digest = (self.digest ^ id).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    }
}

impl<const CHECKS: bool> Machine for Tape<CHECKS> {
    /// The command's count.
    type Output = u32;

    fn is_well_formed(command: &[u8]) -> bool {
        !CHECKS || command.len() >= size_of::<u64>()
    }

    fn apply(&mut self, command: &[u8]) -> u32 {
        sleep(Duration::from_millis(self.apply_ms.load(Ordering::Relaxed)));
        let id = u64::from_le_bytes(*command.last_chunk().unwrap());
        let is_wrong = self.glitch.swap(false, Ordering::Relaxed);
        if is_wrong && let Some(action) = self.on_glitch.take() {
            action();
        }
        self.push(id ^ u64::from(is_wrong));
        id as u32
    }

    fn take_publication(&mut self) -> Option<Publication> {
        let (published, count) = (self.published.clone(), self.ids.len() as u64);
        Some(Box::new(move || published.store(count, Ordering::Relaxed)))
    }

    fn digest(&self) -> u64 {
        self.digest
    }

    fn begin_checkpoint(&mut self, may_keep: bool) -> BTreeSet<u64> {
        let has_archive = self.ids.first() == Some(&(u64::from(ARCHIVING_WRITER) << 32));
        self.archive_bytes_unsaved = if has_archive { ARCHIVE_BYTES } else { 0 };
        self.layer_ends.truncate(if may_keep { LAYERS_KEPT } else { 0 });
        let kept = self.layer_ends.iter().map(|end| *end as u64).collect();
        self.saving = self.layer_ends.last().copied().unwrap_or(0)..self.ids.len();
        if !self.saving.is_empty() {
            self.layer_ends.push(self.saving.end);
        }
        kept
    }

    /// A chunk is its layer's label, and then some ids.
    fn next_chunk(&mut self) -> Option<(u64, Vec<u8>)> {
        if let left @ 1.. = self.archive_bytes_unsaved {
            let mut chunk = FIRST_ON_DEMAND_LABEL.to_le_bytes().to_vec();
            chunk.resize(left.min(ARCHIVE_CHUNK_BYTES), (left >> 20) as u8);
            self.archive_bytes_unsaved -= chunk.len();
            return Some((FIRST_ON_DEMAND_LABEL, chunk));
        }
        if self.saving.is_empty() {
            return None;
        }
        let label = self.saving.end as u64;
        let ids = self.saving.by_ref().take(COMMANDS_PER_CHUNK).map(|at| self.ids[at]);
        let padding =
            |id: u64| vec![PADDING; if id >> 32 == u64::from(BULKY_WRITER) { 37_500 } else { 0 }];
        let words = ids.flat_map(|id: u64| [id].into_iter().chain(padding(id)));
        Some((label, [label].into_iter().chain(words).flat_map(u64::to_le_bytes).collect()))
    }

    fn completer(&self, may_lose: bool) -> Completer {
        let (archive, mut places) = (self.archive.clone(), 0..);
        Box::new(move |draft| {
            let Some(archive) = &archive else { return Ok(draft) };
            assert_eq!(archive.chunk_count(ARCHIVE_CHUNK_BYTES), 3);
            match archive.read_chunk(places.next().unwrap(), ARCHIVE_CHUNK_BYTES) {
                Err(_) if may_lose => Ok(draft),
                read => read.inspect(|chunk| assert!(*chunk == draft, "it is another chunk")),
            }
        })
    }

    fn note_saved(&mut self, mut layers: BTreeMap<u64, OnDemandLayer>) {
        self.archive = layers.remove(&FIRST_ON_DEMAND_LABEL).map(Arc::new);
    }

    fn is_checkpoint_urgent(&self) -> bool {
        self.ids.first() == Some(&(u64::from(URGENT_WRITER) << 32))
    }

    async fn restore(&mut self, chunks: ChunkReader) -> io::Result<()> {
        let (glitch, apply_ms) = (self.glitch.clone(), self.apply_ms.clone());
        let mut tape =
            Self { glitch, apply_ms, published: self.published.clone(), ..Self::default() };
        while let Some(chunk) = chunks.next_chunk()? {
            let (label, ids) = decode(&chunk);
            tape.layer_ends.push(label);
            ids.for_each(|id| tape.push(id));
        }
        tape.layer_ends.dedup();
        *self = tape;
        Ok(())
    }

    /// The ids are the end of a tape whose length is the last label.
    async fn apply_delta(&mut self, chunks: ChunkReader) -> io::Result<()> {
        let (mut length, mut newest) = (0, Vec::new());
        while let Some(chunk) =
            chunks.next_chunk()?.filter(|it| !it.starts_with(&FIRST_ON_DEMAND_LABEL.to_le_bytes()))
        {
            let (label, ids) = decode(&chunk);
            length = label;
            newest.extend(ids);
        }
        let known = self.ids.len() - (length - newest.len());
        newest[known..].iter().for_each(|id| self.push(*id));
        self.deltas += 1;
        Ok(())
    }
}

fn decode(chunk: &[u8]) -> (usize, impl Iterator<Item = u64>) {
    let mut words = chunk.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
    (words.next().unwrap() as usize, words.filter(|word| *word != PADDING))
}
