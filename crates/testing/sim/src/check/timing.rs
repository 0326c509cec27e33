//! The promises that speak of time: service returns, leases end, and blocks keep their pace.

use meterline_protocol::{
    HubId,
    ledger::{BLOCK_INTERVAL, Effect},
};

use super::{Verdict, require};
use crate::{
    nemesis::{MAX_DATE_ERROR_MS, MAX_DRIFT_PER_MILLE},
    record::{Closing, Exchange, Record},
    relays::DEAD_HUB,
    scenario::{Scenario, Settings},
    world::{DAWN_UNIX_MS, Millis},
};

/// The promised limit on a failover.
const OUTAGE: Millis = 10_000;
/// A hub whose lease has run out must get two roots into blocks: one that is stale, and a new one.
const RENEWAL: Millis = 10_000;
/// A new hub serves once its first root is in a block.
pub const FOUNDING: Millis = 6_000;
/// If no fault is on a voucher's path, its answer comes far sooner than any timeout.
const ANSWER_WITHIN: Millis = 1000;
/// The library holds a priced voucher for this long if the one before it never arrives, and then
/// sends it once more (R5).
const EARLY_HOLD: Millis = 3000;

/// Checks that an exchange has not felt a fault elsewhere.
pub fn check_prompt(exchange: &Exchange) -> Verdict {
    // A voucher cannot be early if the total before it had been receipted when it was sent.
    let may_be_early = |price| exchange.floor.0.saturating_add(price) < exchange.total().0;
    let may_be_held = exchange.submission.price.is_some_and(|price| may_be_early(price.0));
    let hold = if may_be_held { EARLY_HOLD + ANSWER_WITHIN } else { 0 };
    let due = exchange.sent.ms.max(FOUNDING) + hold + ANSWER_WITHIN;
    let in_time = exchange.answer.is_some_and(|answer| answer.at.ms <= due);
    require!(in_time, "outage: {exchange:?} was due by {due} ms");
    Ok(())
}

/// When the promised 10 s begin to apply.
fn healthy_from(settings: &Settings) -> Millis {
    if settings.gentle { FOUNDING } else { settings.calm_at }
}

/// The longest latency of any voucher, counted from when the promised 10 s begin to apply. It shows
/// how much slack a run that passes had.
pub fn longest_latency(settings: &Settings, record: &Record) -> Millis {
    let all_hubs_up_at = if settings.only_relays_fail { DEAD_HUB.end } else { 0 };
    let latency = |exchange: &Exchange| {
        let counted_from = exchange.sent.ms.max(healthy_from(settings)).max(all_hubs_up_at);
        exchange.answer?.at.ms.checked_sub(counted_from)
    };
    record.exchanges.iter().filter_map(latency).max().unwrap_or_default()
}

pub fn check(scenario: &Scenario, record: &Record, closing: &Closing) -> Verdict {
    let settings = &scenario.settings;
    let lease = settings.lease();
    let healthy_from = healthy_from(settings);
    let may_lose_lease = lease < settings.calm_at && !settings.gray;
    let drift = record.now.ms * MAX_DRIFT_PER_MILLE / 1000;
    let skew = MAX_DATE_ERROR_MS + drift;
    for exchange in &record.exchanges {
        let counted_from = exchange.sent.ms.max(healthy_from);
        let seen = record.leases.get(&exchange.pair().0.hub);
        let awaited_lease = may_lose_lease
            && seen.is_some_and(|it| it.has_lapsed_in(counted_from..=counted_from + OUTAGE));
        let patience = if awaited_lease { OUTAGE + RENEWAL } else { OUTAGE };
        let mut due =
            if settings.has_one_in_flight { record.now.ms } else { counted_from + patience };
        if settings.only_relays_fail && exchange.sent.ms < DEAD_HUB.end {
            match exchange.pair().0.hub {
                // Payers that are held back wait for reasons of their own.
                HubId(0) if settings.busy => {}
                HubId(0) if DEAD_HUB.contains(&exchange.sent.ms) => check_prompt(exchange)?,
                HubId(0) => {}
                _ => due = DEAD_HUB.end + patience,
            }
        }
        let answer = exchange.answer.filter(|answer| answer.at.ms <= due);
        let answer = answer.ok_or_else(|| format!("outage: {exchange:?} was due by {due} ms"))?;
        if let Ok(statement) = answer.outcome
            && let Some(sealed) =
                leased_from(record, closing, statement.account.hub, answer.at.ms + skew)
        {
            let in_time = exchange.sent.ms <= sealed + lease + 2 * skew;
            require!(
                in_time,
                "no lease: it ran for {lease} ms from {sealed} ms, before {exchange:?}"
            );
        }
    }
    let (blocks, time) = (closing.blocks.len() as u64, record.now.ms);
    let most = (time + drift) / BLOCK_INTERVAL.as_millis() as u64;
    require!(blocks <= most, "hasty ledger: {blocks} blocks in {time} ms");
    Ok(())
}

/// The latest that the hub's newest root in a block at time `by` can have been sealed (R14):
/// a receipt of a later epoch shows that the seal is past.
fn leased_from(record: &Record, closing: &Closing, hub: HubId, by: Millis) -> Option<Millis> {
    let blocks = closing.blocks.iter().filter(|block| block.header.unix_ms <= DAWN_UNIX_MS + by);
    let posted = blocks.flat_map(|block| &block.entries).filter_map(|entry| match entry.outcome {
        Ok(Effect::RootPosted { hub: poster, epoch }) if poster == hub => Some(epoch),
        _ => None,
    });
    let posted = posted.max().unwrap_or_default();
    let answers = record.exchanges.iter().filter_map(|exchange| exchange.answer);
    let later = answers
        .filter(|answer| answer.outcome.is_ok_and(|it| it.account.hub == hub && it.epoch > posted));
    later.map(|answer| answer.at.ms).min()
}
