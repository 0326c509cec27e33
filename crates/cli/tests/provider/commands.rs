//! A provider's commands never say that all is well when it is not.

use futures_util::future::join_all;
use meterline_client::Outcome;
use meterline_cluster::Group;
use meterline_keeper::{Error, Keeper, Policy};
use meterline_protocol::{Amount, Submission, ledger::Terms};
use serde_json::json;

use crate::shop::{HUB, Shop, until};

/// The store takes 90, which no root will hold, and the hub dies.
async fn lose_the_hub_with_a_receipt_open(shop: &Shop, keeper: Keeper) {
    shop.kill(Group::Validators);
    shop.pay(&keeper, 1, 90).await;
    shop.kill(Group::Hub(HUB));
    shop.restart(Group::Validators);
}

#[tokio::test]
async fn whatever_is_given_the_wrong_store_names_the_right_one_and_changes_nothing() {
    let shop = Shop::start(Terms::default()).await;
    let policy = Policy::default();
    let empty = shop.file().with_file_name("empty");
    let early = Keeper::open(shop.provider(), &empty, policy).unwrap();
    // As a gateway does, this keeps its store elsewhere than beside the key.
    let gateway = shop.instance("gate", policy).await;
    lose_the_hub_with_a_receipt_open(&shop, gateway).await;
    shop.freeze().await;

    let named = format!("{:016x}", shop.provider().info().await.unwrap().store.unwrap());
    let fee_money = shop.fee_money().await;
    let accept = format!("accept {} --request a", json!(shop.sign(2, 1)));
    for command in ["exit --hub 0", "claim --watch", "statement", "sales", &accept] {
        for store in ["", " --receipts empty"] {
            let (code, said) = shop.try_run(&format!("{command}{store}")).await;
            // An earlier run of that request may have been paid, in the store that is named.
            let failure = if command == accept { 3 } else { 1 };
            assert!(code == failure && said.contains(&named), "{command}{store}: {code}: {said}");
        }
    }
    let (provider, file) = (shop.provider(), shop.file());
    let second = Keeper::open_to_sell(provider, &(&file).into(), policy).await;
    assert!(matches!(second, Err(Error::OtherStore { found: None, .. })));
    assert!(matches!(early.watch().await, Error::OtherStore { .. }));
    assert!(matches!(early.exit(HUB).await, Err(Error::OtherStore { .. })));
    assert!(!file.exists());
    assert_eq!(shop.fee_money().await, fee_money);

    shop.run("exit --hub 0 --receipts gate").await;
    assert_eq!(shop.earnings().await, Amount(90));
}

#[tokio::test]
async fn a_store_that_was_replaced_can_still_present_its_receipts() {
    let shop = Shop::start(Terms::default()).await;
    let policy = Policy::default();
    shop.kill(Group::Validators);
    shop.pay(&shop.instance("old", policy).await, 0, 7).await;
    shop.provider().name_store(None).await.unwrap();
    lose_the_hub_with_a_receipt_open(&shop, shop.instance("new", policy).await).await;
    shop.freeze().await;

    let (code, said) = shop.try_run("exit --hub 0 --receipts old").await;
    assert!(code == 1 && said.contains("the ledger names"), "{code}: {said}");
    assert_eq!(shop.earnings().await, Amount(7));
    assert!(shop.try_run("exit --hub 0 --receipts new").await.1.contains("was forgotten"));
    assert_eq!(shop.earnings().await, Amount(97));
}

#[tokio::test]
async fn no_other_store_vouches_for_a_holder_that_was_killed_just_after_forget_store() {
    let shop = Shop::start(Terms::default()).await;
    let gateway = shop.instance("gate", Policy::default()).await;
    let name = format!("{:016x}", gateway.store().instance());
    shop.run("forget-store").await;
    lose_the_hub_with_a_receipt_open(&shop, gateway).await;
    shop.freeze().await;

    for command in ["exit --hub 0", "claim", "statement"] {
        let (code, said) = shop.try_run(command).await;
        assert!(code == 1 && said.contains(&name), "{command}: {code}: {said}");
    }
    shop.run("exit --hub 0 --receipts gate").await;
    assert_eq!(shop.earnings().await, Amount(90));
}

#[tokio::test]
async fn a_new_store_does_not_vouch_for_a_forgotten_one_that_sold_on() {
    let shop = Shop::start(Terms::default()).await;
    let old = shop.instance("old", Policy::default()).await;
    let name = format!("{:016x}", old.store().instance());
    shop.run("forget-store").await;
    drop(shop.instance("new", Policy::default()).await);
    lose_the_hub_with_a_receipt_open(&shop, old).await;
    shop.freeze().await;

    let (code, said) = shop.try_run("exit --hub 0 --receipts new").await;
    assert!(code == 1 || shop.earnings().await == Amount(90), "{code}: {said}");
    for command in ["exit --hub 0", "claim", "statement"] {
        let (code, said) = shop.try_run(&format!("{command} --receipts new")).await;
        assert!(code == 1 && said.contains(&name), "{command}: {code}: {said}");
    }
    shop.try_run("exit --hub 0 --receipts old").await;
    assert_eq!(shop.earnings().await, Amount(90));
}

#[tokio::test]
async fn claim_and_statement_fail_while_a_frozen_hub_has_receipts_to_be_presented() {
    let shop = Shop::start(Terms::default()).await;
    let gateway = shop.instance("gate", Policy::default()).await;
    // More is earned beside the store than it will lose, so its sums show no loss.
    shop.pay(&gateway, 2, 1).await;
    assert!(matches!(shop.provider().accept(shop.sign(0, 500), None).await, Outcome::Paid(_)));
    shop.fleet.client().settled(HUB).await.unwrap();
    lose_the_hub_with_a_receipt_open(&shop, gateway).await;
    shop.freeze().await;

    let commands = ["claim", "claim --wait", "statement"].map(|it| format!("{it} --receipts gate"));
    for command in &commands {
        let (code, said) = shop.try_run(command).await;
        assert!(code == 1 && said.contains("90 is unpaid: run `exit"), "{command}: {code}: {said}");
    }
    for command in ["claim", "forget-store", "forget-store --receipts gate"] {
        let (code, said) = shop.try_run(command).await;
        assert!(code == 1 && said.contains("--receipts"), "{command}: {code}: {said}");
    }

    shop.run("exit --hub 0 --receipts gate").await;
    assert_eq!(shop.earnings().await, Amount(591));
    for command in &commands {
        shop.run(command).await;
    }
    shop.run("forget-store --receipts gate").await;
}

#[tokio::test]
async fn a_loss_is_reported_whatever_was_earned_before_the_store_began() {
    let terms = Terms { lease_s: 20, presentation: 12, backlog: 2, ..Terms::default() };
    let shop = Shop::start(terms).await;
    assert!(matches!(shop.provider().accept(shop.sign(0, 500), None).await, Outcome::Paid(_)));
    shop.fleet.client().settled(HUB).await.unwrap();
    let keeper = shop.keeper(Policy::default());
    shop.pay(&keeper, 2, 1).await;
    shop.fleet.client().settled(HUB).await.unwrap();
    lose_the_hub_with_a_receipt_open(&shop, keeper).await;
    shop.freeze().await;
    let ledger = shop.fleet.ledger();
    ledger.reach(ledger.freeze(HUB).await.unwrap().unwrap().closes).await.unwrap();

    let report_the_loss = async || {
        for command in ["exit --hub 0", "statement", "claim --wait"] {
            let (code, said) = shop.try_run(command).await;
            assert!(code == 1 && said.contains("90 is unpaid"), "{command}: {code}: {said}");
        }
    };
    report_the_loss().await;
    // The watcher retires the hub, which drops its receipts.
    let (_watcher, keeper) = (shop.spawn("claim --watch"), shop.keeper(Policy::default()));
    until("retirement", async || keeper.store().receipts(HUB).await.unwrap().is_empty()).await;
    report_the_loss().await;
    assert_eq!(shop.earnings().await, Amount(501));

    // Without its store, nothing can vouch for the receipts.
    shop.provider().name_store(None).await.unwrap();
    shop.provider().name_store(Some(7)).await.unwrap();
    assert_eq!(shop.try_run("claim --wait").await.0, 1);
}

#[tokio::test]
async fn a_statement_reports_a_short_root_whatever_was_earned_before_the_store_began() {
    let (shop, mut thief) = Shop::with_a_thief(Terms::default()).await;
    thief.receipt(shop.sign(0, 500));
    thief.post().await.unwrap();
    let keeper = shop.keeper(Policy::default());
    let voucher = shop.sign(1, 90);
    keeper.add(voucher, &thief.false_receipt(voucher, thief.open_epoch())).await.unwrap();
    thief.catch_up().await.unwrap();
    thief.post().await.unwrap();

    let (code, said) = shop.try_run("statement --csv").await;
    assert!(code == 1 && said.contains("90 short"), "{code}: {said}");
}

/// Runs `accept`, whose outcome must be unknown, and returns the retry that it suggests.
async fn suggested_retry(shop: &Shop, accept: &str) -> String {
    let (code, said) = shop.try_run(accept).await;
    assert_eq!(code, 3, "{said}");
    retry_in(&said)
}

pub fn retry_in(said: &str) -> String {
    said.split_once("find out with: ").unwrap().1.lines().next().unwrap().replace('\'', "")
}

#[tokio::test]
async fn the_retry_that_accept_suggests_keeps_its_price() {
    let shop = Shop::start(Terms::default()).await;
    shop.kill(Group::Hub(HUB));
    let retry = suggested_retry(
        &shop,
        &format!("accept {} --request a --price 100", json!(shop.sign(0, 1))),
    )
    .await;
    shop.restart(Group::Hub(HUB));
    shop.fleet.client().settled(HUB).await.unwrap();
    let (code, said) = shop.try_run(&retry).await;
    assert_eq!(code, 1, "a step of 1 does not pay a price of 100: {said}");
}

/// Runs `accept` as a retry of `submission`.
async fn retry(shop: &Shop, submission: Submission, options: &str) -> (i32, String) {
    let Submission { voucher, attempt, price } = submission;
    let (voucher, price) = (json!(voucher), price.unwrap());
    shop.try_run(&format!("accept {voucher} --attempt {attempt} --price {price}{options}")).await
}

#[tokio::test]
async fn a_retry_at_a_frozen_hub_is_decided_by_its_root_and_no_error_is_a_refusal() {
    let shop = Shop::start(Terms::default()).await;
    shop.pay(&shop.keeper(Policy::default()), 0, 1).await;
    let provider = shop.provider();
    let [lost, unsent] = [1, 2].map(|it| provider.attempt(shop.sign(it, 90), Some(Amount(90))));
    assert!(matches!(provider.submit(lost).await, Outcome::Paid(_)));
    shop.fleet.client().settled(HUB).await.unwrap();
    shop.freeze().await;
    for (submission, options, expected, words) in [
        (lost, " --receipts other", 3, "the ledger names"),
        (lost, "", 0, "paid 90"),
        (unsent, "", 1, "never paid"),
    ] {
        let (code, said) = retry(&shop, submission, options).await;
        assert!(code == expected && said.contains(words), "{code}: {said}");
    }
}

#[tokio::test]
async fn a_replay_is_not_paid_out_of_another_step_whose_answer_was_lost() {
    let shop = Shop::start(Terms::default()).await;
    let provider = shop.provider();
    let step = |payer, total| provider.attempt(shop.sign(payer, total), Some(Amount(90)));
    // The library serves one payer's first step, and `accept` the other's first and last.
    shop.pay(&shop.keeper(Policy::default()), 0, 90).await;
    let served = step(1, 90);
    assert_eq!(retry(&shop, served, "").await.0, 0);
    let lost = [step(0, 180), step(1, 180), step(1, 270)];
    for submission in lost {
        assert!(matches!(provider.submit(submission).await, Outcome::Paid(_)));
    }
    assert_eq!(retry(&shop, step(1, 360), "").await.0, 0);
    shop.fleet.client().settled(HUB).await.unwrap();
    shop.freeze().await;

    for (what, submission, expected) in [
        ("a replay below a lost step", step(0, 90), 1),
        ("a replay below lost and served steps", step(1, 90), 1),
        ("a retry of the served attempt", served, 0),
        ("a lost step", lost[1], 0),
        ("a replay of that step", step(1, 180), 1),
        ("the next lost step", lost[2], 0),
        ("the other payer's lost step", lost[0], 0),
    ] {
        let (code, said) = retry(&shop, submission, "").await;
        assert_eq!(code, expected, "{what}: {said}");
    }
}

#[tokio::test]
async fn accept_pays_the_one_overlapping_step_that_fits_and_says_when_several_do() {
    let shop = Shop::start(Terms::default()).await;
    shop.pay(&shop.keeper(Policy::default()), 2, 1).await;
    let provider = shop.provider();
    let step = |payer, total, price| provider.attempt(shop.sign(payer, total), Some(Amount(price)));
    let [first, whole] = [step(0, 10, 10), step(0, 30, 30)];
    let alike = [step(1, 10, 10), step(1, 30, 20), step(1, 30, 30)];
    for accepted in [whole, alike[2]] {
        assert!(matches!(provider.submit(accepted).await, Outcome::Paid(_)));
    }
    shop.fleet.client().settled(HUB).await.unwrap();
    // `accept` sends each of them, and gets no answer.
    shop.kill(Group::Hub(HUB));
    let sent = [first, whole].into_iter().chain(alike).map(|it| retry(&shop, it, ""));
    for (code, said) in join_all(sent).await {
        assert_eq!(code, 3, "{said}");
    }
    shop.freeze().await;

    for (submission, expected, words, is_certain) in [
        (first, 1, "never paid", true),
        (whole, 0, "paid 30", true),
        (alike[2], 1, "owed 30 in all", false),
        (alike[0], 1, "owed 30 in all", false),
    ] {
        let (code, said) = retry(&shop, submission, "").await;
        assert!(code == expected && said.contains(words), "{code}: {said}");
        assert_eq!(said.contains("not known which"), !is_certain, "{said}");
    }
}

#[tokio::test]
async fn a_loss_is_reported_after_the_hub_has_paid_out() {
    let terms = Terms { lease_s: 20, presentation: 12, backlog: 2, ..Terms::default() };
    let shop = Shop::start(terms).await;
    let policy = Policy::default();
    let keeper = shop.keeper(policy);
    // The store's sums show no loss, since more than that was earned beside it.
    shop.pay(&keeper, 2, 1).await;
    shop.fleet.client().settled(HUB).await.unwrap();
    until("a root", async || keeper.store().receipts(HUB).await.unwrap().is_empty()).await;
    assert!(matches!(shop.provider().accept(shop.sign(0, 500), None).await, Outcome::Paid(_)));
    shop.fleet.client().settled(HUB).await.unwrap();
    lose_the_hub_with_a_receipt_open(&shop, keeper).await;
    shop.freeze().await;
    shop.fleet.client().wind_up(&shop.key, HUB).await.unwrap();
    assert!(shop.fleet.client().hub(HUB).await.unwrap().has_paid_out());

    for command in ["statement", "claim --wait", "exit --hub 0"] {
        let (code, said) = shop.try_run(command).await;
        assert!(code == 1 && said.contains("90 is unpaid"), "{command}: {code}: {said}");
    }
}
