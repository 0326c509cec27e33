//! The restart barrier (R7) keeps a replica that may have forgotten something from voting.
//!
//! Raft is safe only if a replica remembers its vote and its log, and a disk that is old looks
//! sound. So a replica that cannot prove its disk to be current first learns a **floor** from its
//! peers: a vote and a log position at least as high as any that it can have acknowledged. It runs
//! no Raft before it has a floor, and it takes part in no election on a log below that floor.
//!
//! This module does no I/O. `rejoin` drives it, and `model` checks it exhaustively.

use crate::{
    Config, ReplicaId,
    net::Report,
    raft::{Ballot, Position},
};

/// What a replica knows about its own disk when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    /// The witness and the peers show that the disk holds all that this replica has acknowledged.
    Current,
    /// The disk looks sound, but it may be an old copy.
    Unproven,
    /// The disk was empty, damaged or known to be old, at this start or one that did not pass the barrier.
    Lost,
}

impl DiskState {
    pub fn new(is_current: bool, lost_data: bool) -> Self {
        match (lost_data, is_current) {
            (true, _) => Self::Lost,
            (false, true) => Self::Current,
            (false, false) => Self::Unproven,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Floor {
    pub ballot: Ballot,
    pub last: Option<Position>,
}

impl Floor {
    /// The floor given by an entry that names this boot, and so was committed after it began.
    pub fn committed(entry: Position) -> Self {
        Self { ballot: entry.leader, last: Some(entry) }
    }
}

/// What to do after a round of polls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Store its ballot, then [`RestartBarrier::adopt`] it.
    Found(Floor),
    /// Everyone answered. Poll again at once, to see that nobody restarted meanwhile.
    Confirm,
    /// Somebody is missing, but this leader may be able to commit without us both.
    AskLeader(ReplicaId),
    /// Somebody is missing.
    Wait,
    /// A majority has lost data, so confirmed entries may be gone. An operator must decide.
    MajorityLost,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RestartBarrier {
    majority: usize,
    is_overridden: bool,
    lost_data: bool,
    /// Everyone's boot in the last round, if everyone answered.
    boots: Option<Vec<u64>>,
    waiting_for: Vec<ReplicaId>,
    floor: Option<Floor>,
    is_open: bool,
}

impl RestartBarrier {
    pub fn new(config: &Config, disk: DiskState) -> Self {
        // A replica that has forgotten nothing is an ordinary Raft node, and needs no floor.
        let is_open = disk == DiskState::Current;
        Self {
            majority: config.majority(),
            is_overridden: config.unsafe_skip_restart_barrier,
            lost_data: disk == DiskState::Lost,
            boots: None,
            waiting_for: config.others().collect(),
            floor: is_open.then(Floor::default),
            is_open,
        }
    }

    /// Takes one round: what every other member said, when asked after the last round had ended.
    pub fn polled(&mut self, round: &[(ReplicaId, Option<Report>)]) -> Step {
        let answers = || round.iter().filter_map(|(id, report)| Some((*id, (*report)?)));
        let floor = Floor {
            ballot: answers().map(|(_, report)| report.ballot).max().unwrap_or_default(),
            last: answers().filter_map(|(_, report)| report.last).max(),
        };
        let leader = answers().find(|(_, report)| report.leading && report.ballot == floor.ballot);
        let lost = answers().filter(|(_, report)| report.lost_data).count();

        let boots = round.iter().map(|(_, report)| Some((*report)?.boot)).collect();
        let boots_before = std::mem::replace(&mut self.boots, boots);
        self.waiting_for = round.iter().filter(|(_, r)| r.is_none()).map(|(id, _)| *id).collect();
        if self.is_overridden {
            Step::Found(floor)
        } else if self.boots.is_none() {
            leader.map_or(Step::Wait, |(id, _)| Step::AskLeader(id))
        } else if self.boots != boots_before {
            Step::Confirm
        } else if lost + usize::from(self.lost_data) >= self.majority {
            // Only an intact majority is sure to overlap the majority that confirmed each entry.
            // A peer that says it leads is no help: it may have been deposed without knowing it.
            Step::MajorityLost
        } else {
            Step::Found(floor)
        }
    }

    /// Replaces the floor, even by a lower one: an entry that nobody holds any more was never
    /// committed. The stored vote must already be at least the floor's.
    pub fn adopt(&mut self, floor: Floor) {
        self.floor = Some(floor);
        self.boots = None;
        self.waiting_for.clear();
    }

    /// Whether there is a floor, and a log that ends at `last` is not below it.
    pub fn is_reached_by(&self, last: Option<Position>) -> bool {
        self.floor.is_some_and(|floor| last >= floor.last)
    }

    /// Takes the end of this replica's synced log. Returns whether the barrier is open.
    pub fn synced(&mut self, last: Option<Position>) -> bool {
        if self.is_reached_by(last) {
            self.is_open = true;
            self.lost_data = false;
            self.waiting_for.clear();
        }
        self.is_open
    }

    /// Whether this replica may stand for election, take over, or serve.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Whether Raft may be asked to vote, or pre-vote, for a log that ends at `last`.
    pub fn may_vote_for(&self, last: Option<Position>) -> bool {
        self.is_open || self.is_reached_by(last)
    }

    pub fn lost_data(&self) -> bool {
        self.lost_data
    }

    /// Those whose silence keeps this replica from a floor.
    pub fn waiting_for(&self) -> &[ReplicaId] {
        if self.floor.is_some() { &[] } else { &self.waiting_for }
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::PublicKey;

    use super::{Step::*, *};
    use crate::Member;

    fn barrier(size: u8, lost_data: bool, is_overridden: bool) -> RestartBarrier {
        let member = |id| Member { address: String::new(), key: PublicKey([id; 32]) };
        let config = Config::new(ReplicaId(0), String::new(), (0..size).map(member).collect());
        let config = Config { unsafe_skip_restart_barrier: is_overridden, ..config };
        RestartBarrier::new(&config, DiskState::new(false, lost_data))
    }

    fn ballot(term: u64) -> Ballot {
        Ballot { term, candidate: ReplicaId(1) }
    }

    fn at(term: u64, index: u64) -> Option<Position> {
        Some(Position { leader: ballot(term), index })
    }

    fn floor(term: u64, last: Option<Position>) -> Floor {
        Floor { ballot: ballot(term), last }
    }

    fn up(term: u64, last: Option<Position>) -> Option<Report> {
        Some(Report { ballot: ballot(term), last, ..Report::default() })
    }

    fn poll(barrier: &mut RestartBarrier, reports: &[Option<Report>]) -> Step {
        barrier.polled(&(1..).map(ReplicaId).zip(reports.iter().copied()).collect::<Vec<_>>())
    }

    #[test]
    fn a_floor_takes_two_rounds_in_which_everyone_answers_from_the_same_boot() {
        let (old, new, down) = (up(2, at(1, 9)), up(3, at(2, 5)), None);
        let rebooted = new.map(|report| Report { boot: 1, ..report });
        let leader = new.map(|report| Report { leading: true, ..report });
        let deposed = old.map(|report| Report { leading: true, ..report });
        let voted = up(4, None);
        let found = Found(floor(3, at(2, 5)));
        type Round<'a> = (&'a [Option<Report>], Step);
        let cases: [(&str, &[Round]); 9] = [
            ("alone", &[(&[], Confirm), (&[], Found(Floor::default()))]),
            ("the later log beats the longer", &[(&[old, new], Confirm), (&[old, new], found)]),
            ("only the second round counts", &[(&[voted, old], Confirm), (&[old, new], found)]),
            (
                "the vote and the log may be different members'",
                &[(&[voted, new], Confirm), (&[voted, new], Found(floor(4, at(2, 5))))],
            ),
            (
                "a restart in between",
                &[(&[old, new], Confirm), (&[old, rebooted], Confirm), (&[old, rebooted], found)],
            ),
            (
                "a silence in between",
                &[(&[old, new], Confirm), (&[down, new], Wait), (&[old, new], Confirm)],
            ),
            ("three of four", &[(&[new, new, new, down], Wait), (&[new, new, new, down], Wait)]),
            ("a leader can help", &[(&[old, leader, old, down], AskLeader(ReplicaId(2)))]),
            ("a deposed one cannot", &[(&[deposed, new, old, down], Wait)]),
        ];
        for (case, rounds) in cases {
            let mut barrier = barrier(rounds[0].0.len() as u8 + 1, false, false);
            for (reports, step) in rounds {
                assert_eq!(poll(&mut barrier, reports), *step, "{case}");
            }
        }
    }

    #[test]
    fn lost_disks_stop_the_barrier_if_they_are_a_majority_even_if_somebody_leads() {
        let intact = up(3, at(2, 5));
        let leader = intact.map(|report| Report { leading: true, ..report });
        let lost = Some(Report { lost_data: true, ..Report::default() });
        let cases: [(bool, &[Option<Report>], bool); 7] = [
            (true, &[intact, intact], true),
            (false, &[lost, intact], true),
            (true, &[lost, intact], false),
            (false, &[lost, lost], false),
            (true, &[lost, leader], false),
            (true, &[lost, intact, intact, intact], true),
            (true, &[lost, lost, intact, intact], false),
        ];
        for (lost_data, reports, passes) in cases {
            let mut barrier = barrier(reports.len() as u8 + 1, lost_data, false);
            poll(&mut barrier, reports);
            let step = if passes { Found(floor(3, at(2, 5))) } else { MajorityLost };
            assert_eq!(poll(&mut barrier, reports), step, "{lost_data} {reports:?}");
        }
    }

    #[test]
    fn it_says_for_whom_it_waits_unless_it_is_overridden() {
        let reports = [None, up(3, at(2, 5)), None, up(1, None)];
        let mut waiting = barrier(5, true, false);
        assert_eq!(poll(&mut waiting, &reports), Wait);
        assert_eq!(waiting.waiting_for(), [ReplicaId(1), ReplicaId(3)]);
        assert_eq!(poll(&mut barrier(5, true, true), &reports), Found(floor(3, at(2, 5))));
    }

    #[test]
    fn nothing_below_the_floor_gets_a_vote_or_opens_the_barrier() {
        let mut barrier = barrier(3, true, false);
        assert!(
            !barrier.synced(at(9, 9)) && !barrier.may_vote_for(at(9, 9)),
            "there is no floor yet"
        );
        barrier.adopt(floor(3, at(2, 5)));
        for below in [None, at(1, 99), at(2, 4)] {
            assert!(!barrier.may_vote_for(below) && !barrier.synced(below) && barrier.lost_data());
        }
        assert!(
            barrier.may_vote_for(at(2, 5)) && barrier.may_vote_for(at(3, 1)) && !barrier.is_open()
        );

        barrier.adopt(floor(3, at(2, 4)));
        assert!(barrier.synced(at(2, 4)) && !barrier.lost_data(), "a newer floor may be lower");
        assert!(
            barrier.synced(None) && barrier.may_vote_for(None),
            "from now on Raft is the judge"
        );
    }

    #[test]
    fn each_floor_needs_two_rounds_of_its_own() {
        let (mut barrier, reports) = (barrier(3, false, false), [up(1, at(1, 1)); 2]);
        poll(&mut barrier, &reports);
        let Found(floor) = poll(&mut barrier, &reports) else { panic!("everyone answered twice") };
        barrier.adopt(floor);
        assert_eq!(poll(&mut barrier, &reports), Confirm);
    }
}
