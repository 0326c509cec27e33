//! The restart gate (R7). Pure; `rejoin` drives it.
//!
//! Raft is safe only if a replica remembers its vote and its log, and a replica cannot tell that
//! its own disk is old. So after every start it first learns a **floor** from the others: a vote
//! and a log position at least as high as any it can have vouched for. It runs no Raft before it
//! has one, and takes part in no election on a log below it.

use crate::{
    Config, ReplicaId,
    net::Report,
    raft::{Ballot, Position},
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Floor {
    pub ballot: Ballot,
    pub last: Option<Position>,
}

impl Floor {
    /// From an entry that names this boot, and so was committed without this replica.
    pub fn committed(entry: Position) -> Self {
        Self { ballot: entry.leader, last: Some(entry) }
    }
}

/// What to do after a round of polls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Store its ballot, then [`Gate::adopt`] it.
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

pub struct Gate {
    majority: usize,
    is_overridden: bool,
    lost_data: bool,
    /// Everyone's boot in the last round, if everyone answered.
    boots: Option<Vec<u64>>,
    waiting_for: Vec<ReplicaId>,
    floor: Option<Floor>,
    is_open: bool,
}

impl Gate {
    pub fn new(config: &Config, lost_data: bool) -> Self {
        Self {
            majority: config.majority(),
            is_overridden: config.skip_restart_gate,
            lost_data,
            boots: None,
            waiting_for: config.others().collect(),
            floor: None,
            is_open: false,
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
        } else if lost + usize::from(self.lost_data) >= self.majority && leader.is_none() {
            // A sitting leader has every committed entry. Failing one, only an intact majority
            // is sure to overlap the majority that confirmed each.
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

    /// Takes the end of this replica's synced log. Returns whether the gate is open.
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

    fn gate(size: u8, lost_data: bool, is_overridden: bool) -> Gate {
        let member = |id| Member { address: String::new(), key: PublicKey([id; 32]) };
        let config = Config::new(ReplicaId(0), String::new(), (0..size).map(member).collect());
        Gate::new(&Config { skip_restart_gate: is_overridden, ..config }, lost_data)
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

    fn poll(gate: &mut Gate, reports: &[Option<Report>]) -> Step {
        gate.polled(&(1..).map(ReplicaId).zip(reports.iter().copied()).collect::<Vec<_>>())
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
            let mut gate = gate(rounds[0].0.len() as u8 + 1, false, false);
            for (reports, step) in rounds {
                assert_eq!(poll(&mut gate, reports), *step, "{case}");
            }
        }
    }

    #[test]
    fn lost_disks_stop_the_gate_only_if_they_are_a_majority_and_nobody_leads() {
        let intact = up(3, at(2, 5));
        let leader = intact.map(|report| Report { leading: true, ..report });
        let lost = Some(Report { lost_data: true, ..Report::default() });
        let cases: [(bool, &[Option<Report>], bool); 7] = [
            (true, &[intact, intact], true),
            (false, &[lost, intact], true),
            (true, &[lost, intact], false),
            (false, &[lost, lost], false),
            (true, &[lost, leader], true),
            (true, &[lost, intact, intact, intact], true),
            (true, &[lost, lost, intact, intact], false),
        ];
        for (lost_data, reports, passes) in cases {
            let mut gate = gate(reports.len() as u8 + 1, lost_data, false);
            poll(&mut gate, reports);
            let step = if passes { Found(floor(3, at(2, 5))) } else { MajorityLost };
            assert_eq!(poll(&mut gate, reports), step, "{lost_data} {reports:?}");
        }
    }

    #[test]
    fn it_says_for_whom_it_waits_unless_it_is_overridden() {
        let reports = [None, up(3, at(2, 5)), None, up(1, None)];
        let mut waiting = gate(5, true, false);
        assert_eq!(poll(&mut waiting, &reports), Wait);
        assert_eq!(waiting.waiting_for(), [ReplicaId(1), ReplicaId(3)]);
        assert_eq!(poll(&mut gate(5, true, true), &reports), Found(floor(3, at(2, 5))));
    }

    #[test]
    fn nothing_below_the_floor_gets_a_vote_or_opens_the_gate() {
        let mut gate = gate(3, true, false);
        assert!(!gate.synced(at(9, 9)) && !gate.may_vote_for(at(9, 9)), "there is no floor yet");
        gate.adopt(floor(3, at(2, 5)));
        for below in [None, at(1, 99), at(2, 4)] {
            assert!(!gate.may_vote_for(below) && !gate.synced(below) && gate.lost_data());
        }
        assert!(gate.may_vote_for(at(2, 5)) && gate.may_vote_for(at(3, 1)) && !gate.is_open());

        gate.adopt(floor(3, at(2, 4)));
        assert!(gate.synced(at(2, 4)) && !gate.lost_data(), "a newer floor may be lower");
        assert!(gate.synced(None) && gate.may_vote_for(None), "from now on Raft is the judge");
    }

    #[test]
    fn each_floor_needs_two_rounds_of_its_own() {
        let (mut gate, reports) = (gate(3, false, false), [up(1, at(1, 1)); 2]);
        poll(&mut gate, &reports);
        let Found(floor) = poll(&mut gate, &reports) else { panic!("everyone answered twice") };
        gate.adopt(floor);
        assert_eq!(poll(&mut gate, &reports), Confirm);
    }
}
