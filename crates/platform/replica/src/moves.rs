//! A folder that moves leaves a watermark behind, which goes on vouching for older copies of it. A run
//! with another `/var/tmp` is such a move.
//!
//! Nothing on the former machine can learn of that. So the replica's owner *records* the move outside
//! the group, where `corroboration` will find it. Until then the folder has a note, and the replica
//! is not the first to answer clients. A group that serves is never stopped for a move.

use std::{io, sync::Arc};

use tokio::time::sleep;

use crate::{node::Node, recover};

/// An empty file: this folder has moved, and nothing outside the group shows that yet.
pub const MOVED: &str = "moved";

/// Call it before the folder gets its new generation, after which no start could tell that it moved.
pub async fn note(node: &Node) -> io::Result<()> {
    let disk = node.host.disk.clone();
    node.disk.chores.run(async move { recover::leave_note(&*disk, MOVED).await }).await?;
    node.adoption.lock().has_moved = true;
    Ok(())
}

/// Removes the note once the owner has recorded the move.
pub async fn run(node: Arc<Node>) {
    while !node.adoption.lock().is_move_recorded {
        sleep(node.config.tuning.heartbeats(1)).await;
        if node.barrier.lock().is_open() && !node.adoption.lock().has_moved {
            return;
        }
    }
    let disk = node.host.disk.clone();
    let removal = node.disk.chores.run(async move { recover::remove_note(&*disk, MOVED).await });
    let _ = node.disk.alarm.check(removal.await);
}

pub fn holds_back(node: &Node) -> bool {
    let does_a_peer_answer = node.reports().iter().any(|(_, it)| it.is_voter && it.may_answer);
    let mut adoption = node.adoption.lock();
    adoption.has_seen_a_peer_answer |= does_a_peer_answer;
    let is_waived = adoption.is_declared_current || node.config.unsafe_skip_restart_barrier;
    adoption.has_unrecorded_move() && !adoption.has_seen_a_peer_answer && !is_waived
}
