//! Appends chunks to layers, with frequent syncs so that the log's own syncs never queue behind much.

use std::{io, sync::Arc, time::Duration};

use meterline_host::System;
use tokio::{
    task::yield_now,
    time::{Instant, sleep_until},
};

use super::Layer;

const SYNC_BYTES: usize = 2 << 20;
const UNPACED_SYNC_BYTES: usize = 8 << 20;

#[derive(Clone, Copy)]
pub struct Pace {
    sync_bytes: u64,
    bytes_per_s: u64,
}

impl Pace {
    pub fn at_most(system: &dyn System, bytes_per_s: u64) -> Self {
        Self { sync_bytes: system.threshold(SYNC_BYTES) as u64, bytes_per_s }
    }

    pub fn unlimited(system: &dyn System) -> Self {
        Self { sync_bytes: system.threshold(UNPACED_SYNC_BYTES) as u64, bytes_per_s: u64::MAX }
    }
}

pub struct Appender {
    /// The layers that may have writes which are not synced.
    unsynced: Vec<Arc<Layer>>,
    /// What has been written since the last pause, and when that ended.
    burst_bytes: u64,
    burst_began: Instant,
    buffer: Vec<u8>,
}

impl Appender {
    pub fn new() -> Self {
        let (unsynced, buffer) = Default::default();
        Self { unsynced, burst_bytes: 0, burst_began: Instant::now(), buffer }
    }

    pub async fn append(&mut self, layer: &Arc<Layer>, chunk: &[u8], pace: Pace) -> io::Result<()> {
        if !self.unsynced.iter().any(|unsynced| Arc::ptr_eq(unsynced, layer)) {
            self.unsynced.push(layer.clone());
        }
        self.burst_bytes += layer.append(chunk, &mut self.buffer)?;
        if self.burst_bytes >= pace.sync_bytes {
            meterline_host::note_rare("paced-checkpoint");
            self.sync().await?;
            let allowed =
                Duration::from_secs_f64(self.burst_bytes as f64 / pace.bytes_per_s as f64);
            if self.burst_began.elapsed() < allowed {
                sleep_until(self.burst_began + allowed).await;
            } else {
                // This thread also supplies the log's files.
                yield_now().await;
            }
            self.burst_bytes = 0;
            self.burst_began = Instant::now();
        }
        Ok(())
    }

    /// Makes all that was appended durable.
    pub async fn sync(&mut self) -> io::Result<()> {
        while let Some(layer) = self.unsynced.pop() {
            layer.sync().await?;
        }
        Ok(())
    }
}
