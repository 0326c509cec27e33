//! Measures the store in PostgreSQL alone. Each call pays, and so has four commits.
//!
//! Usage: postgres_speed URL INSTANCES CALLS_AT_ONCE PAYERS ANSWER_BYTES SECONDS
//!
//! The database must be empty. Payers are drawn by Zipf's law, over 40 hubs.

#[path = "../tests/postgres/traffic.rs"]
mod traffic;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use meterline_keeper::postgres::Database;
use meterline_orders::Verdict;
use meterline_payments::Store;
use meterline_protocol::{AccountId, AccountIndex, Amount, HubId};
use tokio::task::JoinSet;

use crate::traffic::{PRICE, finish, open, start};

#[tokio::main]
async fn main() {
    let url = std::env::args().nth(1).expect("see the file's first lines");
    let numbers = Vec::from_iter(std::env::args().skip(2).map(|it| it.parse::<usize>().unwrap()));
    let [instances, at_once, payers, answer_bytes, seconds] = numbers.try_into().unwrap();
    let payments = Arc::from_iter((0..payers).map(|_| AtomicU64::new(1)));
    let answer = Bytes::from_iter(rand::random_iter().take(answer_bytes));
    let mut stores = Vec::new();
    for _ in 0..instances {
        stores.push(open(&url).await.unwrap());
    }
    let began = Instant::now();
    let end = began + Duration::from_secs(seconds as u64);
    let callers = stores.iter().cycle().take(at_once);
    let callers =
        callers.map(|store| sell(store.clone(), Arc::clone(&payments), answer.clone(), end));
    let mut waits = JoinSet::from_iter(callers).join_all().await.concat();
    let rate = waits.len() as f64 / began.elapsed().as_secs_f64();

    let days = Vec::from_iter(stores[0].sales(..).await.unwrap().into_values());
    let received: u64 = days.iter().flat_map(|day| day.received.values()).map(|it| it.0).sum();
    let sold = days.iter().flat_map(|day| day.sold.values()).flat_map(|it| it.values());
    let charged: u64 = sold.map(|it| it.charged as u64).sum();
    let unspent = stores[0].survey().await.unwrap().unspent.0;
    assert_eq!([received - unspent, charged], [waits.len() as u64 * PRICE.0; 2]);
    waits.sort();
    let [p50, p99] = [50, 99].map(|it| waits[waits.len() * it / 100]);
    println!("{rate:.0} calls a second; p50 {p50:.1?}, p99 {p99:.1?}");
}

async fn sell(
    store: Database,
    payments: Arc<[AtomicU64]>,
    answer: Bytes,
    end: Instant,
) -> Vec<Duration> {
    let mut waits = Vec::new();
    while Instant::now() < end {
        let began = Instant::now();
        let payer = (payments.len() as f64 + 1.0).powf(rand::random()) as usize - 1;
        let account =
            AccountId { hub: HubId((payer % 40) as u16), index: AccountIndex(payer as u32) };
        let total = payments[payer].fetch_add(1, Relaxed);
        let (call, verdict) = start(&store, account, total, Amount::MAX).await.unwrap();
        // A voucher that a higher one has overtaken is not sent, and its call is not counted.
        if let Verdict::Started(_) = verdict {
            let answer = Some(answer.clone()).filter(|it| !it.is_empty());
            finish(&store, account, call, answer).await.unwrap();
            waits.push(began.elapsed());
        }
    }
    waits
}
