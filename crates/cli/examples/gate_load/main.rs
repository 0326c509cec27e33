//! Measures what a gate adds to paid streams or requests, and what they cost it. Linux only.
//!
//! ```sh
//! cargo build --release && cargo run --release --example gate_load -- --streams 1000
//! ```
//!
//! A real hub of three replicas, the API and the agents run on this machine too. The same load
//! goes to the API directly first, to show how much of each wait is the tool's own.

mod nginx;
mod requests;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/gate/world/mod.rs"]
mod world;

use std::{fs, time::Duration};

use clap::Parser;
use hdrhistogram::Histogram;
use meterline_gate::x402::Requirements;
use nginx::Nginx;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::{
    runtime::Builder,
    time::{Instant, sleep_until},
};
use world::{
    Shop,
    api::{CHAT, Prompt},
};

#[derive(Clone, Copy, Parser)]
struct Options {
    /// How many streams are open at once, each of another payer
    #[arg(long, default_value_t = 1000)]
    streams: u32,
    #[arg(long, default_value_t = 100)]
    tokens_per_s: u64,
    /// The length of each answer
    #[arg(long, default_value_t = 550)]
    tokens: u64,
    /// How many answers each payer asks for, one after another
    #[arg(long, default_value_t = 4)]
    answers: u32,
    #[arg(long, default_value_t = 20)]
    ask_ahead_tokens: u64,
    /// How many cores the gate may use
    #[arg(long, default_value_t = 1)]
    cores: usize,
    #[arg(long, default_value_t = 0)]
    first_core: usize,
    /// Send no running counts, as OpenAI does, so that streams are covered by time
    #[arg(long)]
    no_running_counts: bool,
    /// Leave out the run without the gate
    #[arg(long)]
    only_gate: bool,
    /// In place of a stream, each payer makes this many requests at a fixed price, one after another
    #[arg(long)]
    requests: Option<u32>,
    /// Also pass the load through nginx, unpaid, on the gate's cores
    #[arg(long)]
    nginx: bool,
    /// Keep the store in PostgreSQL. Its server runs on the other cores, and its time is not counted
    #[arg(long)]
    postgres: bool,
}

fn main() {
    let options = Options::parse();
    // Threads and processes inherit their cores, so nothing of ours runs on the gate's.
    let (mut ours, mut its) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    for core in (options.first_core..).take(options.cores) {
        ours.unset(core);
        its.set(core);
    }
    sched_setaffinity(None, &ours).unwrap();
    let runtime = Builder::new_multi_thread().worker_threads(8).enable_all().build().unwrap();
    runtime.block_on(measure(options, ours, its));
}

async fn measure(options: Options, ours: CpuSet, its: CpuSet) {
    let program = std::env::current_exe().unwrap().ancestors().nth(2).unwrap().join("meterline");
    let shop = Shop::start(program, 3, options.streams as usize).await;
    println!("{:<40}{:>9}{:>9}{:>9}{:>9}", "milliseconds", "count", "p50", "p99", "max");
    if !options.only_gate {
        run(&shop, "direct", &shop.api.url, &shop.terms(0), options).await;
    }
    if options.nginx {
        sched_setaffinity(None, &its).unwrap();
        let nginx = Nginx::before(&shop.api.url);
        sched_setaffinity(None, &ours).unwrap();
        let terms = shop.terms(0);
        let load = run(&shop, "nginx", &nginx.url, &terms, options);
        print_cost("nginx", nginx.process.id(), options, load).await;
    }
    let mut settings = format!("ask_ahead_tokens = {}", options.ask_ahead_tokens);
    if options.postgres {
        settings += &format!("\nstore = '{}'", shop.database());
    }

    // The gate inherits this thread's cores, and starts a worker for each.
    sched_setaffinity(None, &its).unwrap();
    let server = if options.no_running_counts { "openai" } else { "vllm" };
    let speed = format!("tokens_per_s = {}", options.tokens_per_s);
    let gate = shop.gate_for(server, &speed, "gate", &settings);
    sched_setaffinity(None, &ours).unwrap();
    let terms = shop.model_terms(&gate).await;
    let load = run(&shop, "gate", &gate.url, &terms, options);
    print_cost("gate", gate.process.id(), options, load).await;
}

/// Prints what `load` costs the process `pid`.
async fn print_cost(name: &str, pid: u32, options: Options, load: impl Future<Output = ()>) {
    let before = cpu(pid);
    load.await;
    let after = cpu(pid);
    let (unit, each) = match options.requests {
        Some(requests) => ("request", requests.into()),
        None => ("token", u64::from(options.answers) * options.tokens),
    };
    let count = (u64::from(options.streams) * each) as f64;
    let [own, kernel] = [0, 1].map(|it| (after[it] - before[it]).as_micros() as f64 / count);
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim();
    println!("{name}: a {unit} took {own:.1} us, and {kernel:.1} us in the kernel; {peak} at most");
}

/// Only the load that goes to the gate is paid for.
async fn run(shop: &Shop, name: &str, origin: &str, terms: &Requirements, options: Options) {
    match options.requests {
        Some(requests) => requests::run(shop, name, origin, options.streams, requests).await,
        None => stream(shop, name, origin, terms, options).await,
    }
}

/// Answers start on a fixed schedule, and a wait counts from the planned start.
async fn stream(shop: &Shop, name: &str, origin: &str, terms: &Requirements, options: Options) {
    let Options { streams, tokens, answers, .. } = options;
    let gap_us = 1_000_000 / options.tokens_per_s;
    let prompt = Prompt { stream: true, tokens, gap_us, ..Prompt::default() };
    let (began, length) = (Instant::now(), Duration::from_micros(gap_us * tokens));
    let paying = name == "gate";
    let mut tasks = Vec::new();
    for payer in 0..streams {
        let agent = shop.agent(payer as usize);
        for answer in 0..answers {
            let (agent, terms, origin) = (agent.clone(), terms.clone(), origin.to_string());
            let planned = began + length * answer + length * payer / streams;
            tasks.push(tokio::spawn(async move {
                sleep_until(planned).await;
                let mut reader = if paying {
                    agent.chat(&origin, &terms, prompt).await
                } else {
                    let line = format!("POST {origin}{CHAT}");
                    agent.reader(&origin, &terms, agent.call(&line, None, &prompt.body()).await)
                };
                reader.read_to(1).await;
                let first = planned.elapsed();
                reader.read_to(tokens as usize).await;
                if paying {
                    assert_eq!(reader.end().await.1, "[DONE]");
                }
                (answer, first, reader.delays)
            }));
        }
    }
    let mut waits = [(); 4].map(|()| Histogram::<u64>::new(3).unwrap());
    for done in futures_util::future::join_all(tasks).await {
        let (answer, first, delays) = done.unwrap();
        let mut note = |row: usize, wait: &Duration| waits[row] += wait.as_micros() as u64;
        note(usize::from(answer > 0), &first);
        delays.iter().step_by(100).skip(1).for_each(|delay| note(2, delay));
        delays.iter().for_each(|delay| note(3, delay));
    }
    let rows = ["first token, new payer", "first token", "each later unit's first", "any token"];
    for (row, waits) in rows.iter().zip(waits) {
        print_row(&format!("{name}: {row}"), &waits);
    }
}

fn print_row(name: &str, waits: &Histogram<u64>) {
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|at| waits.value_at_quantile(at) as f64 / 1e3);
    println!("{name:<40}{:>9}{p50:>9.2}{p99:>9.2}{max:>9.2}", waits.len());
}

/// User and system time so far, which Linux gives in hundredths of a second.
fn cpu(pid: u32) -> [Duration; 2] {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let ticks = |field| stat.split(' ').nth(field).unwrap().parse::<u64>().unwrap();
    [13, 14].map(|field| Duration::from_millis(10 * ticks(field)))
}
