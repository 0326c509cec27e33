//! Keeps one anchor for each hub, and one for the ledger (R7).
//!
//! After a power cut the ledger itself waits for these, so they are answered from the store alone.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use meterline_protocol::{
    HubId, PublicKey, encode,
    validator::{Refusal, Reply, Request, anchors::GroupAnchor},
};
use tokio::{
    sync::{Mutex, OnceCell},
    time::{sleep, timeout},
};

use crate::{
    Node,
    connection::{Connection, Failure},
    ledger::retry,
};

/// An object that cannot be read this often is lost, and its group will replace it.
const READS: usize = 3;
const READ_AGAIN_AFTER: Duration = Duration::from_millis(500);
const STORE_TIMEOUT: Duration = Duration::from_secs(30);

/// Locked while it is being replaced.
type Slot = Arc<Mutex<Option<GroupAnchor>>>;

/// By their objects' names. No anchor is ever removed, since an old copy of a group may still list
/// this validator, and would take its absence for agreement.
#[derive(Default)]
pub(crate) struct Anchors(OnceCell<parking_lot::Mutex<BTreeMap<String, Slot>>>);

/// Serves the group that has proved `key`, until its connection ends.
pub(crate) async fn converse(node: &Node, mut connection: Connection, hub: HubId, key: PublicKey) {
    let failure = loop {
        if let Err(failure) = exchange(node, &mut connection, hub, key).await {
            break failure;
        }
        tokio::task::yield_now().await;
    };
    if let Failure::Refused(refusal) = failure {
        connection.refuse(refusal).await;
    }
}

/// Whether this is the key of the ledger or of that hub, as far as this validator knows yet.
pub(crate) async fn knows(node: &Node, hub: HubId, key: PublicKey) -> bool {
    key == node.config.network.key
        || node.hub(hub).is_some_and(|hub| hub.is_hot_key(key))
        || slots(node).await.lock().contains_key(&name(node, hub, key))
}

async fn exchange(
    node: &Node,
    connection: &mut Connection,
    hub: HubId,
    key: PublicKey,
) -> Result<(), Failure> {
    let (request, name) = (connection.reader.next().await?, name(node, hub, key));
    let held = match request {
        Request::Anchor => {
            let slot = slots(node).await.lock().get(&name).cloned();
            slot.unwrap_or_default().lock().await.clone()
        }
        Request::SwapAnchor { old, new } if knows(node, hub, key).await => {
            let slot = slots(node).await.lock().entry(name.clone()).or_default().clone();
            let mut held = slot.lock().await;
            if *held == old {
                let saved = timeout(STORE_TIMEOUT, node.store.put(&name, encode(&new).into()));
                let saved = saved.await.unwrap_or_else(|late| Err(late.into()));
                saved.map_err(|error| Refusal::Store(error.to_string()))?;
                *held = Some(new);
            }
            held.clone()
        }
        Request::SwapAnchor { .. } => return Err(Refusal::UnknownHub.into()),
        _ => return Err(Failure::out_of_place()),
    };
    Ok(connection.writer.send(&Reply::Anchor(held)).await?)
}

fn prefix(node: &Node) -> String {
    format!("anchor-{}-", node.ledger.id())
}

/// It has the group's key, so a caller reaches no anchor but its own.
fn name(node: &Node, hub: HubId, key: PublicKey) -> String {
    format!("{}{:05}-{key}", prefix(node), hub.0)
}

async fn slots(node: &Node) -> &parking_lot::Mutex<BTreeMap<String, Slot>> {
    let load = async || {
        let (prefix, mut slots) = (prefix(node), BTreeMap::new());
        let names = retry("list the store", || node.store.list(&prefix)).await;
        for name in names.into_iter().filter(|name| !name.ends_with(".tmp")) {
            let anchor = read(node, &name).await.inspect_err(|error| {
                tracing::warn!("cannot read {name}, which its group will replace: {error}");
            });
            slots.insert(name, Arc::new(Mutex::new(anchor.ok())));
        }
        slots.into()
    };
    node.anchors.0.get_or_init(load).await
}

async fn read(node: &Node, name: &str) -> io::Result<GroupAnchor> {
    for _ in 1..READS {
        match node.store.get(name).await {
            Ok(bytes) => return borsh::from_slice(&bytes),
            Err(_) => sleep(READ_AGAIN_AFTER).await,
        }
    }
    borsh::from_slice(&node.store.get(name).await?)
}
