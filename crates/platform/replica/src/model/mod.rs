//! An exhaustive check of the restart barrier (R7) with the Stateright model checker.
//!
//! The barrier and the witness are the real code. Raft, the disks and the network around them are
//! abstract. A run begins with a leader and one committed entry, and the checker then tries every
//! order of elections, writes, restarts, polls and changes of membership within a [`Scope`].

mod anchors;
mod fencing;
mod membership;
mod raft;
mod restart;
mod state;
mod tests;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use meterline_protocol::PublicKey;
use stateright::{Model, Property};

use self::{
    membership::{Order, Stage},
    state::{Budget, Disk, History, Log, Rejoining, Replica, Role, State, TERMS, Term},
};
use crate::{
    Config, Member, ReplicaId,
    barrier::{DiskState, RestartBarrier, Step},
    log::witness::{LogEnd, Witness},
};

const NO_ENTRY_IS_LOST: &str = "no committed entry is overwritten";
const ONE_LEADER_PER_TERM: &str = "no term is won twice";
const NO_FORK_IS_SEEN: &str = "no replica takes a peer's history for another";

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
struct Scope {
    replicas: u8,
    changes: &'static [Order],
    /// Whether an operator may declare a replica lost.
    declares_lost: bool,
    /// Terms beyond the first leader's.
    elections: u8,
    budget: Budget,
    faults: &'static [Fault],
    /// Whether other steps may come between the answers to a replica's polls.
    interleaves_polls: bool,
}

/// Why a replica restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Kill,
    /// Unsynced entries and the witness's record are lost.
    PowerLoss,
    /// The disk is empty, and the replica knows it. The record stays.
    Wipe,
    /// The disk is an old copy, and looks sound. The record stays.
    Rewind,
    /// An old copy starts on a machine that knows nothing of this replica.
    Restore,
    /// So does the current disk, for which an operator may then vouch.
    Move,
}

/// A mistake in the use of the barrier. The checker must find each, or it proves little.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    /// A majority of lost disks is ignored if some peer says that it leads.
    TrustsDeposedLeader,
    VotesBelowFloor,
    /// A disk counts as intact although its machine could not tell an old copy.
    TrustsNewMachines,
    VoteNotStored,
    /// Any record in memory counts as proof, whether or not the disk matches it.
    TrustsAnyRecord,
    /// One silent peer is taken for lost, with no operator.
    MissesOnePeer,
    PollsOnce,
    /// Only the members in a replica's own log are polled.
    TrustsOwnMembership,
    MissesStaging,
    /// A replica stands for election although the last change in its log has demoted it.
    DemotedStands,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Stand { id: usize, term: Term },
    Vote { voter: usize, candidate: usize },
    Win { id: usize },
    Write { leader: usize },
    Replicate { leader: usize, to: usize, len: u8 },
    BackUp { id: usize },
    Restart { id: usize, fault: Fault },
    Polled { id: usize, step: Step },
    BeginPolling { id: usize },
    AnswerPoll { peer: usize },
    AdoptLeadersFloor { id: usize },
    AdoptDisk { id: usize },
    Change { leader: usize },
    GoOnWithout { id: usize, lost: usize },
}

/// What happened in some run. It shows that the model is not safe merely because it is stuck.
#[derive(Default)]
struct Seen {
    barrier_skipped: AtomicBool,
    disk_repaired: AtomicBool,
    floor_from_leader: AtomicBool,
    all_changes_made: AtomicBool,
    went_on_without_one: AtomicBool,
}

struct Group {
    scope: Scope,
    bug: Option<Bug>,
    config: Config,
    stages: Vec<Stage>,
    open_barrier: RestartBarrier,
    seen: Seen,
}

fn config(replicas: u8) -> Config {
    let member = |id| Member::new(String::new(), PublicKey([id; 32]));
    Config::new(ReplicaId(0), String::new(), (0..replicas).map(member).collect())
}

impl Group {
    fn new(scope: Scope, bug: Option<Bug>) -> Self {
        let config = config(scope.replicas);
        let open_barrier = RestartBarrier::new(&config, DiskState::Current);
        Self {
            stages: membership::stages(&scope),
            scope,
            bug,
            config,
            open_barrier,
            seen: Seen::default(),
        }
    }

    fn size(&self) -> usize {
        self.config.members.len()
    }

    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    /// Resets what no later step can read, so that states which differ only there become one.
    fn drop_what_cannot_matter(&self, state: &mut State) {
        if state.poller().is_none() {
            for replica in &mut state.replicas {
                replica.boot = 0;
                replica.answered = None;
            }
        }
        if state.budget.restarts > 0 {
            return;
        }
        state.budget.backups = 0;
        let is_operator_done = !self.scope.declares_lost
            && usize::from(state.history.newest_stage) + 1 == self.stages.len();
        for replica in &mut state.replicas {
            replica.backup = Disk::default();
            replica.disk.end = Some(FIRST_END);
            replica.witness = first_witness();
            replica.has_forgotten &= !is_operator_done || replica.is_on_new_machine;
        }
    }

    fn raft_actions(&self, state: &State, id: usize, actions: &mut Vec<Action>) {
        let replica = &state.replicas[id];
        let terms = replica.term() + 1..=1 + self.scope.elections;
        actions.extend(terms.map(|term| Action::Stand { id, term }));
        let membership = self.membership(&replica.log);
        // Nothing depends on a learner's log before it is staging.
        let members =
            membership.ids().filter(|id| membership.is_awaited(*id)).map(|id| usize::from(id.0));
        let running = members.filter(|peer| state.replicas[*peer].role != Role::Waiting);
        match replica.role {
            Role::Candidate => {
                let voters =
                    running.filter(|it| *it != id && membership.is_voter(ReplicaId(*it as u8)));
                actions.extend(voters.map(|voter| Action::Vote { voter, candidate: id }));
                actions.push(Action::Win { id });
            }
            Role::Leader => {
                actions.push(Action::Write { leader: id });
                actions
                    .extend((replica.has_committed > 0).then_some(Action::Change { leader: id }));
                for to in running {
                    // A leader's own sync covers its whole log.
                    let shortest = if to == id { replica.log.len() } else { 1 };
                    let lens = shortest..=replica.log.len();
                    actions.extend(lens.map(|len| Action::Replicate { leader: id, to, len }));
                }
            }
            Role::Waiting | Role::Follower => {}
        }
    }

    fn restart_actions(&self, state: &State, id: usize, actions: &mut Vec<Action>) {
        let replica = &state.replicas[id];
        if state.budget.restarts > 0 {
            actions.extend(self.scope.faults.iter().map(|&fault| Action::Restart { id, fault }));
            actions.push(Action::BackUp { id });
        }
        if state.poller().is_some_and(|poller| poller != id) && replica.answered.is_none() {
            actions.push(Action::AnswerPoll { peer: id });
        }
        if replica.barrier.is_open() || replica.rejoining.is_polling {
            return;
        }
        let outcomes = self.outcomes_of_polling(state, id).into_iter();
        actions.extend(outcomes.map(|step| Action::Polled { id, step }));
        actions.extend([Action::AdoptLeadersFloor { id }, Action::AdoptDisk { id }]);
        if self.scope.declares_lost {
            actions.extend((0..self.size()).map(|lost| Action::GoOnWithout { id, lost }));
        }
        if self.scope.interleaves_polls && state.poller().is_none() {
            actions.push(Action::BeginPolling { id });
        }
    }
}

const FIRST_END: LogEnd = LogEnd { segment: 0, number: 0, bytes: 0 };

fn first_witness() -> Witness {
    let mut witness = Witness::at_start(None, None, false, FIRST_END.segment);
    witness.synced(FIRST_END, None);
    witness.barrier_passed();
    witness
}

impl Model for Group {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut log = Log::default();
        log.push(1);
        let disk = Disk { term: 1, log, lost_data: false, end: Some(FIRST_END) };
        let follower = Replica {
            disk,
            backup: disk,
            log,
            role: Role::Follower,
            boot: 0,
            answered: None,
            barrier: self.open_barrier.clone(),
            witness: first_witness(),
            rejoining: Rejoining::default(),
            has_forgotten: false,
            is_on_new_machine: false,
            is_declared_lost: false,
            roles: 0,
            has_committed: 0,
            stood_in: [false; TERMS],
            granted: [false; TERMS],
            acknowledged: [0; TERMS],
        };
        let mut replicas = vec![follower; self.size()];
        for (id, replica) in (0..).zip(&mut replicas) {
            replica.roles = self.roles_of(ReplicaId(id));
        }
        replicas[0].has_committed = u8::from(self.stages.len() > 1);
        replicas[0].role = Role::Leader;
        replicas[0].stood_in[1] = true;
        let mut history = History { committed: log, ..History::default() };
        history.was_won[1] = true;
        vec![State { replicas, budget: self.scope.budget, history }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for id in 0..self.size() {
            self.raft_actions(state, id, actions);
            self.restart_actions(state, id, actions);
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut next = before.clone();
        let state = &mut next;
        match action {
            Action::Stand { id, term } => self.stand(state, id, term),
            Action::Vote { voter, candidate } => self.vote(state, voter, candidate),
            Action::Win { id } => self.win(state, id),
            Action::Write { leader } => self.write(state, leader),
            Action::Replicate { leader, to, len } => self.replicate(state, leader, to, len),
            Action::Change { leader } => self.change(state, leader),
            Action::GoOnWithout { id, lost } => self.go_on_without(state, id, lost),
            Action::AdoptDisk { id } => self.adopt_disk(state, id),
            Action::BackUp { id } => self.back_up(state, id),
            Action::Restart { id, fault } => self.restart(state, id, fault),
            Action::Polled { id, step } => self.take_step(state, id, step),
            Action::BeginPolling { id } => self.begin_polling(state, id),
            Action::AnswerPoll { peer } => self.answer_poll(state, peer),
            Action::AdoptLeadersFloor { id } => {
                let floor = before.replicas[id].committed_floor()?;
                self.seen.floor_from_leader.store(true, Relaxed);
                self.adopt(state, id, floor)
            }
        }?;
        self.open_barriers(state);
        self.drop_what_cannot_matter(state);
        (next != *before).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_ENTRY_IS_LOST, |_, state: &State| !state.history.lost_an_entry),
            // A mistake must be found by the harm that it does.
            Property::always(NO_FORK_IS_SEEN, |group: &Self, state| {
                group.bug.is_some() || !(0..group.size()).any(|id| group.sees_a_fork(state, id))
            }),
            Property::always(ONE_LEADER_PER_TERM, |_, state: &State| {
                !state.history.won_a_term_twice
            }),
        ]
    }
}
