//! The load generator: open loop, on threads that share nothing they write.
//!
//! A pair belongs to one sender, and a sender to one *shard*: a thread that signs, sends, checks
//! and counts for its own senders. A *generator* is a process of such threads, which plays one
//! [`Share`] of the senders. Generators' results add up, so it makes no
//! difference whether they are [children](Generators) of one benchmark or on separate machines.

mod anchors;
mod generators;
mod outlet;
mod prefill;
mod shard;
mod thread;
mod wallet;

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::try_join_all;
use meterline_client::{Client, Network};
use meterline_protocol::{Amount, Epoch, HubId, ledger::HubInfo};
use tokio::sync::{oneshot, watch};

pub use self::generators::{Generators, Script, play_for_parent};
use self::prefill::Prefill;
use crate::{
    check::Record,
    machine::{self, Seat},
    plan::{self, Scene, Sender, Share},
    sign::Signer,
    tally::Tally,
    time::Micros,
    watchers::{Checks, Watchers},
    workload::Workload,
};

/// How one generator plays its senders.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Manner {
    pub share: Share,
    /// Where each of its threads runs.
    pub seats: Vec<Seat>,
    /// How long answers are awaited after the last voucher is planned.
    pub drain_s: f64,
    /// The hubs' window, if the fleet file sets it.
    pub window: Option<usize>,
}

/// What all shards of a generator read.
struct Shared {
    scene: Arc<Scene>,
    signer: Signer,
    /// The view of the ledger, and the cache of checked signatures. Senders share nothing else.
    client: Client,
    hubs: Vec<HubInfo>,
    watchers: Option<Arc<Watchers>>,
    manner: Manner,
    prefill: Prefill,
    news: watch::Receiver<News>,
    progress: Arc<Progress>,
}

impl Shared {
    fn drain(&self) -> Duration {
        Duration::from_secs_f64(self.manner.drain_s)
    }
}

/// What shards cannot see for themselves.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct News {
    /// The Unix time at which the warm-up began, once it has.
    pub start: Option<Micros>,
    /// By hub: from each seal to its root being ready.
    pub seals: Vec<Vec<Range<Micros>>>,
    /// By hub and stream: its top-ups reach the hub at no time outside these.
    pub top_ups: Vec<Vec<Range<Micros>>>,
}

impl News {
    pub fn new(workload: &Workload) -> Self {
        let starts = workload.streams.iter().map(|stream| stream.top_up_s);
        let top_ups = starts.map(|at| at.map_or(Micros::MAX, |at| workload.time(at))..Micros::MAX);
        let hubs = workload.hubs.into();
        Self { start: None, seals: vec![Vec::new(); hubs], top_ups: vec![top_ups.collect(); hubs] }
    }
}

/// For watching a run. No figure comes from it.
#[derive(Default)]
pub struct Progress {
    pub connected: AtomicU64,
    pub sent: AtomicU64,
    pub answered: AtomicU64,
}

impl Progress {
    /// Rises for as long as the load is getting anywhere.
    pub fn done(&self) -> u64 {
        self.connected.load(Relaxed) + self.answered.load(Relaxed)
    }

    pub fn waiting(&self) -> u64 {
        self.sent.load(Relaxed).saturating_sub(self.answered.load(Relaxed))
    }

    fn counters(&self) -> [&AtomicU64; 3] {
        [&self.connected, &self.sent, &self.answered]
    }
}

/// What some shards saw.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Harvest {
    pub tally: Tally,
    /// By hub.
    pub records: Vec<Record>,
    /// By hub: the newest epoch that a receipt names.
    pub epochs: Vec<Epoch>,
    pub receipted: Amount,
    pub unanswered: u64,
    /// How often a connection failed, and how often one was told to slow down.
    pub reconnections: u64,
    pub slow_downs: u64,
    /// How many anchors the hubs have answered since the warm-up began.
    pub anchors: u64,
    pub threads: usize,
    pub senders: usize,
    /// The sockets that the senders held once all had connected, if the system can tell.
    pub sockets: Option<usize>,
    pub checks: Checks,
}

impl Harvest {
    pub fn merge(mut self, other: Self) -> Self {
        self.tally.merge(other.tally);
        self.records.iter_mut().zip(other.records).for_each(|(ours, theirs)| ours.merge(theirs));
        self.epochs.iter_mut().zip(other.epochs).for_each(|(ours, new)| *ours = new.max(*ours));
        self.receipted += other.receipted;
        self.unanswered += other.unanswered;
        self.reconnections += other.reconnections;
        self.slow_downs += other.slow_downs;
        self.anchors += other.anchors;
        self.threads += other.threads;
        self.senders += other.senders;
        self.checks.merge(other.checks);
        self.sockets = self.sockets.zip(other.sockets).map(|(ours, theirs)| ours + theirs);
        self
    }
}

/// One generator's running shards. Dropping it stops them.
pub struct Load {
    shared: Arc<Shared>,
    harvests: Vec<oneshot::Receiver<Result<Harvest>>>,
    sockets: Option<usize>,
}

impl Load {
    /// Returns once the `senders` have connected and made their resident pairs. They then wait for
    /// [`News::start`].
    pub async fn prepare(
        scene: Arc<Scene>,
        senders: Vec<Sender>,
        network: &Network,
        manner: Manner,
        news: watch::Receiver<News>,
        progress: Arc<Progress>,
    ) -> Result<Self> {
        let client = crate::settle::connect(&scene, network);
        let hubs = try_join_all((0..scene.workload.hubs).map(|hub| client.hub(HubId(hub)))).await?;
        let signer = Signer::new(scene.seed, network.ledger);
        let watchers = Watchers::start(&scene, &senders, network).await?.map(Arc::new);
        let prefill = Prefill::new(scene.workload.resident_pairs);
        let shared = Arc::new(Shared {
            scene,
            signer,
            client,
            hubs,
            watchers,
            manner,
            prefill,
            news,
            progress,
        });

        let seats = &shared.manner.seats;
        let weights = Vec::from_iter(seats.iter().map(|seat| seat.share));
        let mut by_thread = Vec::from_iter(seats.iter().map(|_| Vec::new()));
        for (thread, sender) in plan::assign(&senders, &weights).into_iter().zip(senders) {
            by_thread[thread].push(sender);
        }

        let sockets_before = machine::own_sockets();
        let spawn = |(senders, seat): (_, &Seat)| thread::spawn(&shared, senders, seat);
        let (ready, harvests): (Vec<_>, _) = by_thread.into_iter().zip(seats).map(spawn).unzip();
        let routes = || shared.hubs.iter().map(|hub| shared.client.route_to(hub)).collect();
        tokio::select! {
            ready = try_join_all(ready) => ready.context("a thread of the generator could not start")?,
            never = shared.prefill.pace(routes) => match never {},
        };
        let sockets = machine::own_sockets().zip(sockets_before);
        Ok(Self {
            shared,
            harvests,
            sockets: sockets.map(|(now, before)| now.saturating_sub(before)),
        })
    }

    pub async fn finish(self) -> Result<Harvest> {
        let mut harvests = Vec::new();
        for harvest in self.harvests {
            harvests.push(harvest.await??);
        }
        let harvest = harvests.into_iter().reduce(Harvest::merge).context("there is no thread")?;
        let checks = match &self.shared.watchers {
            Some(watchers) => watchers.stop().await?,
            None => Checks::default(),
        };
        Ok(Harvest { sockets: self.sockets, checks, ..harvest })
    }
}
