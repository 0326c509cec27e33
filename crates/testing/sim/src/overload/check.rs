//! What must hold while a hub is overloaded.

use std::{collections::BTreeMap, ops::Range};

use meterline_protocol::Refusal;

use super::{END, FLOOD, KILL_AT, Log, PARTIES, Role, backlog};
use crate::{
    check::{FOUNDING, Verdict, require},
    scenario::Settings,
    world::Millis,
};

/// The hub has this long to reach its limit, since links must first spread over its replicas.
const RAMP: Millis = 1000;
/// The seconds that follow the leader's death are not held to that.
const FAILOVER: Millis = 3000;
/// The established providers have connected by this time.
const CONNECTED: Millis = FOUNDING + 3000;
/// How often a provider may fail to reach the hub for one death of a leader. It is on average, since
/// a link tries again every few hundred milliseconds until there is a new leader.
const TROUBLES_A_FAILOVER: usize = 3;

pub fn everything(settings: &Settings, log: &Log) -> Verdict {
    answers_are_right(log)?;
    if settings.backlog_load.is_some() {
        serves_at_its_limit(settings, log, backlog::RECOVERED, |_| 3)?;
        if settings.is_strict_backlog {
            let late = log.troubles.iter().find(|(at, ..)| *at >= backlog::RECOVERED.start);
            require!(late.is_none(), "storm: a connection failed late: {late:?}");
        }
        return no_working_connection_is_lost(log);
    }
    if settings.needs_every_replica {
        serves_at_its_limit(settings, log, KILL_AT + FAILOVER..FLOOD.end, |_| 2)?;
        no_flooder_is_starved(log)?;
        return the_failover_ends(log);
    }
    few_reconnect(settings, log)?;
    the_hub_serves_at_its_limit(settings, log)?;
    the_innocent_are_served(settings, log)?;
    no_flooder_is_starved(log)?;
    the_backlog_stops_growing(log)
}

/// Load is no reason for a refusal, and a voucher that was overtaken would be refused as superseded.
fn answers_are_right(log: &Log) -> Verdict {
    for call in &log.calls {
        let Some((_, outcome)) = call.answer else { continue };
        let expected = if call.is_forged { Err(Refusal::BadSignature) } else { Ok(()) };
        require!(outcome == expected, "wrong answer: {call:?}");
    }
    Ok(())
}

/// Vouchers may be shed only in the 10 s after the leader's death, and none may wait longer.
fn the_failover_ends(log: &Log) -> Verdict {
    const OUTAGE: Millis = 10_000;
    for call in &log.calls {
        let is_in_time = match call.was_shed {
            true => (KILL_AT..KILL_AT + OUTAGE).contains(&call.offered_at),
            false => call.answer.map_or(END, |(at, _)| at) <= call.offered_at + OUTAGE,
        };
        require!(is_in_time, "outage: {call:?}");
    }
    Ok(())
}

/// After a blackout, a provider may need many tries to get in. Once it is answered, it must stay.
fn no_working_connection_is_lost(log: &Log) -> Verdict {
    let mut first_answers = BTreeMap::new();
    for call in &log.calls {
        if let Some((at, _)) = call.answer.filter(|(at, _)| *at >= backlog::BLACKOUT.end) {
            let first = first_answers.entry(call.provider).or_insert(at);
            *first = at.min(*first);
        }
    }
    for trouble @ (at, provider, _) in &log.troubles {
        let was_answered = first_answers.get(provider).is_some_and(|first| first <= at);
        require!(!was_answered, "storm: a provider left a replica that answers: {trouble:?}");
    }
    Ok(())
}

fn few_reconnect(settings: &Settings, log: &Log) -> Verdict {
    let troubles = Vec::from_iter(log.troubles.iter().filter(|(at, ..)| *at >= CONNECTED));
    let is_explained = |at| settings.kills_leader && at >= KILL_AT;
    if let Some(trouble) = troubles.iter().find(|(at, ..)| !is_explained(*at)) {
        return Err(format!("storm: with no fault, a provider lost its connection: {trouble:?}"));
    }
    let count = troubles.len();
    require!(count <= TROUBLES_A_FAILOVER * PARTIES as usize, "storm: {count} failed connections");
    Ok(())
}

fn the_hub_serves_at_its_limit(settings: &Settings, log: &Log) -> Verdict {
    let replicas =
        |second: Millis| match second.checked_sub(KILL_AT).filter(|_| settings.kills_leader) {
            None => 3,
            Some(..FAILOVER) => 0,
            Some(_) => 2,
        };
    serves_at_its_limit(settings, log, FLOOD.start + RAMP..FLOOD.end, replicas)
}

/// In each second of `span`, providers get enough of the answers that so many `replicas` can give.
fn serves_at_its_limit(
    settings: &Settings,
    log: &Log,
    span: Range<Millis>,
    replicas: impl Fn(Millis) -> u32,
) -> Verdict {
    let mut answered = BTreeMap::<Millis, u32>::new();
    for (at, _) in log.calls.iter().filter_map(|call| call.answer) {
        *answered.entry(at / 1000 * 1000).or_default() += 1;
    }
    let checks_per_s = settings.checks_per_s.expect("an overload has a CPU budget");
    tracing::info!(?answered, "the answers in each second");
    for second in span.step_by(1000) {
        let limit = replicas(second) * checks_per_s;
        let count = answered.get(&second).copied().unwrap_or(0);
        require!(
            count >= limit * settings.least_percent / 100,
            "collapse: {count} answers in the second from {second} ms, with a limit of {limit}"
        );
    }
    Ok(())
}

/// The longest time after the leader's death in which the hub answered nobody. No queue can shorten it.
fn silence_of_the_failover(log: &Log) -> Range<Millis> {
    let mut times = Vec::from_iter(log.calls.iter().filter_map(|call| Some(call.answer?.0)));
    times.sort_unstable();
    let gaps = times.windows(2).map(|pair| pair[0]..pair[1]);
    let in_failover = gaps.filter(|gap| gap.end > KILL_AT && gap.start < KILL_AT + FAILOVER);
    in_failover.max_by_key(|gap| gap.end - gap.start).unwrap_or_default()
}

fn the_innocent_are_served(settings: &Settings, log: &Log) -> Verdict {
    let failover = if settings.kills_leader { 1000 } else { 0 };
    let silence = silence_of_the_failover(log);
    for call in &log.calls {
        let waited_until = call.answer.map_or(END, |(at, _)| at);
        let in_silence =
            waited_until.min(silence.end).saturating_sub(call.offered_at.max(silence.start));
        let most_wait = match call.role {
            Role::Established => 1000 + in_silence.min(failover),
            Role::Bystander | Role::Newcomer => 5000 + failover,
            Role::Flood => continue,
        };
        let due = call.offered_at.max(CONNECTED) + most_wait;
        let is_served = call.answer.is_some_and(|(at, _)| at <= due);
        require!(
            is_served || (due > END && !call.was_shed),
            "unfair: {call:?} was due by {due} ms"
        );
    }
    Ok(())
}

fn no_flooder_is_starved(log: &Log) -> Verdict {
    let mut served = BTreeMap::<u32, usize>::new();
    for call in log.calls.iter().filter(|call| call.role == Role::Flood) {
        let is_served = call.answer.is_some_and(|(at, _)| at < FLOOD.end);
        *served.entry(call.provider).or_default() += usize::from(is_served);
    }
    let mean = served.values().sum::<usize>() / served.len();
    for (provider, count) in served {
        require!(
            count >= mean / 4,
            "unfair: provider {provider} got {count}, and the mean is {mean}"
        );
    }
    Ok(())
}

/// By the end of the flood, its links take hardly more than the hub answers.
fn the_backlog_stops_growing(log: &Log) -> Verdict {
    let last = FLOOD.end - 2000..FLOOD.end;
    let taken = log.calls.iter().filter(|call| !call.was_shed && last.contains(&call.offered_at));
    let answered =
        log.calls.iter().filter(|call| call.answer.is_some_and(|it| last.contains(&it.0)));
    let (taken, answered) = (taken.count(), answered.count());
    require!(
        taken <= answered * 3 / 2,
        "backlog: links took {taken} while {answered} were answered"
    );
    Ok(())
}
