//! A hub's leaves, kept where they outlive it (R13). Any proof can be built from here alone.
//!
//! [`meterline_protocol::archive`] has the format. Nothing that is read is trusted: the caller
//! brings the root from the ledger, and gets trees only if they are the ones under it.

mod store;
mod walk;

use std::sync::Arc;

use bytes::Bytes;
use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, Epoch, HubId, LedgerId, PairLeaf, PairProof, Proof,
    ProviderId, ProviderLeaf, Root,
    archive::{BadArchive, PairRow, PartName, Summary, rebuild},
};
pub use meterline_sumtree::Tree;

pub use self::{
    store::{Copying, Memory, Store, open},
    walk::{Totals, Wanted, Whose},
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("no archive is known: set `archive` in the network file")]
    Unknown,
    #[error("cannot use the archive ({0}): check its location and credentials")]
    Store(String),
    #[error("the archive has no {0}: check its location, or demand the leaves on the ledger")]
    Missing(String),
    #[error(transparent)]
    Bad(#[from] BadArchive),
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Store(error.to_string())
    }
}

/// One hub's part of a store.
#[derive(Clone)]
pub struct Archive {
    store: Arc<dyn Store>,
    ledger: LedgerId,
    hub: HubId,
}

/// The two trees directly under a root.
#[derive(Clone, Debug, Default)]
pub struct Trees {
    pub accounts: Tree<AccountLeaf>,
    pub providers: Tree<ProviderLeaf>,
}

/// All that one provider has under a root.
#[derive(Clone, Debug)]
pub struct ProviderPairs {
    pub proof: Proof<ProviderLeaf>,
    pub pairs: Tree<PairLeaf>,
}

impl ProviderPairs {
    pub fn prove(&self, account: AccountIndex) -> PairProof {
        PairProof { provider: self.proof.clone(), pair: self.pairs.prove(account.0) }
    }
}

impl Archive {
    pub fn new(store: Arc<dyn Store>, ledger: LedgerId, hub: HubId) -> Self {
        Self { store, ledger, hub }
    }

    /// Stores rows that are sorted by provider and account. `None` if there are none.
    pub async fn put_part(&self, rows: &[PairRow]) -> Result<Option<PartName>, Error> {
        let Some((name, bytes)) = PartName::pack(rows) else { return Ok(None) };
        self.store.put(&name.path(self.ledger, self.hub), bytes.into()).await?;
        Ok(Some(name))
    }

    /// Call it once all the parts that it names are stored.
    pub async fn put_summary(&self, summary: &Summary) -> Result<(), Error> {
        let path = Summary::path(self.ledger, self.hub, summary.root.epoch);
        Ok(self.store.put(&path, summary.to_bytes().into()).await?)
    }

    /// Whether the store answers at all.
    pub async fn reach(&self) -> Result<(), Error> {
        Ok(self.store.get(&Summary::path(self.ledger, self.hub, Epoch(0))).await.map(drop)?)
    }

    /// What the hub says of an epoch, unchecked.
    pub async fn summary(&self, epoch: Epoch) -> Result<Summary, Error> {
        let bytes = self.get(Summary::path(self.ledger, self.hub, epoch)).await?;
        let summary = Summary::from_bytes(&bytes)?;
        if summary.root.epoch == epoch { Ok(summary) } else { Err(BadArchive::Damaged.into()) }
    }

    /// Enough for every claim, withdrawal, refund and audit of `root`. Reads one object.
    pub async fn trees(&self, root: &Root) -> Result<Trees, Error> {
        let (accounts, providers) = self.summary(root.epoch).await?.trees(root)?;
        Ok(Trees { accounts, providers })
    }

    /// A provider's pairs in the root of `epoch`, whose trees these are.
    pub async fn pairs(
        &self,
        epoch: Epoch,
        trees: &Trees,
        provider: ProviderId,
    ) -> Result<ProviderPairs, Error> {
        let wanted = Wanted::provider(epoch, &trees.providers, provider);
        self.gather(&[wanted]).await?[0].under(&trees.providers, provider)
    }

    /// What an account had paid each provider in the root of `epoch`. The totals add up to its
    /// `spent`, but only [`Self::pairs`] proves that one of them is under the root.
    pub async fn listing(
        &self,
        epoch: Epoch,
        trees: &Trees,
        account: AccountIndex,
    ) -> Result<Vec<(ProviderId, Amount)>, Error> {
        let found = self.gather(&[Wanted::account(epoch, &trees.accounts, account)]).await?;
        Ok(found[0].iter().map(|(provider, total)| (ProviderId(provider), total)).collect())
    }

    async fn part(&self, name: &PartName) -> Result<Vec<PairRow>, Error> {
        Ok(name.unpack(&self.get(name.path(self.ledger, self.hub)).await?)?)
    }

    async fn get(&self, path: String) -> Result<Bytes, Error> {
        self.store.get(&path).await?.ok_or(Error::Missing(path))
    }
}

impl Totals {
    /// Checks a provider's totals against its leaf.
    pub fn under(
        &self,
        providers: &Tree<ProviderLeaf>,
        provider: ProviderId,
    ) -> Result<ProviderPairs, Error> {
        let leaves = Vec::from_iter(self.iter().map(|(index, total)| (index, PairLeaf { total })));
        let pairs = match providers.get(provider.0) {
            Some(leaf) => rebuild(&leaves, leaf.pairs)?,
            None => Tree::new(),
        };
        Ok(ProviderPairs { proof: providers.prove(provider.0), pairs })
    }
}
