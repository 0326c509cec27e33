use std::collections::BTreeSet;

use super::*;
use crate::{traffic::Arrival, workload::tests::plain_with};

struct Plan {
    payers: Arc<[Payer]>,
    senders: Vec<Sender>,
}

fn share(top: &str, stream: &str, index: usize, of: usize) -> Plan {
    let share = Share { index, weights: vec![1.0; of] };
    let (scene, senders) = Scene::with_senders(plain_with(top, stream).unwrap(), Seed(1), &share);
    Plan { payers: scene.payers[0].clone(), senders }
}

fn plan(top: &str, stream: &str) -> Plan {
    share(top, stream, 0, 1)
}

fn sources(plan: &Plan) -> impl Iterator<Item = &Source> {
    plan.senders.iter().flat_map(|sender| &sender.sources)
}

fn pairs(plan: &Plan) -> impl Iterator<Item = &Pair> {
    sources(plan).flat_map(|source| &source.pairs)
}

fn arrivals(plan: &Plan) -> Vec<(Arrival, Pair)> {
    sources(plan).flat_map(|s| s.traffic.clone().map(|a| (a, s.pairs[a.pair as usize]))).collect()
}

#[test]
fn traffic_has_the_rate_and_the_shares_that_the_file_asks_for() {
    type Counts = fn(&Arrival, &Pair) -> bool;
    let mixed = "replayed = 0.1\nlowered = 0.2\nforged = 0.05";
    let burst = "burst = { every_s = 4, for_s = 1, factor = 3 }";
    let cases: [(&str, Counts, f64); 9] = [
        ("", |_, _| true, 20_000.0),
        ("", |_, pair| pair.account.0 == 0, 20_000.0 / 3.598),
        ("payer_skew = 0", |_, pair| pair.account.0 == 0, 1_000.0),
        ("new_pairs = 0.5", |_, _| true, 20_000.0),
        (mixed, |arrival, _| arrival.kind == Kind::Replayed, 2_000.0),
        (mixed, |arrival, _| arrival.kind == Kind::Lowered, 4_000.0),
        (mixed, |arrival, _| arrival.kind == Kind::Forged, 1_000.0),
        (burst, |arrival, _| (5_000_000..6_000_000).contains(&arrival.at), 6_000.0),
        ("start_s = 2\nstop_s = 3", |a, _| !(3_000_000..4_000_000).contains(&a.at), 0.0),
    ];
    for (stream, counts, expected) in cases {
        let count = arrivals(&plan("", stream)).iter().filter(|(a, pair)| counts(a, pair)).count();
        assert!((count as f64 - expected).abs() <= 5.0 * expected.sqrt(), "{stream}: {count}");
    }
}

#[test]
fn weights_multiply_the_rates_of_the_first_hubs() {
    let plan = plan("hubs = 4\nhub_weights = [3, 0.5, 0]", "");
    for (hub, expected) in (0..).zip([60_000.0, 10_000.0, 0.0, 20_000.0_f64]) {
        let at_hub = sources(&plan).filter(|source| source.hub == HubId(hub));
        let count: usize = at_hub.map(|source| source.traffic.clone().count()).sum();
        assert!((count as f64 - expected).abs() <= 5.0 * expected.sqrt(), "hub {hub}: {count}");
    }
}

#[test]
fn thousands_of_pairs_of_one_rate_are_paid_in_turn() {
    let plan = plan("connections = 1", "payers = 4000\npayer_skew = 0");
    let paid: BTreeSet<_> = arrivals(&plan).iter().map(|(arrival, _)| arrival.pair).collect();
    assert_eq!((paid.len(), pairs(&plan).count()), (16_000, 16_000));
}

#[test]
fn every_pair_is_distinct_and_on_its_providers_connection() {
    let plan = plan("resident_pairs = 700", "new_pairs = 0.01");
    let distinct: BTreeSet<_> = pairs(&plan).map(|pair| (pair.account, pair.provider)).collect();
    assert_eq!(distinct.len(), pairs(&plan).count());
    assert!(distinct.len() > 700);
    for (index, sender) in plan.senders.iter().enumerate() {
        assert!(sender.sources[0].pairs.iter().all(|pair| pair.provider.0 as usize % 7 == index));
    }
}

#[test]
fn resident_pairs_are_the_regular_ones_as_far_as_they_reach() {
    for (resident, all) in [(0, 80), (33, 80), (80, 80), (333, 333), (1000, 1000)] {
        let plan = plan(&format!("resident_pairs = {resident}"), "");
        assert_eq!(pairs(&plan).filter(|pair| pair.signed > Amount::ZERO).count(), resident);
        assert_eq!(pairs(&plan).count(), all);
    }
}

#[test]
fn own_connections_pay_and_prove_a_second_set_of_providers() {
    let plan = plan("", "own_connections = 2");
    let (shared, dedicated) = plan.senders.split_at(7);
    assert!(shared.iter().all(|sender| sender.sources.is_empty()));
    for (first, sender) in (50..).zip(dedicated) {
        let proved = Vec::from_iter(sender.providers.iter());
        assert_eq!(proved, Vec::from_iter((first..100).step_by(2).map(ProviderId)));
        for Pair { provider, .. } in &sender.sources[0].pairs {
            assert!(proved.contains(provider));
        }
    }
}

#[test]
fn a_sender_is_split_into_as_few_instances_as_stay_under_100_000_a_second() {
    let burst = "rate = 60_000\nburst = { every_s = 0.05, for_s = 0.01, factor = 2 }";
    for (hubs, stream, instances) in
        [(1, "rate = 99_000", 1), (1, "rate = 250_000", 3), (3, "rate = 60_000", 2), (1, burst, 2)]
    {
        let top = format!("hubs = {hubs}\nconnections = 1\nwarmup_s = 0\nduration_s = 0.1");
        let plan = plan(&top, stream);
        assert_eq!(plan.senders.len(), instances, "{hubs} hubs, {stream}");
        for sender in &plan.senders {
            let rate: f64 = sender.sources.iter().map(|source| source.traffic.rate()).sum();
            assert!(rate < 100_000.0, "{hubs} hubs, {stream}: {rate}");
        }
    }
}

#[test]
fn the_shares_of_several_generators_make_up_the_whole_run() {
    let sent = |plan: Plan| {
        let arrivals = arrivals(&plan).into_iter();
        arrivals.map(|(arrival, pair)| (arrival.at, arrival.amount, pair.account, pair.provider))
    };
    let mut whole = Vec::from_iter(sent(plan("hubs = 2", "")));
    let mut shared = Vec::from_iter((0..3).flat_map(|it| sent(share("hubs = 2", "", it, 3))));
    whole.sort();
    shared.sort();
    assert!(whole == shared);
}

#[test]
fn a_deposit_covers_its_share_and_a_top_up_the_rest() {
    let plan = plan("", "funded = 0.5\ntop_up_s = 3\nforged = 0.1");
    let arrivals = arrivals(&plan);
    for (account, payer) in (0..).zip(plan.payers.iter()) {
        let own = arrivals.iter().filter(|(a, p)| a.kind == Kind::Good && p.account.0 == account);
        let needs: Amount = own.map(|(arrival, _)| arrival.amount).sum();
        assert_eq!((payer.deposit, payer.deposit + payer.top_up), (Amount(needs.0 / 2), needs));
    }
}
