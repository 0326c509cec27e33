//! The hub is frozen before the server can ask it again.

use meterline_cluster::Group;
use meterline_protocol::ledger::Terms;
use serde_json::json;

use crate::{
    BEYOND_DEPOSIT, HUB, start,
    world::{EVER, ORIGIN, PRICE},
};

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn by_default_a_step_in_the_frozen_root_is_credit_and_a_replay_or_a_refused_one_is_not() {
    let (shop, proxy) = start(|_| ()).await;
    let gate = shop.gate("a", "");
    shop.introduce(&gate, 4).await;
    proxy.mute();
    let payments = [shop.steps(0, 3), shop.steps(3, 5), shop.steps(2, BEYOND_DEPOSIT)];
    let _requests = shop.leave_undecided(&gate, &payments).await;
    shop.replay_in_vain(&gate, 1, 1).await;
    shop.await_root(10).await;
    drop(gate);
    shop.kill_and_freeze_hub().await;

    // The second start shows that the credit is in the store, and is given only once.
    for _ in 0..2 {
        assert_eq!(shop.credit_once_decided(&shop.gate("a", "")).await, 6.0);
    }
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn of_several_instances_one_gives_the_credit_and_none_pays_for_anothers_work() {
    let (shop, proxy) = start(|_| ()).await;
    let gates = [shop.instance(), shop.instance()];
    shop.introduce(&gates[0], 3).await;
    shop.buy_step(&gates[1], 0, 2).await;

    // One honest payer is at the second gateway alone, and another has tried its voucher at both.
    proxy.mute();
    let _at_first = shop.leave_undecided(&gates[0], &[shop.steps(1, 3)]).await;
    shop.replay_in_vain(&gates[0], 0, 2).await;
    shop.await_metric(&gates[1], "till_undecided", 1).await;
    let _at_second = shop.leave_undecided(&gates[1], &[shop.steps(1, 3), shop.steps(2, 5)]).await;
    shop.await_root(10).await;
    drop(gates);
    shop.kill_and_freeze_hub().await;

    assert_eq!(shop.credit_once_decided(&shop.instance()).await, 6.0);
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn a_step_that_is_paid_only_within_another_instances_later_receipt_is_credit() {
    let (shop, proxy) = start(|_| ()).await;
    let (survivor, dying) = (shop.instance(), shop.instance());
    shop.buy_step(&dying, 0, 1).await;
    shop.await_root(1).await;
    shop.fleet.members(Group::Validators).for_each(|node| node.kill());

    proxy.mute();
    let _request = shop.leave_undecided(&dying, &[shop.steps(0, 2)]).await;
    // No root will say when the hub has the voucher.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    drop(dying);
    proxy.unmute();
    shop.buy_step(&survivor, 0, 3).await;
    shop.kill_and_freeze_hub().await;
    shop.fleet.members(Group::Validators).for_each(|node| node.start().unwrap());

    assert_eq!(shop.credit_once_decided(&survivor).await, 1.0);
    // The sweep gives the credit and the watcher presents, in either order.
    let provider = shop.agent(0).provider;
    let presented = async || shop.fleet.ledger().recovered(HUB, provider).await.unwrap().0;
    let presenting = async {
        while presented().await < 2 * PRICE {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(EVER, presenting).await.unwrap();
    assert_eq!(presented().await, 2 * PRICE);
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn a_facilitator_that_returns_after_the_hub_has_paid_out_still_gives_the_credit() {
    let terms = Terms { lease_s: 20, presentation: 12, backlog: 2, ..Terms::default() };
    let (shop, proxy) = start(|plan| plan.terms = terms).await;
    let files = "--network network.toml --key provider.key --folder data";
    let command = format!("facilitator {files} --origin {ORIGIN} --listen 127.0.0.1:0");
    let server = shop.server(&command);
    let settle = async |payer, to| {
        let call = json!({
            "x402Version": 2,
            "paymentPayload": shop.steps(payer, to),
            "paymentRequirements": shop.terms(PRICE),
        });
        shop.agent(0).call(&format!("POST {}/settle", server.url), None, &call).await.json().await
    };
    for payer in 0..2 {
        assert_eq!(settle(payer, 1).await["success"], true);
    }

    proxy.mute();
    let lost = futures_util::future::join(settle(0, 1), settle(1, 3));
    let rooted = async {
        shop.await_metric(&server, "till_undecided", 1).await;
        shop.await_root(4).await;
    };
    tokio::select! {
        answers = lost => panic!("{answers:?}"),
        () = rooted => {}
    }
    drop(server);
    shop.kill_and_freeze_hub().await;
    shop.fleet.client().wind_up(&shop.owner(), HUB).await.unwrap();
    assert!(shop.fleet.client().hub(HUB).await.unwrap().has_paid_out());

    assert_eq!(shop.credit_once_decided(&shop.server(&command)).await, 2.0);
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn after_the_hub_has_paid_out_a_voucher_that_never_paid_takes_nobodys_credit() {
    let terms = Terms { lease_s: 20, presentation: 12, backlog: 2, ..Terms::default() };
    let (shop, proxy) = start(|plan| plan.terms = terms).await;
    let gate = shop.gate("a", "");
    shop.introduce(&gate, 3).await;

    proxy.mute();
    let refused = (0..3).map(|more| shop.steps(2, BEYOND_DEPOSIT + more));
    let payments = Vec::from_iter(refused.chain([shop.steps(1, 6)]));
    let _requests = shop.leave_undecided(&gate, &payments).await;
    shop.await_root(8).await;
    drop(gate);
    shop.kill_and_freeze_hub().await;
    shop.fleet.client().wind_up(&shop.owner(), HUB).await.unwrap();

    let gate = shop.gate("a", "");
    assert_eq!(shop.credit_once_decided(&gate).await, 5.0);
    assert_eq!(shop.credit(&gate, 1).await, 5 * PRICE);
}
