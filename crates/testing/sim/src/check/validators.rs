//! In a run where only validators fail: one is not felt, and two delay nothing but roots (S4).

use meterline_protocol::{
    HubId,
    ledger::{BLOCK_INTERVAL, Effect},
};

use super::{
    Verdict, require,
    timing::{FOUNDING, check_prompt},
};
use crate::{
    record::{Closing, Record},
    scenario::Scenario,
    world::{DAWN_UNIX_MS, Millis},
};

/// After an outage: the hub's backoff and its next poll, a refill, and a block.
const CATCH_UP: Millis = 12_000;

pub fn check(scenario: &Scenario, record: &Record, closing: &Closing) -> Verdict {
    if !scenario.settings.only_validators_fail {
        return Ok(());
    }
    record.exchanges.iter().try_for_each(check_prompt)?;
    for (hub, leaders) in &record.leaders {
        require!(leaders.len() == 1, "deposed: hub {hub} was led by replicas {leaders:?}");
    }
    scenario.settings.hub_ids().try_for_each(|hub| check_roots(scenario, closing, hub))
}

/// A root follows the last within an epoch and two blocks: one that it may just miss while it is
/// certified, and one that holds it.
fn check_roots(scenario: &Scenario, closing: &Closing, hub: HubId) -> Verdict {
    let gap = scenario.settings.epoch_ms + 2 * BLOCK_INTERVAL.as_millis() as Millis + 500;
    let mut last = FOUNDING;
    for block in &closing.blocks {
        let now = block.header.unix_ms - DAWN_UNIX_MS;
        let outages = scenario.validator_script.outages.iter().filter(|(from, _)| *from <= now);
        let due = outages.map(|(_, until)| until + CATCH_UP).fold(last + gap, Millis::max);
        require!(now <= due, "late root: hub {hub} posted none from {last} ms to {now} ms");
        let mut effects = block.entries.iter().filter_map(|entry| entry.outcome.as_ref().ok());
        if effects.any(|effect| matches!(effect, Effect::RootPosted { hub: by, .. } if *by == hub))
        {
            last = last.max(now);
        }
    }
    Ok(())
}
