//! The listener for hubs and other validators. It authenticates each caller, and hands the
//! connection to the thread of the hub that it names.

use std::{sync::Arc, time::Duration};

use meterline_host::{Incoming, Listener};
use meterline_protocol::{
    PublicKey, VERSION,
    validator::{IDLE_TIMEOUT, Refusal, Request},
};
use tokio::{task::JoinSet, time::timeout};

use crate::{
    Node,
    connection::{Connection, Failure},
    hub::ServedHub,
    slots::Slots,
};

/// The most connections that have not yet been handed on.
const MAX_HANDSHAKES: usize = 2048;
/// Enough for a handshake across an ocean. It is short so that a flood of silent sockets drains at
/// 8,192 a second, and a hub that waits behind a full accept queue is reached within 2 s.
const MIN_LIFETIME: Duration = Duration::from_millis(250);

pub(crate) async fn serve(node: Arc<Node>, mut listener: Box<dyn Listener>) {
    let slots = Slots::new(MAX_HANDSHAKES.min(node.host.system.descriptors() / 4), MIN_LIFETIME);
    let mut tasks = JoinSet::new();
    loop {
        let incoming = listener.accept().await;
        let (slot, eviction) = slots.admit(None).await;
        let node = node.clone();
        while tasks.try_join_next().is_some() {}
        tasks.spawn(eviction.interrupts(async move {
            let _slot = slot;
            timeout(IDLE_TIMEOUT, greet(&node, incoming)).await
        }));
    }
}

async fn greet(node: &Node, incoming: Box<dyn Incoming>) {
    let Ok((stream, key)) = incoming.secure().await else { return };
    let mut connection = Connection::new(stream);
    match authenticate(node, &mut connection, key).await {
        Ok((hub, key)) => hub.take_connection(connection, key),
        Err(Failure::Refused(refusal)) => connection.refuse(refusal).await,
        Err(Failure::Connection(_)) => {}
    }
}

async fn authenticate(
    node: &Node,
    connection: &mut Connection,
    key: Option<PublicKey>,
) -> Result<(Arc<ServedHub>, PublicKey), Failure> {
    let key = key.ok_or(Refusal::WrongKey)?;
    let Request::Hello { version, ledger, hub } = connection.reader.hello().await? else {
        return Err(Failure::out_of_place());
    };
    if version != VERSION {
        return Err(Refusal::Version { speaks: VERSION }.into());
    }
    if ledger != node.ledger.id() {
        return Err(Refusal::WrongLedger { ledger: node.ledger.id() }.into());
    }
    let hub = node.hub(hub).ok_or(Refusal::UnknownHub)?;
    if !hub.is_hot_key(key) && !hub.is_validator(key) {
        return Err(Refusal::WrongKey.into());
    }
    Ok((hub, key))
}
