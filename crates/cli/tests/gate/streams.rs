//! Routes that are priced by the token.

use std::time::Duration;

use futures_util::future::join_all;
use meterline_cluster::Group;
use meterline_gate::x402::{Bill, Need};
use meterline_protocol::HubId;
use serde_json::{Value::Null, json};
use tokio::time::{sleep, timeout};

use crate::{
    shop,
    world::{
        EVER, PRICE, UNIT_PRICE,
        agent::{Event, Reader},
        api::Prompt,
    },
};

fn prompt(tokens: u64) -> Prompt {
    Prompt { stream: true, tokens, ..Prompt::default() }
}

fn figures((bill, end): (Bill, String)) -> (u64, u64, u64, String) {
    (bill.tokens, bill.charged.0.0, bill.credit.0.0, end)
}

/// Reads all that is paid for, and returns the request for more.
async fn run_dry(reader: &mut Reader) -> Need {
    let need = loop {
        if let Event::Need(need) = reader.next().await {
            break need;
        }
    };
    assert_eq!((need.tokens, need.tokens + 20), (reader.delays.len() as u64, need.paid_tokens));
    reader.read_to(need.paid_tokens as usize).await;
    need
}

#[tokio::test]
async fn each_unit_waits_for_its_receipt_and_the_rest_carries_over() {
    let shop = shop(1).await;
    let (gate, agent) = (shop.gate("a", ""), shop.agent(0));
    let terms = shop.terms(UNIT_PRICE, Some(100));

    let mut reader = agent.chat(&gate.url, &terms, prompt(151)).await;
    let need = run_dry(&mut reader).await;
    assert_eq!((need.paid_tokens, need.amount.0.0), (100, UNIT_PRICE));
    let url = format!("{}{}", gate.url, need.url);
    let replayed = agent.send(&url, &agent.payment(&terms, UNIT_PRICE, UNIT_PRICE), &Null).await;
    assert_eq!(replayed.reason(), "meterline_replay");
    let stranger = shop.agent(1).buy(&url, &terms, UNIT_PRICE, &Null).await;
    assert_eq!(stranger.credit(), UNIT_PRICE, "it keeps its money, and the stream gets none");
    assert!(timeout(Duration::from_secs(1), reader.next()).await.is_err());
    reader.pay(need);
    reader.read_to(151).await;
    assert_eq!(figures(reader.end().await), (151, 227, 73, "[DONE]".into()));

    // An endless answer, so nothing can be buffering it.
    let mut reader = agent.chat(&gate.url, &terms, prompt(u64::MAX)).await;
    let need = run_dry(&mut reader).await;
    assert_eq!((need.paid_tokens, need.amount.0.0), (148, UNIT_PRICE), "credit goes first");
    let declined = agent.call(&format!("DELETE {}{}", gate.url, need.url), None, &Null).await;
    assert_eq!(declined.status(), 204);
    assert_eq!(figures(reader.end().await), (148, 222, 1, "payment_declined".into()));

    let late = agent.buy(&format!("{}{}", gate.url, need.url), &terms, 5, &Null).await;
    assert_eq!((late.status(), late.credit()), (200, 6));
    shop.assert_earned(227 + 222 + 6 + UNIT_PRICE).await;
}

#[tokio::test]
async fn however_a_stream_ends_only_released_tokens_are_charged() {
    let shop = shop(1).await;
    let gate = shop.gate("a", "payment_timeout_s = 1");
    let (terms, chat) = (shop.terms(UNIT_PRICE, Some(100)), format!("{}/chat", gate.url));

    let whole = json!(Prompt { stream: false, ..prompt(1000) });
    let answer = shop.agent(0).buy(&chat, &terms, UNIT_PRICE, &whole).await;
    assert_eq!((answer.status(), answer.credit(), shop.api.calls()), (400, UNIT_PRICE, 0));
    assert_eq!(answer.json().await["error"]["code"], "stream_required");

    let breaking = Prompt { breaks: true, ..prompt(10) };
    let mut reader = shop.agent(1).chat(&gate.url, &terms, breaking).await;
    reader.read_to(10).await;
    assert_eq!(figures(reader.end().await), (10, 15, 135, "upstream_failed".into()));

    let mut reader = shop.agent(2).chat(&gate.url, &terms, prompt(1000)).await;
    run_dry(&mut reader).await;
    assert_eq!(figures(reader.end().await), (100, 150, 0, "payment_timeout".into()));

    let (agent, slow) = (shop.agent(3), Prompt { gap_us: 3_600_000_000, ..prompt(2) });
    agent.chat(&gate.url, &terms, slow).await.read_to(1).await;
    let used = agent.payment(&terms, UNIT_PRICE, UNIT_PRICE);
    let hung_up = async {
        while agent.send(&chat, &used, &Null).await.credit() != UNIT_PRICE - 2 {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(EVER, hung_up).await.unwrap();
    shop.assert_earned(4 * UNIT_PRICE).await;
}

#[tokio::test]
async fn leaders_killed_mid_stream_lose_no_token_and_charge_none_twice() {
    const TOKENS: u64 = 2000;
    let shop = shop(3).await;
    let (gates, hub) = (["a", "b"].map(|name| shop.gate(name, "")), Group::Hub(HubId(0)));
    let (terms, agents) = (shop.terms(UNIT_PRICE, Some(100)), [0, 1].map(|it| shop.agent(it)));
    let paced = Prompt { gap_us: 500, ..prompt(TOKENS) };
    let open = |n: usize| agents[n % 2].chat(&gates[n / 2 % 2].url, &terms, paced);
    let mut readers = join_all((0..12).map(open)).await;

    for round in 0..3 {
        let leader = shop.fleet.leader(hub).await.unwrap();
        let (first, rest) = readers.split_first_mut().unwrap();
        let upto = 600 * (round + 1);
        let kill = async {
            first.read_to(upto - 300).await;
            leader.kill();
            first.read_to(upto).await;
        };
        let others = join_all(rest.iter_mut().map(|reader| reader.read_to(upto)));
        timeout(EVER, async { tokio::join!(kill, others) }).await.unwrap();
        leader.start().unwrap();
        shop.fleet.ready().await.unwrap();
    }
    let finish = |mut reader: Reader| async move {
        reader.read_to(TOKENS as usize).await;
        reader.end().await
    };
    let cost = TOKENS * UNIT_PRICE / 100;
    for (bill, end) in timeout(EVER, join_all(readers.into_iter().map(finish))).await.unwrap() {
        assert_eq!((bill.charged.0.0, &*end), (cost, "[DONE]"));
    }

    // All that an agent paid is tokens that it got, or credit that it still has.
    let terms = shop.terms(PRICE, None);
    for agent in &agents {
        let mut credit = 0;
        for gate in &gates {
            credit += agent.buy(&format!("{}/work", gate.url), &terms, PRICE, &Null).await.credit();
        }
        assert_eq!(agent.settled(), 6 * cost + 2 * PRICE + credit);
    }
    shop.assert_earned(agents.iter().map(|agent| agent.settled()).sum()).await;
}
