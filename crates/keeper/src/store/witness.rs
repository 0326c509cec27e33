//! The witness: where the synced log ends, kept on the machine and outside the store's folder.
//!
//! The [mark](super::mark) is in the store's folder, so an old copy of that folder has an old mark
//! and looks sound. The witness is outside it, and is found by the store's name. It is written after
//! each sync of the log, so no crash can leave the store behind it, and is synced before any payment
//! is confirmed. It is in the machine's memory, which a service with a private `/var/tmp` keeps
//! across restarts, and on its disk, which outlasts a reboot.
//!
//! A store has a witness from before it exists. So one without any has come from another machine,
//! and may be an old copy. It is refused until its provider [adopts](crate::Keeper::adopt) it.
//!
//! An adopted store keeps its name, but its log goes its own way, so each generation has its own
//! witness. A copy makes the earlier ones old by taking a payment.

use std::{
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Once,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use meterline_host::memory::{self, Record};

use super::db::{Fault, Owner, Result};

pub struct Witness {
    log_end: Number,
    /// The highest end of the log that this process has recorded.
    recorded: AtomicU64,
    /// The highest [`Owner::restored`] of the copies with this name that have taken a payment.
    in_use: Number,
    restored: u64,
    first_payment: Once,
    /// If there is a doubt, the witness has no files to write to.
    doubt: Option<Doubt>,
}

/// Why a store may not be the newest copy.
enum Doubt {
    Unknown,
    Replaced,
    Behind { witnessed: u64, found: u64 },
}

/// It has a file in each place that this machine offers.
#[derive(Default)]
struct Number(Vec<Record>);

impl Default for Witness {
    fn default() -> Self {
        let (log_end, recorded, in_use) = Default::default();
        Self { log_end, recorded, in_use, restored: 0, first_payment: Once::new(), doubt: None }
    }
}

impl Witness {
    /// Makes the witness of a store that is about to take this name and generation.
    pub fn create(database: &Path, owner: Owner) {
        Number::of_log(database, owner).fill(0);
    }

    /// Opens the store's witness, and compares it with the end of the store's log.
    pub fn open(
        database: &Path,
        owner: Owner,
        read_log_end: impl FnOnce() -> Result<u64>,
    ) -> Result<Self> {
        let Owner { instance, restored, .. } = owner;
        let mut log_end = Number::of_log(database, owner);
        let in_use = Number::open(database, &format!("store-{instance:016x}-in-use"));
        // The witness is read first, because another process may be writing to both.
        let (witnessed, found) = (log_end.read(), read_log_end()?);
        let doubt = match witnessed {
            _ if in_use.read() > Some(restored) => Doubt::Replaced,
            None => Doubt::Unknown,
            Some(witnessed) if found < witnessed => Doubt::Behind { witnessed, found },
            Some(witnessed) => {
                log_end.fill(witnessed);
                return Ok(Self { log_end, in_use, restored, ..Self::default() });
            }
        };
        Ok(Self { doubt: Some(doubt), ..Self::default() })
    }

    /// Whether this machine has no record of the store.
    pub fn is_missing(&self) -> bool {
        matches!(self.doubt, Some(Doubt::Unknown))
    }

    /// Fails unless the store is the newest copy.
    pub fn check(&self) -> Result<()> {
        Err(match self.doubt {
            None => return Ok(()),
            Some(Doubt::Unknown) => Fault::Other(
                "it may be an old copy, since this user has no record of it in this machine's \
                 /dev/shm or /var/tmp. Run this as its gateway's user, and in that gateway's \
                 container. Only if the gateway has moved here, and these are its newest files, \
                 run `meterline adopt-store` here (docs/store.md)"
                    .into(),
            ),
            Some(Doubt::Replaced) => {
                old_copy("a later copy has taken payments on this machine since")
            }
            Some(Doubt::Behind { witnessed, found }) => old_copy(&format!(
                "this machine has synced {witnessed} records of its log, and it has {found}"
            )),
        })
    }

    /// Whether the synced log has grown since this process last called [`Self::record`].
    pub fn is_behind(&self, log_end: u64) -> bool {
        !self.log_end.0.is_empty() && self.recorded.load(Relaxed) < log_end
    }

    /// A record that could not be saved would let an old copy pass, so that ends the store.
    pub fn record(&self, log_end: u64) -> io::Result<()> {
        self.recorded.store(log_end, Relaxed);
        self.log_end.raise(log_end).and_then(|()| self.log_end.sync()).map_err(|error| {
            io::Error::other(format!("its record in /dev/shm or /var/tmp was not saved: {error}"))
        })
    }

    pub fn note_payment(&self) {
        self.first_payment.call_once(|| drop(self.in_use.raise(self.restored)));
    }
}

pub fn old_copy(why: &str) -> Fault {
    Fault::Other(format!(
        "it is an old copy: {why}. Use the newest files. If they are lost, make a backup of this \
         copy, and restore that. Only `exit` uses it as it is, to present its receipts (docs/store.md)"
    ))
}

impl Number {
    fn of_log(database: &Path, Owner { instance, restored, .. }: Owner) -> Self {
        Self::open(database, &format!("store-{instance:016x}-{restored}"))
    }

    fn open(database: &Path, name: &str) -> Self {
        let folder = || Ok::<_, io::Error>(std::path::absolute(database)?.with_file_name(""));
        let opened = [
            folder().and_then(|folder| memory::open(&folder, name)),
            folder().and_then(|folder| memory::open_lasting(&folder, name)),
        ];
        Self(opened.into_iter().filter_map(|file| file.inspect_err(warn).ok()).collect())
    }

    fn read(&self) -> Option<u64> {
        self.0.iter().filter_map(read).max()
    }

    /// Writes the files that are empty, and does without those that have no room.
    fn fill(&mut self, number: u64) {
        let fill = |file: &Record| write(file, number).and_then(|()| file.sync_data());
        self.0.retain(|file| read(file).is_some() || fill(file).inspect_err(warn).is_ok());
    }

    /// Another process may have written a higher number.
    fn raise(&self, number: u64) -> io::Result<()> {
        let mut lower = self.0.iter().filter(|file| read(file) < Some(number));
        lower.try_for_each(|file| write(file, number))
    }

    /// The file on the disk is the last one. Syncing the one in memory would do nothing.
    fn sync(&self) -> io::Result<()> {
        self.0.last().map_or(Ok(()), Record::sync_data)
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
    tracing::warn!(%error, "cannot use /dev/shm or /var/tmp, so a restart may need `adopt-store`");
}
