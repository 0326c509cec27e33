//! Only the store that the ledger names sells, whatever an operator forgets or restores.

use std::time::Duration;

use meterline_cluster::Group;
use meterline_keeper::{Keeper, Policy, store::Purpose};
use meterline_liar::Thief;
use meterline_payments::Exposure;
use meterline_protocol::{Amount, Epoch, ledger::Terms};

use crate::shop::{HUB, Shop, until};

/// Makes a backup of one store under another name, as docs/store.md says.
fn back_up(shop: &Shop, name: &str, copy: &str) {
    let [file, copy] = [name, copy].map(|it| shop.file().with_file_name(it));
    let db = rusqlite::Connection::open(file).unwrap();
    db.execute("VACUUM INTO ?", [copy.to_str().unwrap()]).unwrap();
}

/// Offers a receipt for 1 that no root will pay, and returns how much was served on it.
async fn serve(shop: &Shop, thief: &Thief, keeper: &Keeper) -> u64 {
    let voucher = shop.sign(0, 1);
    let receipt = thief.false_receipt(voucher, Epoch(1));
    keeper.keep(voucher, &receipt, Purpose::Work).await.is_ok().into()
}

#[tokio::test]
async fn a_store_that_its_backup_has_replaced_still_presents_its_receipts() {
    let (shop, mut thief) = Shop::with_a_thief(Terms::default()).await;
    let keeper = shop.instance("a", Policy::default()).await;
    until("a sale", async || serve(&shop, &thief, &keeper).await == 1).await;
    back_up(&shop, "a", "copy");
    let voucher = shop.sign(1, 20);
    keeper.keep(voucher, &thief.receipt(voucher), Purpose::Work).await.unwrap();
    drop(keeper);

    let copy = shop.file().with_file_name("copy");
    let beside = Keeper::open_to_sell(shop.provider(), &(&copy).into(), Policy::default()).await;
    assert!(beside.is_err_and(|why| why.to_string().contains("forget-store")));
    shop.provider().name_store(None).await.unwrap();
    let copy = shop.instance("copy", Policy::default()).await;
    until("a sale by the copy", async || serve(&shop, &thief, &copy).await == 1).await;
    let file = shop.file().with_file_name("a");
    let old = Keeper::resume(shop.provider(), &file, Policy::default()).await.unwrap();
    assert!(old.accept(shop.sign(2, 1), None).await.is_err());
    shop.freeze().await;
    let (code, said) = shop.try_run("exit --hub 0 --receipts a").await;
    assert!(code == 1 && said.contains("the ledger names"), "{code}: {said}");
    assert_eq!(shop.earnings().await, Amount(21));
}

/// An hour passes for this process, and none for the fleet.
async fn skip_an_hour() {
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(3600)).await;
    tokio::time::resume();
}

#[tokio::test]
async fn a_forgotten_store_stops_selling_within_an_hour() {
    let (shop, thief) = Shop::with_a_thief(Terms::default()).await;
    let keeper = shop.instance("a", Policy::default()).await;
    let sell = async || serve(&shop, &thief, &keeper).await == 1;
    until("a sale", sell).await;
    // While the name stands, it goes on.
    skip_an_hour().await;
    until("a sale", sell).await;

    shop.provider().name_store(None).await.unwrap();
    shop.provider().name_store(Some(7)).await.unwrap();
    assert!(sell().await, "it has no watcher, and so has not noticed");
    skip_an_hour().await;
    assert!(!sell().await && keeper.limits(HUB).await.is_err());
}

#[tokio::test]
async fn a_store_that_stops_with_open_receipts_does_not_stay_forgotten() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.instance("a", Policy::default()).await;
    shop.pay(&keeper, 0, 1).await;
    shop.run("forget-store").await;
    shop.kill(Group::Validators);
    shop.pay(&keeper, 0, 2).await;
    keeper.leave().await.unwrap();
    assert_eq!(shop.provider().info().await.unwrap().store, Some(keeper.store().instance()));
}
