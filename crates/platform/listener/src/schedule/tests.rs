use meterline_protocol::ProviderId;

use super::*;
use crate::Class::*;

/// A class, a number of connections, what each turn takes in µs, and each connection's weight.
type Group = (Class, usize, u64, f64);

fn join(schedule: &mut Schedule<usize>, class: Class, caller: usize) -> Usage {
    schedule.join(class, Caller::Provider(ProviderId(caller as u32)), 1.0)
}

/// Runs groups that always want the thread. Returns each group's part of the time, in percent.
fn percentages(groups: &[Group]) -> Vec<u64> {
    let mut schedule = Schedule::default();
    let mut connections = Vec::new();
    for (group, &(class, count, ..)) in groups.iter().enumerate() {
        for _ in 0..count {
            connections.push((group, join(&mut schedule, class, connections.len())));
        }
    }
    let mut used_us = vec![0; groups.len()];
    let mut runnable = Vec::from_iter(0..connections.len());
    for _ in 0..20_000 {
        let before_us: u64 = used_us.iter().sum();
        for index in runnable {
            let (group, usage) = &mut connections[index];
            let (_, _, turn_us, weight) = groups[*group];
            while schedule.request_turn(usage, || index) {
                schedule.charge(usage, turn_us * 1000, weight);
                used_us[*group] += turn_us;
            }
        }
        let round_us = used_us.iter().sum::<u64>() - before_us;
        runnable = schedule.next_round(round_us * 1000);
    }
    let all_us: u64 = used_us.iter().sum();
    assert!(all_us >= 20_000 * 1900, "time was left unused");
    used_us.iter().map(|us| (us * 100 + all_us / 2) / all_us).collect()
}

#[test]
fn time_follows_the_shares_and_not_the_number_or_length_of_turns() {
    let cases: [(&[Group], &[u64]); 4] = [
        (&[(Anonymous, 50, 1000, 1.0)], &[100]),
        (&[(Established, 50, 100, 1.0), (Anonymous, 1000, 1500, 1.0)], &[87, 13]),
        (
            &[
                (Operator, 20, 100, 1.0),
                (Established, 20, 100, 1.0),
                (Registered, 2000, 300, 1.0),
                (Anonymous, 300, 4000, 1.0),
            ],
            &[25, 50, 13, 13],
        ),
        (&[(Registered, 100, 100, 1.0), (Registered, 100, 1000, 1.0)], &[50, 50]),
    ];
    for (groups, expected) in cases {
        let found = percentages(groups);
        let is_close = found.iter().zip(expected).all(|(a, b)| a.abs_diff(*b) <= 1);
        assert!(is_close, "{groups:?} got {found:?}");
    }
}

#[test]
fn a_turn_is_not_held_against_a_quiet_provider_in_a_later_busy_period() {
    let mut schedule = Schedule::default();
    let weights = [1.0, 20_000.0];
    let mut usages = [0, 1].map(|caller| join(&mut schedule, Established, caller));
    for _ in 0..3 {
        schedule.queues[Established as usize].credit_ns = 0;
        for (index, usage) in usages.iter_mut().enumerate() {
            assert!(!schedule.request_turn(usage, || index));
        }
        assert_eq!(schedule.next_round(0), [0, 1]);
        for (usage, weight) in usages.iter_mut().zip(weights) {
            schedule.charge(usage, 10_000, weight);
        }
    }
}

#[test]
fn weights_divide_a_class() {
    let found = percentages(&[(Established, 100, 500, 3.0), (Established, 100, 500, 1.0)]);
    assert_eq!(found, [75, 25]);
}

#[test]
fn a_stream_of_new_connections_does_not_starve_an_old_one() {
    for callers in [1, usize::MAX] {
        let mut schedule = Schedule::default();
        let mut usages = vec![join(&mut schedule, Anonymous, 0)];
        let mut runnable = vec![0];
        let (mut old_turns, mut ended) = (0, 0);
        for _ in 0..1000 {
            while usages.len() - ended < 2000 {
                runnable.push(usages.len());
                usages.push(join(&mut schedule, Anonymous, usages.len() % callers));
            }
            for index in runnable {
                while schedule.request_turn(&mut usages[index], || index) {
                    schedule.charge(&mut usages[index], 100_000, 1.0);
                    if index > 0 {
                        schedule.leave(&mut usages[index]);
                        ended += 1;
                        break;
                    }
                    old_turns += 1;
                }
            }
            runnable = schedule.next_round(0);
        }
        assert!(old_turns >= 4, "{old_turns}");
    }
}

#[test]
fn a_caller_with_many_connections_gets_one_turn_ahead_of_another_and_not_one_for_each() {
    const CONNECTIONS: usize = 15_000;
    let mut schedule = Schedule::default();
    let caller_of = |index| usize::from(index == CONNECTIONS);
    let mut usages =
        Vec::from_iter((0..=CONNECTIONS).map(|it| join(&mut schedule, Established, caller_of(it))));
    let mut runnable = Vec::from_iter(0..=CONNECTIONS);
    let mut turns = Vec::new();
    while !runnable.is_empty() {
        for index in runnable {
            if schedule.request_turn(&mut usages[index], || index) {
                schedule.charge(&mut usages[index], 1_000_000, 1.0 / CONNECTIONS as f64);
                turns.push(index);
            }
        }
        runnable = schedule.next_round(0);
    }
    assert_eq!(turns.len(), usages.len());
    assert!(turns[..2].contains(&CONNECTIONS), "{:?}", &turns[..2]);
}

fn one_caller_keeps_its_turns_beside_many(its_weight: f64, their_weight: f64) {
    const SMALL: usize = 15_000;
    let mut schedule = Schedule::default();
    let mut usages = Vec::from_iter((0..=SMALL).map(|it| join(&mut schedule, Established, it)));
    let mut runnable = Vec::from_iter(0..=SMALL);
    // Caller 0 always wants a short turn, and each of the others wants one of a millisecond.
    let (mut waited_ms, mut ended) = (0, 0);
    while ended < SMALL {
        for index in runnable {
            while schedule.request_turn(&mut usages[index], || index) {
                if index > 0 {
                    schedule.charge(&mut usages[index], 1_000_000, their_weight);
                    (waited_ms, ended) = (waited_ms + 1, ended + 1);
                    break;
                }
                schedule.charge(&mut usages[0], 50_000, its_weight);
                waited_ms = 0;
            }
        }
        assert!(waited_ms < 1000, "it has waited for {waited_ms} ms");
        runnable = schedule.next_round(0);
    }
}

#[test]
fn many_callers_of_a_small_weight_do_not_each_get_a_turn_ahead_of_a_large_one() {
    one_caller_keeps_its_turns_beside_many(200.0, 1.0);
}

#[test]
#[ignore = "known bug: journal/bugs/gateways/many-names-against-a-small-rate.md"]
fn many_callers_do_not_each_get_a_long_turn_ahead_of_one_of_the_same_weight() {
    one_caller_keeps_its_turns_beside_many(1.0, 1.0);
}

/// Each round is full of heavy callers that are within their shares.
#[test]
fn heavy_callers_do_not_keep_a_light_one_from_its_turn() {
    const HEAVY: usize = 100;
    let mut schedule = Schedule::default();
    let weight = |index| if index == HEAVY { 1.0 } else { 1000.0 };
    let mut usages = Vec::from_iter((0..=HEAVY).map(|it| join(&mut schedule, Established, it)));
    let mut runnable = Vec::from_iter(0..HEAVY);
    for round in 0..120 {
        runnable.extend((round == 100).then_some(HEAVY));
        for index in runnable {
            while schedule.request_turn(&mut usages[index], || index) {
                schedule.charge(&mut usages[index], 1_000_000, weight(index));
                if index == HEAVY {
                    return;
                }
            }
        }
        runnable = schedule.next_round(0);
    }
    panic!("it had no turn in 20 rounds");
}

#[test]
fn connections_may_end_at_any_point_and_leave_nobody_waiting() {
    let mut schedule = Schedule::default();
    let mut usages = Vec::from_iter((0..60).map(|it| join(&mut schedule, Registered, it % 4)));
    for (index, usage) in usages.iter_mut().enumerate() {
        assert!(!schedule.request_turn(usage, || index));
    }
    // Some end while they wait, and others after they were woken.
    (0..60).step_by(3).for_each(|index| schedule.leave(&mut usages[index]));
    let mut woken = Vec::new();
    while schedule.has_waiting() {
        for index in schedule.next_round(0) {
            if index % 3 == 1 {
                schedule.leave(&mut usages[index]);
            } else if schedule.request_turn(&mut usages[index], || index) {
                schedule.charge(&mut usages[index], 700_000, 1.0);
            } else {
                continue;
            }
            woken.push(index);
        }
    }
    woken.sort();
    assert_eq!(woken, Vec::from_iter((0..60).filter(|index| index % 3 != 0)));
}

/// At the least weight, virtual time runs 65,536 times as fast as the clock, and passes 2^64 ns in 78 hours.
#[test]
fn virtual_time_outlasts_four_days_of_turns_at_the_least_weight() {
    const DAYS_NS: u64 = 4 * 24 * 3600 * 1_000_000_000;
    const TURN_NS: u64 = 100_000_000;
    let mut order = Order::default();
    let mut position = order.join(Caller::Anonymous, 0.0, TURN_NS, false);
    for _ in 0..DAYS_NS / TURN_NS {
        order.wait(&mut position, ());
        order.pop();
        order.charge(&mut position, TURN_NS, 0.0);
    }
}

#[test]
fn newcomers_keep_their_share_of_a_thread_that_mostly_works_outside_turns() {
    const TURN_NS: u64 = 200_000;
    for (class, outside_ns) in [(Anonymous, 20_000_000), (Registered, 100_000_000)] {
        let mut schedule = Schedule::default();
        let mut usage = join(&mut schedule, class, 0);
        let mut round_ns = 0;
        let mut total_ns = 0;
        for _ in 0..1000 {
            schedule.next_round(round_ns);
            round_ns = outside_ns;
            while schedule.request_turn(&mut usage, || 0) {
                schedule.charge(&mut usage, TURN_NS, 1.0);
                round_ns += TURN_NS;
            }
            total_ns += round_ns;
        }
        assert_eq!(100 * (total_ns - 1000 * outside_ns) / total_ns, 12, "{outside_ns}");
    }
}

/// Arrivals outrun the thread five times over, from one address or from an address each.
#[test]
fn a_crowd_of_handshakes_is_finished_one_after_another() {
    const TURNS: usize = 3;
    for addresses in [1, usize::MAX] {
        let mut schedule = Schedule::default();
        let (mut usages, mut turns) = (Vec::new(), Vec::new());
        for _ in 0..200 {
            let arrivals = usages.len()..usages.len() + 17;
            for index in arrivals.clone() {
                usages.push(join(&mut schedule, Anonymous, index % addresses));
                turns.push(0);
            }
            for index in arrivals.chain(schedule.next_round(0)) {
                while turns[index] < TURNS && schedule.request_turn(&mut usages[index], || index) {
                    schedule.charge(&mut usages[index], 200_000, 1.0);
                    turns[index] += 1;
                }
            }
        }
        let finished = turns.iter().filter(|count| **count == TURNS).count();
        let all: usize = turns.iter().sum();
        assert!(100 * finished * TURNS >= 95 * all, "{finished} handshakes in {all} turns");
    }
}

/// Each round wakes all who wait, since it expects their turns to be short. More long ones than it
/// can pay for then ask ahead of them.
#[test]
fn a_stream_of_new_connections_does_not_take_the_credit_of_those_that_were_woken() {
    let [honest, flooder] = [0, 1].map(|id| Caller::Provider(ProviderId(id)));
    for class in Class::ALL {
        let mut schedule = Schedule::default();
        let mut woken = schedule.join(class, honest, 1.0);
        assert!(!schedule.request_turn(&mut woken, || honest));
        assert_eq!(schedule.next_round(0), [honest]);
        for _ in 0..10 {
            let mut new = schedule.join(class, flooder, 1.0);
            if schedule.request_turn(&mut new, || flooder) {
                schedule.charge(&mut new, MAX_TURN_NS, 1.0);
            }
        }
        assert!(schedule.request_turn(&mut woken, || honest), "{class:?}");
    }
}
