//! A provider that keeps no count, beside one that does.

use meterline_client::{Outcome, Provider, Reason};
use meterline_keeper::{Error, Keeper, Policy};
use meterline_orders::{AttemptKey, Command, Finding};
use meterline_payments::Exposure;
use meterline_protocol::{Amount, ledger::Terms};

use crate::{
    selling::{open_attempt, sweep},
    shop::{HUB, Shop, account, until},
};

#[tokio::test]
async fn a_running_bare_provider_stops_once_it_learns_of_a_store() {
    let shop = Shop::start(Terms::default()).await;
    let bare = Provider::resume(shop.fleet.client(), shop.provider().key()).await.unwrap();
    assert!(matches!(bare.accept(shop.sign(1, 1), None).await, Outcome::Paid(_)));
    // It would take the name again if it sold in between.
    shop.provider().name_store(None).await.unwrap();
    shop.provider().name_store(Some(7)).await.unwrap();
    let has_store = Outcome::Refused(Reason::HasStore);
    until("a refusal", async || bare.accept(shop.sign(1, 1), None).await == has_store).await;
    assert_eq!(bare.accept(shop.sign(1, 2), None).await, has_store);

    shop.provider().name_store(None).await.unwrap();
    let is_paid = async || matches!(bare.accept(shop.sign(1, 2), None).await, Outcome::Paid(_));
    until("a sale", is_paid).await;
}

#[tokio::test]
async fn a_bare_provider_takes_nothing_after_a_store_is_named_later() {
    let shop = Shop::start(Terms::default()).await;
    let bare = Provider::resume(shop.fleet.client(), shop.provider().key()).await.unwrap();
    shop.pay(&shop.keeper(Policy::default()), 0, 1).await;
    assert_eq!(bare.accept(shop.sign(0, 2), None).await, Outcome::Refused(Reason::HasStore));
}

#[tokio::test]
async fn no_store_sells_beside_a_bare_provider_until_that_is_forgotten() {
    let shop = Shop::start(Terms::default()).await;
    let bare = Provider::resume(shop.fleet.client(), shop.provider().key()).await.unwrap();
    assert!(matches!(bare.accept(shop.sign(0, 1), None).await, Outcome::Paid(_)));
    let taken = shop.keeper(Policy::default()).accept(shop.sign(0, 2), None).await;
    assert!(matches!(taken, Err(Error::NoStore)), "{taken:?}");
    let file = shop.folder().join("gate");
    let seller = Keeper::open_to_sell(shop.provider(), &(&file).into(), Policy::default()).await;
    assert!(matches!(seller, Err(Error::NoStore)) && !file.exists());
    for command in ["claim --wait", "statement", "forget-store"] {
        shop.run(command).await;
    }
    shop.pay(&shop.keeper(Policy::default()), 0, 2).await;
}

#[tokio::test]
async fn a_stores_first_payment_decides_which_kind_it_takes() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.instance("bare", Policy::default()).await;
    shop.pay(&keeper, 0, 1).await;
    assert!(keeper.limits(HUB).await.is_err_and(|why| why.0.contains("takes bare vouchers")));
    drop(keeper);
    shop.run("forget-store --lost").await;
    let keeper = shop.instance("orders", Policy::default()).await;
    open_attempt(&shop, &keeper, 1, 1).await;
    let taken = keeper.accept(shop.sign(1, 1), None).await;
    assert!(matches!(taken, Err(Error::TakesOrders(_))), "{taken:?}");
}

const STEP: u64 = 10;

#[tokio::test]
// known limit: journal/bugs/stores/bare-provider-beside-a-later-store.md
async fn a_step_that_submit_sells_beside_a_store_is_given_again_only_once() {
    assert_eq!(credit_beside_submit().await, [STEP + 1; 2], "all that its payer has paid");
}

/// A store has two attempts at a step that `submit` sells, and is then paid 1. Returns the payer's
/// credit after each of two times that the store hears that the hub has forgotten both.
async fn credit_beside_submit() -> Vec<u64> {
    let shop = Shop::start(Terms::default()).await;
    let (keeper, raw) = (shop.instance("gate", Policy::default()).await, shop.provider());
    let attempts =
        [open_attempt(&shop, &keeper, 0, STEP).await, open_attempt(&shop, &keeper, 0, STEP).await];
    let voucher = shop.sign(0, STEP);
    assert!(matches!(raw.submit(raw.attempt(voucher, None)).await, Outcome::Paid(_)));
    let later = open_attempt(&shop, &keeper, 0, STEP + 1).await;
    let Outcome::Paid(receipt) = raw.submit(later).await else { panic!() };
    assert_eq!(sweep(&shop, &keeper, 0, Some((later.voucher, receipt))).await, 1);
    let forget = |it: meterline_protocol::Submission| {
        Finding::Forgotten(AttemptKey {
            account: account(0),
            total: Amount(STEP),
            id: it.attempt.0,
        })
    };
    let mut credit = Vec::new();
    for _ in 0..2 {
        let allowance = keeper.limits(HUB).await.unwrap().unwrap().allowance;
        let learn = Command::Learn {
            figure_key: Default::default(),
            account: account(0),
            findings: attempts.map(forget).into(),
            allowance,
        };
        let reply = keeper.orders().run(shop.payers[0].public(), learn, None).await.unwrap();
        credit.push(reply.standing.credit.0);
    }
    credit
}
