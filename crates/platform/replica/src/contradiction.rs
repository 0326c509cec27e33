//! Keeps a group that was found to be old from overwriting the newer disks that are put back.
//!
//! Such a group has had to elect a leader to learn its state, so Raft takes its short log for the
//! later one. Its replicas therefore mark their folders, and a replica without that mark does not
//! join them. Once a majority waits like that, each marked replica gives up its state and is rebuilt.
//! To the restart barrier this is only a delay, and then a lost disk.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use tokio::time::sleep;

use crate::{
    Corroboration, Error, ReplicaId,
    barrier::Round,
    corroboration,
    net::Report,
    node::Node,
    recover::{self, DIVERGED},
    rejoin,
    watermark::Suspension,
};

/// An empty file: this replica has taken part in a group that was contradicted, and has not served since.
pub const CONTRADICTED: &str = "contradicted";

/// Whether this replica must not start Raft beside these peers.
pub fn keeps_apart(node: &Node, round: &Round) -> bool {
    let adoption = *node.adoption.lock();
    let is_waived = adoption.is_declared_current || node.config.unsafe_skip_restart_barrier;
    let may_be_newer = !adoption.was_contradicted && !node.barrier.lock().lost_data();
    let has_old_peer = round.answers.iter().any(|(_, it)| it.was_contradicted && !it.lost_data);
    node.raft.get().is_none() && may_be_newer && has_old_peer && !is_waived
}

pub async fn run(node: Arc<Node>) {
    loop {
        sleep(node.config.tuning.heartbeats(1)).await;
        if let Err(error) = look(&node).await {
            return node.disk.alarm.raise(error);
        }
    }
}

async fn look(node: &Node) -> Result<(), Error> {
    let is_marked = node.adoption.lock().was_contradicted;
    let is_voter = node.barrier.lock().is_open();
    // A replica that has stopped for good may answer, but only to say so.
    let is_outdated = node.progress.is_outdated.load(Relaxed);
    let is_corroborated = node.may_answer() && !is_outdated;
    if is_marked && !node.barrier.lock().lost_data() && is_outnumbered(node) {
        set_note(node, DIVERGED, true).await?;
        return Err(Error::Outdated);
    }
    let is_contradicted = is_marked
        || is_outdated
        || !node.is_corroborated() && corroboration::found(node) == Corroboration::Contradicted;
    let should_be_marked = is_contradicted && !is_corroborated;
    let is_suspended = node.copier.watermark.suspension().is_some();
    if is_voter && should_be_marked && !is_suspended {
        node.copier.suspend(Some(Suspension { earlier: node.watermark })).await?;
    } else if is_voter && is_corroborated && is_suspended {
        // The log that was given up may have more segments than this one.
        rejoin::raise_generation(node).await?;
        node.copier.suspend(None).await?;
    }
    if is_voter && should_be_marked != is_marked {
        set_note(node, CONTRADICTED, should_be_marked).await?;
        node.adoption.lock().was_contradicted = should_be_marked;
    }
    Ok(())
}

fn is_outnumbered(node: &Node) -> bool {
    let waits = |(id, it): &&(ReplicaId, Report)| {
        node.members.is_voter(*id)
            && it.keeps_apart
            && !it.was_contradicted
            && !it.is_on_new_machine
    };
    node.reports().iter().filter(waits).count() >= node.members.majority()
}

async fn set_note(node: &Node, name: &'static str, is_set: bool) -> io::Result<()> {
    let disk = node.host.disk.clone();
    let change = async move {
        match is_set {
            true => recover::leave_note(&*disk, name).await,
            false => recover::remove_note(&*disk, name).await,
        }
    };
    node.disk.chores.run(change).await
}
