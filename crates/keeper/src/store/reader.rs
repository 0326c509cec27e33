//! The connection for long reads and for compaction.
//!
//! It is opened with the store and kept, because any error ends the store, and a server may run
//! short of descriptors at any later time.

use std::{fs::TryLockError, path::Path};

use rusqlite::Connection;

use super::{
    db::{self, Head, Result, Singleton},
    mark::Mark,
};

pub struct Reader {
    db: Connection,
    /// Its lock keeps compaction and the readers of other processes apart.
    mark: Mark,
}

impl Reader {
    pub fn open(file: &Path) -> Result<Self> {
        let db = db::connect(file)?;
        // SQLite opens its write-ahead log at the first read.
        Head::load(&db)?;
        Ok(Self { db, mark: Mark::open(file)? })
    }

    /// Runs `read` while no process compacts.
    pub fn read<T>(&self, read: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        self.mark.file.lock_shared()?;
        self.unlock_after(read)
    }

    /// Runs `work` while no other process reads or compacts. If one is doing so, it does nothing.
    pub fn try_alone(&self, work: impl FnOnce(&Connection) -> Result<()>) -> Result<()> {
        match self.mark.file.try_lock() {
            Ok(()) => self.unlock_after(work),
            Err(TryLockError::WouldBlock) => Ok(()),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    fn unlock_after<T>(&self, work: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        let done = work(&self.db);
        self.mark.file.unlock()?;
        done
    }
}
