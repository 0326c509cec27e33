//! The store keeps what it confirmed, through compactions, power cuts and damage.

mod failed_sync;
mod power;
mod slow_syncs;
mod traffic;

use std::{collections::BTreeMap, fs, path::Path, time::Duration};

use meterline_keeper::{
    Error,
    sales::{Day, Sales},
    store::{Accounts, Attempt, Change, Deposit, Purpose, Store},
};
use meterline_protocol::{
    AccountId, AccountIndex, Amount, Epoch, HubId, Receipt, Submission, Voucher,
};
use traffic::{CHARGE, LEDGER, PROVIDER, STEP, sell, signer};

const HUB: HubId = HubId(3);
const FILES: [&str; 3] = ["store", "store-wal", "store-synced"];

fn open(folder: &Path) -> Result<Store, Error> {
    Store::open(&folder.join("store"), LEDGER, PROVIDER, false)
}

/// Makes `count` payers known to the store.
fn payers(store: &Store, count: u32) -> Vec<AccountId> {
    let payers =
        Vec::from_iter((0..count).map(|it| AccountId { hub: HUB, index: AccountIndex(it) }));
    for &account in &payers {
        store.append(Change::Signer(account, signer(account)));
    }
    payers
}

/// Round `round` of payments, counted from 1. A day has 50 rounds, and an epoch has 100.
async fn play(store: &Store, payers: &[AccountId], round: u32) -> Vec<(Voucher, Receipt)> {
    let total = Amount(STEP.0 * u64::from(round));
    sell(store, payers, total, Epoch(round.div_ceil(100)), Day(round / 50)).await.unwrap()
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
    /// Returns how many payments it holds, after checking that received = charged + credit (B14).
    fn payments(&self) -> u64 {
        let days = || self.sales.values();
        let received: u64 = days().flat_map(|day| day.received.values()).map(|it| it.0).sum();
        let sold = days().flat_map(|day| day.sold.values()).flat_map(|payers| payers.values());
        let charged: i64 = sold.map(|totals| totals.charged).sum();
        let credit: u64 = self.accounts.credit.values().map(|credit| credit.0).sum();
        assert_eq!(received, charged as u64 + credit);
        received / STEP.0
    }
}

#[tokio::test]
async fn compaction_loses_nothing_and_keeps_the_file_small() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path()).unwrap();
    let payers = payers(&store, 400);
    let mut highest_of_each_epoch = Vec::new();
    for round in 1..=400 {
        // The log of these rounds comes to 22 MB, and it is compacted while they go on.
        let (receipts, compacted) =
            tokio::join!(play(&store, &payers, round), store.compact_if_due());
        compacted.unwrap();
        if round % 100 == 0 {
            highest_of_each_epoch.extend(receipts);
        }
    }
    store.written().await.unwrap();

    let found = contents(&open(folder.path()).unwrap()).await.unwrap();
    assert_eq!(found.payments(), 400 * 400);
    assert_eq!(found.receipts, highest_of_each_epoch);
    assert!(found.accounts.attempts.is_empty());
    assert_eq!(found.accounts.credit[&signer(payers[7])], Amount(400 * (STEP.0 - CHARGE as u64)));
    let one_day = store.sales(Day(2)..=Day(2)).await.unwrap();
    let totals = one_day[&Day(2)].sold.values().next().unwrap()[&payers[7]];
    assert_eq!((one_day.len(), totals.calls, totals.charged), (1, 50, 50 * CHARGE));
    assert!(fs::metadata(folder.path().join("store")).unwrap().len() < 12 << 20);
}

#[tokio::test]
async fn a_repeated_receipt_counts_again_unless_its_attempt_is_a_retry() {
    let folder = tempfile::tempdir().unwrap();
    let stores = [open(folder.path()).unwrap(), open(folder.path()).unwrap()];
    let (voucher, receipt) = play(&stores[0], &payers(&stores[0], 1), 1).await.remove(0);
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
    let store = open(folder.path()).unwrap();
    let payers = payers(&store, 1);
    let highest = play(&store, &payers, 3).await;
    play(&store, &payers, 2).await;
    assert_eq!(contents(&store).await.unwrap().receipts, highest);

    let (voucher, mut receipt) = highest[0].clone();
    receipt.statement.previous = Amount::ZERO;
    receipt.statement.total = Amount::MAX;
    let limit = Amount::MAX;
    let deposit = Deposit { voucher, receipt, purpose: Purpose::Work, rooted: Epoch(0), limit };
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
    let store = open(folder.path()).unwrap();
    let payers = payers(&store, 5);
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
    let (files, expected) = small_store().await;
    let running = lay_out(&files);
    let backup = tempfile::tempdir().unwrap();
    let db = rusqlite::Connection::open(running.path().join("store")).unwrap();
    db.execute("VACUUM INTO ?", [backup.path().join("store").to_str()]).unwrap();
    assert_eq!(contents(&open(backup.path()).unwrap()).await.unwrap(), expected);
}

/// A limit on descriptors would hold for the other tests too. A folder that has moved likewise
/// fails every call that opens one of the store's files.
#[tokio::test]
async fn a_running_store_opens_no_file_to_read_or_to_compact() {
    let folder = tempfile::tempdir().unwrap();
    let [before, after] = ["before", "after"].map(|name| folder.path().join(name));
    fs::create_dir(&before).unwrap();
    let store = open(&before).unwrap();
    fs::rename(before, after).unwrap();

    let payers = payers(&store, 400);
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
    let store = open(running.path()).unwrap();
    let (voucher, _) = play(&store, &payers(&store, 1), 1).await.remove(0);
    let submission = Submission { voucher, attempt: 7.into(), price: Some(STEP) };
    store.append(Change::Attempted(Attempt { submission, signer: None }));
    store.synced().await.unwrap();
    let db = rusqlite::Connection::open(running.path().join("store")).unwrap();
    db.execute("VACUUM INTO ?", [backup.path().join("store").to_str()]).unwrap();

    for (folder, undecided) in [(running, 1), (backup, 0)] {
        let found = contents(&open(folder.path()).unwrap()).await.unwrap();
        assert_eq!((found.accounts.attempts.len(), found.payments()), (undecided, 1));
    }
}

#[tokio::test]
async fn a_process_that_is_paused_inside_a_commit_only_delays_the_store() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path()).unwrap();
    let paused = rusqlite::Connection::open(folder.path().join("store")).unwrap();
    paused.execute_batch("BEGIN IMMEDIATE").unwrap();
    let payers = payers(&store, 1);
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
    let store = open(folder.path()).unwrap();
    play(&store, &payers(&store, 1), 7).await;
    tokio::time::timeout(Duration::from_secs(30), store.synced()).await.unwrap().unwrap();
}
