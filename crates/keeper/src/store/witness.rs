//! The witness: where the synced log ends, kept in the machine's memory.
//!
//! The [mark](super::mark) is in the store's folder, so an old copy of that folder has an old mark
//! and looks sound. The witness is outside it, and is found by the store's name. It is written only
//! after a sync, so no crash can leave the store behind it. A reboot erases it.
//!
//! A member's backup keeps its name, but its log goes its own way, so each restored copy has its own
//! witness. A copy makes the earlier ones old only by taking a payment, so a trial does no harm.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path, sync::Once};

use meterline_host::memory;

use super::db::Owner;

pub struct Witness {
    log_end: Number,
    /// The highest [`Owner::restored`] of the copies with this name that have taken a payment.
    in_use: Number,
    restored: u64,
    first_payment: Once,
}

/// It has no file if this machine offers no such memory, and then it is always zero.
#[derive(Default)]
struct Number(Option<File>);

impl Default for Witness {
    fn default() -> Self {
        let (log_end, in_use) = Default::default();
        Self { log_end, in_use, restored: 0, first_payment: Once::new() }
    }
}

impl Witness {
    pub fn open(database: &Path, Owner { instance, restored, .. }: Owner) -> Self {
        Self {
            log_end: Number::open(database, &format!("store-{instance:016x}-{restored}")),
            in_use: Number::open(database, &format!("store-{instance:016x}-in-use")),
            restored,
            first_payment: Once::new(),
        }
    }

    /// Returns a number of records that the log must have had at least.
    pub fn read(&self) -> u64 {
        self.log_end.read()
    }

    pub fn write(&self, log_end: u64) {
        self.log_end.write(log_end);
    }

    /// Whether a copy that was restored later has taken a payment.
    pub fn is_superseded(&self) -> bool {
        self.in_use.read() > self.restored
    }

    pub fn note_payment(&self) {
        self.first_payment.call_once(|| self.in_use.write(self.restored.max(self.in_use.read())));
    }
}

impl Number {
    fn open(database: &Path, name: &str) -> Self {
        let open = || memory::open(&std::path::absolute(database)?.with_file_name(""), name);
        let warn = |error: &io::Error| {
            tracing::warn!(%error, "cannot use /dev/shm, so an old copy of the store would pass");
        };
        Self(open().inspect_err(warn).ok())
    }

    fn read(&self) -> u64 {
        let mut bytes = [0; 16];
        let found = self.0.as_ref().and_then(|file| file.read_exact_at(&mut bytes, 0).ok());
        match found.and_then(|()| borsh::from_slice::<(u64, u64)>(&bytes).ok()) {
            Some((number, inverse)) if number == !inverse => number,
            _ => 0,
        }
    }

    /// A write that fails leaves a lower number, which is still true.
    fn write(&self, number: u64) {
        if let (Some(file), Ok(bytes)) = (&self.0, borsh::to_vec(&(number, !number))) {
            let _ = file.write_all_at(&bytes, 0);
        }
    }
}
