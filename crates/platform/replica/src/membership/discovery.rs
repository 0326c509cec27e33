//! Keeps up with changes of membership, also those that this replica's log has missed.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::{
    StreamExt,
    future::{abortable, join_all},
    stream::FuturesUnordered,
};

use super::Logged;
use crate::{
    Error, ReplicaId, fork,
    net::{Call, Reply, Report},
    node::Node,
    recover,
};

/// A replica's report, and the newest membership in the log that it describes.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Survey {
    pub report: Report,
    pub logged: Logged,
    is_committed: bool,
}

impl Survey {
    pub fn of(node: &Node) -> Self {
        let logged = Logged::clone(&node.membership());
        let report = Report { committed: fork::newest_known_commit(node), ..node.report() };
        Self { report, is_committed: node.is_committed(&logged), logged }
    }
}

pub async fn survey(node: &Node, peer: ReplicaId) -> Option<Survey> {
    let Ok(Reply::Survey(survey)) = node.peers.call(peer, &Call::Survey).await else { return None };
    node.members.hear(&survey.logged);
    if survey.is_committed {
        node.members.note_committed(&survey.logged);
    }
    Some(*survey)
}

/// The answers of all who may be members.
pub async fn survey_all(node: &Node) -> Vec<(ReplicaId, Survey)> {
    let ask = async |peer| Some((peer, survey(node, peer).await?));
    join_all(node.members.contacts().into_iter().map(ask)).await.into_iter().flatten().collect()
}

/// A replica that hears from no leader may not know the leader's key yet, or may have been removed.
pub async fn run(node: Arc<Node>) {
    while !node.members.is_removed(node.config.id) {
        let lease = node.peers.timeouts().lease();
        node.pulse.sleep(lease).await;
        if node.silence() >= lease && node.raft.get().is_some() {
            survey_all(&node).await;
        }
    }
    let disk = node.host.disk.clone();
    let note = async move { recover::leave_note(&*disk, recover::REMOVED).await };
    let _ = node.disk.alarm.check(node.disk.reader.run(note).await);
    node.disk.alarm.raise(Error::Removed);
}

/// Runs `job` for each other member, for as long as it is one.
pub async fn for_each_peer<F: Future<Output = ()>>(
    node: Arc<Node>,
    job: impl Fn(Arc<Node>, ReplicaId) -> F,
) {
    let mut changes = node.members.subscribe();
    let (mut jobs, mut handles) = (FuturesUnordered::new(), BTreeMap::new());
    loop {
        let members = changes.borrow_and_update().clone();
        for peer in members.ids().filter(|id| *id != node.config.id) {
            handles.entry(peer).or_insert_with(|| {
                let (job, handle) = abortable(job(node.clone(), peer));
                jobs.push(job);
                handle
            });
        }
        for (peer, handle) in handles.extract_if(.., |peer, _| !members.contains(*peer)) {
            handle.abort();
            node.forget(peer);
        }
        tokio::select! {
            biased;
            _ = changes.changed() => {}
            Some(_) = jobs.next() => {}
        }
    }
}
