//! Keepers that take bare vouchers on one store in PostgreSQL.

use std::{future::poll_fn, task::Poll, time::Duration};

use futures_util::future::{join_all, maybe_done};
use meterline_client::Outcome;
use meterline_fixture::Postgres as Server;
use meterline_keeper::{Error, Keeper, Location, Policy, Storage, store::Purpose};
use meterline_liar::Thief;
use meterline_payments::Exposure;
use meterline_protocol::{Amount, Epoch, Submission, ledger::Terms};
use tokio::time::{sleep, timeout};

use crate::shop::{HUB, PAYERS, Shop, until};

const CAP: u64 = 100;

fn capped() -> Policy {
    Policy { cap: Some(Amount(CAP)), ..Policy::default() }
}

async fn open(shop: &Shop, server: &Server) -> Keeper {
    Keeper::open_to_sell(shop.provider(), &server.url.parse().unwrap(), capped()).await.unwrap()
}

/// Offers a receipt for 1 that no root will pay, and returns how much was served on it.
async fn serve(shop: &Shop, thief: &Thief, keeper: &Keeper) -> u64 {
    let voucher = shop.sign(0, 1);
    let receipt = thief.false_receipt(voucher, Epoch(1));
    keeper.keep(voucher, &receipt, Purpose::Work).await.is_ok().into()
}

/// An attempt at a payer's first step, of 1.
async fn begin(shop: &Shop, keeper: &Keeper, payer: u32) -> Submission {
    let submission = keeper.provider().attempt(shop.sign(payer, 1), Some(Amount(1)));
    assert_eq!(keeper.objection(&submission).await.unwrap(), None);
    keeper.note_attempt(&submission).await.unwrap();
    submission
}

/// The hub accepts that step, and `keeper` never hears of it.
async fn lose_an_answer(shop: &Shop, keeper: &Keeper, payer: u32) -> Submission {
    let submission = begin(shop, keeper, payer).await;
    assert!(matches!(keeper.provider().submit(submission).await, Outcome::Paid(_)));
    submission
}

async fn recover(keeper: &Keeper, submission: Submission) -> u64 {
    let decision = timeout(Duration::from_secs(100), keeper.recover_work(&submission));
    decision.await.expect("no decision").unwrap().0
}

#[tokio::test]
async fn a_thief_takes_one_cap_from_all_instances_however_often_they_are_replaced() {
    let ((shop, thief), server) = (Shop::with_a_thief(Terms::default()).await, Server::start());
    let mut served = 0;
    for _ in 0..4 {
        let keepers = join_all((0..3).map(|_| open(&shop, &server))).await;
        let offers = keepers.iter().cycle().take(45).map(|it| serve(&shop, &thief, it));
        served += join_all(offers).await.into_iter().sum::<u64>();
    }
    assert_eq!(served, CAP);
}

#[tokio::test]
async fn instances_that_stall_while_the_store_is_named_do_not_restart_its_count() {
    let ((shop, mut thief), server) = (Shop::with_a_thief(Terms::default()).await, Server::start());
    // A new count assumes that these earnings pay for the false receipts that were taken before it.
    thief.receipt(shop.sign(1, 10 * CAP));
    thief.post().await.unwrap();
    let location: Location = server.url.parse().unwrap();
    for naming in ["first", "second"] {
        let resume = async |_| Keeper::resume(shop.provider(), location.clone(), capped()).await;
        let keepers =
            Vec::from_iter(join_all((0..20).map(resume)).await.into_iter().map(Result::unwrap));
        // Each comes one wait further than the last, and then stalls.
        let mut stalled = Vec::new();
        for (waits, keeper) in keepers.iter().enumerate() {
            let (mut start, mut waits) = (Box::pin(maybe_done(keeper.limits(HUB))), 0..waits);
            poll_fn(|context| match start.as_mut().poll(context) {
                Poll::Pending if waits.next().is_some() => Poll::Pending,
                _ => Poll::Ready(()),
            })
            .await;
            stalled.push(start);
        }
        let fill_the_cap = async || {
            let keeper = open(&shop, &server).await;
            join_all((0..=CAP).map(|_| serve(&shop, &thief, &keeper))).await.iter().sum::<u64>()
        };
        assert_eq!(fill_the_cap().await, CAP, "at the {naming} naming");
        join_all(stalled).await;
        assert_eq!(fill_the_cap().await, 0, "after the {naming} naming");
        drop(keepers);
        shop.provider().name_store(None).await.unwrap();
    }
}

#[tokio::test]
async fn a_recovery_waits_if_other_payments_take_its_room_before_it_commits() {
    let (shop, mut thief) = Shop::with_a_thief(Terms::default()).await;
    let mut server = Server::start();
    let (first, second) = (open(&shop, &server).await, open(&shop, &server).await);
    let mut sql =
        |text: &str| server.call(&["sql", &format!("SET search_path = meterline; {text}")]);
    sql("CREATE TABLE paused AS SELECT; GRANT SELECT ON paused TO shop;
        CREATE FUNCTION pause() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            WHILE EXISTS (SELECT FROM paused) LOOP PERFORM pg_sleep(0.02); END LOOP; RETURN new;
        END $$;
        CREATE TRIGGER recovery BEFORE INSERT ON hub FOR EACH ROW WHEN (new.total > 0)
        EXECUTE FUNCTION pause()");
    let lost = begin(&shop, &first, 1).await;
    thief.receipt(lost.voucher);
    thief.post().await.unwrap();
    // Otherwise a recount would make the recovery start again, whatever the room.
    for keeper in [&first, &second] {
        let has_room = async || {
            keeper.expect_news(HUB).await;
            keeper.exposure()[0].room == Amount(CAP + 1)
        };
        until("the root", has_room).await;
    }

    let race = async {
        while sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'").is_empty() {
            sleep(Duration::from_millis(50)).await;
        }
        let voucher = shop.sign(0, CAP + 1);
        second.keep(voucher, &thief.false_receipt(voucher, Epoch(4)), Purpose::Work).await.unwrap();
        sql("DELETE FROM paused");
        shop.await_blocks(2).await;
        assert_eq!(sql("SELECT total FROM hub"), (CAP + 1).to_string());
        thief.catch_up().await.unwrap();
        thief.receipt(shop.sign(2, 1));
        thief.post().await.unwrap();
    };
    tokio::join!(async { assert_eq!(recover(&first, lost).await, 1) }, race);
}

#[tokio::test]
async fn a_requests_refusal_is_repeated_for_a_day() {
    let (shop, mut server) = (Shop::start(Terms::default()).await, Server::start());
    let keeper = open(&shop, &server).await;
    let Storage::Postgres(database) = keeper.store() else { panic!() };
    let voucher = serde_json::json!(shop.sign(0, 90));
    let accept = format!("accept {voucher} --price 90 --request a --receipts {}", server.url);
    assert_eq!(shop.try_run(&format!("{accept} --cap 10")).await.0, 1);
    for (hours, expected) in [(24, 1), (26, 0)] {
        let age = format!("UPDATE meterline.record SET written = now() - interval '{hours} hours'");
        server.call(&["sql", &age]);
        database.delete_old_rows().await.unwrap();
        let (code, said) = shop.try_run(&accept).await;
        assert_eq!(code, expected, "after {hours} hours: {said}");
    }
}

#[tokio::test]
async fn parallel_payments_under_the_cap_are_all_served_and_a_root_makes_room_for_all() {
    let (shop, server) = (Shop::start(Terms::default()).await, Server::start());
    let keepers = [open(&shop, &server).await, open(&shop, &server).await];
    for total in 1..=3 {
        let pay = |payer| shop.pay(&keepers[payer as usize % 2], payer, total);
        join_all((0..PAYERS).map(pay)).await;
        shop.fleet.client().settled(HUB).await.unwrap();
        let has_room = |it: &Keeper| it.exposure()[0].room == Amount(CAP);
        until("room", async || keepers.iter().all(has_room)).await;
    }
    assert_eq!(keepers[0].statement().await.unwrap()[0].trouble, None);
}

#[tokio::test]
async fn a_dead_instances_receipt_is_paid_after_new_counts_and_a_false_one_is_reported() {
    let ((shop, mut thief), server) = (Shop::with_a_thief(Terms::default()).await, Server::start());
    let (keeper, voucher) = (open(&shop, &server).await, shop.sign(1, 20));
    keeper.keep(voucher, &thief.receipt(voucher), Purpose::Work).await.unwrap();
    for _ in 0..10 {
        assert_eq!(serve(&shop, &thief, &keeper).await, 1);
    }
    drop(keeper);
    shop.freeze().await;
    for _ in 0..2 {
        shop.run("forget-store --lost").await;
        drop(open(&shop, &server).await);
    }
    let (code, said) =
        shop.try_run(&format!("exit --hub 0 --json --receipts {}", server.url)).await;
    assert!(code == 1 && said.contains("9 is unpaid"), "{code}: {said}");
    assert_eq!(shop.earnings().await, Amount(21));
}

#[tokio::test]
async fn after_all_instances_are_lost_a_lost_answer_is_owed_its_step_and_a_replay_nothing() {
    let (shop, server) = (Shop::start(Terms::default()).await, Server::start());
    let (first, second) = (open(&shop, &server).await, open(&shop, &server).await);
    shop.pay(&second, 2, 1).await;
    let lost = [lose_an_answer(&shop, &first, 0).await, lose_an_answer(&shop, &second, 1).await];
    let replay = begin(&shop, &first, 2).await;
    drop((first, second));
    shop.run("forget-store").await;

    let (first, second) = (open(&shop, &server).await, open(&shop, &server).await);
    assert_eq!(first.recover(&replay).await.unwrap(), Amount::ZERO);
    for _ in 0..2 {
        assert_eq!(tokio::join!(recover(&first, lost[1]), recover(&second, lost[0])), (1, 1));
    }
    assert_eq!(first.statement().await.unwrap()[0].trouble, None);
}

#[tokio::test]
async fn a_step_that_two_instances_tried_is_given_once_while_its_payer_pays_on() {
    let (shop, server) = (Shop::start(Terms::default()).await, Server::start());
    let (first, second) = (open(&shop, &server).await, open(&shop, &server).await);
    let (original, copy) = (lose_an_answer(&shop, &second, 0).await, begin(&shop, &first, 0).await);
    let Outcome::Paid(receipt) = second.provider().submit(original).await else { panic!() };
    let Storage::Postgres(database) = second.store() else { panic!() };
    let keep_paying = async {
        for total in 2.. {
            let _ = second.accept(shop.sign(0, total), None).await.unwrap();
            sleep(Duration::from_millis(200)).await;
            if total % 25 == 0 {
                database.delete_old_rows().await.unwrap();
            }
        }
    };
    let recovered = async {
        sleep(Duration::from_secs(6)).await;
        timeout(Duration::from_secs(100), first.recover(&copy)).await.unwrap().unwrap()
    };
    tokio::select! {
        owed = recovered => assert_eq!(owed, Amount(1)),
        () = keep_paying => unreachable!(),
    }
    let kept = second.keep(original.voucher, &receipt, Purpose::Work).await;
    assert!(matches!(kept, Err(Error::Fenced)), "{kept:?}");
    assert_eq!(second.recover(&original).await.unwrap(), Amount::ZERO);
}

#[tokio::test]
async fn no_voucher_is_sent_while_the_database_is_down_and_the_watcher_outlasts_that() {
    let (shop, mut server) = (Shop::start(Terms::default()).await, Server::start());
    let policy = Policy { threshold: Amount(2), ..Policy::default() };
    let location = server.url.parse().unwrap();
    let keeper = Keeper::open_to_sell(shop.provider(), &location, policy).await.unwrap();
    let story = async {
        shop.pay(&keeper, 0, 1).await;
        server.call(&["kill"]);
        until("the outage to show", async || keeper.store().check().is_err()).await;
        let refused = keeper.accept(shop.sign(0, 2), None).await;
        assert!(matches!(refused, Err(Error::Unavailable { .. })), "{refused:?}");
        sleep(Duration::from_secs(3)).await;
        server.call(&["start"]);
        until("the store", async || keeper.store().check().is_ok()).await;
        shop.pay(&keeper, 0, 2).await;
        shop.await_earnings(2).await;
    };
    tokio::select! {
        error = keeper.watch() => panic!("{error}"),
        () = story => {}
    }
}

#[tokio::test]
async fn a_replay_of_a_step_that_only_a_lost_store_knew_of_gets_no_credit() {
    let (shop, mut server) = (Shop::start(Terms::default()).await, Server::start());
    let keeper = open(&shop, &server).await;
    server.call(&["dump"]);
    shop.pay(&keeper, 1, 1).await;
    drop(keeper);
    server.call(&["restore"]);
    shop.run("forget-store").await;

    let keeper = open(&shop, &server).await;
    let lost = lose_an_answer(&shop, &keeper, 2).await;
    shop.fleet.client().settled(HUB).await.unwrap();
    let replay = begin(&shop, &keeper, 1).await;
    assert_eq!((recover(&keeper, replay).await, recover(&keeper, lost).await), (0, 1));
}
