//! When two histories of one group are known to differ. This module does no I/O, and `model` checks
//! that it holds back no replica of a group that has lost nothing.

use crate::{ReplicaId, membership::Membership, net::Report, raft::Position};

/// How a peer's log and this replica's compare, at each one's milestone.
#[derive(Clone, Copy, Debug)]
pub struct Compared {
    pub id: ReplicaId,
    pub report: Report,
    pub milestone: Option<Position>,
    pub lacks_ours: bool,
    pub is_lacking_here: bool,
}

/// This replica's side.
pub struct Ours<'a> {
    pub milestone: Position,
    pub last: Option<Position>,
    pub group: &'a Membership,
}

impl Ours<'_> {
    /// The peers that have gone on from another history, or are about to. One that only lags is not
    /// among them. `is_floor` says that these answers give the restart barrier its floor.
    pub fn forked(&self, peers: &[Compared], is_floor: bool) -> Vec<ReplicaId> {
        let votes = |it: &&Compared| it.report.is_voter && self.group.is_voter(it.id);
        let is_one_of_most = |it: &&Compared, holds: &dyn Fn(&&Compared) -> bool| {
            let count = peers.iter().filter(votes).filter(holds).count();
            votes(it) && holds(it) && count >= self.group.majority()
        };
        let newest = peers.iter().filter_map(|it| it.report.last).max();
        let sets_floor =
            |it: &Compared| is_floor && it.report.last == newest && newest >= self.last;
        let has_forked = |it: &&Compared| {
            let would_elect_us = is_one_of_most(it, &|it| it.report.last <= self.last);
            self.conflicts_with(it)
                || is_one_of_most(it, &|it| it.lacks_ours)
                || it.lacks_ours && sets_floor(it)
                || it.is_lacking_here && would_elect_us
        };
        peers.iter().filter(has_forked).map(|it| it.id).collect()
    }

    /// The forked peers that may count as empty disks. Each has kept itself from starting Raft, and
    /// this history is one that a majority is going on with: the others that hold our milestone are
    /// past their barriers, and anchored. This replica is one of that majority if it `is_intact`.
    pub fn outsiders(&self, peers: &[Compared], is_floor: bool, is_intact: bool) -> Vec<ReplicaId> {
        let forked = self.forked(peers, is_floor);
        let (others, ours): (Vec<&Compared>, Vec<_>) =
            peers.iter().partition(|it| forked.contains(&it.id));
        let goes_on = |it: &&Compared| {
            let is_anchored = it.report.is_anchored;
            it.report.is_voter && self.group.is_voter(it.id) && is_anchored && !it.lacks_ours
        };
        let count = usize::from(is_intact) + ours.into_iter().filter(goes_on).count();
        let waits = others.into_iter().filter(|it| it.report.keeps_apart && !it.report.is_voter);
        waits.filter(|_| count >= self.group.majority()).map(|it| it.id).collect()
    }

    fn conflicts_with(&self, peer: &Compared) -> bool {
        let excludes = |later: Position, earlier: Position, lacks: bool| {
            later.index >= earlier.index && (lacks || later.leader < earlier.leader)
        };
        let should_have_written =
            peer.report.leading && peer.report.ballot == self.milestone.leader;
        should_have_written && peer.lacks_ours
            || peer.milestone.is_some_and(|theirs| {
                excludes(theirs, self.milestone, peer.lacks_ours)
                    || excludes(self.milestone, theirs, peer.is_lacking_here)
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::Ballot;

    fn at(term: u64, index: u64) -> Position {
        Position { leader: Ballot { term, candidate: ReplicaId(1) }, index }
    }

    #[test]
    fn a_peer_that_lags_has_not_forked_and_one_that_has_gone_on_has() {
        let peer = |end: Position, lacks_ours| Compared {
            id: ReplicaId(1),
            report: Report { ballot: end.leader, last: Some(end), ..Report::default() },
            milestone: Some(end),
            lacks_ours,
            is_lacking_here: end.index > 50,
        };
        let votes =
            |it: Compared| Compared { report: Report { is_voter: true, ..it.report }, ..it };
        let leads = |it: Compared| Compared { report: Report { leading: true, ..it.report }, ..it };
        let (ahead, behind) = (peer(at(5, 90), false), peer(at(3, 20), true));
        let unconfirmed = Compared { milestone: Some(at(3, 20)), ..peer(at(4, 21), true) };
        let cases = [
            ("one lags", [votes(ahead), votes(behind)], true, 0),
            ("one lags, and one was rewound", [votes(behind), behind], true, 0),
            ("a deposed leader", [ahead, leads(unconfirmed)], true, 0),
            ("only a deposed leader and a laggard answer", [behind, leads(unconfirmed)], false, 0),
            ("a majority votes without it", [votes(behind); 2], true, 2),
            ("the floor lacks it", [behind, unconfirmed], true, 1),
            ("its own leader lacks it", [ahead, leads(behind)], true, 1),
            ("a later commit without it", [ahead, peer(at(3, 60), true)], true, 1),
            ("an earlier commit of a later term", [ahead, peer(at(4, 21), true)], true, 1),
            ("a later commit of an earlier term", [ahead, peer(at(2, 60), false)], true, 1),
            (
                "another earlier commit",
                [ahead, Compared { is_lacking_here: true, ..behind }],
                true,
                1,
            ),
        ];
        let group = Membership::of_founders(&[0, 1, 2].map(ReplicaId));
        let ours = Ours { milestone: at(3, 50), last: Some(at(3, 50)), group: &group };
        for (case, [first, second], is_floor, count) in cases {
            let peers = [first, Compared { id: ReplicaId(2), ..second }];
            assert_eq!(ours.forked(&peers, is_floor).len(), count, "{case}");
        }
        let electable = Ours { last: Some(at(9, 51)), ..ours };
        let peers = [1, 2].map(|id| Compared { id: ReplicaId(id), ..votes(ahead) });
        assert_eq!(electable.forked(&peers, true).len(), 2);
    }

    #[test]
    fn a_forked_peer_is_an_outsider_only_if_it_waits_and_a_majority_goes_on_without_it() {
        let peer = |id, end: Position, lacks_ours, report| Compared {
            id: ReplicaId(id),
            report: Report { last: Some(end), ..report },
            milestone: Some(end),
            lacks_ours,
            is_lacking_here: end.leader.term > 3,
        };
        let asks = Report { is_voter: true, ..Report::default() };
        let serves = Report { is_anchored: true, ..asks };
        let waits = Report { keeps_apart: true, ..Report::default() };
        let sound = |report| peer(1, at(3, 50), false, report);
        let other = |report| peer(2, at(7, 20), true, report);
        let cases = [
            ("a majority goes on", [sound(serves), other(waits)], true, 1),
            ("this disk does not count", [sound(serves), other(waits)], false, 0),
            ("the other votes", [sound(serves), other(serves)], true, 0),
            ("it may be starting Raft", [sound(serves), other(Report::default())], true, 0),
            ("our peer may be old", [sound(asks), other(waits)], true, 0),
            ("our peer waits too", [sound(waits), other(waits)], true, 0),
            ("our peer fits both", [peer(1, at(3, 10), true, serves), other(waits)], true, 0),
            ("nobody has forked", [sound(serves), peer(2, at(3, 20), true, waits)], true, 0),
        ];
        let group = Membership::of_founders(&[0, 1, 2].map(ReplicaId));
        let ours = Ours { milestone: at(3, 50), last: Some(at(3, 50)), group: &group };
        for (case, peers, is_intact, count) in cases {
            assert_eq!(ours.outsiders(&peers, true, is_intact), [ReplicaId(2)][..count], "{case}");
        }
    }
}
