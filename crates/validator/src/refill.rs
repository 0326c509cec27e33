//! Refills: how a validator that lacks the ledger's newest root gets its leaves (S2).
//!
//! It asks the other validators first, and takes the hub's leaves only if none of them can help.
//! Each refill ends at a root on the ledger, and is checked against it. If more roots have landed
//! meanwhile, the next refill carries only their changes, so a long one need never start again.

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    io, mem,
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meterline_protocol::{
    Epoch, PublicKey, Root, VERSION,
    ledger::ValidatorInfo,
    validator::{Leaves, Refusal, Reply, Request, Stage},
};
use meterline_validator_core::{Export, Snapshot, TreeBuilder};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep, timeout},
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
/// Once no peer has sent any leaves for this long, another peer is asked, and the hub's are welcome.
const PEER_SILENCE: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// How the other validators are doing at refilling this one.
#[derive(Clone, Copy, Default)]
pub(crate) enum PeerProgress {
    /// They are not being asked.
    #[default]
    Idle,
    /// They were first asked, or last sent leaves, at this time.
    Since(Instant),
    /// Each has been asked in vain. They are still being asked, but no longer hold the hub back.
    Failed,
}

impl PeerProgress {
    fn needs_hub(self) -> bool {
        match self {
            Self::Idle => false,
            Self::Since(time) => time.elapsed() >= PEER_SILENCE,
            Self::Failed => true,
        }
    }

    fn restart_clock(&mut self) {
        if !matches!(self, Self::Failed) {
            *self = Self::Since(Instant::now());
        }
    }
}

/// Refills from the other validators whenever the newest root is missing. It never returns.
pub(crate) async fn from_peers(node: &Node, hub: &ServedHub) {
    // A peer is asked first for as long as it brings this validator up to date. Starting at random
    // spreads the load.
    let mut favourite = usize::from(node.host.system.random() as u8);
    loop {
        hub.wait_until(|state| state.needs_refill()).await;
        let held = hub.state.borrow().held().epoch();
        tokio::select! {
            biased;
            () = hub.wait_until(|state| state.held().epoch() > held) => {}
            never = keep_asking(node, hub, &mut favourite) => match never {},
        }
        *hub.peer_progress.lock() = PeerProgress::Idle;
        // A lying peer could give one old root at a time, more slowly than new ones land.
        if hub.state.borrow().needs_refill() {
            favourite += 1;
        }
    }
}

/// Asks the peers in rounds, until the caller sees that a refill has succeeded.
async fn keep_asking(node: &Node, hub: &ServedHub, favourite: &mut usize) -> Infallible {
    drop(timeout(OFFER_GRACE, hub.sending.lock()).await);
    hub.peer_progress.lock().restart_clock();
    let mut allowed = FIRST_TIMEOUT;
    loop {
        if ask_each_peer(node, hub, favourite, &mut allowed).await.is_none() {
            *hub.peer_progress.lock() = PeerProgress::Failed;
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Asks the peers one after another, until one has helped. Returns `None` if none has.
///
/// The requests are hedged: while no leaves arrive, the next peer is asked too. Otherwise a peer
/// that only says that it is working would keep this validator empty for a minute.
async fn ask_each_peer(
    node: &Node,
    hub: &ServedHub,
    favourite: &mut usize,
    allowed: &mut Duration,
) -> Option<()> {
    let info = hub.info.borrow().clone();
    let peers: Vec<_> = hub::validators(&info).filter(|it| it.key != node.key.public()).collect();
    let limit = *allowed;
    let leaves_came = Notify::new();
    let ask = async |turn: usize| {
        let peer = peers[turn % peers.len()];
        (turn, peer, timeout(limit, fetch(node, hub, peer, &leaves_came)).await)
    };
    let mut turns = *favourite..*favourite + peers.len();
    let mut failed = VecDeque::new();
    let mut asking = FuturesUnordered::from_iter(turns.next().map(ask));
    while !asking.is_empty() {
        tokio::select! {
            biased;
            Some((turn, peer, fetched)) = asking.next() => match fetched {
                Ok(Ok(())) => {
                    *favourite = turn;
                    return Some(());
                }
                Ok(Err(failure)) => {
                    tracing::info!("{} cannot refill hub {}: {failure}", peer.address, hub.id);
                    failed.push_back(turn);
                }
                Err(_) => *allowed = limit.saturating_mul(2),
            },
            () = leaves_came.notified() => continue,
            () = sleep(PEER_SILENCE) => {
                // A peer that has failed may be back before the silent one times out.
                asking.extend(turns.next().or_else(|| failed.pop_front()).map(ask));
                continue;
            }
        }
        asking.extend(turns.next().map(ask));
    }
    None
}

async fn fetch(
    node: &Node,
    hub: &ServedHub,
    peer: &ValidatorInfo,
    leaves_came: &Notify,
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
                hub.peer_progress.lock().restart_clock();
                leaves_came.notify_one();
                refill.add(&leaves).await?;
            }
            Reply::RefillEnd(root) => return refill.finish(root).await,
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
    if status.held >= status.newest || !hub.peer_progress.lock().needs_hub() {
        return Ok(writer.send(&Reply::Status(status)).await?);
    }
    let refill = Refill::begin(node, hub);
    writer.send(&Reply::SendRefill { have: refill.base.epoch() }).await?;
    let held = refill.base.epoch();
    let receive = async {
        tokio::select! {
            biased;
            received = receive_from_hub(reader, refill) => received,
            // A peer has been quicker. The hub's offers must not wait for the rest of this refill.
            () = hub.wait_until(|state| state.held().epoch() > held && !state.needs_refill()) => {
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
        let _ = hub.storage.save(hub, &base, &leaves).await;
        hub.counters.lock().refills += 1;
        hub.update(|state| state.adopt(leaves));
        tracing::debug!("refilled hub {} from epoch {} to {}", hub.id, base.epoch(), root.epoch);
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
