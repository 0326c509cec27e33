//! A store that cannot be read for a while, or not all at the start.

use std::{sync::atomic::Ordering::SeqCst, time::Duration};

use meterline_protocol::validator::Refusal;
use tokio::time::{sleep, timeout};

use crate::{Fleet, HUB, assert_proves, faulty::Faulty};

#[tokio::test]
async fn the_last_copy_of_a_frozen_root_is_loaded_once_the_store_can_be_read_again() {
    let folder = tempfile::tempdir().unwrap();
    let store = Faulty::in_folder(folder.path());
    let mut fleet = Fleet::new(1);
    fleet.validators[0].store = Some(store.clone());
    fleet.start(0).await;
    let root = fleet.land(&[0]).await;
    fleet.freeze();
    fleet.validators[0].kill().await;

    store.is_unreadable.store(true, SeqCst);
    let recover = async {
        sleep(Duration::from_secs(5)).await;
        store.is_unreadable.store(false, SeqCst);
    };
    tokio::join!(fleet.start(0), recover);
    let validator = &fleet.validators[0];
    let holds = timeout(Duration::from_secs(60), validator.until_it_holds(&root)).await;
    assert!(holds.is_ok(), "it never read its intact store again");
    assert_proves(validator, &root).await;
}

#[tokio::test]
async fn a_start_behind_a_lagging_ledger_loads_its_newest_root_when_that_shows() {
    let mut fleet = Fleet::started(1).await;
    fleet.land(&[0]).await;
    let behind = fleet.ledger.0.borrow().clone();
    fleet.land(&[0]).await;
    let root = fleet.land(&[0]).await;
    fleet.validators[0].kill().await;

    let current = fleet.ledger.0.send_replace(behind);
    fleet.start(0).await;
    fleet.ledger.0.send_replace(current);
    fleet.validators[0].until_it_holds(&root).await;
    assert_proves(&fleet.validators[0], &root).await;
}

#[tokio::test]
async fn a_validator_neither_signs_nor_is_ready_while_it_cannot_read_its_store() {
    for earlier_roots in [0, 3] {
        let folder = tempfile::tempdir().unwrap();
        let store = Faulty::in_folder(folder.path());
        let mut fleet = Fleet::new(1);
        fleet.validators[0].store = Some(store.clone());
        fleet.start(0).await;
        for _ in 0..earlier_roots {
            fleet.land(&[0]).await;
        }
        let offer = fleet.seal(HUB);
        let validator = &fleet.validators[0];
        let until_unready = || {
            validator.until("it says that it cannot read", |hub| {
                hub.problem().is_some_and(|problem| problem.contains("cannot read"))
            })
        };

        store.is_unreadable.store(true, SeqCst);
        if earlier_roots > 0 {
            until_unready().await;
        }
        let answer = validator.offer(offer.root, &offer.frames(16)).await;
        assert!(matches!(answer, Err(Refusal::Store(_))), "{answer:?}");
        until_unready().await;

        store.is_unreadable.store(false, SeqCst);
        validator.until("its store works", |hub| hub.store_error.is_none()).await;
        validator.offer(offer.root, &offer.frames(16)).await.unwrap();
        fleet.ledger.post(offer.root);
        fleet.validators[0].kill().await;
        fleet.start(0).await;
        assert_proves(&fleet.validators[0], &offer.root).await;
    }
}
