//! The proof listener (S4). It is public, and a payer gains by flooding it after a freeze, so it has
//! its own threads and its own listener.

use std::{sync::Arc, time::Duration};

use meterline_host::{Incoming, Listener, frame};
use meterline_listener::{Caller, Class, Place};
use meterline_protocol::{
    Epoch, PublicKey, VERSION,
    validator::proofs::{Denied, MAX_REQUEST, MAX_WAIT, Query, Reply, Request},
};
use tokio::{io::AsyncWriteExt, time::timeout};

use crate::Node;

/// The time allowed for a handshake, for the next request, and for taking a reply.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) async fn serve(node: Arc<Node>, socket: Box<dyn Listener>) {
    let connection = |incoming, place| converse(node.clone(), incoming, place);
    let listener = node.proof_listener.clone();
    match listener.serve_on_threads(node.host.clone(), "proofs", socket, connection).await {}
}

/// Answers requests until the connection fails or falls idle.
async fn converse(node: Arc<Node>, incoming: Box<dyn Incoming>, place: Place) -> Option<()> {
    let (mut stream, key) = timeout(CLIENT_TIMEOUT, incoming.secure()).await.ok()?.ok()?;
    let mut frames = place.frames(MAX_REQUEST);
    let mut unsent = place.buffer();
    loop {
        let request = timeout(CLIENT_TIMEOUT, frames.next(&mut stream)).await.ok()?.ok()?;
        let reply = answer(&node, &request, key).await;
        if let (Query::Pairs { provider, .. }, Ok(_), Some(key)) = (&request.query, &reply, key)
            && node.hub(request.hub).is_some_and(|it| it.state.borrow().is_key_of(*provider, key))
        {
            place.identify(Class::Registered, Caller::Key(key));
        }
        node.vitals.proofs.lock().count(&reply);
        let mut bytes = Vec::new();
        frame::put(&mut bytes, &reply);
        drop(reply);
        unsent.set(bytes.capacity());
        let send = async {
            stream.write_all(&bytes).await?;
            stream.flush().await
        };
        timeout(CLIENT_TIMEOUT, send).await.ok()?.ok()?;
        drop(bytes);
        unsent.set(0);
        // A client that pipelines its requests gets one proof in each turn.
        tokio::task::yield_now().await;
    }
}

async fn answer(node: &Node, request: &Request, key: Option<PublicKey>) -> Reply {
    if request.version != VERSION {
        return Err(Denied::Version { speaks: VERSION });
    }
    if request.ledger != node.ledger.id() {
        return Err(Denied::WrongLedger { ledger: node.ledger.id() });
    }
    let hub = node.hub(request.hub).ok_or(Denied::UnknownHub)?;
    if timeout(MAX_WAIT, hub.until_loaded()).await.is_err() {
        return Err(Denied::Behind { held: Epoch(0) });
    }
    // The client may have read the root on the ledger a moment before this validator.
    let _ = timeout(MAX_WAIT, hub.wait_until(|it| it.held().epoch() >= request.at_least)).await;
    hub.state.borrow().answer(key, request.at_least, &request.query)
}
