//! An exhaustive check that a machine which was replaced never skips the restart barrier.
//!
//! The rules are the real ones in [`crate::incarnation`]. There is no Raft here, because the main
//! model covers every start that is allowed to skip. That model assumes that a replica has only one
//! record in memory, and this one discharges the assumption.

use stateright::{Checker, Model, Property};

use crate::{
    ReplicaId,
    incarnation::{Fence, Incarnations, Introduction},
    membership::Membership,
    net::Report,
};

const FENCED: &str = "no incarnation is resumed after its successor has passed the barrier";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    /// The record alone is trusted, as it was before there were incarnations.
    NobodyIsAsked,
    /// The peers must know the replica that resumes, but need not know each other.
    PeersAreNotChecked,
    /// One voter fewer than a majority must know a new incarnation.
    QuorumTooSmall,
    /// An introduction overwrites whatever the peer knew.
    NoCompareAndSwap,
    /// The record that a stop has left is renewed at whichever peers answer.
    RenewalAnywhere,
    /// Its copy on the disk is honoured by a named peer's later processes too.
    RenewalAtAnyBoot,
    /// A replica keeps that copy while it runs, so that it can resume after a crash too.
    RecordWhileRunning,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// It has a new incarnation, and has not passed the barrier.
    New,
    Resuming,
    Open,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    phase: Phase,
    memory: Incarnations,
    /// The record on the machine that last ran this replica before the present one.
    left_behind: Option<Incarnations>,
    /// It has changed machines, and so disks, since it was last past the barrier.
    has_moved: bool,
    /// The last incarnation that passed the barrier. Only the checker knows.
    newest: u64,
    /// Whether its process has ended since the snapshot was taken.
    has_new_boot: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    replicas: Vec<Replica>,
    moves_left: u8,
    /// A copy of one introduction that is still in the network, with its sender and receiver.
    delayed: Option<(usize, usize, Introduction)>,
    resumed_a_fenced_incarnation: bool,
    /// A snapshot of the machine of a replica that has stopped, with the record that it left.
    snapshot: Option<(usize, Incarnations)>,
    reboots_left: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// The replica starts on another machine, and the old one stays on.
    Replace(usize),
    /// It starts on the machine that was left behind.
    Return(usize),
    Kill(usize),
    /// It stops while only these peers are up, one bit for each, and reboots. A snapshot is taken in between.
    Reboot(usize, u8),
    /// The same, but its machine stays on.
    Restart(usize, u8),
    /// A snapshot is taken while it runs with only these peers.
    SnapshotRunning(usize, u8),
    /// It then commits with the other peers. It erases its record first, but not the snapshot's.
    GoOnWithOthers,
    RestoreSnapshot,
    /// It gives up its record, or loses it with the power.
    BeginIncarnation(usize),
    Introduce {
        from: usize,
        to: usize,
        leaves_a_copy: bool,
    },
    DeliverCopy,
    Pass(usize),
    Resume(usize),
}

struct Fencing {
    size: u8,
    /// How many times a replica may be replaced or begin a new incarnation. Returns are extra.
    moves: u8,
    kills: bool,
    /// The first is a [`Action::Reboot`], and the others restore its snapshot.
    reboots: u8,
    delays_introductions: bool,
    bug: Option<Bug>,
}

impl Fencing {
    fn group(&self) -> Membership {
        Membership::of_founders(&Vec::from_iter((0..self.size).map(ReplicaId)))
    }

    /// Whether `id` may resume, given every peer's answer. Fewer answers never help it.
    fn may_resume(&self, state: &State, id: usize) -> bool {
        let (me, group) = (ReplicaId(id as u8), &self.group());
        let memory = state.replicas[id].memory;
        let answers = answers(state, id);
        let knows_us = |peer: &Incarnations| memory.introduction(me, peer).is_none();
        let vouching = answers.iter().filter(|(_, report)| knows_us(&report.incarnations));
        match self.bug {
            Some(Bug::NobodyIsAsked) => true,
            Some(Bug::PeersAreNotChecked) => 1 + vouching.count() >= group.majority(),
            _ => memory.may_resume(me, group, &answers),
        }
    }

    fn may_pass(&self, state: &State, id: usize) -> bool {
        let (me, group) = (ReplicaId(id as u8), &self.group());
        let memory = state.replicas[id].memory;
        let answers = answers(state, id);
        let knows_us = |report: &Report| {
            report.is_voter && memory.introduction(me, &report.incarnations).is_none()
        };
        let voters = answers.iter().filter(|(_, report)| knows_us(report)).count();
        memory.has_fenced_predecessors(&Fence { me, group, declared_lost: &[] }, &answers)
            || self.bug == Some(Bug::QuorumTooSmall) && voters + 1 >= group.majority()
    }

    fn deliver(&self, state: &mut State, from: usize, to: usize, mut sent: Introduction) {
        let from = ReplicaId(from as u8);
        let memory = &mut state.replicas[to].memory;
        if self.bug == Some(Bug::NoCompareAndSwap) {
            sent = Incarnations::new(sent.incarnation).introduction(from, memory).unwrap_or(sent);
        }
        memory.accept(from, sent);
    }

    fn start_from_snapshot(&self, state: &mut State) -> Option<()> {
        let (id, record) = state.snapshot?;
        state.reboots_left = state.reboots_left.checked_sub(1)?;
        state.replicas[id].memory = record.restarted(100 + u64::from(state.reboots_left));
        state.replicas[id].phase = Phase::Resuming;
        state.delayed.take_if(|(_, to, _)| *to == id);
        Some(())
    }

    /// Leaves one record in the replica's memory, and one in a snapshot of its machine's disk.
    fn stop(&self, state: &mut State, id: usize, up: u8) {
        let mut named = answers(state, id);
        named.retain(|(peer, _)| up & 1 << peer.0 != 0 || self.bug == Some(Bug::RenewalAnywhere));
        let replica = &mut state.replicas[id];
        let on_disk = replica.memory.require_renewal_at(&named);
        let is_unpinned = self.bug == Some(Bug::RenewalAtAnyBoot);
        state.snapshot = Some((id, if is_unpinned { replica.memory } else { on_disk }));
        replica.memory = replica.memory.restarted(99);
        replica.phase = Phase::Resuming;
        state.delayed.take_if(|(_, to, _)| *to == id);
    }

    fn go_on_with_others(&self, state: &mut State) -> Option<()> {
        let (id, record) = state.snapshot?;
        let replica = &mut state.replicas[id];
        let is_same_run = replica.phase == Phase::Open && replica.memory.own == record.own;
        replica.newest = u64::MAX;
        (is_same_run && self.bug == Some(Bug::RecordWhileRunning)).then_some(())
    }

    fn begin_incarnation(&self, state: &mut State, id: usize) -> Option<()> {
        state.moves_left = state.moves_left.checked_sub(1)?;
        state.replicas[id].memory = Incarnations::new((self.moves - state.moves_left).into());
        state.replicas[id].phase = Phase::New;
        // A connection does not outlive the process that accepted it.
        state.delayed.take_if(|(_, to, _)| *to == id);
        Some(())
    }
}

impl Replica {
    fn report(&self) -> Report {
        let (is_voter, boot) = (self.phase == Phase::Open, self.has_new_boot.into());
        Report { incarnations: self.memory, is_voter, boot, ..Report::default() }
    }
}

fn introduction(state: &State, from: usize, to: usize) -> Option<Introduction> {
    let (Replica { memory, phase, .. }, theirs) =
        (&state.replicas[from], state.replicas[to].report());
    let [from, to] = [from, to].map(|id| ReplicaId(id as u8));
    match phase {
        Phase::Resuming => memory.renewal_for(from, to, &theirs),
        Phase::New | Phase::Open => memory.introduction(from, &theirs.incarnations),
    }
}

fn answers(state: &State, id: usize) -> Vec<(ReplicaId, Report)> {
    let answer = |(peer, replica): (usize, &Replica)| (ReplicaId(peer as u8), replica.report());
    state.replicas.iter().enumerate().filter(|(peer, _)| *peer != id).map(answer).collect()
}

impl Model for Fencing {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let founder = |id| {
            let mut memory = Incarnations::new(0);
            for peer in self.group().ids().filter(|peer| peer.0 != id) {
                memory.accept(peer, memory.introduction(peer, &memory).expect("it is unknown"));
            }
            Replica {
                phase: Phase::Open,
                memory,
                left_behind: None,
                has_moved: false,
                newest: 0,
                has_new_boot: false,
            }
        };
        vec![State {
            replicas: (0..self.size).map(founder).collect(),
            moves_left: self.moves,
            delayed: None,
            resumed_a_fenced_incarnation: false,
            snapshot: None,
            reboots_left: self.reboots,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::DeliverCopy, Action::GoOnWithOthers, Action::RestoreSnapshot]);
        for (id, replica) in state.replicas.iter().enumerate() {
            // The replicas start out alike, so the n-th move need only consider the first n.
            if id <= usize::from(self.moves - state.moves_left) {
                actions.extend([Action::Replace(id), Action::BeginIncarnation(id)]);
            }
            actions.push(Action::Return(id));
            match replica.phase {
                Phase::New => actions.push(Action::Pass(id)),
                Phase::Resuming => actions.push(Action::Resume(id)),
                Phase::Open if self.kills => actions.push(Action::Kill(id)),
                Phase::Open => {}
            }
            if replica.phase == Phase::Open && state.snapshot.is_none() && self.reboots > 0 {
                let is_bare =
                    |up: &u8| up & 1 << id == 0 && up.count_ones() == u32::from(self.size / 2);
                actions.extend(
                    (0..1 << self.size)
                        .filter(is_bare)
                        .flat_map(|up| [Action::Reboot(id, up), Action::Restart(id, up)]),
                );
                if self.bug == Some(Bug::RecordWhileRunning) {
                    let bare = (0..1 << self.size).filter(is_bare);
                    actions.extend(bare.map(|up| Action::SnapshotRunning(id, up)));
                }
            }
            let may_introduce =
                replica.phase != Phase::Resuming || replica.memory.renewal.is_some();
            for to in (0..state.replicas.len()).filter(|to| *to != id && may_introduce) {
                actions.push(Action::Introduce { from: id, to, leaves_a_copy: false });
                if self.delays_introductions && state.delayed.is_none() {
                    actions.push(Action::Introduce { from: id, to, leaves_a_copy: true });
                }
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let record_of = |id: usize| {
            let replica = &before.replicas[id];
            (replica.phase != Phase::New).then_some(replica.memory)
        };
        if let Action::Replace(id) | Action::Return(id) | Action::Kill(id) = action {
            state.replicas[id].has_new_boot = before.snapshot.is_some_and(|(of, _)| of != id);
        }
        match action {
            Action::Replace(id) => {
                state.replicas[id].left_behind = Some(record_of(id)?);
                state.replicas[id].has_moved = true;
                self.begin_incarnation(&mut state, id)?;
            }
            Action::Return(id) => {
                state.replicas[id].memory = before.replicas[id].left_behind?;
                state.replicas[id].left_behind = record_of(id);
                state.replicas[id].has_moved = true;
                state.replicas[id].phase = Phase::Resuming;
                state.delayed.take_if(|(_, to, _)| *to == id);
            }
            Action::Kill(id) => state.replicas[id].phase = Phase::Resuming,
            Action::Reboot(id, up) => {
                self.stop(&mut state, id, up);
                self.start_from_snapshot(&mut state)?;
            }
            Action::Restart(id, up) => self.stop(&mut state, id, up),
            Action::SnapshotRunning(id, up) => {
                self.stop(&mut state, id, up);
                state.replicas[id] = before.replicas[id].clone();
            }
            Action::GoOnWithOthers => self.go_on_with_others(&mut state)?,
            Action::RestoreSnapshot => {
                state.replicas[before.snapshot?.0].has_moved = true;
                self.start_from_snapshot(&mut state)?;
            }
            Action::BeginIncarnation(id) => self.begin_incarnation(&mut state, id)?,
            Action::Introduce { from, to, leaves_a_copy } => {
                let sent = introduction(before, from, to)?;
                self.deliver(&mut state, from, to, sent);
                if leaves_a_copy {
                    state.delayed = Some((from, to, sent));
                }
            }
            Action::DeliverCopy => {
                let (from, to, sent) = state.delayed.take()?;
                self.deliver(&mut state, from, to, sent);
            }
            Action::Pass(id) => {
                self.may_pass(before, id).then_some(())?;
                state.replicas[id].phase = Phase::Open;
                state.replicas[id].newest = before.replicas[id].memory.own;
            }
            Action::Resume(id) => {
                self.may_resume(before, id).then_some(())?;
                let replica = &mut state.replicas[id];
                replica.phase = Phase::Open;
                let resumed =
                    replica.memory.renewal.take().map_or(replica.memory.own, |it| it.replaces);
                state.resumed_a_fenced_incarnation |= resumed != replica.newest;
                replica.newest = replica.memory.own;
            }
        }
        for replica in &mut state.replicas {
            replica.has_moved &= replica.phase != Phase::Open;
        }
        // Assumption A2: only a minority at a time has a disk that may be old or empty.
        let moved = state.replicas.iter().filter(|replica| replica.has_moved).count();
        (moved <= state.replicas.len() / 2).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(FENCED, |_, state: &State| !state.resumed_a_fenced_incarnation)]
    }
}

const THREE: Fencing =
    Fencing { size: 3, moves: 3, kills: true, reboots: 0, delays_introductions: true, bug: None };
const FIVE: Fencing =
    Fencing { size: 5, moves: 2, kills: false, reboots: 0, delays_introductions: false, bug: None };
const THREE_REBOOTED: Fencing =
    Fencing { moves: 2, reboots: 2, delays_introductions: false, ..THREE };

fn counterexample(model: Fencing) -> Option<Vec<Action>> {
    let checked = model.checker().spawn_bfs().join();
    println!("{} states", checked.unique_state_count());
    checked.discovery(FENCED).map(|path| path.into_actions())
}

#[test]
fn a_replaced_machine_never_skips_the_barrier() {
    assert_eq!(counterexample(THREE), None);
    assert_eq!(counterexample(FIVE), None);
}

#[test]
fn the_record_that_a_stop_leaves_lets_only_one_start_skip_the_barrier() {
    assert_eq!(counterexample(THREE_REBOOTED), None);
    assert_eq!(counterexample(Fencing { moves: 1, reboots: 2, ..THREE }), None);
}

#[test]
fn the_checker_finds_that_each_part_of_the_fence_is_needed() {
    let cases = [
        (Bug::NobodyIsAsked, THREE),
        (Bug::QuorumTooSmall, THREE),
        (Bug::NoCompareAndSwap, THREE),
        (Bug::PeersAreNotChecked, FIVE),
        (Bug::RenewalAnywhere, THREE_REBOOTED),
        (Bug::RenewalAtAnyBoot, THREE_REBOOTED),
        (Bug::RecordWhileRunning, Fencing { moves: 0, kills: false, ..THREE_REBOOTED }),
    ];
    for (bug, scope) in cases {
        let found = counterexample(Fencing { bug: Some(bug), ..scope });
        println!("with {bug:?}: {:?}", found.unwrap_or_else(|| panic!("{bug:?} was not found")));
    }
}
