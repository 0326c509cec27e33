//! The witness: where the synced log ends, kept in the machine's memory.
//!
//! The [mark](super::mark) is in the store's folder, so an old copy of that folder has an old mark
//! and looks sound. The witness is outside it, and is found by the store's name. It is written only
//! after a sync, so no crash can leave the store behind it. A reboot erases it.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

use meterline_host::memory;

use super::db::Owner;

/// It has no file if this machine offers no such memory, and then it knows nothing.
#[derive(Default)]
pub struct Witness(Option<File>);

impl Witness {
    pub fn open(database: &Path, owner: Owner) -> Self {
        let open = || {
            let folder = std::path::absolute(database)?.with_file_name("");
            memory::open(&folder, &format!("store-{:016x}", owner.instance))
        };
        let warn = |error: &io::Error| {
            tracing::warn!(%error, "cannot use /dev/shm, so an old copy of the store would pass");
        };
        Self(open().inspect_err(warn).ok())
    }

    /// Returns a number of records that the log must have had at least.
    pub fn read(&self) -> u64 {
        let mut bytes = [0; 16];
        let found = self.0.as_ref().and_then(|file| file.read_exact_at(&mut bytes, 0).ok());
        match found.and_then(|()| borsh::from_slice::<(u64, u64)>(&bytes).ok()) {
            Some((log_end, inverse)) if log_end == !inverse => log_end,
            _ => 0,
        }
    }

    /// A write that fails leaves a lower number, which is still true.
    pub fn write(&self, log_end: u64) {
        if let (Some(file), Ok(bytes)) = (&self.0, borsh::to_vec(&(log_end, !log_end))) {
            let _ = file.write_all_at(&bytes, 0);
        }
    }
}
