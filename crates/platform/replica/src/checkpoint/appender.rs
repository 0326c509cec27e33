//! Appends chunks to layers, with frequent syncs so that the log's own syncs never queue behind much.

use std::{io, sync::Arc, time::Duration};

use meterline_host::System;
use tokio::time::{Instant, sleep_until};

use super::Layer;

const SYNC_BYTES: usize = 2 << 20;
/// A replica that is being sent layers confirms nothing meanwhile, so nobody waits for its log.
const UNPACED_SYNC_BYTES: usize = 8 << 20;

pub struct Appender {
    sync_bytes: u64,
    bytes_per_s: u64,
    /// The one layer that may have writes which are not synced.
    unsynced: Option<Arc<Layer>>,
    /// What has been written since the last pause, and when that ended.
    burst_bytes: u64,
    burst_began: Instant,
    buffer: Vec<u8>,
}

impl Appender {
    pub fn paced(system: &dyn System, bytes_per_s: u64) -> Self {
        Self::new(system.threshold(SYNC_BYTES), bytes_per_s)
    }

    pub fn unpaced(system: &dyn System) -> Self {
        Self::new(system.threshold(UNPACED_SYNC_BYTES), u64::MAX)
    }

    fn new(sync_bytes: usize, bytes_per_s: u64) -> Self {
        Self {
            sync_bytes: sync_bytes as u64,
            bytes_per_s,
            unsynced: None,
            burst_bytes: 0,
            burst_began: Instant::now(),
            buffer: Vec::new(),
        }
    }

    pub async fn append(&mut self, layer: &Arc<Layer>, chunk: &[u8]) -> io::Result<()> {
        if self.unsynced.as_ref().is_some_and(|unsynced| !Arc::ptr_eq(unsynced, layer)) {
            self.sync().await?;
        }
        self.unsynced = Some(layer.clone());
        self.burst_bytes += layer.append(chunk, &mut self.buffer)?;
        if self.burst_bytes >= self.sync_bytes {
            meterline_host::note_rare("paced-checkpoint");
            self.sync().await?;
            let allowed =
                Duration::from_secs_f64(self.burst_bytes as f64 / self.bytes_per_s as f64);
            if self.burst_began.elapsed() < allowed {
                sleep_until(self.burst_began + allowed).await;
            }
            self.burst_bytes = 0;
            self.burst_began = Instant::now();
        }
        Ok(())
    }

    /// Makes all that was appended durable.
    pub async fn sync(&mut self) -> io::Result<()> {
        match self.unsynced.take() {
            Some(layer) => layer.sync().await,
            None => Ok(()),
        }
    }
}
