//! One thread's watchers: it starts them, gives them their receipts, and notes their checks.

use std::{
    mem::take,
    net::{Ipv4Addr, SocketAddrV4},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result};
use futures_util::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use meterline_client::{Network, Provider};
use meterline_host::{Os, Priority, System, Tls};
use meterline_keeper::{Error, Keeper, MemoryStore, Policy, store::Purpose};
use meterline_protocol::{
    ProviderId, Receipt, Voucher,
    ledger::{BLOCK_INTERVAL, MAX_BLOCK},
};
use parking_lot::Mutex;
use tokio::{
    select,
    sync::{Notify, mpsc, oneshot},
    task::JoinHandle,
    time::{interval, sleep},
};

use super::{Checks, Waiting};
use crate::{plan::Scene, settle::connect_by, time::unix_now};

/// The thread stands for thousands of machines, and nobody waits for it, so it works in batches.
const BEAT: Duration = Duration::from_millis(5);
const POLL: Duration = Duration::from_millis(250);

pub struct Thread {
    inbox: mpsc::UnboundedSender<Message>,
    is_ready: Arc<Notify>,
    result: tokio::sync::Mutex<oneshot::Receiver<Result<Checks>>>,
}

/// A receipt with its watcher's place on the thread. `None` stops the thread.
type Message = Option<(usize, Voucher, Receipt)>;

struct Watcher {
    keeper: Keeper,
    store: MemoryStore,
}

/// What the thread's watchers share.
struct Worker {
    scene: Arc<Scene>,
    network: Network,
    waiting: Arc<Waiting>,
    checks: Arc<Mutex<Checks>>,
    is_ready: Arc<Notify>,
}

impl Thread {
    pub(super) fn spawn(
        scene: Arc<Scene>,
        network: Network,
        ids: Vec<ProviderId>,
        waiting: Arc<Waiting>,
    ) -> Self {
        let ((inbox, messages), (mut done, result)) =
            (mpsc::unbounded_channel(), oneshot::channel());
        let worker =
            Worker { scene, network, waiting, checks: Arc::default(), is_ready: Arc::default() };
        let is_ready = worker.is_ready.clone();
        let job = async move {
            select! {
                result = worker.run(ids, messages) => drop(done.send(result)),
                () = done.closed() => {}
            }
        };
        Os.spawn("watchers", Priority::Coalesced(BEAT), Box::pin(job));
        Self { inbox, is_ready, result: result.into() }
    }

    pub async fn ready(&self) -> Result<()> {
        select! {
            () = self.is_ready.notified() => Ok(()),
            failed = self.result() => failed.map(drop),
        }
    }

    // These two fail only if the thread has ended, which its result tells.

    pub fn keep(&self, place: usize, voucher: Voucher, receipt: Receipt) {
        let _ = self.inbox.send(Some((place, voucher, receipt)));
    }

    pub fn stop(&self) {
        let _ = self.inbox.send(None);
    }

    pub async fn result(&self) -> Result<Checks> {
        (&mut *self.result.lock().await).await.context("its thread has died")?
    }
}

impl Worker {
    async fn run(
        &self,
        ids: Vec<ProviderId>,
        messages: mpsc::UnboundedReceiver<Message>,
    ) -> Result<Checks> {
        let started = try_join_all(ids.into_iter().map(|id| self.start(id))).await?;
        let (watchers, mut tasks): (Vec<_>, FuturesUnordered<_>) = started.into_iter().unzip();
        self.is_ready.notify_one();
        select! {
            stopped = self.deliver(&watchers, messages) => stopped?,
            Some(failure) = tasks.next() => return Err(failure?.into()),
        }
        let mut checks = take(&mut *self.checks.lock());
        checks.watchers = watchers.len();
        for root in watchers.iter().flat_map(|watcher| watcher.store.unchecked()) {
            checks.note(root, unix_now());
        }
        Ok(checks)
    }

    async fn start(&self, id: ProviderId) -> Result<(Watcher, JoinHandle<Error>)> {
        // All the run's watchers together start as fast as the ledger can name their stores.
        sleep(BLOCK_INTERVAL * id.0 / MAX_BLOCK as u32).await;
        let client = connect_by(net_of(id, &self.network), &self.scene, &self.network);
        let provider = Provider::new(&client, id, self.scene.keys.provider(id).clone());
        let checks = self.checks.clone();
        let store =
            MemoryStore::new(move |hub, epoch| checks.lock().note((hub, epoch), unix_now()));
        let keeper = Keeper::in_memory(provider, store.clone(), Policy::default()).await?;
        // A block names thousands at once, whose timers would otherwise stay in step.
        sleep(BLOCK_INTERVAL.mul_f64(rand::random())).await;
        let watching = keeper.clone();
        let task = tokio::spawn(async move { watching.watch().await });
        while keeper.exposure().len() < self.waiting.hubs && !task.is_finished() {
            sleep(POLL).await;
        }
        Ok((Watcher { keeper, store }, task))
    }

    /// Runs until the thread is told to stop.
    async fn deliver(
        &self,
        watchers: &[Watcher],
        mut messages: mpsc::UnboundedReceiver<Message>,
    ) -> Result<()> {
        let (mut keeping, mut beat) = (FuturesUnordered::new(), interval(BEAT));
        loop {
            // It never waits on the channel, so that no shard spends time on waking it.
            select! {
                biased;
                Some(kept) = keeping.next() => kept?,
                _ = beat.tick() => while let Ok(message) = messages.try_recv() {
                    let Some((place, voucher, receipt)) = message else { return Ok(()) };
                    keeping.push(self.keep(&watchers[place].keeper, voucher, receipt));
                },
            }
        }
    }

    async fn keep(&self, keeper: &Keeper, voucher: Voucher, receipt: Receipt) -> Result<()> {
        let fits = || async {
            match keeper.keep(voucher, &receipt, Purpose::Work).await {
                Err(Error::Client(_)) => Ok(false),
                kept => kept.map(|()| true),
            }
        };
        if fits().await? {
            return Ok(());
        }
        let counts = self.waiting.counts(voucher.provider, voucher.account.hub);
        counts.iter().for_each(|count| _ = count.fetch_add(1, Relaxed));
        while !fits().await? {
            sleep(POLL).await;
        }
        counts.iter().for_each(|count| _ = count.fetch_sub(1, Relaxed));
        Ok(())
    }
}

/// On loopback each watcher has an address of its own, as a real one does. From one address, Linux
/// takes twenty times as long to connect once half of its ports lead to the same listener.
fn net_of(id: ProviderId, network: &Network) -> Tls {
    let is_local =
        |address: &String| address.parse().is_ok_and(|it: SocketAddrV4| it.ip().is_loopback());
    let own = Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 0).to_bits() + id.0 % (1 << 23));
    if network.addresses.iter().all(is_local) {
        Tls::dialling_from(own.into())
    } else {
        Tls::default()
    }
}
