//! Providers' real watchers, beside the generator that sends their vouchers.
//!
//! Each is a [`meterline_keeper::Keeper`] with the default policy, a store in memory, and connections
//! of its own to the ledger and the validators. It is given every new receipt of its provider. While
//! one of those does not fit under the cap, the provider's vouchers for that hub are held back.

mod checks;
mod thread;

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use anyhow::{Context, Result};
use meterline_client::Network;
use meterline_protocol::{HubId, ProviderId, Receipt, Voucher};
use rand::RngExt;

pub use self::checks::Checks;
use self::thread::Thread;
use crate::plan::{Scene, Sender};

/// What one thread takes on. Either uses about half of a core.
const WATCHERS_A_THREAD: f64 = 2_500.0;
const RECEIPTS_A_THREAD: f64 = 250_000.0;

/// One generator's watchers. Dropping it stops them.
pub struct Watchers {
    threads: Vec<Thread>,
    /// By provider: its watcher's number. They are dealt out to the threads in that order.
    numbers: Vec<Option<u32>>,
    waiting: Arc<Waiting>,
}

/// Counts the receipts that wait for room under a cap.
struct Waiting {
    hubs: usize,
    /// It is nearly always zero, which spares a voucher the cache miss on its own count.
    all: AtomicU32,
    counts: Vec<AtomicU32>,
}

impl Waiting {
    fn counts(&self, provider: ProviderId, hub: HubId) -> [&AtomicU32; 2] {
        [&self.all, &self.counts[provider.0 as usize * self.hubs + usize::from(hub.0)]]
    }
}

impl Watchers {
    /// Returns once each watcher's store is named, and has room at every hub. It returns `None` if
    /// none of these `senders` has a provider that watches.
    pub async fn start(
        scene: &Arc<Scene>,
        senders: &[Sender],
        network: &Network,
    ) -> Result<Option<Self>> {
        let share = scene.workload.watching_share();
        let own = senders.iter().filter(|it| it.is_first).flat_map(|it| it.providers.iter());
        let watches = |id: &ProviderId| scene.seed.draws("watches", &[id.0]).random_bool(share);
        let ids = Vec::from_iter(own.filter(watches));
        if ids.is_empty() {
            return Ok(None);
        }
        let mut numbers = vec![None; scene.workload.all_providers() as usize];
        (0..).zip(&ids).for_each(|(number, id)| numbers[id.0 as usize] = Some(number));
        let hubs = usize::from(scene.workload.hubs);
        let counts = (0..numbers.len() * hubs).map(|_| AtomicU32::new(0)).collect();
        let waiting = Arc::new(Waiting { hubs, all: AtomicU32::new(0), counts });

        let rate: f64 = senders.iter().map(|sender| sender.rate).sum();
        let count =
            (ids.len() as f64 / WATCHERS_A_THREAD + rate / RECEIPTS_A_THREAD).ceil() as usize;
        let spawn = |first| {
            let ids = ids.iter().copied().skip(first).step_by(count).collect();
            Thread::spawn(scene.clone(), network.clone(), ids, waiting.clone())
        };
        let threads = Vec::from_iter((0..count).map(spawn));
        for thread in &threads {
            thread.ready().await.context("a watcher could not start")?;
        }
        Ok(Some(Self { threads, numbers, waiting }))
    }

    pub fn is_at_cap(&self, provider: ProviderId, hub: HubId) -> bool {
        self.waiting.counts(provider, hub).iter().all(|count| count.load(Relaxed) > 0)
    }

    /// Gives a new receipt to its provider's watcher, if that is here.
    pub fn keep(&self, voucher: &Voucher, receipt: impl FnOnce() -> Receipt) {
        let Some(number) = self.numbers[voucher.provider.0 as usize] else { return };
        let (number, count) = (number as usize, self.threads.len());
        self.threads[number % count].keep(number / count, *voucher, receipt());
    }

    pub async fn stop(&self) -> Result<Checks> {
        self.threads.iter().for_each(Thread::stop);
        let mut checks = Checks::default();
        for thread in &self.threads {
            checks.merge(thread.result().await.context("a watcher failed")?);
        }
        Ok(checks)
    }
}
