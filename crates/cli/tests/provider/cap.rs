//! The cap on a provider's exposure at one hub (S5).

use std::{
    ops::Range,
    path::{Path, PathBuf},
};

use futures_util::future::{join_all, try_join_all};
use meterline_client::{Error as ClientError, Outcome, Provider, Reason};
use meterline_cluster::Group;
use meterline_keeper::{Error, Exposure, Keeper, Policy, store::Purpose};
use meterline_protocol::{Amount, Epoch, ProviderId, Submission, ledger::Terms};

use crate::shop::{HUB, Shop, until};

const PRICE: u64 = 10;

fn capped(cap: u64) -> Policy {
    Policy { cap: Some(Amount(cap)), ..Policy::default() }
}

/// Whether the outcome is a payment. The only other outcomes allowed are those at the cap.
fn is_served(outcome: &Outcome) -> bool {
    match outcome {
        Outcome::Paid(_) => true,
        Outcome::Unknown { why: ClientError::AtCap(_), .. } => false,
        Outcome::Refused(Reason::OverCap { .. }) => false,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn no_more_than_the_cap_is_served_until_a_root_makes_room() {
    let shop = Shop::start(Terms::default()).await;
    shop.kill(Group::Validators);
    let keeper = shop.keeper(capped(55));
    let accept = async |keeper: &Keeper, payer| {
        keeper.accept(shop.sign(payer, PRICE), Some(Amount(PRICE))).await.unwrap()
    };
    let outcomes = join_all((0..20).map(|payer| accept(&keeper, payer))).await;
    assert_eq!(outcomes.iter().filter(|outcome| is_served(outcome)).count(), 5);
    assert_eq!(keeper.store().receipts(HUB).await.unwrap().len(), 5, "only these may be presented");

    // As if in another process, and with no watcher.
    let restarted = shop.keeper(capped(55));
    assert_eq!(accept(&restarted, 20).await, Outcome::Refused(Reason::OverCap { room: Amount(5) }));
    let other = Provider::new(shop.fleet.client(), ProviderId(1), shop.key.clone());
    let refusal = Keeper::open(other, &shop.file(), capped(55)).err().unwrap().to_string();
    assert!(refusal.contains("belongs to provider 0"), "{refusal}");

    shop.restart(Group::Validators);
    until("room", async || is_served(&accept(&restarted, 20).await)).await;
    // The payments that were receipted beyond the cap are served now, and a retry counts once.
    let mut taken = 60;
    for outcome in outcomes {
        if let Outcome::Unknown { submission, .. } = outcome {
            for _ in 0..2 {
                until("a retry", async || is_served(&keeper.submit(submission).await.unwrap()))
                    .await;
            }
            taken += PRICE;
        }
    }
    assert_eq!(keeper.statement().await.unwrap()[0].receipted, Amount(taken));
    let is_empty = async || keeper.store().receipts(HUB).await.unwrap().is_empty();
    until("the receipts to be dropped", is_empty).await;
}

#[tokio::test]
async fn a_retry_does_not_reopen_a_receipt_that_a_root_holds() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.keeper(capped(55));
    let submission = keeper.provider().attempt(shop.sign(0, PRICE), Some(Amount(PRICE)));
    assert!(is_served(&keeper.submit_new(submission).await.unwrap()));
    let is_empty = async || keeper.store().receipts(HUB).await.unwrap().is_empty();
    until("the receipt to be dropped", is_empty).await;

    assert!(is_served(&keeper.submit(submission).await.unwrap()));
    assert!(is_empty().await);
}

#[tokio::test]
async fn a_thief_takes_one_cap_however_it_repeats_and_dates_its_receipts() {
    let (shop, mut thief) = Shop::with_a_thief(Terms::default()).await;
    let keeper = shop.keeper(capped(100));
    let voucher = shop.sign(0, PRICE);
    let far_ahead = thief.false_receipt(voucher, Epoch(5));
    let refusal = keeper.keep(voucher, &far_ahead, Purpose::Work).await;
    assert!(matches!(refusal, Err(Error::Client(ClientError::Implausible { .. }))), "{refusal:?}");

    // Its roots are true: they pay that voucher, once. So no fraud proof can be made.
    let receipt = thief.receipt(voucher);
    let mut served = 0;
    for _ in 0..3 {
        for _ in 0..50 {
            served +=
                u64::from(keeper.keep(voucher, &receipt, Purpose::Work).await.is_ok()) * PRICE;
        }
        thief.catch_up().await.unwrap();
        thief.post().await.unwrap();
        shop.await_blocks(2).await;
    }
    assert_eq!(served, 100 + PRICE);
    assert_eq!(keeper.exposure()[0].amount, Amount(100));
}

#[tokio::test]
async fn a_thief_takes_one_cap_from_a_new_store_that_cannot_read_a_root_at_first() {
    let (shop, mut thief) = Shop::with_a_thief(Terms::default()).await;
    // This payment was served before the store began, and its root is on the ledger.
    let voucher = shop.sign(0, PRICE);
    let receipt = thief.receipt(voucher);
    thief.post().await.unwrap();
    shop.kill(Group::Validators);

    let keeper = shop.keeper(capped(100));
    let repeat_receipt = async || {
        let mut served = 0;
        while keeper.keep(voucher, &receipt, Purpose::Work).await.is_ok() {
            served += PRICE;
        }
        served
    };
    let served_blind = repeat_receipt().await;
    shop.restart(Group::Validators);
    until("room", async || keeper.exposure()[0].room > Amount::ZERO).await;
    assert_eq!(served_blind + repeat_receipt().await, 100);
}

#[tokio::test]
async fn a_payment_must_fit_to_the_unit_at_a_plausible_epoch_of_a_live_hub() {
    let (shop, thief) = Shop::with_a_thief(Terms::default()).await;
    let keeper = shop.keeper(capped(100));
    let keep = async |total, epoch| {
        let voucher = shop.sign(0, total);
        keeper.keep(voucher, &thief.false_receipt(voucher, Epoch(epoch)), Purpose::Work).await
    };
    let objection = async |price: Option<u64>| {
        let submission = keeper.provider().attempt(shop.sign(1, 50), price.map(Amount));
        keeper.objection(&submission).await.unwrap()
    };
    let over = |room| Some(Reason::OverCap { room: Amount(room) });
    keep(90, 4).await.unwrap();
    assert_eq!((objection(Some(10)).await, objection(Some(11)).await), (None, over(10)));
    assert!(matches!(keep(11, 1).await, Err(Error::Client(ClientError::AtCap(_)))));
    keep(9, 1).await.unwrap();
    assert_eq!(objection(None).await, None);
    keep(1, 1).await.unwrap();
    assert_eq!(objection(None).await, over(0));

    // With a higher cap there is room again, so only the freeze is in the way.
    shop.freeze().await;
    let keeper = shop.keeper(capped(1000));
    let voucher = shop.sign(1, PRICE);
    let kept = keeper.keep(voucher, &thief.false_receipt(voucher, Epoch(1)), Purpose::Work).await;
    assert!(matches!(kept, Err(Error::Client(ClientError::Frozen(_)))), "{kept:?}");
}

#[tokio::test]
async fn keepers_that_share_a_file_share_one_cap_across_a_restart() {
    let shop = Shop::start(Terms::default()).await;
    shop.kill(Group::Validators);
    let mut keepers = [(); 3].map(|()| shop.keeper(capped(300)));
    let offer = async |keepers: &[Keeper], payers: Range<u32>| {
        let price = Some(Amount(PRICE));
        let accept = |payer| keepers[payer as usize % 3].accept(shop.sign(payer, PRICE), price);
        try_join_all(payers.map(accept)).await.unwrap()
    };
    let mut outcomes = offer(&keepers, 0..12).await;
    assert!(outcomes.iter().all(is_served));
    keepers[0] = shop.keeper(capped(300));
    outcomes.extend(offer(&keepers, 12..79).await);
    assert_eq!(outcomes.iter().filter(|outcome| is_served(outcome)).count() as u64 * PRICE, 300);

    shop.restart(Group::Validators);
    let unknown = |outcome| match outcome {
        Outcome::Unknown { submission, .. } => Some::<Submission>(submission),
        _ => None,
    };
    for submission in outcomes.into_iter().filter_map(unknown) {
        until("room", async || is_served(&keepers[1].submit(submission).await.unwrap())).await;
    }
    let is_clear = |it: Exposure| (it.amount, it.room) == (Amount::ZERO, Amount(300));
    until("no exposure", async || keepers.iter().all(|it| is_clear(it.exposure()[0]))).await;
}

#[tokio::test]
async fn a_count_that_is_restarted_does_not_begin_at_the_old_root_in_its_store() {
    let shop = Shop::start(Terms::default()).await;
    let open = async || shop.instance("a", capped(100)).await;
    let keeper = open().await;
    shop.pay(&keeper, 0, 1).await;
    until("a root", async || keeper.exposure()[0].amount == Amount::ZERO).await;
    shop.pay(&keeper, 0, 2).await;
    drop(keeper);
    // The store never sees this sale, as a backup does not see those that follow it.
    assert!(is_served(&shop.provider().accept(shop.sign(1, 500), None).await));
    shop.run("forget-store").await;

    shop.kill(Group::Validators);
    let keeper = open().await;
    let blind = keeper.accept(shop.sign(2, 1), Some(Amount(1))).await.unwrap();
    assert_eq!(blind, Outcome::Refused(Reason::OverCap { room: Amount::ZERO }));
    shop.restart(Group::Validators);
    until("room", async || keeper.exposure()[0].room > Amount::ZERO).await;
    assert_eq!(keeper.exposure()[0].room, Amount(100));
}

/// Copies a store's files, makes one more sale of 500, and returns the copy.
async fn old_copy(shop: &Shop) -> PathBuf {
    let keeper = shop.keeper(Policy::default());
    shop.pay(&keeper, 0, 1).await;
    let copy = copy_store(shop, "copy");
    shop.pay(&keeper, 1, 500).await;
    copy
}

pub fn copy_store(shop: &Shop, name: &str) -> PathBuf {
    let copy = shop.file().with_file_name(name);
    // Another process copies, because closing these files here would drop SQLite's locks.
    for suffix in ["-synced", "", "-wal"] {
        let [from, to] = [&shop.file(), &copy].map(|it| format!("{}{suffix}", it.display()));
        assert!(std::process::Command::new("cp").args([from, to]).status().unwrap().success());
    }
    copy
}

pub async fn assert_no_old_books(shop: &Shop, copy: &Path) {
    let policy = Policy::default();
    match Keeper::open_to_sell(shop.provider(), &copy.into(), policy).await {
        Ok(old) => {
            let receipted = old.statement().await.unwrap()[0].receipted;
            assert_eq!(receipted, Amount(501), "its books are old");
        }
        Err(error) => assert!(error.to_string().contains("old copy"), "{error}"),
    }
}

#[tokio::test]
async fn a_keeper_does_not_serve_from_an_old_copy_of_its_store() {
    let shop = Shop::start(Terms::default()).await;
    let copy = old_copy(&shop).await;
    shop.fleet.client().settled(HUB).await.unwrap();
    for file in [&copy, &copy, &shop.file()] {
        assert_no_old_books(&shop, file).await;
    }
    shop.pay(&shop.keeper(Policy::default()), 2, 1).await;
}

#[tokio::test]
async fn a_keeper_does_not_serve_from_an_old_copy_of_its_store_after_a_reboot() {
    let shop = Shop::start(Terms::default()).await;
    let copy = old_copy(&shop).await;
    shop.fleet.client().settled(HUB).await.unwrap();
    meterline_host::memory::forget(copy.parent().unwrap()).unwrap();
    assert_no_old_books(&shop, &copy).await;
}

#[tokio::test]
async fn a_keeper_does_not_serve_from_an_old_copy_of_its_store_on_another_machine() {
    let shop = Shop::start(Terms::default()).await;
    let copy = old_copy(&shop).await;
    shop.fleet.client().settled(HUB).await.unwrap();
    meterline_host::memory::forget(copy.parent().unwrap()).unwrap();
    meterline_host::memory::forget_lasting(copy.parent().unwrap()).unwrap();
    assert_no_old_books(&shop, &copy).await;
}
