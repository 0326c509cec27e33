//! The hot key's money for fees. Receipts at a frozen hub have a deadline, so whatever can wait leaves
//! them [`KEPT_FEES`], and a key that has run dry gets some from another.

use std::{convert::Infallible, time::Duration};

use meterline_client::{Claim, KEPT_FEES};
use meterline_protocol::{
    Amount, SecretKey,
    ledger::{Action, BLOCK_INTERVAL, HubInfo},
};
use tokio::time::sleep;

use crate::{Error, Keeper, hubs::Hubs};

/// How long a claim waits for other instances' claims.
const CLAIM_PATIENCE: Duration = Duration::from_secs(120);

impl Hubs {
    /// Every claim that nobody has asked for is made here. It is `None` if it must wait for fees.
    pub async fn claim_with_spare_fees(&self, hubs: &[HubInfo]) -> Result<Option<Claim>, Error> {
        Box::pin(self.store.in_turn("claim", CLAIM_PATIENCE, Box::pin(self.claim_now(hubs)))).await
    }

    async fn claim_now(&self, hubs: &[HubInfo]) -> Result<Option<Claim>, Error> {
        let client = self.provider.client();
        let balance = client.ledger().balance(self.provider.key().public()).await?;
        let fees = balance.0.checked_div(client.terms().await?.fee.0).unwrap_or(u64::MAX);
        let spare = fees.saturating_sub(KEPT_FEES) as usize;
        let claim = self.provider.claim_for_at_most(hubs, spare).await?;
        Ok((spare > 0 || claim.rows.is_empty()).then_some(claim))
    }
}

impl Keeper {
    /// It gives at most once for each frozen hub, since a thief may be the one who empties the hot key.
    pub async fn keep_sponsoring(&self, sponsor: &SecretKey) -> Infallible {
        let mut helped = Vec::new();
        loop {
            sleep(BLOCK_INTERVAL).await;
            let waiting = self.hubs.all().into_iter().find(|hub| {
                let it = hub.standing.lock();
                let is_unpaid = it.takings.beyond(it.rooted()) > it.presented;
                it.info.frozen.is_some() && !it.is_retired && is_unpaid && !helped.contains(&hub.id)
            });
            let Some(hub) = waiting else { continue };
            match self.sponsor_if_dry(sponsor).await {
                Ok(has_given) => helped.extend(has_given.then_some(hub.id)),
                Err(error) => tracing::warn!(%error, "cannot give the hot key fees just now"),
            }
        }
    }

    async fn sponsor_if_dry(&self, sponsor: &SecretKey) -> Result<bool, Error> {
        let (us, ledger) = (self.provider().info().await?, self.client().ledger());
        if us.key != self.provider().key().public() || self.has_fees(&us, 1).await? {
            return Ok(false);
        }
        let fee = self.client().terms().await?.fee;
        let spare = ledger.balance(sponsor.public()).await?.saturating_sub(fee);
        let amount = spare.min(Amount(fee.0.saturating_mul(KEPT_FEES)));
        if amount >= fee {
            ledger.execute(sponsor, Action::Transfer { to: us.key, amount }).await?;
            tracing::warn!(%amount, "the hot key had no fee for presenting, and got some from the refund key");
        }
        Ok(amount >= fee)
    }
}
