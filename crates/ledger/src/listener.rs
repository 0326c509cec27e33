//! Accepts connections, and keeps their number bounded.
//!
//! A full listener evicts a connection instead of refusing the new one, since otherwise a few
//! thousand silent sockets would lock everyone out. The victim is the longest idle connection of
//! the caller that has the most. All callers who have proved no admitted key count as one.
//!
//! Connections take turns at intake, so an admitted key may hold only a few. Otherwise one lying
//! validator, or one stolen hot key, could make every hub's root wait behind thousands of its own.

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    num::NonZeroUsize,
    sync::Arc,
};

use meterline_host::Listener;
use meterline_protocol::PublicKey;
use parking_lot::Mutex;
use tokio::{
    sync::{oneshot, watch},
    task::{AbortHandle, Id, JoinSet},
    time::Instant,
};

use crate::connection::{self, Activity, Node};

/// Enough for each replica of a hub of five, with room for connections that it has abandoned.
const MAX_CONNECTIONS_PER_KEY: usize = 16;

/// Each admitted key's connections, oldest first. Dropping an entry ends its connection.
#[derive(Default)]
pub struct ConnectionsByKey(Mutex<BTreeMap<PublicKey, VecDeque<oneshot::Sender<()>>>>);

impl ConnectionsByKey {
    /// Counts a new connection against `key`, and evicts that key's oldest if it has too many.
    /// The result resolves when the new connection is evicted in its turn.
    pub fn add(&self, key: PublicKey) -> oneshot::Receiver<()> {
        let mut by_key = self.0.lock();
        let open = by_key.entry(key).or_default();
        open.retain(|connection| !connection.is_closed());
        if open.len() == MAX_CONNECTIONS_PER_KEY {
            open.pop_front();
        }
        let (keep, eviction) = oneshot::channel();
        open.push_back(keep);
        eviction
    }
}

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
