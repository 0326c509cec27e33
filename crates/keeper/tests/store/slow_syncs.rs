//! A slow disk under a store that always has something to sync.

use std::{
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use tokio::time::sleep;

use crate::open;

static SLOW_FILE: OnceLock<PathBuf> = OnceLock::new();
static SYNCS: AtomicU64 = AtomicU64::new(0);

/// This test's part of the replaced `fsync`.
pub fn sync(path: &Path) {
    if SLOW_FILE.get().is_some_and(|file| file == path) {
        thread::sleep(Duration::from_millis(300));
        SYNCS.fetch_add(1, SeqCst);
    }
}

#[tokio::test]
async fn a_caller_that_comes_straight_back_joins_the_next_slow_sync() {
    let temporary = tempfile::tempdir().unwrap();
    let folder = temporary.path().canonicalize().unwrap();
    let store = open(&folder).unwrap();
    SLOW_FILE.set(folder.join("store-wal")).unwrap();
    let others = store.clone();
    tokio::spawn(async move {
        loop {
            let store = others.clone();
            tokio::spawn(async move { store.synced().await });
            sleep(Duration::from_millis(20)).await;
        }
    });
    store.synced().await.unwrap();
    // On a busy machine it may often be too late.
    for _ in 0..30 {
        let before = SYNCS.load(SeqCst);
        sleep(Duration::from_millis(10)).await;
        store.synced().await.unwrap();
        if SYNCS.load(SeqCst) == before + 1 {
            return;
        }
    }
    panic!("it always waited for two syncs");
}
