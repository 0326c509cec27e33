//! A sync that fails, and a restart on the same machine.
//!
//! Linux reports a failed write-back once, and marks those pages clean. They can still be read from
//! its cache, but no later sync writes them unless they are written again. So this test program
//! also replaces the C library's `pwrite64`, to know which pages are dirty.

use std::{
    collections::BTreeSet,
    ffi::c_int,
    fs,
    io::IoSlice,
    path::{Path, PathBuf},
};

use parking_lot::Mutex;

use crate::{FILES, contents, lay_out, open, open_to_sell, payers, play, try_play};

const PAGE: usize = 4096;

static DISK: Mutex<Option<Disk>> = Mutex::new(None);

#[derive(Default)]
struct Disk {
    folder: PathBuf,
    /// The pages of each file that were written since its last sync.
    dirty: [BTreeSet<usize>; 3],
    durable: [Vec<u8>; 3],
    /// Whether the next sync of the write-ahead log fails.
    fails: bool,
}

impl Disk {
    fn file(&self, path: &Path) -> Option<usize> {
        FILES.iter().position(|name| self.folder.join(name) == path)
    }
}

// SAFETY: the signatures are the C library's, and an `IoSlice` is its `iovec`.
#[expect(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(
    descriptor: c_int,
    bytes: *const u8,
    length: usize,
    at: i64,
) -> isize {
    unsafe extern "C" {
        fn pwritev64(descriptor: c_int, slices: *const IoSlice, count: c_int, at: i64) -> isize;
    }
    // The lock keeps a sync from coming between the write and its record.
    let mut disk = DISK.lock();
    if let Some(disk) = &mut *disk
        && let Some(file) =
            disk.file(&fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap())
    {
        disk.dirty[file].extend(at as usize / PAGE..(at as usize + length).div_ceil(PAGE));
    }
    // SAFETY: the caller passes `length` bytes that can be read.
    unsafe {
        pwritev64(descriptor, &IoSlice::new(std::slice::from_raw_parts(bytes, length)), 1, at)
    }
}

/// This test's part of the replaced `fsync`.
pub fn sync(path: &Path) -> c_int {
    let Some(disk) = &mut *DISK.lock() else { return 0 };
    let Some(file) = disk.file(path) else { return 0 };
    let dirty = std::mem::take(&mut disk.dirty[file]);
    if FILES[file] == "store-wal" && std::mem::take(&mut disk.fails) {
        return -1;
    }
    let now = fs::read(path).unwrap();
    disk.durable[file].resize(now.len(), 0);
    let pages = now.chunks(PAGE).zip(disk.durable[file].chunks_mut(PAGE)).enumerate();
    for (_, (page, durable)) in pages.filter(|(number, _)| dirty.contains(number)) {
        durable.copy_from_slice(page);
    }
    0
}

#[tokio::test]
async fn what_is_confirmed_after_a_failed_sync_and_a_restart_is_on_the_disk() {
    let temporary = tempfile::tempdir().unwrap();
    let folder = temporary.path().canonicalize().unwrap();
    *DISK.lock() = Some(Disk { folder: folder.clone(), ..Disk::default() });
    let first = open_to_sell(&folder).await;
    let payers = payers(400);
    play(&first, &payers, 1).await;
    first.synced().await.unwrap();

    DISK.lock().as_mut().unwrap().fails = true;
    assert!(try_play(&first, &payers, 2).await.is_err());

    // The process ends with no tidying up, and a new one confirms the third round as synced.
    fs::remove_file(folder.join("store-lock")).unwrap();
    let second = open_to_sell(&folder).await;
    let confirmed = play(&second, &payers, 3).await;
    second.synced().await.unwrap();

    let after_a_reboot = lay_out(&DISK.lock().take().unwrap().durable);
    let found = contents(&open(after_a_reboot.path()).unwrap()).await.unwrap();
    assert_eq!(found.receipts, confirmed);
}
