//! The watcher claims, and gets receipts paid when a hub cheats or dies.

use futures_util::future::join_all;
use meterline_client::Outcome;
use meterline_cluster::{Group, NodeId};
use meterline_host::{Net, Tls, frame};
use meterline_keeper::Policy;
use meterline_liar::Books;
use meterline_protocol::{
    AccountIndex, Amount, Attestation, HubId, ProviderId, Root, SecretKey,
    ledger::{Action, Cause, Terms},
    validator::proofs::{Finding, MAX_REQUEST, Reply, Request},
};
use serde_json::{Value, json};

use crate::shop::{DEPOSIT, HUB, PAYERS, Shop, account, until};

fn short_terms() -> Terms {
    Terms { lease_s: 20, silence: 14, presentation: 12, backlog: 2, ..Terms::default() }
}

#[tokio::test]
async fn the_watcher_claims_at_its_threshold_or_its_age_and_survives_being_killed() {
    let shop = Shop::start(Terms::default()).await;
    let accept =
        async |total| shop.run(&format!("accept {} --request a", json!(shop.sign(0, total)))).await;
    let watcher = shop.spawn("claim --watch --threshold 100");
    accept(99).await;
    shop.fleet.client().settled(HUB).await.unwrap();
    shop.await_blocks(3).await;
    let statement = shop.run("statement --csv").await;
    assert!(statement.contains("\nprovider,0,,99,99,99,0\n"), "{statement}");

    accept(100).await;
    shop.await_earnings(100).await;
    accept(107).await;
    drop(watcher);
    let _watcher = shop.spawn("claim --watch --age-s 3");
    shop.await_earnings(107).await;
    let statement = shop.run("statement --csv").await;
    assert!(statement.contains("\nprovider,0,,107,107,0,107\n"), "{statement}");
}

/// Every payer pays 1, which a root holds, and then 9 more, which no root will hold.
async fn kill_the_hub_with_receipts_open(shop: &Shop) {
    let keeper = shop.keeper(Policy::default());
    join_all((1..PAYERS).map(|payer| shop.pay(&keeper, payer, 1))).await;
    // Another instance takes this one, so the store alone does not give the frozen root's pairs.
    let elsewhere = shop.provider().accept(shop.sign(0, 7), None).await;
    assert!(matches!(elsewhere, Outcome::Paid(_)));
    shop.fleet.client().settled(HUB).await.unwrap();

    shop.kill(Group::Validators);
    join_all((1..PAYERS).map(|payer| shop.pay(&keeper, payer, 10))).await;
    shop.kill(Group::Hub(HUB));
    shop.restart(Group::Validators);
}

#[tokio::test]
async fn exit_pays_a_provider_exactly_and_only_once() {
    let shop = Shop::start(short_terms()).await;
    kill_the_hub_with_receipts_open(&shop).await;
    let mut fee_money = Vec::new();
    for _ in 0..2 {
        let exit: Value = serde_json::from_str(&shop.run("exit --hub 0 --json").await).unwrap();
        assert_eq!(exit["provider"], json!({ "claimed": 86, "presented": 711, "unpaid": 0 }));
        fee_money.push(shop.fee_money().await);
    }
    assert_eq!(fee_money[0], fee_money[1], "the second exit paid for rows again");
    assert_eq!(shop.earnings().await, Amount(797));
    let statement = shop.run("statement --csv").await;
    assert!(statement.ends_with("provider,0,,790,86,0,797\nprovider,1,,0,0,0,0\n"), "{statement}");
    let refund = async |payer| shop.fleet.client().refund(&shop.key, account(payer)).await;
    assert_eq!(
        tokio::join!(refund(0), refund(1)),
        (Ok(DEPOSIT - Amount(7)), Ok(DEPOSIT - Amount(10)))
    );
    let before = shop.fee_money().await;
    assert_eq!(refund(0).await, Ok(Amount::ZERO));
    assert_eq!(shop.fee_money().await, before, "a fee was spent on an account with nothing left");
    for refunded in [DEPOSIT - Amount(10), Amount::ZERO] {
        let exit: Value =
            serde_json::from_str(&shop.run("exit --account 0/2 --json").await).unwrap();
        assert_eq!(exit["payer"], json!({ "account": "0/2", "refunded": refunded }));
    }
    let owner = shop.payers[2].public();
    assert_eq!(shop.fleet.ledger().balance(owner).await, Ok(DEPOSIT - Amount(10)));
}

#[tokio::test]
async fn the_watcher_freezes_a_silent_hub_presents_without_validators_and_retires_it() {
    let shop = Shop::start(Terms { silence: 20, ..short_terms() }).await;
    kill_the_hub_with_receipts_open(&shop).await;
    let (watcher, log) = shop.spawn_logged("claim --watch");
    until("the proofs to be saved", async || log().contains("saved proofs")).await;
    drop(watcher);
    shop.kill(Group::Validators);

    let _watcher = shop.spawn("claim --watch");
    shop.await_earnings(711).await;
    let ledger = shop.fleet.ledger();
    assert_eq!(ledger.freeze(HUB).await.unwrap().unwrap().cause, Cause::Silence);
    assert_eq!(ledger.freeze(HubId(1)).await, Ok(None), "a hub that owes us nothing is left alone");

    // What is due is far below the threshold, but it is claimed before the hub is forgotten.
    shop.restart(Group::Validators);
    shop.await_earnings(797).await;
    let keeper = shop.keeper(Policy::default());
    until("retirement", async || keeper.store().receipts(HUB).await.unwrap().is_empty()).await;
    assert!(matches!(keeper.accept(shop.sign(1, 11), None).await, Ok(Outcome::Refused(_))));
    // The watcher is another process, and a keeper reads the takings from the store once a second.
    until("the keeper to forget the hub", async || keeper.exposure().is_empty()).await;
}

#[tokio::test]
async fn the_watcher_proves_that_a_root_is_short_and_is_paid_from_the_deposit() {
    let (shop, mut thief) = Shop::with_a_thief(Terms::default()).await;
    let keeper = shop.keeper(Policy::default());
    for total in [100, 900] {
        let receipt = thief.receipt(shop.sign(0, total));
        assert!(keeper.add(shop.sign(0, total + 1), &receipt).await.is_err());
        keeper.add(shop.sign(0, total), &receipt).await.unwrap();
        thief.books.set(AccountIndex(0), ProviderId(0), Amount(100));
        thief.catch_up().await.unwrap();
        thief.post().await.unwrap();
    }

    let _watcher = shop.spawn("claim --watch --threshold 1");
    shop.await_earnings(900).await;
    let ledger = shop.fleet.ledger();
    assert_eq!(ledger.freeze(HUB).await.unwrap().unwrap().cause, Cause::Fraud);
    assert_eq!(ledger.freeze(HubId(1)).await, Ok(None), "the honest hub is left alone");
}

/// A root holds 1, and 90 more is receipted after all the validators have gone. The hub is sound.
async fn take_a_receipt_without_validators(shop: &Shop) {
    let keeper = shop.keeper(Policy::default());
    shop.pay(&keeper, 0, 1).await;
    shop.fleet.client().settled(HUB).await.unwrap();
    shop.kill(Group::Validators);
    shop.pay(&keeper, 1, 90).await;
}

#[tokio::test]
async fn neither_the_watcher_nor_exit_freezes_a_hub_without_the_proofs_for_presenting() {
    let shop = Shop::start(short_terms()).await;
    take_a_receipt_without_validators(&shop).await;
    let _watcher = shop.spawn("claim --watch --threshold 1");
    let (code, said) = shop.try_run("exit --hub 0").await;
    assert!(code == 1 && said.contains("no validator"), "{code}: {said}");
    shop.await_blocks(5).await;
    assert_eq!(shop.fleet.ledger().freeze(HUB).await, Ok(None));

    shop.restart(Group::Validators);
    shop.await_earnings(91).await;
}

#[tokio::test]
async fn receipts_are_paid_though_no_validator_answers_after_somebody_elses_freeze() {
    let shop = Shop::start(short_terms()).await;
    take_a_receipt_without_validators(&shop).await;
    let _watcher = shop.spawn("claim --watch");
    shop.freeze().await;
    let ledger = shop.fleet.ledger();
    ledger.reach(ledger.freeze(HUB).await.unwrap().unwrap().closes).await.unwrap();

    shop.restart(Group::Validators);
    let (_, said) = shop.try_run("exit --hub 0").await;
    assert_eq!(shop.earnings().await, Amount(91), "{said}");
}

#[tokio::test]
async fn a_payer_settles_a_reserved_receipt_and_is_refunded_without_its_provider() {
    let shop = Shop::start(Terms { presentation: 30, ..short_terms() }).await;
    take_a_receipt_without_validators(&shop).await;
    shop.freeze().await;
    let (code, said) = shop.try_run("exit --hub 0").await;
    assert!(code == 1 && said.contains("no validator"), "{code}: {said}");
    let (client, ledger) = (shop.fleet.client(), shop.fleet.ledger());
    ledger.reach(ledger.freeze(HUB).await.unwrap().unwrap().closes).await.unwrap();

    shop.restart(Group::Validators);
    let (code, said) = shop.try_run("claim").await;
    assert!(code == 1 && said.contains("reserved"), "{code}: {said}");
    let (payer, hub) = (&shop.payers[1], client.hub(HUB).await.unwrap());
    let transfer = Action::Transfer { to: payer.public(), amount: Amount(100_000) };
    ledger.execute(&shop.key, transfer).await.unwrap();
    assert_eq!(client.refund(payer, account(1)).await, Ok(DEPOSIT - Amount(90)));
    assert_eq!(shop.earnings().await, Amount(91));
    // The provider's other pairs stay private.
    let others = [[1, 2].map(AccountIndex).to_vec(), Vec::new()];
    let ask = async |accounts| client.pair_leaves(&hub, ProviderId(0), payer, accounts).await;
    let (with_another, none) = tokio::join!(ask(&others[0]), ask(&others[1]));
    assert!(with_another.is_err() && none.is_err());
}

/// Has a receipt reserved for each of `totals`, and leaves the hot key with this many fees.
async fn reserve_and_leave_fees(
    shop: &Shop,
    totals: &[u64],
    fees: u64,
) -> meterline_keeper::Keeper {
    let keeper = shop.keeper(Policy::default());
    shop.pay(&keeper, 0, 1).await;
    shop.fleet.client().settled(HUB).await.unwrap();
    shop.kill(Group::Validators);
    for (payer, &total) in (1..).zip(totals) {
        shop.pay(&keeper, payer, total).await;
    }
    shop.kill(Group::Hub(HUB));
    shop.freeze().await;
    assert!(keeper.exit(HUB).await.is_err(), "it can only reserve");
    shop.restart(Group::Validators);
    leave_fees(shop, fees).await;
    keeper
}

async fn leave_fees(shop: &Shop, fees: u64) {
    let amount = shop.fee_money().await - Amount((fees + 1) * Terms::default().fee.0);
    let transfer = Action::Transfer { to: shop.payers[0].public(), amount };
    shop.fleet.ledger().execute(&shop.key, transfer).await.unwrap();
}

#[tokio::test]
async fn routine_claims_leave_the_fees_that_presenting_needs() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = shop.keeper(Policy::default());
    shop.pay(&keeper, 0, 1).await;
    leave_fees(&shop, 51).await;
    let (_watcher, log) = shop.spawn_logged("claim --watch --threshold 1");
    shop.await_earnings(1).await;
    shop.pay(&keeper, 0, 3).await;
    until("the claim to wait", async || log().contains("kept for presenting")).await;
    assert_eq!(shop.fee_money().await.0, 50 * Terms::default().fee.0);

    shop.kill(Group::Validators);
    shop.pay(&keeper, 1, 90).await;
    shop.kill(Group::Hub(HUB));
    shop.restart(Group::Validators);
    shop.freeze().await;
    shop.await_earnings(1 + 90).await;
    let top_up = Action::Transfer { to: shop.key.public(), amount: Amount(100_000) };
    shop.fleet.ledger().execute(&shop.payers[0], top_up).await.unwrap();
    shop.await_earnings(93).await;
}

#[tokio::test]
async fn two_instances_that_settle_together_leave_fees_on_the_hot_key() {
    let shop = Shop::start(Terms::default()).await;
    reserve_and_leave_fees(&shop, &[10; 12], 60).await;
    let (one, other) = (shop.provider(), shop.provider());
    let has_settled = async || {
        let _ = tokio::join!(one.settle_reserved(HUB), other.settle_reserved(HUB));
        shop.earnings().await > Amount::ZERO
    };
    until("a settlement", has_settled).await;
    let fees = shop.fee_money().await.0 / Terms::default().fee.0;
    assert_eq!(fees, 50);
}

#[tokio::test]
async fn settling_leaves_fees_on_the_hot_key_and_takes_the_largest_dues_first() {
    let shop = Shop::start(Terms::default()).await;
    let keeper = reserve_and_leave_fees(&shop, &[10, 90, 20], 51).await;
    let fee = Terms::default().fee.0;
    let has_settled = async || {
        let _ = keeper.provider().settle_reserved(HUB).await;
        shop.earnings().await > Amount::ZERO
    };
    until("a settlement", has_settled).await;
    assert_eq!((shop.earnings().await, shop.fee_money().await), (Amount(90), Amount(50 * fee)));
}

/// A validator of a dishonest quorum, which proves the provider's leaf in a false root.
async fn serve_proofs(address: String, key: SecretKey, root: Root, books: Books) {
    let mut listener = Tls::default().listen(&address, &key).await.unwrap();
    loop {
        let incoming = listener.accept().await;
        let proofs = vec![books.provider_tree().prove(0)];
        let reply: Reply = Ok(Finding::Providers { root, proofs });
        tokio::spawn(async move {
            let (mut stream, _) = incoming.secure().await.ok()?;
            let mut frames = frame::Reader::new(MAX_REQUEST);
            while frames.next::<Request>(&mut stream).await.is_ok() {
                frame::send(&mut stream, &reply).await.ok()?;
            }
            Some(())
        });
    }
}

#[tokio::test]
async fn a_root_that_its_pool_cannot_pay_does_not_drain_the_fees_of_every_watcher() {
    let (shop, mut thief) = Shop::with_a_thief(Terms::default()).await;
    shop.kill(Group::Validators);
    let keys = [0, 1, 2].map(|replica| shop.key_of(NodeId { group: Group::Validators, replica }));
    // The provider has never dealt with this hub.
    thief.books.set(AccountIndex(0), ProviderId(0), Amount(1_000_000_000));
    let root = thief.root();
    let signatures = keys.iter().map(|key| Attestation::sign(key, &root.message()));
    thief.post_with(root, signatures.collect()).await.unwrap();
    let address = shop.fleet.layout().validators[0].proof_address.clone();
    tokio::spawn(serve_proofs(address, keys[0].clone(), root, thief.books.clone()));

    let _watcher = shop.spawn("claim --watch");
    shop.await_earnings(DEPOSIT.0 * u64::from(PAYERS)).await;
    let before = shop.fee_money().await;
    shop.await_blocks(8).await;
    let claims = (before - shop.fee_money().await).0 / Terms::default().fee.0;
    assert!(claims == 0, "it paid for {claims} claims from an empty pool");
}
