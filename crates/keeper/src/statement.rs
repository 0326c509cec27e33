//! Where a party's money stands: receipted, then sealed, then claimable, then paid.
//!
//! Sealed and claimable amounts are proven under the ledger's roots. One that cannot be had just
//! now is `None`, and the line says why.

use futures_util::future::try_join_all;
use meterline_client::{Client, Identity, Payer};
use meterline_protocol::{
    AccountLeaf, Amount, HubId, SecretKey,
    ledger::{AccountInfo, HubInfo, PostedRoot},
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
    /// Earned by the newest final root, and not paid.
    pub claimable: Option<Amount>,
    /// By claims, and after a freeze for presented receipts and from the bond.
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
        let us = ledger.provider(self.provider().id()).await?;
        let paid = |hub| us.as_ref().map_or(Amount::ZERO, |us| us.paid_by(hub));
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
        let earned = async |posted: Option<PostedRoot>| {
            let Some(posted) = posted else { return Ok(Amount::ZERO) };
            let (leaf, _) = self.provider().leaf(&posted.root).await?;
            Ok::<_, meterline_client::Error>(leaf.map_or(Amount::ZERO, |leaf| leaf.earned()))
        };
        let (sealed, last_final) = tokio::join!(earned(newest(info)), earned(info.newest_final));
        let owed = newest(info).map_or(Amount::ZERO, |posted| takings.due(posted.root.epoch));
        let trouble = match (&sealed, &last_final) {
            (Err(error), _) | (_, Err(error)) => Some(error.to_string()),
            (Ok(sealed), _) if *sealed < owed && info.frozen.is_none() => Some(format!(
                "hub {}: its newest root is {} short of our receipts",
                info.id,
                owed - *sealed
            )),
            _ => None,
        };
        let (receipted, sealed) = (takings.total, sealed.ok());
        let claimable = last_final.ok().map(|earned| earned.saturating_sub(claimed));
        let recovered = self.client().ledger().recovered(info.id, self.provider().id()).await?;
        let paid = claimed + recovered.paid + recovered.compensated;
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
    let live = info.frozen.is_none();
    let now = async {
        if !live {
            return Ok(None);
        }
        Payer::attach(client, signer, account.id).await?.balance().await.map(|it| Some(it.spent))
    };
    let (now, sealed, last_final) = tokio::join!(now, leaf(newest(&info)), leaf(info.newest_final));
    let trouble = now.as_ref().err().or(sealed.as_ref().err()).or(last_final.as_ref().err());
    let released = last_final.as_ref().ok().filter(|_| live).map(|leaf| leaf.released);
    Ok(Spent {
        hub: info.id,
        deposited: account.deposited,
        trouble: trouble.map(ToString::to_string),
        receipted: now.ok().flatten(),
        sealed: sealed.ok().map(|leaf| leaf.spent),
        claimable: released.map(|released| released.saturating_sub(account.withdrawn)),
        paid: account.withdrawn,
    })
}

/// A freeze makes pending roots void.
fn newest(hub: &HubInfo) -> Option<PostedRoot> {
    if hub.frozen.is_some() { hub.newest_final } else { hub.newest }
}
