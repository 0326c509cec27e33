//! Starts checkpoints and purges the log, by the `policy`.
//!
//! Raft sends a follower the log if that still reaches it, and otherwise the checkpoint. So what is
//! purged here decides how a follower catches up.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed};

use openraft::{LogIdOptionExt, async_runtime::watch::WatchReceiver};

use crate::{
    ReplicaId,
    checkpoint::Checkpoint,
    laggards,
    net::Report,
    node::Node,
    policy::{self, Need},
    raft::{Raft, next_index},
};

/// A transfer opens a link, syncs several files and breaks its receiver's lanes. That is reckoned
/// as this many bytes more.
const TRANSFER_OVERHEAD: usize = 32 << 20;

/// Starts a checkpoint if one is due, and purges what the last one has made needless.
pub async fn trim(node: &Node, raft: &Raft) {
    // A peer can keep its checkpoint only if we know the digest there, however long it is away.
    node.progress
        .pin_digests(node.roster.last_reports().values().map(|report| report.checkpointed));
    let checkpoint = node.checkpoints.current();
    let is_damaged = checkpoint.as_ref().is_some_and(|checkpoint| checkpoint.is_damaged());
    let covered = next_index(checkpoint.as_ref().and_then(|checkpoint| checkpoint.header.last));
    let damaged_below = node.log.damaged_below();

    // Until more than the founding entry is applied, Raft may not know the members to save.
    let applied = node.progress.applied();
    let grown = node.log.with_index(|log| log.weight(covered..applied + 1));
    let would_repair = is_damaged || (covered < damaged_below && damaged_below <= applied + 1);
    // Raft does not adopt a checkpoint whose entries it has, so the scrub would never read that one.
    let is_unadopted =
        node.progress.shortcut().is_some_and(|it| (covered..=applied).contains(&it.header.index()));
    let is_due = is_checkpoint_due(node, grown)
        || node.progress.wants_checkpoint.load(Relaxed)
        || laggards::wants_checkpoint(node, covered);
    if applied > 0 && (is_due || would_repair || is_unadopted) {
        // Ignored while one is under way.
        let _ = raft.trigger().snapshot().await;
    }

    let Some(checkpoint) = checkpoint else { return };
    let keep_from = wanted_by_peers(node, raft, &checkpoint).max(damaged_below.min(covered));
    let kept_from = node.log.with_index(|log| next_index(log.purged()));
    // Raft hears of a checkpoint a moment after we do, and would purge less than we asked.
    let is_known = raft.metrics().borrow_watched().snapshot.next_index() >= covered;
    if keep_from > kept_from && is_known {
        let _ = raft.trigger().purge_log(keep_from - 1).await;
        node.log.want_from(keep_from);
    }
}

fn is_checkpoint_due(node: &Node, grown: u64) -> bool {
    let reports = node.reports();
    let serving = reports.iter().filter(|(_, report)| report.serving).count();
    let is_one_away = serving < node.members.others().count() && node.report().serving;
    let floor = node.config.tuning.checkpoint_floor_bytes;
    let interval =
        policy::checkpoint_interval(floor, node.checkpoints.usual_bytes_written(), is_one_away);
    let peer_is_at_it = reports.iter().any(|(_, report)| report.checkpointing);
    policy::is_checkpoint_due(node.config.id, grown, interval, peer_is_at_it)
}

/// The next index that each follower needs. Empty unless we lead.
pub fn synced_by_followers(node: &Node, raft: &Raft) -> BTreeMap<ReplicaId, u64> {
    let replication = raft.metrics().borrow_watched().replication.clone();
    let followers = replication.into_iter().flatten().filter(|(id, _)| *id != node.config.id);
    followers.map(|(id, synced)| (id, synced.next_index())).collect()
}

/// What it would cost to send our checkpoint to the peer with this report, in bytes.
pub fn transfer_cost(node: &Node, checkpoint: &Checkpoint, report: Option<&Report>) -> u64 {
    bytes_to_send(node, checkpoint, report) + node.host.system.threshold(TRANSFER_OVERHEAD) as u64
}

/// The size of the layers that such a peer lacks.
pub fn bytes_to_send(node: &Node, checkpoint: &Checkpoint, report: Option<&Report>) -> u64 {
    let theirs = report.map(|report| report.checkpointed);
    let shared = theirs.filter(|index| node.progress.digest_at(*index).is_some());
    checkpoint.bytes_after(shared.unwrap_or(0))
}

/// The first index to keep.
fn wanted_by_peers(node: &Node, raft: &Raft, checkpoint: &Checkpoint) -> u64 {
    let (mut followers, peers) = (synced_by_followers(node, raft), node.roster.last_reports());
    for (id, need) in &mut followers {
        *need = node.peers.checkpoint_sent(*id).unwrap_or(0).max(*need);
    }
    let (reports, covered) = (node.reports(), next_index(checkpoint.header.last));
    // One that was sent a checkpoint first gets the log after it, or its speed is never measured again.
    let is_too_slow = |(id, it): &&(ReplicaId, Report)| {
        let from = next_index(it.last);
        node.peers.checkpoint_sent(*id).is_none_or(|sent| from > sent)
            && laggards::gains_by(node, it, from, checkpoint)
    };
    let (slow, others): (Vec<_>, Vec<_>) = reports.iter().partition(is_too_slow);
    let need = |(id, it): &(_, Report)| followers.get(id).map_or(0, |at| it.applied.min(*at));
    let log_for_others = others.into_iter().map(need).fold(covered, u64::min);
    if slow.iter().any(|(_, it)| log_for_others > next_index(it.last)) {
        return log_for_others;
    }
    let catching_up = reports
        .iter()
        .filter(|(id, report)| !report.serving && node.peers.checkpoint_sent(*id).is_some())
        .filter_map(|(id, _)| followers.get(id).copied());
    let catching_up = Vec::from_iter(catching_up);

    let floor = node.config.tuning.checkpoint_floor_bytes;
    let state_bytes = floor.max(checkpoint.bytes());
    let need = |(id, from)| {
        let transfer = transfer_cost(node, checkpoint, peers.get(&id));
        Need { from, most_bytes: transfer.min(state_bytes.saturating_mul(2)) }
    };
    // Any replica may lead next and need an absent peer to commit, so each keeps the log for it.
    // A peer that has just left still seems to serve, so this holds for all peers.
    // The end of that peer's log may not match ours, but what it has applied does.
    let reported =
        peers.iter().flat_map(|(id, it)| [(*id, next_index(it.last)), (*id, it.applied)]);
    let needs = Vec::from_iter(followers.into_iter().chain(reported).map(need));
    // A peer that we have never heard from might have to be sent the whole state.
    let knows_all = peers.len() == node.members.others().count();
    let margin = if knows_all { floor } else { state_bytes } / 8;
    node.log.with_index(|log| {
        let usual = policy::keep_from(log, covered, margin, needs.into_iter());
        usual.min(policy::keep_for_catching_up(log, covered, catching_up.into_iter()))
    })
}
