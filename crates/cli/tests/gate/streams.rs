//! Routes that are priced by the token.

use std::time::Duration;

use futures_util::future::{join_all, select_all};
use meterline_cluster::Group;
use meterline_gate::x402::{Bill, Need};
use meterline_protocol::HubId;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value::Null, json};
use tokio::time::{sleep, timeout};

use crate::{
    shop,
    world::{
        EVER, PRICE, Server, Shop, UNIT_PRICE,
        agent::{Agent, Event, Reader},
        api::Prompt,
    },
};

/// What `docs/guarantees.md` allows a failover.
const FAILOVER: Duration = Duration::from_secs(10);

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
    for (series, value) in [
        ("till_received_total", 4 * UNIT_PRICE),
        ("till_owed", UNIT_PRICE + 135 + UNIT_PRICE - 2),
        (r#"till_payments_total{outcome="paid"}"#, 4),
        ("gate_tokens_total", 10 + 100 + 1),
        ("gate_pauses_total", 1),
        ("gate_streams", 0),
        (r#"gate_stream_ends_total{outcome="upstream_failed"}"#, 1),
        (r#"gate_stream_ends_total{outcome="payment_timeout"}"#, 1),
        (r#"gate_stream_ends_total{outcome="hung_up"}"#, 1),
    ] {
        assert_eq!(shop.metric(&gate, series).await, value as f64, "{series}");
    }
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
    finish_and_account(&shop, &gates, &agents, readers, TOKENS).await;
}

#[tokio::test]
async fn payments_that_a_dying_leader_could_not_decide_are_each_taken_once() {
    const TOKENS: u64 = 300;
    let shop = shop(3).await;
    let (gates, hub) = (["a", "b"].map(|name| shop.gate(name, "")), Group::Hub(HubId(0)));
    let (terms, agents) = (shop.terms(UNIT_PRICE, Some(100)), [0, 1].map(|it| shop.agent(it)));
    // One stream of each agent at each gate, so that none has another's credit to draw on.
    let open = |n: usize| agents[n % 2].chat(&gates[n / 2].url, &terms, prompt(TOKENS));
    let mut readers = join_all((0..4).map(open)).await;
    let needs = join_all(readers.iter_mut().map(run_dry)).await;

    let leader = shop.fleet.leader(hub).await.unwrap();
    let followers = || shop.fleet.members(hub).filter(|node| node.id != leader.id);
    followers().for_each(|node| node.pause().unwrap());
    readers.iter_mut().zip(needs).for_each(|(reader, need)| reader.pay(need));
    for gate in &gates {
        let in_flight = async {
            while shop.metric(gate, "till_undecided").await != 2.0 {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(EVER, in_flight).await.unwrap();
    }
    let released = select_all(readers.iter_mut().map(|reader| Box::pin(reader.next())));
    assert!(timeout(Duration::from_millis(100), released).await.is_err(), "with no receipt");
    leader.kill();
    followers().for_each(|node| node.resume().unwrap());
    finish_and_account(&shop, &gates, &agents, readers, TOKENS).await;
}

/// Reads the streams, of which every agent has as many, to their end, and closes the books.
async fn finish_and_account(
    shop: &Shop,
    gates: &[Server],
    agents: &[Agent],
    readers: Vec<Reader>,
    tokens: u64,
) {
    let (cost, streams) = (tokens * UNIT_PRICE / 100, (readers.len() / agents.len()) as u64);
    let finish = |mut reader: Reader| async move {
        reader.read_to(tokens as usize).await;
        let (bill, end) = reader.end().await;
        assert_eq!((bill.charged.0.0, &*end), (cost, "[DONE]"));
        assert!(reader.slowest < FAILOVER, "a payment took {:?}", reader.slowest);
    };
    timeout(EVER, join_all(readers.into_iter().map(finish))).await.unwrap();

    // All that an agent paid is tokens that it got, or credit that it still has.
    let terms = shop.terms(PRICE, None);
    for agent in agents {
        let mut credit = 0;
        for gate in gates {
            credit += agent.buy(&format!("{}/work", gate.url), &terms, PRICE, &Null).await.credit();
        }
        assert_eq!(agent.settled(), streams * cost + 2 * PRICE + credit);
    }
    shop.assert_earned(agents.iter().map(|agent| agent.settled()).sum()).await;
}

#[tokio::test]
async fn a_gate_that_is_told_to_stop_is_unready_at_once_and_ends_its_streams_first() {
    let shop = shop(1).await;
    let (mut gate, agent) = (shop.gate("a", ""), shop.agent(0));
    let status = async |url: String| agent.call(&format!("GET {url}"), None, &Null).await.status();
    let [ready, alive] = ["readyz", "healthz"].map(|path| format!("{}/{path}", gate.http));
    assert_eq!(status(ready.clone()).await, 200);
    let slow = Prompt { gap_us: 100_000, ..prompt(50) };
    let mut reader = agent.chat(&gate.url, &shop.terms(UNIT_PRICE, Some(100)), slow).await;

    kill_process(Pid::from_child(&gate.process), Signal::TERM).unwrap();
    while status(ready.clone()).await != 503 {
        sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(status(alive).await, 200);
    reader.read_to(50).await;
    assert_eq!(figures(reader.end().await), (50, 75, 75, "[DONE]".into()));
    assert!(gate.process.wait().unwrap().success());
}
