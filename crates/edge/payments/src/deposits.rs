//! How far a payer's deposit reaches, by public data: the ledger, and its hub's newest root.

use meterline_client::{Error, Provider};
use meterline_protocol::{AccountId, Amount};
use tokio::time::timeout_at;

use crate::cache::Cache;

/// Each account's highest total, and whether that is more than a guess.
#[derive(Default)]
pub struct Deposits(Cache<AccountId, (Amount, bool), 16_384>);

impl Deposits {
    /// The highest total that the account's pair can reach. What cannot be learnt counts in the
    /// payer's favour, since payments must go on while the ledger or the validators are away.
    pub async fn highest_total(&self, provider: &Provider, account: AccountId) -> Amount {
        self.read(provider, account).await.0
    }

    /// The same, if all could be learnt.
    pub async fn known_highest_total(
        &self,
        provider: &Provider,
        account: AccountId,
    ) -> Option<Amount> {
        let (total, is_known) = self.read(provider, account).await;
        is_known.then_some(total)
    }

    async fn read(&self, provider: &Provider, account: AccountId) -> (Amount, bool) {
        let look_up = |deadline| async move {
            let (info, elsewhere) = tokio::join!(
                timeout_at(deadline, provider.client().ledger().account(account)),
                timeout_at(deadline, gone_elsewhere(provider, account)),
            );
            let info = info.ok().and_then(Result::ok).flatten();
            let elsewhere = elsewhere.ok().and_then(Result::ok);
            let is_known = info.is_some() && elsewhere.is_some();
            let elsewhere = elsewhere.unwrap_or_default();
            let total = info.map_or(Amount::MAX, |it| it.deposited.saturating_sub(elsewhere));
            (total, is_known)
        };
        self.0.get(account, look_up).await
    }
}

/// What the newest root shows as paid to other providers, or as released to the owner.
async fn gone_elsewhere(provider: &Provider, account: AccountId) -> Result<Amount, Error> {
    let client = provider.client();
    loop {
        let ours = provider.prove(account).await?;
        let hub = client.hub(account.hub).await?;
        let proven = client.account_leaves(&hub, &[account.index]).await?;
        if proven.root == ours.root {
            let leaf = proven.items[0].leaf.unwrap_or_default();
            return Ok(leaf.spent.saturating_sub(ours.total).saturating_add(leaf.released));
        }
    }
}
