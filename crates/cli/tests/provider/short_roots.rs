//! A root's sum pays for a step that nobody has taken, and so hides a receipt that it leaves out.

use std::time::Duration;

use meterline_keeper::{Keeper, Policy};
use meterline_liar::Thief;
use meterline_protocol::{
    Amount, Epoch, Receipt,
    ledger::{Cause, Terms},
};
use tokio::time::timeout;

use crate::shop::{HUB, Shop, fill_log, until};

const STEP: u64 = 250;

/// `keeper` serves payer 0, whom the roots leave out. They pay as much for payer 1, whose answer is
/// lost. Returns that answer.
async fn hide_a_receipt(shop: &Shop, thief: &mut Thief, keeper: &Keeper) -> Receipt {
    let served = shop.sign(0, STEP);
    keeper.add(served, &thief.false_receipt(served, thief.open_epoch())).await.unwrap();
    let lost = thief.receipt(shop.sign(1, STEP));
    for _ in 0..50 {
        thief.catch_up().await.unwrap();
        thief.post().await.unwrap();
        if keeper.store().receipts(HUB).await.unwrap().is_empty() {
            return lost;
        }
    }
    panic!("no root's sum was trusted");
}

/// Fills the log until it has been compacted.
async fn compact(shop: &Shop, thief: &Thief, keeper: &Keeper) {
    let db = rusqlite::Connection::open(shop.file()).unwrap();
    let first = || db.query_one("SELECT min(id) FROM log", [], |row| row.get(0)).unwrap();
    let (before, voucher): (Option<i64>, _) = (first(), shop.sign(2, 0));
    while first() == before {
        fill_log(keeper, voucher, &thief.false_receipt(voucher, Epoch(1))).await;
        keeper.store().compact_if_due().await.unwrap();
    }
}

fn watch(keeper: &Keeper) {
    let keeper = keeper.clone();
    tokio::spawn(async move { keeper.watch().await });
}

async fn await_fraud_proof(shop: &Shop) {
    let freeze = async || shop.fleet.ledger().freeze(HUB).await.unwrap();
    until("the fraud proof", async || freeze().await.is_some()).await;
    assert_eq!(freeze().await.unwrap().cause, Cause::Fraud);
}

fn claiming_all() -> Policy {
    Policy { threshold: Amount(1), ..Policy::default() }
}

#[tokio::test]
async fn a_hidden_receipt_outlasts_compactions_and_is_paid_when_the_lost_step_is_taken() {
    let (shop, mut thief) = Shop::with_a_thief(Terms::default()).await;
    let keeper = shop.keeper(claiming_all());
    let lost = hide_a_receipt(&shop, &mut thief, &keeper).await;
    for _ in 0..2 {
        compact(&shop, &thief, &keeper).await;
    }
    keeper.add(shop.sign(1, STEP), &lost).await.unwrap();
    watch(&keeper);
    await_fraud_proof(&shop).await;
    shop.await_earnings(2 * STEP).await;
}

#[tokio::test]
async fn a_hidden_receipt_is_reported_and_presented_after_any_freeze() {
    let (shop, mut thief) = Shop::with_a_thief(Terms::default()).await;
    hide_a_receipt(&shop, &mut thief, &shop.keeper(Policy::default())).await;
    shop.freeze().await;
    let (code, said) = shop.try_run("statement").await;
    assert!(code == 1 && said.contains("250 is unpaid"), "{code}: {said}");
    shop.run("exit --hub 0").await;
    assert_eq!(shop.earnings().await, Amount(2 * STEP));
}

#[tokio::test]
async fn a_hidden_receipt_does_not_cost_the_lost_step_its_credit() {
    let (shop, mut thief) = Shop::with_a_thief(Terms::default()).await;
    let keeper = shop.keeper(claiming_all());
    watch(&keeper);
    hide_a_receipt(&shop, &mut thief, &keeper).await;
    let lost = keeper.provider().attempt(shop.sign(1, STEP), Some(Amount(STEP)));
    let owed = timeout(Duration::from_secs(120), keeper.recover(&lost)).await.expect("no decision");
    assert_eq!(owed.unwrap(), Amount(STEP));
    shop.await_earnings(2 * STEP).await;
}
