//! What a validator reports to metrics and health checks.

use std::time::Duration;

use meterline_protocol::validator::{Status, proofs::Reply};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Node,
    hub::{ServedHub, is_left_out},
};

/// A validator that has seen no block for this long is unhealthy. A failover takes far less.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default)]
pub struct Vitals {
    /// How long ago it last read a new block. `None` until it has reached the ledger.
    pub ledger_age: Option<Duration>,
    pub is_read_only: bool,
    pub hubs: Vec<HubVitals>,
    pub proofs: ProofCounters,
    pub listeners: Vec<meterline_listener::Report>,
}

#[derive(Clone, Debug)]
pub struct HubVitals {
    pub status: Status,
    /// Whether it has read the hub's feed and loaded the store. Until then `status` means little.
    pub is_loaded: bool,
    /// How many pairs are in the root that it holds.
    pub pairs: u64,
    /// The size of the stored objects that it has written or read since it started, and still keeps.
    pub store_bytes: u64,
    /// Why the store cannot keep a root, if it failed a write or gives nothing back.
    pub store_error: Option<String>,
    /// Whether it lacks the newest root, and its store has objects that it has failed to read.
    pub has_unread: bool,
    /// Whether the hub posts roots and does not call, so that this validator signs none of them.
    pub is_passed_over: bool,
    /// Whether the hub was frozen without this validator, so that it need not hold the last root.
    pub is_left_out: bool,
    /// Whether the hub has paid out, and no validator has its last root. An earlier release deleted those.
    pub is_beyond_refill: bool,
    pub counters: HubCounters,
}

/// Counts since the validator started.
#[derive(Clone, Copy, Debug, Default)]
pub struct HubCounters {
    pub roots_signed: u64,
    /// Offers that it refused as false, or as a second root for one epoch.
    pub false_roots: u64,
    pub refills: u64,
    /// In offers and refills.
    pub bytes_received: u64,
    /// How long the newest root took, from the start of its changes to its signature.
    pub last_check: Duration,
}

/// Counts since the validator started.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProofCounters {
    pub answered: u64,
    pub denied: u64,
}

/// The figures that belong to no single hub.
#[derive(Default)]
pub(crate) struct NodeVitals {
    pub ledger_read_at: Mutex<Option<Instant>>,
    pub proofs: Mutex<ProofCounters>,
}

impl Vitals {
    pub(crate) fn of(node: &Node) -> Self {
        Self {
            ledger_age: node.vitals.ledger_read_at.lock().map(|read_at| read_at.elapsed()),
            is_read_only: node.config.read_only,
            hubs: node.hubs.read().values().map(|hub| HubVitals::of(node, hub)).collect(),
            proofs: *node.vitals.proofs.lock(),
            listeners: vec![node.proof_listener.report(), node.peer_listener.report()],
        }
    }

    pub fn is_healthy(&self) -> bool {
        self.problems().is_empty()
    }

    /// One sentence for each reason why this validator should be counted as a fault.
    pub fn problems(&self) -> Vec<String> {
        let mut problems = Vec::new();
        if self.ledger_age.is_none_or(|age| age > LEDGER_TIMEOUT) {
            problems.push("it reads no new blocks from the ledger".to_string());
        } else if self.is_read_only && self.hubs.is_empty() {
            problems.push("its store held no hub's objects when it started".to_string());
        }
        for hub in &self.hubs {
            problems
                .extend(hub.problem().map(|problem| format!("hub {}: {problem}", hub.status.hub)));
        }
        problems
    }
}

impl HubVitals {
    fn of(node: &Node, hub: &ServedHub) -> Self {
        let call_due_by = *hub.call_due_by.lock();
        let is_signer = !node.config.read_only && hub.is_validator(node.key.public());
        let is_left_out = is_left_out(node, &hub.info.borrow());
        let is_beyond_refill = crate::refill::is_in_vain(node, hub);
        let state = hub.state.borrow();
        let Status { newest, frozen, .. } = state.status();
        Self {
            status: state.status(),
            is_loaded: *hub.is_loaded.borrow(),
            pairs: state.held().pair_count(),
            store_bytes: hub.storage.bytes(),
            store_error: hub.storage.last_error(),
            has_unread: hub.storage.has_unread(),
            is_passed_over: is_signer && !frozen && newest > call_due_by,
            is_left_out,
            is_beyond_refill,
            counters: *hub.counters.lock(),
        }
    }

    pub fn problem(&self) -> Option<String> {
        let Status { newest, held, faulty, frozen, .. } = self.status;
        // A root lands as soon as a quorum has signed, so the slowest validator is often one behind.
        let allowed_lag = if frozen { 0 } else { 1 };
        if !self.is_loaded {
            Some("it is loading its store".into())
        } else if self.has_unread {
            Some(
                "it cannot read its store, and keeps trying: do not wipe what may be the last copy"
                    .into(),
            )
        } else if let Some(error) = &self.store_error {
            Some(format!("it cannot write to its store, or read that back: {error}"))
        } else if self.is_left_out || self.is_beyond_refill {
            None
        } else if newest.0.saturating_sub(held.0) > allowed_lag {
            Some(format!("it holds the root of epoch {held}, and is refilling to epoch {newest}"))
        } else if faulty {
            Some("it may have lost a root that it signed, and is faulty until the next root".into())
        } else if self.is_passed_over {
            Some("the hub posts roots without calling it: check its address on the ledger".into())
        } else {
            None
        }
    }
}

impl ProofCounters {
    pub(crate) fn count(&mut self, reply: &Reply) {
        match reply {
            Ok(_) => self.answered += 1,
            Err(_) => self.denied += 1,
        }
    }
}
