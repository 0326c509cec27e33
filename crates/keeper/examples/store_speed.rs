//! Measures how many payments a second the store keeps, and how many bytes it writes for each.
//!
//! `cargo run --release -p meterline-keeper --example store_speed -- DIRECTORY [RATE] [SECONDS] [RUN]`
//!
//! Each payment is an attempt, a receipt that is synced, credit and a sale, from one of 400,000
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

use meterline_keeper::{
    sales::Day,
    store::{Change, Store},
};
use meterline_protocol::{AccountId, AccountIndex, Amount, Epoch, HubId};
use tokio::{sync::Semaphore, task::JoinSet, time::sleep};
use traffic::{LEDGER, PROVIDER, STEP, sell, signer};

const HUBS: u64 = 40;
const PAYERS_PER_HUB: u32 = 10_000;
/// The most payments under way. If the store falls this far behind, the rate is not met.
const MAX_UNDER_WAY: u64 = 65_536;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |place| std::env::args().nth(place);
    let number = |place, default| argument(place).map_or(Ok(default), |text| text.parse::<u64>());
    let file = PathBuf::from(argument(1).ok_or("name an empty directory")?).join("store");
    let rate = number(2, 300_000)?;
    let seconds = number(3, 60)?;
    let run = number(4, 8)?;

    let store = Store::open(&file, LEDGER, PROVIDER, true)?;
    for hub in 0..HUBS {
        for index in 0..PAYERS_PER_HUB {
            store.append(Change::Signer(account(hub, index), signer(account(hub, index))));
        }
    }
    store.synced().await?;
    store.compact_if_due().await?;
    let compactor = store.clone();
    let compacting = tokio::spawn(async move {
        while compactor.compact_if_due().await.is_ok() {
            sleep(Duration::from_secs(1)).await;
        }
    });

    let bytes_before = written_bytes()?;
    let began = Instant::now();
    let mut latencies = offer(&store, rate, Duration::from_secs(seconds), run).await;
    store.synced().await?;
    let elapsed = began.elapsed().as_secs_f64();
    let payments = latencies.len() as u64 * run;
    let bytes = (written_bytes()? - bytes_before) / payments;
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|part| latencies[latencies.len() * part / 100]);
    println!("{:.0} payments a second, {bytes} bytes written for each", payments as f64 / elapsed);
    println!("latency to the synced receipt: p50 {p50:.1?}, p99 {p99:.1?}");
    compacting.abort();

    // This waits for a compaction that is under way.
    store.sales(Day(0)..Day(0)).await?;
    let began = Instant::now();
    let reopened = Store::open(&file, LEDGER, PROVIDER, true)?;
    let checked = began.elapsed();
    let accounts = reopened.accounts().await?;
    let credit: u64 = accounts.credit.values().map(|credit| credit.0).sum();
    assert_eq!(credit, payments * (STEP.0 - traffic::CHARGE as u64));
    let megabytes = fs::metadata(&file)?.len() >> 20;
    println!(
        "{megabytes} MB checked in {checked:.1?}, and read in {:.1?}",
        began.elapsed() - checked
    );
    Ok(())
}

/// Starts runs of payments on a schedule, and returns how long after it each one ended.
async fn offer(store: &Store, rate: u64, duration: Duration, run: u64) -> Vec<Duration> {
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
        number += 1;
        let place = room.clone().acquire_owned().await.expect("it is never closed");
        let store = store.clone();
        tasks.spawn(async move {
            let payer = |_| account(number % HUBS, rand::random_range(0..PAYERS_PER_HUB));
            let payers = Vec::from_iter((0..run).map(payer));
            let total = Amount(number * STEP.0);
            sell(&store, &payers, total, Epoch(1), Day::today()).await.expect("the store works");
            drop(place);
            due.elapsed()
        });
        while let Some(ended) = tasks.try_join_next() {
            latencies.push(ended.expect("no task panics"));
        }
    }
    latencies.extend(tasks.join_all().await);
    latencies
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
