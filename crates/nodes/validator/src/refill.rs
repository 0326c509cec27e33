//! Refills: how a validator that lacks the ledger's newest root gets its leaves (S2).
//!
//! It asks the other validators first, and takes the hub's leaves only if too few of them help.
//! Each refill ends at a root on the ledger, and is checked against it. If more roots have landed
//! meanwhile, the next refill carries only their changes, so a long one need never start again.

use std::{collections::BTreeMap, convert::Infallible, io, mem, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meterline_protocol::{
    Epoch, PublicKey, Root, VERSION,
    ledger::ValidatorInfo,
    validator::{Leaves, Refusal, Reply, Request, Stage},
};
use meterline_validator_core::{Export, TreeBuilder};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

use crate::{
    Node,
    connection::{Connection, Failure, Reader, Writer},
    hedge::{Hedge, Progress, RETRY_DELAY},
    hub::{self, ServedHub},
};

/// How long to let an offer go on whose root has landed, before asking a peer for the same leaves.
const OFFER_GRACE: Duration = Duration::from_secs(5);
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// How long either side waits to read a root on the ledger that the other has already read.
const LEDGER_LAG: Duration = Duration::from_secs(2);
/// The time first allowed for a refill, so that a lying peer cannot prolong one for ever. It doubles
/// whenever a refill runs out of time.
const FIRST_TIMEOUT: Duration = Duration::from_secs(60);

/// Refills from the other validators whenever the newest root is missing. It never returns.
pub(crate) async fn from_peers(node: &Node, hub: &ServedHub) {
    // The peer that last gave a refill is asked first. Starting at random spreads the load.
    let mut favourite = usize::from(node.host.system.random() as u8);
    loop {
        hub.wait_until(|state| state.needs_refill()).await;
        // Only the newest root ends the requests. If any older one did, a lying peer could end an
        // honest peer's long refill again and again, by giving one old root at a time.
        tokio::select! {
            biased;
            () = hub.wait_until(|state| !state.needs_refill()) => {}
            never = keep_asking(node, hub, &mut favourite) => match never {},
        }
        *hub.hedge.lock() = None;
    }
}

/// Asks the peers that the [`Hedge`] chooses, until the caller sees that the newest root is held.
async fn keep_asking(node: &Node, hub: &ServedHub, favourite: &mut usize) -> Infallible {
    drop(timeout(OFFER_GRACE, hub.sending.lock()).await);
    let may_be_faulty = {
        let info = hub.info.borrow();
        info.validators.len().saturating_sub(info.quorum.into())
    };
    *hub.hedge.lock() = Some(Hedge::new(Instant::now(), may_be_faulty));
    let ask = async |(place, peer): (usize, ValidatorInfo), limit: Duration| {
        let fetched = timeout(limit, fetch(node, hub, &peer)).await;
        note(hub, &peer, Progress::Ended(Instant::now()));
        if let Some(hedge) = hub.hedge.lock().as_mut() {
            match fetched {
                Ok(Err(Failure::Refused(Refusal::Refilling { .. }))) => {
                    hedge.as_far_behind.insert(peer.key)
                }
                _ => hedge.as_far_behind.remove(&peer.key),
            };
        }
        if let Ok(Err(failure)) = &fetched {
            tracing::info!("{} cannot refill hub {}: {failure}", peer.address, hub.id);
        }
        (place, fetched.or(Err(limit)))
    };
    let mut allowed = FIRST_TIMEOUT;
    let mut asking = FuturesUnordered::new();
    loop {
        while hub.state.borrow().needs_refill()
            && let Some(peer) = next_peer(node, hub, *favourite)
        {
            asking.push(ask(peer, allowed));
        }
        tokio::select! {
            biased;
            Some((place, fetched)) = asking.next() => match fetched {
                Ok(Ok(())) => *favourite = place,
                Ok(Err(_)) => {}
                Err(limit) => allowed = allowed.max(limit.saturating_mul(2)),
            },
            () = sleep(RETRY_DELAY) => {}
        }
    }
}

/// The peer to ask now, if there is one, and its place among the peers.
fn next_peer(node: &Node, hub: &ServedHub, favourite: usize) -> Option<(usize, ValidatorInfo)> {
    let info = hub.info.borrow();
    let peers = hub::validators(&info).filter(|it| it.key != node.key.public());
    let mut peers: Vec<_> = peers.enumerate().collect();
    let first = favourite.checked_rem(peers.len()).unwrap_or(0);
    peers.rotate_left(first);
    let keys: Vec<_> = peers.iter().map(|(_, peer)| peer.key).collect();
    let (place, peer) = peers[hub.hedge.lock().as_mut()?.ask_next(&keys, Instant::now())?];
    Some((place, peer.clone()))
}

fn note(hub: &ServedHub, peer: &ValidatorInfo, progress: Progress) {
    if let Some(hedge) = hub.hedge.lock().as_mut() {
        hedge.note(peer.key, progress);
    }
}

async fn fetch(node: &Node, hub: &ServedHub, peer: &ValidatorInfo) -> Result<(), Failure> {
    let dial = node.host.net.dial(&peer.address, peer.key, Some(&node.key));
    let stream = timeout(DIAL_TIMEOUT, dial).await.map_err(io::Error::from)??;
    let Connection { mut reader, mut writer } = Connection::new(stream);
    let mut refill = Refill::begin(node, hub);
    writer
        .send(&Request::Hello { version: VERSION, ledger: node.ledger.id(), hub: hub.id })
        .await?;
    writer.send(&Request::Refill { have: refill.base_epoch }).await?;
    loop {
        let reply = reader.next().await?;
        hub.counters.lock().bytes_received += mem::take(&mut reader.bytes);
        match reply {
            Reply::Working(_) => {}
            Reply::Leaves(leaves) => {
                note(hub, peer, Progress::Hashing);
                refill.add(&leaves).await?;
                note(hub, peer, Progress::SentLeaves(Instant::now()));
            }
            Reply::RefillEnd(root) => {
                note(hub, peer, Progress::Hashing);
                return refill.finish(root).await;
            }
            Reply::Refused(refusal) => return Err(refusal.into()),
            _ => return Err(Failure::out_of_place()),
        }
        // A peer that floods this validator with frames must not keep the others from being read.
        tokio::task::yield_now().await;
    }
}

/// Whether the hub has paid out, and each peer has said that it has no refill to give.
pub(crate) fn is_in_vain(node: &Node, hub: &ServedHub) -> bool {
    let info = hub.info.borrow();
    let mut peers = hub::validators(&info).filter(|it| it.key != node.key.public());
    let have_none = |hedge: &Hedge| peers.all(|it| hedge.as_far_behind.contains(&it.key));
    info.has_paid_out() && hub.hedge.lock().as_ref().is_some_and(have_none)
}

fn needs_hub(hub: &ServedHub) -> bool {
    hub.hedge.lock().as_ref().is_some_and(|hedge| hedge.needs_hub(Instant::now()))
}

/// Resolves once the validator would take a refill from the hub.
pub(crate) async fn until_hub_is_needed(hub: &ServedHub) {
    while !needs_hub(hub) {
        sleep(RETRY_DELAY).await;
    }
}

/// Answers a hub that offers a refill. It needs no deadline, since the peers are still being asked.
pub(crate) async fn from_hub(
    node: &Node,
    hub: &ServedHub,
    Connection { reader, writer }: &mut Connection,
) -> Result<(), Failure> {
    let _turn = writer.while_working(Stage::Waiting, hub.sending.lock()).await;
    let status = hub.state.borrow().status();
    if status.held >= status.newest || !needs_hub(hub) {
        return Ok(writer.send(&Reply::Status(status)).await?);
    }
    let refill = Refill::begin(node, hub);
    writer.send(&Reply::SendRefill { have: refill.base_epoch }).await?;
    let receive = async {
        tokio::select! {
            biased;
            received = receive_from_hub(reader, refill) => received,
            // A peer has been quicker. The hub's offers must not wait for the rest of this refill.
            () = hub.wait_until(|state| !state.needs_refill()) => {
                Err(Refusal::Stale { newest: hub.state.borrow().status().newest }.into())
            }
        }
    };
    writer.while_working(Stage::Receiving, receive).await?;
    Ok(writer.send(&Reply::Refilled).await?)
}

async fn receive_from_hub(reader: &mut Reader, mut refill: Refill<'_>) -> Result<(), Failure> {
    loop {
        match reader.next().await? {
            Request::Leaves(leaves) => refill.add(&leaves).await?,
            Request::RefillEnd(root) => return refill.finish(root).await,
            _ => return Err(Failure::out_of_place()),
        }
    }
}

/// A refill that is being received. Nothing that the validator holds changes until it is checked.
struct Refill<'a> {
    node: &'a Node,
    hub: &'a ServedHub,
    /// The epoch of the root that the validator held when the refill began.
    base_epoch: Epoch,
    builder: TreeBuilder,
}

impl<'a> Refill<'a> {
    fn begin(node: &'a Node, hub: &'a ServedHub) -> Self {
        let state = hub.state.borrow();
        let held = state.held();
        Self { node, hub, base_epoch: held.epoch(), builder: state.begin_refill(held) }
    }

    async fn add(&mut self, leaves: &Leaves) -> Result<(), Refusal> {
        self.hub.state.borrow().extend_refill(&mut self.builder);
        self.builder.add(leaves).or(Err(Refusal::WrongLeaves))?;
        if self.builder.is_full() {
            let hashed = self.node.workers.hash(self.hub.id, &mut self.builder).await;
            hashed.or(Err(Refusal::WrongLeaves))?;
        }
        Ok(())
    }

    async fn finish(self, root: Root) -> Result<(), Failure> {
        let Self { node, hub, base_epoch, builder } = self;
        let _ = timeout(LEDGER_LAG, hub.wait_until(|it| it.status().newest >= root.epoch)).await;
        if root.epoch <= base_epoch || hub.state.borrow().root_id(root.epoch) != Some(root.id()) {
            return Err(Refusal::WrongLeaves.into());
        }
        let leaves =
            node.workers.finish(hub.id, builder, root).await.or(Err(Refusal::WrongLeaves))?;
        let held = hub.state.borrow().held().clone();
        if held.epoch() >= root.epoch {
            // Another source has been quicker.
            return Ok(());
        }
        // If the store fails, the leaves still serve proofs, and maintenance writes them later.
        let _ = hub.storage.save(hub, &held, &leaves).await;
        hub.counters.lock().refills += 1;
        hub.update(|state| state.adopt(leaves));
        tracing::debug!("refilled hub {} from epoch {} to {}", hub.id, held.epoch(), root.epoch);
        Ok(())
    }
}

/// The refills that this validator is giving, one for each peer at most. Each keeps an old root in
/// memory, so a lying peer could otherwise fill that memory by reading many of them slowly.
#[derive(Default)]
pub(crate) struct RefillsGiven(Mutex<BTreeMap<PublicKey, oneshot::Sender<()>>>);

impl RefillsGiven {
    /// Ends the peer's previous refill, and runs `give` until it ends or is replaced in its turn.
    pub async fn replacing(
        &self,
        peer: PublicKey,
        give: impl Future<Output = Result<(), Failure>>,
    ) -> Result<(), Failure> {
        let (keep, replaced) = oneshot::channel();
        self.0.lock().insert(peer, keep);
        tokio::select! {
            biased;
            _ = replaced => Err(Failure::Connection(io::ErrorKind::ConnectionAborted.into())),
            given = give => given,
        }
    }
}

/// Sends another validator the leaves of the newest root that this one holds.
pub(crate) async fn give(
    node: &Node,
    hub: &ServedHub,
    writer: &mut Writer,
    have: Epoch,
) -> Result<(), Failure> {
    let _ = timeout(LEDGER_LAG, hub.wait_until(|state| state.held().epoch() > have)).await;
    let held = hub.state.borrow().held().clone();
    let Some(root) = held.root().copied().filter(|root| root.epoch > have) else {
        return Err(Refusal::Refilling { held: held.epoch() }.into());
    };
    match hub.storage.changes_between(hub, have, &held) {
        Some(parts) => {
            drop(held);
            for part in parts {
                let read = writer.while_working(Stage::Checking, hub.storage.read(&part)).await;
                let contents = read.map_err(|error| Refusal::Store(error.to_string()))?;
                send_all(writer, contents.leaves).await?;
            }
        }
        None => {
            // The export keeps this root in memory, however many more land before it ends.
            let mut shares = Export::shares(&held, &Arc::default());
            while !shares.is_empty() {
                let batch = node.workers.next_batch(hub.id, &mut shares);
                let frames = writer.while_working(Stage::Checking, batch).await;
                send_all(writer, frames).await?;
            }
        }
    }
    Ok(writer.send(&Reply::RefillEnd(root)).await?)
}

async fn send_all(writer: &mut Writer, frames: Vec<Leaves>) -> io::Result<()> {
    for frame in frames {
        writer.send(&Reply::Leaves(frame)).await?;
    }
    Ok(())
}
