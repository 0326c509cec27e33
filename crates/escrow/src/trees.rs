//! From a seal's changed leaves to its root. Only what changed is hashed again.
//!
//! Pairs are nearly all of the work, and each provider's tree stands alone, so they are split
//! into shares that can be sealed on different threads.

use meterline_protocol::{
    AccountIndex, AccountLeaf, HubId, LedgerId, PairLeaf, Proof, ProviderId, ProviderLeaf, Root,
    archive::Run,
};
use meterline_sumtree::Tree;

use crate::Sealed;

/// The pair trees of every `of`-th provider, starting with provider `share`.
pub struct PairTrees {
    share: u32,
    of: u32,
    trees: Vec<Tree<PairLeaf>>,
}

/// A provider's new leaf, and those of its pairs that changed, packed for the archive.
pub type Resealed = (ProviderLeaf, Run);

impl PairTrees {
    /// Empty trees for all providers, in `of` shares.
    pub fn shares(of: u32) -> Vec<Self> {
        (0..of).map(|share| Self { share, of, trees: Vec::new() }).collect()
    }

    /// Takes in this share's changes, and returns what became of each provider that had any.
    pub fn seal(&mut self, sealed: &Sealed) -> Vec<Resealed> {
        let (share, of) = (self.share, self.of);
        let ours =
            || sealed.pairs.iter().filter(move |((provider, _), _)| provider.0 % of == share);
        // Counting first sizes each list exactly, which matters when there are fifty million.
        let mut counts = Vec::new();
        for ((provider, _), _) in ours() {
            let place = (provider.0 / of) as usize;
            counts.resize(counts.len().max(place + 1), 0);
            counts[place] += 1;
        }
        let mut lists: Vec<_> = counts.into_iter().map(Vec::with_capacity).collect();
        for ((provider, account), total) in ours() {
            lists[(provider.0 / of) as usize].push((account.0, PairLeaf { total }));
        }
        self.trees.resize_with(self.trees.len().max(lists.len()), Tree::new);
        let changed = (0..).zip(&mut self.trees).zip(lists).filter(|(_, list)| !list.is_empty());
        changed
            .map(|((place, tree), list)| {
                let list = sorted(list);
                tree.update(&list);
                let run = Run::pack(ProviderId(place * of + share), tree, list.into_iter());
                (ProviderLeaf { pairs: tree.root() }, run)
            })
            .collect()
    }

    pub fn of(shares: &[Self], provider: ProviderId) -> Option<&Tree<PairLeaf>> {
        let provider = provider.0 as usize;
        shares[provider % shares.len()].trees.get(provider / shares.len())
    }

    pub fn prove(shares: &[Self], account: AccountIndex, provider: ProviderId) -> Proof<PairLeaf> {
        Self::of(shares, provider).unwrap_or(&Tree::new()).prove(account.0)
    }
}

/// The two trees directly under a root, whose leaves anyone may see.
#[derive(Clone, Default)]
pub struct PublicTrees {
    pub accounts: Tree<AccountLeaf>,
    pub providers: Tree<ProviderLeaf>,
}

impl PublicTrees {
    /// `providers` is what all the shares of [`PairTrees`] returned for this seal.
    pub fn seal(
        &mut self,
        ledger: LedgerId,
        hub: HubId,
        sealed: &Sealed,
        providers: &[Resealed],
    ) -> Root {
        self.accounts
            .update(&sorted(sealed.accounts.iter().map(|(index, leaf)| (index.0, leaf)).collect()));
        self.providers
            .update(&sorted(providers.iter().map(|(leaf, run)| (run.provider.0, *leaf)).collect()));
        let (seal, accounts, providers) =
            (sealed.seal, self.accounts.root(), self.providers.root());
        let root = Root {
            ledger,
            hub,
            epoch: seal.epoch,
            previous: seal.previous,
            seen: seal.seen,
            accounts,
            providers,
        };
        // Accounts and pairs are kept apart, so this compares two separate sets of books.
        assert_eq!(root.sum(), Some(seal.deposited), "epoch {} does not add up", seal.epoch);
        root
    }
}

fn sorted<L>(mut leaves: Vec<(u32, L)>) -> Vec<(u32, L)> {
    leaves.sort_unstable_by_key(|(key, _)| *key);
    leaves
}
