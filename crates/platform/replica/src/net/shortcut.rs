//! Sends the leader's newest layers to a follower that has the log, but is far behind in applying it.
//!
//! That is so after a restart, and after a long restore. Raft sees nothing wrong with such a
//! follower, which would chase the log for as long as the load lasts. The transfer is the same as
//! Raft's own, and the follower's machine skips the entries that it covers.

use std::sync::Arc;

use super::{Network, Report, transfer};
use crate::{
    ReplicaId,
    checkpoint::Checkpoint,
    laggards,
    node::Node,
    raft::{Raft, next_index},
    trim,
};

pub async fn run(node: Arc<Node>, raft: Raft, peer: ReplicaId) {
    let mut votes = node.log.votes();
    let mut delivered = None;
    loop {
        node.pulse.heartbeats(2).await;
        let vote = votes.borrow_and_update().to_owned();
        let report = node.reports().into_iter().find(|(id, it)| *id == peer && !it.serving);
        if node.log.leader() == Some(node.config.id)
            && let (Some(vote), Some((_, report))) = (vote, report)
            && let Some(checkpoint) = node.checkpoints.current()
            && let this = Some((report.boot, checkpoint.header.last))
            && this != delivered
            && let Some(synced) = sent_the_log_from(&node, &raft, peer)
            && (log_to_apply(&node, &report, &checkpoint)
                > trim::transfer_cost(&node, &checkpoint, Some(&report))
                || laggards::gains_by(&node, &report, report.applied + 1, &checkpoint))
        {
            let network = Network::of(&node);
            // Raft will not hear of this transfer, and still has to send what the follower lacks.
            // If that were purged, Raft would send a checkpoint, and this would follow it, for ever.
            let log_from = synced.min(next_index(checkpoint.header.last));
            let sending = transfer::send(&network, peer, vote, checkpoint, log_from);
            tokio::select! {
                biased;
                _ = votes.changed() => {}
                sent = sending => delivered = sent.ok().and(this),
            }
        }
    }
}

/// `None` if Raft sends the checkpoint instead. Two transfers would displace each other.
fn sent_the_log_from(node: &Node, raft: &Raft, peer: ReplicaId) -> Option<u64> {
    let kept_from = node.log.with_index(|log| next_index(log.purged())).max(node.log.wanted_from());
    trim::synced_by_followers(node, raft).remove(&peer).filter(|synced| *synced >= kept_from)
}

/// The weight of the entries between the follower's machine and our checkpoint.
fn log_to_apply(node: &Node, report: &Report, checkpoint: &Checkpoint) -> u64 {
    let (end, covered) = (next_index(report.last), next_index(checkpoint.header.last));
    let [lacking, beyond] =
        node.log.with_index(|log| [end..covered, covered..end].map(|range| log.weight(range)));
    report.unapplied_bytes.saturating_add(lacking).saturating_sub(beyond)
}
