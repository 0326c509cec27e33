//! A call is done once and charged once, however often its payer asks, and a used header is worth nothing.

use std::time::Duration;

use meterline_cluster::Group;
use meterline_gate::x402::{self, Payment};
use meterline_host::{Os, System};
use meterline_orders::{CallId, RETENTION_MS};
use meterline_protocol::HubId;
use serde_json::{Value, Value::Null, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};

use crate::{
    shop,
    world::{
        EVER, PRICE, UNIT_PRICE,
        agent::{Agent, Answer, Event},
        api::{CHAT, Prompt},
    },
};

/// All of an answer that a retry must repeat.
async fn contents(answer: Answer) -> Value {
    let settlement = answer.settlement();
    let charged = settlement.extra.bill.map(|bill| (bill.call, bill.charged));
    let header = answer.0.headers().get("x-kind").map(|it| it.to_str().unwrap().to_owned());
    json!([answer.status(), header, settlement.amount, charged, answer.text().await])
}

async fn retry_until_ended(agent: &Agent, url: &str, payment: &Payment, body: &Value) -> Answer {
    loop {
        let answer = agent.send(url, &agent.retry(payment), body).await;
        if answer.reason() != "meterline_running" {
            return answer;
        }
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn a_retry_gets_the_same_answer_and_no_second_charge_even_after_a_crash_and_new_prices() {
    let shop = shop(1).await;
    let (gate, agent) = (shop.gate("a", ""), shop.agent(0));
    let (fixed, model) = (shop.terms(PRICE), shop.model_terms(&gate).await);
    let cases = [
        ("/work/1?x-kind=green", &fixed, json!("short")),
        ("/work/2", &fixed, json!("in pieces".repeat(100_000))),
        ("/work/fail", &fixed, Null),
        ("/metered?x-cost=3", &fixed, Null),
        (CHAT, &model, Prompt { tokens: 20, ..Prompt::default() }.body()),
    ];
    let (mut calls, credit) = (Vec::new(), 1000 - 2 * PRICE - 3 - 30);
    for (path, terms, body) in cases {
        let payment = agent.payment(terms, 1000, terms.amount.0.0);
        let answer = agent.send(&format!("{}{path}", gate.url), &payment, &body).await;
        calls.push((path, payment, body, contents(answer).await));
    }
    let ask_again = async |origin: &str| {
        for (path, payment, body, first) in &calls {
            let (url, retry) = (format!("{origin}{path}"), agent.retry(payment));
            assert!(contents(agent.send(&url, &retry, body).await).await == *first, "{path}");
            // Whoever has copied a header gets neither the answer, nor work for the payer's credit.
            for copy in [payment, &retry] {
                assert_eq!(agent.send(&url, copy, body).await.status(), 402);
                let other_route = Payment { accepted: fixed.clone(), ..copy.clone() };
                let refused = agent.send(&format!("{origin}/work/3"), &other_route, &Null).await;
                let inquiry = agent.payment(&fixed, 0, 0);
                let told = agent.send(&format!("{origin}/work"), &inquiry, &Null).await;
                assert_eq!((refused.reason(), told.credit()), ("meterline_replay".into(), credit));
            }
        }
    };
    ask_again(&gate.url).await;
    drop(gate);
    let gate = shop.gate_for("vllm", "fee = 500", "a", "");
    ask_again(&gate.url).await;
    assert_eq!(shop.api.calls(), 5);
    shop.assert_earned(1000).await;
}

#[tokio::test]
async fn a_payer_whose_connection_breaks_while_the_server_works_gets_its_answer_by_a_retry() {
    let shop = shop(1).await;
    let (gate, agent) = (shop.gate("a", ""), shop.agent(0));
    let (chat, terms) = (format!("{}{CHAT}", gate.url), shop.model_terms(&gate).await);
    let slow = Prompt { tokens: 20, lockstep: Some(Os.random()), ..Prompt::default() };
    let (payment, body) = (agent.payment(&terms, UNIT_PRICE, UNIT_PRICE), slow.body());
    let rest = format!("content-length: {}\r\n\r\n{body}", body.to_string().len());
    let connection = gate.begin(CHAT, &payment, &rest).await;
    while shop.api.calls() == 0 {
        sleep(Duration::from_millis(10)).await;
    }
    drop(connection);
    let early = agent.send(&chat, &agent.retry(&payment), &body).await;
    assert_eq!((early.status(), early.reason()), (409, "meterline_running".into()));
    slow.permits().unwrap().add_permits(1);
    let answer = timeout(EVER, retry_until_ended(&agent, &chat, &payment, &body)).await.unwrap();
    assert_eq!((answer.status(), answer.credit(), shop.api.calls()), (200, UNIT_PRICE - 30, 1));
    assert!(answer.text().await.contains("the answer"));
}

#[tokio::test]
async fn a_call_whose_connection_breaks_during_its_payment_is_run_by_its_retry() {
    let shop = shop(1).await;
    let (gate, agent, terms) = (shop.gate("a", ""), shop.agent(0), shop.terms(PRICE));
    let work = format!("{}/work", gate.url);
    assert_eq!(agent.buy(&work, &terms, PRICE, &Null).await.status(), 200);
    let hub = shop.fleet.members(Group::Hub(HubId(0))).next().unwrap();
    hub.pause().unwrap();
    let payment = agent.payment(&terms, 2 * PRICE, PRICE);
    let mut connection = gate.begin("/work", &payment, "\r\n").await;
    shop.await_metric(&gate, "till_undecided", 1).await;
    // The gate closes its side once it has seen the hang-up.
    connection.shutdown().await.unwrap();
    assert!(connection.read_u8().await.is_err());
    hub.resume().unwrap();
    shop.await_metric(&gate, "till_undecided", 0).await;
    let answer = timeout(EVER, retry_until_ended(&agent, &work, &payment, &Null)).await.unwrap();
    assert_eq!((answer.status(), answer.credit(), shop.api.calls()), (200, 0, 2));
}

#[tokio::test]
async fn the_retry_of_an_answer_that_was_not_stored_is_told_its_charge_and_causes_no_work() {
    let shop = shop(1).await;
    let (agent, terms) = (shop.agent(0), shop.terms(PRICE));
    for (settings, body) in [("store_answers = false", Null), ("", json!("x".repeat(16 << 20)))] {
        let gate = shop.gate("a", settings);
        let (work, payment) = (format!("{}/work", gate.url), agent.payment(&terms, 1000, PRICE));
        assert_eq!(agent.send(&work, &payment, &body).await.json().await["payer"], "0/0");
        // Its payer gains nothing by saying, after a crash, that it never had the answer.
        drop(gate);
        let gate = shop.gate("a", settings);
        let retry = agent.send(&format!("{}/work", gate.url), &agent.retry(&payment), &Null).await;
        let charged = retry.settlement().extra.bill.unwrap().charged.0.0;
        assert_eq!((retry.status(), charged), (410, PRICE));
        assert_eq!(retry.credit(), 1000 - shop.api.calls() * PRICE);
    }
    assert_eq!(shop.api.calls(), 2);
}

#[tokio::test]
async fn an_order_that_is_too_old_to_be_remembered_or_is_dated_ahead_buys_nothing() {
    let shop = shop(1).await;
    let (gate, agent, terms) = (shop.gate("a", ""), shop.agent(0), shop.terms(PRICE));
    for unix_ms in [Os.unix_ms() - RETENTION_MS, Os.unix_ms() + RETENTION_MS] {
        let order = agent.order(&terms, CallId::new(unix_ms, 7), PRICE, PRICE, &[]);
        let refused = agent.send(&format!("{}/work", gate.url), &order, &Null).await;
        assert_eq!(refused.reason(), "meterline_expired");
        assert!(refused.settlement().extra.now.is_some());
    }
    assert_eq!((shop.api.calls(), shop.credit(&gate, 0).await), (0, 0));
}

#[tokio::test]
async fn a_full_list_of_unanswered_calls_leaves_half_of_a_proxys_buffer_to_the_apis_headers() {
    let shop = shop(1).await;
    let (gate, agent, terms) = (shop.gate("a", ""), shop.agent(0), shop.terms(PRICE));
    let calls = Vec::from_iter((0..=64).map(|random| CallId::new(Os.unix_ms(), random)));
    let order = agent.order(&terms, calls[0], PRICE, PRICE, &calls[1..]);
    let answer = agent.send(&format!("{}/work", gate.url), &order, &Null).await;
    assert_eq!((answer.status(), answer.settlement().extra.ended[0]), (200, calls[1]));
    assert!(answer.0.headers()[x402::RESPONSE].len() <= 2048);
}

#[tokio::test]
async fn a_proxy_that_passes_only_the_calls_own_path_passes_its_later_payments() {
    let shop = shop(1).await;
    let (gate, agent) = (shop.gate("a", ""), shop.agent(0));
    let (chat, terms) = (format!("{}{CHAT}?x=1", gate.url), shop.model_terms(&gate).await);
    let whole = Prompt { tokens: 1000, ..Prompt::default() };
    let held = agent.buy(&chat, &terms, UNIT_PRICE, &whole.body()).await;
    let mut reader = agent.chat(&gate.url, &terms, Prompt { stream: true, ..whole }).await;
    let need = loop {
        if let Event::Need(need) = reader.next().await {
            break need;
        }
    };
    for need in [need, held.settlement().extra.due.unwrap()] {
        assert_eq!(need.url.split('?').next(), Some(CHAT));
        // It pays as `meterline pay --origin` does, with an order that knows nothing of the call.
        let (url, rise) = (format!("{}{}", gate.url, need.url), need.amount.0.0);
        assert_eq!(agent.buy(&url, &shop.terms(rise), rise, &Null).await.status(), 200);
    }
    reader.read_to(200).await;
}
