//! One file of a checkpoint: some of the machine's chunks, each a checksummed record.
//!
//! The file goes when the last checkpoint that has it is dropped, unless the manifest on disk may
//! still list it.

use std::{
    io,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use meterline_host::{Disk, File};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{
    Listed,
    manifest::Written,
    parity::{BLOCK_BYTES, Parity, Stripe},
};
use crate::{error::invalid, record, threads::Helper};

pub const LAYER_PREFIX: &str = "checkpoint-";
/// A file that no manifest has ever listed.
pub const UNFINISHED_PREFIX: &str = "unfinished-";
/// An old layer is given back to the file system in steps of this size.
const SHRINK_BYTES: u64 = 32 << 20;
const SHRINK_PAUSE: Duration = Duration::from_millis(20);
/// What has been read leaves the page cache in steps of this size, so that the same few pages serve
/// again. On a virtual machine, the first touch of a fresh page costs more than reading it.
const UNCACHE_BYTES: u64 = 16 << 20;

/// Where layers are, and the thread that removes them.
#[derive(Clone)]
pub struct Folder {
    pub disk: Arc<dyn Disk>,
    pub chores: Helper,
}

pub struct Layer {
    /// Random. It is in the file's name and in the salt of its checksums.
    id: u64,
    /// If this is a copy of a peer's layer, that layer's id.
    pub source: Option<u64>,
    file: Arc<dyn File>,
    bytes: AtomicU64,
    written_at: u64,
    stage: Mutex<Stage>,
    is_damaged: AtomicBool,
    is_kept: AtomicBool,
    parity: Mutex<Parity>,
    /// Finding them takes a pass over the file, so that is done only once.
    errors: OnceLock<Stripe>,
    folder: Folder,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unfinished,
    /// A restart may find a manifest that lists it.
    Listed,
    Replaced,
}

fn file_name(id: u64, stage: Stage) -> String {
    let prefix = if stage == Stage::Unfinished { UNFINISHED_PREFIX } else { LAYER_PREFIX };
    format!("{prefix}{id:016x}")
}

impl Layer {
    pub fn create(
        folder: &Folder,
        id: u64,
        written_at: u64,
        source: Option<u64>,
    ) -> io::Result<Arc<Self>> {
        let file = folder.disk.create(&file_name(id, Stage::Unfinished))?;
        Ok(Self::new(folder, file, Listed { id, bytes: 0, written_at }, source, Stage::Unfinished))
    }

    /// `names` lists the folder.
    pub fn open(folder: &Folder, listed: Listed, names: &[String]) -> io::Result<Arc<Self>> {
        let name = file_name(listed.id, Stage::Listed);
        if !names.contains(&name) {
            return Err(invalid(format!("{name} is missing")));
        }
        let file = folder.disk.open(&name)?;
        if file.size()? < listed.bytes {
            return Err(invalid(format!("{name} is too short")));
        }
        Ok(Self::new(folder, file, listed, None, Stage::Listed))
    }

    fn new(
        folder: &Folder,
        file: Arc<dyn File>,
        Listed { id, bytes, written_at }: Listed,
        source: Option<u64>,
        stage: Stage,
    ) -> Arc<Self> {
        Arc::new(Self {
            id,
            source,
            file,
            bytes: bytes.into(),
            written_at,
            stage: stage.into(),
            is_damaged: false.into(),
            is_kept: false.into(),
            parity: Mutex::default(),
            errors: OnceLock::new(),
            folder: folder.clone(),
        })
    }

    pub fn name(&self) -> String {
        file_name(self.id, *self.stage.lock())
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn listed(&self) -> Listed {
        Listed { id: self.id, bytes: self.bytes(), written_at: self.written_at }
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// A file that has been removed can still be read through its descriptor, but a start would miss it.
    pub fn check_presence(&self) {
        let stage = self.stage.lock();
        let name = file_name(self.id, *stage);
        if self.folder.disk.open(&name).is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
        {
            let _ = self.note_damage::<()>(Err(invalid(format!("{name} is missing"))));
        }
    }

    /// Returns how many bytes that took. `buffer` is scratch space.
    pub fn append(&self, chunk: &[u8], buffer: &mut Vec<u8>) -> io::Result<u64> {
        assert!(*self.stage.lock() == Stage::Unfinished, "a listed layer never changes");
        let offset = self.bytes();
        buffer.clear();
        record::put(buffer, self.salt(offset), &(), chunk);
        self.file.write_at(buffer, offset)?;
        self.parity.lock().cover(offset, buffer);
        self.bytes.fetch_add(buffer.len() as u64, Relaxed);
        Ok(buffer.len() as u64)
    }

    /// Also lets the file leave the page cache (see [`UNCACHE_BYTES`]).
    pub async fn sync(&self) -> io::Result<()> {
        self.file.sync().await?;
        self.file.uncache(self.bytes());
        Ok(())
    }

    /// The length of the record at `offset`.
    pub fn length_at(&self, offset: u64) -> io::Result<u64> {
        self.note_damage(record::length_at(&*self.file, &self.name(), offset, self.bytes()))
    }

    /// The chunk in the record at `offset`.
    pub fn read(&self, offset: u64, length: u64) -> io::Result<Bytes> {
        let whole =
            record::read_whole_at(&*self.file, &self.name(), offset, length, self.salt(offset));
        let end = offset + length;
        if end == self.bytes() {
            self.file.uncache(end);
        } else if offset / UNCACHE_BYTES != end / UNCACHE_BYTES {
            // Other threads may still be reading the chunks just before this one.
            self.file.uncache(end - UNCACHE_BYTES);
        }
        let whole = self.note_damage(whole)?;
        self.parity.lock().cover(offset, &whole);
        Ok(whole.slice(record::PREFIX_BYTES..))
    }

    /// The chunk at `offset`, and the offset of the next.
    pub fn chunk_at(&self, offset: u64) -> io::Result<(Bytes, u64)> {
        let length = self.length_at(offset)?;
        Ok((self.read(offset, length)?, offset + length))
    }

    /// As [`Self::chunk_at`], after that has failed. The file stays as it is.
    pub fn mended_chunk_at(&self, offset: u64) -> Option<(Bytes, u64)> {
        let mut parity = self.parity.lock().of_whole(self.bytes())?;
        let end = offset + self.parity.lock().length_at(offset)? as u64;
        let errors = self.errors.get_or_init(|| {
            self.salvage(0..self.bytes()).for_each(|(at, block)| parity.fold(at, &block));
            parity
        });
        let skipped = offset % BLOCK_BYTES as u64;
        let blocks = self.salvage(offset - skipped..end).flat_map(|(_, block)| block);
        let found = Vec::from_iter(blocks.skip(skipped as usize).take((end - offset) as usize));
        let is_sound = |it: &[u8]| {
            record::length(it) == Some(it.len()) && record::body(it, self.salt(offset)).is_some()
        };
        let whole = Bytes::from(errors.mend(offset, &found, is_sound)?);
        Some((whole.slice(record::PREFIX_BYTES..), end))
    }

    /// The blocks that begin in `range`, with zeros for those that cannot be read.
    fn salvage(&self, range: Range<u64>) -> impl Iterator<Item = (u64, Vec<u8>)> {
        range.step_by(BLOCK_BYTES).map(|at| {
            let mut block = vec![0; BLOCK_BYTES.min((self.bytes() - at) as usize)];
            if self.file.read_at(&mut block, at).is_err() {
                block.fill(0);
            }
            (at, block)
        })
    }

    /// Call this before a manifest that lists the layer is renamed into place.
    pub fn will_be_listed(&self) -> io::Result<()> {
        let mut stage = self.stage.lock();
        if *stage == Stage::Unfinished {
            let disk = &self.folder.disk;
            disk.rename(&file_name(self.id, *stage), &file_name(self.id, Stage::Listed))?;
        }
        *stage = Stage::Listed;
        Ok(())
    }

    /// Call this once a manifest without the layer is durable.
    pub fn was_replaced(&self) {
        *self.stage.lock() = Stage::Replaced;
    }

    /// Its replacement may lack what could not be read of it, so the file is left to the operator.
    pub fn keep_when_replaced(&self) {
        self.is_kept.store(true, Relaxed);
    }

    pub fn salt(&self, offset: u64) -> u64 {
        self.id.wrapping_add(offset)
    }

    fn note_damage<T>(&self, result: io::Result<T>) -> io::Result<T> {
        if let Err(error) = &result
            && !self.is_damaged.swap(true, Relaxed)
        {
            tracing::error!(%error, "a checkpoint is damaged: check this replica's disk");
        }
        result
    }
}

impl Written for Arc<Layer> {
    fn written_at(&self) -> u64 {
        self.written_at
    }

    fn written_bytes(&self) -> u64 {
        self.bytes()
    }
}

impl Drop for Layer {
    fn drop(&mut self) {
        if *self.stage.get_mut() == Stage::Replaced && *self.is_kept.get_mut() {
            let _ = self.folder.disk.rename(&self.name(), &format!("kept-{}", self.name()));
        } else if *self.stage.get_mut() != Stage::Listed {
            let disk = self.folder.disk.clone();
            self.folder.chores.spawn(discard(disk, self.name(), self.file.clone(), self.bytes()));
        }
    }
}

/// Freeing gigabytes at once would stall every sync on the same file system.
/// If this fails or is cut short, the next start removes the file.
async fn discard(disk: Arc<dyn Disk>, name: String, file: Arc<dyn File>, mut bytes: u64) {
    if disk.remove(&name).is_err() {
        return;
    }
    while bytes > SHRINK_BYTES && file.resize(bytes - SHRINK_BYTES).is_ok() {
        bytes -= SHRINK_BYTES;
        sleep(SHRINK_PAUSE).await;
    }
}
