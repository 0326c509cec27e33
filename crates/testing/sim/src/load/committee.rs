//! What operators do with the validators: replace one, and see that all end up healthy.

use std::time::Duration;

use anyhow::Context;
use meterline_host::frame;
use meterline_protocol::{
    Attestation, Height, HubId, VERSION,
    ledger::{Action, Replacement, ValidatorInfo},
    validator::proofs::{Finding, MAX_REPLY, Query, Reply, Request},
};
use tokio::time::{sleep, timeout};

use super::{Market, PATIENCE, Result};
use crate::validators::{QUORUM, SPARE};

const HUB: HubId = HubId(0);
const POLL_INTERVAL: Duration = Duration::from_millis(300);

/// Announces the script's replacement, if it has one, and waits until a root has completed it.
pub async fn replace(market: &Market) -> Result<()> {
    let scenario = &market.scenario;
    let Some(old) = scenario.validator_script.replaced else { return Ok(()) };
    let keys = &scenario.validator_keys;
    let new = keys[SPARE].public();
    let replacement =
        Replacement { hub: HUB, old: keys[old].public(), new, earlier: 0, expires: Height(100) };
    let approve = |key| Attestation::sign(key, &replacement.message(scenario.ledger));
    let validators = keys.iter().take(QUORUM.into()).map(approve).collect();
    let action = Action::ReplaceValidator { replacement, validators };
    market.transact(&scenario.hub_owners[0], action, 1).await?.context("cannot replace")?;
    while !market.client.hub(HUB).await?.validators.iter().any(|validator| validator.key == new) {
        sleep(POLL_INTERVAL).await;
    }
    market.record.lock().tally("Replaced".into());
    Ok(())
}

/// Waits until each validator whose faults are over holds the hub's newest root as of now, and
/// says that it is sound. No operator helps it, and the quorum may never have needed it.
pub async fn await_recovery(market: &Market, hub: HubId) -> Result<()> {
    let scenario = &market.scenario;
    let hub = market.client.hub(hub).await?;
    let request = Request {
        version: VERSION,
        ledger: scenario.ledger,
        hub: hub.id,
        at_least: hub.newest_epoch(),
        query: Query::Status,
    };
    for (index, key) in scenario.validator_keys.iter().enumerate() {
        let listed = hub.validators.iter().find(|validator| validator.key == key.public());
        let Some(validator) = listed.filter(|_| !scenario.validator_script.is_lost(index)) else {
            continue;
        };
        loop {
            let reply = timeout(PATIENCE, ask(market, validator, &request)).await;
            if let Ok(Ok(Ok(Finding::Status(status)))) = reply
                && status.held >= request.at_least
                && !status.faulty
            {
                break;
            }
            tracing::info!(index, "a validator has not recovered: {reply:?}");
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

async fn ask(market: &Market, validator: &ValidatorInfo, request: &Request) -> Result<Reply> {
    let mut stream = market.net.dial(&validator.proof_address, validator.key, None).await?;
    frame::send(&mut stream, request).await?;
    Ok(frame::Reader::new(MAX_REPLY).next(&mut stream).await?)
}
