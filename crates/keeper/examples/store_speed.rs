//! Measures how many payments a second the store keeps, and how many bytes it writes for each.
//!
//! `cargo run --release -p meterline-keeper --example store_speed -- DIRECTORY [RATE] [SECONDS] [RUN] [bare|answers]`
//!
//! Each payment is a gateway's call: an attempt, a receipt, a charge and a confirmation, each synced.
//! With `answers` it also stores an answer of 300 bytes.
//! With `bare` it is the library's, which is one synced receipt. It comes from one of 400,000
//! payers at 40 hubs. `RUN` payments share a hub's group of receipts. No root ever lands, so every
//! compaction also rewrites each payer's newest receipt, as it would while validators are away.

#[path = "../tests/store/traffic.rs"]
mod traffic;

use std::{
    fs,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::try_join_all;
use meterline_keeper::{
    sales::Day,
    store::{Deposit, Purpose, Store},
};
use meterline_orders::{self as orders, Command, Item, Work};
use meterline_payments::{Store as _, Unavailable};
use meterline_protocol::{AccountId, AccountIndex, Amount, Epoch, HubId, Receipt, Voucher};
use tokio::{sync::Semaphore, task::JoinSet, time::sleep};
use traffic::{CHARGE, ITEM, LEDGER, PROVIDER, STEP, order, payments, vouchers};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HUBS: u64 = 40;
const PAYERS_PER_HUB: u64 = 10_000;
/// The most payments under way. If the store falls this far behind, the rate is not met.
const MAX_UNDER_WAY: u64 = 65_536;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Bare,
    Call { has_answer: bool },
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |place| std::env::args().nth(place);
    let number = |place, default| argument(place).map_or(Ok(default), |text| text.parse::<u64>());
    let file = PathBuf::from(argument(1).ok_or("name an empty directory")?).join("store");
    let kind = match argument(5).as_deref() {
        Some("bare") => Kind::Bare,
        other => Kind::Call { has_answer: other == Some("answers") },
    };
    let rate = number(2, 30_000)?;
    let seconds = number(3, 60)?;
    let run = number(4, 8)?;

    let store = Store::open(&file, LEDGER, PROVIDER, true)?;
    store.start_selling().await?;
    let compactor = store.clone();
    let compacting = tokio::spawn(async move {
        while compactor.compact_if_due().await.is_ok() {
            sleep(Duration::from_secs(1)).await;
        }
    });

    let bytes_before = written_bytes()?;
    let began = Instant::now();
    let mut latencies = offer(&store, rate, Duration::from_secs(seconds), run, kind).await;
    store.synced().await?;
    let elapsed = began.elapsed().as_secs_f64();
    let payments = latencies.len() as u64 * run;
    let bytes = (written_bytes()? - bytes_before) / payments;
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|part| latencies[latencies.len() * part / 100]);
    println!("{:.0} payments a second, {bytes} bytes written for each", payments as f64 / elapsed);
    println!("latency to the synced receipt or charge: p50 {p50:.1?}, p99 {p99:.1?}");
    compacting.abort();

    // This waits for a compaction that is under way.
    store.sales(Day(0)..Day(0)).await?;
    let began = Instant::now();
    let reopened = Store::open(&file, LEDGER, PROVIDER, true)?;
    let checked = began.elapsed();
    let accounts = reopened.accounts().await?;
    let read = began.elapsed() - checked;
    if kind == Kind::Bare {
        let kept =
            reopened.receipts(HubId(0)).await?.into_iter().map(|(voucher, _)| voucher.total.0);
        assert_eq!(kept.sum::<u64>(), (payments / run).div_ceil(HUBS) * run * STEP.0);
    } else {
        let credit: u64 = accounts.signers.values().map(|rows| rows.balance.unspent.0).sum();
        assert_eq!(credit, payments * (STEP - CHARGE).0);
    }
    let megabytes = fs::metadata(&file)?.len() >> 20;
    println!("{megabytes} MB checked in {checked:.1?}, and read in {read:.1?}");
    Ok(())
}

/// Starts runs of payments on a schedule, and returns how long after it each one ended.
async fn offer(
    store: &Store,
    rate: u64,
    duration: Duration,
    run: u64,
    kind: Kind,
) -> Vec<Duration> {
    let room = Arc::new(Semaphore::new((MAX_UNDER_WAY / run) as usize));
    let began = Instant::now();
    let mut tasks = JoinSet::new();
    let mut latencies = Vec::new();
    let mut number = 0;
    while began.elapsed() < duration {
        let due = began + Duration::from_nanos(number * run * 1_000_000_000 / rate);
        if due > Instant::now() {
            tokio::time::sleep_until(due.into()).await;
        }
        let place = room.clone().acquire_owned().await.expect("it is never closed");
        let store = store.clone();
        tasks.spawn(async move {
            // Each hub's payers take turns.
            let (hub, first) = (number % HUBS, number / HUBS * run);
            let turn = PAYERS_PER_HUB / run * run;
            let payers =
                Vec::from_iter((0..run).map(|it| account(hub, (first % turn + it) as u32)));
            let total = Amount((first / turn + 1) * STEP.0);
            let served = match kind {
                Kind::Bare => keep(&store, payments(&payers, total, Epoch(1))).await,
                Kind::Call { has_answer } => {
                    sell(&store, &vouchers(&payers, total), has_answer).await
                }
            };
            drop(place);
            served.expect("the store works") - due
        });
        number += 1;
        while let Some(ended) = tasks.try_join_next() {
            latencies.push(ended.expect("no task panics"));
        }
    }
    latencies.extend(tasks.join_all().await);
    latencies
}

/// Returns when the work could begin.
async fn keep(store: &Store, paid: Vec<(Voucher, Receipt)>) -> Result<Instant, Unavailable> {
    let (purpose, rooted, limit) = (Purpose::Work, Epoch(0), Amount::MAX);
    let keep =
        |(voucher, receipt)| store.deposit(Deposit { voucher, receipt, purpose, rooted, limit });
    try_join_all(paid.into_iter().map(keep)).await?;
    Ok(Instant::now())
}

/// Returns when the answers could leave.
async fn sell(
    store: &Store,
    vouchers: &[Voucher],
    has_answer: bool,
) -> Result<Instant, Unavailable> {
    // A gateway's requests do not share one item's reference counts either.
    let item = Item::new(&ITEM.route, ITEM.model.as_deref());
    let start = orders::Purpose::Start { item, funds: STEP, is_whole: true };
    let (calls, _) = order(store, (vouchers, Epoch(1)), &start, 0).await?;
    let work = Work { cost: CHARGE, ..Work::default() };
    let answer = || has_answer.then(|| vec![b'a'; 300].into());
    let finish =
        |(signer, call)| store.run(signer, Command::Finish { call, work, has_answer }, answer());
    try_join_all(calls.clone().into_iter().map(finish)).await?;
    let charged = Instant::now();
    let confirm = |(signer, call)| store.run(signer, Command::Confirm { call }, None);
    try_join_all(calls.into_iter().map(confirm)).await?;
    Ok(charged)
}

fn account(hub: u64, index: u32) -> AccountId {
    AccountId { hub: HubId(hub.try_into().expect("hubs are few")), index: AccountIndex(index) }
}

/// The bytes that this process has caused to be written to a disk, by the kernel's count.
fn written_bytes() -> Result<u64, Box<dyn std::error::Error>> {
    let counts = fs::read_to_string("/proc/self/io")?;
    let line = counts.lines().find_map(|line| line.strip_prefix("write_bytes: "));
    Ok(line.ok_or("the kernel does not count writes")?.parse()?)
}
