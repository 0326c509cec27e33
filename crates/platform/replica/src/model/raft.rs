//! The steps of Raft, in the abstract. Each returns `None` if it cannot be taken.
//!
//! A request, its sync and its answer are one step. The sender remembers the answer, so an answer
//! from a replica that has since lost its disk still counts, which is the danger that R7 is for.
//! There are no timers or leases: anyone past the barrier may stand for election at any time.

use std::sync::atomic::Ordering::Relaxed;

use super::{
    Bug, Group,
    state::{Role, State, Term, ballot},
};
use crate::ReplicaId;

impl Group {
    pub(super) fn stand(&self, state: &mut State, id: usize, term: Term) -> Option<()> {
        let slot = usize::from(term);
        let replica = &state.replicas[id];
        let is_taken = state.replicas.iter().any(|other| other.stood_in[slot]);
        let stage = replica.log.stage();
        let stages =
            &self.stages[stage.saturating_sub(self.has(Bug::DemotedStands).into())..=stage];
        if !replica.barrier.is_open()
            || !stages.iter().any(|(membership, _)| membership.is_voter(ReplicaId(id as u8)))
            || term <= replica.term()
            || is_taken && !replica.stood_in[slot]
        {
            return None;
        }
        follow(state, id, term);
        let replica = &mut state.replicas[id];
        replica.role = Role::Candidate;
        replica.stood_in[slot] = true;
        replica.granted[slot] = true;
        Some(())
    }

    pub(super) fn vote(&self, state: &mut State, voter: usize, candidate: usize) -> Option<()> {
        let term = state.replicas[candidate].term();
        let last = state.replicas[candidate].log.last();
        let replica = &state.replicas[voter];
        let raft_allows = term >= replica.term() && last >= replica.log.last();
        let barrier_allows = replica.barrier.may_vote_for(last) || self.has(Bug::VotesBelowFloor);
        if !raft_allows || !barrier_allows {
            return None;
        }
        follow(state, voter, term);
        state.replicas[voter].granted[usize::from(term)] = true;
        Some(())
    }

    pub(super) fn win(&self, state: &mut State, id: usize) -> Option<()> {
        let term = state.replicas[id].term();
        let slot = usize::from(term);
        let membership = self.membership(&state.replicas[id].log);
        let votes =
            membership.voters().filter(|id| state.replicas[usize::from(id.0)].granted[slot]);
        if votes.count() < membership.majority() {
            return None;
        }
        state.replicas.iter_mut().for_each(|voter| voter.granted[slot] = false);
        state.history.won_a_term_twice |= state.history.was_won[slot];
        state.history.was_won[slot] = true;
        state.replicas[id].role = Role::Leader;
        state.replicas[id].log.push(term);
        Some(())
    }

    pub(super) fn write(&self, state: &mut State, leader: usize) -> Option<()> {
        state.budget.writes = state.budget.writes.checked_sub(1)?;
        let term = state.replicas[leader].term();
        state.replicas[leader].log.push(term);
        Some(())
    }

    /// The leader's first `len` entries reach a replica's disk. That may be the leader's own, since
    /// a leader sends entries before it has synced them.
    pub(super) fn replicate(
        &self,
        state: &mut State,
        leader: usize,
        to: usize,
        len: u8,
    ) -> Option<()> {
        let term = state.replicas[leader].term();
        let entries = state.replicas[leader].log.prefix(len);
        if term < state.replicas[to].term() {
            return None;
        }
        if to != leader {
            follow(state, to, term);
        }
        let replica = &mut state.replicas[to];
        if !replica.log.starts_with(&entries) {
            replica.log = entries;
        }
        replica.sync(term);
        // A leader counts replicas only for entries of its own term.
        if entries.last()?.leader == ballot(term) && !state.history.committed.starts_with(&entries)
        {
            let acknowledged = &mut replica.acknowledged[usize::from(term)];
            *acknowledged = len.max(*acknowledged);
            self.commit(state, leader);
        }
        Some(())
    }

    fn commit(&self, state: &mut State, leader: usize) {
        let term = state.replicas[leader].term();
        let slot = usize::from(term);
        let (membership, next_change) = &self.stages[state.replicas[leader].log.stage()];
        let held_by = |id: ReplicaId| state.replicas[usize::from(id.0)].acknowledged[slot];
        let mut lens = Vec::from_iter(membership.voters().map(held_by));
        lens.sort_unstable();
        let len = lens[lens.len() - membership.majority()];
        let before = state.replicas[leader].has_committed;
        state.replicas[leader].has_committed =
            if next_change.is_some() { len.max(before) } else { 0 };
        let log = state.replicas[leader].log.prefix(len);
        if log.starts_with(&state.history.committed) {
            if log.stage() > state.history.committed.stage() && log.stage() + 1 == self.stages.len()
            {
                self.seen.all_changes_made.store(true, Relaxed);
            }
            state.history.committed = log;
        } else if !state.history.committed.starts_with(&log) {
            state.history.lost_an_entry = true;
        }
        for replica in &mut state.replicas {
            if let Some((entry, is_committed)) = &mut replica.rejoining.floor_entry {
                *is_committed |= entry.leader == ballot(term) && entry.index < len.into();
            }
            // Acknowledgements of what is committed no longer matter, so we forget them.
            if replica.acknowledged[slot] <= len {
                replica.acknowledged[slot] = 0;
            }
        }
    }
}

/// Stores a vote, and makes the replica a follower.
pub(super) fn follow(state: &mut State, id: usize, term: Term) {
    step_down(state, id);
    state.replicas[id].sync(term);
}

/// A candidate or a leader forgets the answers that it has had.
pub(super) fn step_down(state: &mut State, id: usize) {
    if matches!(state.replicas[id].role, Role::Candidate | Role::Leader) {
        let slot = usize::from(state.replicas[id].term());
        for replica in &mut state.replicas {
            replica.granted[slot] = false;
            replica.acknowledged[slot] = 0;
        }
    }
    state.replicas[id].role = Role::Follower;
    state.replicas[id].has_committed = 0;
}
