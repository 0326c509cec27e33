//! The restart barrier (R7) keeps a replica that may have forgotten something from voting.
//!
//! Raft is safe only if a replica remembers its vote and its log, and a disk that is old looks
//! sound. So a replica that cannot prove its disk to be current first learns a **floor** from its
//! peers: a vote and a log position at least as high as any that it can have acknowledged. It runs
//! no Raft before it has a floor, and it takes part in no election on a log below that floor.
//!
//! An old disk also holds an old membership. So the peers that count are the voters and the staging
//! members by the most recent log of any that answers.
//!
//! This module does no I/O. `rejoin` drives it, and `model` checks it exhaustively.

use crate::{
    Config, ReplicaId,
    membership::{Membership, change::Refusal, discovery::Survey},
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

/// One round of polls.
pub struct Round<'a> {
    me: ReplicaId,
    own: Report,
    /// By the most recent log that was heard of, this replica's own included.
    pub group: &'a Membership,
    /// Of the other members that are awaited, in the order of their ids.
    pub answers: Vec<(ReplicaId, Report)>,
    /// The members in this replica's file, if that shows even the most recent log to be outdated.
    later_members: Option<Vec<ReplicaId>>,
}

/// A replica's report, and the membership in its log.
pub type Answer<'a> = (ReplicaId, Report, &'a Membership);

impl<'a> Round<'a> {
    pub fn new(own: Answer<'a>, peers: impl Iterator<Item = Answer<'a>> + Clone) -> Self {
        let newest = peers.clone().chain([own]).max_by_key(|(_, report, _)| report.last);
        let (_, _, group) = newest.unwrap_or(own);
        let members = peers.filter(|(id, ..)| group.is_awaited(*id));
        let mut answers = Vec::from_iter(members.map(|(id, report, theirs)| {
            // A non-voter may alone hold an entry that was never committed, and it cannot be elected
            // to pass that on. No committed entry depends on its copy.
            (id, Report { last: report.last.filter(|_| theirs.is_voter(id)), ..report })
        }));
        answers.sort_by_key(|(id, _)| *id);
        Self { me: own.0, own: own.1, group, answers, later_members: None }
    }

    pub fn of_surveys(config: &Config, own: &'a Survey, peers: &'a [(ReplicaId, Survey)]) -> Self {
        let answer = |id, survey: &'a Survey| (id, survey.report, &survey.logged.membership);
        let peers = peers.iter().map(|(id, survey)| answer(*id, survey));
        let round = Self::new(answer(config.id, own), peers);
        let listed = || config.endpoints().map(|(id, _)| id).collect();
        Self { later_members: config.is_newer_than(round.group).then(listed), ..round }
    }

    /// Whether nothing shows that the group has changed since the most recent log.
    pub fn knows_the_group(&self) -> bool {
        self.later_members.is_none() && self.group.contains(self.me)
    }

    pub fn report_of(&self, id: ReplicaId) -> Option<&Report> {
        let theirs = self.answers.iter().find(|(peer, _)| *peer == id).map(|(_, report)| report);
        theirs.or((id == self.me).then_some(&self.own))
    }

    pub fn silent(&self) -> impl Iterator<Item = ReplicaId> {
        let awaited = || self.group.ids().filter(|id| self.group.is_awaited(*id)).collect();
        let awaited = self.later_members.clone().unwrap_or_else(awaited);
        awaited.into_iter().filter(|id| self.report_of(*id).is_none())
    }

    /// Only an intact majority is sure to overlap the majority that confirmed each entry. Half of an
    /// even number will not do, since that entry may be from when there was one voter fewer.
    ///
    /// An old copy looks sound, so a disk counts only if something vouches for it (see `adoption`).
    fn has_intact_majority(&self, declared_lost: &[ReplicaId]) -> bool {
        let is_unsound = |it: &Report| it.lost_data || it.is_on_new_machine || it.is_old;
        let is_lost =
            |id| self.report_of(id).is_some_and(is_unsound) || declared_lost.contains(&id);
        self.group.is_minority(is_lost)
    }

    /// Whether most folders are as the founding left them, and none shows that the group has run.
    pub fn looks_newly_founded(&self) -> bool {
        let mut reports = self.answers.iter().map(|(_, it)| it).chain([&self.own]);
        reports.all(|it| it.last <= Some(Position::default()))
            && self.group.is_minority(|id| self.report_of(id).is_none_or(|it| it.lost_data))
    }

    /// Whether an operator may declare these members lost.
    pub fn check_declaration(&self, lost: &[ReplicaId]) -> Result<(), Refusal> {
        if !self.knows_the_group() {
            return Err(Refusal::Outdated);
        }
        for &id in lost {
            if !self.group.contains(id) {
                return Err(Refusal::NoSuchMember(id));
            }
            if self.report_of(id).is_some() || self.answers.iter().any(|(_, it)| it.reaches(id)) {
                return Err(Refusal::Running(id));
            }
        }
        if self.has_intact_majority(lost) { Ok(()) } else { Err(Refusal::MajorityLost) }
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
    /// No majority is known to be intact, so confirmed entries may be gone. An operator must decide.
    MajorityLost,
}

impl Step {
    /// Whether it leads to a floor.
    pub fn has_a_way(self) -> bool {
        matches!(self, Self::Found(_) | Self::AskLeader(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RestartBarrier {
    is_overridden: bool,
    lost_data: bool,
    /// Everyone's boot in the last round, if everyone answered.
    boots: Option<Vec<(ReplicaId, u64)>>,
    /// They count as replicas that answer with empty disks, until they do answer.
    declared_lost: Vec<ReplicaId>,
    waiting_for: Vec<ReplicaId>,
    floor: Option<Floor>,
    is_open: bool,
}

impl RestartBarrier {
    pub fn new(config: &Config, disk: DiskState) -> Self {
        // A replica that has forgotten nothing is an ordinary Raft node, and needs no floor.
        let is_open = disk == DiskState::Current;
        Self {
            is_overridden: config.unsafe_skip_restart_barrier,
            lost_data: disk == DiskState::Lost,
            boots: None,
            declared_lost: Vec::new(),
            waiting_for: config
                .endpoints()
                .map(|(id, _)| id)
                .filter(|id| *id != config.id)
                .collect(),
            floor: is_open.then(Floor::default),
            is_open,
        }
    }

    /// Adds to those that are declared lost. See [`crate::admin::Command::DeclareLost`].
    pub fn declare_lost(&mut self, ids: &[ReplicaId]) {
        for id in ids {
            if !self.declared_lost.contains(id) {
                self.declared_lost.push(*id);
                self.boots = None;
            }
        }
    }

    pub fn declared_lost(&self) -> &[ReplicaId] {
        &self.declared_lost
    }

    /// Takes one round, whose polls were sent after the last round had ended.
    pub fn polled(&mut self, round: &Round) -> Step {
        let answers = || round.answers.iter().copied();
        let floor = Floor {
            ballot: answers().map(|(_, report)| report.ballot).max().unwrap_or_default(),
            last: answers().filter_map(|(_, report)| report.last).max(),
        };
        let leader = answers().find(|(_, report)| report.leading && report.ballot == floor.ballot);

        self.declared_lost.retain(|id| round.report_of(*id).is_none());
        self.waiting_for = round.silent().filter(|id| !self.declared_lost.contains(id)).collect();
        let is_whole = self.waiting_for.is_empty() && round.knows_the_group();
        let boots = is_whole.then(|| answers().map(|(id, report)| (id, report.boot)).collect());
        let boots_before = std::mem::replace(&mut self.boots, boots);
        if self.is_overridden {
            Step::Found(floor)
        } else if self.boots.is_none() {
            leader.map_or(Step::Wait, |(id, _)| Step::AskLeader(id))
        } else if self.boots != boots_before {
            Step::Confirm
        } else if !round.has_intact_majority(&self.declared_lost) {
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
            self.declared_lost.clear();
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
    use crate::{Member, membership::Role};

    fn barrier(size: u8, lost_data: bool, is_overridden: bool) -> RestartBarrier {
        let member = |id| Member::new(String::new(), PublicKey([id; 32]));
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
        let group = founders(reports.len() as u8 + 1);
        barrier.polled(&round(barrier.lost_data(), &group, reports))
    }

    fn founders(size: u8) -> Membership {
        Membership::of_founders(&Vec::from_iter((0..size).map(ReplicaId)))
    }

    fn round<'a>(lost_data: bool, group: &'a Membership, peers: &[Option<Report>]) -> Round<'a> {
        let peers = (1..).zip(peers).filter_map(|(id, it)| Some((ReplicaId(id), (*it)?, group)));
        Round::new((ReplicaId(0), Report { lost_data, ..Report::default() }, group), peers)
    }

    #[test]
    fn the_most_recent_log_says_whom_to_wait_for_and_only_a_voters_log_sets_a_floor() {
        let (old, mut new) = (founders(3), founders(4));
        new.seats[3].role = Role::Staging;
        let answer = |id, index, group| (ReplicaId(id), up(1, at(1, index)).unwrap(), group);
        let peers = [answer(1, 2, &old), answer(2, 5, &new), answer(3, 6, &new)];
        let mut barrier = barrier(3, false, false);
        let mut poll = |count| {
            let step =
                barrier.polled(&Round::new(answer(0, 1, &old), peers.into_iter().take(count)));
            (step, barrier.waiting_for().to_vec())
        };
        assert_eq!(poll(2), (Wait, vec![ReplicaId(3)]));
        assert_eq!([poll(3).0, poll(3).0], [Confirm, Found(floor(1, at(1, 5)))]);
    }

    #[test]
    fn a_member_that_is_declared_lost_counts_as_an_empty_disk_until_it_answers() {
        let (sound, last) = (up(3, at(2, 5)), [ReplicaId(4)]);
        let lost = Some(Report { lost_data: true, ..Report::default() });
        let moved = sound.map(|report| Report { is_on_new_machine: true, ..report });
        for (reports, step, checked) in [
            ([sound, sound, moved, None], Found(floor(3, at(2, 5))), Ok(())),
            ([sound, moved, moved, None], MajorityLost, Err(Refusal::MajorityLost)),
            ([moved; 4], MajorityLost, Err(Refusal::Running(last[0]))),
            (
                [sound, sound, moved, moved],
                Found(floor(3, at(2, 5))),
                Err(Refusal::Running(last[0])),
            ),
            ([sound, sound, sound, None], Found(floor(3, at(2, 5))), Ok(())),
            ([sound, sound, lost, None], Found(floor(3, at(2, 5))), Ok(())),
            ([sound, lost, lost, None], MajorityLost, Err(Refusal::MajorityLost)),
            ([sound, sound, None, None], Wait, Ok(())),
            ([sound, sound, None, sound], Wait, Err(Refusal::Running(last[0]))),
        ] {
            assert_eq!(round(false, &founders(5), &reports).check_declaration(&last), checked);
            let mut barrier = barrier(5, false, false);
            barrier.declare_lost(&last);
            poll(&mut barrier, &reports);
            assert_eq!(poll(&mut barrier, &reports), step, "{reports:?}");
            assert_eq!(barrier.declared_lost().is_empty(), reports[3].is_some());
        }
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
