//! The witness: where the synced log ends, kept on the machine and outside the store's folder.
//!
//! The [mark](super::mark) is in the store's folder, so an old copy of that folder has an old mark
//! and looks sound. The witness is outside it, and is found by the store's name. It is written after
//! each sync of the log, so no crash can leave the store behind it. It is synced before any payment
//! is confirmed, or else a [tail](super::tail) is.
//!
//! A store has a witness from before it exists. So one without any has come from another machine,
//! and may be an old copy. It is refused until all hubs vouch for it, or its provider
//! [adopts](crate::Keeper::adopt) it.
//!
//! An adopted store keeps its name, but its log goes its own way, so each generation has its own
//! witness. A copy makes the earlier ones old by taking a payment.

use std::{
    io,
    path::Path,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use meterline_host::memory::Witnessed;
use parking_lot::Mutex;
use rusqlite::Connection;

use super::{
    db::{Fault, Owner, Result},
    tail,
};

pub const UNKNOWN: &str = "it may be an old copy, since this user has no record of it in this machine's \
    /dev/shm or /var/tmp. Run this as its gateway's user, and in that gateway's container. A gateway \
    that has moved here starts by itself once every hub answers, if one has the store's anchor. \
    Otherwise, only if these are its newest files, run `meterline adopt-store` here (docs/store.md)";

pub struct Witness {
    log_end: Witnessed,
    /// The highest end of the log that this process has recorded.
    recorded: AtomicU64,
    /// The highest [`Owner::restored`] of the copies with this name that have taken a payment.
    in_use: Witnessed,
    /// Raising a number reads it and then writes it.
    raising: Mutex<()>,
    restored: u64,
    has_noted_payment: AtomicBool,
    /// If there is a doubt, the witness has no files to write to.
    doubt: Option<Doubt>,
}

/// Why a store may not be the newest copy.
enum Doubt {
    Unknown,
    Migrating,
    Replaced,
    Behind { witnessed: u64, found: u64 },
    Lacking,
}

impl Default for Witness {
    fn default() -> Self {
        let (log_end, recorded, in_use, raising, has_noted_payment) = Default::default();
        Self { log_end, recorded, in_use, raising, restored: 0, has_noted_payment, doubt: None }
    }
}

impl Witness {
    /// Makes the witness of a store that is about to take this name and generation.
    pub fn create(database: &Path, owner: Owner) {
        Self::create_at(database, owner, 0);
    }

    /// The same for a store that has a log already. A witness that exists is left as it is.
    pub fn create_at(database: &Path, owner: Owner, log_end: u64) {
        number_of_log(database, owner).fill(log_end);
    }

    /// Opens the store's witness, and compares it with the end of the store's log.
    pub fn open(
        database: &Path,
        owner: Owner,
        read_log_end: impl FnOnce() -> Result<u64>,
    ) -> Result<Self> {
        let Owner { instance, restored, .. } = owner;
        let mut log_end = number_of_log(database, owner);
        let in_use = number(database, &format!("store-{instance:016x}-in-use"));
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

    /// Gives the store the last round, if it lacks only that.
    pub fn complete(self, db: &mut Connection, owner: Owner) -> Result<Self> {
        let Some(file) = self.log_end.lasting() else { return Ok(self) };
        if tail::complete(db, owner, file)? {
            return Ok(self);
        }
        Ok(Self { doubt: Some(Doubt::Lacking), ..Self::default() })
    }

    /// For a store whose move into PostgreSQL has begun.
    pub fn while_migrating(self) -> Self {
        match self.doubt {
            None | Some(Doubt::Unknown) => {
                Self { doubt: Some(Doubt::Migrating), ..Self::default() }
            }
            Some(_) => self,
        }
    }

    /// Whether only its provider can say that the store is the newest copy.
    pub fn needs_word(&self) -> bool {
        matches!(self.doubt, Some(Doubt::Unknown | Doubt::Migrating))
    }

    /// Fails unless the store is the newest copy.
    pub fn check(&self) -> Result<()> {
        Err(match self.doubt {
            None => return Ok(()),
            Some(Doubt::Unknown) => Fault::Other(UNKNOWN.into()),
            Some(Doubt::Migrating) => Fault::Other(
                "it is an old copy: it was moved into PostgreSQL. If that was interrupted, run \
                 `meterline migrate-store --to` again, or `meterline adopt-store` to keep the file"
                    .into(),
            ),
            Some(Doubt::Replaced) => {
                old_copy("a later copy has taken payments on this machine since")
            }
            Some(Doubt::Lacking) => old_copy("it lacks a commit that this machine has synced"),
            Some(Doubt::Behind { witnessed, found }) => old_copy(&format!(
                "this machine has synced {witnessed} records of its log, and it has {found}"
            )),
        })
    }

    /// Whether the synced log has grown since this process last called [`Self::record`].
    pub fn is_behind(&self, log_end: u64) -> bool {
        self.log_end.is_kept() && self.recorded.load(Relaxed) < log_end
    }

    /// A record that could not be saved would let an old copy pass, so that ends the store.
    pub fn record(&self, log_end: u64) -> io::Result<()> {
        self.save(&self.log_end, log_end).map(|()| _ = self.recorded.fetch_max(log_end, Relaxed))
    }

    /// It is durable after the next [`Self::record`].
    pub fn write_tail(&self, turn: u64, sealed: &[u8]) -> io::Result<()> {
        self.log_end.lasting().map_or(Ok(()), |file| tail::write(file, turn, sealed))
    }

    /// As [`Self::record`] with no sync, for records that a synced tail has.
    pub fn raise(&self, log_end: u64) -> io::Result<()> {
        let _turn = self.raising.lock();
        self.log_end.raise(log_end).map_err(not_saved)
    }

    /// Whether there are earlier generations, and this process has yet to make them old.
    pub fn must_note_payment(&self) -> bool {
        self.restored > 0 && !self.has_noted_payment.load(Relaxed)
    }

    /// Makes the earlier generations old. A failure ends the store, as in [`Self::record`].
    pub fn note_payment(&self) -> io::Result<()> {
        self.save(&self.in_use, self.restored).map(|()| self.has_noted_payment.store(true, Relaxed))
    }

    fn save(&self, number: &Witnessed, value: u64) -> io::Result<()> {
        let turn = self.raising.lock();
        let raised = number.raise(value);
        drop(turn);
        raised.and_then(|()| number.sync()).map_err(not_saved)
    }
}

fn not_saved(error: io::Error) -> io::Error {
    io::Error::other(format!("its record in /dev/shm or /var/tmp was not saved: {error}"))
}

pub fn old_copy(why: &str) -> Fault {
    Fault::Other(format!(
        "it is an old copy: {why}. Use the newest files. If they are lost, make a backup of this \
         copy, and restore that. Only `exit` uses it as it is, to present its receipts (docs/store.md)"
    ))
}

fn number_of_log(database: &Path, Owner { instance, restored, .. }: Owner) -> Witnessed {
    number(database, &format!("store-{instance:016x}-{restored}"))
}

fn number(database: &Path, name: &str) -> Witnessed {
    Witnessed::open(&Path::new(".").join(database).with_file_name(""), name)
}
