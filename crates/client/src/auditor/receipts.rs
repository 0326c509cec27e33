//! What only a provider can check. Do it for each root, before that root is final.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use meterline_protocol::{
    AccountIndex, Amount, PAGE, PairLeaf, PairProof, ProviderId, Receipt, Root,
    ledger::{Answer, Evidence, Subject},
};

use super::Auditor;
use crate::{Error, ledger};

impl Auditor {
    /// As `provider`, with its key: `root` must hold each of `receipts` that is not from a later
    /// epoch. If it does not, this has the hub frozen, and fails with [`Error::Frozen`].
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
        let answer = self.demand(root.epoch, Subject::Pairs { provider, from }).await?;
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
}

fn payer(receipt: &Receipt) -> AccountIndex {
    receipt.statement.account.index
}

fn is_short(receipt: &Receipt, leaf: Option<&PairLeaf>) -> bool {
    leaf.map_or(Amount::ZERO, |leaf| leaf.total) < receipt.statement.total
}
