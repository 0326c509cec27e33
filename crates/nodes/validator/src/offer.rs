//! Takes a hub's offer of a root: receives its changes, checks them, stores them, and only then
//! signs (S2).

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures_util::FutureExt;
use meterline_protocol::{
    Epoch, Root,
    validator::{FalseRoot, Refusal, Reply, Request, RootHeader, Stage},
};
use meterline_validator_core::{Decision, HubState, OfferCheck, Snapshot};
use tokio::{
    sync::{MutexGuard, Semaphore},
    time::{Instant, timeout},
};

use crate::{
    Node,
    connection::{Connection, Failure, Reader, Writer},
    hub::ServedHub,
    refill,
};

/// How long an offer waits for this validator to read the ledger or to refill. The hub has usually
/// read the same block only a moment earlier.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);

/// For each worker, how many frames may wait to be verified.
const UNVERIFIED_FRAMES: usize = 2;
/// For each worker, how many frames may wait for an earlier one, since their results are used in
/// order. A result is small, and a worker that has lost its core must not leave the others idle.
const UNUSED_RESULTS: usize = 16;

pub(crate) async fn take(
    node: &Node,
    hub: &ServedHub,
    connection: &mut Connection,
    root: Root,
) -> Result<(), Failure> {
    let _turn = wait_for_turn(hub, &mut connection.writer, &RootHeader::from(&root)).await;
    let decision = hub.state.borrow().consider(&root)?;
    match decision {
        Decision::Checked(leaves) => {
            let base = hub.state.borrow().held().clone();
            keep(hub, &mut connection.writer, &base, &leaves).await?;
        }
        Decision::Unchecked => {
            let check = hub.state.borrow().begin_check(&root)?;
            check_and_keep(node, hub, connection, check, Some(root)).await?;
        }
    }
    sign(node, &mut connection.writer, &root).await
}

/// Takes an offer that names its root only after the changes.
pub(crate) async fn take_early(
    node: &Node,
    hub: &ServedHub,
    connection: &mut Connection,
    header: RootHeader,
) -> Result<(), Failure> {
    let _turn = wait_for_turn(hub, &mut connection.writer, &header).await;
    let check = hub.state.borrow().begin_early_check(&header)?;
    let status = hub.state.borrow().status();
    if status.signed.is_some() {
        return Ok(connection.writer.send(&Reply::Status(status)).await?);
    }
    let root = check_and_keep(node, hub, connection, check, None).await?;
    sign(node, &mut connection.writer, &root).await
}

async fn wait_for_turn<'a>(
    hub: &'a ServedHub,
    writer: &mut Writer,
    header: &RootHeader,
) -> MutexGuard<'a, ()> {
    let turn = async {
        tokio::select! {
            biased;
            _ = timeout(CATCH_UP_TIMEOUT, hub.wait_until(|it| !is_catching_up(it, header))) => {}
            // The hub offers its refill only once this offer has been refused.
            () = refill::until_hub_is_needed(hub) => {}
        }
        hub.sending.lock().await
    };
    writer.while_working(Stage::Waiting, turn).await
}

fn is_catching_up(state: &HubState, header: &RootHeader) -> bool {
    let verdict = state.consider_header(header);
    matches!(verdict, Err(Refusal::LedgerBehind { .. } | Refusal::Refilling { .. }))
}

/// Returns the root once its leaves are checked and stored. `offered` is `None` in an early offer.
async fn check_and_keep(
    node: &Node,
    hub: &ServedHub,
    connection: &mut Connection,
    check: OfferCheck,
    offered: Option<Root>,
) -> Result<Root, Failure> {
    let began = Instant::now();
    let base = check.base();
    let leaves = tokio::select! {
        biased;
        refusal = until_pointless(hub, base.epoch().next()) => return Err(refusal.into()),
        leaves = check_changes(node, hub, connection, check, offered) => leaves,
    };
    if let Err(Failure::Refused(Refusal::FalseRoot(FalseRoot::TooManyPairs { limit }))) = leaves {
        connection.writer.while_working(Stage::Waiting, confirm_limit(node, hub, limit)).await?;
    }
    let leaves = leaves?;
    keep(hub, &mut connection.writer, &base, &leaves).await?;
    let bytes = connection.reader.bytes;
    tracing::debug!(hub = %hub.id, epoch = %leaves.epoch(), bytes, took = ?began.elapsed(), "checked a root");
    let mut counters = hub.counters.lock();
    counters.roots_signed += 1;
    counters.last_check = began.elapsed();
    Ok(*leaves.root().expect("a check ends with a root"))
}

/// A raise of the limit on pairs is not in the feed, so the hub may have heard of it first. A root
/// is false for being over the limit only if the ledger still has that limit after the offer.
async fn confirm_limit(node: &Node, hub: &ServedHub, limit: u64) -> Result<(), Refusal> {
    let listed = timeout(CATCH_UP_TIMEOUT, node.ledger.hubs()).await;
    let mut hubs = listed.into_iter().flatten().flatten();
    match hubs.any(|info| info.id == hub.id && u64::from(info.max_pairs) == limit) {
        true => Ok(()),
        false => Err(Refusal::LedgerBehind { read: hub.state.borrow().status().read }),
    }
}

/// Makes these leaves' root the only one that may be signed for its epoch, and stores them.
async fn keep(
    hub: &ServedHub,
    writer: &mut Writer,
    base: &Arc<Snapshot>,
    leaves: &Arc<Snapshot>,
) -> Result<(), Refusal> {
    hub.update(|state| state.commit(leaves.clone()))?;
    let saved = writer.while_working(Stage::Checking, hub.storage.save(hub, base, leaves)).await;
    saved.map_err(|error| Refusal::Store(error.to_string()))
}

async fn sign(node: &Node, writer: &mut Writer, root: &Root) -> Result<(), Failure> {
    Ok(writer.send(&Reply::Signed(node.key.sign(&root.message()))).await?)
}

/// Resolves once the check of a root for `epoch` could gain nothing. It is not enough that the root
/// has landed with other validators' signatures, since this one still needs its leaves.
async fn until_pointless(hub: &ServedHub, epoch: Epoch) -> Refusal {
    hub.wait_until(|state| state.held().epoch() >= epoch || state.status().frozen).await;
    let status = hub.state.borrow().status();
    if status.frozen { Refusal::Frozen } else { Refusal::Stale { newest: status.newest } }
}

async fn check_changes(
    node: &Node,
    hub: &ServedHub,
    Connection { reader, writer }: &mut Connection,
    mut check: OfferCheck,
    offered: Option<Root>,
) -> Result<Arc<Snapshot>, Failure> {
    writer.send(&Reply::SendChanges).await?;
    let received = receive(node, hub, reader, &mut check, offered);
    let root = writer.while_working(Stage::Receiving, received).await?;
    let finish = async {
        node.workers.hash(hub.id, check.trees()).await?;
        node.workers.run(hub.id, async move { check.finish(root) }).await
    };
    Ok(Arc::new(writer.while_working(Stage::Checking, finish).await?))
}

/// Reads an offer's frames, while the workers verify a bounded window of them. Returns its root.
async fn receive(
    node: &Node,
    hub: &ServedHub,
    reader: &mut Reader,
    check: &mut OfferCheck,
    offered: Option<Root>,
) -> Result<Root, Failure> {
    let mut verifying = VecDeque::new();
    let unverified = Arc::new(Semaphore::new(UNVERIFIED_FRAMES * node.workers.threads()));
    let mut ended_with = None;
    loop {
        match reader.next().await? {
            Request::Accounts(frame) => check.add_accounts(&frame)?,
            Request::Pairs(frame) => {
                let checker = check.checker();
                let permit = unverified.clone().acquire_owned().await;
                let verify = async move {
                    let _permit = permit;
                    checker.check(&frame)
                };
                verifying.push_back(Box::pin(node.workers.run(hub.id, verify)));
            }
            Request::OfferEnd if offered.is_some() => ended_with = offered,
            Request::EarlyOfferEnd(root) if offered.is_none() => ended_with = Some(root),
            _ => return Err(Failure::out_of_place()),
        }
        let window = if ended_with.is_some() { 0 } else { UNUSED_RESULTS * node.workers.threads() };
        while let Some(checked) = take_oldest(&mut verifying, window).await {
            check.add_pairs(checked?)?;
            if check.trees().is_full() {
                node.workers.hash(hub.id, check.trees()).await?;
            }
        }
        if let Some(root) = ended_with {
            return Ok(root);
        }
    }
}

/// Removes the oldest job and returns its result. It waits for that only if there are more than `window`.
async fn take_oldest<F: Future + Unpin>(
    jobs: &mut VecDeque<F>,
    window: usize,
) -> Option<F::Output> {
    let must_wait = jobs.len() > window;
    let oldest = jobs.front_mut()?;
    let result = if must_wait { oldest.await } else { oldest.now_or_never()? };
    jobs.pop_front();
    Some(result)
}
