//! `meterline bench`: runs a workload against real processes, and checks every answer.
//!
//! ```text
//! workload -> plan -> load -> hubs -> load -> tally --------> report
//!               |                        '--> check (answers) --^
//!               '---> genesis -> ledger <-> settle -> check (audit)
//! ```
//!
//! `plan`, `traffic`, `tally` and `check` are pure. `run` takes one run through its stages
//! on this machine, and `apart` plays one part of a run that is spread over many.

mod alarm;
mod alias;
mod apart;
mod check;
mod display;
mod faults;
mod keys;
mod limit;
mod load;
mod machine;
mod noise;
mod observe;
mod plan;
mod report;
mod run;
mod seed;
mod settle;
mod shop;
mod sign;
mod sizing;
mod tally;
mod time;
mod traffic;
mod watchers;
mod workload;

use std::{
    fs::File,
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};

pub use crate::{
    apart::Part,
    faults::{faulty_host, lose_unsynced},
    shop::ShopApi,
};
use crate::{report::Report, run::Depth, seed::Seed, workload::Workload};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The workload file. workloads/README.md describes the format.
    pub file: PathBuf,
    /// Where keys and draws come from. Random unless given.
    #[arg(long)]
    pub seed: Option<u64>,
    /// Multiplies every rate.
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    pub scale: f64,
    /// Search, from --scale, for the highest scale at which the rate holds.
    #[arg(long)]
    pub find_limit: bool,
    /// Also write the report to this file, with a figure for every second.
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Where the nodes' temporary folder is made. It should be on a real disk.
    #[arg(long, value_name = "FOLDER")]
    pub data: Option<PathBuf>,
    /// Leave that folder behind, with the nodes' logs.
    #[arg(long)]
    pub keep: bool,
    /// How many threads generate the load. By default, one for each core that the hubs leave, and
    /// under a heavy load one more beside each replica.
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    /// How many processes generate the load. By default, as few as their sockets allow.
    #[arg(long, value_name = "N")]
    pub generators: Option<NonZeroUsize>,
    /// How many relays there are, which may be 0. By default, as many as the documents recommend.
    #[arg(long, value_name = "N")]
    pub relays: Option<usize>,
    /// For a shop: the program that runs its gateways and nodes, such as an earlier release.
    #[arg(long, value_name = "FILE")]
    pub program: Option<PathBuf>,
    /// For a shop: change a key of its file, such as sync_ms=1 or calls.rate=5000.
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
    /// For a shop: play only the loads with these names.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    pub only: Vec<String>,
}

/// Prints the report, and says whether every promise held. Starts runtimes of its own, so it
/// must not be called on one.
pub fn bench(options: &Options) -> Result<bool> {
    // Small enough to survive any JSON reader.
    let seed = Seed(options.seed.unwrap_or_else(|| rand::random::<u32>().into()));
    let json = || options.json.as_deref().map(create).transpose();
    if shop::is_shop(&options.file) {
        return shop::bench(options, seed, json()?);
    }
    let is_plain = options.program.is_none() && options.set.is_empty() && options.only.is_empty();
    ensure!(is_plain, "--program, --set and --only are for a workload with [shop]");
    let (workload, json) = (Workload::read(&options.file)?, json()?);
    let run = |workload: &Workload, scale, depth| run::run(options, workload, seed, scale, depth);
    let report = match options.find_limit {
        true => limit::find(&workload, options.scale, run)?,
        false => run(&workload, options.scale, Depth::Full)?,
    };
    publish(&report, json)
}

/// Called early: a path that cannot be written should fail before a run, and not after it.
fn create(path: &Path) -> Result<File> {
    File::create(path).with_context(|| format!("cannot write {}", path.display()))
}

fn publish(report: &Report, json: Option<File>) -> Result<bool> {
    if let Some(file) = json {
        serde_json::to_writer_pretty(std::io::BufWriter::new(file), report)?;
    }
    print!("{report}");
    Ok(report.violations.is_empty())
}

/// The commit that the program was built from, unless it was built outside a checkout.
const COMMIT: Option<&str> = option_env!("METERLINE_COMMIT");
