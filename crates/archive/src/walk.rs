//! Finding pairs' totals, by walking back from a root through what each epoch stored.
//!
//! A hub must answer whatever is demanded, and a stranger can give its pairs any shape (R15). So one
//! walk serves any number of parties and roots, and reads and unpacks each part once at most. Beyond
//! that, a pair costs one branch of its provider's tree, and a listing the rows that were asked for.

use std::collections::{BTreeMap, btree_map::Entry};

use futures_util::future::try_join_all;
use meterline_protocol::{
    AccountIndex, Amount, Epoch, Node, PairLeaf, ProviderId, ProviderLeaf,
    archive::{BadArchive, CYCLE, PartName, Run, is_turn},
};
use meterline_sumtree::{Branch, Crown, Tree, Trunk};

use crate::{Archive, Error};

/// Parts that are read at once, to hide a distant store's delay.
const READ_AHEAD: usize = 8;

/// A provider in one root, and the top of its pairs, as its leaf there has it.
#[derive(Clone, Copy, Debug)]
pub struct Earner {
    epoch: Epoch,
    provider: ProviderId,
    pairs: Node,
    /// Whose branch is wanted. Without one, it is the whole tree.
    account: Option<AccountIndex>,
}

/// An account in one root, and what its leaf there says that it has spent.
#[derive(Clone, Copy, Debug)]
pub struct Spender {
    pub epoch: Epoch,
    pub account: AccountIndex,
    pub spent: Amount,
    /// How many of its providers are wanted, from the lowest.
    pub most: usize,
}

/// What one account had paid each provider.
pub type Listing = BTreeMap<ProviderId, Amount>;

/// What a walk has found of one branch.
#[derive(Clone, Default)]
struct Gathered {
    trunk: Option<Trunk>,
    leaves: Vec<(u32, PairLeaf)>,
}

/// What a walk has found of one listing.
#[derive(Clone, Default)]
struct Listed {
    rows: Listing,
    sum: u128,
}

impl Archive {
    /// Each earner's branch, in that order, checked against its leaf. They are hashed as they are
    /// drawn, since a tree takes more memory than its leaves.
    pub async fn branches<'a>(
        &self,
        wanted: &'a [Earner],
    ) -> Result<impl Iterator<Item = Result<Branch<PairLeaf>, Error>> + use<'a>, Error> {
        let (mut found, mut pairs) = (vec![Gathered::default(); wanted.len()], Vec::new());
        // Which places need each epoch next, by provider.
        let mut ahead = BTreeMap::<Epoch, BTreeMap<ProviderId, Vec<usize>>>::new();
        for (place, want) in wanted.iter().enumerate().filter(|(_, it)| it.pairs != Node::EMPTY) {
            ahead.entry(want.epoch).or_default().entry(want.provider).or_default().push(place);
        }
        while let Some((epoch @ Epoch(1..), providers)) = ahead.pop_last() {
            let mut index = self.index(epoch).await?;
            index.parts.retain(|part| providers.range(part.first..=part.last).next().is_some());
            let pick = |run: Run| {
                let Some(places) = providers.get(&run.provider) else { return Ok(()) };
                pairs.clear();
                run.unpack(&mut pairs)?;
                places.iter().try_for_each(|&at| found[at].add(&wanted[at], &run.crown, &pairs))
            };
            self.read(epoch, &index.parts, pick).await?;
            for (provider, places) in providers {
                if !index.complete && !is_turn(provider, epoch) {
                    let before = ahead.entry(Epoch(epoch.0 - 1)).or_default();
                    before.entry(provider).or_default().extend(places);
                }
            }
        }
        Ok(found.into_iter().zip(wanted).map(|(found, want)| Ok(found.finish(want)?)))
    }

    /// Each spender's listing, in that order. Totals are above zero, so they are all found as soon
    /// as they add up. Only [`Self::branches`] proves that one of them is under the root.
    pub async fn listings(&self, wanted: &[Spender]) -> Result<Vec<Listing>, Error> {
        let mut found = vec![Listed::default(); wanted.len()];
        let (mut ahead, mut pairs) = (BTreeMap::<Epoch, Vec<usize>>::new(), Vec::new());
        for (place, want) in wanted.iter().enumerate().filter(|(_, want)| want.spent.0 > 0) {
            ahead.entry(want.epoch).or_default().push(place);
        }
        while let Some((epoch @ Epoch(1..), mut places)) = ahead.pop_last() {
            let (index, mut accounts) = (self.index(epoch).await?, BTreeMap::<_, Vec<_>>::new());
            places
                .iter()
                .for_each(|&at| accounts.entry(wanted[at].account.0).or_default().push(at));
            let pick = |run: Run| {
                pairs.clear();
                run.unpack(&mut pairs)?;
                meet(&pairs, &mut accounts, |total, places| {
                    places.retain(|&at| found[at].add(run.provider, total, wanted[at].most));
                });
                Ok(())
            };
            self.read(epoch, &index.parts, pick).await?;
            let goes_on = |&at: &usize| wanted[at].epoch.0 - epoch.0 < CYCLE - 1;
            places.retain(|at| !index.complete && goes_on(at) && !found[*at].adds_up(&wanted[*at]));
            if !places.is_empty() {
                ahead.entry(Epoch(epoch.0 - 1)).or_default().extend(places);
            }
        }
        let finish = |(found, want): (Listed, &Spender)| {
            let whole = found.adds_up(want) || found.rows.len() == want.most;
            whole.then_some(found.rows).ok_or(BadArchive::WrongLeaves.into())
        };
        found.into_iter().zip(wanted).map(finish).collect()
    }

    async fn read(
        &self,
        epoch: Epoch,
        parts: &[PartName],
        mut take: impl FnMut(Run) -> Result<(), BadArchive>,
    ) -> Result<(), Error> {
        for names in parts.chunks(READ_AHEAD) {
            let reads = Vec::from_iter(names.iter().map(|name| self.part(epoch, name)));
            try_join_all(reads).await?.into_iter().flatten().try_for_each(&mut take)?;
        }
        Ok(())
    }
}

/// Visits each account that is in both. Either side may be long, so it leaps over the other's gaps.
fn meet<T>(
    mut pairs: &[(u32, PairLeaf)],
    accounts: &mut BTreeMap<u32, T>,
    mut visit: impl FnMut(Amount, &mut T),
) {
    while let Some(&(first, PairLeaf { total })) = pairs.first()
        && let Some((&account, value)) = accounts.range_mut(first..).next()
    {
        if account == first {
            visit(total, value);
        }
        pairs = &pairs[pairs.partition_point(|pair| pair.0 < account).max(1)..];
    }
}

impl Gathered {
    /// Takes in a run that is older than all before it. So the first has the root's own crown.
    fn add(
        &mut self,
        want: &Earner,
        crown: &Crown,
        pairs: &[(u32, PairLeaf)],
    ) -> Result<(), BadArchive> {
        let keys = match &self.trunk {
            Some(trunk) => trunk.keys(),
            None => self.trunk.insert(want.trunk(crown)?).keys(),
        };
        let from = pairs.partition_point(|(account, _)| account < keys.start());
        let ours = &pairs[from..pairs.partition_point(|(account, _)| account <= keys.end())];
        // The sort is stable, so each pair's newest total stays.
        let mut leaves = [&self.leaves, ours].concat();
        leaves.sort_by_key(|(account, _)| *account);
        leaves.dedup_by_key(|(account, _)| *account);
        leaves.shrink_to_fit();
        self.leaves = leaves;
        Ok(())
    }

    fn finish(self, want: &Earner) -> Result<Branch<PairLeaf>, BadArchive> {
        let trunk = self.trunk.map_or_else(|| want.trunk(&Crown::default()), Ok)?;
        trunk.bear(&self.leaves, want.pairs).ok_or(BadArchive::WrongLeaves)
    }
}

impl Earner {
    /// `providers` is the tree under the root of `epoch`.
    pub fn new(
        epoch: Epoch,
        providers: &Tree<ProviderLeaf>,
        provider: ProviderId,
        account: Option<AccountIndex>,
    ) -> Self {
        let pairs = providers.get(provider.0).map_or(Node::EMPTY, |leaf| leaf.pairs);
        Self { epoch, provider, pairs, account }
    }

    fn trunk(&self, crown: &Crown) -> Result<Trunk, BadArchive> {
        let trunk = match self.account {
            Some(account) => crown.trunk(account.0),
            None => Crown::default().trunk(0),
        };
        trunk.ok_or(BadArchive::Damaged)
    }
}

impl Listed {
    /// Keeps the `most` lowest providers. Returns whether a higher one could be among them.
    fn add(&mut self, provider: ProviderId, total: Amount, most: usize) -> bool {
        // The walk meets a pair's newest total first.
        if let Entry::Vacant(place) = self.rows.entry(provider) {
            self.sum += u128::from(place.insert(total).0);
        }
        if self.rows.len() > most
            && let Some((dropped, total)) = self.rows.pop_last()
        {
            self.sum -= u128::from(total.0);
            return dropped != provider;
        }
        true
    }

    fn adds_up(&self, want: &Spender) -> bool {
        self.sum == u128::from(want.spent.0)
    }
}
