use std::{collections::BTreeMap, time::Duration};

use meterline_protocol::{
    AccountId, Amount, HubId, ProviderId, Signature, Voucher, rules::RatesPage,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use super::*;
use crate::Rates;

const TICK: Duration = Duration::from_millis(10);
const TICKS_A_SECOND: u32 = 100;
/// What the server takes from the queue in each tick.
const CAPACITY: usize = 100;
/// A sender stops while it has this many waiting, as a connection that is not read does.
const WINDOW: usize = 4096;

/// Senders that behave alike. Each has its own provider and payer, unless it is `on` another's connection.
#[derive(Clone, Copy)]
struct Group {
    senders: u32,
    /// Each one's established rate, and what it offers, in vouchers a second.
    rate: u32,
    offers: u32,
    on: Option<SenderId>,
}

const fn group(senders: u32, rate: u32, offers: u32) -> Group {
    Group { senders, rate, offers, on: None }
}

#[derive(Clone, Copy, Debug, Default)]
struct Served {
    vouchers: u32,
    longest_wait: u32,
    was_held_back: bool,
}

fn submission(party: u32, total: u32) -> Submission {
    let account = AccountId { hub: HubId(0), index: AccountIndex(party) };
    let signature = Signature([0; 64]);
    let voucher =
        Voucher { account, provider: ProviderId(party), total: Amount(total.into()), signature };
    Submission { voucher, attempt: 0.into(), price: None }
}

fn rates_of(rates: impl Iterator<Item = u32>) -> Rates {
    let page =
        RatesPage { rates: (0..).map(ProviderId).zip(rates).collect(), ..Default::default() };
    let rates = Rates::default();
    rates.grow_to(page.rates.len());
    rates.raise(&page);
    rates
}

/// Runs for 20 s, and reports on each group's last 10. It also checks that no payer is reordered.
fn serve(groups: &[Group]) -> Vec<Served> {
    let members = |(index, group): (usize, &Group)| vec![(index, *group); group.senders as usize];
    let parties = Vec::from_iter(groups.iter().enumerate().flat_map(members));
    let rates = rates_of(parties.iter().map(|(_, group)| group.rate));
    let mut queue = FairQueue::new(CAPACITY);
    let mut served = vec![Served::default(); groups.len()];
    let mut sent = vec![0; parties.len()];
    let mut newest = BTreeMap::new();
    let mut is_held = vec![false; parties.len()];
    let began = Instant::now();
    for tick in 0..20 * TICKS_A_SECOND {
        let now = began + TICK * tick;
        let allowances = rates.allowances(now);
        for (party, &(index, group)) in parties.iter().enumerate() {
            let id = group.on.unwrap_or(party as SenderId);
            let due = |tick| (group.offers * (tick + party as u32)) / TICKS_A_SECOND;
            if std::mem::take(&mut is_held[party]) || queue.waiting(id).0 >= WINDOW {
                continue;
            }
            let totals = sent[party]..sent[party] + due(tick + 1) - due(tick);
            sent[party] = totals.end;
            let items = totals.map(|total| (submission(party as u32, total), (index, tick)));
            let rate = parties[id as usize].1.rate.into();
            let share = Share { rate, parties: 1.0, is_shared: false };
            queue.push(id, share, items, allowances, WINDOW);
        }
        let mut batch = Vec::new();
        while let before @ ..CAPACITY = batch.len()
            && let Some(turn) = queue.next_turn(CAPACITY - before, allowances, &mut batch)
        {
            queue.answered(if turn.is_spare { batch.len() - before } else { 0 }, now);
            if let Some(AccountIndex(party)) = turn.hold_back {
                is_held[party as usize] = true;
                served[parties[party as usize].0].was_held_back |= tick >= 10 * TICKS_A_SECOND;
            }
        }
        for (Submission { voucher, .. }, (index, sent_at)) in batch {
            assert!(newest.insert(voucher.account, voucher.total) < Some(voucher.total));
            if tick >= 10 * TICKS_A_SECOND {
                served[index].vouchers += 1;
                served[index].longest_wait = served[index].longest_wait.max(tick - sent_at);
            }
        }
    }
    let all: u32 = served.iter().map(|it| it.vouchers).sum();
    // A payer that is held back sends nothing for a tick, which can leave a little room unused.
    let least_percent = if served.iter().any(|it| it.was_held_back) { 95 } else { 100 };
    assert!(all >= least_percent * TICKS_A_SECOND * CAPACITY as u32 / 10, "room was left unused");
    served
}

#[test]
fn the_first_group_is_served_in_full_and_promptly_whatever_the_others_send() {
    let on_first = |group| Group { on: Some(0), ..group };
    for (name, groups, most_ticks) in [
        ("a large provider and new identities", [group(1, 5000, 5000), group(300, 0, 300)], 1),
        ("one that has grown by half", [group(1, 4000, 6000), group(300, 0, 300)], 1),
        // Each of these may have one turn before the large provider has its next.
        ("identities with tiny rates", [group(1, 5000, 5000), group(1000, 1, 30)], 13),
        ("small providers and a large flood", [group(100, 2, 2), group(1, 5000, 40_000)], 2),
        ("newcomers and new identities", [group(10, 0, 1), group(300, 0, 300)], 1),
        ("a busy payer beside a flood", [group(1, 0, 4000), on_first(group(1, 0, 40_000))], 1),
        ("a payer beside five floods", [group(1, 0, 100), on_first(group(5, 0, 9000))], 1),
    ] {
        let first = serve(&groups)[0];
        let offered = 10 * groups[0].senders * groups[0].offers;
        assert!(first.vouchers >= offered - offered / 100, "{name}: {first:?}");
        assert!(first.longest_wait <= most_ticks && !first.was_held_back, "{name}: {first:?}");
    }
}

#[test]
fn backlogs_divide_the_room_by_rate_and_leave_a_fifth_to_those_who_have_none() {
    let served = serve(&[group(1, 6000, 40_000), group(10, 200, 4000), group(1000, 0, 100)]);
    let percentages = Vec::from_iter(served.iter().map(|it| (it.vouchers + 500) / 1000));
    assert_eq!(percentages, [60, 20, 20]);
}

#[test]
fn neither_light_payers_nor_covered_vouchers_starve_the_rest_of_a_link() {
    let rates = rates_of([0, 1_000_000].into_iter());
    let allowances = rates.allowances(Instant::now());
    let share = Share { rate: 0.0, parties: 1.0, is_shared: true };
    let mut queue = FairQueue::new(0);
    queue.push(0, share, (0..10).map(|total| (submission(0, total), ())), allowances, WINDOW);
    let mut out = Vec::new();
    for round in 0..200 {
        let light = (0..8).map(|payer| submission(2 + 8 * round + payer, 1));
        let covered = (0..8).map(|total| submission(1, 8 * round + total));
        queue.push(0, share, light.chain(covered).map(|it| (it, ())), allowances, WINDOW);
        let before = out.len();
        let turn = queue.next_turn(4, allowances, &mut out).unwrap();
        queue.answered(if turn.is_spare { out.len() - before } else { 0 }, Instant::now());
    }
    assert_eq!(out.iter().filter(|(it, ())| it.voucher.provider == ProviderId(0)).count(), 10);
}

#[test]
fn only_a_heavy_payer_is_held_back() {
    let crowd = Group { on: Some(0), ..group(200, 0, 20) };
    let served = serve(&[group(1, 0, 20_000), crowd]);
    assert!(served[0].was_held_back && !served[1].was_held_back, "{served:?}");
}

#[test]
fn a_full_spare_window_stops_only_the_spare_line() {
    let rates = rates_of([0, 10].into_iter());
    let allowances = rates.allowances(Instant::now());
    let share = Share { rate: 10.0, parties: 1.0, is_shared: false };
    let mut queue = FairQueue::new(0);
    let flood = (0..5000).map(|total| (submission(0, total), ()));
    assert_eq!(queue.push(0, share, flood, allowances, 4000).taken, 4000);
    let mut out = Vec::new();
    while queue.next_turn(256, allowances, &mut out).is_some() {}
    let window = out.len();
    assert!((1..=MAX_SPARE_WINDOW).contains(&window));
    queue.push(1, share, [(submission(1, 0), ())].into_iter(), allowances, 0);
    assert_eq!(
        queue.next_turn(256, allowances, &mut out),
        Some(Turn { sender: 1, is_spare: false, hold_back: None })
    );
    assert!(!queue.has_turn());
    queue.answered(1, Instant::now());
    assert!(queue.has_turn());
    assert_eq!(queue.remove(0).len(), 4000 - window);
    assert!(queue.is_empty() && !queue.has_turn());
}

#[test]
fn junk_in_a_payers_name_does_not_delay_that_payer_at_another_provider_on_a_shared_link() {
    let rates = rates_of([0, 10].into_iter());
    let allowances = rates.allowances(Instant::now());
    let share = Share { rate: 10.0, parties: 1.0, is_shared: true };
    let honest = submission(1, 0);
    let junk =
        Submission { voucher: Voucher { provider: ProviderId(0), ..honest.voucher }, ..honest };
    let mut queue = FairQueue::new(0);
    queue.push(0, share, [junk, junk, honest].into_iter().map(|it| (it, ())), allowances, WINDOW);
    let mut out = Vec::new();
    queue.next_turn(256, allowances, &mut out);
    assert_eq!(out, [(honest, ())]);
}

#[test]
fn a_provider_that_uses_all_of_its_allowance_delays_no_other_on_a_shared_link() {
    let (rates, began) = (rates_of([400, 200].into_iter()), Instant::now());
    let share = Share { rate: 600.0, parties: 1.0, is_shared: true };
    let mut queue = FairQueue::new(0);
    // The first sends its rate, and the second twice its own. There is room for 700 a second.
    for tick in 0..10 * TICKS_A_SECOND {
        let (now, mut out) = (began + TICK * tick, Vec::new());
        let allowances = rates.allowances(now);
        let items = (0..8).map(|index| (submission(index % 2, 8 * tick + index), tick));
        queue.push(0, share, items, allowances, WINDOW);
        while let before @ ..7 = out.len()
            && let Some(turn) = queue.next_turn(7 - before, allowances, &mut out)
        {
            queue.answered(if turn.is_spare { out.len() - before } else { 0 }, now);
        }
        for (Submission { voucher, .. }, sent_at) in out {
            assert!(voucher.provider == ProviderId(1) || tick - sent_at <= 10, "at tick {tick}");
        }
    }
}

/// Bursts, turns of any size, allowances that run out and grow back, and senders that leave.
#[test]
fn every_voucher_leaves_once_and_in_its_pairs_order_whatever_happens() {
    const SENDERS: u64 = 3;
    for seed in 0..100 {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let rates = rates_of([0, 5, 200].into_iter());
        let mut queue = FairQueue::new(dice.random_range(0..100));
        let mut now = Instant::now();
        // How many vouchers of each sender, payer and provider have been queued, and have left.
        let mut queued = BTreeMap::new();
        let mut left = BTreeMap::new();
        let mut leave = |id: SenderId, out: Vec<(Submission, ())>| {
            for (Submission { voucher, .. }, ()) in out {
                let count: &mut u32 =
                    left.entry((id, voucher.account.index.0, voucher.provider)).or_default();
                assert_eq!(voucher.total, Amount(u64::from(*count)), "seed {seed}");
                *count += 1;
            }
        };
        for _ in 0..1000 {
            now += Duration::from_millis(dice.random_range(0..20));
            let allowances = rates.allowances(now);
            let id = dice.random_range(0..SENDERS);
            let mut out = Vec::new();
            // A server whose speed changes goes in and out of sorting by provider.
            if seed >= 50 && dice.random_ratio(1, 10) {
                queue.measure_speed(dice.random_range(0..100), now);
            }
            match dice.random_range(0..100) {
                0 => leave(id, queue.remove(id)),
                1..50 => {
                    let share = Share { rate: 100.0, parties: 1.0, is_shared: id == 0 };
                    let payer = dice.random_range(0..20);
                    let provider = ProviderId(dice.random_range(0..3));
                    let count: &mut u32 = queued.entry((id, payer, provider)).or_default();
                    let burst = if payer == 0 {
                        dice.random_range(1..200)
                    } else {
                        dice.random_range(1..8)
                    };
                    let items = (*count..*count + burst).map(|total| {
                        let mut item = submission(payer, total);
                        item.voucher.provider = provider;
                        (item, ())
                    });
                    *count += queue.push(id, share, items, allowances, 300).taken as u32;
                }
                _ => {
                    if let Some(turn) =
                        queue.next_turn(dice.random_range(1..16), allowances, &mut out)
                    {
                        queue.answered(if turn.is_spare { out.len() } else { 0 }, now);
                        leave(turn.sender, out);
                    }
                }
            }
        }
        (0..SENDERS).for_each(|id| leave(id, queue.remove(id)));
        queued.retain(|_, count| *count > 0);
        assert_eq!(left, queued, "seed {seed}");
        assert!(queue.is_empty() && !queue.has_turn(), "seed {seed}");
    }
}

#[test]
fn an_allowance_that_has_grown_back_is_used_while_the_spare_line_stands_still() {
    let (rates, began) = (rates_of([100].into_iter()), Instant::now());
    let mut queue = FairQueue::new(0);
    queue.bypassed(MAX_SPARE_WINDOW);
    let share = Share { rate: 100.0, parties: 1.0, is_shared: false };
    let items = (0..1000).map(|total| (submission(0, total), ()));
    queue.push(0, share, items, rates.allowances(began), WINDOW);
    let mut sent = Vec::new();
    while queue.next_turn(CAPACITY, rates.allowances(began), &mut sent).is_some() {}
    sent.clear();

    let later = began + Duration::from_millis(500);
    queue.cover_waiting(rates.allowances(later), later);
    while queue.next_turn(CAPACITY, rates.allowances(later), &mut sent).is_some() {}
    assert!(sent.len() >= 100, "{}", sent.len());
}

/// A relay's link with 64 established providers keeps 4,096 waiting, at a server that has answered
/// `burst` in one [`BURST_TIME`]. Says of each batch of 256 whether it left in the order of arrival.
fn batches_in_order(burst: usize, rate: u32, batches: u32) -> Vec<bool> {
    let (rates, now) = (rates_of([rate; 64].into_iter()), Instant::now());
    let share = Share { rate: 64.0 * f64::from(rate), parties: 64.0, is_shared: true };
    let mut queue = FairQueue::new(1024);
    queue.measure_speed(burst, now);
    let mut numbers = 0..;
    let batch = |_| {
        // Provider 64 has no rate, and one payer, who sends every other voucher.
        let party = |number| if rate == 1 && number % 2 == 0 { 64 } else { number % 64 };
        let items = numbers.by_ref().take(WINDOW - queue.len());
        let items = items.map(|number| (submission(party(number), number), number));
        queue.push(0, share, items, rates.allowances(now), usize::MAX);
        let mut out = Vec::new();
        while let before @ ..256 = out.len() {
            let turn = queue.next_turn(256 - before, rates.allowances(now), &mut out).unwrap();
            queue.answered(if turn.is_spare { out.len() - before } else { 0 }, now);
        }
        out.is_sorted_by(|a, b| a.1 + 1 == b.1)
    };
    (0..batches).map(batch).collect()
}

#[test]
fn a_fast_server_keeps_the_order_of_a_burst_but_not_of_a_flood_that_lasts() {
    let in_order = batches_in_order(40_000, 1, 200);
    assert!(!in_order[..140].contains(&false) && !in_order[180..].contains(&true), "{in_order:?}");
}

#[test]
fn covered_vouchers_are_sorted_by_provider_only_where_that_spares_a_long_wait() {
    assert!(!batches_in_order(40_000, 100_000, 400).contains(&false));
    assert!(!batches_in_order(2000, 100_000, 10).contains(&true));
}

#[test]
fn a_fast_server_takes_light_senders_backlogs_in_turns_that_share_a_proof() {
    // What the server answers in one burst, the rate of each of 100 senders, and its turn.
    for (burst, rate, turn) in [(1600, 10, 8), (20_000, 10, 10), (20_000, 1, 1), (200, 10, 1)] {
        let (rates, now) = (rates_of([rate; 100].into_iter()), Instant::now());
        let (mut queue, allowances) = (FairQueue::new(1), rates.allowances(now));
        queue.measure_speed(burst, now);
        let share = Share { rate: rate.into(), parties: 1.0, is_shared: false };
        for party in 0..100 {
            let items = (0..300).map(|total| (submission(party, total), ()));
            queue.push(party.into(), share, items, allowances, WINDOW);
        }
        let mut out = Vec::new();
        assert!(!queue.next_turn(256, allowances, &mut out).unwrap().is_spare);
        assert_eq!(out.len(), turn, "{burst} and {rate}");
    }
}
