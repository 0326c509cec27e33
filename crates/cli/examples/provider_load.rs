//! Measures how many priced payments a second one provider checks and keeps durably. Linux only.
//!
//! ```sh
//! cargo build --release && cargo run --release --example provider_load -- DIRECTORY
//! ```
//!
//! The provider is one [`Keeper`] with its watcher, on cores of its own, and its store is in
//! `DIRECTORY`. Each payment goes to a real hub, and counts once its receipt is verified and synced.
//! The hubs, the validators and the ledger run on the other cores, with their files in `TMPDIR`.
//! Hubs and payers are both chosen by Zipf's law, and prices vary.

use std::{
    fs,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use futures_util::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use hdrhistogram::Histogram;
use meterline_client::{Client, Outcome, Provider, keyfile};
use meterline_cluster::{Fleet, Launch, Plan};
use meterline_host::{Os, System};
use meterline_keeper::{Keeper, Location, Policy};
use meterline_orders::{CallId, Item, Order, Purpose, RETENTION_MS};
use meterline_payments::{Accepted, Processor};
use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId, LedgerId, ProviderId, PublicKey, SecretKey, Voucher,
    ledger::{GenesisAccount, GenesisProvider},
};
use rand::RngExt;
use rand_distr::Zipf;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::{runtime::Builder, time::sleep_until};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROVIDER: ProviderId = ProviderId(0);
/// Payers are dealt out to this many tasks, each of which keeps its payers' vouchers in order.
const LANES: u32 = 64;
/// A lane with this many payments under way starts no more, and so falls behind its schedule.
const MAX_UNDER_WAY: usize = 4096;

#[derive(Clone, Parser)]
struct Options {
    /// An empty directory on the disk to be measured
    directory: PathBuf,
    #[arg(long, default_value_t = 300_000)]
    rate: u64,
    #[arg(long, default_value_t = 40)]
    seconds: u64,
    #[arg(long, default_value_t = 40)]
    hubs: u16,
    #[arg(long, default_value_t = 5000)]
    payers_per_hub: u32,
    #[arg(long, default_value_t = 10_000)]
    epoch_ms: u64,
    /// How many cores the provider may use
    #[arg(long, default_value_t = 8)]
    cores: usize,
    /// Sell by orders: keep each attempt before it is sent, and then its credit, its call and its sale
    #[arg(long)]
    as_gateway: bool,
}

struct Payment {
    signer: PublicKey,
    voucher: Voucher,
    price: Amount,
    /// When it arrives, from the start.
    due: Duration,
}

fn main() {
    let options = Options::parse();
    // Threads and processes inherit their cores, so the fleet never runs on the provider's.
    let mut others = sched_getaffinity(None).unwrap();
    let mut its = CpuSet::new();
    for core in
        Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&it| others.is_set(it)).take(options.cores))
    {
        others.unset(core);
        its.set(core);
    }
    sched_setaffinity(None, &others).unwrap();
    let key = keyfile::generate();
    let signers = Vec::from_iter((0..options.payers_per_hub).map(|_| keyfile::generate()));
    let folder = tempfile::tempdir().unwrap();
    let fleet_runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let fleet = fleet_runtime.block_on(start_fleet(&options, &key, &signers, folder.path().into()));
    let ledger = fleet.network().ledger;
    let lanes = thread::scope(|scope| {
        let (options, signers) = (&options, &signers);
        let sign = |lane| scope.spawn(move || sign_lane(options, ledger, signers, lane));
        Vec::from_iter(
            Vec::from_iter((0..LANES).map(sign)).into_iter().map(|it| it.join().unwrap()),
        )
    });

    sched_setaffinity(None, &its).unwrap();
    let runtime = Builder::new_multi_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let provider = Provider::new(&Client::connect(fleet.network()), PROVIDER, key.clone());
        let file = options.directory.join("provider.receipts");
        // The default cap would have to grow first, as at any hub that is new to a large provider.
        let policy = Policy { cap: Some(Amount::MAX), ..Policy::default() };
        let keeper = Keeper::open_to_sell(provider, &Location::File(file), policy).await;
        measure(keeper.unwrap(), &options, lanes).await;
    });
    fleet.crashed().unwrap();
}

async fn start_fleet(
    options: &Options,
    key: &SecretKey,
    signers: &[SecretKey],
    folder: PathBuf,
) -> Fleet {
    let mut plan = Plan::local(options.hubs, 1).unwrap();
    plan.epoch_ms = options.epoch_ms;
    plan.hub_tuning = toml::toml! {
        [tuning]
        intake_threads = 1
        checker_threads = 2
        sealer_threads = 1
    };
    plan.providers = vec![GenesisProvider { key: key.public(), payee: key.public() }];
    plan.balances = vec![(key.public(), Amount(1_000_000))];
    let open = |owner| GenesisAccount { owner, signer: owner, deposit: Amount(1 << 40), pairs: 1 };
    for hub in &mut plan.hubs {
        hub.accounts = signers.iter().map(SecretKey::public).map(open).collect();
    }
    let program = std::env::current_exe().unwrap().ancestors().nth(2).unwrap().join("meterline");
    Fleet::start(plan.write(&folder).await.unwrap(), Launch::new(program)).await.unwrap()
}

/// Signs one lane's vouchers ahead, since payers do that on machines of their own.
fn sign_lane(
    options: &Options,
    ledger: LedgerId,
    signers: &[SecretKey],
    lane: u32,
) -> Vec<Payment> {
    let mut random = rand::rng();
    let own_payers = options.payers_per_hub / LANES;
    let hubs = Zipf::new(options.hubs.into(), 1.0).unwrap();
    let payers = Zipf::new(own_payers.into(), 0.8).unwrap();
    let mut totals = vec![vec![Amount::ZERO; own_payers as usize]; options.hubs.into()];
    let count = options.rate * options.seconds / u64::from(LANES);
    let mut times =
        Vec::from_iter((0..count).map(|_| random.random_range(0..options.seconds * 1_000_000)));
    times.sort_unstable();
    let sign = |due_us| {
        let hub = random.sample::<f64, _>(hubs) as u16 - 1;
        let payer = random.sample::<f64, _>(payers) as u32 - 1;
        let price = Amount(random.random_range(1..=2000));
        let total = &mut totals[usize::from(hub)][payer as usize];
        *total += price;
        let index = payer * LANES + lane;
        let account = AccountId { hub: HubId(hub), index: AccountIndex(index) };
        let voucher = Voucher::sign(&signers[index as usize], ledger, account, PROVIDER, *total);
        Payment {
            signer: signers[index as usize].public(),
            voucher,
            price,
            due: Duration::from_micros(due_us),
        }
    };
    times.into_iter().map(sign).collect()
}

async fn measure(keeper: Keeper, options: &Options, lanes: Vec<Vec<Payment>>) {
    let watcher = keeper.clone();
    tokio::spawn(async move { panic!("{}", watcher.watch().await) });
    let (provider, exposure) = (keeper.provider().clone(), Arc::new(keeper.clone()));
    let processor = Processor::new(provider, Arc::new(Os), keeper.orders(), exposure);
    let processor = options.as_gateway.then_some(processor);
    let offered: Amount = lanes.iter().flatten().map(|payment| payment.price).sum();

    let before = Usage::now();
    let began = Instant::now();
    let start = |lane| tokio::spawn(run_lane(keeper.clone(), lane, began, processor.clone()));
    let lanes = try_join_all(lanes.into_iter().map(start)).await.unwrap();
    keeper.store().synced().await.unwrap();
    let seconds = began.elapsed().as_secs_f64();
    let after = Usage::now();

    let mut latencies = Histogram::<u64>::new(3).unwrap();
    let mut by_second = vec![latencies.clone(); options.seconds as usize];
    for (second, latency_us) in lanes.into_iter().flatten() {
        latencies += u64::from(latency_us);
        by_second[second as usize] += u64::from(latency_us);
    }
    let payments = latencies.len() as f64;
    let [p50, p99, max] =
        [0.5, 0.99, 1.0].map(|it| latencies.value_at_quantile(it) as f64 / 1000.0);
    println!("{:.0} payments a second, and all {payments} were paid", payments / seconds);
    println!("{:.0} bytes written for each", (after.written - before.written) as f64 / payments);
    println!("{:.1} cores busy", (after.cpu - before.cpu).as_secs_f64() / seconds);
    println!("from arrival to the synced receipt: p50 {p50:.1}, p99 {p99:.1}, max {max:.1} ms");
    let p99s = Vec::from_iter(by_second.iter().map(|it| it.value_at_quantile(0.99) / 1000));
    println!("p99 of each second, in ms: {p99s:?}");
    let statement = keeper.statement().await.unwrap();
    assert_eq!(statement.iter().map(|hub| hub.receipted).sum::<Amount>(), offered);
}

/// Starts each payment when it is due, and returns that second and its latency in microseconds.
async fn run_lane(
    keeper: Keeper,
    payments: Vec<Payment>,
    began: Instant,
    processor: Option<Processor>,
) -> Vec<(u32, u32)> {
    let item = Item::new("/v1/chat/completions", Some("tiny"));
    let pay = async |payment: &Payment| {
        if let Some(processor) = &processor {
            Box::pin(sell(processor, payment, &item)).await;
        } else {
            let outcome = keeper.accept(payment.voucher, Some(payment.price)).await.unwrap();
            assert!(matches!(outcome, Outcome::Paid(_)), "{outcome:?}");
        }
        (payment.due.as_secs() as u32, (began.elapsed() - payment.due).as_micros() as u32)
    };
    let mut latencies = Vec::with_capacity(payments.len());
    let mut under_way = FuturesUnordered::new();
    let mut rest = payments.iter().peekable();
    while let Some(next) = rest.peek() {
        let mut arrival = std::pin::pin!(sleep_until((began + next.due).into()));
        loop {
            tokio::select! {
                biased;
                Some(latency) = under_way.next() => latencies.push(latency),
                () = &mut arrival, if under_way.len() < MAX_UNDER_WAY => break,
            }
        }
        let now = began.elapsed();
        while under_way.len() < MAX_UNDER_WAY
            && let Some(payment) = rest.next_if(|payment| payment.due <= now)
        {
            under_way.push(pay(payment));
        }
    }
    while let Some(latency) = under_way.next().await {
        latencies.push(latency);
    }
    latencies
}

/// Takes one payment with its order, and charges it as a facilitator does.
async fn sell(
    processor: &Processor,
    &Payment { signer, voucher, price, .. }: &Payment,
    item: &Item,
) {
    let call = CallId::new(Os.unix_ms(), rand::random());
    let order = Order {
        signer,
        voucher,
        call,
        seq: 1,
        limit: price,
        unanswered: Vec::new(),
        reserve: None,
    };
    let purpose = Purpose::Settle { item: item.clone(), price, keep_ms: RETENTION_MS };
    let result = processor.take(order, purpose, processor.new_token()).await.result;
    assert!(matches!(result, Ok(Accepted::Settled { .. })), "{:?}", result.err());
}

/// What this process has used so far, by the kernel's count.
struct Usage {
    written: u64,
    cpu: Duration,
}

impl Usage {
    fn now() -> Self {
        let counts = fs::read_to_string("/proc/self/io").unwrap();
        let written = counts.lines().find_map(|line| line.strip_prefix("write_bytes: ")).unwrap();
        let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        Self { written: written.parse().unwrap(), cpu: cpu.try_into().unwrap() }
    }
}
