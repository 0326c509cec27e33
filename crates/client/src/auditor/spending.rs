//! What only a payer can check: all that a root shows as spent is in pairs, and none of those is
//! above what was signed. Do it for each root, before that root is final.
//!
//! Comparing sums would not do. Money that the root gave to the wrong provider would be taken
//! again, if the right one presented its receipt after a freeze.

use futures_util::{StreamExt, TryStreamExt, stream};
use meterline_archive::{self as archive, Listing};
use meterline_protocol::{
    AccountIndex, Epoch, Root, Voucher,
    hub::{Finding, Party, Query},
    ledger::{AccountInfo, Answer, Demand, Freeze, LISTED_ROWS, Subject},
};
use tokio::sync::mpsc;

use super::{Auditor, Sighting};
use crate::{Error, Identity, Inquirer, PATIENCE, ledger};

impl Auditor {
    /// As the owner of `account`, with its key, and the highest total that was `signed` for each
    /// provider. If the root does it wrong, this has the hub frozen, and fails with [`Error::Frozen`].
    pub async fn check_spending(
        &self,
        root: &Root,
        account: AccountIndex,
        signed: &Listing,
    ) -> Result<(), Error> {
        let pairs = self.try_archive(|it| async move { it.listing(root, account).await }).await?;
        if pairs.is_some_and(|pairs| is_covered(&pairs, signed)) {
            return Ok(());
        }
        self.demand_listing(root.epoch, account, signed.len() as u32).await
    }

    /// The same for the newest final root and every later one, until the hub is frozen. It needs no
    /// record of what was signed, since the hub must show the vouchers. `providers` is the most
    /// that the account has ever signed for, if known, and sets the price of a demand.
    pub async fn watch_spending(
        &self,
        account: &AccountInfo,
        providers: Option<u32>,
        tell: impl Fn(Sighting),
    ) -> Result<Freeze, Error> {
        let judge = async |epoch| {
            match self.audit_spending(epoch, account, providers).await {
                Ok(demanded) => tell(Sighting::Signed { epoch, demanded }),
                Err(why @ (Error::Ledger(ledger::Error::Failed(_)) | Error::MoreProviders(_))) => {
                    tell(Sighting::Unchecked { epoch, why });
                }
                Err(Error::Frozen(_)) => {}
                Err(error) => return Err(error),
            }
            Ok(())
        };
        let (posted, mut epochs) = mpsc::channel(1);
        let epochs = stream::poll_fn(|context| epochs.poll_recv(context));
        tokio::select! {
            biased;
            frozen = self.follow(drop, &posted) => frozen,
            Err(error) = epochs.map(Ok).try_for_each_concurrent(None, &judge) => Err(error),
        }
    }

    /// Returns whether it took a demand.
    async fn audit_spending(
        &self,
        epoch: Epoch,
        account: &AccountInfo,
        providers: Option<u32>,
    ) -> Result<bool, Error> {
        let root = &self.root(epoch).await?;
        let covered = self.try_archive(|it| async move {
            let pairs = it.listing(root, account.id.index).await?;
            let signed = self.vouchers(account, &pairs).await.unwrap_or_default();
            Ok::<_, archive::Error>(is_covered(&pairs, &signed))
        });
        if covered.await? == Some(true) {
            return Ok(false);
        }
        let all = self.client.ledger().status().await?.providers;
        let providers = providers.map_or(all, |most| most.min(all));
        self.demand_listing(epoch, account.id.index, providers).await.map(|()| true)
    }

    /// The totals of the hub's newest vouchers for these pairs, as far as they are really ours.
    async fn vouchers(&self, account: &AccountInfo, pairs: &Listing) -> Result<Listing, Error> {
        let (AccountInfo { id, signer, .. }, ledger) = (*account, self.client.ledger().id());
        let identity = Identity::new(Party::Payer(id.index), self.key.clone());
        let mut hub = Inquirer::new(self.client.route(self.hub).await?, identity);
        let queries = Vec::from_iter(
            pairs.keys().map(|&provider| Query::Pair { account: id.index, provider }),
        );
        let found = hub.ask_all(&queries, PATIENCE).await.map_err(Error::at(self.hub))?;
        let ours = |finding| {
            let Finding::Pair(Some(pair)) = finding else { return None };
            let voucher = Voucher { account: id, ..pair.0 };
            voucher.is_signed_by(&signer, ledger).then_some((voucher.provider, voucher.total))
        };
        Ok(found.into_iter().filter_map(ours).collect())
    }

    /// The ledger takes a listing only if each of its pairs comes with our own voucher.
    async fn demand_listing(
        &self,
        epoch: Epoch,
        account: AccountIndex,
        providers: u32,
    ) -> Result<(), Error> {
        let demand = Demand { hub: self.hub, epoch, subject: Subject::Listing { account } };
        let info = self.await_answer(demand, providers / LISTED_ROWS as u32 + 1).await?;
        // A listing that fills all its pages need not add up.
        match self.client.ledger().answer(demand, info.pages - 1).await? {
            Some(Answer::Listing { rows, .. })
                if rows.len() == LISTED_ROWS && info.answered == info.pages =>
            {
                Err(Error::MoreProviders(providers))
            }
            _ => Ok(()),
        }
    }
}

fn is_covered(pairs: &Listing, signed: &Listing) -> bool {
    pairs.iter().all(|(provider, total)| signed.get(provider) >= Some(total))
}
