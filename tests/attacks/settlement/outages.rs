//! Accidents: the validators are away, or an operator restores a hub from a backup.

use std::{fs, path::Path, process::Command, time::Duration};

use meterline_client::{Outcome, Reason};
use meterline_cluster::Group;
use meterline_host::memory;
use meterline_keeper::Policy;
use meterline_protocol::{Amount, Height, ledger::Terms};

use crate::{
    shop::{HUB, Shop, until},
    short_terms,
};

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn an_outage_of_every_validator_beyond_the_lease_costs_only_time() {
    let shop = Shop::start(short_terms()).await;
    let keeper = shop.keeper(Policy::default());
    let _watcher = shop.spawn("claim --watch --threshold 1");
    shop.pay(&keeper, 0, 200).await;
    shop.await_earnings(200).await;

    shop.kill(Group::Validators);
    shop.pay(&keeper, 1, 900).await;
    let fee_money = shop.balance(&shop.key).await;
    shop.await_blocks(12).await;
    assert_eq!(shop.balance(&shop.key).await, fee_money, "the watcher sent a transaction");

    shop.restart(Group::Validators);
    shop.await_earnings(1100).await;
    shop.fleet.client().settled(HUB).await.unwrap();
    shop.pay(&keeper, 0, 300).await;
    shop.await_earnings(1200).await;
    assert_eq!(shop.hub().await.frozen, None);
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn an_outage_of_every_validator_beyond_every_window_costs_only_time() {
    const CAP: u64 = 50;
    let shop = Shop::start(Terms { silence: 14, ..short_terms() }).await;
    let keeper = shop.keeper(Policy { cap: Some(Amount(CAP)), ..Policy::default() });
    let _watcher = shop.spawn("claim --watch");
    shop.pay(&keeper, 0, CAP).await;
    until("a root", async || keeper.exposure()[0].amount == Amount::ZERO).await;

    shop.kill(Group::Validators);
    for total in (10..=CAP).step_by(10) {
        shop.pay(&keeper, 1, total).await;
    }
    let beyond = keeper.accept(shop.sign(1, CAP + 10), Some(Amount(10))).await.unwrap();
    assert_eq!(beyond, Outcome::Refused(Reason::OverCap { room: Amount::ZERO }));
    // The watcher has no proofs, so it leaves the hub alone. But anyone may freeze a silent hub.
    let closes = shop.fleet.client().freeze(&shop.owner(), HUB).await.unwrap().closes;
    shop.fleet.ledger().reach(Height(closes.0 + 1)).await.unwrap();

    // What was in no root has been reserved, and so is paid late. Nothing is locked.
    shop.restart(Group::Validators);
    shop.assert_pays_out(&[CAP, CAP]).await;
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn a_hub_restored_from_a_backup_stops_and_locks_nothing() {
    let shop = Shop::start(short_terms()).await;
    let keeper = shop.keeper(Policy::default());
    let hub = shop.fleet.members(Group::Hub(HUB)).next().unwrap();
    let backup = hub.folder.join("backup");
    shop.pay(&keeper, 0, 100).await;
    hub.kill();
    assert!(Command::new("cp").arg("-r").arg(&hub.data).arg(&backup).status().unwrap().success());
    hub.start().unwrap();
    shop.pay(&keeper, 1, 700).await;
    shop.fleet.client().settled(HUB).await.unwrap();

    // The ledger is paused, so the hub seals an old epoch again before it can read the real root.
    hub.kill();
    fs::remove_dir_all(&hub.data).unwrap();
    fs::rename(&backup, &hub.data).unwrap();
    // It is restored onto another machine, since its own would refuse the folder.
    memory::forget(&hub.data).unwrap();
    memory::forget_lasting(&hub.data).unwrap();
    shop.fleet.members(Group::Ledger).for_each(|node| node.pause().unwrap());
    hub.start().unwrap();
    let route = shop.fleet.route(HUB);
    let status = async || route.status(0, Duration::from_secs(1)).await;
    until("the restored hub", async || status().await.is_ok()).await;
    adopt(&hub.config);
    // Its validators refuse it too, and are overridden.
    let is_refused = async || fs::read_to_string(&hub.log).unwrap().contains("this group lacks");
    until("the validators' objection", is_refused).await;
    adopt(&hub.config);
    tokio::time::sleep(Duration::from_secs(3)).await;
    shop.fleet.members(Group::Ledger).for_each(|node| node.resume().unwrap());

    until("it to stop", async || status().await.is_ok_and(|it| it.foreign_root.is_some())).await;
    until("its reason", async || fs::read_to_string(&hub.log).unwrap().contains("backup")).await;
    let spent_again = shop.provider().with_patience(Duration::from_secs(2));
    let outcome = spent_again.accept(shop.sign(1, 1000), Some(Amount(1000))).await;
    assert!(matches!(outcome, Outcome::Unknown { .. }), "{outcome:?}");
    shop.freeze().await;
    shop.assert_pays_out(&[100, 700]).await;
}

/// Gives an operator's word for a replica's folder.
fn adopt(config: &Path) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meterline"));
    command.args(["hub", "member", "adopt", "--node"]).arg(config);
    let advice = String::from_utf8(command.output().unwrap().stderr).unwrap();
    let option = advice.split('`').nth(1).expect("the refusal names the start");
    assert!(command.args(option.split(' ')).output().unwrap().status.success());
}
