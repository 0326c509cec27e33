//! The listener for hubs and other validators. It authenticates each caller, and hands the
//! connection to the thread of the hub that it names. One about an anchor stays here.

use std::sync::Arc;

use meterline_host::{Incoming, Listener};
use meterline_listener::{Caller, Class, Place};
use meterline_protocol::{
    HubId, PublicKey, VERSION,
    validator::{IDLE_TIMEOUT, Refusal, Request, anchors::MAX_FRAME},
};
use tokio::time::{Instant, timeout_at};

use crate::{
    Node, anchors,
    connection::{Connection, Failure},
    hub::ServedHub,
};

enum Greeted {
    Peer(Arc<ServedHub>, PublicKey),
    /// A hub or the ledger, about its anchor.
    Group(HubId, PublicKey),
}

pub(crate) async fn serve(node: Arc<Node>, socket: Box<dyn Listener>) {
    let connection = |incoming, place| greet(node.clone(), incoming, place);
    match node.peer_listener.clone().serve(socket, connection).await {}
}

async fn greet(node: Arc<Node>, incoming: Box<dyn Incoming>, place: Place) -> Option<()> {
    let deadline = Instant::now() + IDLE_TIMEOUT;
    let (stream, key) = timeout_at(deadline, incoming.secure()).await.ok()?.ok()?;
    let mut connection = Connection::new(stream);
    match timeout_at(deadline, authenticate(&node, &mut connection, key)).await.ok()? {
        Ok(Greeted::Peer(hub, key)) => {
            place.identify(Class::Operator, Caller::Key(key));
            connection.reader.charge_to(place.buffer());
            hub.handover.push(connection, key, place);
        }
        Ok(Greeted::Group(hub, key)) => {
            connection.reader.limit_to(MAX_FRAME);
            if anchors::knows(&node, hub, key).await {
                place.identify(Class::Operator, Caller::Key(key));
                anchors::converse(&node, connection, hub, key).await;
            } else {
                timeout_at(deadline, anchors::converse(&node, connection, hub, key)).await.ok()?;
            }
        }
        Err(Failure::Refused(refusal)) => connection.refuse(refusal).await,
        Err(Failure::Connection(_)) => {}
    }
    None
}

async fn authenticate(
    node: &Node,
    connection: &mut Connection,
    key: Option<PublicKey>,
) -> Result<Greeted, Failure> {
    let key = key.ok_or(Refusal::WrongKey)?;
    let hello = connection.reader.hello().await?;
    let (Request::Hello { version, ledger, hub } | Request::AnchorHello { version, ledger, hub }) =
        hello
    else {
        return Err(Failure::out_of_place());
    };
    if version != VERSION {
        return Err(Refusal::Version { speaks: VERSION }.into());
    }
    if ledger != node.ledger.id() {
        return Err(Refusal::WrongLedger { ledger: node.ledger.id() }.into());
    }
    if matches!(hello, Request::AnchorHello { .. }) {
        return Ok(Greeted::Group(hub, key));
    }
    let hub = node.hub(hub).ok_or(Refusal::UnknownHub)?;
    if !hub.is_hot_key(key) && !hub.is_validator(key) {
        return Err(Refusal::WrongKey.into());
    }
    Ok(Greeted::Peer(hub, key))
}
