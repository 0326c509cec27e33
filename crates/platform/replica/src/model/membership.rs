//! Changes of membership, and an operator's declaration that a member is lost.
//!
//! A scope's changes come in a fixed order, so a log's membership follows from how many steps of them
//! it holds. The real [`Planner`] decides what those steps are, and when a leader may take one.

use std::sync::atomic::Ordering::Relaxed;

use super::{
    Group, Scope,
    state::{Log, Role, State, ballot},
};
use crate::{
    Change, ReplicaId,
    barrier::Step,
    membership::{self, Membership, change::Planner},
};

#[derive(Clone, Copy, Debug)]
pub enum Order {
    /// That replica is a learner from the start.
    Promote(u8),
    Remove(u8),
}

/// A membership, and the change that leads on from it.
pub type Stage = (Membership, Option<Change>);

pub fn stages(scope: &Scope) -> Vec<Stage> {
    let all = Vec::from_iter((0..scope.replicas).map(ReplicaId));
    let mut membership = Membership::of_founders(&all);
    for order in scope.changes {
        if let Order::Promote(id) = *order {
            membership.seats[usize::from(id)].role = membership::Role::Learner;
        }
    }
    let mut stages = Vec::new();
    for order in scope.changes {
        let change = match *order {
            Order::Promote(id) => Change::Promote(ReplicaId(id)),
            Order::Remove(id) => Change::Remove(ReplicaId(id)),
        };
        while let Some(next) = plan(&membership, &all, &change) {
            stages.push((std::mem::replace(&mut membership, next), Some(change.clone())));
        }
    }
    assert!(stages.len() >= scope.changes.len());
    stages.push((membership, None));
    stages
}

fn plan(membership: &Membership, ready: &[ReplicaId], change: &Change) -> Option<Membership> {
    Planner { membership, ready, endpoints: &[] }.step(change).ok()?
}

impl Group {
    pub(super) fn membership(&self, log: &Log) -> &Membership {
        &self.stages[log.stage()].0
    }

    /// The same number for replicas that have the same role at every stage.
    pub(super) fn roles_of(&self, id: ReplicaId) -> u16 {
        let role = |(it, _): &Stage| it.seat(id).map_or(3, |seat| seat.role as u16);
        self.stages.iter().fold(0, |roles, stage| 4 * roles + role(stage))
    }

    pub(super) fn change(&self, state: &mut State, leader: usize) -> Option<()> {
        let (log, term) = (state.replicas[leader].log, state.replicas[leader].term());
        let committed = log.prefix(state.replicas[leader].has_committed);
        (committed.last()?.leader == ballot(term) && committed.stage() == log.stage())
            .then_some(())?;
        // A replica may lose its disk just after it has said that it is ready.
        let is_ready = |id: &usize| {
            let replica = &state.replicas[*id];
            replica.log.stage() >= log.stage()
                || !self.membership(&log).is_awaited(ReplicaId(*id as u8))
                || replica.has_forgotten
        };
        let ready = Vec::from_iter((0..self.size()).filter(is_ready).map(|id| ReplicaId(id as u8)));
        let (membership, change) = &self.stages[log.stage()];
        plan(membership, &ready, change.as_ref()?)
            .filter(|it| it.is_voter(ReplicaId(leader as u8)))?;
        state.replicas[leader].log.push_change(term);
        state.history.newest_stage = state.history.newest_stage.max(log.stage() as u8 + 1);
        self.is_assumed(state).then_some(())
    }

    /// Replica `id` takes a floor without `lost`, which is not running.
    pub(super) fn go_on_without(&self, state: &mut State, id: usize, lost: usize) -> Option<()> {
        (id != lost && state.replicas[lost].role == Role::Waiting).then_some(())?;
        let mut barrier = state.replicas[id].barrier.clone();
        barrier.declare_lost(&[ReplicaId(lost as u8)]);
        let Step::Found(floor) = self.poll_twice(state, id, barrier, 1 << lost) else {
            return None;
        };
        state.replicas[lost].is_declared_lost = true;
        self.is_assumed(state).then_some(())?;
        self.seen.went_on_without_one.store(true, Relaxed);
        self.adopt(state, id, floor)
    }
}
