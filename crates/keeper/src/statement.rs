//! Where a party's money stands: receipted, then sealed, then claimable, then paid.
//!
//! Sealed and claimable amounts are proven under the ledger's roots. One that cannot be had just
//! now is `None`, and the line says why.

use futures_util::future::try_join_all;
use meterline_client::{Client, Identity, Payer};
use meterline_protocol::{
    AccountLeaf, Amount, Epoch, HubId, SecretKey,
    ledger::{AccountInfo, HubInfo, PostedRoot},
};

use crate::{Error, Keeper};

/// A provider's standing at one hub.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Earned {
    pub hub: HubId,
    /// The sum of each pair's highest receipt in our file. Others may have taken more for us.
    pub receipted: Amount,
    /// Earned, by the newest root.
    pub sealed: Option<Amount>,
    /// Earned by the newest final root, and not paid.
    pub claimable: Option<Amount>,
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
    /// Released by the newest final root, and not paid back.
    pub claimable: Option<Amount>,
    /// Paid back.
    pub paid: Amount,
    pub trouble: Option<String>,
}

impl Keeper {
    /// A line for each hub.
    pub async fn statement(&self) -> Result<Vec<Earned>, Error> {
        let ledger = self.client().ledger();
        let us = ledger.provider(self.provider.id()).await?;
        let paid = |hub| us.as_ref().map_or(Amount::ZERO, |us| us.paid_by(hub));
        let hubs = ledger.hubs().await?;
        try_join_all(hubs.iter().map(|hub| self.line(hub, paid(hub.id)))).await
    }

    async fn line(&self, info: &HubInfo, paid: Amount) -> Result<Earned, Error> {
        let earned = async |posted: Option<PostedRoot>| {
            let Some(posted) = posted else { return Ok(Amount::ZERO) };
            let (leaf, _) = self.provider.leaf(&posted.root).await?;
            Ok::<_, meterline_client::Error>(leaf.map_or(Amount::ZERO, |leaf| leaf.earned()))
        };
        let (sealed, last_final) = tokio::join!(earned(info.newest), earned(info.newest_final));
        let kept = self.store.highest(info.id, Epoch(u32::MAX)).await?;
        let sum_by = |epoch: Epoch| {
            let by_then = kept.iter().filter(|(_, receipt)| receipt.statement.epoch <= epoch);
            Amount(by_then.fold(0, |sum, (voucher, _)| voucher.total.0.saturating_add(sum)))
        };
        let owed = info.newest.map_or(Amount::ZERO, |posted| sum_by(posted.root.epoch));
        let trouble = match (&sealed, &last_final) {
            (Err(error), _) | (_, Err(error)) => Some(error.to_string()),
            (Ok(sealed), _) if *sealed < owed => Some(format!(
                "hub {}: its newest root is {} short of our receipts",
                info.id,
                owed - *sealed
            )),
            _ => None,
        };
        let (receipted, sealed) = (sum_by(Epoch(u32::MAX)), sealed.ok());
        let claimable = last_final.ok().map(|earned| earned.saturating_sub(paid));
        Ok(Earned { hub: info.id, receipted, sealed, claimable, paid, trouble })
    }
}

pub async fn of_payer(
    client: &Client,
    account: &AccountInfo,
    signer: SecretKey,
) -> Result<Spent, meterline_client::Error> {
    let info = client.hub(account.id.hub).await?;
    let leaf = async |posted: Option<PostedRoot>| {
        let Some(posted) = posted else { return Ok(AccountLeaf::default()) };
        Ok(client
            .account_leaf(&posted.root, account.id.index, &Identity::ANYONE)
            .await?
            .0
            .unwrap_or_default())
    };
    let now = async { Payer::attach(client, signer, account.id).await?.balance().await };
    let (now, sealed, last_final) = tokio::join!(now, leaf(info.newest), leaf(info.newest_final));
    let trouble = [&now, &sealed, &last_final].into_iter().find_map(|leaf| leaf.as_ref().err());
    Ok(Spent {
        hub: info.id,
        deposited: account.deposited,
        trouble: trouble.map(ToString::to_string),
        receipted: now.ok().map(|leaf| leaf.spent),
        sealed: sealed.ok().map(|leaf| leaf.spent),
        claimable: last_final.ok().map(|leaf| leaf.released.saturating_sub(account.withdrawn)),
        paid: account.withdrawn,
    })
}
