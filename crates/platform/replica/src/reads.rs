//! Barriers for linearizable reads: the leader confirms with a majority that it still leads, and
//! names an index. All reads that were waiting when it was asked share the answer.

use std::sync::Arc;

use openraft::ReadPolicy;
use tokio::{
    sync::{mpsc, oneshot},
    time::sleep,
};

use crate::{
    net::{Call, Reply},
    node::Node,
    raft::Raft,
};

pub const WAITING: usize = 4096;

/// Gets the index that this replica must apply before the read.
pub type Barrier = oneshot::Sender<u64>;

pub async fn run(node: Arc<Node>, raft: Raft, mut queue: mpsc::Receiver<Barrier>) {
    let mut votes = node.log.votes();
    let mut waiting = Vec::new();
    while !waiting.is_empty() || queue.recv_many(&mut waiting, WAITING).await > 0 {
        votes.mark_unchanged();
        let attempt = async {
            let index = ask(&node, &raft).await;
            if index.is_none() {
                sleep(node.config.tuning.heartbeats(1)).await;
            }
            index
        };
        let index = tokio::select! {
            biased;
            index = attempt => index,
            _ = votes.changed() => None,
        };
        if let Some(index) = index {
            waiting.drain(..).for_each(|read| read.send(index).unwrap_or_default());
        }
        waiting.retain(|read| !read.is_closed());
    }
}

async fn ask(node: &Node, raft: &Raft) -> Option<u64> {
    let leader = node.log.leader()?;
    if leader == node.config.id {
        return index_as_leader(raft).await;
    }
    match node.peers.call(leader, &Call::ReadIndex).await {
        Ok(Reply::ReadIndex(index)) => Some(index),
        _ => None,
    }
}

pub async fn index_as_leader(raft: &Raft) -> Option<u64> {
    let (read, _) = raft.get_read_log_id(ReadPolicy::ReadIndex).await.ok()?;
    Some(read.index())
}
