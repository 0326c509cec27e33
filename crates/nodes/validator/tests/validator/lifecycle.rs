//! When a validator takes on a hub, how much it keeps, and when it lets go.

use std::fs;

use meterline_protocol::{
    Amount, Epoch, Height,
    ledger::PendingReplacement,
    validator::{
        Status,
        proofs::{Denied, Query},
    },
};
use meterline_validator::HubVitals;

use crate::{
    Fleet, HUB, ask, assert_proves,
    harness::{Validator, eventually},
    refills::back_up,
};

async fn until_it_has_let_go(validator: &Validator) {
    eventually("it has let go of the hub", async || {
        let is_gone = ask(validator, Epoch(0), Query::Status).await == Err(Denied::UnknownHub);
        (is_gone && validator.files().is_empty()).then_some(())
    })
    .await;
}

#[tokio::test]
async fn the_store_stays_within_a_few_checkpoints() {
    let mut fleet = Fleet::started(1).await;
    let size = |fleet: &Fleet| -> usize {
        back_up(&fleet.validators[0]).iter().map(|(_, bytes)| bytes.len()).sum()
    };
    let mut root = fleet.land(&[0]).await;
    let checkpoint = size(&fleet);
    for _ in 0..100 {
        root = fleet.land(&[0]).await;
    }
    eventually("it is compact", async || (size(&fleet) < 5 * checkpoint).then_some(())).await;
    fleet.validators[0].kill().await;
    fleet.start(0).await;
    assert_proves(&fleet.validators[0], &root).await;
}

#[tokio::test]
async fn leaves_that_no_peer_has_are_no_fault_once_the_hub_has_paid_out() {
    let mut fleet = Fleet::started(2).await;
    fleet.land(&[0, 1]).await;
    fleet.land(&[0, 1]).await;
    fleet.freeze();
    fleet.ledger.block(HUB, |info, _| {
        (info.pool, info.window_closed) = (Amount::ZERO, true);
        Vec::new()
    });
    for validator in &mut fleet.validators {
        validator.kill().await;
        validator.wipe();
    }
    let is_refilling = |hub: &HubVitals| hub.problem().is_some_and(|it| it.contains("refilling"));
    // The peer that is away may have them.
    fleet.start(0).await;
    fleet.validators[0].until("it lacks them", is_refilling).await;
    fleet.start(1).await;
    fleet.validators[0].until("it is sound", |hub| hub.problem().is_none()).await;
    fleet.validators[1].kill().await;
    fleet.validators[0].until("it cannot tell", is_refilling).await;
}

#[tokio::test]
async fn a_frozen_hub_is_kept_even_after_it_has_paid_out() {
    let mut fleet = Fleet::started(2).await;
    let root = fleet.land(&[0, 1]).await;
    fleet.freeze();
    fleet.validators[0].until("it has read the freeze", |hub| hub.status.frozen).await;
    assert_proves(&fleet.validators[0], &root).await;

    fleet.validators[1].kill().await;
    fleet.ledger.block(HUB, |info, _| {
        info.pool = Amount::ZERO;
        Vec::new()
    });
    // While receipts may be presented, providers need their proofs even of an empty pool.
    fleet.start(1).await;
    fleet.validators[1].until_it_holds(&root).await;
    assert_proves(&fleet.validators[1], &root).await;

    fleet.validators[1].kill().await;
    fleet.ledger.block(HUB, |info, _| {
        info.window_closed = true;
        Vec::new()
    });
    fleet.start(1).await;
    for validator in &fleet.validators {
        validator.until_it_holds(&root).await;
        assert_proves(validator, &root).await;
    }

    // One that sees itself replaced lets go. One that starts unlisted may have the last copy.
    fleet.validators[1].kill().await;
    let before = back_up(&fleet.validators[1]);
    fleet.ledger.block(HUB, |info, _| {
        info.validators.clear();
        Vec::new()
    });
    // The first hub that it now reports is the other one.
    fleet.start(1).await;
    until_it_has_let_go(&fleet.validators[0]).await;
    assert_eq!(ask(&fleet.validators[1], Epoch(0), Query::Status).await, Err(Denied::UnknownHub));
    fleet.validators[1].kill().await;
    assert!(!before.is_empty() && back_up(&fleet.validators[1]) == before);
}

#[tokio::test]
async fn a_replacement_refills_during_its_notice_and_the_old_validator_stays_for_one_more_root() {
    let mut fleet = Fleet::started(1).await;
    let root = fleet.land(&[0]).await;
    let new = Validator::new(1);
    let pending = PendingReplacement {
        old: fleet.validators[0].info.key,
        new: new.info.clone(),
        due: Height(0),
    };
    fleet.validators.push(new);
    fleet.ledger.block(HUB, |info, _| {
        info.pending_replacement = Some(pending);
        Vec::new()
    });
    fleet.start(1).await;
    assert!(fleet.validators[1].until_it_holds(&root).await.status.faulty);

    let root = fleet.land(&[0, 1]).await;
    fleet.ledger.block(HUB, |info, _| {
        info.validators = vec![info.pending_replacement.take().unwrap().new];
        Vec::new()
    });
    assert_proves(&fleet.validators[0], &root).await;
    // It may first see that it has been replaced in the block of the next root, so land several.
    eventually("the old validator has stopped serving", async || {
        fleet.land(&[1]).await;
        fleet.validators[0].vitals().hubs.iter().all(|hub| hub.status.hub != HUB).then_some(())
    })
    .await;
    until_it_has_let_go(&fleet.validators[0]).await;
}

#[tokio::test]
async fn an_incoming_validator_that_is_behind_is_ready_once_a_freeze_has_left_it_out() {
    let mut fleet = Fleet::started(1).await;
    fleet.land(&[0]).await;
    fleet.land(&[0]).await;
    fleet.validators[0].kill().await;
    let new = Validator::new(1);
    let old = fleet.validators[0].info.key;
    let pending = PendingReplacement { old, new: new.info.clone(), due: Height(0) };
    fleet.validators.push(new);
    fleet.ledger.block(HUB, |info, _| {
        info.pending_replacement = Some(pending);
        Vec::new()
    });
    fleet.start(1).await;
    fleet.validators[1].until("it is behind", |hub| hub.problem().is_some()).await;

    fleet.freeze();
    fleet.ledger.block(HUB, |info, _| {
        info.pending_replacement = None;
        Vec::new()
    });
    let is_ready = |hub: &HubVitals| hub.status.hub == HUB && hub.problem().is_none();
    let Status { held, newest, .. } =
        fleet.validators[1].until("it is ready", is_ready).await.status;
    assert!(held < newest);
}

#[tokio::test]
async fn a_copy_of_a_store_serves_an_exit_under_any_key() {
    let mut fleet = Fleet::started(1).await;
    fleet.land(&[0]).await;
    let root = fleet.land(&[0]).await;
    fleet.validators[0].kill().await;
    fleet.freeze();

    let mut copy = Validator::new(9);
    copy.config.read_only = true;
    for (file, bytes) in back_up(&fleet.validators[0]) {
        fs::write(copy.config.folder.join(file.file_name().unwrap()), bytes).unwrap();
    }
    let before = back_up(&copy);
    copy.start(&fleet.ledger).await;
    assert_proves(&copy, &root).await;
    assert!(tokio::net::TcpStream::connect(&copy.info.address).await.is_err());
    copy.kill().await;
    assert_eq!(back_up(&copy), before);
}

#[tokio::test]
async fn a_copy_that_holds_nothing_is_not_healthy() {
    let fleet = Fleet::started(1).await;
    let mut copy = Validator::new(9);
    copy.config.read_only = true;
    copy.launch(&fleet.ledger).await;
    eventually("it has read the ledger", async || copy.vitals().ledger_age).await;
    assert_eq!(copy.vitals().problems(), ["its store held no hub's objects when it started"]);
}
