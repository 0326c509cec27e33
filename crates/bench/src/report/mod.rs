//! What a run found. Its keys are described in `workloads/README.md`.

mod faults;
mod text;

use std::{collections::BTreeMap, path::Path, time::Duration};

use meterline_protocol::{
    Amount, Epoch, Height, HubId,
    ledger::{Block, Effect},
};
use serde::Serialize;

pub use self::faults::{FaultReport, Struck};
use crate::{
    check::{Findings, Violation},
    load::Harvest,
    machine::{self, Cores, Meter, Usage},
    observe::Seals,
    tally::{Percentiles, StreamTally, Tally},
    time::{Clock, Micros, SECOND, seconds},
    workload::Workload,
};

/// The p99 that `--find-limit` keeps to.
const LIMIT_MS: f64 = 20.0;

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
    pub shape: Shape,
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
    pub offered_per_s: f64,
    pub receipts_per_s: f64,
    pub unserved: u64,
    pub wait_ms: Percentiles,
    pub streams: BTreeMap<String, StreamReport>,
    pub sealing_wait_ms: Percentiles,
    pub sealing_receipts: u64,
    pub leaves_max: u64,
    pub roots_recomputed: u64,
    pub seal_to_ledger_s_max: Option<f64>,
    pub root_blocks_max: Option<usize>,
    pub block_to_hubs_s_max: Option<f64>,
    pub outage_s_max: Option<f64>,
    pub cpu_us_per_receipt: Option<f64>,
    pub rss_gib_max: Option<f64>,
    pub final_claims_s: Option<f64>,
    pub receipted: Amount,
    pub paid: Amount,
    pub reconnections: u64,
    pub slow_downs: u64,
    pub shape: Shape,
    pub machine: Machine,
    pub processes: BTreeMap<String, Usage>,
    /// On separate machines: each hub's own figures, and what each part of the run was on.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub hubs: Vec<StreamReport>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub machines: BTreeMap<String, String>,
    pub duration_s: f64,
    /// Every run that `--find-limit` made. The last is this one.
    pub search: Vec<Try>,
    pub faults: Vec<FaultReport>,
    pub seals: Vec<SealReport>,
    pub blocks: Vec<BlockReport>,
    pub seconds: Vec<SecondReport>,
}

/// What really ran.
#[derive(Clone, Copy, Serialize)]
pub struct Shape {
    pub validators: usize,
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

#[derive(Serialize)]
pub struct SecondReport {
    pub at_s: f64,
    pub receipts: u64,
    /// Of the vouchers planned in this second.
    pub unserved: u64,
    pub wait_ms: Percentiles,
    /// A host takes cores in spells of a few seconds, which the whole run's average hides.
    pub stolen_cores: Option<f64>,
}

impl Machine {
    pub fn new(cores: &Cores, generator_threads: usize, folder: &Path, verifier: String) -> Self {
        let file_system = machine::file_system(folder);
        Self {
            processor: machine::processor(),
            cores: cores.count,
            pinning: cores.pinning.clone(),
            real_disk: file_system.as_deref().map(|kind| !machine::is_memory(kind)),
            file_system,
            verifier,
            optimised: !cfg!(debug_assertions),
            stolen_cores: None,
            generator_threads,
            generator_late_ms: None,
        }
    }
}

impl Report {
    pub fn new(mut evidence: Evidence<'_>) -> Self {
        evidence.check_failovers();
        let (seals, faults) = (evidence.seal_reports(), evidence.fault_reports());
        let blocks = evidence.block_reports();
        let Evidence { workload, mut harvest, findings, meter, machine, .. } = evidence;
        let sealing = evidence.seals.iter().map(|seals| seals.epochs.values().cloned().collect());
        let (sealing_wait_ms, sealing_receipts) =
            harvest.tally.sealing(&sealing.collect::<Vec<_>>());
        let (tally, total) = (&harvest.tally, harvest.tally.total());
        let StreamReport { receipts_per_s, unserved, wait_ms, .. } = stream(workload, &total);
        let streams = workload.streams.iter().zip(&tally.streams);
        let hubs =
            || meter.0.iter().filter(|(name, _)| name.starts_with("hub")).map(|(_, used)| used);
        let cpu_s =
            hubs().map(|used| used.cpu_s).reduce(|a, b| a + b).filter(|_| total.receipts > 0);
        let mut outages = faults.iter().flat_map(|fault| fault.outage_s);
        Self {
            name: workload.name.clone(),
            seed: evidence.seed,
            scale: evidence.scale,
            violations: findings.violations.into_list(),
            offered_per_s: total.due as f64 / workload.duration_s,
            receipts_per_s,
            unserved,
            wait_ms,
            streams: streams.map(|(s, tally)| (s.name.clone(), stream(workload, tally))).collect(),
            sealing_wait_ms,
            sealing_receipts,
            leaves_max: findings.leaves_max,
            roots_recomputed: findings.roots_recomputed,
            seal_to_ledger_s_max: seals.iter().filter_map(|seal| seal.to_ledger_s).reduce(f64::max),
            root_blocks_max: seals.iter().filter_map(|seal| seal.blocks).max(),
            block_to_hubs_s_max: blocks.iter().filter_map(|block| block.to_hubs_s).reduce(f64::max),
            outage_s_max: outages.try_fold(0.0, |most, outage| Some(outage?.max(most))),
            cpu_us_per_receipt: cpu_s.map(|cpu_s| cpu_s * 1e6 / total.receipts as f64),
            rss_gib_max: hubs().map(|used| used.rss_gib).reduce(f64::max),
            final_claims_s: evidence.final_claims.map(|took| took.as_secs_f64()),
            receipted: harvest.receipted,
            paid: findings.paid,
            reconnections: harvest.reconnections,
            slow_downs: harvest.slow_downs,
            shape: evidence.shape,
            machine: Machine { generator_late_ms: Some(tally.lateness.percentiles(0)), ..machine },
            processes: meter.0,
            hubs: Vec::new(),
            machines: BTreeMap::new(),
            duration_s: workload.duration_s,
            search: Vec::new(),
            faults,
            seals,
            blocks,
            seconds: series(workload, tally),
        }
    }

    /// Whether p99 is within the limit.
    pub fn holds(&self) -> bool {
        self.wait_ms.p99.is_some_and(|p99| p99 <= LIMIT_MS)
    }

    pub fn as_try(&self, full: bool) -> Try {
        let Self { scale, receipts_per_s, wait_ms, cpu_us_per_receipt, .. } = *self;
        let (held, generator_late_ms) = (self.holds(), self.machine.generator_late_ms);
        Try { scale, full, held, receipts_per_s, wait_ms, cpu_us_per_receipt, generator_late_ms }
    }
}

pub fn stream(workload: &Workload, tally: &StreamTally) -> StreamReport {
    let (&StreamTally { shed, unfunded, bad, .. }, unserved) = (tally, tally.unserved());
    let receipts_per_s = tally.receipts as f64 / workload.duration_s;
    let wait_ms = tally.waits.percentiles(unserved);
    StreamReport { receipts_per_s, unserved, wait_ms, shed, unfunded, bad }
}

fn series(workload: &Workload, tally: &Tally) -> Vec<SecondReport> {
    let starts = (0..workload.measured().end).step_by(SECOND as usize);
    let seconds = starts.zip(&tally.seconds).map(|(start, second)| {
        let unserved = second.due - second.waits.count();
        let (at_s, wait_ms) =
            (seconds(start) - workload.warmup_s, second.waits.percentiles(unserved));
        SecondReport { at_s, receipts: second.receipts, unserved, wait_ms, stolen_cores: None }
    });
    seconds.collect()
}

impl Evidence<'_> {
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

    /// The seals since the warm-up began.
    fn seal_reports(&self) -> Vec<SealReport> {
        let mut posted = BTreeMap::new();
        for block in self.blocks {
            for entry in &block.entries {
                if let Ok(Effect::RootPosted { hub, epoch }) = entry.outcome {
                    posted.entry((hub, epoch)).or_insert(self.made(block));
                }
            }
        }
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
