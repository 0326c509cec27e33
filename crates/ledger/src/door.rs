//! Takes connections, and keeps their number bounded.
//!
//! A full replica drops its quietest connection rather than turn the new one away. Otherwise a
//! few thousand silent sockets would keep a hub from posting its roots.

use std::{collections::BTreeMap, convert::Infallible, num::NonZeroUsize, sync::Arc};

use meterline_host::Listener;
use tokio::{
    sync::watch,
    task::{AbortHandle, Id, JoinSet},
    time::Instant,
};

use crate::connection::{self, Node};

struct Guest {
    task: AbortHandle,
    heard: watch::Receiver<Instant>,
}

/// The connections end when this is dropped.
pub async fn run(
    mut listener: Box<dyn Listener>,
    node: Arc<Node>,
    most: NonZeroUsize,
) -> Infallible {
    let (mut tasks, mut guests) = (JoinSet::new(), BTreeMap::<Id, Guest>::new());
    loop {
        tokio::select! {
            biased;
            Some(ended) = tasks.join_next_with_id() => {
                guests.remove(&ended.map_or_else(|error| error.id(), |(id, ())| id));
            }
            incoming = listener.accept() => {
                if guests.len() >= most.get() {
                    drop_quietest(&mut guests);
                }
                let (hearing, heard) = watch::channel(Instant::now());
                let task = tasks.spawn(connection::serve(incoming, node.clone(), hearing));
                guests.insert(task.id(), Guest { task, heard });
            }
        }
    }
}

fn drop_quietest(guests: &mut BTreeMap<Id, Guest>) {
    let quietest = guests.iter().min_by_key(|(_, guest)| *guest.heard.borrow()).map(|(id, _)| *id);
    if let Some(guest) = quietest.and_then(|id| guests.remove(&id)) {
        guest.task.abort();
    }
}
