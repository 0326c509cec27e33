//! What senders can make the mirror's wallet pay.

use futures_util::future::join_all;
use meterline_ledger_client::Ledger;
use meterline_protocol::{Amount, HubId, ProviderId, ledger::Action};
use tokio::join;

use crate::{
    FEE, FUNDS, funded, pay,
    samples::history,
    within,
    world::{FREE_ACCOUNTS, PRIORITY, World, key, pass, wallet},
};

fn wasted(world: &World) -> usize {
    world.solana.log.lock().iter().filter(|it| it.0.failure.is_some()).count()
}

#[tokio::test(start_paused = true)]
async fn a_sender_that_outruns_every_simulation_wastes_only_its_credit() {
    let world = funded().await;
    let nodes = [world.node()];
    let (_mirror, sender) = (world.start(0, &nodes), key(1));
    nodes[0].faults.lock().outrun_by = Some(sender.clone());
    for _ in 0..3 {
        // It hangs up before the mirror can have seen what became of them.
        let ledger = world.client(&[0]);
        within(1, join_all((0..40).map(|_| ledger.submit(&sender, pay(2, 1))))).await;
        drop(ledger);
        pass(3).await;
    }
    assert_eq!((wasted(&world), world.balance(&wallet(0))), (64, 0));

    nodes[0].faults.lock().outrun_by = None;
    let ledger = world.client(&[0]);
    within(15, ledger.execute(&key(2), pay(1, 1))).await.unwrap().unwrap();
    pass(3600).await;
    let honest = join_all((0..30).map(|_| ledger.execute(&sender, pay(2, 1))));
    assert!(within(45, honest).await.unwrap().iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn an_honest_sender_may_have_far_more_than_its_credit_under_way() {
    let world = funded().await;
    let nodes = [world.node()];
    let (_mirror, ledger, sender) = (world.start(0, &nodes), world.client(&[0]), key(1));
    nodes[0].faults.lock().drops_sends = true;
    let heal = async {
        pass(11).await;
        nodes[0].faults.lock().drops_sends = false;
    };
    let payments = join_all((0..128).map(|_| ledger.execute(&sender, pay(2, 1))));
    join!(within(35, payments), heal).0.unwrap();
    assert_eq!((world.balance(&key(2)), world.balance(&wallet(0))), (FUNDS + 128, 128 * FEE));
}

#[tokio::test(start_paused = true)]
async fn only_a_transaction_that_does_not_land_bids_for_priority() {
    let world = funded().await;
    let nodes = [world.node()];
    let (_mirror, ledger, sender) = (world.start(0, &nodes), world.client(&[0]), key(1));
    for least_bid in [0, PRIORITY, 0] {
        nodes[0].faults.lock().least_bid = least_bid;
        within(40, ledger.execute(&sender, pay(2, 1))).await.unwrap().unwrap();
        assert_eq!(crate::solana::bid(&world.solana.log.lock().last().unwrap().0.bytes), least_bid);
    }
}

#[tokio::test(start_paused = true)]
async fn a_validators_addresses_count_against_the_budget_for_rent() {
    let world = funded().await;
    let (_mirror, ledger, sender) = (world.start(0, &[world.node()]), world.client(&[0]), key(1));
    let changes = (250..255).map(|length| {
        let (address, proof_address) = ("a".repeat(length), "b".repeat(length));
        within(30, ledger.execute(&sender, Action::RegisterValidator { address, proof_address }))
    });
    assert_eq!(join_all(changes).await.iter().flatten().count(), FREE_ACCOUNTS as usize);
}

#[tokio::test(start_paused = true)]
async fn an_exit_gets_in_although_others_bid_more_than_usual() {
    for least_bid in [2 * PRIORITY, 1000 * PRIORITY] {
        let world = history().await;
        let nodes = [world.node()];
        let (_mirror, freeze) = (world.start(0, &nodes), Action::Freeze { hub: HubId(0) });
        nodes[0].faults.lock().least_bid = least_bid;
        let send = async |sender| {
            within(100, world.client(&[0]).execute(&key(sender), freeze.clone())).await
        };
        assert_eq!(send(2).await, None, "a stranger's is bound to fail");
        send(1).await.unwrap().unwrap();
        assert!(
            crate::solana::bid(&world.solana.log.lock().last().unwrap().0.bytes) < 10 * least_bid
        );
        assert_eq!(send(1).await, None, "a repeat achieves nothing");
    }
}

#[tokio::test(start_paused = true)]
async fn one_sender_does_not_use_up_the_others_new_accounts() {
    let world = funded().await;
    let (_mirror, ledger, stranger) = (world.start(0, &[world.node()]), world.client(&[0]), key(1));
    join_all((0..FREE_ACCOUNTS as u8).map(|n| ledger.execute(&stranger, pay(20 + n, 1)))).await;
    assert!(matches!(within(60, ledger.execute(&key(2), pay(3, 1))).await, Some(Ok(_))));
    let earned = u64::from(FREE_ACCOUNTS + 1) * FEE + 100_000;
    assert_eq!(world.balance(&wallet(0)), earned);
    assert_eq!(ledger.balance(wallet(0).public()).await, Ok(Amount(earned)));
}

#[tokio::test(start_paused = true)]
async fn strangers_do_not_hold_up_a_new_validator() {
    let world = funded().await;
    let (_mirror, ledger, stranger) = (world.start(0, &[world.node()]), world.client(&[0]), key(1));
    join_all((0..FREE_ACCOUNTS as u8).map(|n| ledger.execute(&stranger, pay(20 + n, 1)))).await;
    let register = Action::RegisterValidator { address: "v:1".into(), proof_address: "v:2".into() };
    assert!(within(60, ledger.execute(&key(2), register)).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_mirror_says_what_rent_a_refund_would_cost() {
    let world = history().await;
    let (_mirror, ledger, stranger) = (world.start(0, &[world.node()]), world.client(&[0]), key(1));
    let rent = async || ledger.repay_rent(ProviderId(0), "0/0".parse().unwrap()).await.unwrap().0;
    assert_eq!(rent().await, 0);
    join_all((0..FREE_ACCOUNTS as u8).map(|n| ledger.execute(&stranger, pay(20 + n, 1)))).await;
    assert_eq!(rent().await, 100_000);
    ledger.execute(&key(1), pay(2, world.balance(&key(1)) - FEE)).await.unwrap();
    assert_eq!(rent().await, 200_000, "the owner's balance needs an account too");
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug: journal/bugs/solana/rival-uses-up-a-senders-credit.md"]
async fn a_rival_carrier_cannot_use_up_a_senders_credit() {
    let world = funded().await;
    let nodes = [world.node()];
    let (_mirror, ledger, sender) = (world.start(0, &nodes), world.client(&[0]), key(1));
    nodes[0].faults.lock().outrun_by = Some(key(2));
    within(60, join_all((0..64).map(|_| ledger.submit(&sender, pay(2, 1))))).await.unwrap();
    nodes[0].faults.lock().outrun_by = None;
    assert!(within(60, ledger.execute(&sender, pay(2, 1))).await.is_some());
}
