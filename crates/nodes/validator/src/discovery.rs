//! Finds on the ledger the hubs that this validator serves, and keeps what it knows of them fresh.
//! It leaves the objects of any other hub alone, because they may be the last copy.

use std::{convert::Infallible, sync::Arc};

use meterline_host::Priority;
use meterline_protocol::{Height, ledger::HubInfo};
use tokio::time::Instant;

use crate::{
    Node,
    hub::{self, ServedHub},
    ledger::retry,
    pool::Pool,
    storage::Storage,
};

pub(crate) async fn run(node: &Arc<Node>) -> Infallible {
    let mut next_block = Height(0);
    // Starting a thread waits out a shortage, and this thread reads the ledger for all hubs.
    let starter = Pool::start(&node.host, "starter", 1);
    loop {
        let height = retry("reach the ledger", || node.ledger.reach(next_block)).await;
        let is_first_listing = next_block == Height(0);
        for info in retry("list the ledger's hubs", || node.ledger.hubs()).await {
            if let Some(served) = node.hub(info.id) {
                served.learn(info);
            } else if should_serve(node, &info, is_first_listing).await {
                start(node, &starter, info, is_first_listing);
            }
        }
        *node.vitals.ledger_read_at.lock() = Some(Instant::now());
        next_block = Height(height.0 + 1);
    }
}

async fn should_serve(node: &Node, info: &HubInfo, is_first_listing: bool) -> bool {
    if !node.config.read_only {
        return hub::validators(info).any(|validator| validator.key == node.key.public());
    }
    let storage = Storage::new(node, info.id);
    is_first_listing && !retry("list the store", || storage.list()).await.is_empty()
}

fn start(node: &Arc<Node>, starter: &Pool, info: HubInfo, is_first_listing: bool) {
    let name = format!("hub {}", info.id);
    tracing::info!("serving {name}");
    let served = ServedHub::new(node, info);
    node.hubs.write().insert(served.id, served.clone());
    let (id, node) = (served.id, node.clone());
    let job = hub::run(node.clone(), served, is_first_listing);
    tokio::spawn(starter.run(id, async move { node.spawn(&name, Priority::Normal, job) }));
}
