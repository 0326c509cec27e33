//! Getting paid by a hub that is dead or has lied, with nothing but the ledger and the archive.

use futures_util::future::join_all;
use meterline_client::{Auditor, Outcome, Provider};
use meterline_cluster::{Launch, Plan};
use meterline_host::keyfile;
use meterline_keeper::{Keeper, Policy};
use meterline_liar::Liar;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId, ProviderId, SecretKey, Voucher,
    ledger::{Action, Cause, GenesisAccount, Terms},
};
use serde_json::{Value, json};

use crate::{
    claiming::{Desk, await_earnings},
    rig::{BALANCE, DEPOSIT, HUB, PROGRAM, Rig, account},
};

const SHORT: Terms = Terms {
    finality: 1,
    lease_s: 20,
    silence: 10,
    backlog: 2,
    presentation: 12,
    answer: 20,
    root_gap: 0,
    bond: Amount(1000),
    page_fee: Amount(1),
};

#[tokio::test]
async fn exit_pays_a_provider_and_a_payer_exactly_and_only_once() {
    // More than fit in one transaction. The rig's own payers come after them.
    const CROWD: u32 = 80;
    let crowd = Vec::from_iter((0..CROWD).map(|_| keyfile::generate()));
    let mut plan = Plan::local(2, 1).unwrap();
    plan.terms = SHORT;
    let opened = |owner| GenesisAccount { owner, signer: owner, deposit: DEPOSIT };
    plan.hubs[0].accounts = crowd.iter().map(SecretKey::public).map(opened).collect();
    let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
    let desk = Desk::at(&rig);
    let file = desk.path().join("shop.receipts");
    let keeper = Keeper::open(rig.provider(0), &file, Policy::default()).unwrap();
    let all_pay = async |total| {
        let pay = async |(index, key): (u32, &SecretKey)| {
            let voucher = Voucher::sign(key, rig.ledger_id(), account(index), ProviderId(0), total);
            assert!(matches!(keeper.accept(voucher, None).await, Ok(Outcome::Paid(_))));
        };
        join_all((0..).zip(&crowd).map(pay)).await;
    };
    all_pay(Amount(1)).await;
    // Another instance takes this one, so the file alone does not give the frozen root's pairs.
    let elsewhere = rig.provider(0).accept(rig.sign(account(CROWD), 0, 7), None).await;
    assert!(matches!(elsewhere, Outcome::Paid(_)));
    rig.client().settled(HubId(0)).await.unwrap();
    assert!(desk.run("exit --key agent", 1).await.contains("is posting roots"));

    // With no ledger to post to, the hub seals once more at most, and that root dies with it.
    let ledger = Vec::from_iter(rig.fleet.members(meterline_cluster::Group::Ledger));
    ledger.iter().for_each(|node| node.pause().unwrap());
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    all_pay(Amount(10)).await;
    rig.fleet.members(HUB).for_each(|node| node.kill());
    ledger.iter().for_each(|node| node.resume().unwrap());

    let json = async |line| serde_json::from_str::<Value>(&desk.run(line, 0).await).unwrap();
    for refunded in [DEPOSIT.0 - 7, 0] {
        let (shop, agent) =
            tokio::join!(json("exit --hub 0 --key shop --json"), json("exit --key agent --json"));
        let paid = json!({ "claimed": 87, "presented": 720, "compensated": 0, "unpaid": 0 });
        assert_eq!((&shop["provider"], &agent["payer"]["refunded"]), (&paid, &json!(refunded)));
    }
    let balance = async |key: &SecretKey| rig.fleet.ledger().balance(key.public()).await.unwrap();
    assert_eq!(balance(&rig.providers[0]).await, Amount(807));
    assert_eq!(balance(&rig.payers[0]).await, BALANCE + DEPOSIT - Amount(7));
    assert_eq!(rig.client().refund(&crowd[0], account(0)).await, Ok(DEPOSIT - Amount(10)));
    let statement = desk.run("statement --csv --key shop", 0).await;
    assert!(statement.ends_with("provider,0,,800,87,0,807\nprovider,1,,0,0,0,0\n"), "{statement}");

    assert!(desk.run("deposit 5 --key agent", 1).await.contains("hub 0, which is frozen"));
    assert_eq!(json("deposit 5 --hub 1 --key agent --json").await["available"], 5);
}

/// Beside the rig's own hub, one that may lie, with one payer who has deposited 1,000.
async fn with_a_liar(terms: Terms) -> (Rig, Liar, SecretKey) {
    let (liar, payer, mut plan) =
        (keyfile::generate(), keyfile::generate(), Plan::local(1, 1).unwrap());
    plan.terms = terms;
    plan.balances = vec![(liar.public(), terms.bond), (payer.public(), Amount(1000))];
    let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
    let mut liar = Liar::register(rig.client(), liar, terms.bond).await.unwrap();
    let open = Action::OpenAccount { hub: liar.id, signer: payer.public(), deposit: Amount(1000) };
    rig.fleet.ledger().execute(&payer, open).await.unwrap();
    liar.catch_up().await.unwrap();
    (rig, liar, payer)
}

#[tokio::test]
async fn with_no_archive_an_exit_is_proven_from_the_answers_to_demands() {
    let terms = Terms { finality: 6, silence: 22, page_fee: Amount::ZERO, ..SHORT };
    let (rig, mut liar, payer) = with_a_liar(terms).await;
    let (account, provider) = (AccountId { hub: liar.id, index: AccountIndex(0) }, rig.provider(0));
    let sign =
        |total| Voucher::sign(&payer, rig.ledger_id(), account, provider.id(), Amount(total));
    liar.archives = false;
    let sealed = [liar.receipt(sign(100))];
    let root = liar.post().await.unwrap();
    let newer = [(sign(150), liar.receipt(sign(150)))];

    let auditor = Auditor::new(rig.client(), payer.clone(), liar.id);
    let (_, freeze, ()) =
        tokio::try_join!(provider.check(&root, &sealed), auditor.run(drop), liar.answer()).unwrap();
    assert_eq!((freeze.cause, freeze.root), (Cause::Silence, Some(root)));
    let exit = provider.exit(liar.id, &newer).await.unwrap();
    assert_eq!([exit.claimed, exit.presented, exit.unpaid], [100, 50, 0].map(Amount));
    assert_eq!(rig.client().refund(&payer, account).await, Ok(Amount(850)));
}

#[tokio::test]
async fn the_watcher_catches_a_short_root_and_is_paid_from_the_deposit_and_the_bond() {
    let (rig, mut liar, payer) = with_a_liar(Terms { finality: 100, silence: 100, ..SHORT }).await;
    let (desk, ledger) = (Desk::at(&rig), rig.fleet.ledger());
    let (hub, index, us) = (liar.id, AccountIndex(0), ProviderId(0));
    let provider = Provider::resume(rig.client(), rig.providers[0].clone()).await.unwrap();
    let keeper = Keeper::open(provider, &desk.path().join("shop.receipts"), Policy::default());
    let keeper = keeper.unwrap();
    let sign = |total| Voucher::sign(&payer, ledger.id(), AccountId { hub, index }, us, total);
    for total in [100, 1500].map(Amount) {
        let receipt = liar.receipt(sign(total));
        assert!(keeper.add(sign(total + total), &receipt).await.is_err());
        keeper.add(sign(total), &receipt).await.unwrap();
        liar.books.set(index, us, Amount(100));
        liar.post().await.unwrap();
    }

    let _watcher = desk.start("claim --watch --key shop");
    await_earnings(&rig, 1500).await;
    let freeze = ledger.freeze(hub).await.unwrap().unwrap();
    assert_eq!((freeze.cause, freeze.root), (Cause::Shorted, None));
    assert_eq!(ledger.recovered(hub, us).await.unwrap().compensated, Amount(500));
    assert_eq!(ledger.freeze(HubId(0)).await, Ok(None), "the honest hub is left alone");
}
