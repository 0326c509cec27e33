//! Model calls that do not stream.

use std::time::Duration;

use meterline_gate::{
    Basis,
    x402::{self, Bill},
};
use meterline_host::{Os, System};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{
    shop,
    world::{
        EVER, UNIT_PRICE,
        agent::{Answer, call_of},
        api::{CHAT, Prompt},
    },
};

fn prompt(tokens: u64) -> Prompt {
    Prompt { tokens, ..Prompt::default() }
}

/// The status, and the bill's basis, charge and credit.
fn figures(answer: &Answer) -> (u16, Basis, u64, u64) {
    let Bill { call, charged, credit } = answer.settlement().extra.bill.unwrap();
    (answer.status(), call.unwrap().outcome.basis, charged.0.0, credit.0.0)
}

#[tokio::test]
async fn bad_input_is_refused_by_name_and_costs_nothing() {
    let shop = shop(1).await;
    let (gate, agent) = (shop.gate("a", "max_prompt_bytes = 200_000"), shop.agent(0));
    let terms = shop.model_terms(&gate).await;
    let chat = format!("{}{CHAT}", gate.url);
    let payment = agent.payment(&terms, UNIT_PRICE, UNIT_PRICE);
    let large = "a".repeat(100_000);
    let cases = [
        (json!({"model": "cheap"}), 400, "unpriced_model", "cheap"),
        (
            json!({"model": "counter", "stream_interval": 4000}),
            400,
            "unknown_field",
            "stream_interval",
        ),
        (json!({"model": "counter", "n_predict": large}), 400, "unknown_field", "n_predict"),
        (
            json!({"model": "counter", "tools": [{"type": "web_search"}]}),
            400,
            "unpriced_tool",
            "web_search",
        ),
        (json!([]), 400, "invalid_request", "JSON object"),
        (json!({"model": "counter", "user": large, "stop": large}), 413, "bad_body", "200000"),
    ];
    for (body, status, code, named) in cases {
        let answer = agent.send(&chat, &payment, &body).await;
        assert_eq!(answer.status(), status, "{code}");
        let error = &answer.json().await["error"];
        assert_eq!(error["code"], code);
        assert!(error["message"].as_str().unwrap().contains(named), "{error}");
    }

    let mut stale = payment.clone();
    stale.accepted.extra.prices_id = Some("old".into());
    let too_little = agent.payment(&terms, UNIT_PRICE, UNIT_PRICE - 1);
    for wrong in [stale, too_little] {
        let answer = agent.send(&chat, &wrong, &prompt(1).body()).await;
        assert_eq!(answer.reason(), "invalid_payment_requirements");
        assert!(answer.0.headers().contains_key(x402::REQUIRED));
        let body = answer.json().await;
        assert_eq!(body["prices"]["id"], json!(terms.extra.prices_id));
        assert_eq!(body["call"]["first"], UNIT_PRICE.to_string());
    }
    assert_eq!(shop.api.calls(), 0);
    // None of them spent the voucher.
    assert_eq!(agent.send(&chat, &payment, &prompt(1).body()).await.status(), 200);
    shop.assert_earned(UNIT_PRICE).await;
}

#[tokio::test]
async fn an_answer_is_released_only_when_its_reported_cost_is_paid() {
    let shop = shop(1).await;
    let (gate, agent) = (shop.gate("a", ""), shop.agent(0));
    let terms = shop.model_terms(&gate).await;
    let chat = format!("{}{CHAT}", gate.url);
    let ask = async |prompt: Prompt| agent.buy(&chat, &terms, UNIT_PRICE, &prompt.body()).await;

    assert_eq!(figures(&ask(prompt(11)).await), (200, Basis::Reported, 17, 133));
    let failed = ask(Prompt { breaks: true, ..prompt(1000) }).await;
    assert_eq!(figures(&failed), (500, Basis::None, 0, 283));
    assert!(!failed.text().await.contains("the answer"), "an error must not carry the work");

    let held = ask(prompt(1000)).await;
    let due = held.settlement().extra.due.unwrap();
    assert_eq!((held.status(), due.amount.0.0, due.limit.0.0), (402, 1500 - UNIT_PRICE, 1500));
    assert!(!held.text().await.contains("choices"));
    let stranger = shop.agent(1).pay(&gate.url, &terms, &due, 2000).await;
    assert_eq!(stranger.reason(), "meterline_not_started");
    let missing = 1500 - 283 - UNIT_PRICE;
    let too_little = agent.pay(&gate.url, &terms, &due, missing - 1).await;
    assert_eq!(too_little.settlement().extra.need.unwrap().0.0, agent.total() + 1);
    let mut lower = due.clone();
    lower.limit.0.0 -= 1;
    let too_low = agent.pay(&gate.url, &terms, &lower, 1).await;
    assert_eq!(too_low.settlement().extra.due.as_ref(), Some(&due), "though its credit suffices");
    let paid = agent.pay(&gate.url, &terms, &due, 0).await;
    assert_eq!(figures(&paid), (200, Basis::Reported, 1500, 0));
    assert!(paid.text().await.contains("the answer"));

    // That response may have been lost. Only its payer can have it again, and is not charged again.
    let again = agent.pay(&gate.url, &terms, &due, 7).await;
    assert_eq!(figures(&again), (200, Basis::Reported, 1500, 7));
    assert!(again.text().await.contains("the answer"));
    let stranger = shop.agent(2).pay(&gate.url, &terms, &due, 5).await;
    assert_eq!(stranger.reason(), "meterline_not_started");
    shop.await_metric(&gate, "till_owed", 7).await;
    shop.assert_earned(17 + 1500 + 7).await;
}

#[tokio::test]
async fn a_payer_that_walks_away_is_charged_only_for_an_answer_that_it_can_fetch() {
    let shop = shop(1).await;
    let gate = shop.gate("a", "");
    let terms = shop.model_terms(&gate).await;
    let chat = format!("{}{CHAT}", gate.url);

    let held = shop.agent(0).buy(&chat, &terms, UNIT_PRICE, &prompt(1000).body()).await;
    assert_eq!(held.status(), 402);
    shop.await_metric(&gate, "till_owed", UNIT_PRICE).await;

    // This one hangs up while the server works.
    let slow = Prompt { lockstep: Some(Os.random()), ..prompt(20) };
    let agent = shop.agent(1);
    let body = slow.body();
    let has_begun = async {
        while shop.api.calls() < 2 {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        _ = agent.buy(&chat, &terms, UNIT_PRICE, &body) => panic!("the server has not answered"),
        begun = timeout(EVER, has_begun) => begun.unwrap(),
    }
    sleep(Duration::from_millis(200)).await;
    slow.permits().unwrap().add_permits(1);
    shop.await_metric(&gate, "till_owed", 2 * UNIT_PRICE - 30).await;
}

#[tokio::test]
async fn any_instance_takes_each_of_a_calls_payments() {
    let shop = shop(1).await;
    let [a, b] = [shop.instance(), shop.instance()];
    let (agent, terms) = (shop.agent(0), shop.model_terms(&a).await);
    let (short, body) = (agent.payment(&terms, 1, UNIT_PRICE), prompt(1000).body());
    let refused = agent.send(&format!("{}{CHAT}", a.url), &short, &body).await;
    assert_eq!(refused.settlement().extra.need.unwrap().0.0, UNIT_PRICE);

    let call = short.payload.order.unwrap().call;
    let enough = agent.order(&terms, call, UNIT_PRICE, UNIT_PRICE, &[]);
    let held = agent.send(&format!("{}{CHAT}", b.url), &enough, &body).await;
    drop(b);
    let paid = agent.pay(&a.url, &terms, &held.settlement().extra.due.unwrap(), 1500).await;
    assert_eq!(figures(&paid), (200, Basis::Reported, 1500, 0));
    assert_eq!((shop.api.calls(), shop.has_folder("unused")), (1, false));
}

#[tokio::test]
async fn withheld_answers_cost_nothing_and_cannot_buy_more_unpaid_work() {
    let shop = shop(1).await;
    let gate = shop.gate("a", "");
    let (chat, terms) = (format!("{}{CHAT}", gate.url), shop.model_terms(&gate).await);
    for (payer, ending) in ["declines", "gives up"].into_iter().enumerate() {
        let (agent, body) = (shop.agent(payer), prompt(1000).body());
        let due = agent.buy(&chat, &terms, UNIT_PRICE, &body).await.settlement().extra.due.unwrap();
        let assert_starts_no_other = async || {
            let again = agent.payment(&terms, UNIT_PRICE, UNIT_PRICE);
            let need = agent.send(&chat, &again, &body).await.settlement().extra.need;
            assert_eq!(need.unwrap().0.0, 2 * UNIT_PRICE, "{ending}");
        };
        assert_starts_no_other().await;
        if ending == "declines" {
            assert_eq!(agent.decline(&gate.url, &terms, &due).await.status(), 204);
        } else {
            let inquiry = agent.order(&terms, call_of(&due), 0, 0, &[call_of(&due)]);
            let answer = agent.send(&chat, &inquiry, &json!(null)).await;
            assert_eq!(answer.settlement().extra.ended, [call_of(&due)]);
        }
        shop.await_metric(&gate, "gate_unpaid_total", 1500 * (payer as u64 + 1)).await;
        assert_starts_no_other().await;
        let late = agent.pay(&gate.url, &terms, &due, 0).await;
        assert_eq!((late.status(), late.credit()), (410, UNIT_PRICE));

        // The money still buys work that is paid for in full.
        let mut whole = prompt(100).body();
        whole["max_tokens"] = json!(100);
        let answer = agent.buy(&chat, &terms, 0, &whole).await;
        assert_eq!(figures(&answer), (200, Basis::Reported, UNIT_PRICE, 0));
    }
    assert_eq!(shop.api.calls(), 4);
}
