//! From a seal's changed leaves to its root. Only what changed is hashed again.
//!
//! Pairs are nearly all of the work, and each provider's tree stands alone, so they are split
//! into shares that can be sealed on different threads.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, HubId, LedgerId, PairLeaf, ProviderId, ProviderLeaf, Root,
};
use meterline_sumtree::Tree;

use crate::{Sealed, checkpoint::row::Row};

/// About how many changes are sorted out to their providers at a time, which takes 32 MB. All at
/// once would use up the memory that is kept ready, and then verdicts would wait for fresh pages.
const WAVE: usize = 2_000_000;
/// In a hub with more pairs than this, memory is scarcer than the time to hash.
const COMPACT_FROM: usize = 100_000_000;
/// Its trees turn compact over so many seals, since each is copied for that.
const COMPACTING_SEALS: u32 = 4;

/// The pair trees of every `of`-th provider, starting with provider `share`.
#[derive(Clone)]
pub struct PairTrees {
    share: u32,
    of: u32,
    trees: Vec<Tree<PairLeaf>>,
}

/// A provider whose pairs a seal changed, and its new leaf.
pub type Resealed = (ProviderId, ProviderLeaf);

impl PairTrees {
    /// Empty trees for all providers, in `of` shares.
    pub fn shares(of: u32) -> Vec<Self> {
        (0..of).map(|share| Self { share, of, trees: Vec::new() }).collect()
    }

    /// Takes in this share's changes, and returns what became of each provider that had any.
    pub fn seal(&mut self, sealed: &Sealed) -> Vec<Resealed> {
        if sealed.idle.count() == 0 {
            return self.seal_in_waves(sealed, WAVE);
        }
        let mut resealed = self.seal_idle(sealed);
        resealed.extend(self.seal_in_waves(sealed, WAVE));
        resealed.into_iter().collect()
    }

    /// There may be hundreds of waves of these, so they are sorted out in one pass, as varints.
    fn seal_idle(&mut self, sealed: &Sealed) -> BTreeMap<ProviderId, ProviderLeaf> {
        let (share, of) = (self.share, self.of);
        let mut lists = vec![Vec::new(); self.trees.len()];
        sealed.idle.for_each(|pair| {
            if pair.provider.0 % of == share {
                let place = (pair.provider.0 / of) as usize;
                lists.resize_with(lists.len().max(place + 1), Vec::new);
                pair.account.0.put(&mut lists[place]);
                pair.total.0.put(&mut lists[place]);
            }
        });
        self.make_room(lists.len(), sealed);
        let mut resealed = BTreeMap::new();
        for ((place, tree), list) in (0..).zip(&mut self.trees).zip(lists) {
            let (mut leaves, bytes) = (Vec::new(), &mut &list[..]);
            while let (Ok(account), Ok(total)) = (u32::take(bytes), u64::take(bytes)) {
                leaves.push((account, PairLeaf { total: Amount(total) }));
            }
            leaves.sort_unstable_by_key(|(account, leaf)| (*account, Reverse(leaf.total)));
            leaves.dedup_by_key(|(account, _)| *account);
            if !leaves.is_empty() {
                tree.update(&leaves);
                resealed
                    .insert(ProviderId(place * of + share), ProviderLeaf { pairs: tree.root() });
            }
        }
        resealed
    }

    fn seal_in_waves(&mut self, sealed: &Sealed, wave: usize) -> Vec<Resealed> {
        let mut counts = vec![0; self.trees.len()];
        for ((provider, _), _) in sealed.pairs.iter() {
            let place = (provider.0 / self.of) as usize;
            counts.resize(counts.len().max(place + 1), 0);
            counts[place] += usize::from(provider.0 % self.of == self.share);
        }
        self.make_room(counts.len(), sealed);
        waves(&counts, wave).flat_map(|places| self.seal_wave(sealed, places, &counts)).collect()
    }

    fn make_room(&mut self, providers: usize, sealed: &Sealed) {
        self.trees.resize_with(providers, Tree::new);
        let ours: usize = self.trees.iter().map(Tree::len).sum();
        if (ours * self.of as usize).max(sealed.pair_count() as usize) > COMPACT_FROM {
            for (turn, tree) in (sealed.seal.epoch.0 % COMPACTING_SEALS..).zip(&mut self.trees) {
                if tree.is_empty() || turn.is_multiple_of(COMPACTING_SEALS) {
                    tree.keep_compact();
                }
            }
        }
    }

    fn seal_wave(
        &mut self,
        sealed: &Sealed,
        places: Range<usize>,
        counts: &[usize],
    ) -> Vec<Resealed> {
        let (share, of, first) = (self.share, self.of, places.start as u32);
        let providers = first * of..places.end as u32 * of;
        let mut lists: Vec<_> =
            counts[places.clone()].iter().map(|count| Vec::with_capacity(*count)).collect();
        for ((provider, account), total) in sealed.pairs.iter() {
            if providers.contains(&provider.0) && provider.0 % of == share {
                lists[(provider.0 / of - first) as usize].push((account.0, PairLeaf { total }));
            }
        }
        let trees = &mut self.trees[places.clone()];
        Tree::update_each(trees.iter_mut().zip(lists.into_iter().map(sorted)));
        let changed = (first..).zip(trees).zip(&counts[places]).filter(|(_, count)| **count > 0);
        let leaf = |tree: &Tree<_>| ProviderLeaf { pairs: tree.root() };
        changed.map(|((place, tree), _)| (ProviderId(place * of + share), leaf(tree))).collect()
    }

    pub fn of(shares: &[Self], provider: ProviderId) -> Option<&Tree<PairLeaf>> {
        let provider = provider.0 as usize;
        shares[provider % shares.len()].trees.get(provider / shares.len())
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
        self.providers.update(&sorted(
            providers.iter().map(|(provider, leaf)| (provider.0, *leaf)).collect(),
        ));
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

/// A pair that a seal changed, and its total at that seal.
pub type SealedPair = (AccountIndex, ProviderId, Amount);

impl Sealed {
    /// The changed pairs in the order that validators take them: by account, and then by provider.
    /// They come in several lists, so that a large seal is never copied whole.
    pub fn pairs_by_account(&self) -> impl Iterator<Item = Vec<SealedPair>> + Send + '_ {
        self.pairs_by_account_in_waves(WAVE)
    }

    /// Sorts each wave by counting, which takes linear time.
    fn pairs_by_account_in_waves(&self, wave: usize) -> impl Iterator<Item = Vec<SealedPair>> {
        let mut counts = vec![0; self.seal.accounts as usize];
        for ((_, account), _) in self.pairs.iter() {
            counts[account.0 as usize] += 1;
        }
        let ranges: Vec<_> = waves(&counts, wave).collect();
        ranges.into_iter().map(move |accounts| {
            let mut next_place = Vec::with_capacity(accounts.len());
            let mut length = 0;
            for count in &counts[accounts.clone()] {
                next_place.push(length);
                length += count;
            }
            let mut list = vec![(AccountIndex(0), ProviderId(0), Amount::ZERO); length];
            for ((provider, account), total) in self.pairs.iter() {
                if accounts.contains(&(account.0 as usize)) {
                    let place = &mut next_place[account.0 as usize - accounts.start];
                    list[*place] = (account, provider, total);
                    *place += 1;
                }
            }
            for pairs in list.chunk_by_mut(|a, b| a.0 == b.0) {
                pairs.sort_unstable_by_key(|(_, provider, _)| *provider);
            }
            list
        })
    }
}

/// Cuts `counts` into runs, each of which ends as soon as it adds up to `size`.
fn waves(counts: &[usize], size: usize) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let (start, mut sum) = (end, 0);
        while sum < size && end < counts.len() {
            (sum, end) = (sum + counts[end], end + 1);
        }
        (sum > 0).then_some(start..end)
    })
}

fn sorted<L>(mut leaves: Vec<(u32, L)>) -> Vec<(u32, L)> {
    leaves.sort_unstable_by_key(|(key, _)| *key);
    leaves
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pairs_come_sorted_by_account_in_waves_of_any_size() {
        let mut sealed = Sealed::empty(crate::Seal { accounts: 50, ..Default::default() });
        let mut expected = Vec::new();
        for n in 1..500 {
            let pair = (AccountIndex(n * n % 48), ProviderId(n * 7 % 500), Amount(n.into()));
            sealed.pairs.push((pair.1, pair.0), pair.2);
            expected.push(pair);
        }
        expected.sort();
        for wave in [1, 100, WAVE] {
            assert_eq!(Vec::from_iter(sealed.pairs_by_account_in_waves(wave).flatten()), expected);
        }
    }

    #[test]
    fn neither_shares_nor_waves_change_a_providers_leaf() {
        let mut sealed = Sealed::empty(Default::default());
        // The squares leave some providers out, and give others many pairs.
        for n in 1..500 {
            sealed.pairs.push((ProviderId(n * n % 48), AccountIndex(n)), Amount(n.into()));
        }
        let leaves = |of, wave| {
            let shares = PairTrees::shares(of).into_iter();
            let all = shares.flat_map(|mut share| share.seal_in_waves(&sealed, wave));
            sorted(all.map(|(provider, leaf)| (provider.0, leaf)).collect())
        };
        let providers: Vec<_> = leaves(1, WAVE).iter().map(|(provider, _)| *provider).collect();
        assert_eq!(providers, [0, 1, 4, 9, 16, 25, 33, 36]);
        for (of, wave) in [(1, 1), (1, 100), (2, 1), (3, 100), (5, WAVE)] {
            assert_eq!(leaves(of, wave), leaves(1, WAVE), "{of} shares, in waves of {wave}");
        }
    }
}
