//! The high-water mark: a small file beside the database that holds the last synced commit.
//!
//! SQLite takes a damaged frame in its write-ahead log for the torn end of that log, and silently
//! discards it and every commit after it. The mark tells the two apart, because a crash can only
//! tear commits that were never synced. It also reveals a database that was deleted, or replaced
//! by an older copy.
//!
//! The same file has the [tails](super::tail), and carries the lock that keeps compaction away from readers.

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use super::db::{self, Fault, companion};

pub struct Mark {
    /// A lock on this handle lasts until the mark is dropped.
    pub file: File,
}

impl Mark {
    pub fn path(database: &Path) -> PathBuf {
        companion(database, "-synced")
    }

    pub fn open(database: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        Ok(Self { file: options.open(Self::path(database))? })
    }

    /// Returns a number of commits that the database must have at least.
    pub fn read(&self) -> io::Result<u64> {
        let mut bytes = [0; 16];
        if self.file.read_at(&mut bytes, 0)? == 0 {
            return Ok(0);
        }
        let (commits, inverse): (u64, u64) = borsh::from_slice(&bytes)?;
        if commits != !inverse {
            // The mark holds no data of its own, and the next sync rewrites it.
            tracing::warn!("the store's high-water mark is damaged, so it was not checked");
            return Ok(0);
        }
        Ok(commits)
    }

    pub fn write(&self, commits: u64) -> io::Result<()> {
        self.file.write_all_at(&borsh::to_vec(&(commits, !commits))?, 0)
    }
}

/// Fails if a database with this many commits has lost some that were synced. Read the mark first,
/// because another process may be writing to both.
pub fn check(synced: u64, commits: u64) -> db::Result<()> {
    if commits < synced {
        return Err(Fault::Damaged(format!("{synced} commits were synced, and it has {commits}")));
    }
    Ok(())
}
