//! The hub is frozen before the server can ask it again.

use meterline_cluster::Group;
use meterline_protocol::ledger::Terms;
use serde_json::json;

use crate::{
    HUB, start,
    world::{ORIGIN, PRICE},
};

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn by_default_a_step_in_the_frozen_root_is_credit_and_a_replay_or_a_gap_is_not() {
    let (shop, proxy) = start(|_| ()).await;
    let gate = shop.gate("a", "");
    for step in 1..=3 {
        shop.buy_step(&gate, 1, step).await;
    }
    proxy.mute();
    // The root will hold the first three vouchers, but the third has bought work already.
    let payments = [shop.steps(0, 2), shop.steps(3, 4), shop.steps(1, 3), shop.steps(2, 5)];
    let _requests = shop.leave_undecided(&gate, &payments).await;
    shop.await_root(9).await;
    drop(gate);
    shop.kill_and_freeze_hub().await;

    // The second start shows that the credit is in the store, and is given only once.
    for _ in 0..2 {
        assert_eq!(shop.credit_once_decided(&[&shop.gate("a", "")]).await, 6.0);
    }
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn of_several_instances_one_gives_the_credit_and_none_pays_for_anothers_work() {
    let (shop, proxy) = start(|_| ()).await;
    let gates = [shop.instance(), shop.instance()];
    // The first gateway takes the step before, so to it the replay looks like the pair's next step.
    shop.buy_step(&gates[0], 0, 1).await;
    shop.buy_step(&gates[1], 0, 2).await;

    // One honest payer is at the member alone, and another has tried its voucher at both.
    proxy.mute();
    let _at_holder = shop.leave_undecided(&gates[0], &[shop.steps(0, 2), shop.steps(1, 2)]).await;
    let _at_member = shop.leave_undecided(&gates[1], &[shop.steps(1, 2), shop.steps(2, 4)]).await;
    shop.await_root(8).await;
    drop(gates);
    shop.kill_and_freeze_hub().await;

    // The holder cannot decide alone, and the member's absence must cost only time.
    let holder = shop.instance();
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    assert_eq!(shop.metric(&holder, "till_undecided").await, 2.0);
    assert_eq!(shop.credit_once_decided(&[&holder, &shop.instance()]).await, 6.0);
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn a_step_that_is_paid_only_within_another_instances_later_receipt_is_credit() {
    let (shop, proxy) = start(|_| ()).await;
    let (holder, member) = (shop.instance(), shop.instance());
    shop.buy_step(&member, 0, 1).await;
    shop.await_root(1).await;
    shop.fleet.members(Group::Validators).for_each(|node| node.kill());

    proxy.mute();
    let _request = shop.leave_undecided(&member, &[shop.steps(0, 2)]).await;
    // No root will say when the hub has the voucher, but the next step is refused until it does.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    drop(member);
    proxy.unmute();
    shop.buy_step(&holder, 0, 3).await;
    shop.kill_and_freeze_hub().await;
    shop.fleet.members(Group::Validators).for_each(|node| node.start().unwrap());

    assert_eq!(shop.credit_once_decided(&[&shop.instance(), &holder]).await, 1.0);
    let presented = shop.fleet.ledger().recovered(HUB, shop.agent(0).provider).await.unwrap();
    assert_eq!(presented.0, 2 * PRICE);
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn a_facilitator_that_returns_after_the_hub_has_paid_out_still_gives_the_credit() {
    let terms = Terms { lease_s: 20, presentation: 12, backlog: 2, ..Terms::default() };
    let (shop, proxy) = start(|plan| plan.terms = terms).await;
    let files = "--network network.toml --key provider.key --folder data";
    let command = format!("facilitator {files} --origin {ORIGIN} --listen 127.0.0.1:0");
    let server = shop.server(&command);
    let settle = async |payer, from, to| {
        let call = json!({
            "x402Version": 2,
            "paymentPayload": shop.steps(payer, to),
            "paymentRequirements": shop.terms(PRICE),
        });
        shop.agent(0).call(&format!("POST {}/settle", server.url), None, &call).await.json().await
    };
    assert_eq!(settle(0, 0, 1).await["success"], true);

    proxy.mute();
    let lost = futures_util::future::join(settle(0, 0, 1), settle(1, 0, 2));
    let rooted = async {
        shop.await_metric(&server, "till_undecided", 2).await;
        shop.await_root(3).await;
    };
    tokio::select! {
        answers = lost => panic!("{answers:?}"),
        () = rooted => {}
    }
    drop(server);
    shop.kill_and_freeze_hub().await;
    shop.fleet.client().wind_up(&shop.owner(), HUB).await.unwrap();
    assert!(shop.fleet.client().hub(HUB).await.unwrap().has_paid_out());

    assert_eq!(shop.credit_once_decided(&[&shop.server(&command)]).await, 2.0);
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn after_the_hub_has_paid_out_a_voucher_that_never_paid_takes_nobodys_credit() {
    let terms = Terms { lease_s: 20, presentation: 12, backlog: 2, ..Terms::default() };
    let (shop, proxy) = start(|plan| plan.terms = terms).await;
    let gate = shop.gate("a", "");
    shop.buy_step(&gate, 0, 1).await;

    // The second payer's vouchers are all early, so the hub accepts none of them.
    proxy.mute();
    let early = (2..5).map(|step| shop.steps(2, step));
    let payments = Vec::from_iter(early.chain([shop.steps(1, 5)]));
    let _requests = shop.leave_undecided(&gate, &payments).await;
    shop.await_root(6).await;
    drop(gate);
    shop.kill_and_freeze_hub().await;
    shop.fleet.client().wind_up(&shop.owner(), HUB).await.unwrap();

    let mut gate = shop.gate("a", "");
    assert_eq!(shop.credit_once_decided(&[&gate]).await, 5.0);
    gate.stop().await;
    assert_eq!(shop.stored_credit("a", 1).await, 5 * PRICE);
}
