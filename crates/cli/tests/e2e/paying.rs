//! What `Payer` and `Provider` promise.

use std::time::Duration;

use futures_util::future::join_all;
use meterline_client::{Error, Keys, Outcome, Payer, Reason};
use meterline_cluster::{Launch, Node, Plan};
use meterline_host::keyfile;
use meterline_odd_signatures::{KINDS, voucher as odd_voucher};
use meterline_protocol::{
    Amount, HubId, ProviderId, Refusal, Submission,
    hub::{Answers, Party, Reply, Request},
    ledger::{Action, GenesisAccount},
};

use crate::rig::{DEPOSIT, HUB, PRICE, PROGRAM, Rig, account, buy};

#[tokio::test]
async fn one_voucher_buys_work_once_through_instances_that_share_nothing() {
    let rig = Rig::start(3).await;
    let (payer, instances) = (rig.payer(0).await, [(); 5].map(|()| rig.provider(0)));

    let voucher = payer.pay(ProviderId(0), PRICE).await.unwrap();
    let copies = join_all(instances.iter().map(|it| it.accept(voucher, Some(PRICE)))).await;
    let count = |fits: fn(&&Outcome) -> bool| copies.iter().filter(fits).count();
    assert_eq!(count(|outcome| matches!(outcome, Outcome::Paid(_))), 1);
    assert_eq!(count(|outcome| matches!(outcome, Outcome::Refused(Reason::Replay(_)))), 4);

    // Sixty parallel calls arrive last first. All are served, and none pays for another.
    let vouchers = join_all((0..60).map(|_| payer.pay(ProviderId(0), PRICE))).await;
    let calls = vouchers.into_iter().rev().zip(instances.iter().cycle());
    for outcome in join_all(calls.map(|(v, it)| it.accept(v.unwrap(), Some(PRICE)))).await {
        let Outcome::Paid(receipt) = outcome else { panic!("{outcome:?}") };
        assert_eq!(receipt.statement.previous + PRICE, receipt.statement.total);
    }

    // A retry is served from any instance, even after the pair has moved on.
    let voucher = payer.pay(ProviderId(0), PRICE).await.unwrap();
    let submission = Submission { voucher, attempt: 7.into(), price: Some(PRICE) };
    let Outcome::Paid(first) = instances[0].submit(submission).await else { panic!() };
    buy(&payer, &instances[0]).await;
    let Outcome::Paid(again) = instances[1].submit(submission).await else { panic!() };
    assert_eq!(first.statement, again.statement);
    rig.assert_paid(Amount(630)).await;
}

#[tokio::test]
async fn a_retry_that_the_hub_can_no_longer_judge_is_unknown_and_not_refused() {
    let mut plan = Plan::local(1, 1).unwrap();
    plan.hub_tuning = toml::toml! {
        [limits]
        retry_horizon = 2
    };
    let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
    let (payer, provider) = (rig.payer(0).await, rig.provider(0));
    let voucher = payer.pay(provider.id(), PRICE).await.unwrap();
    let submission = provider.attempt(voucher, Some(PRICE));
    assert!(matches!(provider.submit_new(submission).await, Outcome::Paid(_)));
    for _ in 0..5 {
        buy(&payer, &provider).await;
    }
    let refusal = Refusal::Superseded { total: Amount(60) };
    let why = Error::Inconclusive { hub: HubId(0), refusal };
    assert_eq!(provider.submit(submission).await, Outcome::Unknown { submission, why });
    // A new attempt has no earlier copy, so its refusal is certain.
    assert_eq!(provider.accept(voucher, Some(PRICE)).await, Outcome::Refused(Reason::Hub(refusal)));
}

#[tokio::test]
async fn a_sibling_that_the_hub_does_not_know_holds_up_no_other() {
    let rig = Rig::start(1).await;
    let (payer, provider) = (rig.payer(1).await, rig.provider(0));
    let unknown = provider.sibling(ProviderId(77), keyfile::generate());
    let voucher = rig.sign(account(0), unknown.id().0, 1);
    let customers = async {
        loop {
            let unknown = unknown.clone();
            tokio::spawn(async move { drop(unknown.accept(voucher, None).await) });
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    let purchases = async {
        for _ in 0..3 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            buy(&payer, &provider).await;
        }
    };
    tokio::select! {
        () = customers => {}
        () = purchases => {}
    }
}

/// Only a relay, or an instance of the provider, could send the first copy.
#[tokio::test]
async fn a_payer_that_knows_the_attempt_id_still_pays_the_price() {
    let rig = Rig::start(1).await;
    let (voucher, attempt) = (rig.sign(account(0), 0, 1), 7.into());
    let unpriced = Submission { voucher, attempt, price: None };
    let mut first = rig.greet(Party::Provider(ProviderId(0)), Some(&rig.providers[0])).await;
    let reply: Reply = first.call(&Request::submit(vec![unpriced])).await;
    assert!(matches!(reply, Reply::Answers(Answers { proof: Some(_), .. })), "{reply:?}");

    let outcome = rig.provider(0).submit(Submission { price: Some(PRICE), ..unpriced }).await;
    assert!(matches!(outcome, Outcome::Refused(Reason::Replay(_))), "{outcome:?}");
}

#[tokio::test]
async fn a_payer_that_lost_its_state_or_a_voucher_carries_on() {
    let rig = Rig::start(1).await;
    let provider = rig.provider(0);
    for lives in 1..=3 {
        let payer = rig.payer(0).await;
        assert_eq!(buy(&payer, &provider).await.statement.total, Amount(10 * lives));
        assert_eq!(payer.left(), DEPOSIT - Amount(10 * lives));
    }

    let payer = rig.payer(0).await;
    let _lost = payer.pay(provider.id(), PRICE).await.unwrap();
    let next = payer.pay(provider.id(), PRICE).await.unwrap();
    let early = Reason::Hub(Refusal::Early { total: Amount(30) });
    assert_eq!(provider.accept(next, Some(PRICE)).await, Outcome::Refused(early));
    assert_eq!(payer.resync(provider.id()).await, Ok(Amount(30)));
    assert_eq!(buy(&payer, &provider).await.statement.total, Amount(40));
    assert_eq!(payer.left(), DEPOSIT - Amount(50), "a refused voucher stays spendable");

    let restarted = rig.payer(0).await;
    restarted.set_budget(Amount(45));
    let over = Err(Error::OverBudget { left: Amount(5) });
    assert_eq!(restarted.pay(provider.id(), PRICE).await, over, "earlier runs count");

    payer.set_per_run(Amount(5));
    assert_eq!(payer.pay(ProviderId(1), PRICE).await, over);
    rig.assert_paid(Amount(40)).await;
    assert_eq!(provider.prove(account(0)).await.unwrap().total, Amount(40));
    assert_eq!(provider.prove(account(1)).await.unwrap().total, Amount::ZERO);
}

#[tokio::test]
async fn a_hub_that_is_down_gives_unknown_and_holds_up_no_other() {
    let rig = Rig::start_with(Plan::local(2, 1).unwrap(), Launch::new(PROGRAM)).await;
    let (client, provider) = (rig.client(), rig.provider(0));
    let keys = Keys { owner: keyfile::generate(), signer: keyfile::generate() };
    let funding = Action::Transfer { to: keys.owner.public(), amount: DEPOSIT + DEPOSIT };
    client.ledger().execute(&rig.payers[1], funding).await.unwrap();
    let far = Payer::open(client, keys.clone(), HubId(1), DEPOSIT).await.unwrap();
    let far = Payer::attach(client, keys.signer, far.account()).await.unwrap();
    let near = rig.payer(0).await;
    let epochs = [buy(&near, &provider).await, buy(&far, &provider).await].map(|it| it.statement);
    for statement in epochs {
        client.root_holding(statement.account.hub, statement.epoch).await.unwrap();
    }

    rig.fleet.members(HUB).for_each(Node::kill);
    let claim = provider.claim().await.unwrap();
    assert_eq!((claim.paid, claim.missed), (PRICE + PRICE, vec![]), "validators give the proofs");
    let voucher = near.pay(provider.id(), PRICE).await.unwrap();
    let hasty = provider.clone().with_patience(Duration::from_millis(300));
    let Outcome::Unknown { submission, .. } = hasty.accept(voucher, Some(PRICE)).await else {
        panic!("a timeout is never a refusal");
    };

    rig.fleet.members(HUB).try_for_each(Node::start).unwrap();
    rig.fleet.ready().await.unwrap();
    assert!(matches!(provider.submit(submission).await, Outcome::Paid(_)));
    rig.assert_paid(Amount(30)).await;
}

#[tokio::test]
async fn a_pair_beyond_the_allowance_is_refused_until_more_are_bought() {
    let mut plan = Plan::local(1, 1).unwrap();
    plan.terms.opening_pairs = 1;
    plan.hubs[0].max_pairs = 3;
    let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
    let payers = [rig.payer(0).await, rig.payer(1).await];
    let second = rig.provider(1);
    for payer in &payers {
        buy(payer, &rig.provider(0)).await;
    }
    let used = Outcome::Refused(Reason::Hub(Refusal::AllowanceUsed { allowance: 1 }));
    let mut outcomes = Vec::new();
    for payer in &payers {
        let voucher = payer.pay(second.id(), PRICE).await.unwrap();
        outcomes.push(second.accept(voucher, Some(PRICE)).await);
        payer.buy_pairs(1).await.unwrap();
        rig.client().settled(HubId(0)).await.unwrap();
        outcomes.push(second.accept(voucher, Some(PRICE)).await);
    }
    assert_eq!(outcomes[0], used);
    assert!(matches!(outcomes[1], Outcome::Paid(_)), "{outcomes:?}");
    assert_eq!(outcomes[3], Outcome::Refused(Reason::Hub(Refusal::HubFull)));
    buy(&payers[1], &rig.provider(0)).await;
    rig.assert_paid(Amount(30)).await;
}

/// Most libraries accept 2 of the 22 kinds. One that a hub receipts and its validators refuse
/// would end the hub (R6).
#[tokio::test]
async fn every_valid_kind_of_signature_is_receipted_certified_and_paid() {
    let mut plan = Plan::local(1, 1).unwrap();
    let signers = Vec::from_iter((0..KINDS).map(|_| keyfile::generate()));
    for owner in signers.iter().map(|signer| signer.public()) {
        plan.hubs[0].accounts.push(GenesisAccount {
            owner,
            signer: owner,
            deposit: DEPOSIT,
            pairs: 1,
        });
    }
    let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
    let provider = rig.provider(0);
    for (kind, signer) in signers.iter().enumerate() {
        let account = account(kind as u32);
        let voucher = odd_voucher(signer, rig.ledger_id(), account, provider.id(), PRICE, kind);
        let outcome = provider.accept(voucher, Some(PRICE)).await;
        assert!(matches!(outcome, Outcome::Paid(_)), "kind {kind}: {outcome:?}");
    }
    rig.assert_paid(Amount(KINDS as u64 * PRICE.0)).await;
}
