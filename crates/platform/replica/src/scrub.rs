//! Rereads the checkpoint and the log in the background, so that rot and missing files are found
//! before a restart depends on them.
//!
//! A running replica has all but its on-demand layers in memory, so it fetches nothing. The scrub
//! only marks what is damaged. The `monitor` then has a checkpoint written that shares nothing with
//! a damaged one, or purges the log past a damaged segment. A damaged file is removed only after
//! that, like any other file that a durable checkpoint has replaced.

use std::{
    io,
    sync::{Arc, Weak, atomic::Ordering},
    time::Duration,
};

use meterline_host::{Disk, note_rare};
use tokio::time::{Instant, sleep_until};

use crate::{
    Config,
    checkpoint::{Checkpoints, Layer, Manifest},
    format, identity,
    log::{
        Log,
        segment::{self, Record, Segment},
    },
    raft, record,
};

/// Smaller records are read together, so that the scrub of a log wakes its thread less often.
const BYTES_AT_ONCE: u64 = 256 << 10;

/// Runs on a thread that may block. Each pass reads the files that exist when it begins, and is
/// spread over `interval`.
pub async fn run(
    disk: Arc<dyn Disk>,
    config: Arc<Config>,
    checkpoints: Arc<Checkpoints>,
    log: Log,
) -> io::Result<()> {
    let interval = Duration::from_millis(config.tuning.scrub_interval_ms);
    // A start has just read everything else.
    let has_unread = checkpoints.current().is_some_and(|it| !it.on_demand_layers().is_empty());
    let mut next_pass = Instant::now() + if has_unread { Duration::ZERO } else { interval };
    loop {
        sleep_until(next_pass).await;
        next_pass = Instant::now() + interval;
        let (newest, _) = log.synced_end();
        let names = disk.list()?;
        if format::mark(&*disk, &names)? | identity::mark(&*disk, &config, &names)? {
            tracing::error!("a file that marks this folder was missing: check what removed it");
            disk.sync().await?;
        }
        let segments = Vec::from_iter(names.iter().filter_map(|name| segment::parse(name)));
        let is_missing = |wanted: &u64| !segments.iter().any(|(number, _)| number == wanted);
        if let Some(number) = (log.oldest_segment()..=newest).rev().find(is_missing) {
            tracing::error!(number, "a log file is missing: check this replica's disk");
            log.give_up_segment(number).await?;
        }
        let mut bytes = log.with_index(|log| log.weight(0..u64::MAX));
        let mut layers = Vec::new();
        if let Some(checkpoint) = checkpoints.current() {
            if Manifest::read(&*disk).is_err_and(is_damage) {
                tracing::error!("the checkpoint's manifest is damaged: check this replica's disk");
                checkpoint.is_manifest_damaged.store(true, Ordering::Relaxed);
            }
            checkpoint.layers.values().for_each(|layer| layer.check_presence());
            bytes += checkpoint.bytes();
            // They are weak, so that a layer which is replaced meanwhile can go at once.
            layers.extend(checkpoint.layers.values().map(Arc::downgrade));
        }

        let mut pace = Pace { began: Instant::now(), interval, total: bytes.max(1), read: 0 };
        for layer in layers {
            scrub_layer(&layer, &mut pace).await;
        }
        for (number, salt) in segments {
            let name = segment::name(number, salt);
            let Ok(file) = disk.open(&name) else { continue };
            let checked = scrub_segment(&log, Segment { number, salt, file }, &mut pace).await;
            // The file of a segment that has been purged is reused under another name.
            if let Err(error) = checked
                && disk.list()?.contains(&name)
            {
                tracing::error!(%error, "the log is damaged: check this replica's disk");
                note_rare("scrub-found-log-damage");
                log.give_up_segment(number).await?;
            }
        }
    }
}

/// A file that is there and cannot be opened is not damaged: the usual cause is a limit on descriptors.
fn is_damage(error: io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::NotFound)
}

/// A layer remembers by itself that a read has failed.
async fn scrub_layer(layer: &Weak<Layer>, pace: &mut Pace) {
    let mut offset = 0;
    while let Some(layer) = layer.upgrade().filter(|layer| offset < layer.bytes()) {
        let Ok((chunk, next)) = layer.chunk_at(offset) else {
            return note_rare("scrub-found-layer-damage");
        };
        drop(layer);
        offset = next;
        pace.rest_after(chunk.len() as u64).await;
    }
}

/// Every record must be sound, up to the segment's end or to what has been synced of it.
async fn scrub_segment(log: &Log, segment: Segment, pace: &mut Pace) -> io::Result<()> {
    let (writing, synced_bytes) = log.synced_end();
    if segment.number > writing {
        return Ok(());
    }
    let is_being_written = segment.number == writing;
    let end = if is_being_written { synced_bytes } else { segment.file.size()? };
    segment.file.uncache(end);
    let name = segment.name();
    let mut offset = 0;
    while !(is_being_written && offset == end) {
        let length = record::length_at(&*segment.file, &name, offset, end)?;
        let mut body = record::read_at(&*segment.file, &name, offset, length, segment.salt)?;
        if matches!(raft::take(&mut body)?, Record::End) {
            break;
        }
        offset += length;
        pace.rest_after(length).await;
    }
    Ok(())
}

struct Pace {
    began: Instant,
    interval: Duration,
    /// About how many bytes the pass has, and how many it has read.
    total: u64,
    read: u64,
}

impl Pace {
    async fn rest_after(&mut self, bytes: u64) {
        let before = self.read;
        self.read += bytes;
        if before / BYTES_AT_ONCE != self.read / BYTES_AT_ONCE {
            let done = (self.read as f64 / self.total as f64).min(1.0);
            sleep_until(self.began + self.interval.mul_f64(done)).await;
        }
    }
}
