//! The proof listener (S4). It is public, and a payer gains by flooding it after a freeze, so it has
//! its own thread and its own bounded table of connections.

use std::{sync::Arc, time::Duration};

use meterline_host::{Incoming, Listener, frame};
use meterline_protocol::{
    Epoch, PublicKey, VERSION,
    validator::proofs::{Denied, Finding, MAX_REQUEST, MAX_WAIT, Query, Reply, Request},
};
use tokio::{sync::Mutex, task::JoinSet, time::timeout};

use crate::{
    Node,
    slots::{Slot, Slots},
};

/// Each connection may hold one reply, so this bounds their memory at 256 MiB.
const MAX_CONNECTIONS: usize = 2048;
/// Enough for a handshake and a query from the other side of the world.
const MIN_LIFETIME: Duration = Duration::from_secs(1);
/// The time allowed for a handshake, for the next request, and for taking a reply.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);

struct Server {
    node: Arc<Node>,
    /// Unidentified callers take turns at this, so that however many they are, an identified
    /// provider's query waits for only one of theirs.
    anonymous_turn: Mutex<()>,
}

pub(crate) async fn serve(node: Arc<Node>, mut listener: Box<dyn Listener>) {
    // Half of the descriptors stay free for hubs, validators and the store.
    let slots = Slots::new(MAX_CONNECTIONS.min(node.host.system.descriptors() / 2), MIN_LIFETIME);
    let server = Arc::new(Server { node, anonymous_turn: Mutex::new(()) });
    let mut tasks = JoinSet::new();
    loop {
        let incoming = listener.accept().await;
        let (slot, eviction) = slots.admit(None).await;
        server.node.vitals.proofs.lock().connections += 1;
        while tasks.try_join_next().is_some() {}
        tasks.spawn(eviction.interrupts(server.clone().converse(incoming, slot)));
    }
}

impl Server {
    /// Answers requests until the connection fails or falls idle.
    async fn converse(self: Arc<Self>, incoming: Box<dyn Incoming>, mut slot: Slot) -> Option<()> {
        let (mut stream, key) = timeout(CLIENT_TIMEOUT, incoming.secure()).await.ok()?.ok()?;
        let mut frames = frame::Reader::new(MAX_REQUEST);
        loop {
            let request = timeout(CLIENT_TIMEOUT, frames.next(&mut stream)).await.ok()?.ok()?;
            let reply = self.answer(&request, key, slot.is_identified()).await;
            if let (Ok(Finding::Pairs { .. }), Some(provider)) = (&reply, key) {
                slot.identify(provider);
            }
            self.node.vitals.proofs.lock().count(&reply);
            timeout(CLIENT_TIMEOUT, frame::send(&mut stream, &reply)).await.ok()?.ok()?;
            // A client that pipelines its requests must not keep the thread.
            tokio::task::yield_now().await;
        }
    }

    async fn answer(
        &self,
        request: &Request,
        key: Option<PublicKey>,
        is_identified: bool,
    ) -> Reply {
        if request.version != VERSION {
            return Err(Denied::Version { speaks: VERSION });
        }
        if request.ledger != self.node.ledger.id() {
            return Err(Denied::WrongLedger { ledger: self.node.ledger.id() });
        }
        let hub = self.node.hub(request.hub).ok_or(Denied::UnknownHub)?;
        if timeout(MAX_WAIT, hub.until_loaded()).await.is_err() {
            return Err(Denied::Behind { held: Epoch(0) });
        }
        // The client may have read the root on the ledger a moment before this validator.
        let _ = timeout(MAX_WAIT, hub.wait_until(|it| it.held().epoch() >= request.at_least)).await;
        // A query for pairs is either a provider's, or refused before any proof is made.
        let mut turn = None;
        if !is_identified && !matches!(request.query, Query::Pairs { .. }) {
            turn = Some(self.anonymous_turn.lock().await);
            tokio::task::yield_now().await;
        }
        let reply = hub.state.borrow().answer(key, request.at_least, &request.query);
        drop(turn);
        reply
    }
}
