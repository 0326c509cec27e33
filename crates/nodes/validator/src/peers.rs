//! The listener for hubs and other validators. It authenticates each caller, and hands the
//! connection to the thread of the hub that it names.

use std::sync::Arc;

use meterline_host::{Incoming, Listener};
use meterline_listener::{Caller, Class, Place};
use meterline_protocol::{
    PublicKey, VERSION,
    validator::{IDLE_TIMEOUT, Refusal, Request},
};
use tokio::time::timeout;

use crate::{
    Node,
    connection::{Connection, Failure},
    hub::ServedHub,
};

pub(crate) async fn serve(node: Arc<Node>, socket: Box<dyn Listener>) {
    let connection = |incoming, place| {
        let node = node.clone();
        async move { timeout(IDLE_TIMEOUT, greet(&node, incoming, place)).await }
    };
    match node.peer_listener.clone().serve(socket, connection).await {}
}

async fn greet(node: &Node, incoming: Box<dyn Incoming>, place: Place) {
    let Ok((stream, key)) = incoming.secure().await else { return };
    let mut connection = Connection::new(stream);
    match authenticate(node, &mut connection, key).await {
        Ok((hub, key)) => {
            place.identify(Class::Operator, Caller::Key(key));
            connection.reader.charge_to(place.buffer());
            hub.handover.push(connection, key, place);
        }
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
