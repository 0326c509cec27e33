//! The charges that are being saved, and whose answers have therefore not left.
//!
//! A server that ends in that time has charged for nothing, so those sales are cancelled: by itself
//! if it is stopped, and by the next process if it is killed. The list cannot be on the disk, where a
//! power cut could bring back an entry whose answer did leave. So it is in a file in the machine's
//! memory, which outlives a process and is either current or gone. If it is gone, the charges are
//! [in doubt](super::doubts).

use std::{os::unix::fs::FileExt, path::Path, sync::Arc};

use anyhow::Result;
use meterline_host::memory;
use meterline_keeper::store::SaleKey;
use parking_lot::Mutex;

use super::book::Book;

const EMPTY: SaleKey = [0; 16];

pub struct Unsent {
    book: Book,
    file_name: String,
    /// A copy of the slots, if the machine has a place for it.
    file: Option<memory::Record>,
    /// Whether the last process's list was still there.
    pub has_survived: bool,
    slots: Mutex<Slots>,
}

/// Each one in use belongs to a call, so the limits on calls bound them.
#[derive(Default)]
struct Slots {
    keys: Vec<SaleKey>,
    free: Vec<usize>,
    is_closed: bool,
}

/// One entry. If it is dropped, as when its payer hangs up, the charge stands.
pub struct Entry {
    list: Arc<Unsent>,
    slot: Option<usize>,
}

impl Unsent {
    /// Cancels the sales that the last process in `folder` left unsent. The caller has its lock.
    pub async fn open(folder: &Path, book: Book) -> Result<Arc<Self>> {
        // A member's backup has that member's name, and must not touch its list.
        let file_name = format!("unsent-{:016x}-{}", book.store.instance(), book.store.restored());
        let file = memory::open(folder, &file_name).inspect_err(|error| {
            tracing::warn!(%error, "without /dev/shm, a kill can leave unanswered calls charged");
        });
        let mut list =
            Self { book, file_name, file: file.ok(), has_survived: false, slots: Mutex::default() };
        if let Some(file) = list.file.as_ref() {
            let mut keys = vec![0; file.metadata()?.len() as usize];
            file.read_exact_at(&mut keys, 0)?;
            list.cancel(keys.as_chunks().0);
            list.has_survived = !keys.is_empty();
            if list.has_survived {
                list.book.store.synced().await?;
                keys.fill(0);
                file.write_all_at(&keys, 0)?;
            }
        }
        Ok(list.into())
    }

    /// Gives the file a first slot, by which the next process knows that it is not a new one.
    pub fn begin(&self) {
        self.write(0, EMPTY);
    }

    /// Call it before the charge is recorded. Returns `None` once the list is closed.
    pub fn add(self: &Arc<Self>, key: SaleKey) -> Option<Entry> {
        let mut slots = self.slots.lock();
        if slots.is_closed {
            return None;
        }
        let slot = slots.free.pop().unwrap_or_else(|| {
            slots.keys.push(EMPTY);
            slots.keys.len() - 1
        });
        slots.keys[slot] = key;
        self.write(slot, key);
        Some(Entry { list: self.clone(), slot: Some(slot) })
    }

    /// Cancels the sales on the list. None of their answers will leave.
    pub fn close(&self) {
        let mut slots = self.slots.lock();
        slots.is_closed = true;
        self.cancel(&slots.keys);
    }

    /// Call it once the cancellations are on the disk.
    pub fn remove_file(&self) {
        let _ = memory::remove(&self.file_name);
    }

    fn cancel(&self, keys: &[SaleKey]) {
        keys.iter().filter(|key| **key != EMPTY).for_each(|key| self.book.cancel(*key));
    }

    fn write(&self, slot: usize, key: SaleKey) {
        let offset = (slot * size_of::<SaleKey>()) as u64;
        if self.file.as_ref().is_some_and(|file| file.write_all_at(&key, offset).is_err()) {
            // A list that is out of date is worse than none.
            self.remove_file();
        }
    }
}

impl Entry {
    /// Takes the entry off the list. Returns whether its answer may leave.
    pub fn release(&mut self) -> bool {
        let mut slots = self.list.slots.lock();
        let Some(slot) = self.slot.take().filter(|_| !slots.is_closed) else { return false };
        self.list.write(slot, EMPTY);
        self.list.book.confirm(std::mem::replace(&mut slots.keys[slot], EMPTY));
        slots.free.push(slot);
        true
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.release();
    }
}
