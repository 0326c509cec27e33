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
    if !node.log.witness().lacks_corroboration() {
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
    let is_found = found(node) == Corroboration::Given
        || node.adoption.lock().is_declared_current
        || node.config.unsafe_skip_restart_barrier;
    if node.log.witness().lacks_corroboration() {
        let reports = node.reports();
        let peers = reports
            .iter()
            .filter(|(_, it)| it.is_voter && it.corroboration == Corroboration::Given)
            .count();
        if !is_found && peers < node.members.majority() {
            return Ok(false);
        }
        node.log.witness().corroborate()?;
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
