//! Model calls that stream.

use std::time::Duration;

use futures_util::future::{join_all, select_all};
use meterline_cluster::Group;
use meterline_gate::{
    Basis,
    x402::{Bill, Need},
};
use meterline_host::{Os, System};
use meterline_protocol::HubId;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value::Null;
use tokio::time::{sleep, timeout};

use crate::{
    shop,
    world::{
        EVER, PRICE, Server, Shop, UNIT_PRICE,
        agent::{Agent, Event, Reader},
        api::{CHAT, Prompt},
    },
};

/// What `docs/guarantees.md` allows a failover.
const FAILOVER: Duration = Duration::from_secs(10);
/// A stream saves its checkpoint in the background, and nothing outside shows when.
const CHECKPOINT_TIME: Duration = Duration::from_secs(3);

fn prompt(tokens: u64) -> Prompt {
    Prompt { stream: true, tokens, lockstep: Some(Os.random()), ..Prompt::default() }
}

/// A bill's output tokens, charge and credit, and how the stream ended.
fn figures((bill, end): (Bill, String)) -> (u64, u64, u64, String) {
    (bill.call.unwrap().outcome.usage.output, bill.charged.0.0, bill.credit.0.0, end)
}

/// Reads the `paid` tokens that the funds cover, and returns the request for more.
async fn run_dry(reader: &mut Reader, paid: usize) -> Need {
    let need = loop {
        if let Event::Need(need) = reader.next().await {
            break need;
        }
    };
    assert_eq!(reader.delays.len() + 20, paid, "it asks 20 tokens ahead");
    reader.read_to(paid).await;
    need
}

/// Lets a stream in lockstep make more tokens, although its reader has not had the last.
fn let_server_run(reader: &Reader, tokens: usize) {
    reader.permits.as_ref().unwrap().add_permits(tokens);
}

#[tokio::test]
async fn each_unit_waits_for_its_receipt_and_the_rest_carries_over() {
    let shop = shop(1).await;
    let (gate, agent) = (shop.gate("a", ""), shop.agent(0));
    let terms = shop.model_terms(&gate).await;

    let mut reader = agent.chat(&gate.url, &terms, prompt(151)).await;
    let need = run_dry(&mut reader, 100).await;
    assert_eq!(need.amount.0.0, 2 + UNIT_PRICE, "what is missing, and 100 tokens");
    let url = format!("{}{}", gate.url, need.url);
    let unpaid = agent.send(&url, &agent.payment(&terms, UNIT_PRICE, UNIT_PRICE), &Null).await;
    assert_eq!(unpaid.reason(), "meterline_short");
    let stranger = shop.agent(1).buy(&url, &terms, UNIT_PRICE, &Null).await;
    assert_eq!(stranger.reason(), "meterline_not_started");
    assert!(timeout(Duration::from_secs(1), reader.next()).await.is_err(), "a stranger cannot pay");
    reader.pay(need);
    reader.read_to(151).await;
    assert_eq!(figures(reader.end().await), (151, 227, 75, "[DONE]".into()));
    assert_eq!(shop.metric(&gate, "till_owed").await, 75.0);

    // An endless answer. It spends credit only up to the limit that its payer has signed.
    let mut with_credit = terms.clone();
    with_credit.amount.0.0 = 225;
    let (chat, endless) = (format!("{}{CHAT}", gate.url), prompt(u64::MAX));
    let answer = agent.buy(&chat, &with_credit, UNIT_PRICE + 9, &endless.body()).await;
    let mut reader = agent.reader(&gate.url, &terms, answer);
    reader.permits = endless.permits();
    let need = run_dry(&mut reader, 150).await;
    assert_eq!(agent.decline(&gate.url, &terms, &need).await.status(), 204);
    let_server_run(&reader, 1_000_000);
    let (bill, end) = reader.end().await;
    let call = bill.call.unwrap();
    assert_eq!((bill.charged.0.0, bill.credit.0.0, &*end), (225, 9, "payment_declined"));
    assert_eq!(225 + call.unpaid.0.0, (call.outcome.usage.output * UNIT_PRICE).div_ceil(100));
    assert!(call.outcome.usage.output < 100_000, "the server was stopped");

    let late = agent.pay(&gate.url, &terms, &need, 5).await;
    assert_eq!((late.reason(), late.credit()), ("meterline_closed".into(), 9 + 5));
    shop.assert_earned(227 + 225 + 9 + 5).await;
}

#[tokio::test]
async fn however_a_stream_ends_it_is_charged_its_last_report_as_far_as_its_funds_reach() {
    let shop = shop(1).await;
    let gate = shop.gate("a", "payment_timeout_s = 1");
    let terms = shop.model_terms(&gate).await;

    let breaking = Prompt { breaks: true, ..prompt(10) };
    let mut reader = shop.agent(1).chat(&gate.url, &terms, breaking).await;
    reader.read_to(10).await;
    assert_eq!(figures(reader.end().await), (10, 15, 135, "upstream_failed".into()));

    let mut reader = shop.agent(2).chat(&gate.url, &terms, prompt(1000)).await;
    run_dry(&mut reader, 100).await;
    assert_eq!(figures(reader.end().await), (101, 150, 0, "payment_timeout".into()));

    let slow = Prompt { gap_us: 3_600_000_000, ..prompt(2) };
    shop.agent(3).chat(&gate.url, &terms, slow).await.read_to(1).await;
    shop.await_metric(&gate, r#"gate_calls_total{outcome="reported"}"#, 3).await;
    // A call is counted before its charge is saved, and a stream is under way until then.
    shop.await_metric(&gate, "gate_streams", 0).await;
    for (series, value) in [
        ("till_received_total", 3 * UNIT_PRICE),
        ("till_owed", 135 + UNIT_PRICE - 2),
        (r#"till_payments_total{outcome="paid"}"#, 3),
        ("gate_tokens_total", 10 + 101 + 1),
        ("gate_unpaid_total", 2),
        ("gate_pauses_total", 1),
        ("gate_streams", 0),
        (r#"gate_stream_ends_total{outcome="upstream_failed"}"#, 1),
        (r#"gate_stream_ends_total{outcome="payment_timeout"}"#, 1),
        (r#"gate_stream_ends_total{outcome="hung_up"}"#, 1),
    ] {
        assert_eq!(shop.metric(&gate, series).await, value as f64, "{series}");
    }
    shop.assert_earned(3 * UNIT_PRICE).await;
}

#[tokio::test]
async fn a_stream_without_running_counts_is_covered_ahead_and_charged_its_report() {
    let shop = shop(1).await;
    let gate = shop.gate_for("openai", "", "a", "");
    let terms = shop.model_terms(&gate).await;
    let most = 100_000 * UNIT_PRICE / 100;

    // With no `tokens_per_s`, the whole limit is due before the first word.
    let mut reader = shop.agent(0).chat(&gate.url, &terms, prompt(10)).await;
    let Event::Need(need) = reader.next().await else { panic!("a token came first") };
    assert_eq!(need.amount.0.0, most - UNIT_PRICE);
    reader.pay(need);
    reader.read_to(10).await;
    assert_eq!(figures(reader.end().await), (10, 15, most - 15, "[DONE]".into()));

    // A payer that declines gets nothing before the report, and then an answer that its funds cover.
    let agent = shop.agent(1);
    let decline = async |need: Need| {
        assert_eq!(agent.decline(&gate.url, &terms, &need).await.status(), 204);
    };
    let mut reader = agent.chat(&gate.url, &terms, prompt(40)).await;
    let Event::Need(need) = reader.next().await else { panic!("a token came first") };
    decline(need).await;
    assert!(timeout(Duration::from_secs(1), reader.next()).await.is_err());
    let_server_run(&reader, 40);
    reader.read_to(40).await;
    assert_eq!(figures(reader.end().await), (40, 60, 90, "[DONE]".into()));

    // If they do not, it is asked for the true price, and gets no more than it has paid for.
    let mut reader = agent.chat(&gate.url, &terms, prompt(400)).await;
    let Event::Need(need) = reader.next().await else { panic!("a token came first") };
    decline(need).await;
    let_server_run(&reader, 400);
    let Event::Need(need) = reader.next().await else { panic!("a token came first") };
    assert_eq!(need.amount.0.0, 600 - UNIT_PRICE);
    decline(need).await;
    reader.read_to(100).await;
    assert_eq!(figures(reader.end().await), (400, UNIT_PRICE, 90, "payment_declined".into()));

    // A stock x402 client pays the most at once, and is not asked again.
    let mut stock_terms = terms.clone();
    stock_terms.amount.0.0 = most;
    let mut reader =
        shop.agent(2).chat(&gate.url, &stock_terms, Prompt { breaks: true, ..prompt(300) }).await;
    while reader.delays.len() < 300 {
        assert!(matches!(reader.next().await, Event::Token));
    }
    let (bill, end) = reader.end().await;
    assert_eq!((bill.call.unwrap().outcome.basis, &*end), (Basis::Estimated, "upstream_failed"));
    assert_eq!(bill.charged.0.0 + bill.credit.0.0, most);
    shop.assert_earned(2 * most + 2 * UNIT_PRICE).await;
}

#[tokio::test]
async fn a_report_below_the_checkpoints_estimate_is_what_is_charged() {
    let mut shop = shop(1).await;
    let store = format!("store = '{}'", shop.database());
    let (gate, agent) = (shop.gate_for("openai", "", "unused", &store), shop.agent(0));
    let most = 100_000 * UNIT_PRICE / 100;
    let mut terms = shop.model_terms(&gate).await;
    terms.amount.0.0 = most;
    let mut reader = agent.chat(&gate.url, &terms, prompt(301)).await;
    reader.read_to(299).await;
    let permits = reader.permits.take().unwrap();
    reader.read_to(300).await;
    // These tokens have two words each, so their estimate is above their price.
    // In a call's row, its funds and its reserve of 0 come just before its checkpoint.
    let funds = format!("{:016x}{:016x}", most.swap_bytes(), 0);
    let mut checkpoint = || {
        let rows = shop.sql("SELECT encode(body, 'hex') FROM call");
        u64::from_str_radix(&rows.split_once(&funds).unwrap().1[..16], 16).unwrap().swap_bytes()
    };
    let checkpointed = async {
        while checkpoint() <= 452 {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(EVER, checkpointed).await.unwrap();
    permits.add_permits(1);
    reader.read_to(301).await;
    assert_eq!(figures(reader.end().await), (301, 452, most - 452, "[DONE]".into()));
}

#[tokio::test]
async fn a_gate_that_crashes_mid_stream_keeps_the_price_of_what_it_released() {
    let shop = shop(1).await;
    let (gate, agent) = (shop.gate("a", ""), shop.agent(0));
    let mut terms = shop.model_terms(&gate).await;
    terms.amount.0.0 = 1000;
    let mut reader = agent.chat(&gate.url, &terms, prompt(1000)).await;
    reader.read_to(199).await;
    reader.permits = None;
    reader.read_to(200).await;
    sleep(CHECKPOINT_TIME).await;
    // A request that fails is answered only when all credit is on disk.
    let failed = shop
        .agent(1)
        .buy(&format!("{}/work/fail", gate.url), &shop.terms(PRICE), PRICE, &Null)
        .await;
    assert_eq!(failed.status(), 500);
    drop(gate);
    let gate = shop.gate("a", "");
    let credit =
        agent.buy(&format!("{}/work", gate.url), &shop.terms(PRICE), PRICE, &Null).await.credit();
    assert!((700..700 + UNIT_PRICE).contains(&credit), "{credit}");
}

#[tokio::test]
async fn leaders_killed_mid_stream_lose_no_token_and_charge_none_twice() {
    let shop = shop(3).await;
    kill_leaders_mid_stream(&shop, &[shop.instance(), shop.instance()]).await;
}

#[tokio::test]
async fn leaders_killed_mid_stream_lose_no_token_at_a_gate_with_a_folder() {
    let shop = shop(3).await;
    kill_leaders_mid_stream(&shop, &[shop.gate("a", "")]).await;
}

async fn kill_leaders_mid_stream(shop: &Shop, gates: &[Server]) {
    const TOKENS: u64 = 2000;
    let hub = Group::Hub(HubId(0));
    let (terms, agents) = (shop.model_terms(&gates[0]).await, [0, 1].map(|it| shop.agent(it)));
    // The server does not wait for its readers, so output piles up at the gates during a failover.
    let paced = || Prompt { gap_us: 500, lockstep: None, ..prompt(TOKENS) };
    let open = |n: usize| agents[n % 2].chat(&gates[n / 2 % gates.len()].url, &terms, paced());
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
    finish_and_account(shop, gates, &agents, readers, TOKENS).await;
}

#[tokio::test]
async fn payments_that_a_dying_leader_could_not_decide_are_each_taken_once() {
    const TOKENS: u64 = 300;
    let shop = shop(3).await;
    let (gates, hub) = ([shop.instance(), shop.instance()], Group::Hub(HubId(0)));
    let (terms, agents) = (shop.model_terms(&gates[0]).await, [0, 1].map(|it| shop.agent(it)));
    let open = |n: usize| agents[n % 2].chat(&gates[n / 2].url, &terms, prompt(TOKENS));
    let mut readers = join_all((0..4).map(open)).await;
    let needs = join_all(readers.iter_mut().map(|reader| run_dry(reader, 100))).await;

    let leader = shop.fleet.leader(hub).await.unwrap();
    let followers = || shop.fleet.members(hub).filter(|node| node.id != leader.id);
    followers().for_each(|node| node.pause().unwrap());
    readers.iter_mut().zip(needs).for_each(|(reader, need)| reader.pay(need));
    for gate in &gates {
        let in_flight = async {
            while shop.metric(gate, "till_undecided").await != 4.0 {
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
        assert_eq!(bill.call.unwrap().outcome.usage.output, tokens);
        assert!(reader.slowest < FAILOVER, "a payment took {:?}", reader.slowest);
    };
    timeout(EVER, join_all(readers.into_iter().map(finish))).await.unwrap();

    // All that an agent paid is tokens that it got, or credit that it still has.
    for (payer, agent) in agents.iter().enumerate() {
        for gate in gates {
            assert_eq!(agent.total(), streams * cost + shop.credit(gate, payer).await);
        }
    }
    shop.assert_earned(agents.iter().map(Agent::total).sum()).await;
}

#[tokio::test]
async fn a_gate_that_is_told_to_stop_is_unready_at_once_and_ends_its_streams_first() {
    let shop = shop(1).await;
    let (mut gate, agent) = (shop.gate("a", ""), shop.agent(0));
    let status = async |url: String| agent.call(&format!("GET {url}"), None, &Null).await.status();
    let [ready, alive] = ["readyz", "healthz"].map(|path| format!("{}/{path}", gate.http));
    assert_eq!(status(ready.clone()).await, 200);
    let slow = Prompt { gap_us: 100_000, ..prompt(50) };
    let mut reader = agent.chat(&gate.url, &shop.model_terms(&gate).await, slow).await;

    kill_process(Pid::from_child(&gate.process), Signal::TERM).unwrap();
    while status(ready.clone()).await != 503 {
        sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(status(alive).await, 200);
    reader.read_to(50).await;
    assert_eq!(figures(reader.end().await), (50, 75, 75, "[DONE]".into()));
    assert!(gate.process.wait().unwrap().success());
}

#[tokio::test]
async fn a_funded_stream_releases_nothing_while_its_store_is_down_and_keeps_its_connection_alive() {
    let shop = shop(1).await;
    let gate = shop.instance();
    let mut terms = shop.model_terms(&gate).await;
    terms.amount.0.0 = 100_000;
    let paced = Prompt { gap_us: 10_000, ..prompt(50_000) };
    let mut reader = shop.agent(0).chat(&gate.url, &terms, paced).await;
    reader.read_to(10).await;
    shop.tell_database("kill");
    let after_the_tokens = loop {
        match reader.next().await {
            Event::Token => assert!(reader.delays.len() < 1500, "over 100 tokens and 5 s"),
            other => break other,
        }
    };
    assert!(matches!(after_the_tokens, Event::KeepAlive), "{after_the_tokens:?}");
}

#[tokio::test]
async fn streams_so_fast_that_they_rest_between_turns_lose_no_token() {
    let shop = shop(1).await;
    let gate = shop.gate("a", "");
    let terms = shop.model_terms(&gate).await;
    let stream = async |number: usize| {
        let prompt = Prompt { stream: true, tokens: 2000, gap_us: 100, ..Prompt::default() };
        let mut reader = shop.agent(number).chat(&gate.url, &terms, prompt).await;
        reader.read_to(2000).await;
        let (tokens, _, _, end) = figures(reader.end().await);
        assert_eq!((tokens, reader.delays.len(), &*end), (2000, 2000, "[DONE]"));
    };
    join_all((0..4).map(stream)).await;
}
