//! The archive as a hub's replica meets it: some way off, and now and then failing.

use std::{io, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use meterline_archive::{Memory, Store};
use parking_lot::Mutex;

use crate::dice::Dice;

pub struct Distant {
    pub objects: Arc<Memory>,
    pub dice: Mutex<Dice>,
}

impl Distant {
    async fn travel(&self, longest_ms: u64) -> io::Result<()> {
        let (delay, lost) = {
            let mut dice = self.dice.lock();
            (dice.roll(0..=longest_ms), dice.chance(0.005))
        };
        tokio::time::sleep(Duration::from_millis(delay)).await;
        if lost { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
    }
}

#[async_trait]
impl Store for Distant {
    async fn get(&self, path: &str) -> io::Result<Option<Bytes>> {
        self.travel(20).await?;
        self.objects.get(path).await
    }

    /// It may take longer than a block, and may have happened though it failed.
    async fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        let longest_ms = if self.dice.lock().chance(0.05) { 3000 } else { 50 };
        self.travel(longest_ms).await?;
        self.objects.put(path, bytes).await?;
        self.travel(20).await
    }

    async fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.travel(20).await?;
        self.objects.list(folder).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.travel(20).await?;
        self.objects.remove(path).await
    }
}
