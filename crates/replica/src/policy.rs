//! When to serve, whom to hand over to, when to checkpoint and how much log to keep. Pure; the
//! `monitor` acts on it.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use crate::{ReplicaId, log::Index, net::Report};

/// A disk is slow after this much time in slow syncs: more than one hiccup.
pub const SLOW_DISK: Duration = Duration::from_millis(350);

/// Tells whether the machine has fallen behind what is committed.
#[derive(Default)]
pub struct Lag {
    /// Commit indexes not yet applied, and when each was first seen.
    owed: VecDeque<(u64, Instant)>,
}

impl Lag {
    /// Beyond this many, looks are not remembered. It only makes a long lag seem shorter.
    const LOOKS: usize = 1024;

    /// How long the oldest committed entry has waited to be applied.
    pub fn look(&mut self, now: Instant, committed: u64, applied: u64) -> Duration {
        if self.owed.back().is_none_or(|(index, _)| *index < committed) {
            self.owed.truncate(Self::LOOKS);
            self.owed.push_back((committed, now));
        }
        while self.owed.pop_front_if(|(index, _)| *index <= applied).is_some() {}
        self.owed.front().map_or(Duration::ZERO, |(_, since)| now - *since)
    }
}

/// Whether a peer could do our job better than a slow disk lets us. If all disks are slow, nobody
/// can, and sending clients elsewhere would only add an outage.
pub fn is_fit(report: &Report) -> bool {
    report.serving && report.disk_is_prompt
}

/// The best of the followers to hand over to, given how much of the log each has synced.
pub fn successor(followers: impl Iterator<Item = (ReplicaId, Report, u64)>) -> Option<ReplicaId> {
    let serving = followers.filter(|(_, report, _)| report.serving);
    serving.max_by_key(|(_, report, synced)| (report.disk_is_prompt, *synced)).map(|(id, ..)| id)
}

/// `interval` is the larger of the floor and the last checkpoint, so checkpoints at most double
/// what is written. Replicas take turns, so that a majority always has a quiet disk.
pub fn is_checkpoint_due(id: ReplicaId, grown: u64, interval: u64, peer_is_at_it: bool) -> bool {
    let eighths = if peer_is_at_it { 16 } else { 8 + u64::from(id.0) };
    grown > (interval / 8).saturating_mul(eighths)
}

/// The first index to keep, when a checkpoint covers everything below `covered`.
///
/// Some of what it covers is always kept, for a follower that is a little behind. More is kept for
/// one that `needs` it, unless it is so far behind that a checkpoint would serve it better.
pub fn keep_from(
    log: &Index,
    covered: u64,
    interval: u64,
    needs: impl Iterator<Item = u64>,
) -> u64 {
    let bound = log.reach_back(covered, interval.saturating_mul(2));
    needs.filter(|need| *need >= bound).fold(log.reach_back(covered, interval / 8), u64::min)
}
