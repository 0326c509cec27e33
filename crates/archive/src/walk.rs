//! Finding pairs' totals, by walking back from a root through what each epoch changed.
//!
//! A walk may read gigabytes, so one walk serves any number of parties and roots. Totals are
//! above zero, so a party's are all found as soon as they add up to its leaf.

use std::collections::{BTreeMap, btree_map::Entry};

use futures_util::future::try_join_all;
use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, Epoch, ProviderId, ProviderLeaf,
    archive::{BadArchive, PairRow, PartName},
};

use crate::{Archive, Error, Tree};

/// Parts that are read at once, to hide a distant store's delay.
const READ_AHEAD: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Whose {
    Provider(ProviderId),
    Account(AccountIndex),
}

/// One party's pairs in one root, and what they add up to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Wanted {
    epoch: Epoch,
    whose: Whose,
    sum: Amount,
}

impl Wanted {
    pub fn provider(epoch: Epoch, providers: &Tree<ProviderLeaf>, provider: ProviderId) -> Self {
        let sum = providers.get(provider.0).map_or(Amount::ZERO, ProviderLeaf::earned);
        Self { epoch, whose: Whose::Provider(provider), sum }
    }

    pub fn account(epoch: Epoch, accounts: &Tree<AccountLeaf>, account: AccountIndex) -> Self {
        let sum = accounts.get(account.0).map_or(Amount::ZERO, |leaf| leaf.spent);
        Self { epoch, whose: Whose::Account(account), sum }
    }

    fn may_be_in(&self, part: &PartName) -> bool {
        match self.whose {
            Whose::Provider(provider) => (part.first..=part.last).contains(&provider),
            Whose::Account(_) => true,
        }
    }
}

/// One party's pairs, each under the number of the other party.
#[derive(Clone, Debug, Default)]
pub struct Totals {
    totals: BTreeMap<u32, Amount>,
    sum: u128,
}

impl Totals {
    pub fn iter(&self) -> impl Iterator<Item = (u32, Amount)> {
        self.totals.iter().map(|(other, total)| (*other, *total))
    }

    /// The walk meets a pair's newest total first.
    fn add(&mut self, other: u32, total: Amount) {
        if let Entry::Vacant(place) = self.totals.entry(other) {
            self.sum += u128::from(place.insert(total).0);
        }
    }
}

impl Archive {
    /// The totals for each of `wanted`, in that order. No object is read twice.
    pub async fn gather(&self, wanted: &[Wanted]) -> Result<Vec<Totals>, Error> {
        let mut found = vec![Totals::default(); wanted.len()];
        // Which of them need each epoch next.
        let mut ahead: BTreeMap<Epoch, Vec<usize>> = BTreeMap::new();
        for (place, want) in wanted.iter().enumerate().filter(|(_, want)| want.sum.0 > 0) {
            ahead.entry(want.epoch).or_default().push(place);
        }
        while let Some((epoch, mut places)) = ahead.pop_last() {
            if epoch == Epoch(0) {
                return Err(BadArchive::WrongLeaves.into());
            }
            let mut summary = self.summary(epoch).await?;
            summary.parts.retain(|part| places.iter().any(|&at| wanted[at].may_be_in(part)));
            for names in summary.parts.chunks(READ_AHEAD) {
                let reads = Vec::from_iter(names.iter().map(|name| self.part(name)));
                for rows in try_join_all(reads).await? {
                    pick(&rows, wanted, &places, &mut found);
                }
            }
            places.retain(|&at| found[at].sum != u128::from(wanted[at].sum.0));
            if !places.is_empty() {
                ahead.entry(summary.since).or_default().extend(places);
            }
        }
        Ok(found)
    }
}

/// Gives each of `places` its rows of one part.
fn pick(rows: &[PairRow], wanted: &[Wanted], places: &[usize], found: &mut [Totals]) {
    let mut accounts: BTreeMap<AccountIndex, Vec<usize>> = BTreeMap::new();
    for &at in places {
        match wanted[at].whose {
            Whose::Account(account) => accounts.entry(account).or_default().push(at),
            Whose::Provider(provider) => {
                let from = rows.partition_point(|row| row.provider < provider);
                for row in rows[from..].iter().take_while(|row| row.provider == provider) {
                    found[at].add(row.account.0, row.total);
                }
            }
        }
    }
    for row in rows {
        for &at in accounts.get(&row.account).into_iter().flatten() {
            found[at].add(row.provider.0, row.total);
        }
    }
}
