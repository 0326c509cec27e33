//! A snapshot of a whole machine restores its watermark with its disk, so a group whose machines were
//! restored passes the restart barrier. Only something outside the group can show it to be old (R7).
//!
//! So each new incarnation lacks **corroboration** until one of these gives it:
//!
//! - a majority of the voters, which have it already, as after the reboot of one machine;
//! - the replica's owner, which has compared the state with what others know, unless a peer
//!   has been contradicted;
//! - an operator, for the present start.
//!
//! The replica takes part in Raft meanwhile, since the comparison needs the state. Its owner must not
//! answer clients. The lack is kept in the witness's record, so a restart does not end it.
//!
//! A replica that kept running may have been cut off, and be as old as the snapshots. So while a majority
//! lacks corroboration, its own counts only if that is as recent.
//!
//! Machines that a whole group has left still vouch for each other's incarnations. So a start that
//! resumes one asks too, unless a peer has. It heeds an objection, but does not need an answer.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ReplicaId, node::Node};

/// What the owner has found since this start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Corroboration {
    #[default]
    Unknown,
    Given,
    /// Others have seen what this state lacks.
    Contradicted,
}

/// What this replica tells its peers. It never passes on their findings, which could then not end.
pub fn to_report(node: &Node) -> Corroboration {
    let has_asked = node.adoption.lock().has_asked;
    if has_asked && !node.log.witness().lacks_corroboration() {
        return Corroboration::Given;
    }
    match node.adoption.lock().corroboration {
        Corroboration::Contradicted => Corroboration::Contradicted,
        Corroboration::Unknown | Corroboration::Given => Corroboration::Unknown,
    }
}

/// The owner's finding, unless a peer has heard an objection that this replica has missed.
pub fn found(node: &Node) -> Corroboration {
    if node.reports().iter().any(|(_, it)| it.corroboration == Corroboration::Contradicted) {
        return Corroboration::Contradicted;
    }
    node.adoption.lock().corroboration
}

/// Whether this replica is corroborated now.
pub fn update(node: &Node) -> io::Result<bool> {
    let found = found(node);
    let adoption = *node.adoption.lock();
    let is_found = found == Corroboration::Given
        || adoption.is_declared_current
        || node.config.unsafe_skip_restart_barrier;
    let is_lacking = node.log.witness().lacks_corroboration();
    if is_lacking || !adoption.has_asked {
        let reports = node.reports();
        let peers = reports
            .iter()
            .filter(|(_, it)| it.is_voter && it.corroboration == Corroboration::Given)
            .count();
        let is_in_doubt =
            is_lacking || adoption.was_contradicted || found == Corroboration::Contradicted;
        let is_unopposed = !is_in_doubt && (peers > 0 || adoption.has_heard_no_objection);
        if !is_found && !is_unopposed && peers < node.members.majority() {
            return Ok(false);
        }
        node.log.witness().corroborate()?;
        node.adoption.lock().has_asked = true;
    }
    if may_a_majority_lack_it(node) {
        return Ok(is_found);
    }
    // Neither word may outlast the doubt for which it was given.
    let mut adoption = node.adoption.lock();
    adoption.corroboration = Corroboration::Unknown;
    adoption.is_declared_current &= adoption.has_unrecorded_move();
    Ok(true)
}

/// A peer introduces a new incarnation before it votes, so an outdated report does not count.
fn may_a_majority_lack_it(node: &Node) -> bool {
    let known = node.log.witness().incarnations();
    let reports = node.last_reports();
    let has_it = |id: &ReplicaId| {
        reports.get(id).is_some_and(|it| {
            let is_current = known.of(*id).is_none_or(|known| known == it.incarnations.own);
            is_current && it.corroboration == Corroboration::Given
        })
    };
    let voters = node.members.others().filter(|id| node.members.is_voter(*id));
    voters.filter(|id| !has_it(id)).count() >= node.members.majority()
}
