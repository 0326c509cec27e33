//! Power cuts. This test program replaces the C library's `fsync` and `fdatasync`, so it knows
//! what each file held when it was last synced. A cut leaves each sector either as it was then or
//! as it is now.

use std::{
    ffi::c_int,
    fs,
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    FILES, contents, failed_sync, lay_out, open_to_sell, payers, play, read_files, slow_syncs,
    tails,
};

const SECTOR: usize = 512;

static DISK: Mutex<Option<Disk>> = Mutex::new(None);
/// How many payments the store has confirmed as synced.
static CONFIRMED: AtomicU64 = AtomicU64::new(0);

struct Disk {
    folder: PathBuf,
    synced: [Vec<u8>; 3],
    random: StdRng,
    /// What each cut left, and how many payments had been confirmed by then.
    cuts: Vec<(tempfile::TempDir, u64)>,
}

impl Disk {
    fn sync(&mut self, file: usize) {
        // The main file is synced only by SQLite's checkpoints, so each of those gets a cut.
        if file == 0 || self.random.random_ratio(1, 8) {
            self.cut();
        }
        self.synced[file] = fs::read(self.folder.join(FILES[file])).unwrap();
    }

    fn cut(&mut self) {
        let confirmed = CONFIRMED.load(SeqCst);
        let survival = [0.0, 0.5, 0.99][self.cuts.len() % 3];
        let mut left = self.synced.clone();
        for (left, now) in left.iter_mut().zip(read_files(&self.folder)) {
            for (start, sector) in (0..).step_by(SECTOR).zip(now.chunks(SECTOR)) {
                if self.random.random_bool(survival) {
                    left.resize(left.len().max(start + sector.len()), 0);
                    left[start..][..sector.len()].copy_from_slice(sector);
                }
            }
        }
        self.cuts.push((lay_out(&left), confirmed));
    }
}

// SAFETY: the signature is the C library's, and no test here needs a real sync.
#[expect(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap();
    if let Some(disk) = &mut *DISK.lock()
        && let Some(file) = FILES.iter().position(|name| disk.folder.join(name) == path)
    {
        disk.sync(file);
    }
    slow_syncs::sync(&path);
    tails::sync(&path);
    failed_sync::sync(&path)
}

// SAFETY: as above.
#[expect(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

#[tokio::test]
async fn a_power_cut_loses_nothing_that_was_synced_and_is_not_taken_for_damage() {
    // The large rounds include several compactions, and a restart of the write-ahead log.
    cut_the_power(400, 300, 5).await;
    // The small ones have tails.
    cut_the_power(2, 60, 1).await;
}

async fn cut_the_power(count: u32, rounds: u32, confirmed_every: u32) {
    let temporary = tempfile::tempdir().unwrap();
    let folder = temporary.path().canonicalize().unwrap();
    let store = open_to_sell(&folder).await;
    let payers = payers(count);
    store.synced().await.unwrap();
    let synced = read_files(&folder);
    CONFIRMED.store(0, SeqCst);
    *DISK.lock() =
        Some(Disk { folder, synced, random: StdRng::seed_from_u64(1), cuts: Vec::new() });

    for round in 1..=rounds {
        let (_, compacted) = tokio::join!(play(&store, &payers, round), store.compact_if_due());
        compacted.unwrap();
        if round % 5 == 0 {
            store.synced().await.unwrap();
        }
        if round % confirmed_every == 0 {
            CONFIRMED.store(u64::from(round * count), SeqCst);
        }
        if round % 30 == 0 {
            DISK.lock().as_mut().unwrap().cut();
        }
    }

    let cuts = DISK.lock().take().unwrap().cuts;
    for (folder, confirmed) in cuts {
        let store = open_to_sell(folder.path()).await;
        let found = contents(&store).await.unwrap().payments();
        assert!(found >= confirmed, "{found} of {confirmed}");
        play(&store, &payers, rounds + 1).await;
        store.compact_if_due().await.unwrap();
        assert_eq!(contents(&store).await.unwrap().payments(), found + u64::from(count));
    }
}
