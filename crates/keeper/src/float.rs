//! Keeps the payers' credit in the provider's float on the ledger, so that it can go back to them.
//!
//! A payout fills the float up to its target, and gives the rest to the payee, from whom no online key
//! can get it back. So the target must cover the credit before anything is paid out.

use std::{convert::Infallible, time::Duration};

use meterline_client::Claim;
use meterline_protocol::{
    Amount,
    ledger::{Action, BLOCK_INTERVAL, Float, HubInfo},
};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Error, Keeper, Storage, exposure::sum, hubs::Hubs, outage::outlast, pace::rest_after,
    refunds::MIN_REFUND, watch::KEY_INTERVAL,
};

/// How long a claim waits for other instances' claims.
const CLAIM_PATIENCE: Duration = Duration::from_secs(120);
/// The longest that presenting waits for the target.
const PRESENTING_PATIENCE: Duration = BLOCK_INTERVAL.saturating_mul(3);
/// A target that is too high by no more than this many fees is not worth another.
const FEW_FEES: u64 = 4;

/// Why the target is looked at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Occasion {
    /// A claim is about to be sent, or one would be if anything were due.
    Claim,
    /// Receipts are about to be presented, perhaps from an old copy.
    Presenting,
    /// Anyone may claim at any time. The target then follows in a few large steps, which cost few fees.
    Growth,
}

/// The target to set, if another is worth its fee.
fn next_target(float: &Float, credit: Amount, fee: Amount, occasion: Occasion) -> Option<Amount> {
    // No refund is as small as its fee.
    let credit = if credit > fee { credit } else { Amount::ZERO };
    let lack = credit.saturating_sub(float.target.max(float.held));
    let excess = float.target.max(float.held).saturating_sub(credit);
    let tolerated = Amount(fee.0.saturating_mul(FEW_FEES)).min(credit);
    let is_due = match occasion {
        Occasion::Claim => lack > Amount::ZERO || excess > tolerated,
        Occasion::Presenting => lack > Amount::ZERO,
        Occasion::Growth => lack >= MIN_REFUND.max(Amount(float.target.0 / 4)),
    };
    is_due.then_some(credit)
}

impl Hubs {
    pub async fn float(&self) -> Result<Float, Error> {
        Ok(self.provider.client().ledger().float(self.provider.id()).await?.unwrap_or_default())
    }

    /// All that may yet go back: the payers' balances, and the refunds under way.
    async fn credit(&self) -> Result<Amount, Error> {
        let unspent = match &self.store {
            Storage::Memory(_) => return Ok(Amount::ZERO),
            Storage::Postgres(database) => database.unspent().await?,
            Storage::File(store) => match self.store.orders().totals() {
                Some(totals) => totals.unspent,
                None => sum(store.accounts().await?.signers.values().map(|it| it.balance.unspent)),
            },
        };
        // A refund that begins between the two reads is counted twice, and never left out.
        Ok(unspent.saturating_add(sum(self.transfers_under_way().await?.into_values())))
    }

    /// Returns whether it spent a fee. `has_fee` is asked only if it would.
    async fn adjust_float(
        &self,
        occasion: Occasion,
        has_fee: impl Future<Output = Result<bool, Error>>,
    ) -> Result<bool, Error> {
        let (client, provider) = (self.provider.client(), self.provider.id());
        let credit = self.credit().await?;
        let (float, fee) = (self.float().await?, client.terms().await?.fee);
        let Some(target) = next_target(&float, credit, fee, occasion) else { return Ok(false) };
        // What a lower target releases is gone, so only the named store's word counts for that.
        let is_lower = target < float.target.max(float.held);
        if is_lower && self.provider.info().await?.store != Some(self.store.instance()) {
            return Ok(false);
        }
        if !has_fee.await? {
            return Ok(false);
        }
        client
            .ledger()
            .execute(&self.provider.key(), Action::SetFloat { provider, target })
            .await?;
        Ok(true)
    }

    /// Presenting has a deadline, so it goes ahead whatever becomes of this.
    pub async fn raise_float_to_present(&self, receipts: usize) {
        let needed = self.known_open_pairs().max(receipts as u64);
        let has_fee = async { Ok(self.read_fees().await? > needed) };
        let raise = Box::pin(self.adjust_float(Occasion::Presenting, has_fee));
        if !matches!(timeout(PRESENTING_PATIENCE, raise).await, Ok(Ok(_))) {
            tracing::warn!(
                "presenting without the float's target: some credit may go to the payee"
            );
        }
    }

    /// Every claim that nobody has asked for is made here. It is `None` if it must wait for fees.
    pub async fn claim_with_spare_fees(&self, hubs: &[HubInfo]) -> Result<Option<Claim>, Error> {
        let claim = Box::pin(async {
            let closed = Vec::from_iter(hubs.iter().filter(|it| it.window_closed).map(|it| it.id));
            let spare = self.read_fees().await?.saturating_sub(self.kept_fees(&closed).await?);
            self.claim_for_at_most(hubs, spare as usize).await
        });
        Box::pin(self.store.in_turn("claim", CLAIM_PATIENCE, claim)).await
    }

    /// The credit is read after the roots, so it includes all that they pay for.
    async fn claim_for_at_most(
        &self,
        hubs: &[HubInfo],
        fees: usize,
    ) -> Result<Option<Claim>, Error> {
        let prepared = self.provider.prepare_claim(hubs).await?;
        let mut left = fees;
        if !prepared.is_empty() && fees > 0 {
            left -= usize::from(self.adjust_float(Occasion::Claim, async { Ok(true) }).await?);
        }
        let claim = self.provider.send_prepared_claim(prepared, left).await?;
        Ok((left > 0 || claim.rows.is_empty()).then_some(claim))
    }
}

impl Keeper {
    /// As [`meterline_client::Provider::claim`], but the store's credit stays in the float.
    pub async fn claim(&self) -> Result<Claim, Error> {
        let hubs = self.client().ledger().hubs().await?;
        Ok(self.hubs.claim_for_at_most(&hubs, usize::MAX).await?.unwrap_or_default())
    }

    /// Credit that is spent with no new payment reaches the payee only by this.
    pub(crate) async fn keep_releasing_the_float(&self) -> Result<Infallible, Error> {
        loop {
            sleep(self.policy.age_on(&self.terms().await?).max(BLOCK_INTERVAL)).await;
            outlast("set the float's target", self.follow_credit(Occasion::Claim).await).await?;
        }
    }

    pub(crate) async fn keep_raising_the_float(&self) -> Infallible {
        let mut seen = None;
        loop {
            let began = Instant::now();
            let taken = sum(self.hubs.all().iter().map(|hub| self.store().taken(hub.id)));
            if seen != Some(taken) {
                match self.follow_credit(Occasion::Growth).await {
                    Ok(()) => seen = Some(taken),
                    Err(error) => tracing::warn!(%error, "cannot set the float's target just now"),
                }
            }
            sleep(rest_after(began).clamp(KEY_INTERVAL, 6 * KEY_INTERVAL)).await;
        }
    }

    async fn follow_credit(&self, occasion: Occasion) -> Result<(), Error> {
        // Two instances may both pay for this, which is cheaper than a turn each time.
        let has_fee = async { Ok(self.hubs.spare_fees().await? > 0) };
        Box::pin(self.hubs.adjust_float(occasion, has_fee)).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next(target: u64, held: u64, credit: u64, occasion: Occasion) -> Option<u64> {
        let float = Float { target: Amount(target), held: Amount(held), ..Float::default() };
        next_target(&float, Amount(credit), Amount(1000), occasion).map(|it| it.0)
    }

    #[test]
    fn a_claim_keeps_all_credit_that_could_go_back_and_little_more() {
        let next = |target, held, credit| next(target, held, credit, Occasion::Claim);
        assert_eq!([1000, 1001].map(|credit| next(0, 0, credit)), [None, Some(1001)]);
        let around = [9001, 9000, 5000, 4999].map(|credit| next(9000, 9000, credit));
        assert_eq!(around, [Some(9001), None, None, Some(4999)]);
        assert_eq!(next(1500, 1500, 0), Some(0));
        assert_eq!(next(0, 50_000, 20_000), Some(20_000), "what was funded beyond the credit");
    }

    #[test]
    fn between_claims_the_target_only_rises_and_seldom() {
        for occasion in [Occasion::Growth, Occasion::Presenting] {
            assert_eq!(next(500_000, 500_000, 0, occasion), None);
        }
        let (mut target, mut fees) = (0, 0);
        for credit in (0..1_000_000_000).step_by(10_000) {
            if let Some(higher) = next(target, 0, credit, Occasion::Growth) {
                (target, fees) = (higher, fees + 1);
            }
            assert!(credit - target < MIN_REFUND.0.max(credit / 5 + 1));
        }
        assert!(fees < 50, "{fees}");
    }
}
