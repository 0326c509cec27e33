//! The load generator: open loop, on threads that share nothing they write.
//!
//! A pair belongs to one provider, so to one connection, so to one *shard*: a thread that signs,
//! sends, checks and counts for its own connections. Shards' results add up, so they can as
//! well be on different machines.

mod alarm;
mod shard;
mod thread;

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
use meterline_client::Route;
use meterline_protocol::{Amount, Epoch};
use tokio::sync::{oneshot, watch};

use crate::{
    check::Record,
    keys::Keys,
    machine::Seat,
    plan::{Line, Payer},
    sign::Signer,
    tally::Tally,
    time::{Clock, Micros},
    workload::Workload,
};

/// What all shards read.
pub struct Scene {
    pub workload: Workload,
    pub keys: Keys,
    pub signer: Signer,
    /// By hub.
    pub payers: Vec<Arc<[Payer]>>,
    pub routes: Vec<Arc<Route>>,
    pub news: watch::Receiver<News>,
    /// How long answers are awaited after the last voucher is planned.
    pub drain: Duration,
    /// The hubs' window, if the fleet file sets it.
    pub window: Option<usize>,
    pub progress: Progress,
}

/// What shards cannot see for themselves, by hub.
#[derive(Clone)]
pub struct News {
    /// Set when the warm-up begins.
    pub clock: Option<Clock>,
    /// From each seal to its root being ready.
    pub seals: Vec<Vec<Range<Micros>>>,
    /// By stream: its top-ups reach the hub at no time outside these.
    pub top_ups: Vec<Vec<Range<Micros>>>,
}

impl News {
    pub fn new(workload: &Workload) -> Self {
        let starts = workload.streams.iter().map(|stream| stream.top_up_s);
        let top_ups = starts.map(|at| at.map_or(Micros::MAX, |at| workload.time(at))..Micros::MAX);
        let hubs = workload.hubs.into();
        Self { clock: None, seals: vec![Vec::new(); hubs], top_ups: vec![top_ups.collect(); hubs] }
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
        self
    }
}

/// The running shards. Dropping it stops them.
pub struct Load {
    ready: Vec<oneshot::Receiver<()>>,
    harvests: Vec<oneshot::Receiver<Result<Harvest>>>,
}

impl Load {
    /// The shards connect, make the resident pairs, and wait for [`News::clock`].
    pub fn start(scene: &Arc<Scene>, lines: Vec<Line>, seats: Vec<Seat>) -> Self {
        let hands = deal(lines, seats.iter().map(|seat| seat.share));
        let start = |(lines, seat): (_, Seat)| thread::spawn(scene.clone(), lines, seat.cores);
        let (ready, harvests) = hands.into_iter().zip(seats).map(start).unzip();
        Self { ready, harvests }
    }

    pub async fn ready(&mut self) -> Result<()> {
        for ready in self.ready.drain(..) {
            ready.await.context("a thread of the generator could not start")?;
        }
        Ok(())
    }

    pub async fn finish(self) -> Result<Harvest> {
        let mut harvests = Vec::new();
        for harvest in self.harvests {
            harvests.push(harvest.await??);
        }
        harvests.into_iter().reduce(Harvest::merge).context("there is no connection")
    }
}

/// Deals the lines out in proportion to `shares`. A busy line batches, so its vouchers
/// cost less each: the shape of that curve matters here, and its exact figures do not.
pub fn deal(mut lines: Vec<Line>, shares: impl Iterator<Item = f64>) -> Vec<Vec<Line>> {
    let cost = |line: &Line| 1.0 + line.rate() + 10.0 * line.rate().min(1_000.0);
    lines.sort_by(|a, b| cost(b).total_cmp(&cost(a)));
    let mut hands: Vec<_> =
        shares.take(lines.len()).map(|share| (0.0, share, Vec::new())).collect();
    for line in lines {
        let lightest = hands.iter_mut().min_by(|a, b| f64::total_cmp(&a.0, &b.0));
        let (work, share, hand) = lightest.expect("there is a thread");
        *work += cost(&line) / *share;
        hand.push(line);
    }
    hands.into_iter().map(|(.., hand)| hand).collect()
}
