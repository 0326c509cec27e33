//! Restarts, and the way through the restart barrier. These steps do what `node` and `rejoin` do,
//! and every decision in them is made by the real [`RestartBarrier`] and [`Witness`].

use std::sync::atomic::Ordering::Relaxed;

use super::{
    Bug, Fault, Group,
    raft::{follow, step_down},
    state::{Answer, Disk, Log, Rejoining, Role, State, Term},
};
use crate::{
    ReplicaId,
    barrier::{DiskState, Floor, RestartBarrier, Round, Step},
    fork::rule::{Compared, Ours},
    log::witness::{LogEnd, Witness},
    net::Report,
};

impl Group {
    pub(super) fn back_up(&self, state: &mut State, id: usize) -> Option<()> {
        let replica = &mut state.replicas[id];
        if state.budget.restarts == 0 || replica.backup == replica.disk {
            return None;
        }
        state.budget.backups = state.budget.backups.checked_sub(1)?;
        replica.backup = replica.disk;
        Some(())
    }

    pub(super) fn restart(&self, state: &mut State, id: usize, fault: Fault) -> Option<()> {
        state.budget.restarts = state.budget.restarts.checked_sub(1)?;
        step_down(state, id);
        let replica = &mut state.replicas[id];
        let mut record = replica.witness.record();
        match fault {
            Fault::Kill => replica.disk.log = replica.log,
            Fault::PowerLoss => record = None,
            Fault::Wipe => replica.disk = Disk { lost_data: true, ..Disk::default() },
            Fault::Rewind => replica.disk = replica.backup,
            Fault::Restore => (replica.disk, record) = (replica.backup, None),
            Fault::Move => record = None,
        }
        replica.is_on_new_machine |= matches!(fault, Fault::Restore | Fault::Move);
        replica.has_forgotten |= matches!(fault, Fault::Wipe | Fault::Rewind | Fault::Restore);

        replica.boot += 1;
        // A real salt is unique. Here it need only differ from the one in the backup.
        let end = LogEnd { segment: replica.backup.end?.segment + 1, number: 0, bytes: 0 };
        let lost_data = replica.disk.lost_data;
        replica.witness = Witness::at_start(record, replica.disk.end, lost_data, end.segment);
        let is_current =
            replica.witness.disk_is_current() || self.has(Bug::TrustsAnyRecord) && record.is_some();
        replica.barrier = RestartBarrier::new(&self.config, DiskState::new(is_current, lost_data));
        replica.disk.end = Some(end);
        replica.witness.synced(end, None);
        replica.log = replica.disk.log;
        replica.rejoining = Rejoining::default();
        replica.role = if replica.barrier.is_open() { Role::Follower } else { Role::Waiting };
        if replica.barrier.is_open() {
            self.seen.barrier_skipped.store(true, Relaxed);
        }
        self.is_assumed(state).then_some(())
    }

    /// An operator vouches for a disk, and is right.
    pub(super) fn adopt_disk(&self, state: &mut State, id: usize) -> Option<()> {
        let replica = &mut state.replicas[id];
        (!replica.has_forgotten).then(|| replica.is_on_new_machine = false)
    }

    /// R7 promises safety if a minority has forgotten something, or if all who have either know it or
    /// are on new machines. During a change, that is a minority of the voters both before and after it.
    pub(super) fn is_assumed(&self, state: &State) -> bool {
        let is_lost = |id: ReplicaId| {
            let replica = &state.replicas[usize::from(id.0)];
            replica.has_forgotten || replica.is_declared_lost
        };
        let stages = state.history.committed.stage()..=state.history.newest_stage.into();
        self.stages[stages].iter().all(|(membership, _)| membership.is_minority(is_lost))
            || state
                .replicas
                .iter()
                .all(|it| !it.has_forgotten || it.disk.lost_data || it.is_on_new_machine)
    }

    /// Each thing that the barrier can say after two rounds of polls with no step in between, for
    /// every choice of peers that stay silent.
    pub(super) fn outcomes_of_polling(&self, state: &State, id: usize) -> Vec<Step> {
        let mut outcomes = Vec::new();
        for silent in (0..1 << self.size()).filter(|silent| silent & 1 << id == 0) {
            let step = self.poll_twice(state, id, state.replicas[id].barrier.clone(), silent);
            if !outcomes.contains(&step) {
                outcomes.push(step);
            }
        }
        outcomes
    }

    /// Whether `fork` would hold this replica back. Each milestone is as new as it can be, and all peers
    /// answer, since that shows the most.
    pub(super) fn sees_a_fork(&self, state: &State, id: usize) -> bool {
        let committed = |log: &Log| {
            let mut prefixes = (0..=log.len()).rev().map(|len| log.prefix(len));
            prefixes.find(|it| state.history.committed.starts_with(it)).unwrap_or_default()
        };
        let own = &state.replicas[id];
        let is_waiting = own.role == Role::Waiting;
        let Some(milestone) = is_waiting.then(|| committed(&own.log).last()).flatten() else {
            return false;
        };
        let round = self.round(state, id, |peer| Some(state.replicas[peer].answer()));
        let peers = Vec::from_iter(round.answers.iter().map(|&(id, _)| {
            let peer = &state.replicas[usize::from(id.0)];
            Compared {
                id,
                report: Report { is_voter: peer.barrier.is_open(), ..peer.answer().into() },
                milestone: committed(&peer.log).last(),
                lacks_ours: !peer.log.starts_with(&committed(&own.log)),
                is_lacking_here: !own.log.starts_with(&committed(&peer.log)),
            }
        }));
        let ours = Ours { milestone, last: own.log.last(), group: round.group };
        let sees = |is_floor| !ours.forked(&peers, is_floor).is_empty();
        sees(true)
            && sees(matches!(self.poll_twice(state, id, own.barrier.clone(), 0), Step::Found(_)))
    }

    /// `silent` has a bit for each peer that does not answer.
    pub(super) fn poll_twice(
        &self,
        state: &State,
        id: usize,
        mut barrier: RestartBarrier,
        silent: u32,
    ) -> Step {
        let round = self.round(state, id, |peer| {
            (silent & 1 << peer == 0).then(|| state.replicas[peer].answer())
        });
        let is_missed = |peer: &ReplicaId| match self.bug {
            Some(Bug::MissesOnePeer) => round.silent().count() == 1,
            Some(Bug::MissesStaging) => !round.group.is_voter(*peer),
            _ => false,
        };
        if self.bug.is_some() {
            barrier.declare_lost(&Vec::from_iter(round.silent().filter(is_missed)));
        }
        match barrier.polled(&round) {
            Step::Confirm => barrier.polled(&round),
            step => step,
        }
    }

    /// Takes a first round of polls, and begins a second whose answers come one step at a time.
    ///
    /// The barrier keeps only the boots of a first round. If those turn out to match, each peer ran
    /// the same boot from its first answer to its second, so we may take that round in one step.
    pub(super) fn begin_polling(&self, state: &mut State, id: usize) -> Option<()> {
        state.replicas[id].rejoining.is_polling = true;
        Some(())
    }

    pub(super) fn answer_poll(&self, state: &mut State, peer: usize) -> Option<()> {
        let id = state.poller()?;
        state.replicas[peer].answered = Some(state.replicas[peer].answer());
        if (0..self.size()).any(|peer| peer != id && state.replicas[peer].answered.is_none()) {
            return Some(());
        }
        let answered = |peer: usize| state.replicas[peer].answered;
        let first = self.round(state, id, |peer| Some(Answer { boot: 0, ..answered(peer)? }));
        let second = self.round(state, id, answered);
        let mut barrier = state.replicas[id].barrier.clone();
        barrier.polled(if self.has(Bug::PollsOnce) { &second } else { &first });
        state.replicas[id].rejoining.is_polling = false;
        self.take_step(state, id, barrier.polled(&second))
    }

    /// The round that the barrier is given. Two of the bugs work by giving it a false one.
    fn round(
        &self,
        state: &State,
        id: usize,
        answer: impl Fn(usize) -> Option<Answer>,
    ) -> Round<'_> {
        let own = state.replicas[id].answer();
        let peers = (0..self.size()).filter(|peer| *peer != id);
        let mut answers = Vec::from_iter(peers.filter_map(|peer| Some((peer, answer(peer)?))));
        let highest = answers.iter().map(|(_, it)| it.term).max();
        let has_leader = answers.iter().any(|(_, it)| it.leading && Some(it.term) == highest);
        for (_, answer) in &mut answers {
            answer.lost_data &= !(self.has(Bug::TrustsDeposedLeader) && has_leader);
            answer.is_on_new_machine &= !self.has(Bug::TrustsNewMachines);
            if self.has(Bug::TrustsOwnMembership) {
                answer.stage = own.stage;
            }
        }
        let expand = |(id, answer): (usize, Answer)| {
            (ReplicaId(id as u8), Report::from(answer), &self.stages[usize::from(answer.stage)].0)
        };
        Round::new(expand((id, own)), answers.iter().copied().map(expand))
    }

    pub(super) fn take_step(&self, state: &mut State, id: usize, step: Step) -> Option<()> {
        match step {
            Step::Found(floor) => self.adopt(state, id, floor),
            Step::AskLeader(leader) if state.replicas[id].rejoining.floor_entry.is_none() => {
                state.budget.floor_entries = state.budget.floor_entries.checked_sub(1)?;
                let leader = &mut state.replicas[usize::from(leader.0)];
                leader.log.push(leader.term());
                let entry = leader.log.last()?;
                state.replicas[id].rejoining.floor_entry = Some((entry, false));
                Some(())
            }
            // The next round starts afresh, as from the state before this one.
            Step::AskLeader(_) | Step::Confirm | Step::Wait | Step::MajorityLost => None,
        }
    }

    pub(super) fn adopt(&self, state: &mut State, id: usize, floor: Floor) -> Option<()> {
        let mut term = state.replicas[id].term();
        if !self.has(Bug::VoteNotStored) {
            term = term.max(floor.ballot.term as Term);
        }
        follow(state, id, term);
        state.replicas[id].barrier.adopt(floor);
        Some(())
    }

    /// Lets through every replica whose synced log has reached its floor.
    pub(super) fn open_barriers(&self, state: &mut State) {
        for replica in &mut state.replicas {
            if replica.barrier.synced(replica.disk.log.last()) {
                if replica.disk.lost_data {
                    self.seen.disk_repaired.store(true, Relaxed);
                }
                replica.disk.lost_data = false;
                replica.has_forgotten = false;
                replica.is_on_new_machine = false;
                replica.is_declared_lost = false;
                replica.witness.barrier_passed();
                // All open barriers behave alike, so we keep one value for them.
                replica.barrier = self.open_barrier.clone();
                replica.rejoining = Rejoining::default();
            }
        }
    }
}
