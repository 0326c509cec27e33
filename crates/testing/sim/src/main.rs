//! Runs many seeds, each in a process of its own so that a panic spoils only one, or replays one.

mod watchdog;

use std::{
    collections::BTreeMap,
    io::stderr,
    process::{Command, ExitCode},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
};

use clap::{Parser, Subcommand, ValueEnum};
use meterline_sim::{RareBranches, Report, Story, simulate};
use parking_lot::Mutex;
use tracing_subscriber::{EnvFilter, prelude::*};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SLOWEST_LISTED: usize = 5;

/// Simulates whole fleets under faults, and checks every promise.
#[derive(Parser)]
struct Arguments {
    /// What the runs are about.
    #[arg(long, global = true, value_enum, default_value_t = Story::Faults)]
    story: Story,
    #[command(subcommand)]
    task: Task,
}

#[derive(Subcommand)]
enum Task {
    /// Runs many seeds, and lists those that fail.
    Run {
        #[arg(default_value_t = 200)]
        seeds: u64,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
    },
    /// Runs one seed and prints its report. Set RUST_LOG=info to follow it.
    Replay { seed: u64 },
}

fn main() -> ExitCode {
    meterline_host::abort_on_panic();
    let Arguments { story, task } = Arguments::parse();
    let passed = match task {
        Task::Run { seeds, from } => run(story, from, seeds),
        Task::Replay { seed } => replay(story, seed),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(story: Story, seed: u64) -> bool {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off"));
    let log = tracing_subscriber::fmt::layer().without_time().with_writer(stderr);
    let rare = RareBranches::default();
    tracing_subscriber::registry().with(log.with_filter(filter)).with(rare.layer()).init();
    thread::spawn(watchdog::abort_if_hung);
    let mut report = simulate(story, seed);
    report.counts.extend(rare.counts());
    println!("{}", serde_json::to_string(&report).expect("a report is plain data"));
    report.violation.is_none()
}

fn run(story: Story, from: u64, seeds: u64) -> bool {
    let (started, failed) = (AtomicU64::new(0), AtomicU64::new(0));
    let totals = Mutex::new(BTreeMap::<String, u64>::new());
    let latencies = Mutex::new(Vec::new());
    let work = || {
        while let Ok(n) = started.fetch_update(Relaxed, Relaxed, |n| (n < seeds).then_some(n + 1)) {
            let report = apart(story, from + n);
            if let Some(violation) = report.violation {
                println!("seed {}: {violation}", from + n);
                failed.fetch_add(1, Relaxed);
            }
            latencies.lock().push((report.longest_latency_ms, from + n));
            let mut totals = totals.lock();
            report.counts.into_iter().for_each(|(kind, n)| *totals.entry(kind).or_default() += n);
        }
    };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| (0..cores).for_each(|_| drop(scope.spawn(work))));
    print_slowest(latencies.into_inner());
    println!("{} of {} seeds failed", failed.load(Relaxed), started.into_inner());
    println!("{}", serde_json::to_string(&totals.into_inner()).expect("counts are plain data"));
    failed.into_inner() == 0
}

/// Shows how close the seeds came to the promised 10 s. Each comes with its longest latency.
fn print_slowest(mut latencies: Vec<(u64, u64)>) {
    latencies.sort_unstable();
    let mut seeds_by_second = BTreeMap::<u64, u64>::new();
    for (ms, _) in &latencies {
        *seeds_by_second.entry(ms / 1000).or_default() += 1;
    }
    println!("seeds by their longest latency, in whole seconds: {seeds_by_second:?}");
    for (ms, seed) in latencies.iter().rev().take(SLOWEST_LISTED) {
        println!("among the slowest: {seed} took {ms} ms");
    }
}

fn apart(story: Story, seed: u64) -> Report {
    let mut replay = Command::new(std::env::current_exe().expect("this program has a path"));
    replay.args(["replay", &seed.to_string()]).env_remove("RUST_LOG").env_remove("RUST_BACKTRACE");
    replay.args(["--story", story.to_possible_value().expect("no story is hidden").get_name()]);
    let output = replay.output().expect("cannot start this program again");
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| {
        let last_words = String::from_utf8_lossy(&output.stderr).trim().replace('\n', " ");
        Report { violation: Some(format!("crash: {last_words}")), ..Report::default() }
    })
}
