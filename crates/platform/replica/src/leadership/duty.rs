//! The duties of a leader, and how well a replica is doing at each.

use std::{collections::BTreeMap, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::Instant;

use super::cpu_steal;

/// One thing that a leader must be able to do. See [`crate::Replica::report`].
///
/// Duties are ordered by importance, the most important first. The three without which no command
/// is answered come first, then the owner's, and last the five without which a leader is
/// only slow, or leaves a follower out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Duty {
    rank: u8,
    pub(crate) name: &'static str,
    /// How long a follower must be better at this duty before the leader hands over.
    pub(crate) grace: Duration,
}

impl Duty {
    /// Exchanging large messages, in both directions, with enough peers to form a quorum.
    pub(crate) const CONNECT: Self = Self::built_in(0, "connect");
    /// Applying what is committed.
    pub(crate) const APPLY: Self = Self::built_in(1, "apply");
    /// Getting new entries committed.
    pub(crate) const COMMIT: Self = Self::built_in(2, "commit");
    const FIRST_OWNER_RANK: u8 = 3;
    const OWNER_RANKS: u8 = 8;
    /// Syncing the log promptly.
    pub(crate) const SYNC: Self = Self::built_in(11, "sync");
    /// Taking commands in, and sending them on, as fast as they come.
    pub(crate) const SEND: Self = Self::built_in(12, "send");
    /// Getting a core when it needs one, whoever else wants it.
    pub(crate) const RUN: Self = Self::built_in(13, "run");
    /// Getting CPU time from a virtual machine's host. A single window of steal time moves nothing.
    pub(crate) const CPU: Self =
        Self { grace: cpu_steal::WINDOW.saturating_mul(2), ..Self::built_in(14, "cpu") };
    /// Being linked to every replica that a peer is linked to. A follower that is not linked
    /// to the leader needs a detour.
    pub(crate) const REACH: Self = Self::built_in(15, "reach");

    /// Defines a duty of the replica's owner. `rank` is below 8, differs between duties, and is
    /// lower for a duty that matters more. All replicas of a group must use the same ranks.
    pub const fn new(rank: u8, name: &'static str, grace: Duration) -> Self {
        assert!(rank < Self::OWNER_RANKS);
        Self { rank: Self::FIRST_OWNER_RANK + rank, name, grace }
    }

    const fn built_in(rank: u8, name: &'static str) -> Self {
        Self { rank, name, grace: Duration::ZERO }
    }

    fn bit(self) -> u16 {
        0x8000 >> self.rank
    }
}

/// A set of duties. Of two sets, the greater holds the most important duty in which they differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct DutySet(u16);

impl DutySet {
    pub fn contains(self, duty: Duty) -> bool {
        self.0 & duty.bit() != 0
    }

    pub fn without(self, duty: Duty) -> Self {
        Self(self.0 & !duty.bit())
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

impl FromIterator<Duty> for DutySet {
    fn from_iter<I: IntoIterator<Item = Duty>>(duties: I) -> Self {
        Self(duties.into_iter().fold(0, |bits, duty| bits | duty.bit()))
    }
}

/// How a replica is doing at one duty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Able,
    /// Good enough to keep the lead, but not to take it. This gap is the rule's hysteresis.
    Marginal,
    Failing,
}

impl Condition {
    pub fn able_if(is_able: bool) -> Self {
        if is_able { Self::Able } else { Self::Failing }
    }

    pub fn of_delay(delay: Duration, able_below: Duration, failing_from: Duration) -> Self {
        if delay >= failing_from {
            Self::Failing
        } else if delay >= able_below {
            Self::Marginal
        } else {
            Self::Able
        }
    }
}

/// What the replica's owner last said about each of its duties, and when.
#[derive(Default)]
pub struct OwnerReports(BTreeMap<Duty, (Instant, bool)>);

impl OwnerReports {
    pub fn record(&mut self, now: Instant, duty: Duty, is_able: bool) {
        self.0.insert(duty, (now, is_able));
    }

    /// A report that is older than its duty's grace period counts as failing, because the task that
    /// should have renewed it may be the thing that hangs.
    pub fn conditions(&self, now: Instant) -> impl Iterator<Item = (Duty, Condition)> {
        self.0.iter().map(move |(duty, (reported_at, is_able))| {
            let is_fresh = now - *reported_at <= duty.grace;
            (*duty, Condition::able_if(*is_able && is_fresh))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_owner_that_stops_reporting_is_failing() {
        let duty = Duty::new(0, "post", Duration::from_secs(8));
        let start = Instant::now();
        let mut reports = OwnerReports::default();
        for (is_able, age_s, expected) in [
            (true, 8, Condition::Able),
            (true, 9, Condition::Failing),
            (false, 0, Condition::Failing),
        ] {
            reports.record(start, duty, is_able);
            let now = start + Duration::from_secs(age_s);
            assert_eq!(Vec::from_iter(reports.conditions(now)), [(duty, expected)]);
        }
    }
}
