//! No replica gives up an entry that it knows to be committed.
//!
//! Raft promises that only within one history. So a request for a vote, a heartbeat, a link for entries
//! and a checkpoint each come with their sender's [`History`], and reach Raft only if that holds this
//! replica's newest committed entry, and the anchor that its start was shown.

use std::{io, sync::Arc, time::Duration};

use meterline_host::note_rare;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::history::{History, Verdict};
use crate::{
    net::message::Candidacy,
    node::Node,
    quarantine,
    raft::{Ballot, Position},
};

/// How long a refusal shows in the status, and how often it is logged.
const SHOWN_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Guard {
    refused_at: Mutex<Option<Instant>>,
    /// Held while the files are being copied.
    pub keeping: Arc<tokio::sync::Mutex<()>>,
}

/// Whether Raft may see this request for a vote. A voter gives up nothing, so a doubt is no reason.
pub fn admits_candidate(node: &Node, candidacy: &Candidacy, theirs: &History) -> bool {
    // Raft itself refuses a laggard.
    candidacy.last < node.log.last()
        || matches!(judge(node, candidacy.ballot, theirs), Verdict::Holds | Verdict::Unknown)
}

/// A heartbeat shows only the last few runs. If those do not tell, the link for entries comes first.
pub fn admits_heartbeat(node: &Node, leader: Ballot, theirs: &History) -> bool {
    match judge(node, leader, theirs) {
        Verdict::Unknown => leader == node.log.ballot(),
        verdict => verdict == Verdict::Holds,
    }
}

/// A leader's lineage covers its log. So where that does not reach, entries replace nothing.
pub fn admit_entries(node: &Node, leader: Ballot, theirs: &History) -> io::Result<()> {
    match judge(node, leader, theirs) {
        Verdict::Holds | Verdict::Unknown => Ok(()),
        Verdict::Early | Verdict::Other => Err(refusal()),
    }
}

/// If the leader's lineage does not reach back to this replica's files, they are first copied.
pub async fn admit_checkpoint(node: &Node, leader: Ballot, theirs: &History) -> io::Result<()> {
    match judge(node, leader, theirs) {
        Verdict::Holds => Ok(()),
        Verdict::Unknown => quarantine::keep_state(node, committed(node).index).await,
        Verdict::Early | Verdict::Other => Err(refusal()),
    }
}

/// Whether this replica has lately refused a peer of another history.
pub fn has_refused(node: &Node) -> bool {
    node.guard.refused_at.lock().is_some_and(|at| at.elapsed() < SHOWN_FOR)
}

/// Whether this replica's own log holds the anchor that its start was shown.
pub fn holds_anchor(node: &Node) -> bool {
    !lacks_anchor(node, Ballot::default(), &node.recent_history())
}

fn lacks_anchor(node: &Node, sender: Ballot, history: &History) -> bool {
    let shown = node.standing.lock().shown;
    let ahead = shown.filter(|it| it.position().index > committed(node).index);
    ahead.is_some_and(|it| history.lacks(it.position(), it.run, sender))
}

fn judge(node: &Node, sender: Ballot, theirs: &History) -> Verdict {
    // A deposed leader may lack later commits. Raft tells it that it is deposed.
    let is_deposed = sender < node.log.ballot();
    // An operator who skips the barrier gives up what the disk held before this start.
    let is_given_up = node.config.unsafe_skip_restart_barrier && node.log.committed().is_none();
    if is_deposed || is_given_up {
        return Verdict::Holds;
    }
    let committed = committed(node);
    if lacks_anchor(node, sender, theirs) {
        return Verdict::Early;
    }
    let ours = History::since(&node.checkpoints, &node.log, committed.index);
    let verdict = ours.judge(committed, sender, theirs);
    if verdict == Verdict::Other && !has_refused(node) {
        *node.guard.refused_at.lock() = Some(Instant::now());
        note_rare("another-history-refused");
        tracing::error!(
            "this disk and replica {} hold different histories, as after a restore. To follow it \
             would erase confirmed data, so this replica refuses it. Keep a copy of every folder, \
             and see \"Two histories\" in docs/operations.md",
            sender.candidate.0
        );
    }
    verdict
}

pub fn committed(node: &Node) -> Position {
    let saved = node.checkpoints.current().and_then(|it| it.header.last);
    let before = saved.max(node.milestone.lock().map(|it| it.position));
    let before = before.filter(|_| !node.config.unsafe_skip_restart_barrier);
    node.log.committed().max(before).unwrap_or_default()
}

fn refusal() -> io::Error {
    io::Error::other("the leader has not shown that it holds this replica's committed entries")
}
