//! A slow disk under a store that always has something to sync.

use std::{
    path::{Path, PathBuf},
    sync::OnceLock,
    thread,
    time::{Duration, Instant},
};

use tokio::time::sleep;

use crate::open;

static SLOW_FILE: OnceLock<PathBuf> = OnceLock::new();
const SYNC: Duration = Duration::from_millis(300);

/// This test's part of the replaced `fsync`.
pub fn sync(path: &Path) {
    if SLOW_FILE.get().is_some_and(|file| file == path) {
        thread::sleep(SYNC);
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
        let answered = Instant::now();
        sleep(Duration::from_millis(10)).await;
        store.synced().await.unwrap();
        if answered.elapsed() < SYNC * 3 / 2 {
            return;
        }
    }
    panic!("it always waited for two syncs");
}
