//! Where a party's money stands: receipted, then sealed in a root, and then paid.
//!
//! Sealed and claimable amounts are proven under the ledger's newest root. One that cannot be had
//! just now is `None`, and the line says why.

use std::{fmt, time::Duration};

use futures_util::future::try_join_all;
use meterline_client::{Client, Error as ClientError, Identity, Inquirer, Payer};
use meterline_protocol::{
    AccountLeaf, Amount, Height, HubId, ProviderId, SecretKey,
    hub::{Finding, Party, Query},
    ledger::{AccountInfo, Float, HubInfo},
};

use crate::{Error, Keeper, exposure::Earnings, hubs::Hubs, store::HubView};

const PROVIDERS_PER_ROUND: usize = 256;
const PATIENCE: Duration = Duration::from_secs(15);

/// A provider's standing at one hub.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Earned {
    pub hub: HubId,
    /// All that this store has taken on the hub's receipts.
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

/// Receipts that a frozen hub has not paid, and that no claim will pay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unpaid {
    pub hub: HubId,
    pub amount: Amount,
    /// The last block in which they can be presented. It is `None` once that is too late.
    pub deadline: Option<Height>,
    /// Whether some receipts are reserved on the ledger, and so are paid even after the deadline.
    pub has_reserved: bool,
}

impl fmt::Display for Unpaid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { hub, amount, deadline, has_reserved } = self;
        write!(f, "hub {hub} is frozen, and {amount} is unpaid: ")?;
        match deadline {
            Some(block) => write!(f, "run `exit --hub {hub}` before block {block}"),
            None if *has_reserved => write!(f, "run `exit --hub {hub}` for the reserved receipts"),
            None => write!(f, "the time for presenting it is over"),
        }
    }
}

impl Keeper {
    /// A line for each hub.
    pub async fn statement(&self) -> Result<Vec<Earned>, Error> {
        let us = self.provider().info().await?;
        self.hubs.check_store(&us).await?;
        let hubs = self.client().ledger().hubs().await?;
        try_join_all(hubs.iter().map(|hub| self.line(hub, us.paid_by(hub.id)))).await
    }

    /// The part of what was paid that has not reached the payee, and what has gone back from it.
    pub async fn float(&self) -> Result<Float, Error> {
        self.hubs.float().await
    }

    /// Whether this store may have receipts that no root of `hub` holds.
    pub async fn has_open_receipts(&self, hub: HubId) -> Result<bool, Error> {
        Ok(!self.store().receipts(hub).await?.is_empty())
    }

    /// What a frozen hub has yet to pay for the receipts of this store.
    /// While receipts can be presented, it fails as [`Self::check_predecessor`] does.
    pub async fn unpaid(&self, info: &HubInfo) -> Result<Option<Unpaid>, Error> {
        let hub = info.id;
        if info.frozen.is_none() {
            return Ok(None);
        }
        self.hubs.check_none_forgotten().await?;
        match self.check_predecessor(info).await {
            // Nothing can be done about it any more, and a store that is lost can never end the doubt.
            Err(doubt @ Error::Forgotten(_)) if info.window_closed => {
                tracing::warn!(%hub, "{doubt}");
            }
            checked => checked?,
        }
        if self.store().view(hub).await?.is_none() {
            return Ok(None);
        }
        let earned = self.hubs.earnings(info).await?.earned;
        let amount = self.hubs.unpaid(info, earned).await?;
        let closes = self.provider().freeze(hub).await?.closes;
        let deadline = (self.client().ledger().reach(Height(0)).await? < closes).then_some(closes);
        let reserved = self.client().ledger().reserved(hub, self.provider().id()).await?;
        let has_reserved = !reserved.is_empty();
        let unpaid = Unpaid { hub, amount, deadline, has_reserved };
        Ok((amount > Amount::ZERO).then_some(unpaid))
    }

    async fn line(&self, info: &HubInfo, claimed: Amount) -> Result<Earned, Error> {
        let view = self.store().view(info.id).await?.unwrap_or_default();
        let root = self.hubs.earnings(info).await;
        let sealed = root.as_ref().ok().map(|root| root.earned);
        let trouble = match async { self.trouble(info, root?, &view).await }.await {
            Err(Error::Client(error)) => Some(error.to_string()),
            Err(error @ Error::Forgotten(_)) => Some(error.to_string()),
            trouble => trouble?,
        };
        let presented = self.client().ledger().recovered(info.id, self.provider().id()).await?;
        Ok(Earned {
            hub: info.id,
            receipted: view.takings.total,
            sealed,
            claimable: sealed.map(|earned| earned.saturating_sub(claimed)),
            paid: claimed + presented,
            trouble,
        })
    }

    async fn trouble(
        &self,
        info: &HubInfo,
        root: Earnings,
        view: &HubView,
    ) -> Result<Option<String>, Error> {
        if info.frozen.is_some() {
            return Ok(self.unpaid(info).await?.map(|unpaid| unpaid.to_string()));
        }
        let (hub, short) = (info.id, view.record.count.shortfall(root, &view.takings));
        let says = || format!("hub {hub}: its newest root is {short} short of our receipts");
        Ok((short > Amount::ZERO).then(says))
    }
}

impl Hubs {
    /// What a frozen hub owes beyond `earned` and the receipts that were presented.
    ///
    /// The count also covers the receipts that the store has dropped, but other earnings can hide a
    /// loss in it. So the open receipts are compared pair by pair as well.
    pub async fn unpaid(&self, info: &HubInfo, earned: Amount) -> Result<Amount, Error> {
        let Self { provider, store, .. } = self;
        let by_sums = self.unpaid_by_sums(info, earned).await?;
        let by_pairs = async {
            let (mut receipts, proofs) =
                (store.receipts(info.id).await?, store.exit_proofs(info.id).await?);
            receipts.extend(self.left_out(info).await?);
            Ok(provider.unpaid(info, &receipts, &proofs).await?.max(by_sums))
        };
        match by_pairs.await {
            // Nothing more can be claimed, and validators need not keep such a hub's leaves.
            Err(Error::Client(error))
                if info.has_paid_out() && !matches!(error, ClientError::Ledger(_)) =>
            {
                tracing::warn!(hub = %info.id, %error, "only sums were compared: the hub has paid out, and its leaves cannot be had");
                Ok(by_sums)
            }
            unpaid => unpaid,
        }
    }

    /// As [`Self::unpaid`], with no validator's help.
    pub async fn unpaid_by_sums(&self, info: &HubInfo, earned: Amount) -> Result<Amount, Error> {
        let Self { provider, store, .. } = self;
        let HubView { takings, record, .. } = store.view(info.id).await?.unwrap_or_default();
        let presented = provider.client().ledger().recovered(info.id, provider.id()).await?;
        let root = Earnings { epoch: info.newest_epoch(), earned };
        Ok(record.lost.max(record.count.unpaid(root, presented, &takings)))
    }
}

/// `key` is the account's owner or its signer.
pub async fn of_payer(
    client: &Client,
    account: &AccountInfo,
    key: SecretKey,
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
        Payer::manage(client, key, account.id).await?.balance().await.map(|it| Some(it.spent))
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

/// Whom an account has paid, by its hub's word. A hub lists no pairs, so this asks about each provider
/// until the totals reach `spent`.
pub async fn providers_paid(
    client: &Client,
    account: &AccountInfo,
    key: SecretKey,
    spent: Amount,
) -> Result<Vec<(ProviderId, Amount)>, meterline_client::Error> {
    let (hub, account) = (account.id.hub, account.id.index);
    let identity = Identity::new(Party::Payer(account), key);
    let mut inquirer = Inquirer::new(client.route(hub).await?, identity);
    let (mut paid, mut missing) = (Vec::new(), spent);
    for first in (0..u32::MAX).step_by(PROVIDERS_PER_ROUND) {
        if missing == Amount::ZERO || client.ledger().provider(ProviderId(first)).await?.is_none() {
            break;
        }
        let providers = (first..u32::MAX).take(PROVIDERS_PER_ROUND).map(ProviderId);
        let queries = Vec::from_iter(providers.map(|provider| Query::Pair { account, provider }));
        let findings = inquirer.ask_all(&queries, PATIENCE).await;
        for finding in findings.map_err(|trouble| meterline_client::Error::Hub { hub, trouble })? {
            if let Finding::Pair(Some(pair)) = finding {
                missing = missing.saturating_sub(pair.0.total);
                paid.push((pair.0.provider, pair.0.total));
            }
        }
    }
    Ok(paid)
}
