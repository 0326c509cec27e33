//! The hub is not frozen, but it has forgotten the attempt, or has stopped taking vouchers.

use meterline_cluster::Plan;
use meterline_protocol::ledger::Action;
use tokio::time::timeout;

use crate::{
    HUB, start,
    world::{EVER, PRICE},
};

/// The hub forgets a statement after two later payments.
fn forgetful(plan: &mut Plan) {
    plan.hub_tuning = toml::toml! {
        [limits]
        retry_horizon = 2
    };
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn a_step_that_the_hub_has_forgotten_is_credit_while_its_payer_goes_on_paying() {
    let (shop, proxy) = start(forgetful).await;
    let (survivor, dying, mut leaver) = (shop.instance(), shop.instance(), shop.instance());
    shop.buy_step(&dying, 0, 1).await;
    shop.buy_step(&leaver, 1, 1).await;

    proxy.mute();
    let _request = shop.leave_undecided(&dying, &[shop.steps(0, 3)]).await;
    shop.replay_in_vain(&dying, 1, 1).await;
    shop.await_root(4).await;
    drop(dying);
    proxy.unmute();
    // The instance that served the replayed step is shut down for good.
    shop.buy_step(&leaver, 1, 2).await;
    leaver.stop().await;
    for step in 4..=9 {
        shop.buy_step(&survivor, 0, step).await;
    }

    let keep_paying = async {
        let mut step = 10;
        while shop.credit(&survivor, 0).await == 0 {
            shop.buy_step(&survivor, 0, step).await;
            step += 1;
        }
    };
    timeout(EVER, keep_paying).await.unwrap();
    shop.await_metric(&survivor, "till_undecided", 0).await;
    assert_eq!([shop.credit(&survivor, 0).await, shop.credit(&survivor, 1).await], [2 * PRICE, 0]);
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn a_drained_hub_repeats_the_receipt() {
    let (shop, proxy) = start(|_| ()).await;
    let gate = shop.gate("a", "");
    shop.buy_step(&gate, 0, 1).await;
    proxy.mute();
    let _request = shop.leave_undecided(&gate, &[shop.steps(0, 2)]).await;
    shop.await_root(2).await;
    drop(gate);
    proxy.unmute();

    let close = Action::CloseHub { hub: HUB, successor: None };
    shop.fleet.ledger().execute(&shop.owner(), close).await.unwrap();
    shop.fleet.client().drain(&shop.owner(), HUB).await.unwrap();
    assert_eq!(shop.credit_once_decided(&shop.gate("a", "")).await, 1.0);
}

/// Each of two stores that knew nothing of the other would take the other's sales for lost answers.
#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn a_second_store_must_replace_the_first_and_then_pays_for_no_old_work() {
    let (shop, proxy) = start(forgetful).await;
    let first = shop.gate("a", "");
    for step in 1..=5 {
        shop.buy_step(&first, 0, step).await;
    }
    let complaint = shop.refusal_to_start("b");
    assert!(complaint.contains("forget-store"), "{complaint}");

    drop(first);
    shop.run("forget-store --network network.toml --key provider.key");
    let second = shop.gate("b", "");
    shop.buy_step(&second, 1, 1).await;
    assert!(shop.refusal_to_start("a").contains("forget-store"));

    // It gives again the one call that the last voucher bought.
    shop.buy_step(&second, 0, 5).await;
    // The new store has no record of the five steps that this payment repeats.
    proxy.mute();
    let _request = second.begin("/work", &shop.steps(0, 4), "\r\n").await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    drop(second);
    proxy.unmute();
    let second = shop.gate("b", "");
    shop.replay_in_vain(&second, 0, 4).await;
    assert_eq!(shop.credit_once_decided(&second).await, 0.0);
    shop.assert_earned(6 * PRICE).await;
}
