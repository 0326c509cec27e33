//! How fast a leader sends old log and checkpoints to followers that the group can do without.
//! Pure: the time is handed in.
//!
//! Sent as fast as they will go, they fill the leader's network, which its clients and its commits
//! need. No fixed pace suits both a wide network and a narrow one. So the pace rises while commits
//! take as long as usual, and falls when they are late.

use std::{mem::take, time::Duration};

use tokio::time::Instant;

use crate::{ReplicaId, Tuning};

/// It starts at this fraction of the most, and never falls below it.
const LEAST: u64 = 16;
/// At each heartbeat it gains this fraction of the most, or loses a quarter.
const GAIN: u64 = 64;
/// What is usual is the mean over about this many heartbeats. So lateness that has another cause
/// becomes usual, and no follower is held back for ever.
const MEMORY: u32 = 200;

pub struct Throttle {
    heartbeat: Duration,
    most: u64,
    bytes_per_s: u64,
    /// The commits since the last heartbeat: how many, and their times added up.
    commits: (u32, Duration),
    usual: Option<Duration>,
    stragglers: Vec<ReplicaId>,
    free_at: Option<Instant>,
}

impl Throttle {
    pub fn new(tuning: &Tuning) -> Self {
        let most = tuning.catch_up_bytes_per_s;
        Self {
            heartbeat: tuning.heartbeats(1),
            most,
            bytes_per_s: most.div_ceil(LEAST),
            commits: Default::default(),
            usual: None,
            stragglers: Vec::new(),
            free_at: None,
        }
    }

    pub fn committed(&mut self, took: Duration) {
        self.commits = (self.commits.0 + 1, self.commits.1 + took);
    }

    /// Once a heartbeat. Only the `stragglers` are held to the pace, which they share.
    pub fn adjust(&mut self, now: Instant, stragglers: Vec<ReplicaId>) {
        let (count, total) = take(&mut self.commits);
        let is_late = total.checked_div(count).is_some_and(|took| {
            let usual = self.usual.get_or_insert(took);
            *usual = (*usual * (MEMORY - 1) + took) / MEMORY;
            took > *usual + self.heartbeat / 4
        });
        let is_used = self.free_at.is_some_and(|free_at| now < free_at + self.heartbeat);
        let pace = match is_used && !is_late {
            true => self.bytes_per_s.saturating_add(self.most / GAIN),
            false => self.bytes_per_s / 4 * 3,
        };
        self.bytes_per_s = pace.clamp(self.most.div_ceil(LEAST), self.most);
        self.stragglers = stragglers;
    }

    /// Takes note of bytes sent to `peer`. If more must wait, says until when.
    pub fn sent(&mut self, now: Instant, peer: ReplicaId, bytes: usize) -> Option<Instant> {
        if !self.stragglers.contains(&peer) {
            return None;
        }
        // Time that went on reading and sending them counts, unless it was a pause.
        let from = self.free_at.filter(|free_at| now < *free_at + self.heartbeat).unwrap_or(now);
        let due = Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64);
        Some(*self.free_at.insert(from + due)).filter(|free_at| *free_at > now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// The MiB sent in the tenth second, and the longest queue in ms, over a link with room for so
    /// many MiB a second. Commits wait in the same queue, and take `extra_ms` once sending begins.
    fn catch_up(room: f64, extra_ms: u64) -> (usize, u64) {
        let (mut throttle, peer) = (Throttle::new(&Tuning::default()), ReplicaId(1));
        let (start, mut free_at) = (Instant::now(), None);
        let (mut queue_ms, mut longest, mut sent) = (0.0_f64, 0, 0);
        throttle.committed(Duration::from_millis(5));
        for ms in 0..10_000 {
            let now = start + Duration::from_millis(ms);
            if ms % 50 == 0 {
                throttle.adjust(now, vec![peer]);
            }
            if free_at.is_none_or(|free_at| free_at <= now) {
                free_at = throttle.sent(now, peer, MIB);
                queue_ms += 1000.0 / room;
                sent += usize::from(ms >= 9000);
            }
            queue_ms = (queue_ms - 1.0).max(0.0);
            longest = longest.max(queue_ms as u64);
            throttle.committed(Duration::from_millis(5 + extra_ms + queue_ms as u64));
        }
        (sent, longest)
    }

    #[test]
    fn a_straggler_gets_the_room_that_commits_leave() {
        for (case, room, extra_ms, expected) in [
            ("a wide network", 2000.0, 0, 250..=260),
            ("a narrow one", 80.0, 0, 60..=85),
            ("commits that stay late", 2000.0, 100, 16..=17),
            ("or only a little, which becomes usual", 2000.0, 20, 250..=260),
        ] {
            let (sent, longest_ms) = catch_up(room, extra_ms);
            assert!(expected.contains(&sent) && longest_ms < 50, "{case}: {sent}, {longest_ms}");
        }
    }

    #[test]
    fn nobody_else_waits() {
        let (mut throttle, now) = (Throttle::new(&Tuning::default()), Instant::now());
        throttle.adjust(now, vec![ReplicaId(1)]);
        assert!(throttle.sent(now, ReplicaId(1), MIB).is_some());
        assert_eq!(throttle.sent(now, ReplicaId(2), MIB), None);
    }
}
