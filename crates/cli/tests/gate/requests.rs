//! Routes that are priced by the request.

use std::cell::Cell;

use futures_util::future::{join_all, select_all};
use meterline_cluster::Group;
use meterline_gate::x402::{self, Payment};
use meterline_protocol::{HubId, ProviderId, Receipt};
use serde_json::{Value::Null, json};
use tokio::time::timeout;

use crate::{
    PROGRAM, shop,
    world::{
        DEPOSIT, EVER, PRICE, Shop, UNIT_PRICE,
        api::{CHAT, Prompt},
    },
};

#[tokio::test]
async fn a_request_is_served_after_its_receipt_and_bad_ones_cause_no_work() {
    let shop = shop(1).await;
    let (gate, agent, terms) = (shop.gate("a", ""), shop.agent(0), shop.terms(PRICE));
    let work = format!("{}/work/1?q=2", gate.url);
    let offer = agent.call(&format!("GET {work}"), None, &Null).await;
    let required: serde_json::Value =
        x402::from_header(&offer.0.headers()[x402::REQUIRED]).unwrap();
    assert_eq!((offer.status(), &required["accepts"]), (402, &json!([terms])));

    let changed = |pointer: &str, value| {
        let mut payment = json!(agent.payment(&terms, PRICE, PRICE));
        *payment.pointer_mut(pointer).unwrap() = value;
        x402::to_header(&payment)
    };
    // The signer really signs these, so that they get past the check of the signatures.
    let signed_for = |account: &str, provider| {
        let mut agent = agent.clone();
        agent.account = account.parse().unwrap();
        agent.provider = ProviderId(provider);
        x402::to_header(&agent.payment(&terms, PRICE, PRICE))
    };
    let too_much = agent.payment(&terms, DEPOSIT + 1, DEPOSIT + 1);
    let cases = [
        ("%%%".parse().unwrap(), 400, "invalid_payload"),
        (x402::to_header(&json!([])), 400, "invalid_payload"),
        (changed("/x402Version", json!(1)), 400, "invalid_x402_version"),
        (changed("/payload/order/limit", json!("-1")), 400, "invalid_payload"),
        (changed("/payload/order/call", json!("11")), 400, "invalid_payload"),
        (x402::to_header(&agent.payment(&terms, PRICE, 9)), 402, "invalid_payment_requirements"),
        (changed("/payload/voucher/total", json!(10)), 400, "invalid_payload"),
        (changed("/accepted/amount", json!("9")), 402, "invalid_payment_requirements"),
        (changed("/accepted/network", json!("eip155:1")), 402, "invalid_payment_requirements"),
        (changed("/payload/voucher/total", json!("20")), 402, "meterline_bad_signature"),
        (changed("/payload/order", Null), 402, "meterline_no_binding"),
        (changed("/payload/order/origin", json!(gate.url)), 402, "meterline_wrong_origin"),
        (changed("/payload/order/signature", json!("00".repeat(64))), 402, "meterline_bad_binding"),
        (signed_for("0/1", 0), 402, "meterline_bad_signature"),
        (signed_for("0/99", 0), 402, "meterline_unknown_account"),
        (signed_for("9/0", 0), 402, "meterline_unknown_account"),
        (signed_for("0/0", 1), 402, "meterline_refused"),
        (x402::to_header(&too_much), 402, "insufficient_funds"),
    ];
    for (header, status, reason) in cases {
        let answer = agent.call(&format!("POST {work}"), Some(header), &Null).await;
        assert_eq!((answer.status(), answer.reason()), (status, reason.into()));
        let is_told_the_total = answer.settlement().extra.total.is_some();
        assert_eq!(is_told_the_total, reason == "insufficient_funds", "{reason}");
        assert_eq!(answer.json().await["error"]["code"], reason);
    }
    for (path, status) in [("/other", 404), ("/free/../work", 400), ("/free?meterline-call=1", 400)]
    {
        assert_eq!(
            agent.call(&format!("GET {}{path}", gate.url), None, &Null).await.status(),
            status
        );
    }
    assert_eq!(shop.api.calls(), 0);

    let answer = agent.buy(&work, &terms, PRICE, &json!(7)).await;
    let receipt = hex::decode(answer.settlement().extra.receipt.unwrap()).unwrap();
    let receipt: Receipt = borsh::from_slice(&receipt).unwrap();
    assert_eq!(receipt.verify(&shop.fleet.layout().hubs[0].0), Ok(()));
    let seen = json!({
        "target": "/work/1?q=2", "payer": "0/0", "payment": null, "authorization": "ours", "body": "7",
        "host": shop.api.url.trim_start_matches("http://"),
    });
    assert_eq!(answer.json().await, seen);
    let free = agent.call(&format!("GET {}/free", gate.url), None, &Null).await;
    assert_eq!(free.json().await["payer"], Null);
    shop.assert_earned(PRICE).await;
}

#[tokio::test]
async fn the_api_can_name_a_lower_cost_and_a_redirect_to_a_priced_route_is_free() {
    let shop = shop(1).await;
    let (gate, agent, terms) = (shop.gate("a", ""), shop.agent(0), shop.terms(PRICE));
    let own_url = format!("/work/moved?location={}/work/1", shop.api.url);
    // The query becomes the headers of the API's answer.
    let cases = [
        ("/metered?x-cost=3", 3),
        ("/metered?x-cost=$0.000004", 4),
        ("/metered?x-cost=0", 0),
        ("/metered?x-cost=9999", PRICE),
        ("/metered?x-cost=3.5", 4),
        ("/metered?x-cost=-1", 0),
        ("/metered", PRICE),
        ("/work/1?x-cost=3", PRICE),
        ("/work/moved?location=/work/1", 0),
        (&own_url, 0),
        ("/work/moved?location=all/", 0),
        ("/work/moved?location=./all/", 0),
        ("/work/moved?location=?page=1", 0),
        ("/work/moved?location=../free", PRICE),
        ("/work/moved?location=/free", PRICE),
        ("/work/moved?location=//cdn.example/work/1", PRICE),
        ("/work/moved?location=https://cdn.example/work/1", PRICE),
    ];
    let mut credit = 0;
    for (target, cost) in cases {
        let answer = agent.buy(&format!("{}{target}", gate.url), &terms, PRICE, &Null).await;
        credit += PRICE - cost;
        assert_eq!(answer.credit(), credit, "{target}");
        if target.starts_with("/metered") {
            assert_eq!(answer.settlement().extra.bill.unwrap().charged.0.0, cost);
            assert!(!answer.0.headers().contains_key("x-cost"));
        }
        if target == own_url {
            assert_eq!(answer.0.headers()["location"], "/work/1");
        }
        answer.text().await;
    }
    shop.await_metric(&gate, "till_owed", credit).await;
}

#[tokio::test]
async fn large_bodies_pass_both_ways_and_only_a_sound_connection_is_used_again() {
    let shop = shop(1).await;
    let gate = shop.gate("a", "upstream_drains_bodies = true");
    let (agent, terms) = (shop.agent(0), shop.terms(PRICE));
    let large = json!("x".repeat(1 << 20));
    let echo = large.to_string();
    for path in ["1", "2", "last", "3", "cut", "4", "5", "6"] {
        let answer = agent.buy(&format!("{}/work/{path}", gate.url), &terms, PRICE, &large).await;
        match path {
            "cut" => assert_eq!(answer.status(), 502),
            _ => assert!(answer.json().await["body"] == echo, "{path}"),
        }
    }
    // One to begin with, and one after each that was closed. On a slow machine, some may go stale.
    assert!((3..8).contains(&shop.api.connections()), "{}", shop.api.connections());
    assert_eq!(shop.metric(&gate, "gate_upstream_failures_total").await, 1.0);
}

#[tokio::test]
async fn two_gates_serve_each_payment_once() {
    let shop = shop(3).await;
    let (gates, terms) = ([shop.instance(), shop.instance()], shop.terms(PRICE));
    let urls = gates.each_ref().map(|gate| format!("{}/work", gate.url));
    let (agent, url) = (shop.agent(0), |call: usize| &urls[call % 2]);

    let payment = agent.payment(&terms, PRICE, PRICE);
    let copies = join_all((0..10).map(|call| agent.send(url(call), &payment, &Null))).await;
    let mut reasons: Vec<_> = copies.iter().map(|answer| answer.reason()).collect();
    reasons.sort();
    assert_eq!(reasons, [vec![""], vec!["meterline_replay"; 9]].concat());
    assert_eq!(shop.api.calls(), 1);

    // In the worst order, and with no second try.
    let payments: Vec<Payment> = (2..22).map(|n| agent.payment(&terms, n * PRICE, PRICE)).collect();
    let calls =
        payments.iter().enumerate().rev().map(|(call, it)| agent.send(url(call), it, &Null));
    assert!(join_all(calls).await.iter().all(|answer| answer.status() == 200));
    assert_eq!(shop.api.calls(), 21);

    // It never heard those answers, so it starts from 0, as after losing its state.
    let calls = join_all((0..20).map(|call| agent.buy(url(call), &terms, PRICE, &Null))).await;
    assert!(calls.iter().all(|answer| answer.status() == 200));
    assert_eq!((shop.api.calls(), agent.total()), (41, 41 * PRICE));

    // Later vouchers wait for none that is lost, and what they pay for it stays its payer's.
    let [lost, later @ ..] = [42, 43, 44, 45, 46].map(|n| agent.payment(&terms, n * PRICE, PRICE));
    let calls = later.iter().enumerate().map(|(call, it)| agent.send(url(call), it, &Null));
    assert!(join_all(calls).await.iter().all(|answer| answer.status() == 200));
    let late = agent.send(url(0), &lost, &Null).await;
    assert_eq!((late.status(), late.credit()), (200, 0));
    assert_eq!(shop.api.calls(), 46);
    shop.assert_earned(46 * PRICE).await;
}

#[tokio::test]
async fn a_failed_request_is_credit_that_survives_a_crash_and_only_its_payer_can_spend() {
    let shop = shop(1).await;
    let (gate, agent, terms) = (shop.gate("a", ""), shop.agent(0), shop.terms(PRICE));
    let mut used = Vec::new();
    for (n, path, status) in [(1, "fail", 500), (2, "cut", 502)] {
        used.push(agent.payment(&terms, n * PRICE, PRICE));
        let url = format!("{}/work/{path}", gate.url);
        let answer = agent.send(&url, used.last().unwrap(), &Null).await;
        assert_eq!((answer.status(), answer.credit()), (status, n * PRICE));
    }
    drop(gate);
    let gate = shop.gate("a", "");
    let work = format!("{}/work", gate.url);
    for copy in used {
        let answer = agent.send(&work, &copy, &Null).await;
        assert_eq!(
            (answer.reason(), shop.credit(&gate, 0).await),
            ("meterline_replay".into(), 2 * PRICE)
        );
    }
    let (stranger, short) = (shop.agent(1), "meterline_short");
    let story = [
        ("another payer has none", &stranger, 1, short, 1),
        ("a spent total draws on it", &agent, 0, "", 10),
        ("and so does a small payment", &agent, 22, "", 2),
        ("too small a payment is kept", &agent, 29, short, 9),
        ("and so is too large a one", &agent, 41, "", 11),
    ];
    for (name, agent, total, reason, credit) in story {
        let answer = agent.send(&work, &agent.payment(&terms, total, PRICE), &Null).await;
        assert_eq!((answer.reason(), answer.credit()), (reason.into(), credit), "{name}");
    }
    assert_eq!(shop.api.calls(), 2 + 3);
    shop.assert_earned(3 * PRICE + 11 + 1).await;
}

#[tokio::test]
async fn a_payment_whose_gate_died_before_the_hub_answered_becomes_credit() {
    let shop = shop(1).await;
    let (gate, agent, terms) = (shop.gate("a", ""), shop.agent(0), shop.terms(PRICE));
    let work = format!("{}/work", gate.url);
    let first = agent.payment(&terms, PRICE, PRICE);
    assert_eq!(agent.send(&work, &first, &Null).await.status(), 200);
    let hub = shop.fleet.members(Group::Hub(HubId(0))).next().unwrap();
    hub.pause().unwrap();
    let second = agent.payment(&terms, 2 * PRICE, PRICE);
    let pending = agent.send(&work, &second, &Null).await;
    assert_eq!((pending.status(), pending.reason()), (503, "settlement_pending".into()));
    drop(gate);
    hub.resume().unwrap();

    let gate = shop.gate("a", "");
    let work = format!("{}/work", gate.url);
    // The hub may have dropped it with its connection. The new gate then voids it.
    shop.await_metric(&gate, "till_undecided", 0).await;
    shop.assert_earned(PRICE + shop.credit(&gate, 0).await).await;
    assert_eq!(agent.send(&work, &second, &Null).await.status(), 200);
    assert_eq!(agent.send(&work, &second, &Null).await.reason(), "meterline_replay");
    assert_eq!(shop.api.calls(), 2);
    shop.assert_earned(2 * PRICE).await;
}

#[tokio::test]
async fn a_gate_whose_only_hub_is_down_is_unready_and_holds_nothing_for_its_payments() {
    let shop = shop(1).await;
    let (gate, agent, terms) = (shop.gate("a", ""), shop.agent(0), shop.terms(PRICE));
    let work = format!("POST {}/work/1", gate.url);
    let readyz = format!("GET {}/readyz", gate.http);
    let pay = |total| Some(x402::to_header(&agent.payment(&terms, total, PRICE)));
    assert_eq!(agent.call(&work, pay(PRICE), &Null).await.status(), 200);
    assert_eq!(agent.call(&readyz, None, &Null).await.status(), 200);

    let hub = shop.fleet.members(Group::Hub(HubId(0))).next().unwrap();
    hub.kill();
    shop.await_metric(&gate, "till_blocked{hub=\"0\"}", 1).await;
    let unready = agent.call(&readyz, None, &Null).await;
    assert_eq!(unready.status(), 503);
    assert!(unready.text().await.contains("hub 0 cannot be reached"));
    let refused = agent.call(&work, pay(2 * PRICE), &Null).await;
    assert_eq!((refused.status(), refused.reason()), (503, "meterline_busy".into()));
    assert_eq!(shop.metric(&gate, "till_undecided").await, 0.0);

    hub.start().unwrap();
    assert_eq!(agent.call(&work, pay(2 * PRICE), &Null).await.status(), 200);
    assert_eq!(agent.call(&readyz, None, &Null).await.status(), 200);
    shop.assert_earned(2 * PRICE).await;
}

#[tokio::test]
async fn a_payment_that_is_over_the_cap_is_not_taken() {
    let shop = shop(1).await;
    let (gate, agent) = (shop.gate("a", &format!("cap = {PRICE}")), shop.agent(0));
    let (work, terms) = (format!("POST {}/work/1", gate.url), shop.terms(PRICE));
    let pay = |step| Some(x402::to_header(&agent.payment(&terms, step, step)));
    let ahead = agent.call(&work, pay(PRICE + 1), &Null).await;
    assert_eq!((ahead.status(), ahead.reason()), (503, "meterline_busy".into()));
    let (chat, body) = (format!("{}{CHAT}", gate.url), Prompt::default().body());
    let over = agent.buy(&chat, &shop.model_terms(&gate).await, UNIT_PRICE, &body).await;
    assert_eq!((over.status(), over.reason()), (402, "meterline_refused".into()));
    assert_eq!(agent.call(&work, pay(PRICE), &Null).await.status(), 200);
    shop.assert_earned(PRICE).await;
    assert_eq!(shop.sales("a"), [format!("/work/*,,0/0,1,{PRICE},0")]);
}

#[tokio::test]
async fn under_load_and_kills_every_payment_ends_as_a_sale_or_as_credit() {
    const PAYERS: usize = 64;
    let shop = Shop::start(PROGRAM.into(), 1, PAYERS).await;
    let served = Cell::new(0);
    for _ in 0..6 {
        let gate = shop.gate("a", "");
        let (url, terms) = (format!("{}/work/1", gate.url), shop.terms(PRICE));
        let enough = served.get() + 500;
        let buy_until_enough = async |payer| {
            let agent = shop.agent(payer);
            while served.get() < enough {
                let answer = agent.buy(&url, &terms, PRICE, &Null).await;
                served.set(served.get() + u64::from(answer.status() == 200));
            }
        };
        // When the first payer stops, all the others have payments under way.
        let payers = select_all((0..PAYERS).map(|payer| Box::pin(buy_until_enough(payer))));
        let under_way = timeout(EVER, payers).await.unwrap();
        drop(gate);
        drop(under_way);
    }

    let gate = shop.gate("a", "");
    shop.await_metric(&gate, "till_undecided", 0).await;
    let credit = shop.metric(&gate, "till_owed").await as u64;
    let charged = |line: &String| line.split(',').nth(4).unwrap().parse::<u64>().unwrap();
    let sold: u64 = shop.sales("a").iter().map(charged).sum();
    assert!(credit > 0 && sold >= (served.get() - 6 * PAYERS as u64) * PRICE, "{credit} {sold}");
    shop.assert_earned(sold + credit).await;
}
