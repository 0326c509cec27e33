//! Keeps the providers' [rates](meterline_listener::Rates) alike at all of a hub's replicas.
//!
//! Each replica counts what is served from the log. Two more things go through the log. A replica
//! that is overloaded says so, or a flood at one replica would earn its senders rates at the others.
//! And the leader repeats its rates, a page at a time, for replicas that have lost theirs in a restart.
//!
//! After a blackout the leader has lost its rates too, just when a backlog must be divided by them.
//! So a replica that starts counts the log that it replays, in which the pages mark the periods.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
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
/// Ending a period for this many providers takes about as long as replaying one voucher.
const PROVIDERS_A_VOUCHER: u64 = 16;

/// What one replica knows about the hub's load.
#[derive(Default)]
pub struct Load {
    pub rates: Arc<Rates>,
    has_unlogged_overload: AtomicBool,
    counted_periods: AtomicU32,
    /// From then on the clock ends the periods, and not the log.
    has_served: AtomicBool,
    /// The hub's count of receipts at the last page that was replayed, or 0 before the first.
    receipts_at_page: AtomicU64,
}

impl Load {
    /// Vouchers are queueing at this replica, or at one of its relays.
    pub fn note_overload(&self) {
        self.rates.note_overload();
        self.has_unlogged_overload.store(true, Relaxed);
    }

    /// Takes a page from the log, at which the hub had so many `receipts` and `providers`.
    pub fn learn(&self, page: &RatesPage, receipts: u64, providers: u32) {
        if !self.has_served.load(Relaxed) {
            self.end_replayed_period(receipts, providers);
        }
        if self.counted_periods.load(Relaxed) < LEARNING_PERIODS {
            self.rates.raise(page);
        }
    }

    fn end_replayed_period(&self, receipts: u64, providers: u32) {
        let before = self.receipts_at_page.swap(receipts, Relaxed);
        // A quiet hub's log holds hours of periods, and its pages soon name all who have a rate.
        let is_quiet = receipts.saturating_sub(before) < u64::from(providers) / PROVIDERS_A_VOUCHER;
        // What has been counted may then be of more than one period.
        if before == 0 || is_quiet {
            self.rates.note_overload();
        }
        if !is_quiet {
            self.rates.end_period();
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
    let _ = hub.phase.subscribe().wait_for(|phase| *phase == Phase::Serving).await;
    load.has_served.store(true, Relaxed);
    load.rates.note_overload();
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

#[cfg(test)]
mod tests {
    use super::*;

    const PROVIDERS: u32 = 160;
    const BUSY: ProviderId = ProviderId(7);

    /// The rate of a provider that no page names, after periods in which it was served so often.
    fn rate_after(load: Load, periods: &[u64], overloaded: Option<usize>) -> u32 {
        load.rates.grow_to(PROVIDERS as usize);
        let page = RatesPage { from: ProviderId(100), next: None, rates: Vec::new() };
        let mut receipts = 0;
        for (period, &served) in periods.iter().enumerate() {
            (0..served).for_each(|_| load.rates.count_served(BUSY));
            if overloaded == Some(period) {
                load.rates.note_overload();
            }
            receipts += served;
            load.learn(&page, receipts, PROVIDERS);
        }
        load.rates.per_second(BUSY)
    }

    #[test]
    fn a_replay_earns_the_rates_of_its_whole_periods_that_had_no_overload() {
        let cases: [(_, &[u64], _, _); 4] = [
            ("a steady load", &[800; 6], None, 750),
            ("a long time before the first page", &[90_000, 800, 800, 800, 800, 800], None, 750),
            ("a flood", &[800, 800, 800, 800, 9000, 9000, 800], Some(5), 700),
            ("a quiet hub", &[9; 50], None, 0),
        ];
        for (case, periods, overloaded, rate) in cases {
            assert_eq!(rate_after(Load::default(), periods, overloaded), rate, "{case}");
        }
    }

    #[test]
    fn pages_end_no_period_once_the_replica_has_served() {
        let load = Load { has_served: true.into(), ..Load::default() };
        assert_eq!(rate_after(load, &[800; 6], None), 0);
    }
}
