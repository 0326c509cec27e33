//! Takes a hub's offer of a root: receives its changes, checks them, stores them, and only then
//! signs (S2).

use std::{collections::VecDeque, sync::Arc, time::Duration};

use meterline_protocol::{
    Root,
    validator::{Refusal, Reply, Request, Stage},
};
use meterline_validator_core::{Decision, HubState, OfferCheck, Snapshot};
use tokio::time::{Instant, timeout};

use crate::{
    Node,
    connection::{Connection, Failure, Reader},
    hub::ServedHub,
};

/// How long an offer waits for this validator to read the ledger or to refill. The hub has usually
/// read the same block only a moment earlier.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) async fn take(
    node: &Node,
    hub: &ServedHub,
    connection: &mut Connection,
    root: Root,
) -> Result<(), Failure> {
    let turn = async {
        let _ = timeout(CATCH_UP_TIMEOUT, hub.wait_until(|it| !is_catching_up(it, &root))).await;
        hub.sending.lock().await
    };
    let _turn = connection.writer.while_working(Stage::Waiting, turn).await;

    let (decision, base) = {
        let state = hub.state.borrow();
        (state.consider(&root)?, state.held().clone())
    };
    let began = Instant::now();
    let is_new = matches!(decision, Decision::Unchecked);
    let leaves = match decision {
        Decision::Checked(leaves) => leaves,
        Decision::Unchecked => tokio::select! {
            biased;
            refusal = until_pointless(hub, &root) => return Err(refusal.into()),
            leaves = check(node, hub, connection, &root) => leaves?,
        },
    };
    hub.update(|state| state.commit(leaves.clone()))?;
    let save = hub.storage.save(hub, &base, &leaves);
    let saved = connection.writer.while_working(Stage::Checking, save).await;
    saved.map_err(|error| Refusal::Store(error.to_string()))?;

    if is_new {
        let mut counters = hub.counters.lock();
        counters.roots_signed += 1;
        counters.last_check = began.elapsed();
    }
    Ok(connection.writer.send(&Reply::Signed(node.key.sign(&root.message()))).await?)
}

fn is_catching_up(state: &HubState, root: &Root) -> bool {
    matches!(state.consider(root), Err(Refusal::LedgerBehind { .. } | Refusal::Refilling { .. }))
}

/// Resolves once the check of `root` could gain nothing. It is not enough that the root has landed
/// with other validators' signatures, since this one still needs its leaves.
async fn until_pointless(hub: &ServedHub, root: &Root) -> Refusal {
    hub.wait_until(|state| state.held().epoch() >= root.epoch || state.status().frozen).await;
    let status = hub.state.borrow().status();
    if status.frozen { Refusal::Frozen } else { Refusal::Stale { newest: status.newest } }
}

async fn check(
    node: &Node,
    hub: &ServedHub,
    Connection { reader, writer }: &mut Connection,
    root: &Root,
) -> Result<Arc<Snapshot>, Failure> {
    let mut check = hub.state.borrow().begin_check(root)?;
    writer.send(&Reply::SendChanges).await?;
    writer.while_working(Stage::Receiving, receive(node, hub, reader, &mut check)).await?;
    let finish = async {
        node.workers.hash(hub.id, check.trees()).await?;
        node.workers.run(hub.id, async move { check.finish() }).await
    };
    Ok(Arc::new(writer.while_working(Stage::Checking, finish).await?))
}

/// Reads an offer's frames, while the workers verify a bounded window of them.
async fn receive(
    node: &Node,
    hub: &ServedHub,
    reader: &mut Reader,
    check: &mut OfferCheck,
) -> Result<(), Failure> {
    let mut verifying = VecDeque::new();
    let mut window = 2 * node.workers.threads();
    while window > 0 {
        match reader.next().await? {
            Request::Accounts(frame) => check.add_accounts(&frame)?,
            Request::Pairs(frame) => {
                let checker = check.checker();
                verifying.push_back(node.workers.run(hub.id, async move { checker.check(&frame) }));
            }
            Request::OfferEnd => window = 0,
            _ => return Err(Failure::out_of_place()),
        }
        while verifying.len() > window
            && let Some(oldest) = verifying.pop_front()
        {
            check.add_pairs(oldest.await?)?;
            if check.trees().is_full() {
                node.workers.hash(hub.id, check.trees()).await?;
            }
        }
    }
    Ok(())
}
