//! A replica's check of itself at the duties that every leader has. This module does no I/O.
//!
//! Most limits are in ticks (see [`Timeouts`]), so they stretch with the round-trip time.

use std::time::Duration;

use tokio::time::Instant;

use super::duty::{Condition, Duty, DutySet};
use crate::{ReplicaId, net::Report, timeouts::Timeouts};

const APPLY_ABLE_TICKS: u32 = 5;
/// Only a leader can find out whether it is able to commit. So a replica that failed does not offer
/// itself for this long, which lets the others have their turns before it gets another.
const COMMIT_RETRY_TICKS: u32 = 100;
/// A disk is slow after this much time in slow syncs, which is more than one hiccup.
const SYNC_FAILING: Duration = Duration::from_millis(350);
/// A sync that has taken this long is slow.
const SYNC_SLOW: Duration = Duration::from_millis(100);

/// How long a counter has stood still while there was work for it.
pub struct Stall<T>(Option<(T, Instant)>);

impl<T> Default for Stall<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: PartialEq> Stall<T> {
    /// `position` is how far the work has come, or `None` if there is nothing to do.
    pub fn look(&mut self, now: Instant, position: Option<T>) -> Duration {
        if position.as_ref() != self.0.as_ref().map(|(before, _)| before) {
            self.0 = position.map(|position| (position, now));
        }
        self.0.as_ref().map_or(Duration::ZERO, |(_, since)| now - *since)
    }

    pub fn is_running(&self) -> bool {
        self.0.is_some()
    }
}

/// What a replica sees of itself at one moment.
#[derive(Clone, Copy, Default)]
pub struct Observation {
    /// Whether it is past the restart barrier, and no learner.
    pub is_voter: bool,
    /// Whether it has working links, in both directions, to enough voters to form a quorum.
    pub is_connected: bool,
    /// The age of the oldest committed entry that it has not applied.
    pub apply_lag: Duration,
    /// If it leads and has entries that are not committed, the commit index.
    pub committing_from: Option<u64>,
    /// If it has entries or a vote that are not synced, the index that follows those that are.
    pub syncing_from: Option<u64>,
    /// The time that it has spent in slow syncs since its last prompt one.
    pub slow_syncs: Duration,
    /// The longest of its recent syncs, and of the one under way.
    pub sync_time: Duration,
    /// How long the thread that reads its log has left a probe unanswered.
    pub read_stall: Duration,
}

/// Whether some replica is linked to one of our peers, and not to us. `ours` is our own report.
///
/// One that does not answer us counts as linked to any peer that reaches it.
pub fn misses_a_replica(me: ReplicaId, ours: &Report, peers: &[(ReplicaId, Report)]) -> bool {
    let report_of = |wanted: ReplicaId| {
        peers.iter().find(|(id, _)| id.slot() == wanted.slot()).map(|(_, report)| report)
    };
    let is_linked_to_us = |id| ours.reaches(id) && report_of(id).is_some_and(|it| it.reaches(me));
    peers.iter().any(|(peer, report)| {
        let mut others = (0..ReplicaId::SLOTS).filter(|slot| *slot != me.slot()).map(ReplicaId);
        others.any(|id| {
            let answers_peer = report_of(id).is_none_or(|it| it.reaches(*peer));
            report.reaches(id) && answers_peer && !is_linked_to_us(id)
        })
    })
}

/// A replica's condition at each duty, in order of importance.
#[derive(Clone, Debug, Default)]
pub struct Health {
    pub conditions: Vec<(Duty, Condition)>,
    /// Whether it could win an election at all: it may vote, it reaches a quorum, and its disk can
    /// store a vote. Handing over to any other replica would only cost time.
    pub is_electable: bool,
}

impl Health {
    /// The duties that it tells its peers it could take over.
    pub fn able(&self) -> DutySet {
        self.with(Condition::Able).filter(|_| self.is_electable).collect()
    }

    pub fn failing(&self) -> impl Iterator<Item = Duty> {
        self.with(Condition::Failing)
    }

    pub fn is_failing(&self, duty: Duty) -> bool {
        self.conditions.contains(&(duty, Condition::Failing))
    }

    fn with(&self, wanted: Condition) -> impl Iterator<Item = Duty> {
        self.conditions.iter().filter(move |(_, it)| *it == wanted).map(|(duty, _)| *duty)
    }
}

#[derive(Default)]
pub struct SelfCheck {
    commit: Stall<u64>,
    sync: Stall<u64>,
    commit_failed_at: Option<Instant>,
}

impl SelfCheck {
    pub fn look(
        &mut self,
        now: Instant,
        timeouts: Timeouts,
        seen: Observation,
        owner: impl Iterator<Item = (Duty, Condition)>,
    ) -> Health {
        let commit_limit = timeouts.commit_stall();
        // Nobody can commit without a quorum. If that time counted, a leader would hand over just as
        // its followers came back, when they still need its log.
        let committing_from = seen.committing_from.filter(|_| seen.is_connected);
        if self.commit.look(now, committing_from) >= commit_limit {
            self.commit_failed_at = Some(now);
        }
        let retry = timeouts.ticks(COMMIT_RETRY_TICKS);
        let commit = match self.commit_failed_at.map(|failed_at| now - failed_at) {
            Some(Duration::ZERO) => Condition::Failing,
            Some(age) if age < retry => Condition::Marginal,
            _ => Condition::Able,
        };

        // The stall also catches a log thread that hangs before it reaches the sync.
        let sync_stall = self.sync.look(now, seen.syncing_from);
        let is_disk_hung = sync_stall >= commit_limit;
        // If commits wait as long for the majority's disks, it helps nobody to move away from this one.
        let is_outlier = sync_stall.max(seen.sync_time) >= timeouts.storing();
        let failing_from = if is_outlier { SYNC_FAILING } else { Duration::MAX };
        let sync = Condition::of_delay(sync_stall.max(seen.slow_syncs), SYNC_SLOW, failing_from);
        // Whatever is not cached must be read before it can be applied, or sent to a follower.
        let apply = Condition::of_delay(
            seen.apply_lag.max(seen.read_stall),
            timeouts.ticks(APPLY_ABLE_TICKS),
            timeouts.apply_lag(),
        );

        let mut conditions = vec![
            (Duty::CONNECT, Condition::able_if(seen.is_connected)),
            (Duty::APPLY, apply),
            (Duty::COMMIT, if is_disk_hung { Condition::Failing } else { commit }),
        ];
        conditions.extend(owner);
        conditions.push((Duty::SYNC, sync));
        let is_electable = seen.is_voter && seen.is_connected && !is_disk_hung;
        Health { conditions, is_electable }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tuning;

    type Story = fn(u64) -> Observation;

    fn healthy() -> Observation {
        Observation { is_voter: true, is_connected: true, ..Observation::default() }
    }

    /// The replica's health after it has looked at itself every 50 ms until `until_ms`.
    fn health(story: Story, until_ms: u64) -> Health {
        let timeouts = Timeouts::new(&Tuning::default(), Duration::ZERO);
        let start = Instant::now();
        let mut check = SelfCheck::default();
        let mut health = Health::default();
        for ms in (0..=until_ms).step_by(50) {
            let now = start + Duration::from_millis(ms);
            health = check.look(now, timeouts, story(ms), std::iter::empty());
        }
        health
    }

    #[test]
    fn a_replica_misses_another_only_if_a_peer_is_linked_to_it() {
        // Whom replica 0 reaches, and whom those that answer it do.
        let cases: [(_, _, &[_], _); 6] = [
            ("all is well", 0b110, &[0b101, 0b011], false),
            ("the last is dead", 0b010, &[0b001], false),
            ("it is cut off from us alone", 0b010, &[0b101], true),
            ("it cannot call us", 0b110, &[0b101, 0b010], true),
            ("it can call nobody", 0b110, &[0b101, 0b000], false),
            ("only our peers are cut off from each other", 0b110, &[0b001, 0b001], false),
        ];
        let report = |reaches: &u8| Report { reaches: *reaches, ..Report::default() };
        for (case, ours, theirs, expected) in cases {
            let peers = Vec::from_iter((1..).map(ReplicaId).zip(theirs.iter().map(report)));
            assert_eq!(misses_a_replica(ReplicaId(0), &report(&ours), &peers), expected, "{case}");
        }
    }

    #[test]
    fn a_replica_fails_at_what_has_stood_still_for_too_long() {
        let busy: Story = |ms| Observation {
            committing_from: Some(ms / 1000),
            syncing_from: Some(ms / 100),
            ..healthy()
        };
        let stuck: Story = |_| Observation { committing_from: Some(7), ..healthy() };
        let was_stuck: Story =
            |ms| Observation { committing_from: (ms <= 2000).then_some(7), ..healthy() };
        let reconnected: Story =
            |ms| Observation { committing_from: Some(7), is_connected: ms >= 3000, ..healthy() };
        let hung: Story = |_| Observation { syncing_from: Some(7), ..healthy() };
        let lagging: Story = |ms| Observation { apply_lag: Duration::from_millis(ms), ..healthy() };
        let cannot_read: Story =
            |ms| Observation { read_stall: Duration::from_millis(ms), ..healthy() };
        let restarted: Story = |_| Observation { is_voter: false, ..healthy() };
        let alone: Story = |_| Observation { is_connected: false, ..healthy() };
        let all = [Duty::CONNECT, Duty::APPLY, Duty::COMMIT, Duty::SYNC];
        let but = |left_out| all.into_iter().filter(|duty| *duty != left_out).collect();
        let everything = DutySet::from_iter(all);
        let nothing = DutySet::default();
        let cases: [(_, _, _, &[_], _); 14] = [
            ("busy, but moving", busy, 9000, &[], everything),
            ("a link is being dialled again", stuck, 1400, &[], everything),
            ("nothing commits", stuck, 1500, &[Duty::COMMIT], but(Duty::COMMIT)),
            ("it has just failed as the leader", was_stuck, 6900, &[], but(Duty::COMMIT)),
            ("its quorum has just come back", reconnected, 4400, &[], everything),
            ("and still nothing commits", reconnected, 4500, &[Duty::COMMIT], but(Duty::COMMIT)),
            ("it may try again", was_stuck, 7000, &[], everything),
            ("a slow sync", hung, 400, &[Duty::SYNC], but(Duty::SYNC)),
            ("a hung disk", hung, 1500, &[Duty::COMMIT, Duty::SYNC], nothing),
            ("somewhat behind", lagging, 500, &[], but(Duty::APPLY)),
            ("far behind", lagging, 1000, &[Duty::APPLY], but(Duty::APPLY)),
            ("its reader hangs", cannot_read, 500, &[], but(Duty::APPLY)),
            ("without a quorum", alone, 0, &[Duty::CONNECT], nothing),
            ("behind the restart barrier", restarted, 0, &[], nothing),
        ];
        for (case, story, until_ms, failing, able) in cases {
            let health = health(story, until_ms);
            assert_eq!(Vec::from_iter(health.failing()), failing, "{case}");
            assert_eq!(health.able(), able, "{case}");
        }
    }
}
