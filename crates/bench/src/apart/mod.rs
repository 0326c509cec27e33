//! A run that is spread over machines. `docs/operations.md` shows one from start to end.
//!
//! Its parts never talk to each other. All that they must agree on follows from the workload, the
//! fleet file, the seed and the date of the start. Each is a command that leaves a file, and
//! [`merge`] holds those files against each other just as a run on one machine does its threads.

mod merge;
mod notes;
mod play;

use std::{
    num::NonZeroUsize,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use meterline_cluster::{Founding, NodeId, Plan};
use meterline_protocol::{Hash, HubId, SecretKey, encode};
use rayon::prelude::*;

use crate::{
    keys::Keys,
    plan::{HubPlan, Payer},
    run::launch,
    seed::Seed,
    workload::Workload,
};

#[derive(Debug, clap::Subcommand)]
pub enum Part {
    /// Write some nodes' folders, with the workload's payers and providers in the genesis
    LayOut {
        #[command(flatten)]
        script: Script,
        /// Like ledger-2, validator-3 or hub0-1. May be repeated
        #[arg(long, required = true)]
        node: Vec<NodeId>,
        /// Where their folders go
        #[arg(long, value_name = "FOLDER")]
        into: PathBuf,
    },
    /// Send one hub's load, or a share of it, and check its answers
    Generate {
        #[command(flatten)]
        cue: Cue,
        #[command(flatten)]
        share: Share,
        /// By default, one for each core but one
        #[arg(long)]
        threads: Option<NonZeroUsize>,
    },
    /// Claim and withdraw at all hubs, and record the ledger. Once for a run
    Settle {
        #[command(flatten)]
        cue: Cue,
    },
    /// Note what a node on this machine uses. Optional
    Watch {
        #[command(flatten)]
        cue: Cue,
        #[arg(long)]
        node: NodeId,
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
    #[arg(long)]
    hub: u16,
    /// Which of that hub's generators this is, from 0
    #[arg(long, default_value_t = 0)]
    share: u16,
    /// How many generators that hub has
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
                runtime.block_on(World::new(script.read()?)?.founding.write(&into, &node))
            }
            Self::Generate { cue, share, threads } => {
                runtime.block_on(play::generate(&cue, share, threads))
            }
            Self::Settle { cue } => runtime.block_on(play::settle(&cue)),
            Self::Watch { cue, node, pid_file } => {
                runtime.block_on(play::watch(&cue, node, &pid_file))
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
        let texts = (read_text(&self.workload)?, read_text(&self.fleet)?);
        let digest = Hash::of(&[&encode(&(texts, self.seed, self.scale.to_bits()))]);
        Ok(Setting { workload, plan, seed: Seed(self.seed), scale: self.scale, digest })
    }
}

impl Setting {
    /// By hub.
    fn payers(&self) -> Vec<Arc<[Payer]>> {
        let of_hub = |hub| HubPlan::new(&self.workload, self.seed, HubId(hub)).payers.into();
        (0..self.workload.hubs).into_par_iter().map(of_hub).collect()
    }
}

/// The whole fleet, as every machine works it out for itself.
struct World {
    setting: Setting,
    keys: Keys,
    payers: Vec<Arc<[Payer]>>,
    founding: Founding,
}

impl World {
    fn new(setting: Setting) -> Result<Self> {
        let Setting { workload, plan, seed, .. } = &setting;
        let (keys, payers) = (Keys::new(workload, *seed), setting.payers());
        let plan = launch::populate(plan.clone(), workload, &keys, &payers);
        let founding = plan.with_keys(|name| SecretKey::from_seed(seed.bytes(name, &[])))?;
        Ok(Self { setting, keys, payers, founding })
    }
}

fn read_text(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
