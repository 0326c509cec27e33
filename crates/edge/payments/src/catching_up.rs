//! Finds what a store needs in order to catch up with a receipt that it has missed.

use std::time::Duration;

use meterline_orders::{Command, FigureKey, Finding, Rooted, Verdict};
use meterline_protocol::{AccountId, PublicKey, Receipt, Voucher};
use tokio::time::timeout;

use crate::{HubLimits, Unavailable, processor::Shared};

const PATIENCE: Duration = Duration::from_secs(4);

impl Shared {
    pub fn figure_key(&self) -> FigureKey {
        FigureKey::new(&self.provider.key())
    }

    /// It is `None` until a root holds the receipt's total, so that a false receipt buys nothing.
    pub async fn rooted(&self, signer: PublicKey, proof: &(Voucher, Receipt)) -> Option<Finding> {
        let (Voucher { account, provider, total, .. }, since_ms) = (proof.0, self.started_ms);
        let find = async {
            let is_booked = self.exposure.has_booked(account, total).await.ok()?;
            let (mut refunded, mut counts, mut origin) = Default::default();
            if !is_booked {
                self.provider.prove(account).await.ok().filter(|it| it.total >= total)?;
                let ledger = self.provider.client().ledger();
                refunded = ledger.refunded(provider, account).await.ok()?;
                counts = ledger.repaid(provider, signer).await.ok()?;
                origin = self.exposure.origin().await.ok()?;
                tracing::info!(%account, %total, "the store catches up with payments that it has missed");
            }
            Some(Rooted { proof: proof.clone(), refunded, counts, origin, is_booked, since_ms })
        };
        Some(Finding::Rooted(timeout(PATIENCE, find).await.ok()??.into()))
    }

    /// Tells the store what was found outside any order. Returns whether it could take all of that in.
    pub async fn learn(
        &self,
        (signer, account): (PublicKey, AccountId),
        findings: Vec<Finding>,
        HubLimits { allowance, .. }: HubLimits,
    ) -> Result<bool, Unavailable> {
        let figure_key = self.figure_key();
        let learn = |findings| {
            self.run(signer, Command::Learn { account, findings, allowance, figure_key })
        };
        let Verdict::AskRooted(proof) = learn(findings).await?.verdict else { return Ok(true) };
        let Some(rooted) = Box::pin(self.rooted(signer, &proof)).await else { return Ok(false) };
        learn(vec![rooted]).await.map(|_| true)
    }
}
