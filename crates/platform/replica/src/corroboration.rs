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

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{moves, node::Node};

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
    if !moves::holds_back(node) && !node.log.witness().lacks_corroboration() {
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

/// Whether this incarnation has been corroborated by now.
pub fn update(node: &Node) -> io::Result<bool> {
    if !node.log.witness().lacks_corroboration() {
        return Ok(true);
    }
    let reports = node.reports();
    let peers = reports
        .iter()
        .filter(|(_, it)| it.is_voter && it.corroboration == Corroboration::Given)
        .count();
    let is_given = peers >= node.members.majority()
        || found(node) == Corroboration::Given
        || node.adoption.lock().is_declared_current
        || node.config.unsafe_skip_restart_barrier;
    if is_given {
        node.log.witness().corroborate()?;
    }
    Ok(is_given)
}
