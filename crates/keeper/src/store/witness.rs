//! The witness: where the synced log ends, kept on the machine and outside the store's folder.
//!
//! The [mark](super::mark) is in the store's folder, so an old copy of that folder has an old mark
//! and looks sound. The witness is outside it, and is found by the store's name. It is written only
//! after a sync, so no crash can leave the store behind it. It is in the machine's memory, which
//! a service with a private `/var/tmp` keeps across restarts, and on its disk, which outlasts a reboot.
//!
//! A member's backup keeps its name, but its log goes its own way, so each restored copy has its own
//! witness. A copy makes the earlier ones old only by taking a payment, so a trial does no harm.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path, sync::Once};

use meterline_host::memory;

use super::db::{Fault, Owner, Result};

pub struct Witness {
    log_end: Number,
    /// The highest [`Owner::restored`] of the copies with this name that have taken a payment.
    in_use: Number,
    restored: u64,
    first_payment: Once,
    /// Why the store is an old copy, if it is one. Its witness then has no files to write to.
    why_old: Option<String>,
}

/// It has a file in each place that this machine offers. With none it is always zero.
#[derive(Default)]
struct Number(Vec<File>);

impl Default for Witness {
    fn default() -> Self {
        let (log_end, in_use) = Default::default();
        Self { log_end, in_use, restored: 0, first_payment: Once::new(), why_old: None }
    }
}

impl Witness {
    /// Opens the store's witness, and compares it with the end of the store's log.
    pub fn open(
        database: &Path,
        Owner { instance, restored, .. }: Owner,
        read_log_end: impl FnOnce() -> Result<u64>,
    ) -> Result<Self> {
        let log_end = Number::open(database, &format!("store-{instance:016x}-{restored}"));
        let in_use = Number::open(database, &format!("store-{instance:016x}-in-use"));
        // The witness is read first, because another process may be writing to both.
        let (witnessed, found) = (log_end.read(), read_log_end()?);
        let why = if in_use.read() > restored {
            "a backup of it has been restored on this machine, and has taken payments since. Use \
             that one"
                .into()
        } else if found < witnessed {
            format!(
                "this machine has synced {witnessed} records of its log, and it has {found}. Use \
                 the newest files. If they are lost, make a backup of this copy, and restore that"
            )
        } else {
            return Ok(Self { log_end, in_use, restored, ..Self::default() });
        };
        Ok(Self { why_old: Some(why), ..Self::default() })
    }

    /// Fails if the store is an old copy.
    pub fn check(&self) -> Result<()> {
        let Some(why) = &self.why_old else { return Ok(()) };
        Err(Fault::Other(format!(
            "it is an old copy: {why}. Only `exit` uses it, to present its receipts (docs/store.md)"
        )))
    }

    pub fn write(&self, log_end: u64) {
        self.log_end.write(log_end);
    }

    pub fn note_payment(&self) {
        self.first_payment.call_once(|| self.in_use.write(self.restored.max(self.in_use.read())));
    }
}

impl Number {
    fn open(database: &Path, name: &str) -> Self {
        let folder = || Ok::<_, io::Error>(std::path::absolute(database)?.with_file_name(""));
        let opened = [
            ("/dev/shm", folder().and_then(|folder| memory::open(&folder, name))),
            ("/var/tmp", folder().and_then(|folder| memory::open_lasting(&folder, name))),
        ];
        let usable = |(place, file): (&str, io::Result<File>)| {
            let warn = |error: &io::Error| {
                tracing::warn!(%error, "cannot use {place}, so an old copy of the store may pass");
            };
            file.inspect_err(warn).ok()
        };
        Self(opened.into_iter().filter_map(usable).collect())
    }

    fn read(&self) -> u64 {
        let read = |file: &File| {
            let mut bytes = [0; 16];
            file.read_exact_at(&mut bytes, 0).ok()?;
            let (number, inverse): (u64, u64) = borsh::from_slice(&bytes).ok()?;
            (number == !inverse).then_some(number)
        };
        self.0.iter().filter_map(read).max().unwrap_or(0)
    }

    /// A write that fails, or that a loss of power undoes, leaves a lower number, which is still true.
    fn write(&self, number: u64) {
        let Ok(bytes) = borsh::to_vec(&(number, !number)) else { return };
        for file in &self.0 {
            let _ = file.write_all_at(&bytes, 0);
        }
    }
}
