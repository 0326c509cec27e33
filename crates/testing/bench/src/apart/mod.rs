//! A run that is spread over machines. `docs/operations.md` shows one from start to end.
//!
//! Its parts never talk to each other. All that they must agree on follows from the workload, the
//! fleet file, the seed and the date of the start. Each is a command that leaves a file, and
//! [`merge`] holds those files against each other just as a run on one machine does its generators.

mod merge;
mod notes;
mod play;

use std::{
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use meterline_cluster::{Founding, NodeId, Plan};
use meterline_protocol::{Hash, SecretKey, encode};

use crate::{load, plan::Scene, run::launch, seed::Seed, workload::Workload};

#[derive(Debug, clap::Subcommand)]
pub enum Part {
    /// Write some nodes' folders, with the workload's payers and providers in the genesis
    LayOut {
        #[command(flatten)]
        script: Script,
        /// Like ledger-2, validator-3, relay-0 or hub0-1. May be repeated
        #[arg(long, required = true)]
        node: Vec<NodeId>,
        /// Where their folders go
        #[arg(long, value_name = "FOLDER")]
        into: PathBuf,
    },
    /// Play a share of the senders, to all hubs, and check their answers
    Generate {
        #[command(flatten)]
        cue: Cue,
        #[command(flatten)]
        share: Share,
        /// By default, one for each core but one
        #[arg(long)]
        threads: Option<NonZeroUsize>,
    },
    /// As `generate`, in a process that `meterline bench` has started and talks to
    #[command(hide = true)]
    GenerateForParent,
    /// Claim and withdraw at all hubs, and record the ledger. Once for a run
    Settle {
        #[command(flatten)]
        cue: Cue,
    },
    /// Note what a node and its machine use. Optional
    Watch {
        #[command(flatten)]
        cue: Cue,
        #[arg(long)]
        node: NodeId,
        /// The folder that `lay-out` wrote for it
        #[arg(long, value_name = "FOLDER")]
        folder: PathBuf,
        /// A file that holds the id of its process, and is rewritten if it is restarted
        #[arg(long, value_name = "FILE")]
        pid_file: PathBuf,
    },
    /// Recompute every root from the parts' files, and report
    Merge {
        #[command(flatten)]
        script: Script,
        /// The files that the other parts wrote
        #[arg(long, required = true, num_args = 1.., value_name = "FILE")]
        parts: Vec<PathBuf>,
        /// The faults that were dealt during the run, with their dates
        #[arg(long, value_name = "FILE")]
        faults: Option<PathBuf>,
        /// Also write the report to this file
        #[arg(long, value_name = "FILE")]
        json: Option<PathBuf>,
    },
}

/// What is the same for all parts.
#[derive(Debug, clap::Args)]
pub struct Script {
    /// The workload file
    workload: PathBuf,
    /// The fleet file, of which the first hubs are used
    #[arg(long, value_name = "FILE")]
    fleet: PathBuf,
    /// Every key comes from it, the nodes' too: such a fleet is for benchmarks alone
    #[arg(long)]
    seed: u64,
    /// Multiplies every rate
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    scale: f64,
}

#[derive(Debug, clap::Args)]
pub struct Cue {
    #[command(flatten)]
    script: Script,
    /// When the warm-up begins, in Unix seconds. Leave time to connect and make resident pairs
    #[arg(long, value_name = "DATE")]
    start: u32,
    /// Where this part's findings go
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::Args)]
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Share {
    /// Which generator this is, from 0
    #[arg(long, default_value_t = 0)]
    share: u16,
    /// How many generators the run has
    #[arg(long, default_value_t = 1)]
    of: u16,
}

impl Part {
    /// Says whether every promise held, as far as this part can tell. Starts runtimes of its own,
    /// so it must not be called on one.
    pub fn play(self) -> Result<bool> {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.thread_name("settle").enable_all().build()?;
        let played = match self {
            Self::LayOut { script, node, into } => {
                let setting = script.read()?;
                let founding =
                    setting.founding(&Scene::new(setting.workload.clone(), setting.seed))?;
                runtime.block_on(founding.write(&into, &node))
            }
            Self::Generate { cue, share, threads } => {
                runtime.block_on(play::generate(&cue, share, threads))
            }
            Self::GenerateForParent => runtime.block_on(load::play_for_parent()),
            Self::Settle { cue } => runtime.block_on(play::settle(&cue)),
            Self::Watch { cue, node, folder, pid_file } => {
                runtime.block_on(play::watch(&cue, node, &folder, &pid_file))
            }
            Self::Merge { script, parts, faults, json } => {
                let json = json.as_deref().map(crate::create).transpose()?;
                let report = merge::merge(&script.read()?, &parts, faults.as_deref())?;
                return crate::publish(&report, json);
            }
        };
        played.map(|()| true)
    }
}

/// A script, read.
struct Setting {
    /// Already scaled.
    workload: Workload,
    plan: Plan,
    seed: Seed,
    scale: f64,
    /// Of all the above, so that parts of different runs are never merged.
    digest: Hash,
}

impl Script {
    fn read(&self) -> Result<Setting> {
        let workload = Workload::read(&self.workload)?.scaled(self.scale)?;
        let (mut plan, hubs) = (Plan::read(&self.fleet)?, usize::from(workload.hubs));
        ensure!(plan.hubs.len() >= hubs, "the workload needs a fleet of {hubs} hubs");
        plan.hubs.truncate(hubs);
        ensure!(
            plan.hubs.iter().all(|hub| hub.replicas.len() == usize::from(workload.replicas)),
            "the workload needs hubs of {} replicas",
            workload.replicas
        );
        // The checker must know when a top-up has reached its hub, and only the settler does.
        ensure!(
            workload.streams.iter().all(|stream| stream.top_up_s.is_none()),
            "top_up_s works only on one machine: take it out, or use `meterline bench`"
        );
        ensure!(
            workload.round_trip_ms == 0.0,
            "round_trip_ms works only on one machine: take it out, and set the machines apart"
        );
        let texts = (read_text(&self.workload)?, read_text(&self.fleet)?);
        let digest = Hash::of(&[&encode(&(texts, self.seed, self.scale.to_bits()))]);
        Ok(Setting { workload, plan, seed: Seed(self.seed), scale: self.scale, digest })
    }
}

impl Setting {
    /// The whole fleet, as every machine works it out for itself.
    fn founding(&self, scene: &Scene) -> Result<Founding> {
        let plan = launch::populate(self.plan.clone(), scene);
        plan.with_keys(|name| SecretKey::from_seed(self.seed.bytes(name, &[])))
    }
}

fn read_text(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
