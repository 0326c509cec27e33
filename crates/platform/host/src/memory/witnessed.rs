//! A number that a machine keeps about a folder, by which an old copy of that folder is told from the newest.

use std::{io, os::unix::fs::FileExt, path::Path};

use super::Record;

/// It has a file in each place that this machine offers: in its memory, which a service with a
/// private `/var/tmp` keeps across restarts, and on its disk, which outlasts a reboot.
#[derive(Default)]
pub struct Witnessed(Vec<Record>);

impl Witnessed {
    pub fn open(folder: &Path, name: &str) -> Self {
        let opened = [super::open(folder, name), super::open_lasting(folder, name)];
        Self(opened.into_iter().filter_map(|file| file.inspect_err(warn).ok()).collect())
    }

    /// Whether it has any file.
    pub fn is_kept(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn read(&self) -> Option<u64> {
        self.0.iter().filter_map(read).max()
    }

    /// Writes the files that are empty, and does without those that have no room.
    pub fn fill(&mut self, number: u64) {
        let fill = |file: &Record| write(file, number).and_then(|()| file.sync_data());
        self.0.retain(|file| read(file).is_some() || fill(file).inspect_err(warn).is_ok());
    }

    /// Another process may have written a higher number.
    pub fn raise(&self, number: u64) -> io::Result<()> {
        let mut lower = self.0.iter().filter(|file| read(file) < Some(number));
        lower.try_for_each(|file| write(file, number))
    }

    /// Syncing the file in memory would do nothing.
    pub fn sync(&self) -> io::Result<()> {
        self.lasting().map_or(Ok(()), Record::sync_data)
    }

    /// The file on the disk, or else the other. All but its first 16 bytes are the caller's.
    pub fn lasting(&self) -> Option<&Record> {
        self.0.last()
    }
}

fn read(file: &Record) -> Option<u64> {
    let mut bytes = [0; 16];
    file.read_exact_at(&mut bytes, 0).ok()?;
    let (number, inverse): (u64, u64) = borsh::from_slice(&bytes).ok()?;
    (number == !inverse).then_some(number)
}

fn write(file: &Record, number: u64) -> io::Result<()> {
    file.write_all_at(&borsh::to_vec(&(number, !number))?, 0)
}

fn warn(error: &io::Error) {
    tracing::warn!(%error, "cannot use /dev/shm or /var/tmp, so a restart may be refused");
}
