//! One hub that the validator serves, and the thread that does all the I/O for it.

use std::{convert::Infallible, mem, sync::Arc};

use meterline_listener::Runner;
use meterline_protocol::{
    Epoch, Height, HubId, PublicKey,
    ledger::{HubInfo, ValidatorInfo},
    validator::{Refusal, Reply, Request, Stage},
};
use meterline_validator_core::HubState;
use tokio::sync::{Mutex, watch};

use crate::{
    HubCounters, Node,
    connection::{Connection, Failure},
    handover::Handover,
    hedge::Hedge,
    ledger::retry,
    offer,
    refill::{self, RefillsGiven},
    storage::Storage,
};

/// How many roots may land after a hub's last call. A hub calls every validator at least every
/// 4 s, and a root takes a block.
const ROOTS_PER_CALL: u32 = 4;

pub(crate) struct ServedHub {
    pub id: HubId,
    /// The ledger's record of the hub, as of a recent block.
    pub info: watch::Sender<HubInfo>,
    /// Never borrowed across an `await`, since the proof thread reads it too.
    pub state: watch::Sender<HubState>,
    pub storage: Storage,
    /// Held while the hub sends an offer or a refill, so that it has the memory for only one.
    pub sending: Mutex<()>,
    /// Whether the feed has been read up to date and the store has been loaded.
    pub is_loaded: watch::Sender<bool>,
    /// Present while the other validators are being asked for a refill.
    pub hedge: parking_lot::Mutex<Option<Hedge>>,
    pub refills_given: RefillsGiven,
    pub counters: parking_lot::Mutex<HubCounters>,
    /// The last epoch whose root may land before the hub must have called, if it is to count as
    /// able to reach this validator.
    pub call_due_by: parking_lot::Mutex<Epoch>,
    pub handover: Handover,
}

/// The hub's validators, and the one that is about to replace one of them.
pub(crate) fn validators(info: &HubInfo) -> impl Iterator<Item = &ValidatorInfo> {
    info.validators.iter().chain(info.pending_replacement.as_ref().map(|pending| &pending.new))
}

/// Whether the hub was frozen without this validator. No peer will ever give it a refill, and no
/// quorum counts on it. It keeps what it has, which may be the only honest copy.
pub(crate) fn is_left_out(node: &Node, info: &HubInfo) -> bool {
    let is_listed = validators(info).any(|validator| validator.key == node.key.public());
    info.frozen.is_some() && !is_listed && !node.config.read_only
}

impl ServedHub {
    pub fn new(node: &Node, info: HubInfo) -> Arc<Self> {
        Arc::new(Self {
            id: info.id,
            state: watch::Sender::new(HubState::new(node.ledger.id(), info.id, info.max_pairs)),
            storage: Storage::new(node, info.id),
            call_due_by: parking_lot::Mutex::new(info.newest_epoch()),
            info: watch::Sender::new(info),
            sending: Mutex::new(()),
            is_loaded: watch::Sender::new(false),
            hedge: parking_lot::Mutex::default(),
            refills_given: RefillsGiven::default(),
            counters: parking_lot::Mutex::default(),
            handover: Handover::default(),
        })
    }

    /// Takes a newer record of the hub.
    pub fn learn(&self, info: HubInfo) {
        if info.max_pairs != self.info.borrow().max_pairs {
            self.update(|state| state.set_max_pairs(info.max_pairs));
        }
        self.info.send_replace(info);
    }

    pub fn is_hot_key(&self, key: PublicKey) -> bool {
        self.info.borrow().key == key
    }

    pub fn is_validator(&self, key: PublicKey) -> bool {
        validators(&self.info.borrow()).any(|validator| validator.key == key)
    }

    pub async fn until_loaded(&self) {
        let _ = self.is_loaded.subscribe().wait_for(|is_loaded| *is_loaded).await;
    }

    pub async fn wait_until(&self, is_ready: impl FnMut(&HubState) -> bool) {
        let _ = self.state.subscribe().wait_for(is_ready).await;
    }

    /// Changes the state, and wakes those who wait for it.
    pub fn update<T>(&self, change: impl FnOnce(&mut HubState) -> T) -> T {
        // Freeing a large snapshot is slow, so it must not happen while the state is locked.
        let _snapshots = {
            let state = self.state.borrow();
            (state.held().clone(), state.signed().cloned())
        };
        let mut result = None;
        self.state.send_modify(|state| result = Some(change(state)));
        result.expect("`send_modify` calls its argument")
    }
}

/// Serves the hub until it no longer needs this validator.
///
/// `was_listed_at_start` says that an earlier run of this validator may have signed for the hub.
pub(crate) async fn run(node: Arc<Node>, hub: Arc<ServedHub>, was_listed_at_start: bool) {
    let keep_leaves = async {
        let tip = retry("reach the ledger", || node.ledger.reach(Height(0))).await;
        follow_through(&node, &hub, tip).await;
        hub.storage.load(&hub, was_listed_at_start).await;
        hub.is_loaded.send_replace(true);
        let follow = async {
            let feed = follow_through(&node, &hub, Height(u64::MAX));
            tokio::join!(feed, hub.storage.keep_reloading(&hub));
        };
        if node.config.read_only {
            return follow.await;
        }
        let refill = async {
            let mut info = hub.info.subscribe();
            tokio::select! {
                biased;
                _ = info.wait_for(|info| is_left_out(&node, info)) => {}
                () = refill::from_peers(&node, &hub) => {}
            }
            *hub.hedge.lock() = None;
        };
        tokio::join!(follow, refill, hub.storage.maintain(&hub));
    };
    tokio::select! {
        biased;
        () = until_released(&node, &hub) => {}
        () = keep_leaves => {}
        never = accept(&node, &hub) => match never {},
    }
    tracing::info!("hub {} no longer needs this validator", hub.id);
    if !node.config.read_only {
        hub.storage.clear().await;
    }
    node.hubs.write().remove(&hub.id);
}

/// Reads the hub's feed until it is past that block.
async fn follow_through(node: &Node, hub: &ServedHub, block: Height) {
    loop {
        let from = hub.state.borrow().cursor();
        if from.height > block {
            return;
        }
        let page = retry("read a hub's feed", || node.ledger.feed(hub.id, from)).await;
        let newest = hub.info.borrow().newest;
        hub.update(|state| {
            if let Some(newest) = newest {
                state.forget_events_of(&newest.root);
            }
            state.follow(&page);
        });
    }
}

/// Waits until this validator has been replaced, and its successors have certified a root without
/// it or the hub has paid out. Until then it may be the only honest holder of the leaves.
///
/// The hub's last validators are never released. A provider may return at any time, and only the
/// leaves can tell it which of its payers it owes credit.
async fn until_released(node: &Node, hub: &ServedHub) {
    let mut newest_when_replaced = None;
    let is_released = |info: &HubInfo| {
        let newest = info.newest.map(|posted| posted.root.epoch);
        let is_listed = validators(info).any(|validator| validator.key == node.key.public());
        if is_listed || node.config.read_only {
            newest_when_replaced = None;
        } else if newest_when_replaced.is_none() {
            newest_when_replaced = Some(newest);
        }
        newest_when_replaced.is_some_and(|then| newest > then || info.has_paid_out())
    };
    let _ = hub.info.subscribe().wait_for(is_released).await;
}

async fn accept(node: &Arc<Node>, hub: &Arc<ServedHub>) -> Infallible {
    let mut runner = Runner::start();
    loop {
        let (connection, key, place) = hub.handover.next().await;
        runner.spawn(place, converse(node.clone(), hub.clone(), connection, key));
    }
}

async fn converse(
    node: Arc<Node>,
    hub: Arc<ServedHub>,
    mut connection: Connection,
    key: PublicKey,
) {
    let failure = loop {
        let result = exchange(&node, &hub, &mut connection, key).await;
        hub.counters.lock().bytes_received += mem::take(&mut connection.reader.bytes);
        if let Err(failure) = result {
            break failure;
        }
        tokio::task::yield_now().await;
    };
    if let Failure::Refused(refusal) = failure {
        if let Refusal::FalseRoot(_) | Refusal::SignedAnother { .. } = refusal {
            tracing::warn!("refused a root of hub {}: {refusal}", hub.id);
            hub.counters.lock().false_roots += 1;
        }
        connection.refuse(refusal).await;
    }
}

/// Reads one request, and sees it through.
async fn exchange(
    node: &Node,
    hub: &ServedHub,
    connection: &mut Connection,
    key: PublicKey,
) -> Result<(), Failure> {
    let request = connection.reader.next().await?;
    if hub.is_hot_key(key) {
        *hub.call_due_by.lock() =
            Epoch(hub.info.borrow().newest_epoch().0.saturating_add(ROOTS_PER_CALL));
    }
    // Until the store has been loaded, nothing is known of earlier signatures.
    connection.writer.while_working(Stage::Waiting, hub.until_loaded()).await;
    match request {
        Request::Status => {
            let status = hub.state.borrow().status();
            Ok(connection.writer.send(&Reply::Status(status)).await?)
        }
        Request::Offer(root) if hub.is_hot_key(key) => {
            offer::take(node, hub, connection, root).await
        }
        Request::EarlyOffer(header) if hub.is_hot_key(key) => {
            offer::take_early(node, hub, connection, header).await
        }
        Request::OfferRefill if hub.is_hot_key(key) => {
            refill::from_hub(node, hub, connection).await
        }
        Request::Refill { have } if hub.is_validator(key) => {
            let give = refill::give(node, hub, &mut connection.writer, have);
            hub.refills_given.replacing(key, give).await
        }
        Request::Offer(_)
        | Request::EarlyOffer(_)
        | Request::OfferRefill
        | Request::Refill { .. } => Err(Refusal::WrongKey.into()),
        _ => Err(Failure::out_of_place()),
    }
}
