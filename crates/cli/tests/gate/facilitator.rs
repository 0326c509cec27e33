//! The calls of an x402 middleware.

use futures_util::future::join_all;
use meterline_cluster::Group;
use meterline_gate::x402::{Payment, Requirements};
use meterline_protocol::HubId;
use serde_json::{Value, json};

use crate::{
    shop,
    world::{ORIGIN, PRICE, Server, Shop},
};

fn start(shop: &Shop, store: &str) -> Server {
    let files = format!("--network network.toml --key provider.key {store}");
    shop.server(&format!(
        "facilitator {files} --origin {ORIGIN} --listen 127.0.0.1:0 --claim-every-s 1"
    ))
}

async fn post(shop: &Shop, url: &str, payment: &Payment, terms: &Requirements) -> Value {
    let call = json!({"x402Version": 2, "paymentPayload": payment, "paymentRequirements": terms});
    let answer = shop.agent(0).call(&format!("POST {url}"), None, &call).await;
    assert_eq!(answer.status(), 200);
    answer.json().await
}

#[tokio::test]
async fn a_payment_succeeds_once() {
    let shop = shop(1).await;
    let (server, agent, terms) = (start(&shop, "--folder data"), shop.agent(0), shop.terms(PRICE));
    let [supported, verify, settle] =
        ["supported", "verify", "settle"].map(|call| format!("{}/{call}", server.url));
    let kinds = agent.call(&format!("GET {supported}"), None, &Value::Null).await.json().await;
    assert_eq!(kinds["kinds"][0]["network"], terms.network);
    assert_eq!(agent.call(&format!("POST {settle}"), None, &json!({})).await.status(), 400);

    let payment = agent.payment(&terms, PRICE, PRICE);
    let mut work_first = terms.clone();
    work_first.extra.payment_flow = Some("authorization".into());
    for wrong in [work_first, shop.terms(PRICE + 1)] {
        let answer = post(&shop, &settle, &payment, &wrong).await;
        assert_eq!(answer["errorReason"], "invalid_payment_requirements");
    }
    let mut unbound = payment.clone();
    unbound.payload.order = None;
    let mut relayed = payment.clone();
    relayed.payload.order.as_mut().unwrap().origin = "https://evil.example".into();
    for (wrong, code) in [(unbound, "meterline_no_binding"), (relayed, "meterline_wrong_origin")] {
        assert_eq!(post(&shop, &settle, &wrong, &terms).await["errorReason"], code);
        assert_eq!(post(&shop, &verify, &wrong, &terms).await["invalidReason"], code);
    }
    let valid = post(&shop, &verify, &payment, &terms).await;
    assert_eq!(valid, json!({"isValid": true, "payer": "0/0"}));

    let answers = join_all((0..10).map(|_| post(&shop, &settle, &payment, &terms))).await;
    let (paid, refused): (Vec<_>, Vec<_>) = answers.iter().partition(|it| it["success"] == true);
    assert_eq!((paid.len(), &paid[0]["transaction"]), (1, &json!("0/0:0:10")));
    assert_eq!(paid[0]["extra"]["voucher"], json!(payment.payload.voucher));
    for answer in refused {
        assert_eq!(answer["errorReason"], "meterline_replay");
        assert_eq!(answer["extra"]["voucher"], Value::Null);
    }
    assert_eq!(post(&shop, &verify, &payment, &terms).await["isValid"], false);
    let cheap = post(&shop, &settle, &agent.payment(&terms, PRICE + 1, PRICE), &terms).await;
    assert_eq!(cheap["errorReason"], "meterline_short");
    shop.assert_earned(PRICE + 1).await;
}

#[tokio::test]
async fn the_retry_of_an_unknown_outcome_succeeds_once() {
    let shop = shop(1).await;
    let (server, agent, terms) = (start(&shop, "--folder data"), shop.agent(0), shop.terms(PRICE));
    let settle = format!("{}/settle", server.url);
    let [first, second] = [1, 2].map(|n| agent.payment(&terms, n * PRICE, PRICE));
    assert_eq!(post(&shop, &settle, &first, &terms).await["success"], true);

    let hub = shop.fleet.members(Group::Hub(HubId(0))).next().unwrap();
    hub.pause().unwrap();
    let pending = post(&shop, &settle, &second, &terms).await;
    assert_eq!(pending["errorReason"], "settlement_pending");
    assert_eq!(pending["transaction"], "0/0:0:20");
    hub.resume().unwrap();

    let retries = join_all((0..5).map(|_| post(&shop, &settle, &second, &terms))).await;
    assert_eq!(retries.iter().filter(|answer| answer["success"] == true).count(), 1, "{retries:?}");
    shop.assert_earned(2 * PRICE).await;
}

#[tokio::test]
async fn any_instance_repeats_or_cancels_a_settlement_under_its_key_and_under_no_other() {
    let shop = shop(1).await;
    let servers = [(); 2].map(|()| start(&shop, &format!("--store {}", shop.database())));
    let (agent, terms) = (shop.agent(0), shop.terms(PRICE));
    let settle = async |server: &Server, payment: &Payment, key: &str, cancel: bool| {
        let mut call = json!({"paymentPayload": payment, "paymentRequirements": terms});
        let extra = &mut call["paymentRequirements"]["extra"];
        (extra["settlementKey"], extra["cancel"]) = (json!(key.repeat(32)), json!(cancel));
        let line = format!("POST {}/settle", server.url);
        let answer = agent.call(&line, None, &call).await.json().await;
        answer["errorReason"].as_str().unwrap_or("success").replace("meterline_", "")
    };
    let [first, second] = [(); 2].map(|()| agent.payment(&terms, PRICE, PRICE));
    let story = [
        (0, &first, "a", false, "success"),
        (1, &first, "a", false, "success"),
        (1, &first, "b", false, "replay"),
        (1, &agent.retry(&first), "c", false, "closed"),
        (1, &first, "b", true, "cancelled"),
        (1, &second, "d", false, "short"),
        (1, &first, "a", true, "cancelled"),
        (0, &first, "a", false, "replay"),
        (0, &agent.retry(&second), "e", false, "success"),
    ];
    for (step, (server, payment, key, cancel, expected)) in story.into_iter().enumerate() {
        assert_eq!(settle(&servers[server], payment, key, cancel).await, expected, "step {step}");
    }
    assert!(!shop.has_folder("facilitator-data"));
    shop.assert_earned(PRICE).await;
}
