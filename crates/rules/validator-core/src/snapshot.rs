//! All the leaves of one root.

use std::{mem, sync::Arc};

use meterline_protocol::{
    AccountIndex, AccountLeaf, Epoch, Hash, PairLeaf, ProviderId, ProviderLeaf, Root,
    validator::{Leaves, MAX_ACCOUNTS, PairTotals},
};
use meterline_sumtree::Tree;

/// The trees under one root. It never changes, and shares unchanged subtrees with its predecessor.
///
/// The default is the state of a hub before its first root.
#[derive(Clone, Default)]
pub struct Snapshot {
    pub(crate) root: Option<Root>,
    pub(crate) accounts: Tree<AccountLeaf>,
    pub(crate) providers: Tree<ProviderLeaf>,
    /// Each provider's pairs, by its id. Providers past the end have none.
    pub(crate) pairs: Vec<Tree<PairLeaf>>,
    pub(crate) pair_count: u64,
}

impl Snapshot {
    pub fn root(&self) -> Option<&Root> {
        self.root.as_ref()
    }

    /// The root's epoch, or 0 if there is no root.
    pub fn epoch(&self) -> Epoch {
        self.root.map_or(Epoch(0), |root| root.epoch)
    }

    /// The root's id, or zeros if there is no root. The next root names it as `previous`.
    pub fn id(&self) -> Hash {
        self.root.map_or(Hash::default(), |root| root.id())
    }

    pub fn pair_count(&self) -> u64 {
        self.pair_count
    }

    pub(crate) fn pairs_of(&self, provider: ProviderId) -> Option<&Tree<PairLeaf>> {
        self.pairs.get(provider.0 as usize)
    }
}

/// Lists one share of the leaves in which a snapshot differs from an earlier one, a batch at a time.
/// Shares are independent, so each may be listed on a different thread.
pub struct Export {
    new: Arc<Snapshot>,
    old: Arc<Snapshot>,
    /// It lists the pairs of every [`Self::SHARES`]-th provider from this one. Share 0 also lists the
    /// accounts.
    share: u32,
    /// The providers whose pairs differ and have not been listed, last first. `None` before the
    /// first batch.
    providers: Option<Vec<ProviderId>>,
}

impl Export {
    const SHARES: u32 = 8;
    /// About how many pairs are in a batch, so that one batch of each share has a million in all. One
    /// provider's pairs are never split between batches.
    const BATCH: usize = (1 << 20) / Self::SHARES as usize;

    pub fn shares(new: &Arc<Snapshot>, old: &Arc<Snapshot>) -> Vec<Self> {
        let share = |share| Self { new: new.clone(), old: old.clone(), share, providers: None };
        (0..Self::SHARES).map(share).collect()
    }

    /// Whether every leaf has been listed. There is always at least one batch.
    pub fn is_done(&self) -> bool {
        self.providers.as_ref().is_some_and(Vec::is_empty)
    }

    pub fn next_batch(&mut self) -> Vec<Leaves> {
        let mut frames = match self.providers {
            None if self.share == 0 => self.changed_accounts(),
            _ => Vec::new(),
        };
        let providers = self.providers.get_or_insert_with(|| {
            let changed = self.new.providers.changes_since(&self.old.providers);
            let ours = changed.filter(|(id, _)| id % Self::SHARES == self.share);
            let mut providers: Vec<_> = ours.map(|(id, _)| ProviderId(id)).collect();
            providers.reverse();
            providers
        });
        let empty = Tree::new();
        let mut frame = PairTotals::default();
        let mut listed = 0;
        while listed < Self::BATCH
            && let Some(provider) = providers.pop()
        {
            let new = self.new.pairs_of(provider).unwrap_or(&empty);
            let old = self.old.pairs_of(provider).unwrap_or(&empty);
            for (account, leaf) in new.changes_since(old) {
                frame.push(provider, AccountIndex(account), leaf.total);
                listed += 1;
                if frame.is_full() {
                    frames.push(Leaves::Pairs(mem::take(&mut frame)));
                }
            }
        }
        if !frame.is_empty() {
            frames.push(Leaves::Pairs(frame));
        }
        frames
    }

    fn changed_accounts(&self) -> Vec<Leaves> {
        let changed = self.new.accounts.changes_since(&self.old.accounts);
        let changed: Vec<_> = changed.map(|(index, leaf)| (AccountIndex(index), *leaf)).collect();
        changed.chunks(MAX_ACCOUNTS).map(|frame| Leaves::Accounts(frame.to_vec())).collect()
    }
}
