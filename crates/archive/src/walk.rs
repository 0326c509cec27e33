//! Finding pairs' totals, by walking back from a root through what each epoch stored.
//!
//! A walk may read hundreds of megabytes, so one walk serves any number of parties and roots.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use futures_util::future::try_join_all;
use meterline_protocol::{
    AccountIndex, Amount, Epoch, ProviderId, ProviderLeaf,
    archive::{BadArchive, CYCLE, PartName, Run, is_turn, rebuild},
};

use crate::{Archive, Error, ProviderPairs, Tree};

/// Parts that are read at once, to hide a distant store's delay.
const READ_AHEAD: usize = 8;

/// Some providers' pairs, still packed: a tree takes several times the memory.
#[derive(Default)]
pub struct Runs(BTreeMap<(ProviderId, Epoch), Run>);

/// An account in one root, and what its leaf there says that it has spent.
#[derive(Clone, Copy, Debug)]
pub struct Spender {
    pub epoch: Epoch,
    pub account: AccountIndex,
    pub spent: Amount,
}

/// What one account had paid each provider.
pub type Listing = BTreeMap<ProviderId, Amount>;

impl Runs {
    /// A provider's pairs in the root of `epoch`, checked against its leaf in `providers`.
    pub fn under(
        &self,
        epoch: Epoch,
        providers: &Tree<ProviderLeaf>,
        provider: ProviderId,
    ) -> Result<ProviderPairs, Error> {
        let proof = providers.prove(provider.0);
        let Some(leaf) = providers.get(provider.0) else {
            return Ok(ProviderPairs { proof, pairs: Tree::new() });
        };
        let (first, mut pairs) = (Epoch(epoch.0.saturating_sub(CYCLE - 1)), Vec::new());
        for (_, run) in self.0.range((provider, first)..=(provider, epoch)).rev() {
            run.unpack(&mut pairs)?;
        }
        // The sort is stable, so each pair's newest total stays.
        pairs.sort_by_key(|(account, _)| *account);
        pairs.dedup_by_key(|(account, _)| *account);
        Ok(ProviderPairs { proof, pairs: rebuild(&pairs, leaf.pairs)? })
    }
}

impl Archive {
    /// All that it takes to have each provider's pairs in the root of that epoch.
    pub async fn runs(
        &self,
        wanted: impl IntoIterator<Item = (Epoch, ProviderId)>,
    ) -> Result<Runs, Error> {
        // Which providers need each epoch next.
        let (mut ahead, mut runs) = (BTreeMap::<Epoch, BTreeSet<_>>::new(), Runs::default());
        for (epoch, provider) in wanted {
            ahead.entry(epoch).or_default().insert(provider);
        }
        while let Some((epoch @ Epoch(1..), mut providers)) = ahead.pop_last() {
            let mut index = self.index(epoch).await?;
            index.parts.retain(|part| providers.range(part.first..=part.last).next().is_some());
            let keep = |run: Run| {
                if providers.contains(&run.provider) {
                    runs.0.insert((run.provider, epoch), run);
                }
                Ok(())
            };
            self.read(epoch, &index.parts, keep).await?;
            providers.retain(|provider| !index.complete && !is_turn(*provider, epoch));
            if !providers.is_empty() {
                ahead.entry(Epoch(epoch.0 - 1)).or_default().extend(providers);
            }
        }
        Ok(runs)
    }

    /// Each spender's listing, in that order. Totals are above zero, so they are all found as soon
    /// as they add up. Only [`Runs::under`] proves that one of them is under the root.
    pub async fn listings(&self, wanted: &[Spender]) -> Result<Vec<Listing>, Error> {
        let mut found = vec![(Listing::new(), 0_u128); wanted.len()];
        let (mut ahead, mut pairs) = (BTreeMap::<Epoch, Vec<usize>>::new(), Vec::new());
        for (place, want) in wanted.iter().enumerate().filter(|(_, want)| want.spent.0 > 0) {
            ahead.entry(want.epoch).or_default().push(place);
        }
        while let Some((epoch, mut places)) = ahead.pop_last() {
            if epoch == Epoch(0) || places.iter().any(|&at| wanted[at].epoch.0 - epoch.0 == CYCLE) {
                return Err(BadArchive::WrongLeaves.into());
            }
            let pick = |run: Run| {
                pairs.clear();
                run.unpack(&mut pairs)?;
                for &at in &places {
                    let ((listing, sum), account) = (&mut found[at], wanted[at].account.0);
                    // The walk meets a pair's newest total first.
                    if let Ok(row) = pairs.binary_search_by_key(&account, |(account, _)| *account)
                        && let Entry::Vacant(place) = listing.entry(run.provider)
                    {
                        *sum += u128::from(place.insert(pairs[row].1.total).0);
                    }
                }
                Ok(())
            };
            self.read(epoch, &self.index(epoch).await?.parts, pick).await?;
            places.retain(|&at| found[at].1 != u128::from(wanted[at].spent.0));
            if !places.is_empty() {
                ahead.entry(Epoch(epoch.0 - 1)).or_default().extend(places);
            }
        }
        Ok(found.into_iter().map(|(listing, _)| listing).collect())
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
