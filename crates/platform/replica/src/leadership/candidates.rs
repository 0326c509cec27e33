//! The order in which replicas stand for election. This module does no I/O.
//!
//! Raft draws each follower's timeout at random, so a sick replica wins as often as a healthy one.
//! Between distant replicas the spread is also shorter than an election, so several stand at once
//! and depose each other. But replicas poll each other, and so can all work out the same order: the
//! best stands first, and each of the others only once those before it have had their turns.
//!
//! Nobody is ever barred, so reports that are stale or missing cost a turn and nothing more.

use std::cmp::Reverse;

use crate::{ReplicaId, net::Report};

/// Sorts the replicas, the best candidate first. `majority` is that of the whole group.
///
/// A replica can win only if a majority would vote for its log. Of those that can, the best is able
/// at the most important duties, which is the order that a handover follows too.
pub fn rank(replicas: &[(ReplicaId, Report)], majority: usize) -> Vec<ReplicaId> {
    let can_win = |candidate: &Report| {
        let would_vote = |voter: &Report| voter.is_electable() && voter.last <= candidate.last;
        let votes = replicas.iter().filter(|(_, voter)| would_vote(voter)).count();
        candidate.is_electable() && votes >= majority
    };
    let mut ranked = replicas.to_vec();
    ranked.sort_by_key(|(id, report)| Reverse((can_win(report), report.able, report.last, *id)));
    ranked.into_iter().map(|(id, _)| id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Duty, raft::Position};

    const WELL: &[Duty] = &[Duty::CONNECT, Duty::APPLY, Duty::SYNC];
    const SLOW_DISK: &[Duty] = &[Duty::CONNECT, Duty::APPLY];
    const HUNG_MACHINE: &[Duty] = &[Duty::CONNECT, Duty::SYNC];
    const CUT_OFF: &[Duty] = &[];

    #[test]
    fn the_healthiest_replica_that_can_win_stands_first() {
        // Each replica's duties, and the end of its log.
        type Group = &'static [(&'static [Duty], u64)];
        let cases: [(_, Group, _, &[u8]); 6] = [
            ("all are alike", &[(WELL, 7), (WELL, 7)], 2, &[1, 0]),
            ("one log is longer", &[(WELL, 8), (WELL, 7)], 2, &[0, 1]),
            ("the old leader is cut off", &[(WELL, 7), (WELL, 7), (CUT_OFF, 9)], 2, &[1, 0, 2]),
            ("only the sick one can win", &[(SLOW_DISK, 8), (WELL, 7)], 2, &[0, 1]),
            (
                "two of five are sick, and have the longest logs",
                &[(WELL, 7), (WELL, 6), (WELL, 7), (HUNG_MACHINE, 8), (CUT_OFF, 9)],
                3,
                &[2, 0, 3, 1, 4],
            ),
            ("nobody can win", &[(SLOW_DISK, 8), (WELL, 7)], 3, &[1, 0]),
        ];
        for (case, group, majority, expected) in cases {
            let report = |(able, index): &(&[Duty], u64)| Report {
                able: able.iter().copied().collect(),
                last: Some(Position { index: *index, ..Position::default() }),
                ..Report::default()
            };
            let replicas = Vec::from_iter((0..).map(ReplicaId).zip(group.iter().map(report)));
            assert!(rank(&replicas, majority).iter().map(|id| &id.0).eq(expected), "{case}");
        }
    }
}
