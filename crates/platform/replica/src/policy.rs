//! When to serve, when to checkpoint and how much log to keep. Pure; the
//! `monitor` and `trim` act on it.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use crate::{Duty, ReplicaId, log::Index, net::Report, timeouts::Timeouts};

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

    /// Entries above this index cannot be applied until a new leader has committed them again.
    pub fn forget_above(&mut self, committed: u64) {
        self.owed.retain(|(index, _)| *index <= committed);
    }
}

/// Keeps a replica that has been away from serving until it is level. A [`Lag`] takes time to
/// show, and clients that came meanwhile would only be sent off again.
#[derive(Default)]
pub struct Standing {
    is_level: bool,
    /// What the leader had committed at the last look.
    goal: Option<u64>,
}

impl Standing {
    /// `committed` is `None` without fresh word from the leader.
    pub fn look(&mut self, is_away: bool, committed: Option<u64>, applied: u64) -> bool {
        let goal = committed.map(|committed| self.goal.unwrap_or(committed));
        self.is_level = !is_away && (self.is_level || goal.is_some_and(|goal| applied >= goal));
        self.goal = committed;
        self.is_level
    }
}

/// Tells whether a replica is part of a start of its whole group, as after a blackout.
///
/// Clients that were turned away then would shake hands with each replica again and again, and would
/// all end up at the first that serves.
#[derive(Clone, Copy, Default)]
pub enum Start {
    #[default]
    Unled,
    /// With the last time at which a majority was known not to serve.
    Together(Instant),
    Over,
}

impl Start {
    /// How long a replica keeps its clients once a majority may serve without it. The others have
    /// backlogs of their own by then, and each client that leaves and returns costs two handshakes.
    const GRACE: Duration = Duration::from_millis(2500);

    /// `peers` says of each that is heard from whether it serves. A replica `is_replaying` if it
    /// has a leader, is past the barrier and makes progress, and will serve once it is level.
    pub fn look(
        &mut self,
        now: Instant,
        majority: usize,
        is_replaying: bool,
        peers: &[bool],
    ) -> bool {
        let is_group_down = 1 + peers.iter().filter(|serves| !**serves).count() >= majority;
        *self = match *self {
            Self::Unled if peers.contains(&true) => Self::Over,
            Self::Unled if is_replaying && is_group_down => Self::Together(now),
            Self::Together(_) if !is_replaying => Self::Over,
            Self::Together(_) if is_group_down => Self::Together(now),
            Self::Together(at) if now - at >= Self::GRACE => Self::Over,
            same => same,
        };
        matches!(self, Self::Together(_))
    }
}

/// The followers that do not serve, if the leader and the fit ones can commit without them.
pub fn stragglers(
    peers: impl Iterator<Item = ReplicaId>,
    majority: usize,
    reports: &[(ReplicaId, Report)],
) -> Vec<ReplicaId> {
    let fit = reports.iter().filter(|(_, report)| is_fit(report)).count();
    let serves = |id| reports.iter().any(|(peer, report)| *peer == id && report.serving);
    peers.filter(|id| 1 + fit >= majority && !serves(*id)).collect()
}

/// Whether a replica that has had no leader for `silence` should keep its clients.
///
/// If a majority has lost the leader together, an election is at hand and there is nowhere better
/// to go. `peers` are those just heard from: each one's own silence, unless it has voted since.
pub fn expects_election(
    timeouts: Timeouts,
    majority: usize,
    silence: Duration,
    peers: impl Iterator<Item = Option<Duration>>,
) -> bool {
    let still_hears_it = |theirs: Duration| theirs.saturating_add(timeouts.ticks(3)) < silence;
    let bereft = peers.filter(|theirs| !theirs.is_some_and(still_hears_it)).count();
    silence < timeouts.ticks(30) + timeouts.storing() && 1 + bereft >= majority
}

/// Whether commits can count on this follower to answer promptly.
fn is_fit(report: &Report) -> bool {
    report.serving && report.able.contains(Duty::SYNC)
}

/// By how much the log grows between checkpoints. That is no less than they have usually `written`,
/// so they at most double what is written.
///
/// A peer that is away will need the layers and then all the log after them, perhaps while the group
/// waits for it. So that log is kept short meanwhile.
pub fn checkpoint_interval(floor: u64, written: u64, is_a_peer_away: bool) -> u64 {
    written.max(if is_a_peer_away { floor / 3 } else { floor })
}

/// Replicas take turns, so that a majority always has a quiet disk.
pub fn is_checkpoint_due(id: ReplicaId, grown: u64, interval: u64, peer_is_at_it: bool) -> bool {
    let eighths = if peer_is_at_it { 16 } else { 8 + u64::from(id.slot()) };
    grown > (interval / 8).saturating_mul(eighths)
}

/// A peer needs the log from this index. If that is over so many bytes, layers serve it better.
pub struct Need {
    pub from: u64,
    pub most_bytes: u64,
}

/// The first index to keep, when a checkpoint covers everything below `covered`.
/// A `margin` of what it covers is always kept, for a follower that is a little behind.
pub fn keep_from(log: &Index, covered: u64, margin: u64, needs: impl Iterator<Item = Need>) -> u64 {
    let met = needs.filter(|need| need.from >= log.reach_back(covered, need.most_bytes));
    met.map(|need| need.from).fold(log.reach_back(covered, margin), u64::min)
}

/// The first index to keep for followers that have been sent a checkpoint and are catching up from it.
///
/// A small state is sent quickly, but a link still takes round trips to open. If the log after each
/// checkpoint were purged meanwhile, a distant follower would be sent one after another for ever.
pub fn keep_for_catching_up(log: &Index, covered: u64, needs: impl Iterator<Item = u64>) -> u64 {
    const MOST_BYTES: u64 = 256 << 20;
    let bound = log.reach_back(covered, MOST_BYTES);
    needs.filter(|need| *need >= bound).fold(covered, u64::min)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Tuning,
        raft::{Head, Kind, Position},
    };

    #[test]
    fn lag_is_the_age_of_the_oldest_commit_not_applied() {
        let (start, mut lag) = (Instant::now(), Lag::default());
        // At this time, with this committed and this applied, the lag is:
        let looks =
            [(0, 5, 5, 0), (50, 9, 5, 0), (100, 12, 8, 50), (150, 12, 9, 50), (200, 12, 12, 0)];
        for (ms, committed, applied, expected) in looks {
            let now = start + Duration::from_millis(ms);
            assert_eq!(lag.look(now, committed, applied).as_millis(), expected, "at {ms}");
        }
    }

    #[test]
    fn a_replica_that_was_away_serves_only_once_it_is_level() {
        let mut standing = Standing::default();
        for (case, is_away, committed, applied, serves) in [
            ("nothing is owed", false, Some(5), 5, true),
            ("a little is", false, Some(9), 5, true),
            ("an election", false, None, 9, true),
            ("cut off", true, None, 9, false),
            ("back, with no word of the leader's log", false, None, 9, false),
            ("far behind, though not for long yet", false, Some(900), 9, false),
            ("gaining", false, Some(910), 899, false),
            ("within a heartbeat", false, Some(920), 910, true),
        ] {
            assert_eq!(standing.look(is_away, committed, applied), serves, "{case}");
        }
    }

    #[test]
    fn a_follower_is_held_back_only_while_the_others_can_commit() {
        let report = |serving, disk_is_prompt: bool| {
            let able = disk_is_prompt.then_some(Duty::SYNC).into_iter().collect();
            Report { serving, able, ..Report::default() }
        };
        let (fit, slow, behind) = (report(true, true), report(true, false), report(false, true));
        let cases: [(u8, &[Report], &[u8]); 6] = [
            (3, &[fit, fit], &[]),
            (3, &[fit, behind], &[2]),
            (3, &[behind], &[]),
            (3, &[slow, behind], &[]),
            (5, &[fit, behind, fit], &[2, 4]),
            (5, &[fit, behind, behind], &[]),
        ];
        for (size, reports, expected) in cases {
            let peers = (1..size).map(ReplicaId);
            let reports = Vec::from_iter(peers.clone().zip(reports.iter().copied()));
            let found = stragglers(peers, usize::from(size / 2 + 1), &reports);
            assert!(found.iter().map(|id| &id.0).eq(expected));
        }
    }

    #[test]
    fn clients_are_kept_through_an_election_but_not_by_a_replica_that_is_cut_off() {
        let cases: [(&str, _, _, &[_], _); 7] = [
            ("the leader died", 2, 400, &[Some(420)], true),
            ("a peer is standing", 2, 600, &[None], true),
            ("the election drags on", 2, 1500, &[None], false),
            ("we hear nobody", 2, 400, &[], false),
            ("only we lost the leader", 2, 400, &[Some(100)], false),
            ("two of five lost it", 3, 400, &[Some(400), Some(100)], false),
            ("three of five did", 3, 400, &[Some(400), Some(100), Some(350)], true),
        ];
        let ms = Duration::from_millis;
        let timeouts = Timeouts::new(&Tuning::default(), Duration::ZERO);
        for (case, majority, silence, peers, keeps) in cases {
            let peers = peers.iter().map(|theirs: &Option<u64>| theirs.map(ms));
            assert_eq!(expects_election(timeouts, majority, ms(silence), peers), keeps, "{case}");
        }
    }

    #[test]
    fn replicas_take_turns_to_checkpoint_but_none_waits_for_ever() {
        let cases = [
            (0, 800, false, false),
            (0, 801, false, true),
            (1, 801, false, false),
            (1, 901, false, true),
            (1, 1600, true, false),
            (1, 1601, true, true),
        ];
        for (id, grown, peer_is_at_it, due) in cases {
            assert_eq!(is_checkpoint_due(ReplicaId(id), grown, 800, peer_is_at_it), due);
        }
    }

    #[test]
    fn log_is_kept_for_a_follower_within_a_bound() {
        let mut log = Index::default();
        for index in 0..100 {
            let head =
                Head { position: Position { index, ..Position::default() }, kind: Kind::Blank };
            assert!(log.push(head, None, None));
        }
        let interval = log.weight(0..16);
        let need = |&from: &u64| Need { from, most_bytes: 2 * interval };
        let cases: [(&[u64], u64); 5] =
            [(&[], 88), (&[95], 88), (&[95, 70], 70), (&[58], 58), (&[57, 80], 80)];
        for (needs, kept_from) in cases {
            assert_eq!(
                keep_from(&log, 90, interval / 8, needs.iter().map(need)),
                kept_from,
                "{needs:?}"
            );
        }
    }

    #[test]
    fn log_is_kept_for_a_follower_that_catches_up_however_small_the_state_is() {
        let mut log = Index::default();
        for index in 10..100 {
            let position = Position { index, ..Position::default() };
            assert!(log.push(Head { position, kind: Kind::Batch { bytes: 4 << 20 } }, None, None));
        }
        let cases: [(&[u64], u64); 4] = [(&[], 90), (&[95], 90), (&[30, 70], 30), (&[20, 70], 70)];
        for (needs, kept_from) in cases {
            assert_eq!(
                keep_for_catching_up(&log, 90, needs.iter().copied()),
                kept_from,
                "{needs:?}"
            );
        }
    }

    #[test]
    fn a_replica_keeps_clients_waiting_only_while_its_whole_group_starts() {
        let (none, one, both): (&[_], &[_], &[_]) = (&[false; 2], &[true, false], &[true; 2]);
        // The time, whether it is replaying, its peers, and whether it is starting.
        type Look = (u64, bool, &'static [bool], bool);
        let cases: [(_, &[Look]); 5] = [
            ("an unheard peer may serve", &[(0, true, none, true), (2500, true, &[true], false)]),
            (
                "a restart of one",
                &[(0, true, &[], false), (50, true, one, false), (99, true, none, false)],
            ),
            ("no leader yet", &[(0, false, none, false), (900, true, none, true)]),
            (
                "it stalls",
                &[(0, true, none, true), (50, false, none, false), (99, true, none, false)],
            ),
            (
                "it is the slowest",
                &[
                    (0, true, none, true),
                    (2000, true, one, true),
                    (4450, true, both, true),
                    (4500, true, both, false),
                ],
            ),
        ];
        for (case, looks) in cases {
            let (mut start, began) = (Start::default(), Instant::now());
            for &(ms, is_replaying, peers, expected) in looks {
                let now = began + Duration::from_millis(ms);
                assert_eq!(start.look(now, 2, is_replaying, peers), expected, "{case}");
            }
        }
    }
}
