//! An `accept` that is interrupted loses nothing.

use meterline_client::Outcome;
use meterline_cluster::Group;
use meterline_keeper::Policy;
use meterline_protocol::{Amount, Submission, ledger::Terms};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    commands::retry_in,
    shop::{DEPOSIT, HUB, Shop, until},
};

#[tokio::test]
async fn a_repeat_under_the_callers_request_id_gets_the_first_verdict_and_no_other_does() {
    let shop = Shop::start(Terms::default()).await;
    // With no root, the first payment leaves no room under the cap of 100.
    shop.kill(Group::Validators);
    for (total, options, expected, words) in [
        (90, "--request a", 0, "paid 90"),
        (90, "--request a", 0, "paid 90"),
        (90, "--request a --cap 100", 0, "paid 90"),
        (90, "--request a --receipts other", 3, "unknown"),
        (90, "--request b", 1, "Refused"),
        (90, "--request d --json", 1, "replay"),
        (180, "--request c --cap 100", 1, "Refused"),
        (180, "--request c", 1, "at most 10 more"),
    ] {
        let accept = format!("accept {} --price 90 {options}", json!(shop.sign(0, total)));
        let (code, said) = shop.try_run(&accept).await;
        assert!(code == expected && said.contains(words), "{options}: {code}: {said}");
    }
    assert_eq!(shop.keeper(Policy::default()).statement().await.unwrap()[0].receipted, Amount(90));
}

#[tokio::test]
async fn a_refusal_is_repeated_unless_another_run_of_its_request_has_charged_the_payer() {
    let shop = Shop::start(Terms::default()).await;
    shop.run(&format!("accept {} --request first", json!(shop.sign(0, 1)))).await;
    let (keeper, voucher) = (shop.keeper(Policy::default()), shop.sign(1, 90));
    let accept = format!("accept {} --price 90 --request a --json", json!(voucher));
    let (_, said) = shop.try_run(&format!("{accept} --receipts other")).await;
    let said: Value = serde_json::from_str(said.lines().next().unwrap()).unwrap();
    let attempt = said["submission"]["attempt"].as_str().unwrap().parse().unwrap();
    let stalled = Submission { voucher, attempt, price: Some(Amount(90)) };
    keeper.begin_request(attempt).await.unwrap();

    for options in [" --cap 10", ""] {
        let (code, said) = shop.try_run(&format!("{accept}{options}")).await;
        assert!(code == 1 && said.contains("over_cap"), "{code}: {said}");
    }
    // The stalled run sends its voucher at last, and is killed.
    assert!(matches!(keeper.provider().submit_new(stalled).await, Outcome::Paid(_)));
    assert!(shop.run(&accept).await.contains(r#""outcome":"paid""#));

    let alone = format!("accept {} --request b", json!(shop.sign(2, DEPOSIT.0 + 1)));
    let refusal = shop.try_run(&alone).await;
    shop.kill(Group::Hub(HUB));
    let repeat = shop.try_run(&alone).await;
    assert_eq!((repeat.0, repeat.1.lines().next()), (1, refusal.1.lines().next()));
}

#[tokio::test]
async fn accept_prints_a_verdict_before_it_obeys_a_signal() {
    let shop = Shop::start(Terms::default()).await;
    shop.run(&format!("accept {} --request first", json!(shop.sign(0, 1)))).await;
    let db = rusqlite::Connection::open(shop.file()).unwrap();
    let noted = || db.query_one("SELECT count(*) FROM attempts", [], |row| row.get::<_, u32>(0));
    shop.kill(Group::Hub(HUB));
    let mut retries = Vec::new();
    for (payer, signal) in [(1, Signal::INT), (2, Signal::TERM)] {
        let accept = format!("accept {} --request a --price 90", json!(shop.sign(payer, 90)));
        let when_sent = async {
            until("the attempt", async || noted().unwrap() > payer).await;
            Some(signal)
        };
        let (code, said) = shop.try_run_until(&accept, when_sent).await;
        assert_eq!(code, 3, "{said}");
        retries.push(retry_in(&said));
    }
    shop.restart(Group::Hub(HUB));
    shop.fleet.client().settled(HUB).await.unwrap();
    for retry in retries {
        assert!(shop.run(&retry).await.contains("paid 90"));
    }
}
