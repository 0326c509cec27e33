//! However a payment or a request ends, its step is work or credit, and never both for a whole answer.

use std::{mem::replace, time::Duration};

use futures_util::future::join_all;
use meterline_client::keyfile;
use meterline_cluster::Group;
use meterline_gate::x402::{self, Payment};
use meterline_protocol::{HubId, ledger::Action};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value::Null;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{
    PROGRAM, shop,
    world::{EVER, PRICE, Server, Shop},
};

#[tokio::test]
async fn a_copy_that_lands_after_its_payment_was_refused_is_work_or_credit() {
    land_a_late_copy(0).await;
}

/// The gate's own connection never fails here, so only the relay can tell it of the copy.
#[tokio::test]
async fn a_relays_copy_that_lands_after_its_payment_was_refused_is_work_or_credit() {
    land_a_late_copy(1).await;
}

async fn land_a_late_copy(relays: usize) {
    let (shop, proxy) = Shop::behind_proxy(PROGRAM.into(), relays).await;
    let (gate, other, terms) = (shop.gate("a", ""), shop.gate("b", ""), shop.terms(PRICE));
    let (work, elsewhere) = (format!("{}/work", gate.url), format!("{}/work", other.url));
    let agents = [0, 1].map(|payer| shop.agent(payer));
    let pay = async |url: &str, payer: usize, steps: u64| {
        let agent = &agents[payer];
        agent.send(url, &agent.payment(&terms, steps * PRICE, PRICE), &Null).await
    };
    let both = async |url: &str, steps| {
        let answers = join_all([0, 1].map(|payer| pay(url, payer, steps))).await;
        answers.iter().map(|answer| answer.reason()).collect::<Vec<_>>()
    };
    assert_eq!(both(&work, 1).await, [""; 2]);

    // The gate sends these again over a new connection, where they wait at the gap in vain.
    proxy.delay();
    assert_eq!(both(&work, 3).await, ["meterline_early"; 2]);
    assert_eq!(both(&elsewhere, 2).await, [""; 2]);
    drop(gate);
    let gate = shop.gate("a", "");
    let work = format!("{}/work", gate.url);
    proxy.deliver();
    shop.assert_earned(6 * PRICE).await;
    assert_eq!(both(&elsewhere, 3).await, ["meterline_replay"; 2]);

    // One payer comes back with the same voucher, and the other has moved on.
    assert_eq!(pay(&elsewhere, 1, 4).await.status(), 200);
    let served = u64::from(pay(&work, 0, 3).await.status() == 200);
    shop.await_metric(&gate, "till_owed", (2 - served) * PRICE).await;
    shop.await_metric(&gate, "till_doubts", 0).await;
    assert_eq!(pay(&work, 0, 3).await.reason(), "meterline_replay");
    assert_eq!(agents[1].buy(&work, &terms, 1, &Null).await.status(), 200);
    assert_eq!(shop.api.calls(), 6 + served);
}

#[tokio::test]
async fn a_payment_that_is_undecided_when_its_hub_freezes_is_credit_if_the_root_pays_for_it() {
    let (shop, proxy) = Shop::behind_proxy(PROGRAM.into(), 0).await;
    let gate = shop.gate("a", "counts_all_payments = true");
    let terms = shop.terms(PRICE);
    let [honest, replayer] = [0, 1].map(|payer| shop.agent(payer));
    let work = format!("{}/work", gate.url);
    for _ in 0..3 {
        assert_eq!(replayer.buy(&work, &terms, PRICE, &Null).await.status(), 200);
    }

    // The root will hold the first two vouchers, but the second has bought work already.
    proxy.mute();
    let payments = [
        honest.payment(&terms, PRICE, PRICE),
        replayer.payment(&terms, 3 * PRICE, 2 * PRICE),
        shop.agent(2).payment(&terms, 5 * PRICE, 1),
    ];
    let _requests = join_all(payments.iter().map(|it| begin(&gate, "/work", it, "\r\n"))).await;
    shop.await_metric(&gate, "till_undecided", 3).await;
    drop_and_freeze(&shop, gate, 4 * PRICE).await;

    // The second start shows that the credit is in the store, and is given only once.
    for _ in 0..2 {
        let gate = shop.gate("a", "counts_all_payments = true");
        shop.await_metric(&gate, "till_undecided", 0).await;
        assert_eq!(shop.metric(&gate, "till_owed").await, PRICE as f64);
    }
}

#[tokio::test]
async fn by_default_a_freeze_gives_no_credit_for_a_voucher_that_bought_work_at_another_gateway() {
    let (shop, proxy) = Shop::behind_proxy(PROGRAM.into(), 0).await;
    let gate = shop.gate("a", "");
    let other = shop.gate("b", "");
    let terms = shop.terms(PRICE);
    let replayer = shop.agent(0);
    // The first gateway takes the step before, so to it the replay looks like the pair's next step.
    for server in [&gate, &other] {
        let work = format!("{}/work", server.url);
        assert_eq!(replayer.buy(&work, &terms, PRICE, &Null).await.status(), 200);
    }

    proxy.mute();
    let replay = replayer.payment(&terms, 2 * PRICE, PRICE);
    let _request = begin(&gate, "/work", &replay, "\r\n").await;
    shop.await_metric(&gate, "till_undecided", 1).await;
    drop_and_freeze(&shop, gate, 2 * PRICE).await;

    let gate = shop.gate("a", "");
    shop.await_metric(&gate, "till_undecided", 0).await;
    assert_eq!(shop.metric(&gate, "till_owed").await, 0.0);
}

/// Waits until a root pays `earned`. Then it kills the gateway and the hub, and freezes the hub.
async fn drop_and_freeze(shop: &Shop, gate: Server, earned: u64) {
    let newest = async || shop.fleet.client().hub(HubId(0)).await.unwrap().newest;
    let rooted = async {
        while newest().await.is_none_or(|it| it.root.providers.sum < earned) {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(EVER, rooted).await.unwrap();
    drop(gate);
    shop.fleet.members(Group::Hub(HubId(0))).for_each(|node| node.kill());
    let owner = keyfile::read(&shop.fleet.layout().owner_key_file(HubId(0))).unwrap();
    shop.fleet.ledger().execute(&owner, Action::Freeze { hub: HubId(0) }).await.unwrap();
}

#[tokio::test]
async fn a_payer_cannot_get_its_money_back_by_breaking_its_own_request() {
    let shop = shop(1).await;
    let (gate, agent, terms) = (shop.gate("a", ""), shop.agent(0), shop.terms(PRICE));
    let payment = agent.payment(&terms, PRICE, PRICE);
    let mut stream = begin(&gate, "/work/endless", &payment, &chunked("1\r\nx\r\n")).await;
    let mut answer = Vec::new();
    while !answer.ends_with(b"work\r\n") {
        answer.push(stream.read_u8().await.unwrap());
    }
    stream.write_all(b"not a chunk\r\n").await.unwrap();
    let _ = stream.read_to_end(&mut answer).await;
    assert_eq!(shop.metric(&gate, "till_owed").await, 0.0);
}

#[tokio::test]
async fn an_answer_that_the_api_breaks_off_is_credit_unless_the_payer_is_to_blame() {
    let whole = |body: &str| format!("content-length: {}\r\n\r\n{body}", body.len());
    let (one_row, bad_end) = (chunked("1\r\nw\r\n"), "1\r\n!\r\n0\r\n\r\n");
    // What it sends at once, and what with the first work in hand. Then what it has in the end,
    // by default and where the price is earned at the first byte.
    let cases = [
        ("sends no body", whole(""), "", ["part and credit", "part"]),
        ("sends a whole body", whole("w"), "", ["part and credit", "part"]),
        ("ends its chunks in time", chunked("0\r\n\r\n"), "", ["part and credit", "part"]),
        ("gets nothing", chunked(bad_end), "", ["credit"; 2]),
        ("stalls its upload", one_row.clone(), "", ["part"; 2]),
        ("ends its upload with a bad row", one_row, bad_end, ["part"; 2]),
        ("stops reading", chunked("1\r\nm\r\n0\r\n\r\n"), "", ["part"; 2]),
        // The known limit: to the gate, this is the second case.
        ("sends all at once, a bad row last", whole("w!"), "", ["part and credit", "part"]),
    ];
    let shop = shop(1).await;
    let (gate, agent, terms) = (shop.gate("a", ""), shop.agent(0), shop.terms(PRICE));
    let (mut total, mut credit) = (0, 0);
    for (name, first, then, due) in cases {
        for (path, due) in ["/work/rows", "/firm/rows"].into_iter().zip(due) {
            total += PRICE;
            let payment = agent.payment(&terms, total, PRICE);
            let (mut stream, mut answer) = (begin(&gate, path, &payment, &first).await, Vec::new());
            while !then.is_empty() && !answer.ends_with(b"work\r\n") {
                answer.push(stream.read_u8().await.unwrap());
            }
            let _ = stream.write_all(then.as_bytes()).await;
            shop.api.gave_up.notified().await;
            let _ = stream.read_to_end(&mut answer).await;
            assert!(!answer.ends_with(b"\r\n0\r\n\r\n"), "{name}: the answer must not look whole");
            let replayed = agent.send(&format!("{}/work", gate.url), &payment, &Null).await;
            let rise = replayed.credit() - replace(&mut credit, replayed.credit());
            let got = match (String::from_utf8_lossy(&answer).contains("\r\nwork"), rise) {
                (true, PRICE) => "part and credit",
                (true, 0) => "part",
                (false, PRICE) => "credit",
                _ => "none of these",
            };
            assert_eq!(got, due, "{name}, at {path}");
        }
    }
    shop.await_metric(&gate, "till_owed", 6 * PRICE).await;
}

fn chunked(chunks: &str) -> String {
    format!("transfer-encoding: chunked\r\n\r\n{chunks}")
}

/// Sends a request as far as `rest` goes, which starts with the header that frames its body.
async fn begin(gate: &Server, path: &str, payment: &Payment, rest: &str) -> TcpStream {
    let head = format!(
        "POST {path} HTTP/1.1\r\nhost: gate\r\npayment-signature: {}\r\n{rest}",
        x402::to_header(payment).to_str().unwrap()
    );
    let mut stream = TcpStream::connect(gate.url.trim_start_matches("http://")).await.unwrap();
    stream.write_all(head.as_bytes()).await.unwrap();
    stream
}

#[tokio::test]
async fn an_answer_that_a_stopping_gate_cuts_short_is_credit() {
    let shop = shop(1).await;
    let (mut gate, agent, terms) = (shop.gate("a", ""), shop.agent(0), shop.terms(PRICE));
    let answer = agent.buy(&format!("{}/work/endless", gate.url), &terms, PRICE, &Null).await;
    assert_eq!(answer.status(), 200);
    kill_process(Pid::from_child(&gate.process), Signal::TERM).unwrap();
    assert!(spawn_blocking(move || gate.process.wait()).await.unwrap().unwrap().success());
    assert_eq!(shop.metric(&shop.gate("a", ""), "till_owed").await, PRICE as f64);
}
