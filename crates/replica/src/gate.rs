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

    /// Takes the end of this replica's synced log. Returns whether the gate is open.
    pub fn synced(&mut self, last: Option<Position>) -> bool {
        if self.floor.is_some_and(|floor| last >= floor.last) {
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
        self.is_open || self.floor.is_some_and(|floor| last >= floor.last)
    }

    pub fn lost_data(&self) -> bool {
        self.lost_data
    }

    /// Those whose silence keeps this replica from a floor.
    pub fn waiting_for(&self) -> &[ReplicaId] {
        if self.floor.is_some() { &[] } else { &self.waiting_for }
    }
}
