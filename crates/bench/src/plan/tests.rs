use std::collections::BTreeSet;

use super::*;
use crate::{traffic::Arrival, workload::tests::plain_with};

fn plan(top: &str, stream: &str) -> HubPlan {
    HubPlan::new(&plain_with(top, stream).unwrap(), Seed(1), HubId(0))
}

fn pairs(plan: &HubPlan) -> impl Iterator<Item = &Pair> {
    plan.lines.iter().flat_map(|line| &line.sources).flat_map(|source| &source.pairs)
}

fn arrivals(plan: &HubPlan) -> Vec<(Arrival, Pair)> {
    let sources = plan.lines.iter().flat_map(|line| &line.sources);
    sources.flat_map(|s| s.traffic.clone().map(|a| (a, s.pairs[a.pair as usize]))).collect()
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
    for (index, line) in plan.lines.iter().enumerate() {
        assert!(line.sources[0].pairs.iter().all(|pair| pair.provider.0 as usize % 7 == index));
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
fn own_connections_speak_for_providers_of_their_own() {
    let plan = plan("", "own_connections = 2");
    let busy = plan.lines.iter().filter(|line| line.rate() > 0.0);
    assert_eq!(busy.map(|line| line.sender.0).collect::<Vec<_>>(), [50, 51]);
}

#[test]
fn a_deposit_covers_its_share_and_a_top_up_the_rest() {
    let plan = plan("", "funded = 0.5\ntop_up_s = 3\nforged = 0.1");
    let arrivals = arrivals(&plan);
    for (account, payer) in (0..).zip(&plan.payers) {
        let own = arrivals.iter().filter(|(a, p)| a.kind == Kind::Good && p.account.0 == account);
        let needs: Amount = own.map(|(arrival, _)| arrival.amount).sum();
        assert_eq!((payer.deposit, payer.deposit + payer.top_up), (Amount(needs.0 / 2), needs));
    }
}
