//! All the leaves of a root, in a form that is easy to cook.

use std::collections::BTreeMap;

use meterline_client::archive::{Tree, Trees};
use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, PairLeaf, ProviderId, ProviderLeaf, archive::Run,
};

#[derive(Clone, Debug, Default)]
pub struct Books {
    accounts: BTreeMap<u32, AccountLeaf>,
    pairs: BTreeMap<ProviderId, BTreeMap<u32, PairLeaf>>,
}

impl Books {
    pub fn account(&mut self, account: AccountIndex) -> &mut AccountLeaf {
        self.accounts.entry(account.0).or_default()
    }

    /// Sets a pair's total, and returns what it was. The account's `spent` follows, since the
    /// ledger takes no root that does not add up.
    pub fn set(&mut self, account: AccountIndex, provider: ProviderId, total: Amount) -> Amount {
        let old = self.pairs.entry(provider).or_default().insert(account.0, PairLeaf { total });
        let (old, leaf) = (old.map_or(Amount::ZERO, |leaf| leaf.total), self.account(account));
        leaf.spent = leaf.spent + total - old;
        old
    }

    pub(crate) fn pairs_of(&self, provider: ProviderId) -> Tree<PairLeaf> {
        let mut tree = Tree::new();
        tree.update(&Vec::from_iter(self.pairs.get(&provider).cloned().unwrap_or_default()));
        tree
    }

    pub(crate) fn trees(&self) -> Trees {
        let leaf = |&id: &ProviderId| (id.0, ProviderLeaf { pairs: self.pairs_of(id).root() });
        let mut trees = Trees::default();
        trees.accounts.update(&Vec::from_iter(self.accounts.clone()));
        trees.providers.update(&Vec::from_iter(self.pairs.keys().map(leaf)));
        trees
    }

    pub(crate) fn runs(&self) -> Vec<Run> {
        self.pairs.keys().map(|&id| Run::whole(id, &self.pairs_of(id))).collect()
    }
}
