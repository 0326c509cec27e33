//! Measures what many providers' watchers cost the ledger and the validators. Linux only.
//!
//! ```sh
//! cargo build --release && cargo run --release --example watchers_load -- --providers 500 --hubs 40
//! ```
//!
//! Each provider is a real [`Keeper`] with its watcher, its own store in `TMPDIR`, and its own
//! connections to the ledger and the validators. It is paid twice an epoch at every hub, so it must
//! check every root. Only the vouchers share connections, since hubs are not what is measured.

use std::{
    fs,
    io::{BufRead, BufReader, Write, stdin},
    path::PathBuf,
    process::{Command, Stdio},
    time::Duration,
};

use clap::Parser;
use futures_util::future::join_all;
use meterline_client::{Client, Network, Outcome, Provider};
use meterline_cluster::{Fleet, Group, Launch, Plan};
use meterline_keeper::{Keeper, Location, Policy, store::Purpose};
use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId, ProviderId, SecretKey, Voucher,
    ledger::{GenesisAccount, GenesisProvider},
};
use tokio::{
    runtime::Builder,
    task::spawn_blocking,
    time::{Instant, sleep, sleep_until},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A watcher holds about a dozen descriptors, so this many fit in one process.
const PER_PROCESS: u32 = 1000;
const EPOCH: Duration = Duration::from_secs(10);
/// The seed of the key that pays everyone.
const PAYER: u32 = u32::MAX;

#[derive(Clone, Parser)]
struct Options {
    #[arg(long, default_value_t = 4000)]
    providers: u32,
    #[arg(long, default_value_t = 1)]
    hubs: u16,
    #[arg(long, default_value_t = 5)]
    epochs: u32,
    /// The fleet's folder, in a process that runs the providers from `first`
    #[arg(long, hide = true)]
    folder: Option<PathBuf>,
    #[arg(long, hide = true, default_value_t = 0)]
    first: u32,
}

fn key(seed: u32) -> SecretKey {
    SecretKey::from_seed(std::array::from_fn(|place| seed.to_le_bytes()[place % 4]))
}

fn main() {
    let options = Options::parse();
    let mut runtime = Builder::new_multi_thread();
    let runtime = runtime.worker_threads(2).max_blocking_threads(2).enable_all().build().unwrap();
    match options.folder.clone() {
        Some(folder) => runtime.block_on(run_providers(options, folder)),
        None => runtime.block_on(measure(options)),
    }
}

async fn measure(options: Options) {
    let folder = tempfile::tempdir().unwrap();
    let fleet = start_fleet(&options, folder.path().into()).await;
    let start = |first: u32| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(std::env::args().skip(1)).arg("--folder").arg(folder.path());
        command.args(["--first", &first.to_string()]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        (BufReader::new(child.stdout.take().unwrap()).lines(), child)
    };
    let began = Instant::now();
    let mut parts = Vec::from_iter((0..options.providers).step_by(PER_PROCESS as usize).map(start));
    for (lines, _) in &mut parts {
        lines.next().unwrap().unwrap();
    }
    println!("{} stores were opened and named in {:.1?}", options.providers, began.elapsed());
    for (_, child) in &mut parts {
        writeln!(child.stdin.as_ref().unwrap()).unwrap();
    }

    // The first two epochs are left out, since connections are made and counts begin in them.
    sleep(2 * EPOCH).await;
    let groups = [("ledger replica", Group::Ledger), ("validator", Group::Validators)];
    let before = groups.map(|(_, group)| cpu_seconds(&fleet, group));
    let length = (options.epochs - 2) * EPOCH;
    sleep(length).await;
    for ((name, group), before) in groups.into_iter().zip(before) {
        let used = cpu_seconds(&fleet, group).into_iter().zip(before).map(|(now, then)| now - then);
        let busiest = used.fold(0.0, f64::max) / length.as_secs_f64();
        println!("the busiest {name} used {busiest:.2} cores");
    }
    let mut waits_ms = Vec::new();
    for (lines, mut child) in parts {
        waits_ms.extend(lines.map(|line| line.unwrap().parse::<u64>().unwrap()));
        assert!(child.wait().unwrap().success());
    }
    waits_ms.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|part| waits_ms[(waits_ms.len() - 1) * part / 100]);
    println!("{} watchers found their last payments in a root after", waits_ms.len());
    println!("p50 {p50}, p99 {p99}, max {max} ms, of which an epoch can take {EPOCH:?}");
    fleet.crashed().unwrap();
}

async fn start_fleet(options: &Options, folder: PathBuf) -> Fleet {
    let mut plan = Plan::local(options.hubs, 1).unwrap();
    plan.epoch_ms = EPOCH.as_millis() as u64;
    plan.hub_tuning = toml::toml! {
        [tuning]
        intake_threads = 1
        checker_threads = 1
    };
    let keys = Vec::from_iter((0..options.providers).map(|seed| key(seed).public()));
    plan.providers = keys.iter().map(|&key| GenesisProvider { key, payee: key }).collect();
    plan.balances = keys.iter().map(|&key| (key, Amount(1_000_000))).collect();
    let owner = key(PAYER).public();
    for hub in &mut plan.hubs {
        let pairs = options.providers;
        hub.accounts =
            vec![GenesisAccount { owner, signer: owner, deposit: Amount(1 << 40), pairs }];
    }
    let program = std::env::current_exe().unwrap().ancestors().nth(2).unwrap().join("meterline");
    Fleet::start(plan.write(&folder).await.unwrap(), Launch::new(program)).await.unwrap()
}

/// The CPU time that each of the group's processes has used so far.
fn cpu_seconds(fleet: &Fleet, group: Group) -> Vec<f64> {
    let of_process = |pid: u32| {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
        let ticks = stat.rsplit(") ").next().unwrap().split(' ').skip(11).take(2);
        let ticks: f64 = ticks.map(|field| field.parse::<f64>().unwrap()).sum();
        ticks / rustix::param::clock_ticks_per_second() as f64
    };
    fleet.members(group).map(|node| of_process(node.pid().unwrap())).collect()
}

/// Prints a line when all its stores are named, and starts when it has read one.
async fn run_providers(options: Options, folder: PathBuf) {
    let network = Network::read(folder.join("network.toml")).unwrap();
    let ids = options.first..options.providers.min(options.first + PER_PROCESS);
    let open = async |id: u32| {
        let provider = Provider::new(&Client::connect(&network), ProviderId(id), key(id));
        let file = folder.join(format!("{id}.receipts"));
        Keeper::open_to_sell(provider, &Location::File(file), Policy::default()).await
    };
    let keepers = join_all(ids.clone().map(open)).await;
    println!();
    spawn_blocking(|| stdin().lines().next()).await.unwrap();

    let sender = Provider::new(&Client::connect(&network), ProviderId(ids.start), key(ids.start));
    let start = |(id, keeper): (u32, Result<Keeper, _>)| {
        let sender = sender.sibling(ProviderId(id), key(id));
        tokio::spawn(run_provider(keeper.unwrap(), sender, options.clone()))
    };
    for done in join_all(ids.zip(keepers).map(start)).await {
        println!("{}", done.unwrap().as_millis());
    }
}

/// Returns how long after its last payment the watcher had found all its payments in roots.
async fn run_provider(keeper: Keeper, sender: Provider, options: Options) -> Duration {
    let began = Instant::now() + (EPOCH / 2).mul_f64(rand::random());
    sleep_until(began).await;
    let watcher = keeper.clone();
    tokio::spawn(async move { panic!("{}", watcher.watch().await) });
    let ledger = sender.client().ledger().id();
    let payer = key(PAYER);
    for step in 0..2 * options.epochs {
        sleep_until(began + step * EPOCH / 2).await;
        let pay = async |hub| {
            let account = AccountId { hub: HubId(hub), index: AccountIndex(0) };
            let voucher =
                Voucher::sign(&payer, ledger, account, sender.id(), Amount((step + 1).into()));
            let outcome = sender.accept(voucher, Some(Amount(1))).await;
            let Outcome::Paid(receipt) = outcome else { panic!("{outcome:?}") };
            keeper.keep(voucher, &receipt, Purpose::Work).await.unwrap();
        };
        join_all((0..options.hubs).map(pay)).await;
    }
    let paid = Instant::now();
    while keeper.exposure().iter().any(|hub| hub.amount > Amount::ZERO) {
        sleep(Duration::from_millis(500)).await;
    }
    paid.elapsed()
}
