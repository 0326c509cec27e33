//! Refills: how a validator that lacks the ledger's newest root gets its leaves (S2).
//!
//! It asks the other validators first, and takes the hub's leaves only if none of them can help.
//! Each refill ends at a root on the ledger, and is checked against it. If more roots have landed
//! meanwhile, the next refill carries only their changes, so a long one need never start again.

use std::{
    convert::Infallible,
    io, mem,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use meterline_protocol::{
    Epoch, Root, VERSION,
    ledger::ValidatorInfo,
    validator::{Leaves, Refusal, Reply, Request, Stage},
};
use meterline_validator_core::{Export, Snapshot, TreeBuilder};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    Node,
    connection::{Connection, Failure, Reader, Writer},
    hub::{self, ServedHub},
};

/// How long to let an offer go on whose root has landed, before asking a peer for the same leaves.
const OFFER_GRACE: Duration = Duration::from_secs(5);
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// How long either side waits to read a root on the ledger that the other has already read.
const LEDGER_LAG: Duration = Duration::from_secs(2);
/// The time first allowed for a refill, so that a lying peer cannot prolong one for ever. It doubles
/// after each round of the peers in which one ran out of time.
const FIRST_TIMEOUT: Duration = Duration::from_secs(60);
/// The hub's leaves are welcome too once no peer has sent any for this long. Peers that are dead,
/// empty or stalling can take over a minute to fail one after another.
const PEER_SILENCE: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Refills from the other validators whenever the newest root is missing. It never returns.
pub(crate) async fn from_peers(node: &Node, hub: &ServedHub) {
    // A peer is asked first for as long as it helps. Starting at random spreads the load.
    let mut favourite = node.host.system.random() as u16 as usize;
    let mut allowed = FIRST_TIMEOUT;
    loop {
        hub.wait_until(|state| state.needs_refill()).await;
        drop(timeout(OFFER_GRACE, hub.sending.lock()).await);
        let held = hub.state.borrow().held().epoch();
        let is_fed = watch::Sender::new(false);
        let has_failed = tokio::select! {
            biased;
            () = hub.wait_until(|state| !state.needs_refill() || state.held().epoch() > held) => false,
            () = ask_each_peer(node, hub, &mut favourite, &mut allowed, &is_fed) => {
                hub.state.borrow().held().epoch() == held
            }
            never = welcome_hub_after_silence(hub, &is_fed) => match never {},
        };
        hub.peers_cannot_refill.store(has_failed, Ordering::Relaxed);
        if has_failed {
            sleep(RETRY_DELAY).await;
        } else {
            allowed = FIRST_TIMEOUT;
        }
    }
}

async fn welcome_hub_after_silence(hub: &ServedHub, is_fed: &watch::Sender<bool>) -> Infallible {
    let mut is_fed = is_fed.subscribe();
    while timeout(PEER_SILENCE, is_fed.changed()).await.is_ok() || *is_fed.borrow() {}
    hub.peers_cannot_refill.store(true, Ordering::Relaxed);
    std::future::pending().await
}

/// Asks the peers one after another, until one has helped.
async fn ask_each_peer(
    node: &Node,
    hub: &ServedHub,
    favourite: &mut usize,
    allowed: &mut Duration,
    is_fed: &watch::Sender<bool>,
) {
    let info = hub.info.borrow().clone();
    let peers: Vec<_> = hub::validators(&info).filter(|it| it.key != node.key.public()).collect();
    let mut ran_out_of_time = false;
    for _ in 0..peers.len() {
        let peer = peers[*favourite % peers.len()];
        match timeout(*allowed, fetch(node, hub, peer, is_fed)).await {
            Ok(Ok(())) => return,
            Ok(Err(failure)) => {
                tracing::info!("{} cannot refill hub {}: {failure}", peer.address, hub.id)
            }
            Err(_) => ran_out_of_time = true,
        }
        *favourite += 1;
    }
    if ran_out_of_time {
        *allowed = allowed.saturating_mul(2);
    }
}

/// `is_fed` is true while this validator is busy with what the peer sent, and not waiting for it.
async fn fetch(
    node: &Node,
    hub: &ServedHub,
    peer: &ValidatorInfo,
    is_fed: &watch::Sender<bool>,
) -> Result<(), Failure> {
    let dial = node.host.net.dial(&peer.address, peer.key, Some(&node.key));
    let stream = timeout(DIAL_TIMEOUT, dial).await.map_err(io::Error::from)??;
    let Connection { mut reader, mut writer } = Connection::new(stream);
    let mut refill = Refill::begin(node, hub);
    writer
        .send(&Request::Hello { version: VERSION, ledger: node.ledger.id(), hub: hub.id })
        .await?;
    writer.send(&Request::Refill { have: refill.base.epoch() }).await?;
    loop {
        let reply = reader.next().await?;
        hub.counters.lock().bytes_received += mem::take(&mut reader.bytes);
        match reply {
            Reply::Working(_) => {}
            Reply::Leaves(leaves) => {
                is_fed.send_replace(true);
                let added = refill.add(&leaves).await;
                is_fed.send_replace(false);
                added?;
            }
            Reply::RefillEnd(root) => {
                is_fed.send_replace(true);
                let finished = refill.finish(root).await;
                is_fed.send_replace(false);
                return finished;
            }
            Reply::Refused(refusal) => return Err(refusal.into()),
            _ => return Err(Failure::out_of_place()),
        }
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
    if status.held >= status.newest || !hub.peers_cannot_refill.load(Ordering::Relaxed) {
        return Ok(writer.send(&Reply::Status(status)).await?);
    }
    let refill = Refill::begin(node, hub);
    writer.send(&Reply::SendRefill { have: refill.base.epoch() }).await?;
    writer.while_working(Stage::Receiving, receive_from_hub(reader, refill)).await?;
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
    base: Arc<Snapshot>,
    builder: TreeBuilder,
}

impl<'a> Refill<'a> {
    fn begin(node: &'a Node, hub: &'a ServedHub) -> Self {
        let state = hub.state.borrow();
        Self { node, hub, base: state.held().clone(), builder: state.begin_refill(state.held()) }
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
        let Self { node, hub, base, builder } = self;
        let _ = timeout(LEDGER_LAG, hub.wait_until(|it| it.status().newest >= root.epoch)).await;
        if root.epoch <= base.epoch() || hub.state.borrow().root_id(root.epoch) != Some(root.id()) {
            return Err(Refusal::WrongLeaves.into());
        }
        let leaves =
            node.workers.finish(hub.id, builder, root).await.or(Err(Refusal::WrongLeaves))?;
        // If the store fails, the leaves still serve proofs, and maintenance writes them later.
        let _ = hub.storage.save_refill(hub, &base, &leaves).await;
        hub.counters.lock().refills += 1;
        hub.update(|state| state.adopt(leaves));
        tracing::debug!("refilled hub {} from epoch {} to {}", hub.id, base.epoch(), root.epoch);
        Ok(())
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
            let mut export = Export::new(held, Arc::default());
            while !export.is_done() {
                let batch = node.workers.next_batch(hub.id, export);
                let frames;
                (frames, export) = writer.while_working(Stage::Checking, batch).await;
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
