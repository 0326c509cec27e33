//! What a root may have paid for one store's steps, beyond its [`Takings::due`]. That looks like
//! surplus, but is some payer's credit already, or will be. This module does no I/O.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountIndex, Amount, Epoch};

use super::{HubTally, PairTakings};
use crate::exposure::{Takings, sum};

/// What one store has pending at one hub.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Pending {
    pub pairs: BTreeMap<AccountIndex, OpenPair>,
    /// The steps taken since the snapshot, by the epochs on their receipts.
    pub logged: BTreeMap<Epoch, Amount>,
    /// The leaves of those pairs, in the root in question or a later one, as far as they were read.
    pub leaves: BTreeMap<AccountIndex, Amount>,
}

/// A pair with attempts that may yet get a receipt.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct OpenPair {
    pub takings: PairTakings,
    /// Each attempt's total and price.
    pub attempts: Vec<(Amount, Amount)>,
}

impl Pending {
    /// The most that the open attempts can take of the root. `others` are other stores' tallies.
    pub fn open(&self, others: &[&HubTally]) -> Amount {
        sum(self.pairs.iter().map(|(account, OpenPair { takings, attempts })| {
            let mut all = *takings;
            others.iter().filter_map(|it| it.pairs.get(account)).for_each(|it| all.add(it.takings));
            let leaf = self.leaves.get(account).copied().unwrap_or(Amount::MAX);
            let held = attempts.iter().filter(|(total, _)| *total <= leaf);
            let untaken = leaf.max(all.highest).saturating_sub(all.taken);
            sum(held.map(|&(_, price)| price)).min(untaken)
        }))
    }

    /// The most of the takings that the root of `epoch` holds, although they count in a later epoch
    /// because they were taken after that one's root. It is too high if the snapshot has later steps.
    pub fn backdated(&self, takings: &Takings, epoch: Epoch) -> Amount {
        let later = sum(self.logged.range(epoch.next()..).map(|(_, &amount)| amount));
        takings.beyond(epoch).saturating_sub(later)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_open_attempt_counts_unless_the_root_lacks_it_or_its_pair_has_nothing_left() {
        let account = AccountIndex(0);
        let step = |step, total| PairTakings::of_step(Amount(step), Amount(total));
        for (leaf, elsewhere, open) in [
            (Some(20), step(0, 0), 10),
            (Some(19), step(0, 0), 0),
            (Some(20), step(10, 20), 0),
            (Some(20), step(10, 30), 10),
            (None, step(10, 20), 10),
        ] {
            let pair = OpenPair { takings: step(10, 10), attempts: vec![(Amount(20), Amount(10))] };
            let leaves = leaf.map(|leaf| (account, Amount(leaf))).into_iter().collect();
            let pending = Pending { pairs: [(account, pair)].into(), leaves, ..Pending::default() };
            let mut other = HubTally::default();
            other.pair(account).takings = elsewhere;
            assert_eq!(pending.open(&[&other]), Amount(open), "{leaf:?} {elsewhere:?}");
        }
    }

    #[test]
    fn a_step_is_backdated_only_for_the_roots_between_its_receipt_and_its_taking() {
        let mut takings = Takings::default();
        takings.try_add(Epoch(3), Amount(17), Amount::MAX);
        let logged = [(Epoch(2), Amount(10)), (Epoch(3), Amount(7))].into();
        let pending = Pending { logged, ..Pending::default() };
        assert_eq!([1, 2, 3].map(|epoch| pending.backdated(&takings, Epoch(epoch)).0), [0, 10, 0]);
    }
}
