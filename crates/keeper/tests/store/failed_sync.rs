//! A sync that fails, and a restart on the same machine.
//!
//! Linux reports a failed write-back once, and marks those pages clean. They can still be read from
//! its cache, but no later sync writes them unless they are changed again.

use std::{
    ffi::c_int,
    fs,
    path::{Path, PathBuf},
};

use meterline_protocol::{Amount, Epoch};
use parking_lot::Mutex;

use crate::{
    Day, FILES, contents, lay_out, open, payers, play,
    traffic::{STEP, sell},
};

const PAGE: usize = 4096;

static DISK: Mutex<Option<Disk>> = Mutex::new(None);

#[derive(Default)]
struct Disk {
    folder: PathBuf,
    /// What the cache held at each file's last sync. A page that is still the same is clean.
    clean: [Vec<u8>; 3],
    durable: [Vec<u8>; 3],
    /// Whether the next sync of the write-ahead log fails.
    fails: bool,
}

/// This test's part of the replaced `fsync`.
pub fn sync(path: &Path) -> c_int {
    let Some(disk) = &mut *DISK.lock() else { return 0 };
    let Some(file) = FILES.iter().position(|name| disk.folder.join(name) == path) else { return 0 };
    let fails = FILES[file] == "store-wal" && std::mem::take(&mut disk.fails);
    let now = fs::read(path).unwrap();
    disk.durable[file].resize(now.len(), 0);
    let mut clean = disk.clean[file].chunks(PAGE);
    for (page, durable) in now.chunks(PAGE).zip(disk.durable[file].chunks_mut(PAGE)) {
        if clean.next() != Some(page) && !fails {
            durable.copy_from_slice(page);
        }
    }
    disk.clean[file] = now;
    if fails { -1 } else { 0 }
}

#[tokio::test]
async fn what_is_confirmed_after_a_failed_sync_and_a_restart_is_on_the_disk() {
    let temporary = tempfile::tempdir().unwrap();
    let folder = temporary.path().canonicalize().unwrap();
    *DISK.lock() = Some(Disk { folder: folder.clone(), ..Disk::default() });
    let first = open(&folder).unwrap();
    let payers = payers(&first, 400);
    play(&first, &payers, 1).await;
    first.synced().await.unwrap();

    DISK.lock().as_mut().unwrap().fails = true;
    let sold = sell(&first, &payers, Amount(2 * STEP.0), Epoch(1), Day(0)).await;
    assert!(sold.is_err() || first.synced().await.is_err());

    // The process ends with no tidying up, and a new one confirms the third round as synced.
    let second = open(&folder).unwrap();
    let confirmed = play(&second, &payers, 3).await;
    second.synced().await.unwrap();

    let after_a_reboot = lay_out(&DISK.lock().take().unwrap().durable);
    let found = contents(&open(after_a_reboot.path()).unwrap()).await.unwrap();
    assert_eq!(found.receipts, confirmed);
}
