//! What only a provider or a payer can check. Do it for each root, before that root is final.
//!
//! Each check succeeds if the root does the party no wrong. Otherwise it has the hub frozen, and
//! fails with [`Error::Frozen`].

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use meterline_archive::{self as archive, Archive, Wanted};
use meterline_protocol::{
    AccountIndex, Amount, PAGE, PairLeaf, PairProof, ProviderId, Receipt, Root,
    archive::BadArchive,
    ledger::{Answer, Evidence, LISTED_ROWS, Subject},
};

use super::Auditor;
use crate::{Error, ledger};

impl Auditor {
    /// As `provider`, with its key: `root` must hold each of `receipts` that is not from a later
    /// epoch.
    pub async fn check_receipts(
        &self,
        root: &Root,
        provider: ProviderId,
        receipts: &[Receipt],
    ) -> Result<(), Error> {
        let due = |Receipt { statement: said, .. }: &&Receipt| {
            (said.account.hub, said.provider) == (self.hub, provider) && said.epoch <= root.epoch
        };
        let mut pages: BTreeMap<u32, Vec<&Receipt>> = BTreeMap::new();
        for receipt in receipts.iter().filter(due) {
            pages.entry(payer(receipt).0 / PAGE * PAGE).or_default().push(receipt);
        }
        let archived = self.try_archive(|archive| async move {
            archive.pairs(root.epoch, &archive.trees(root).await?, provider).await
        });
        let Some(found) = archived.await? else {
            let check = |(from, due)| self.check_page(root, provider, AccountIndex(from), due);
            return try_join_all(Vec::from_iter(pages.into_iter().map(check))).await.map(drop);
        };
        let short =
            pages.into_values().flatten().find(|it| is_short(it, found.pairs.get(payer(it).0)));
        let Some(receipt) = short else { return Ok(()) };
        self.shorted(root, receipt, found.prove(payer(receipt))).await
    }

    /// Demands the page of our pairs that must hold `receipts`.
    async fn check_page(
        &self,
        root: &Root,
        provider: ProviderId,
        from: AccountIndex,
        receipts: Vec<&Receipt>,
    ) -> Result<(), Error> {
        let answer = self.demand(root.epoch, Subject::Pairs { provider, from }, 1).await?;
        let Answer::Pairs { provider, pairs } = answer else {
            return Err(ledger::Error::Nonsense.into());
        };
        let (_, leaves) = pairs.walk(from.0).map_err(|_| ledger::Error::Nonsense)?;
        let leaves = BTreeMap::from_iter(leaves.iter().copied());
        let short = receipts.into_iter().find(|it| is_short(it, leaves.get(&payer(it).0)));
        let Some(receipt) = short else { return Ok(()) };
        let pair = pairs.prove(payer(receipt).0).map_err(|_| ledger::Error::Nonsense)?;
        self.shorted(root, receipt, PairProof { provider, pair }).await
    }

    async fn shorted(&self, root: &Root, receipt: &Receipt, proof: PairProof) -> Result<(), Error> {
        let (hub_key, receipt) = (self.client.hub(self.hub).await?.key, receipt.clone());
        self.challenge(Evidence::Shorted { hub_key, receipt, epoch: root.epoch, proof }).await?;
        Err(Error::Frozen(self.hub))
    }

    /// As the owner of `account`, with its key: all that `root` shows as spent must be in pairs,
    /// and none of those above the highest total that was `signed` for its provider.
    ///
    /// Comparing sums would not do. Money that the root gave to the wrong provider would be taken
    /// again, if the right one presented its receipt after a freeze.
    pub async fn check_spending(
        &self,
        root: &Root,
        account: AccountIndex,
        signed: &BTreeMap<ProviderId, Amount>,
    ) -> Result<(), Error> {
        let pairs = self.try_archive(|archive| proven_pairs(archive, root, account)).await?;
        let covered =
            |(provider, total): &(ProviderId, Amount)| signed.get(provider) >= Some(total);
        if pairs.is_some_and(|pairs| pairs.iter().all(covered)) {
            return Ok(());
        }
        // The ledger takes a listing only if each of its pairs comes with our own voucher.
        let pages = (signed.len() / LISTED_ROWS) as u32 + 1;
        self.demand(root.epoch, Subject::Listing { account }, pages).await.map(drop)
    }
}

fn payer(receipt: &Receipt) -> AccountIndex {
    receipt.statement.account.index
}

fn is_short(receipt: &Receipt, leaf: Option<&PairLeaf>) -> bool {
    leaf.map_or(Amount::ZERO, |leaf| leaf.total) < receipt.statement.total
}

/// Pairs that are under the root, and add up to what the account has spent there.
async fn proven_pairs(
    archive: Archive,
    root: &Root,
    account: AccountIndex,
) -> Result<Vec<(ProviderId, Amount)>, archive::Error> {
    let trees = archive.trees(root).await?;
    let listing = archive.listing(root.epoch, &trees, account).await?;
    let wanted = listing.iter().map(|(id, _)| Wanted::provider(root.epoch, &trees.providers, *id));
    let found = archive.gather(&Vec::from_iter(wanted)).await?;
    for (&(provider, total), totals) in listing.iter().zip(found) {
        let pairs = totals.under(&trees.providers, provider)?.pairs;
        if pairs.get(account.0).is_none_or(|leaf| leaf.total != total) {
            return Err(BadArchive::WrongLeaves.into());
        }
    }
    Ok(listing)
}
