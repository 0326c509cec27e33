//! Accepts connections, and keeps their number bounded.
//!
//! A full listener evicts a connection instead of refusing the new one, since otherwise a few
//! thousand silent sockets would lock everyone out. The victim is the longest idle connection of
//! the caller that has the most. All callers who have proved no admitted key count as one.

use std::{collections::BTreeMap, convert::Infallible, num::NonZeroUsize, sync::Arc};

use meterline_host::Listener;
use tokio::{
    sync::watch,
    task::{AbortHandle, Id, JoinSet},
    time::Instant,
};

use crate::connection::{self, Activity, Node};

struct OpenConnection {
    task: AbortHandle,
    activity: watch::Receiver<Activity>,
}

/// The connections end when this future is dropped.
pub async fn run(
    mut listener: Box<dyn Listener>,
    node: Arc<Node>,
    max_connections: NonZeroUsize,
) -> Infallible {
    let mut tasks = JoinSet::new();
    let mut open = BTreeMap::<Id, OpenConnection>::new();
    loop {
        tokio::select! {
            biased;
            Some(ended) = tasks.join_next_with_id() => {
                open.remove(&ended.map_or_else(|error| error.id(), |(id, ())| id));
            }
            incoming = listener.accept() => {
                if open.len() >= max_connections.get()
                    && let Some(victim) = choose_victim(&open)
                    && let Some(victim) = open.remove(&victim)
                {
                    victim.task.abort();
                }
                let (report, activity) = watch::channel(Activity { key: None, heard: Instant::now() });
                let task = tasks.spawn(connection::serve(incoming, node.clone(), report));
                open.insert(task.id(), OpenConnection { task, activity });
            }
        }
    }
}

fn choose_victim(open: &BTreeMap<Id, OpenConnection>) -> Option<Id> {
    let activities = Vec::from_iter(open.iter().map(|(id, it)| (*id, *it.activity.borrow())));
    let mut counts = BTreeMap::<_, usize>::new();
    for (_, activity) in &activities {
        *counts.entry(activity.key).or_default() += 1;
    }
    let (&caller, _) = counts.iter().max_by_key(|(_, count)| **count)?;
    let theirs = activities.iter().filter(|(_, activity)| activity.key == caller);
    theirs.min_by_key(|(_, activity)| activity.heard).map(|(id, _)| *id)
}
