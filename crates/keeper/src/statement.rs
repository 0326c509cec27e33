//! Where a party's money stands: receipted, then sealed in a root, and then paid.
//!
//! Sealed and claimable amounts are proven under the ledger's newest root. One that cannot be had
//! just now is `None`, and the line says why.

use futures_util::future::try_join_all;
use meterline_client::{Client, Payer};
use meterline_protocol::{
    AccountLeaf, Amount, Epoch, HubId, SecretKey,
    ledger::{AccountInfo, HubInfo},
};

use crate::{Error, Keeper, exposure::Takings};

/// A provider's standing at one hub.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Earned {
    pub hub: HubId,
    /// All that this store has taken on the hub's receipts. Other instances may have taken more.
    pub receipted: Amount,
    /// Earned, by the newest root.
    pub sealed: Option<Amount>,
    /// Earned by that root, and not paid.
    pub claimable: Option<Amount>,
    /// By claims, and after a freeze for presented receipts.
    pub paid: Amount,
    pub trouble: Option<String>,
}

/// A payer's standing at its hub.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spent {
    pub hub: HubId,
    pub deposited: Amount,
    /// Spent, by the hub's word, which only the account's signer can ask for.
    pub receipted: Option<Amount>,
    /// Spent, by the newest root.
    pub sealed: Option<Amount>,
    /// Released by that root, and not paid back.
    pub claimable: Option<Amount>,
    /// Paid back.
    pub paid: Amount,
    pub trouble: Option<String>,
}

impl Keeper {
    /// A line for each hub.
    pub async fn statement(&self) -> Result<Vec<Earned>, Error> {
        let ledger = self.client().ledger();
        let us = self.provider().info().await?;
        self.hubs.check_store(&us).await?;
        let paid = |hub| us.paid_by(hub);
        let hubs = ledger.hubs().await?;
        let mut takings = self.store().takings().await?;
        let line = |hub: &HubInfo| (hub.clone(), takings.remove(&hub.id).unwrap_or_default());
        let hubs = Vec::from_iter(hubs.iter().map(line));
        try_join_all(hubs.iter().map(|(hub, takings)| self.line(hub, paid(hub.id), takings))).await
    }

    async fn line(
        &self,
        info: &HubInfo,
        claimed: Amount,
        takings: &Takings,
    ) -> Result<Earned, Error> {
        let earned = self.earned(info, claimed).await;
        let trouble = match &earned {
            Err(error) => Some(error.to_string()),
            Ok((epoch, earned)) if *earned < takings.due(*epoch) && info.frozen.is_none() => {
                let short = takings.due(*epoch) - *earned;
                Some(format!("hub {}: its newest root is {short} short of our receipts", info.id))
            }
            Ok(_) => None,
        };
        let sealed = earned.ok().map(|(_, earned)| earned);
        let presented = self.client().ledger().recovered(info.id, self.provider().id()).await?;
        Ok(Earned {
            hub: info.id,
            receipted: takings.total,
            sealed,
            claimable: sealed.map(|earned| earned.saturating_sub(claimed)),
            paid: claimed + presented,
            trouble,
        })
    }

    async fn earned(
        &self,
        info: &HubInfo,
        claimed: Amount,
    ) -> Result<(Epoch, Amount), meterline_client::Error> {
        // A hub that has paid out has no leaves any more, and all that they showed was claimed.
        if info.newest.is_none() || info.has_paid_out() {
            return Ok((info.newest_epoch(), claimed));
        }
        let (root, proven) = self.provider().leaf(info).await?;
        Ok((root.epoch, proven.leaf.map_or(Amount::ZERO, |leaf| leaf.earned())))
    }
}

pub async fn of_payer(
    client: &Client,
    account: &AccountInfo,
    signer: SecretKey,
) -> Result<Spent, meterline_client::Error> {
    let info = client.hub(account.id.hub).await?;
    let leaf = async {
        if info.newest.is_none() {
            return Ok(Some(AccountLeaf::default()));
        }
        if info.has_paid_out() {
            return Ok(None);
        }
        let proven = client.account_leaves(&info, &[account.id.index]).await?;
        Ok(Some(proven.items[0].leaf.unwrap_or_default()))
    };
    let live = info.frozen.is_none();
    let now = async {
        if !live {
            return Ok(None);
        }
        Payer::attach(client, signer, account.id).await?.balance().await.map(|it| Some(it.spent))
    };
    let (now, sealed) = tokio::join!(now, leaf);
    let trouble = now.as_ref().err().or(sealed.as_ref().err());
    let leaf = sealed.as_ref().ok().copied().flatten();
    let released = leaf.filter(|_| live).map(|leaf| leaf.released);
    Ok(Spent {
        hub: info.id,
        deposited: account.deposited,
        trouble: trouble.map(ToString::to_string),
        receipted: now.ok().flatten(),
        sealed: leaf.map(|leaf| leaf.spent),
        claimable: released.map(|released| released.saturating_sub(account.withdrawn)),
        paid: account.withdrawn,
    })
}
