//! A snapshot of a whole machine restores its watermark with its disk, so a group whose machines were
//! restored passes the restart barrier. Only something outside the group can show it to be old (R7).
//!
//! So each new incarnation lacks **corroboration** until one of these gives it:
//!
//! - a majority of the voters, which have it already, as after the reboot of one machine;
//! - the replica's owner, which has compared the state with what others know;
//! - an operator, for the present start.
//!
//! The replica takes part in Raft meanwhile, since the comparison needs the state. Its owner must not
//! answer clients. The lack is kept in the witness's record, so a restart does not end it.

use std::io;

use crate::node::Node;

/// What the owner, or an operator, has found since this start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Corroboration {
    #[default]
    Unknown,
    /// Others have seen what this state lacks.
    Contradicted,
    Given,
}

/// Whether this incarnation has been corroborated by now.
pub fn update(node: &Node) -> io::Result<bool> {
    if !node.log.witness().lacks_corroboration() {
        return Ok(true);
    }
    let reports = node.reports();
    let peers = reports.iter().filter(|(_, it)| it.is_voter && it.is_corroborated).count();
    let is_given = peers >= node.members.majority()
        || node.adoption.lock().corroboration == Corroboration::Given
        || node.config.unsafe_skip_restart_barrier;
    if is_given {
        node.log.witness().corroborate()?;
    }
    Ok(is_given)
}
