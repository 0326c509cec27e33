//! Builds a snapshot from an earlier one and leaves that nobody has vouched for yet.
//!
//! Leaves only rise, so the builder keeps the highest value that it is given for each. Their order
//! therefore does not matter, and one procedure serves offers, refills and the store.

use std::{collections::BTreeMap, mem};

use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, PairLeaf, ProviderId, ProviderLeaf, Root,
    validator::{FalseRoot, Leaves},
};
use meterline_sumtree::{Leaf, Tree};

use crate::Snapshot;

/// How many pairs may wait to be hashed, at 16 bytes each.
const MAX_WAITING: usize = 4 << 20;
/// About how many pairs one job hashes, which takes some tens of milliseconds.
const PAIRS_PER_JOB: usize = 16 << 10;

/// What the ledger says that a root can contain at most.
#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    pub accounts: u32,
    pub providers: u32,
    pub pairs: u64,
}

/// Add leaves, and whenever [`Self::is_full`], run the [`Self::jobs`] and [`Self::restore`] their
/// results. Do that once more at the end, and then [`Self::finish`].
pub struct TreeBuilder {
    bounds: Bounds,
    snapshot: Snapshot,
    accounts: BTreeMap<u32, AccountLeaf>,
    /// For each provider, the pairs that are not in its tree yet.
    waiting: Vec<Vec<(u32, PairLeaf)>>,
    waiting_count: usize,
}

/// Updates the trees of some providers. Jobs are independent of each other.
#[derive(Default)]
pub struct HashJob(Vec<TreeUpdate>);

struct TreeUpdate {
    provider: usize,
    tree: Tree<PairLeaf>,
    pairs: Vec<(u32, PairLeaf)>,
}

/// The result of a [`HashJob`].
pub struct HashedTrees {
    trees: Vec<(usize, Tree<PairLeaf>)>,
    new_pairs: u64,
}

impl Bounds {
    pub fn check_account(&self, account: AccountIndex) -> Result<(), FalseRoot> {
        if account.0 >= self.accounts {
            return Err(FalseRoot::UnknownAccount { account });
        }
        Ok(())
    }

    pub fn check_pair(&self, account: AccountIndex, provider: ProviderId) -> Result<(), FalseRoot> {
        if provider.0 >= self.providers {
            return Err(FalseRoot::UnknownProvider { provider });
        }
        self.check_account(account)
    }

    pub fn check_pair_count(&self, count: u64) -> Result<(), FalseRoot> {
        if count > self.pairs {
            return Err(FalseRoot::TooManyPairs { limit: self.pairs });
        }
        Ok(())
    }
}

impl TreeBuilder {
    pub(crate) fn new(base: &Snapshot, bounds: Bounds) -> Self {
        Self {
            bounds,
            snapshot: base.clone(),
            accounts: BTreeMap::new(),
            waiting: Vec::new(),
            waiting_count: 0,
        }
    }

    /// Admits the accounts and providers that the ledger has gained since the builder was made.
    pub(crate) fn set_bounds(&mut self, bounds: Bounds) {
        self.bounds = bounds;
    }

    /// Adds one frame of a refill.
    pub fn add(&mut self, leaves: &Leaves) -> Result<(), FalseRoot> {
        match leaves {
            Leaves::Accounts(accounts) => {
                for &(account, leaf) in accounts {
                    self.bounds.check_account(account)?;
                    self.add_account(account, leaf);
                }
            }
            Leaves::Pairs(pairs) => {
                for (provider, account, total) in pairs.unpack().or(Err(FalseRoot::Malformed))? {
                    self.bounds.check_pair(account, provider)?;
                    self.add_pair(provider, account, total);
                }
            }
        }
        Ok(())
    }

    pub(crate) fn add_account(&mut self, account: AccountIndex, leaf: AccountLeaf) {
        let held = || self.snapshot.accounts.get(account.0).copied().unwrap_or_default();
        let highest = self.accounts.entry(account.0).or_insert_with(held);
        highest.deposited = highest.deposited.max(leaf.deposited);
        highest.spent = highest.spent.max(leaf.spent);
        highest.released = highest.released.max(leaf.released);
    }

    pub(crate) fn add_pair(&mut self, provider: ProviderId, account: AccountIndex, total: Amount) {
        let provider = provider.0 as usize;
        if self.waiting.len() <= provider {
            self.waiting.resize_with(provider + 1, Vec::new);
        }
        self.waiting[provider].push((account.0, PairLeaf { total }));
        self.waiting_count += 1;
    }

    /// Whether the waiting pairs must be hashed before more are added, to keep memory bounded.
    pub fn is_full(&self) -> bool {
        self.waiting_count >= MAX_WAITING || self.waiting_count as u64 > self.bounds.pairs
    }

    /// Hands out the waiting pairs together with their trees.
    pub fn jobs(&mut self) -> Vec<HashJob> {
        let trees = &mut self.snapshot.pairs;
        trees.resize_with(trees.len().max(self.waiting.len()), Tree::new);
        let mut jobs = Vec::new();
        let mut job = HashJob::default();
        let mut job_size = 0;
        for (provider, pairs) in mem::take(&mut self.waiting).into_iter().enumerate() {
            if pairs.is_empty() {
                continue;
            }
            job_size += pairs.len();
            job.0.push(TreeUpdate { provider, tree: mem::take(&mut trees[provider]), pairs });
            if job_size >= PAIRS_PER_JOB {
                jobs.push(mem::take(&mut job));
                job_size = 0;
            }
        }
        if job_size > 0 {
            jobs.push(job);
        }
        self.waiting_count = 0;
        jobs
    }

    /// Takes back a job's trees.
    pub fn restore(&mut self, hashed: HashedTrees) -> Result<(), FalseRoot> {
        for (provider, tree) in hashed.trees {
            self.snapshot.pairs[provider] = tree;
        }
        self.snapshot.pair_count += hashed.new_pairs;
        self.bounds.check_pair_count(self.snapshot.pair_count)
    }

    /// Hashes the account and provider trees, and compares them with those that `root` names.
    pub fn finish(self, root: Root) -> Result<Snapshot, FalseRoot> {
        let Self { mut snapshot, accounts, .. } = self;
        let earning = (0..).zip(&snapshot.pairs).filter(|(_, tree)| !tree.is_empty());
        let providers = earning.map(|(id, tree)| (id, ProviderLeaf { pairs: tree.root() }));
        let providers = changes(&snapshot.providers, providers, |old, new| old != Some(new))?;
        let accounts = changes(&snapshot.accounts, accounts, |old, new| old != Some(new))?;
        snapshot.providers.update(&providers);
        snapshot.accounts.update(&accounts);
        if snapshot.accounts.root() != root.accounts || snapshot.providers.root() != root.providers
        {
            return Err(FalseRoot::WrongTrees);
        }
        snapshot.root = Some(root);
        Ok(snapshot)
    }
}

impl HashJob {
    pub fn run(mut self) -> Result<HashedTrees, FalseRoot> {
        let count_pairs = |job: &Self| job.0.iter().map(|it| it.tree.len() as u64).sum::<u64>();
        let (pairs_before, mut outcome) = (count_pairs(&self), Ok(()));
        // Each tree is updated while the lookups have left it in the cache.
        Tree::update_each(self.0.iter_mut().map_while(|TreeUpdate { tree, pairs, .. }| {
            let mut pairs = mem::take(pairs);
            // Each account's highest total sorts first, and `dedup` keeps the first.
            pairs.sort_by_key(|(account, leaf)| (*account, std::cmp::Reverse(leaf.total)));
            pairs.dedup_by_key(|(account, _)| *account);
            let risen = changes(tree, pairs, |old, new| {
                new.total > old.map_or(Amount::ZERO, |it| it.total)
            });
            Some((tree, risen.map_err(|error| outcome = Err(error)).ok()?))
        }));
        outcome?;
        let new_pairs = count_pairs(&self) - pairs_before;
        let trees = self.0.into_iter().map(|it| (it.provider, it.tree)).collect();
        Ok(HashedTrees { trees, new_pairs })
    }
}

/// Those of the strictly ascending `leaves` that `replaces` their old values in `tree`.
///
/// [`Tree::update`] panics on a malformed leaf or a sum that overflows. A hub that is its own payer
/// has valid vouchers for any totals, so both are checked here first.
fn changes<L: Leaf>(
    tree: &Tree<L>,
    leaves: impl IntoIterator<Item = (u32, L)>,
    replaces: impl Fn(Option<&L>, &L) -> bool,
) -> Result<Vec<(u32, L)>, FalseRoot> {
    let mut sum = u128::from(tree.root().sum);
    let mut changes = Vec::new();
    let leaves = Vec::from_iter(leaves);
    let old_leaves = Tree::get_each(leaves.iter().map(|(key, _)| (tree, *key)));
    for ((key, leaf), old) in leaves.into_iter().zip(old_leaves) {
        if replaces(old, &leaf) {
            sum += u128::from(leaf.sum().ok_or(FalseRoot::WrongTrees)?);
            sum -= u128::from(old.and_then(L::sum).unwrap_or(0));
            changes.push((key, leaf));
        }
    }
    if sum > u128::from(u64::MAX) {
        return Err(FalseRoot::WrongTrees);
    }
    Ok(changes)
}
