//! Credit that was converted or repaired has no pairs' rows, and a refund needs those of
//! the accounts that paid it. An order brings back only its own.

use std::time::Duration;

use futures_util::future::join_all;
use meterline_orders::{Command, Finding, Order, Verdict};
use meterline_protocol::{AccountId, Amount, PublicKey};
use tokio::time::timeout;

use crate::{Unavailable, processor::Shared};

/// One order recalls this many accounts, beginning at the newest hub.
const MAX_ACCOUNTS: usize = 16;
/// A hub that has ended may have no validator left, which must not hold up the rest of a refund.
const PATIENCE: Duration = Duration::from_secs(3);

impl Shared {
    /// Before a new order for a refund, learns the totals of its owner's other accounts with that signer.
    /// Returns whether all that it asked was answered.
    pub async fn recall_accounts(&self, order: &Order) -> Result<bool, Unavailable> {
        let (signer, own) = (order.signer, order.voucher.account);
        let reply = self.run(signer, Command::Read { call: order.call }).await?;
        if reply.verdict != Verdict::NotStarted || reply.standing.credit == Amount::ZERO {
            return Ok(true);
        }
        Ok(self.recall_others(signer, own).await)
    }

    /// Learns the totals of the signer's other accounts with the same owner. Returns whether it could.
    pub async fn recall_others(&self, signer: PublicKey, own: AccountId) -> bool {
        let recall = async {
            let ledger = self.provider.client().ledger();
            let owner = ledger.account(own).await.ok()??.owner;
            let accounts = ledger.accounts_of(owner).await.ok()?.into_iter().rev();
            let others = accounts.filter(|it| it.signer == signer && it.id != own);
            let recalls = others.take(MAX_ACCOUNTS).map(|it| self.recall(signer, it.id));
            join_all(recalls).await.into_iter().collect()
        };
        timeout(PATIENCE, recall).await == Ok(Some(()))
    }

    async fn recall(&self, signer: PublicKey, account: AccountId) -> Option<()> {
        let limits = self.exposure.limits(account.hub).await.ok()??;
        // A hub at which nobody pays is not followed, so only the ledger knows whether it is frozen.
        let finding = match self.provider.client().hub(account.hub).await.ok()?.frozen.is_some() {
            true => self.secured(account).await?,
            false => self.newest(account, signer).await?.ok()?,
        };
        self.learn((signer, account), vec![finding], limits).await.ok()?.then_some(())
    }

    /// What the ledger has of a pair at a frozen hub.
    pub async fn secured(&self, account: AccountId) -> Option<Finding> {
        let presented = self.provider.client().ledger().presented(account, self.provider.id());
        let presented = presented.await.ok()?.unwrap_or_default();
        Some(Finding::Secured(self.exposure.last_total(account).await.ok()?.max(presented)))
    }
}
