//! The leader's part in an operator's command.

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::join_all;
use meterline_host::note_rare;
use openraft::{ChangeMembers, EntryPayload, raft::Precondition};
use tokio::time::timeout;

use super::{
    Logged, Membership,
    admin::Listing,
    change::{Change, Planner, Refusal},
};
use crate::{
    ReplicaId,
    leadership::succession,
    net::Report,
    node::Node,
    raft::{self, Position, Raft},
    reads,
};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// Without one, the members are only listed.
    pub change: Option<Change>,
    /// The membership that the change is for, so that a delayed copy cannot undo a later one.
    pub since: Option<Position>,
}

/// Takes at most one step. It returns `None` if the caller should ask again.
pub async fn advance(
    node: &Node,
    raft: &Raft,
    proposal: &Proposal,
) -> Option<Result<Listing, Refusal>> {
    let current = node.membership();
    let (committed, reports) = tokio::join!(biased; reads::index_as_leader(raft), poll_all(node));
    let is_settled = committed? >= current.index() && node.membership() == current;
    is_settled.then_some(())?;

    let is_ready = |report: &Report| report.serving && report.applied >= current.index();
    let ready = Vec::from_iter(reports.iter().filter(|(_, it)| is_ready(it)).map(|(id, _)| *id));
    let endpoints = node.members.endpoints();
    let planner = Planner { membership: &current, ready: &ready, endpoints: &endpoints };
    match proposal.change.as_ref().map_or(Ok(None), |change| planner.step(change)) {
        Err(refusal) => return Some(Err(refusal)),
        Ok(None) => return Some(Ok(Listing::new(node, &current, &reports, Some(node.config.id)))),
        Ok(Some(_)) if proposal.since != current.since => {}
        Ok(Some(next)) if next.is_voter(node.config.id) => append(raft, &current, &next).await,
        Ok(Some(_)) => {
            note_rare("handover-before-removal");
            let successor = succession::best(&node.reports())?;
            let _ = raft.trigger().transfer_leader(successor).await;
        }
    }
    None
}

/// New reports, ours among them. A stored one could be of a replica that has just been stopped.
pub async fn poll_all(node: &Node) -> Vec<(ReplicaId, Report)> {
    let limit = node.peers.timeouts().lease();
    let ask = async |peer| Some((peer, timeout(limit, node.peers.poll(peer)).await.ok()??));
    let theirs = join_all(node.members.others().map(ask)).await;
    theirs.into_iter().flatten().chain([(node.config.id, node.report())]).collect()
}

async fn append(raft: &Raft, current: &Logged, next: &Membership) {
    let last_membership_log_id = current.since.map(Into::into);
    let unchanged = [Precondition::LastMembershipLogId { last_membership_log_id }];
    let (old, new) = (raft::to_raft(current), raft::to_raft(next));
    // openraft changes what it holds about a member only by the second of these calls.
    let appended = if new.nodes().all(|(id, node)| old.get_node(id) == Some(node)) {
        raft.append_membership(new, EntryPayload::Blank, unchanged).await
    } else {
        let nodes = new.nodes().map(|(id, node)| (*id, node.clone())).collect();
        raft.change_membership_if(ChangeMembers::SetNodes(nodes), true, unchanged).await
    };
    if let Err(error) = appended {
        tracing::debug!(%error, "a membership was not committed");
    }
}
