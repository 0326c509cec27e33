//! Keeps the providers' [rates](meterline_listener::Rates) alike at all of a hub's replicas.
//!
//! Each replica counts what is served from the log. Two more things go through the log. A replica
//! that is overloaded says so, or a flood at one replica would earn its senders rates at the others.
//! And the leader repeats its rates, a page at a time, for replicas that have lost theirs in a restart.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use meterline_escrow::Command;
use meterline_listener::{PERIOD, Rates};
use meterline_protocol::{ProviderId, rules::RatesPage};
use tokio::time::sleep;

use crate::{Hub, Phase};

/// An overload is logged within this time, and at most this often.
const OVERLOAD_INTERVAL: Duration = Duration::from_millis(250);
/// A replica takes rates from the leader until it has counted this many periods itself.
const LEARNING_PERIODS: u32 = 8;

/// What one replica knows about the hub's load.
#[derive(Default)]
pub struct Load {
    pub rates: Arc<Rates>,
    has_unlogged_overload: AtomicBool,
    counted_periods: AtomicU32,
}

impl Load {
    /// Vouchers are queueing at this replica, or at one of its relays.
    pub fn note_overload(&self) {
        self.rates.note_overload();
        self.has_unlogged_overload.store(true, Relaxed);
    }

    pub fn learn(&self, page: &RatesPage) {
        if self.counted_periods.load(Relaxed) < LEARNING_PERIODS {
            self.rates.raise(page);
        }
    }
}

pub async fn run(hub: &Hub) -> Infallible {
    tokio::select! {
        biased;
        never = end_periods(hub) => never,
        never = log_overloads(hub) => never,
        never = log_rates(hub) => never,
    }
}

async fn end_periods(hub: &Hub) -> Infallible {
    let load = &hub.view.load;
    loop {
        // A replica that is not serving may be replaying its log, or hearing nothing.
        if *hub.phase.borrow() != Phase::Serving {
            load.rates.note_overload();
        }
        if load.rates.end_period() && load.counted_periods.load(Relaxed) < LEARNING_PERIODS {
            load.counted_periods.fetch_add(1, Relaxed);
        }
        sleep(PERIOD).await;
    }
}

async fn log_overloads(hub: &Hub) -> Infallible {
    loop {
        sleep(OVERLOAD_INTERVAL).await;
        if hub.view.load.has_unlogged_overload.swap(false, Relaxed) {
            // If this fails, an overload that lasts is soon noted again.
            let _ = hub.propose(Command::Overloaded).await;
        }
    }
}

async fn log_rates(hub: &Hub) -> Infallible {
    let mut from = ProviderId(0);
    loop {
        sleep(PERIOD).await;
        if hub.replica.status().borrow().leader != Some(hub.config.replica.id) {
            continue;
        }
        let page = hub.view.load.rates.page(from);
        from = page.next.unwrap_or_default();
        if !page.rates.is_empty() {
            // If this fails, the page comes round again.
            let _ = hub.propose(Command::Rates(page)).await;
        }
    }
}
