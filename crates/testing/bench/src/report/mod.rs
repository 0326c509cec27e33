//! What a run found. Its keys are described in `workloads/README.md`.

mod costs;
mod faults;
mod holding;
mod seconds;
mod text;

use std::{collections::BTreeMap, path::Path, time::Duration};

use meterline_protocol::{
    Amount, Epoch, Height, HubId,
    ledger::{Block, Effect},
};
use serde::Serialize;

pub use self::{
    costs::Sent,
    faults::{FaultReport, Struck},
};
use self::{
    costs::Tiers,
    holding::{Figures, Shortfall},
    seconds::{SecondReport, median_p99},
};
use crate::{
    check::{Findings, Violation},
    load::Harvest,
    machine::{self, Cores, Meter, Usage},
    noise::{NetworkLoad, Noise},
    observe::Seals,
    tally::{Percentiles, StreamTally},
    time::{Clock, Micros, seconds},
    workload::Workload,
};

/// All that was gathered during a run.
pub struct Evidence<'a> {
    pub workload: &'a Workload,
    pub seed: u64,
    pub scale: f64,
    pub clock: Clock,
    pub harvest: Harvest,
    pub findings: Findings,
    /// By hub.
    pub seals: Vec<Seals>,
    pub blocks: &'a [Block],
    /// `None` if the run was not settled.
    pub final_claims: Option<Duration>,
    pub faults: Vec<Struck>,
    pub validators: usize,
    pub relays: usize,
    /// Between a hub's replicas. Neither of these two is measured on separate machines.
    pub round_trip_ms: Option<f64>,
    pub replication_bytes: Option<Vec<Sent>>,
    /// On separate machines, that of the first hub replica to be watched.
    pub noise: Option<Noise>,
    pub meter: Meter,
    pub machine: Machine,
}

/// Times are in seconds from the end of the warm-up, as in the workload.
#[derive(Serialize)]
pub struct Report {
    pub name: String,
    pub seed: u64,
    pub scale: f64,
    pub violations: Vec<Violation>,
    /// Whether there are no `shortfalls`.
    pub holds: bool,
    pub shortfalls: Vec<Shortfall>,
    pub offered_per_s: f64,
    pub receipts_per_s: f64,
    pub unserved: u64,
    pub wait_ms: Percentiles,
    /// The p99 of the median second, which a few bad seconds do not move. `None` is endless.
    pub median_p99_ms: Option<f64>,
    pub streams: BTreeMap<String, StreamReport>,
    pub hubs: Vec<StreamReport>,
    pub sealing_wait_ms: Percentiles,
    pub sealing_receipts: u64,
    pub leaves_max: u64,
    pub roots_recomputed: u64,
    pub seal_to_ledger_s_max: Option<f64>,
    pub root_blocks_max: Option<usize>,
    pub block_to_hubs_s_max: Option<f64>,
    pub watcher_lag_s_max: Option<f64>,
    pub outage_s_max: Option<f64>,
    pub cpu_us_per_receipt: Option<f64>,
    pub operator_cpu_us_per_receipt: Option<f64>,
    pub cpu_us_per_receipt_of: Tiers,
    pub replication_bytes_per_receipt: Option<f64>,
    pub busiest_replica_bytes_per_receipt: Option<f64>,
    pub rss_gib_max: Option<f64>,
    pub disk_bytes_per_receipt: Option<f64>,
    pub final_claims_s: Option<f64>,
    pub receipted: Amount,
    pub paid: Amount,
    pub reconnections: u64,
    pub slow_downs: u64,
    pub anchors: u64,
    pub shape: Shape,
    pub machine: Machine,
    pub processes: BTreeMap<String, Usage>,
    /// On separate machines: what each part of the run was on.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub machines: BTreeMap<String, PartMachine>,
    pub duration_s: f64,
    /// Every run that `--find-limit` made. The last is this one.
    pub search: Vec<Try>,
    pub faults: Vec<FaultReport>,
    pub seals: Vec<SealReport>,
    pub blocks: Vec<BlockReport>,
    pub seconds: Vec<SecondReport>,
}

/// What really ran.
#[derive(Serialize)]
pub struct Shape {
    pub senders: usize,
    /// What the operating system counted in the generators, once every sender had connected.
    pub client_sockets: Option<usize>,
    /// Of the good vouchers.
    pub priced_share: f64,
    pub relays: usize,
    pub validators: usize,
    /// Those that were still running when the load ended.
    pub watchers: usize,
    /// Between two replicas of a hub, as measured.
    pub round_trip_ms: Option<f64>,
    /// `None` if the program was built outside its repository.
    pub commit: Option<&'static str>,
}

/// The machine of one part of a run on separate machines.
#[derive(Serialize)]
pub struct PartMachine {
    pub processor: Option<String>,
    pub cores: usize,
    pub stolen_cores: Option<f64>,
    pub sync_ms: Option<Percentiles>,
    pub network: Option<NetworkLoad>,
}

#[derive(Serialize)]
pub struct StreamReport {
    pub receipts_per_s: f64,
    pub unserved: u64,
    pub wait_ms: Percentiles,
    /// Of the unserved, those that found their connection's queue full.
    pub shed: u64,
    /// Good vouchers that were rightly refused as over the limit.
    pub unfunded: u64,
    /// Replayed, lowered or forged.
    pub bad: u64,
}

#[derive(Default, Serialize)]
pub struct Machine {
    pub processor: Option<String>,
    pub cores: usize,
    pub pinning: String,
    pub file_system: Option<String>,
    pub real_disk: Option<bool>,
    pub verifier: String,
    pub optimised: bool,
    /// By the host of a virtual machine, on average. Even half a core shows in the waits.
    pub stolen_cores: Option<f64>,
    /// Of a probe that syncs 4 KiB every few milliseconds, beside the replicas' files.
    pub sync_ms: Option<Percentiles>,
    pub generator_threads: usize,
    /// From a voucher's planned time until it was handed to its connection. Part of every wait.
    pub generator_late_ms: Option<Percentiles>,
}

#[derive(Serialize)]
pub struct Try {
    pub scale: f64,
    /// Whether it was the whole workload, or a probe.
    pub full: bool,
    pub held: bool,
    pub receipts_per_s: f64,
    pub wait_ms: Percentiles,
    pub cpu_us_per_receipt: Option<f64>,
    pub generator_late_ms: Option<Percentiles>,
}

#[derive(Serialize)]
pub struct SealReport {
    pub hub: HubId,
    pub epoch: Epoch,
    pub sealed_s: f64,
    /// From the seal until its root was ready, and until that was in a block.
    pub to_root_s: Option<f64>,
    pub to_ledger_s: Option<f64>,
    /// 1 if the root is in the first block made after it was ready.
    pub blocks: Option<usize>,
}

#[derive(Serialize)]
pub struct BlockReport {
    pub at_s: f64,
    pub transactions: u32,
    pub bytes: u64,
    /// Until the last hub had applied it, so that its deposits could be spent.
    pub to_hubs_s: Option<f64>,
}

impl Machine {
    pub fn new(cores: &Cores, folder: &Path, verifier: String) -> Self {
        let file_system = machine::file_system(folder);
        Self {
            processor: machine::processor(),
            cores: cores.count,
            pinning: cores.pinning.clone(),
            real_disk: file_system.as_deref().map(|kind| !machine::is_memory(kind)),
            file_system,
            verifier,
            optimised: !cfg!(debug_assertions),
            ..Self::default()
        }
    }

    fn with_noise(self, noise: Option<Noise>, harvest: &Harvest) -> Self {
        let measured = harvest.tally.measured.start..=harvest.tally.measured.end;
        Self {
            stolen_cores: noise.as_ref().and_then(|noise| noise.stolen_cores(measured)),
            sync_ms: noise.and_then(|noise| noise.syncs).map(|syncs| syncs.percentiles(0)),
            generator_threads: harvest.threads,
            generator_late_ms: Some(harvest.tally.lateness.percentiles(0)),
            ..self
        }
    }
}

impl Report {
    pub fn new(mut evidence: Evidence<'_>) -> Self {
        evidence.check_failovers();
        let (seals, faults) = (evidence.seal_reports(), evidence.fault_reports());
        let (blocks, shape) = (evidence.block_reports(), evidence.shape());
        let watcher_lag_s_max = evidence.watcher_lag_s_max();
        let (costs, seconds) = (evidence.costs(), evidence.series());
        let Evidence { workload, mut harvest, findings, meter, machine, noise, .. } = evidence;
        let sealing = evidence.seals.iter().map(|seals| seals.epochs.values().cloned().collect());
        let (sealing_wait_ms, sealing_receipts) =
            harvest.tally.sealing(&sealing.collect::<Vec<_>>());
        let (tally, total) = (&harvest.tally, harvest.tally.total());
        let StreamReport { receipts_per_s, unserved, wait_ms, .. } = stream(workload, &total);
        let streams = workload.streams.iter().enumerate();
        let streams =
            streams.map(|(at, it)| (it.name.clone(), stream(workload, &tally.of_stream(at))));
        let hubs = (0..workload.hubs).map(|hub| stream(workload, &tally.of_hub(hub.into())));
        let machine = machine.with_noise(noise, &harvest);
        let mut outages = faults.iter().flat_map(|fault| fault.outage_s);
        Self {
            name: workload.name.clone(),
            seed: evidence.seed,
            scale: evidence.scale,
            violations: findings.violations.into_list(),
            holds: false,
            shortfalls: Vec::new(),
            offered_per_s: total.due as f64 / workload.duration_s,
            receipts_per_s,
            unserved,
            wait_ms,
            median_p99_ms: median_p99(&seconds),
            streams: streams.collect(),
            hubs: hubs.collect(),
            sealing_wait_ms,
            sealing_receipts,
            leaves_max: findings.leaves_max,
            roots_recomputed: findings.roots_recomputed,
            seal_to_ledger_s_max: seals.iter().filter_map(|seal| seal.to_ledger_s).reduce(f64::max),
            root_blocks_max: seals.iter().filter_map(|seal| seal.blocks).max(),
            block_to_hubs_s_max: blocks.iter().filter_map(|block| block.to_hubs_s).reduce(f64::max),
            watcher_lag_s_max,
            outage_s_max: outages.try_fold(0.0, |most, outage| Some(outage?.max(most))),
            cpu_us_per_receipt: costs.cpu_us_per_receipt,
            operator_cpu_us_per_receipt: costs.operator_cpu_us_per_receipt,
            cpu_us_per_receipt_of: costs.tiers,
            replication_bytes_per_receipt: costs.replication_bytes_per_receipt,
            busiest_replica_bytes_per_receipt: costs.busiest_replica_bytes_per_receipt,
            rss_gib_max: costs.rss_gib_max,
            disk_bytes_per_receipt: costs.disk_bytes_per_receipt,
            final_claims_s: evidence.final_claims.map(|took| took.as_secs_f64()),
            receipted: harvest.receipted,
            paid: findings.paid,
            reconnections: harvest.reconnections,
            slow_downs: harvest.slow_downs,
            anchors: harvest.anchors,
            shape,
            machine,
            processes: meter.0,
            machines: BTreeMap::new(),
            duration_s: workload.duration_s,
            search: Vec::new(),
            faults,
            seals,
            blocks,
            seconds,
        }
        .judged(workload)
    }

    fn judged(self, workload: &Workload) -> Self {
        let figures = Figures {
            has_violations: !self.violations.is_empty(),
            unserved: self.unserved,
            median_p99_ms: self.median_p99_ms,
            p99_ms: self.wait_ms.p99,
            seals: &self.seals,
            hubs: workload.hubs.into(),
            epoch_s: workload.epoch_s,
            is_settled: self.final_claims_s.is_some(),
            duration_s: self.duration_s,
        };
        let shortfalls = figures.shortfalls();
        Self { holds: shortfalls.is_empty(), shortfalls, ..self }
    }

    /// Whether the rate held for as long as the run lasted, which may be too short to count.
    pub fn held(&self) -> bool {
        self.shortfalls.iter().all(|shortfall| *shortfall == Shortfall::TooShort)
    }

    pub fn as_try(&self, full: bool) -> Try {
        let Self { scale, receipts_per_s, wait_ms, cpu_us_per_receipt, .. } = *self;
        let (held, generator_late_ms) = (self.held(), self.machine.generator_late_ms);
        Try { scale, full, held, receipts_per_s, wait_ms, cpu_us_per_receipt, generator_late_ms }
    }
}

fn stream(workload: &Workload, tally: &StreamTally) -> StreamReport {
    let (&StreamTally { shed, unfunded, bad, .. }, unserved) = (tally, tally.unserved());
    let receipts_per_s = tally.receipts as f64 / workload.duration_s;
    let wait_ms = tally.waits.percentiles(unserved);
    StreamReport { receipts_per_s, unserved, wait_ms, shed, unfunded, bad }
}

impl Evidence<'_> {
    fn shape(&self) -> Shape {
        let total = self.harvest.tally.total();
        Shape {
            senders: self.harvest.senders,
            client_sockets: self.harvest.sockets,
            priced_share: total.priced as f64 / (total.due + total.unfunded).max(1) as f64,
            relays: self.relays,
            validators: self.validators,
            watchers: self.harvest.checks.watchers,
            round_trip_ms: self.round_trip_ms,
            commit: crate::COMMIT,
        }
    }

    fn since_warmup(&self, time: Micros) -> f64 {
        seconds(time - self.workload.measured().start)
    }

    fn made(&self, block: &Block) -> Micros {
        self.clock.of_unix_ms(block.header.unix_ms)
    }

    /// The blocks since the warm-up began.
    fn block_reports(&self) -> Vec<BlockReport> {
        let report = |block: &Block| {
            let next = Height(block.header.height.0 + 1);
            let applied =
                |last: Micros, hub: &Seals| Some(last.max(*hub.blocks.range(next..).next()?.1));
            let applied = self.seals.iter().try_fold(0, applied);
            BlockReport {
                at_s: self.since_warmup(self.made(block)),
                transactions: block.header.transactions,
                bytes: block.header.bytes,
                to_hubs_s: applied.map(|at| seconds(at - self.made(block))),
            }
        };
        self.blocks.iter().filter(|block| self.made(block) >= 0).map(report).collect()
    }

    /// When each root's block was made.
    fn posted(&self) -> BTreeMap<(HubId, Epoch), Micros> {
        let mut posted = BTreeMap::new();
        for block in self.blocks {
            for entry in &block.entries {
                if let Ok(Effect::RootPosted { hub, epoch }) = entry.outcome {
                    posted.entry((hub, epoch)).or_insert(self.made(block));
                }
            }
        }
        posted
    }

    fn watcher_lag_s_max(&self) -> Option<f64> {
        let posted = self.posted();
        let date = |root| Some(posted.get(&root)? + self.clock.zero_unix());
        self.harvest.checks.longest_lag(date).map(seconds)
    }

    /// The seals since the warm-up began.
    fn seal_reports(&self) -> Vec<SealReport> {
        let posted = self.posted();
        let made_by = |at: Micros| self.blocks.partition_point(|block| self.made(block) <= at);
        let mut reports = Vec::new();
        for (hub, seals) in (0..).map(HubId).zip(&self.seals) {
            let seals = seals.epochs.iter().filter(|(_, seal)| seal.start >= 0);
            reports.extend(seals.map(|(&epoch, seal)| {
                SealReport {
                    hub,
                    epoch,
                    sealed_s: self.since_warmup(seal.start),
                    to_root_s: (seal.end < Micros::MAX).then(|| seconds(seal.end - seal.start)),
                    to_ledger_s: posted.get(&(hub, epoch)).map(|at| seconds(at - seal.start)),
                    blocks: posted
                        .get(&(hub, epoch))
                        .and_then(|at| made_by(*at).checked_sub(made_by(seal.end))),
                }
            }));
        }
        reports
    }
}
