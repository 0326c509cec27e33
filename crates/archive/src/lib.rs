//! A hub's leaves, kept where they outlive it (R13). Any proof can be built from here alone.
//!
//! [`meterline_protocol::archive`] has the format. Nothing that is read is trusted: the caller
//! brings the root from the ledger, and gets trees only if they are the ones under it.

mod store;
mod walk;

use std::sync::Arc;

use bytes::Bytes;
use meterline_protocol::{
    AccountIndex, AccountLeaf, Epoch, HubId, LedgerId, PairLeaf, PairProof, Proof, ProviderId,
    ProviderLeaf, Root,
    archive::{BadArchive, CYCLE, Index, PartName, Run, Summary, epoch_of, folders},
};
pub use meterline_sumtree::{Branch, Tree};

pub use self::{
    store::{Copying, Memory, Store, open},
    walk::{Earner, Listing, Spender},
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

    /// Stores runs that are in the order of providers. `None` if there are none.
    pub async fn put_part(&self, epoch: Epoch, runs: &[Run]) -> Result<Option<PartName>, Error> {
        let Some((name, bytes)) = PartName::pack(runs) else { return Ok(None) };
        self.store.put(&name.path(self.ledger, self.hub, epoch), bytes.into()).await?;
        Ok(Some(name))
    }

    /// Ends an epoch whose `parts` are all stored. They are `complete` if they hold every pair.
    pub async fn put_root(
        &self,
        summary: &Summary,
        parts: Vec<PartName>,
        complete: bool,
    ) -> Result<(), Error> {
        let (Self { store, ledger, hub }, root) = (self, summary.root);
        let index = Index { root: root.id(), complete, parts };
        store.put(&Index::path(*ledger, *hub, root.epoch), index.to_bytes().into()).await?;
        Ok(store.put(&Summary::path(*ledger, *hub, root.epoch), summary.to_bytes().into()).await?)
    }

    /// Removes all that is needed only for the roots before `oldest`.
    pub async fn prune(&self, oldest: Epoch) -> Result<(), Error> {
        let Some(last) = oldest.0.checked_sub(CYCLE) else { return Ok(()) };
        for folder in folders(self.ledger, self.hub) {
            for path in self.store.list(&folder).await? {
                if epoch_of(&path).is_some_and(|epoch| epoch.0 <= last) {
                    self.store.remove(&path).await?;
                }
            }
        }
        Ok(())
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

    /// Also unchecked.
    pub async fn index(&self, epoch: Epoch) -> Result<Index, Error> {
        Ok(Index::from_bytes(&self.get(Index::path(self.ledger, self.hub, epoch)).await?)?)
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
        let wanted = [Earner::new(epoch, &trees.providers, provider, None)];
        let whole = self.branches(&wanted).await?.next().expect("one was wanted")?;
        Ok(ProviderPairs { proof: trees.providers.prove(provider.0), pairs: whole.into_tree() })
    }

    /// What an account had paid each provider in `root`. Each total is proven to be under it, and
    /// they add up to what the account has spent there.
    pub async fn listing(&self, root: &Root, account: AccountIndex) -> Result<Listing, Error> {
        let (epoch, trees) = (root.epoch, self.trees(root).await?);
        let spent = trees.accounts.get(account.0).copied().unwrap_or_default().spent;
        let spender = Spender { epoch, account, spent, most: usize::MAX };
        let listing = self.listings(&[spender]).await?.remove(0);
        let earner = |&provider| Earner::new(epoch, &trees.providers, provider, Some(account));
        let earners = Vec::from_iter(listing.keys().map(earner));
        for (branch, &total) in self.branches(&earners).await?.zip(listing.values()) {
            if branch?.prove().walk(account.0).map(|(_, leaf)| leaf)
                != Ok(Some(&PairLeaf { total }))
            {
                return Err(BadArchive::WrongLeaves.into());
            }
        }
        Ok(listing)
    }

    async fn part(&self, epoch: Epoch, name: &PartName) -> Result<Vec<Run>, Error> {
        Ok(name.unpack(&self.get(name.path(self.ledger, self.hub, epoch)).await?)?)
    }

    async fn get(&self, path: String) -> Result<Bytes, Error> {
        self.store.get(&path).await?.ok_or(Error::Missing(path))
    }
}
