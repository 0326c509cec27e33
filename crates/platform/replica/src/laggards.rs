//! Keeps a follower that is too slow for the log within a few seconds of its leader.
//!
//! If the leader dies, answers wait for that follower (R8). The usual rules for checkpoints and their
//! transfer count bytes, of which a slow machine or a narrow link may need minutes. So a follower that
//! is behind measures its speed, and its leader sends it layers whenever they save it a few seconds.
//! No command waits for it meanwhile.

use std::time::Duration;

use tokio::time::Instant;

use crate::{checkpoint::Checkpoint, net::Report, node::Node, raft::next_index, trim};

const MEASURE_FOR: Duration = Duration::from_secs(1);
/// A follower that has skipped ahead is level for a moment, and no faster than before.
const REMEMBER_FOR: Duration = Duration::from_secs(10);
/// Layers must save this long, beyond the syncs that they take.
const LEAST_GAIN: Duration = Duration::from_secs(2);
const SYNCS_OF_A_TRANSFER: u32 = 5;

#[derive(Default)]
pub struct SpeedMeter {
    began: Option<(Instant, u64)>,
    measured: Option<(Instant, u64)>,
}

impl SpeedMeter {
    /// In bytes a second. A replica that is level, or that stands still, has no speed.
    pub fn look(&mut self, now: Instant, is_behind: bool, applied_bytes: u64) -> Option<u64> {
        let (since, before) = *self.began.get_or_insert((now, applied_bytes));
        if !is_behind {
            self.began = None;
        } else if now - since >= MEASURE_FOR && applied_bytes > before {
            let speed = (applied_bytes - before) as f64 / (now - since).as_secs_f64();
            (self.began, self.measured) = (Some((now, applied_bytes)), Some((now, speed as u64)));
        }
        self.measured.filter(|(at, _)| now - *at < REMEMBER_FOR).map(|(_, speed)| speed)
    }
}

/// How much of the log a follower gets through in the time that layers must save.
pub fn tolerable_bytes((bytes_per_s, sync_time): (u64, Duration)) -> u64 {
    (bytes_per_s as f64 * (LEAST_GAIN + sync_time * SYNCS_OF_A_TRANSFER).as_secs_f64()) as u64
}

fn allowance(node: &Node, report: &Report) -> Option<u64> {
    let is_led = node.log.leader() == Some(node.config.id);
    report.tolerable_lag_bytes.filter(|_| is_led && !report.serving)
}

/// Whether a follower would gain by a checkpoint of the entries from `covered` on.
pub fn wants_checkpoint(node: &Node, covered: u64) -> bool {
    node.reports().iter().any(|(_, report)| {
        let skipped = covered.max(report.applied + 1)..node.progress.applied() + 1;
        let cost =
            |allowance: u64| allowance.saturating_add(node.checkpoints.usual_bytes_written());
        let saved = || node.log.with_index(|log| log.batch_bytes(skipped));
        allowance(node, report).is_some_and(|allowance| saved() > cost(allowance))
    })
}

/// Whether this follower gets to the checkpoint sooner by its layers than by the log `from` an index.
pub fn gains_by(node: &Node, report: &Report, from: u64, checkpoint: &Checkpoint) -> bool {
    allowance(node, report).is_some_and(|allowance| {
        let skipped = from..next_index(checkpoint.header.last);
        let cost = allowance.saturating_add(trim::bytes_to_send(node, checkpoint, Some(report)));
        node.log.with_index(|log| log.batch_bytes(skipped)) > cost && !checkpoint.is_damaged()
    })
}
