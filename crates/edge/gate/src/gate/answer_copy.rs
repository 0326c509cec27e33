//! The copy of an answer that is being passed on, which is stored with its charge.
//!
//! Payers choose how slowly they read, so a few could hold any amount of memory. A copy that finds
//! none goes on in a file with no name, and so neither waits for another copy nor takes its room.

use std::{env, fs::File, io::Write, os::unix::fs::FileExt, sync::Arc};

use bytes::Bytes;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::{JoinHandle, spawn_blocking},
};

use super::{Gate, memory::SMALL_BODY, whole_answer::MAX_STORED_BYTES};

const MEMORY_BYTES: usize = 256 << 20;
/// How many copies may be on their way from a file to the store.
const READ_BACK: usize = 4;
/// The store may be on the same disk, so the files take at most one part in so many of what is free.
const DISK_PARTS: u64 = 4;

pub struct CopyRoom {
    /// One permit for each byte.
    memory: Arc<Semaphore>,
    read_back: Arc<Semaphore>,
    /// Each file holds a clone.
    files: Arc<()>,
}

impl CopyRoom {
    pub fn new() -> Self {
        let [memory, read_back] = [MEMORY_BYTES, READ_BACK].map(|it| Semaphore::new(it).into());
        Self { memory, read_back, files: Arc::default() }
    }
}

struct Spilled {
    file: File,
    _place: (Arc<()>, OwnedSemaphorePermit),
}

impl Spilled {
    fn create(gate: &Gate) -> Option<Self> {
        let place = (gate.copy_room.files.clone(), gate.upstream.spare_descriptor()?);
        // `/tmp` is often in memory.
        let folder = env::var_os("TMPDIR").unwrap_or("/var/tmp".into());
        let disk = rustix::fs::statvfs(&folder).ok()?;
        let most = (Arc::strong_count(&place.0) * MAX_STORED_BYTES) as u64;
        if most > disk.f_bavail.saturating_mul(disk.f_frsize) / DISK_PARTS {
            return None;
        }
        Some(Self { file: tempfile::tempfile_in(folder).ok()?, _place: place })
    }
}

pub struct AnswerCopy {
    gate: Arc<Gate>,
    length: usize,
    /// What is not in the file.
    bytes: Vec<u8>,
    memory: Vec<OwnedSemaphorePermit>,
    /// A small answer needs no permit.
    room_bytes: usize,
    /// The file is in `writing` while bytes are added to it.
    spilled: Option<Spilled>,
    writing: Option<JoinHandle<Option<Spilled>>>,
}

impl AsRef<[u8]> for AnswerCopy {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl AnswerCopy {
    pub fn new(gate: Arc<Gate>) -> Self {
        let (length, bytes, memory, spilled, writing) = Default::default();
        Self { gate, length, bytes, memory, room_bytes: SMALL_BODY, spilled, writing }
    }

    /// Whether the store can keep it with its `rest`, and drop no answer that is still owed.
    pub fn fits_store(&self, rest: u64) -> bool {
        let size = self.length as u64 + rest;
        size <= SMALL_BODY as u64 || self.gate.instance.keeper.orders().has_room_for(size)
    }

    /// Finds room for what it holds and the `rest`, and says whether there is any. It is safe to cancel.
    pub async fn make_room(&mut self, rest: Option<u64>) -> bool {
        if self.writing.is_none() {
            let has_room = match self.spilled {
                Some(_) => self.bytes.len() <= SMALL_BODY,
                None => self.take_memory(rest),
            };
            if !has_room {
                let (gate, spilled) = (self.gate.clone(), self.spilled.take());
                let (bytes, memory) = (std::mem::take(&mut self.bytes), self.memory.split_off(0));
                self.writing = Some(spawn_blocking(move || {
                    let (mut spilled, _memory) =
                        (spilled.or_else(|| Spilled::create(&gate))?, memory);
                    spilled.file.write_all(&bytes).ok().map(|()| spilled)
                }));
            }
        }
        let Some(writing) = &mut self.writing else { return true };
        (self.spilled, self.writing) = (writing.await.ok().flatten(), None);
        self.spilled.is_some()
    }

    fn take_memory(&mut self, rest: Option<u64>) -> bool {
        let held = self.bytes.len();
        let size = rest.map_or(held.next_power_of_two(), |rest| held + rest as usize);
        if size > self.room_bytes {
            let memory = self.gate.copy_room.memory.clone();
            let Ok(more) = memory.try_acquire_many_owned((size - self.room_bytes) as u32) else {
                return false;
            };
            self.memory.push(more);
            self.bytes.reserve_exact(size - held);
            self.room_bytes = size;
        }
        true
    }

    /// Returns whether the answer can still be stored.
    pub fn push(&mut self, bytes: &[u8]) -> bool {
        self.length += bytes.len();
        let fits = self.length <= MAX_STORED_BYTES;
        if fits {
            self.bytes.extend_from_slice(bytes);
        }
        fits
    }

    /// They keep their room until they are dropped. It is `None` if the disk has failed.
    pub async fn into_bytes(mut self) -> Option<Bytes> {
        if let Some(writing) = self.writing.take() {
            self.spilled = Some(writing.await.ok()??);
        }
        let Some(spilled) = self.spilled.take() else { return Some(Bytes::from_owner(self)) };
        self.memory.push(self.gate.copy_room.read_back.clone().acquire_owned().await.ok()?);
        let reading = spawn_blocking(move || {
            let mut all = vec![0; self.length];
            let (start, end) = all.split_at_mut(self.length - self.bytes.len());
            spilled.file.read_exact_at(start, 0).ok()?;
            end.copy_from_slice(&self.bytes);
            self.bytes = all;
            Some(Bytes::from_owner(self))
        });
        reading.await.ok()?
    }
}
