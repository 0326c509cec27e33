//! The store keeps what it confirmed, through compactions, power cuts and damage.

mod conflict;
mod failed_sync;
mod power;
mod slow_syncs;
mod tails;
mod traffic;

use std::{collections::BTreeMap, fs, path::Path, time::Duration};

use bytes::Bytes;
use futures_util::future::try_join_all;
use meterline_host::{Os, System};
use meterline_keeper::{
    Error,
    sales::{Day, Sales},
    store::{Accounts, Deposit, Purpose, Store},
};
use meterline_orders::{
    self as orders, Allowance, Balance, CallId, Command, Order, Payment, Take, Work,
};
use meterline_payments::{Store as _, Unavailable};
use meterline_protocol::{AccountId, AccountIndex, Amount, Epoch, HubId, Receipt, Voucher};
use traffic::{CHARGE, ITEM, LEDGER, PROVIDER, STEP, order, payments, signer, vouchers};

const HUB: HubId = HubId(3);
const FILES: [&str; 3] = ["store", "store-wal", "store-synced"];

fn open(folder: &Path) -> Result<Store, Error> {
    Store::open(&folder.join("store"), LEDGER, PROVIDER, false)
}

async fn open_to_sell(folder: &Path) -> Store {
    let store = open(folder).unwrap();
    store.start_selling().await.unwrap();
    store
}

fn payers(count: u32) -> Vec<AccountId> {
    Vec::from_iter((0..count).map(|it| AccountId { hub: HUB, index: AccountIndex(it) }))
}

/// Round `round` of payments, counted from 1. An epoch has 100 rounds. Each payment is charged, and
/// its call's row is then swept.
async fn try_play(
    store: &Store,
    payers: &[AccountId],
    round: u32,
) -> Result<Vec<(Voucher, Receipt)>, Unavailable> {
    let vouchers = vouchers(payers, Amount(STEP.0 * u64::from(round)));
    let settle = orders::Purpose::Settle { item: ITEM.clone(), price: CHARGE, keep_ms: 0 };
    let (calls, receipts) =
        order(store, (&vouchers, Epoch(round.div_ceil(100))), &settle, round.into()).await?;
    let sweep = |(signer, call)| store.run(signer, Command::Sweep { calls: vec![call] }, None);
    try_join_all(calls.into_iter().map(sweep)).await?;
    Ok(receipts)
}

async fn play(store: &Store, payers: &[AccountId], round: u32) -> Vec<(Voucher, Receipt)> {
    try_play(store, payers, round).await.unwrap()
}

#[derive(Debug, PartialEq)]
struct Contents {
    accounts: Accounts,
    sales: BTreeMap<Day, Sales>,
    receipts: Vec<(Voucher, Receipt)>,
}

async fn contents(store: &Store) -> Result<Contents, Error> {
    let mut receipts = store.receipts(HUB).await?;
    receipts.sort_by_key(|(voucher, _)| (voucher.total, voucher.account));
    Ok(Contents { accounts: store.accounts().await?, sales: store.sales(..).await?, receipts })
}

impl Contents {
    fn attempts(&self) -> usize {
        self.accounts.signers.values().map(|rows| rows.attempts.len()).sum()
    }

    /// Returns how many payments it holds, after checking that received = charged + credit (B14).
    fn payments(&self) -> u64 {
        let days = || self.sales.values();
        let received: u64 = days().flat_map(|day| day.received.values()).map(|it| it.0).sum();
        let sold = days().flat_map(|day| day.sold.values()).flat_map(|payers| payers.values());
        let charged: i64 = sold.map(|totals| totals.charged).sum();
        let credit: u64 = self.accounts.signers.values().map(|rows| rows.balance.unspent.0).sum();
        assert_eq!(received, charged as u64 + credit);
        received / STEP.0
    }
}

#[tokio::test]
async fn compaction_loses_nothing_and_keeps_the_file_small() {
    let folder = tempfile::tempdir().unwrap();
    let store = open_to_sell(folder.path()).await;
    let payers = payers(400);
    let mut highest_of_each_epoch = Vec::new();
    for round in 1..=400 {
        // The log of these rounds comes to over 50 MB, and it is compacted while they go on.
        let (receipts, compacted) =
            tokio::join!(play(&store, &payers, round), store.compact_if_due());
        compacted.unwrap();
        if round % 100 == 0 {
            highest_of_each_epoch.extend(receipts);
        }
    }

    let found = contents(&open(folder.path()).unwrap()).await.unwrap();
    assert_eq!(found.payments(), 400 * 400);
    assert_eq!(found.receipts, highest_of_each_epoch);
    assert_eq!(found.attempts(), 0);
    let credit = found.accounts.signers[&signer(payers[7])].balance.unspent;
    assert_eq!(credit.0, 400 * (STEP - CHARGE).0);
    let sold = found.sales.values().map(|day| day.sold[&*ITEM][&payers[7]]);
    assert_eq!(sold.map(|totals| totals.calls).sum::<i32>(), 400);
    assert!(fs::metadata(folder.path().join("store")).unwrap().len() < 12 << 20);
}

#[tokio::test]
async fn a_repeated_receipt_counts_again_unless_its_attempt_is_a_retry() {
    let folder = tempfile::tempdir().unwrap();
    let stores = [open_to_sell(folder.path()).await, open(folder.path()).unwrap()];
    let (voucher, receipt) = play(&stores[0], &payers(1), 1).await.remove(0);
    let cases = [
        (Purpose::Work, true, 2000),
        (Purpose::Evidence, false, 2000),
        (Purpose::RetriedWork, true, 3000),
        (Purpose::RetriedWork, true, 3000),
        (Purpose::Work, true, 4000),
        (Purpose::Work, false, 4000),
    ];
    // The two handles take turns, as two processes might.
    for (store, (purpose, is_taken, used)) in stores.iter().cycle().zip(cases) {
        let receipt = receipt.clone();
        let deposit = Deposit { voucher, receipt, purpose, rooted: Epoch(0), limit: Amount(4999) };
        let verdict = store.deposit(deposit).await.unwrap();
        assert_eq!((verdict.is_taken, verdict.used.0), (is_taken, used), "{purpose:?}");
    }
}

#[tokio::test]
async fn the_highest_receipt_is_kept_in_any_order_and_no_step_overflows_the_count() {
    let folder = tempfile::tempdir().unwrap();
    let store = open_to_sell(folder.path()).await;
    let payers = payers(1);
    let highest = play(&store, &payers, 3).await;
    let (voucher, receipt) = payments(&payers, STEP + STEP, Epoch(1)).remove(0);
    let (purpose, rooted, limit) = (Purpose::Work, Epoch(0), Amount::MAX);
    store.deposit(Deposit { voucher, receipt, purpose, rooted, limit }).await.unwrap();
    assert_eq!(contents(&store).await.unwrap().receipts, highest);

    let (voucher, mut receipt) = highest[0].clone();
    receipt.statement.previous = Amount::ZERO;
    receipt.statement.total = Amount::MAX;
    let deposit = Deposit { voucher, receipt, purpose, rooted, limit };
    let verdict = store.deposit(deposit).await.unwrap();
    assert_eq!((verdict.is_taken, verdict.used), (false, STEP + STEP));
}

/// Writes the files of a store whose process was killed.
fn lay_out(files: &[Vec<u8>; 3]) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    for (name, bytes) in FILES.iter().zip(files) {
        fs::write(folder.path().join(name), bytes).unwrap();
    }
    folder
}

fn read_files(folder: &Path) -> [Vec<u8>; 3] {
    FILES.map(|name| fs::read(folder.join(name)).unwrap_or_default())
}

/// A small store with records both in the main file and in the write-ahead log.
async fn small_store() -> ([Vec<u8>; 3], Contents) {
    let folder = tempfile::tempdir().unwrap();
    let store = open_to_sell(folder.path()).await;
    let payers = payers(5);
    for round in 1..=6 {
        play(&store, &payers, round).await;
        store.synced().await.unwrap();
        if round == 4 {
            let db = rusqlite::Connection::open(folder.path().join("store")).unwrap();
            db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
        }
    }
    (read_files(folder.path()), contents(&store).await.unwrap())
}

#[tokio::test]
async fn a_flipped_bit_is_harmless_or_is_reported_and_the_files_are_kept() {
    let (files, expected) = small_store().await;
    for (file, name) in FILES.iter().enumerate() {
        let mut reported = 0;
        // Every byte of the headers, and then a sample that falls at every offset within a page.
        let places = (0..files[file].len())
            .filter(|place| *place < 120 || place % 53 == 0 || place % 29 == 0);
        for place in places {
            let mut damaged = files.clone();
            damaged[file][place] ^= 1 << (place % 8);
            let folder = lay_out(&damaged);
            let found = async { contents(&open(folder.path())?).await };
            match found.await {
                Ok(found) => assert_eq!(found, expected, "{name} at {place}"),
                Err(error) => {
                    assert!(matches!(error, Error::Damaged { .. }), "{name} at {place}: {error}");
                    assert!(read_files(folder.path()) == damaged, "{name} at {place} was changed");
                    let again = async { contents(&open(folder.path())?).await };
                    assert!(again.await.is_err(), "{name} at {place} was reported only once");
                    reported += 1;
                }
            }
        }
        assert_eq!(reported > 100, *name != "store-synced", "{name}: {reported}");
    }
}

#[tokio::test]
async fn a_store_that_lost_a_file_is_reported() {
    let (files, _) = small_store().await;
    for lost in [&FILES[..1], &FILES[1..2], &FILES[..2]] {
        let folder = lay_out(&files);
        for name in lost {
            fs::remove_file(folder.path().join(name)).unwrap();
        }
        let error = open(folder.path()).err().unwrap();
        assert!(error.to_string().contains("is damaged, and was left as it is"), "{error}");
    }
}

#[tokio::test]
async fn a_store_whose_main_file_is_empty_or_missing_keeps_its_write_ahead_log() {
    let (mut files, _) = small_store().await;
    files[0].clear();
    for is_missing in [false, true] {
        let folder = lay_out(&files);
        if is_missing {
            fs::remove_file(folder.path().join("store")).unwrap();
        }
        assert!(matches!(open(folder.path()), Err(Error::Damaged { .. })));
        assert!(read_files(folder.path()) == files, "missing: {is_missing}");
    }
}

#[tokio::test]
async fn a_backup_of_a_running_store_can_be_opened() {
    let (files, mut expected) = small_store().await;
    let running = lay_out(&files);
    let backup = tempfile::tempdir().unwrap();
    let db = rusqlite::Connection::open(running.path().join("store")).unwrap();
    db.execute("VACUUM INTO ?", [backup.path().join("store").to_str()]).unwrap();
    let found = contents(&open(backup.path()).unwrap()).await.unwrap();
    for (signer, rows) in &mut expected.accounts.signers {
        let Balance { floor_ms, changed_s, .. } = found.accounts.signers[signer].balance;
        rows.restore(floor_ms);
        rows.balance.changed_s = changed_s;
    }
    assert_eq!(found, expected);
}

/// A limit on descriptors would hold for the other tests too. A folder that has moved likewise
/// fails every call that opens one of the store's files.
#[tokio::test]
async fn a_running_store_opens_no_file_to_read_or_to_compact() {
    let folder = tempfile::tempdir().unwrap();
    let [before, after] = ["before", "after"].map(|name| folder.path().join(name));
    fs::create_dir(&before).unwrap();
    let store = open_to_sell(&before).await;
    fs::rename(before, after).unwrap();

    let payers = payers(400);
    for round in 1..=100 {
        play(&store, &payers, round).await;
        store.compact_if_due().await.unwrap();
    }
    store.synced().await.unwrap();
    assert_eq!(contents(&store).await.unwrap().payments(), 100 * 400);
}

#[tokio::test]
async fn a_backup_drops_the_attempts_that_its_store_goes_on_to_decide() {
    let [running, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let store = open_to_sell(running.path()).await;
    let (voucher, _) = play(&store, &payers(1), 1).await.remove(0);
    let (signer, call) = (signer(voucher.account), CallId::new(Os.unix_ms() + 2, 0));
    let voucher = Voucher { total: STEP + STEP, ..voucher };
    let take = Take {
        order: Order {
            signer,
            voucher,
            call,
            seq: 1,
            limit: STEP,
            unanswered: Vec::new(),
            reserve: None,
        },
        purpose: start(),
        token: [0; 16],
        payment: Payment::Unsent([7; 8]),
        is_signer_known: true,
        figure_key: Default::default(),
        findings: Vec::new(),
        allowance: Allowance { limit: Amount::MAX, rooted: Epoch(0) },
    };
    store.run(signer, Command::Take(take.into()), None).await.unwrap();
    let db = rusqlite::Connection::open(running.path().join("store")).unwrap();
    db.execute("VACUUM INTO ?", [backup.path().join("store").to_str()]).unwrap();

    for (folder, undecided) in [(running, 1), (backup, 0)] {
        let found = contents(&open(folder.path()).unwrap()).await.unwrap();
        assert_eq!((found.attempts(), found.payments()), (undecided, 1));
    }
}

#[tokio::test]
async fn a_process_that_is_paused_inside_a_commit_only_delays_the_store() {
    let folder = tempfile::tempdir().unwrap();
    let store = open_to_sell(folder.path()).await;
    let paused = rusqlite::Connection::open(folder.path().join("store")).unwrap();
    paused.execute_batch("BEGIN IMMEDIATE").unwrap();
    let payers = payers(1);
    let resume = async {
        tokio::time::sleep(Duration::from_secs(65)).await;
        assert!(store.sync_delay() > Duration::from_secs(30), "a health check must see the delay");
        paused.execute_batch("COMMIT").unwrap();
    };
    tokio::join!(play(&store, &payers, 1), resume);
    store.synced().await.unwrap();
}

#[tokio::test]
async fn a_store_starts_and_syncs_while_a_backup_is_reading_it() {
    let folder = lay_out(&small_store().await.0);
    let backup = rusqlite::Connection::open(folder.path().join("store")).unwrap();
    backup.execute_batch("BEGIN; CREATE TEMP TABLE copy AS SELECT * FROM log").unwrap();
    let store = open_to_sell(folder.path()).await;
    play(&store, &payers(1), 7).await;
    tokio::time::timeout(Duration::from_secs(30), store.synced()).await.unwrap().unwrap();
}

fn start() -> orders::Purpose {
    orders::Purpose::Start { item: ITEM.clone(), funds: STEP, is_whole: true }
}

#[tokio::test]
async fn one_process_sells_at_a_time_and_the_next_has_its_answers_and_ends_its_calls() {
    let folder = tempfile::tempdir().unwrap();
    let first = open_to_sell(folder.path()).await;
    let (calls, _) =
        order(&first, (&vouchers(&payers(2), STEP), Epoch(1)), &start(), 0).await.unwrap();
    let ((signer, call), answer) = (calls[0], Some(Bytes::from("the answer")));
    let work = Work { cost: CHARGE, ..Work::default() };
    first
        .run(signer, Command::Finish { call, work, has_answer: true }, answer.clone())
        .await
        .unwrap();
    assert_eq!(first.survey().await.unwrap().calls, []);
    let refusal = open(folder.path()).unwrap().start_selling().await.unwrap_err().to_string();
    assert!(refusal.contains("another process is selling"), "{refusal}");

    drop(first);
    let next = open_to_sell(folder.path()).await;
    assert_eq!(next.answer(signer, call).await.unwrap(), answer);
    assert_eq!(next.survey().await.unwrap().calls, calls[1..]);
    assert_eq!(next.totals().unwrap().unspent, STEP + STEP - CHARGE);
}

#[tokio::test]
async fn a_store_that_is_being_written_is_not_taken_for_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let (store, path) = (open_to_sell(folder.path()).await, folder.path().to_owned());
    // Checking the store must take longer than a sync.
    for round in 1..20 {
        play(&store, &payers(200), round).await;
    }
    let opening = std::thread::spawn(move || (0..30).try_for_each(|_| open(&path).map(drop)));
    for round in (20..2000).take_while(|_| !opening.is_finished()) {
        play(&store, &payers(1), round).await;
    }
    opening.join().unwrap().unwrap();
}
