//! A gate that reaches its hub through relays. `endings.rs` has the voucher that a relay sends twice.

use std::time::Duration;

use futures_util::future::join_all;
use meterline_cluster::Group;
use meterline_protocol::HubId;
use serde_json::Value::Null;
use tokio::time::sleep;

use crate::{
    PROGRAM,
    world::{PRICE, Server, Shop},
};

const HUB: Group = Group::Hub(HubId(0));

/// Starting a gate blocks the test's thread. The proxy must go on meanwhile, or the relay would dial again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gate_needs_no_connection_to_a_hub_for_payments_or_queries() {
    let (shop, proxy) = Shop::behind_proxy(PROGRAM.into(), 1).await;
    let terms = shop.terms(PRICE);
    // A gate asks the hub for the total of each pair that is new to it.
    let trade = async |gate: Server, payer| {
        let work = format!("{}/work", gate.url);
        let agent = shop.agent(payer);
        for _ in 0..3 {
            assert_eq!(agent.buy(&work, &terms, PRICE, &Null).await.status(), 200);
        }
        let stale = agent.send(&work, &agent.payment(&terms, PRICE + 1, PRICE), &Null).await;
        assert!(stale.settlement().extra.voucher.is_some(), "{}", stale.reason());
        gate
    };
    let _first = trade(shop.instance(), 0).await;
    // The relay's connection for copying rates may still be in its backoff, which is under a second.
    let mut connections = 0;
    while connections != proxy.connections() {
        connections = proxy.connections();
        sleep(Duration::from_secs(3)).await;
    }
    let closed = proxy.closed(connections);
    proxy.count_all_but(shop.fleet.members(Group::Relays).next().unwrap().pid().unwrap());
    let _second = trade(shop.instance(), 1).await;
    shop.assert_earned(6 * PRICE).await;
    assert_eq!(proxy.counted(), 0);
    // On a slow machine the relay may give up on one of its connections, and make another.
    let replaced = proxy.closed(connections) - closed;
    assert!(proxy.connections() <= connections + replaced, "{replaced} were replaced");
}

#[tokio::test]
async fn an_idle_gate_learns_that_the_hub_behind_its_relay_is_dead_and_records_no_payment() {
    let shop = Shop::with_relays(PROGRAM.into(), 1, 1).await;
    let gate = shop.gate("a", "");
    let (work, terms, agent) = (format!("{}/work", gate.url), shop.terms(PRICE), shop.agent(0));
    assert_eq!(agent.buy(&work, &terms, PRICE, &Null).await.status(), 200);
    let readiness =
        async || agent.call(&format!("GET {}/readyz", gate.http), None, &Null).await.status();
    let hub = shop.fleet.members(HUB).next().unwrap();

    hub.kill();
    shop.await_metric(&gate, "till_blocked{hub=\"0\"}", 1).await;
    assert_eq!(readiness().await, 503);
    let refused = agent.buy(&work, &terms, PRICE, &Null).await;
    assert_eq!(refused.reason(), "meterline_busy");
    assert_eq!(shop.metric(&gate, "till_undecided").await, 0.0);

    hub.start().unwrap();
    shop.await_metric(&gate, "till_blocked{hub=\"0\"}", 0).await;
    assert_eq!(readiness().await, 200);
    assert_eq!(agent.buy(&work, &terms, PRICE, &Null).await.status(), 200);
    shop.assert_earned(2 * PRICE).await;
}

#[tokio::test]
async fn a_payment_whose_relay_died_after_passing_it_on_is_charged_once() {
    let shop = Shop::with_relays(PROGRAM.into(), 1, 1).await;
    let gate = shop.gate("a", "");
    let (work, terms, agent) = (format!("{}/work", gate.url), shop.terms(PRICE), shop.agent(0));
    assert_eq!(agent.buy(&work, &terms, PRICE, &Null).await.status(), 200);
    let hub = shop.fleet.members(HUB).next().unwrap();
    hub.pause().unwrap();
    let (answer, ()) = tokio::join!(agent.buy(&work, &terms, PRICE, &Null), async {
        sleep(Duration::from_millis(400)).await;
        shop.fleet.members(Group::Relays).for_each(|relay| relay.kill());
        hub.resume().unwrap();
    });
    assert_eq!((answer.status(), answer.credit()), (200, 0));
    shop.assert_earned(2 * PRICE).await;
    assert_eq!(shop.api.calls(), 2);
}

#[tokio::test]
async fn every_request_is_charged_once_while_relays_and_a_leader_fail() {
    let shop = Shop::with_relays(PROGRAM.into(), 3, 2).await;
    let gates = [shop.instance(), shop.instance()];
    let terms = shop.terms(PRICE);
    let is_over = std::cell::Cell::new(false);
    let keep_buying = async |payer: usize| {
        let (agent, work) = (shop.agent(payer), format!("{}/work", gates[payer % 2].url));
        let mut served = 0;
        while !is_over.get() {
            let answer = agent.buy(&work, &terms, PRICE, &Null).await;
            assert_eq!(answer.status(), 200, "{}", answer.reason());
            served += 1;
        }
        served
    };
    let faults = async {
        let pause = async || sleep(Duration::from_secs(1)).await;
        pause().await;
        shop.fleet.leader(HUB).await.unwrap().kill();
        pause().await;
        for relay in shop.fleet.members(Group::Relays) {
            relay.kill();
            pause().await;
            relay.start().unwrap();
            pause().await;
        }
        for relay in shop.fleet.members(Group::Relays) {
            relay.pause().unwrap();
            pause().await;
            relay.resume().unwrap();
        }
        is_over.set(true);
    };
    let (served, ()) = tokio::join!(join_all((0..4).map(keep_buying)), faults);
    let served: u64 = served.into_iter().sum();
    shop.assert_earned(served * PRICE).await;
    assert_eq!(shop.api.calls(), served);
}
