//! How fast a leader sends old log and checkpoints to followers that the group can do without.
//! Pure: the time is handed in.
//!
//! Sent as fast as they will go, they fill the leader's network, which its clients and its commits
//! need. No fixed pace suits both a wide network and a narrow one. So the pace rises while commits
//! take as long as usual, and falls when they are late. It stays above the rate at which the log
//! grows, since a follower that never catches up leaves the group with nothing to spare.

use std::{mem::take, time::Duration};

use tokio::time::Instant;

use crate::{ReplicaId, Tuning};

/// The least pace, beyond the log's own rate, is this fraction of the most, or this many bytes a
/// second if that is less. Even a narrow network must be able to spare it.
const LEAST: (u64, u64) = (16, 16 << 20);
/// At each heartbeat the pace gains this fraction of itself, or loses a quarter.
const GAIN: u64 = 16;
/// What is usual is the mean over about this many heartbeats. So lateness that has another cause
/// becomes usual, and no follower is held back for ever.
const MEMORY: u32 = 200;

pub struct Throttle {
    heartbeat: Duration,
    least: u64,
    most: u64,
    bytes_per_s: u64,
    /// Since the last heartbeat.
    commits: Commits,
    log_bytes_per_s: u64,
    /// How long a commit takes, and by how much one heartbeat's commits differ from that.
    usual: Option<Duration>,
    jitter: Duration,
    stragglers: Vec<ReplicaId>,
    free_at: Option<Instant>,
}

#[derive(Default)]
struct Commits {
    count: u32,
    took: Duration,
    bytes: u64,
}

impl Throttle {
    pub fn new(tuning: &Tuning) -> Self {
        let most = tuning.catch_up_bytes_per_s;
        let least = most.div_ceil(LEAST.0).min(LEAST.1);
        Self {
            heartbeat: tuning.heartbeats(1),
            least,
            most,
            bytes_per_s: least,
            commits: Commits::default(),
            log_bytes_per_s: 0,
            usual: None,
            jitter: Duration::ZERO,
            stragglers: Vec::new(),
            free_at: None,
        }
    }

    pub fn committed(&mut self, took: Duration, bytes: usize) {
        self.commits.count += 1;
        self.commits.took += took;
        self.commits.bytes += bytes as u64;
    }

    /// Once a heartbeat. Only the `stragglers` are held to the pace, which they share.
    pub fn adjust(&mut self, now: Instant, stragglers: Vec<ReplicaId>) {
        let Commits { count, took, bytes } = take(&mut self.commits);
        let grew = (bytes as f64 / self.heartbeat.as_secs_f64()) as u64;
        self.log_bytes_per_s = (self.log_bytes_per_s * 7 + grew) / 8;
        let is_late = took.checked_div(count).is_some_and(|took| {
            let usual = self.usual.get_or_insert(took);
            *usual = (*usual * (MEMORY - 1) + took) / MEMORY;
            self.jitter = (self.jitter * (MEMORY - 1) + took.abs_diff(*usual)) / MEMORY;
            took > *usual + 2 * self.jitter + self.heartbeat / 4
        });
        let is_used = self.free_at.is_some_and(|free_at| now < free_at + self.heartbeat);
        let pace = match is_used && !is_late {
            true => self.bytes_per_s.saturating_add(self.bytes_per_s.max(4 * self.least) / GAIN),
            false => self.bytes_per_s / 4 * 3,
        };
        // They share the pace, and each of them needs the whole log.
        let to_keep_up = self.log_bytes_per_s * stragglers.len().max(1) as u64;
        self.bytes_per_s = pace.min(self.most).max(to_keep_up + self.least);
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

    /// The MiB sent in each of ten seconds, and the longest queue in ms, over a link with room for
    /// so many MiB a second. The log grows by 50. Its commits wait in that queue, and `extra_ms` more.
    fn catch_up(room: f64, extra_ms: fn(u64) -> u64) -> ([usize; 10], u64) {
        let (mut throttle, peer) = (Throttle::new(&Tuning::default()), ReplicaId(1));
        let (start, mut free_at) = (Instant::now(), None);
        let (mut queue_ms, mut longest, mut sent) = (0.0_f64, 0, [0; 10]);
        for ms in 0..10_000 {
            let now = start + Duration::from_millis(ms);
            let took = Duration::from_millis(5 + extra_ms(ms) + queue_ms as u64);
            throttle.committed(took, 50 * MIB / 1000);
            if ms % 50 == 0 {
                throttle.adjust(now, vec![peer]);
            }
            if free_at.is_none_or(|free_at| free_at <= now) {
                free_at = throttle.sent(now, peer, MIB);
                queue_ms += 1000.0 / room;
                sent[ms as usize / 1000] += 1;
            }
            queue_ms = (queue_ms - 1.0).max(0.0);
            longest = longest.max(queue_ms as u64);
        }
        (sent, longest)
    }

    #[test]
    fn a_straggler_gets_the_room_that_commits_leave() {
        type Extra = fn(u64) -> u64;
        let cases: [(_, _, Extra, usize, _); 5] = [
            ("a wide network", 2000.0, |_| 0, 3, 990..=1030),
            ("a narrow one", 100.0, |_| 0, 9, 75..=105),
            ("commits turn late, and it still gains", 2000.0, |ms| ms.min(100), 2, 60..=70),
            ("until that is usual", 2000.0, |ms| ms.min(100), 9, 200..=1030),
            ("commits that are always uneven", 2000.0, |ms| ms / 50 % 3 * 20, 9, 800..=1030),
        ];
        for (case, room, extra_ms, second, expected) in cases {
            let (sent, longest_ms) = catch_up(room, extra_ms);
            let holds = expected.contains(&sent[second]) && longest_ms < 50;
            assert!(holds, "{case}: {sent:?}, {longest_ms}");
        }
    }

    #[test]
    fn two_stragglers_each_get_more_than_the_log_grows_by() {
        let tuning = Tuning { catch_up_bytes_per_s: 60 * MIB as u64, ..Tuning::default() };
        let (mut throttle, peers) = (Throttle::new(&tuning), [ReplicaId(1), ReplicaId(2)]);
        let (start, mut free_at, mut sent) = (Instant::now(), None, 0);
        for ms in 0..60_000 {
            let now = start + Duration::from_millis(ms);
            throttle.committed(Duration::from_millis(5), 50 * MIB / 1000);
            if ms % 50 == 0 {
                throttle.adjust(now, peers.to_vec());
            }
            if free_at.is_none_or(|free_at| free_at <= now) {
                free_at = throttle.sent(now, peers[sent % 2], MIB);
                sent += 1;
            }
        }
        assert!(sent / 2 > 60 * 50, "each got {} MiB in a minute", sent / 2);
    }

    #[test]
    fn nobody_else_waits() {
        let (mut throttle, now) = (Throttle::new(&Tuning::default()), Instant::now());
        throttle.adjust(now, vec![ReplicaId(1)]);
        assert!(throttle.sent(now, ReplicaId(1), MIB).is_some());
        assert_eq!(throttle.sent(now, ReplicaId(2), MIB), None);
    }
}
