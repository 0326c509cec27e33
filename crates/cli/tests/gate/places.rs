//! A gateway that is short of places waits less long for money. An honest payer must not suffer that
//! for what others hold cheaply, or for its hub's outage.

use std::time::Duration;

use meterline_cluster::Group;
use meterline_gate::x402::Need;
use meterline_protocol::HubId;
use tokio::time::sleep;

use crate::{
    shop,
    world::{
        PRICE, Server, Shop, UNIT_PRICE,
        agent::Agent,
        api::{CHAT, Prompt},
    },
};

/// Twice the shortest payment timeout.
const DELAY: Duration = Duration::from_secs(4);

/// Makes a call whose answer the gate holds for a second payment.
async fn call(shop: &Shop, gate: &Server, agent: &Agent) -> Need {
    let url = format!("{}{CHAT}", gate.url);
    let body = Prompt { tokens: 1000, ..Prompt::default() }.body();
    let answer = agent.buy(&url, &shop.model_terms(gate).await, UNIT_PRICE, &body).await;
    answer.settlement().extra.due.unwrap()
}

async fn assert_is_still_held(shop: &Shop, gate: &Server, agent: &Agent, due: Need) {
    let answer = agent.pay(&gate.url, &shop.terms(PRICE), &due, due.amount.0.0).await;
    assert_eq!(answer.status(), 200, "{}", answer.text().await);
}

#[tokio::test]
async fn stalled_uploads_do_not_shorten_an_honest_payers_time() {
    let shop = shop(1).await;
    let gate = shop.gate("a", "max_connections = 16");
    let mut stalled = Vec::new();
    for number in 0..14 {
        let total = (number / 2 + 1) * PRICE;
        let payment = shop.agent(number as usize % 2).payment(&shop.terms(PRICE), total, PRICE);
        stalled.push(gate.begin("/work", &payment, "content-length: 9\r\n\r\n").await);
        while shop.api.calls() <= number {
            sleep(Duration::from_millis(10)).await;
        }
    }
    let honest = shop.agent(2);
    let due = call(&shop, &gate, &honest).await;
    sleep(DELAY).await;
    assert_is_still_held(&shop, &gate, &honest, due).await;
}

#[tokio::test]
async fn a_busy_gateway_keeps_its_answers_while_their_payers_hub_is_down() {
    let shop = shop(1).await;
    let gate = shop.gate("a", "max_connections = 8");
    let agent = shop.agent(0);
    let mut due = call(&shop, &gate, &agent).await;
    for _ in 0..6 {
        due = call(&shop, &gate, &agent).await;
    }
    let hub = shop.fleet.members(Group::Hub(HubId(0))).next().unwrap();
    hub.kill();
    sleep(DELAY).await;
    hub.start().unwrap();
    assert_is_still_held(&shop, &gate, &agent, due).await;
}
