//! What the store has taken at one hub, and what it may yet take. This module does no I/O.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_orders::Rows;
use meterline_protocol::{AccountIndex, Amount, Epoch, HubId};

use super::pair_record::Baseline;
use crate::exposure::{Takings, sum};

/// What has been taken from one pair.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PairTakings {
    /// The sum of the steps.
    pub taken: Amount,
    /// The highest total on any receipt that was kept.
    pub highest: Amount,
    /// The total at which the lowest of the steps began.
    pub start: Option<Amount>,
}

impl PairTakings {
    /// One receipt for `total`. The step is zero if the receipt was only kept.
    pub fn of_step(step: Amount, total: Amount) -> Self {
        let start = (step > Amount::ZERO).then(|| total.saturating_sub(step));
        Self { taken: step, highest: total, start }
    }

    /// An amount that may lie anywhere between two totals.
    pub fn between(taken: Amount, start: Amount, total: Amount) -> Self {
        Self { taken, highest: total, start: Some(start) }
    }

    pub fn add(&mut self, other: Self) {
        self.taken = self.taken.saturating_add(other.taken);
        self.highest = self.highest.max(other.highest);
        self.start = self.start.into_iter().chain(other.start).min();
    }
}

#[derive(Clone, Debug, Default)]
pub struct PairTally {
    pub takings: PairTakings,
    /// For each payment that orders may yet take: the least total that holds it, and the most it is.
    pub open: Vec<(Amount, Amount)>,
    /// A round adds it for the pairs in question.
    pub baseline: Option<Baseline>,
}

impl PairTally {
    pub fn elsewhere(&self) -> Amount {
        self.baseline.map_or(Amount::ZERO, |it| it.elsewhere)
    }

    /// Whether the takings are all that the store will ever take up to `ceiling`, and no more.
    pub fn is_complete(&self, ceiling: Amount) -> bool {
        self.takings.highest <= ceiling && self.open.iter().all(|&(total, _)| total > ceiling)
    }
}

/// The store's account of one hub, as of one commit.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    pub takings: Takings,
    /// [`Takings::due`] is too high for any epoch before this one.
    pub checked_epoch: Epoch,
    /// The pairs in question, and all that have open payments.
    pub pairs: BTreeMap<AccountIndex, PairTally>,
    /// The steps taken since the snapshot, by the epochs on their receipts.
    pub logged: BTreeMap<Epoch, Amount>,
}

impl Tally {
    /// Adds a signer's open attempts at `hub`, and its money over the cap there.
    pub fn note_undecided(&mut self, hub: HubId, rows: &Rows) {
        for account in rows.undecided().filter(|account| account.hub == hub) {
            let open = &mut self.pairs.entry(account.index).or_default().open;
            let attempts = rows.attempts_of(account);
            open.extend(attempts.map(|(key, it)| (key.total, key.total.saturating_sub(it.low))));
            let over_cap = rows.pairs[&account].over_cap;
            open.extend((over_cap > Amount::ZERO).then_some((Amount::ZERO, over_cap)));
        }
    }

    pub fn open_accounts(&self) -> Vec<AccountIndex> {
        self.pairs.iter().filter(|(_, pair)| !pair.open.is_empty()).map(|it| *it.0).collect()
    }

    /// The most that the open payments can take of a root. `leaves` are their pairs' totals in that
    /// root or a later one, as far as they are known.
    pub fn open(&self, leaves: &BTreeMap<AccountIndex, Amount>) -> Amount {
        sum(self.pairs.iter().map(|(account, PairTally { takings, open, .. })| {
            let leaf = leaves.get(account).copied().unwrap_or(Amount::MAX);
            let held = open.iter().filter(|(total, _)| *total <= leaf);
            let untaken = leaf.max(takings.highest).saturating_sub(takings.taken);
            sum(held.map(|&(_, most)| most)).min(untaken)
        }))
    }

    /// The most of the takings that the root of `epoch` holds, although they count in a later epoch
    /// because they were taken after that one's root. It is too high if the snapshot has later steps.
    pub fn backdated(&self, epoch: Epoch) -> Amount {
        let later = sum(self.logged.range(epoch.next()..).map(|(_, &amount)| amount));
        self.takings.beyond(epoch).saturating_sub(later)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_open_attempt_counts_unless_the_root_lacks_it_or_its_pair_has_nothing_left() {
        let account = AccountIndex(0);
        let step = |step, total| PairTakings::of_step(Amount(step), Amount(total));
        for (leaf, later, open) in [
            (Some(20), step(0, 0), 10),
            (Some(19), step(0, 0), 0),
            (Some(20), step(10, 20), 0),
            (Some(20), step(10, 30), 10),
            (None, step(10, 20), 10),
        ] {
            let mut pair = PairTally {
                takings: step(10, 10),
                open: vec![(Amount(20), Amount(10))],
                baseline: None,
            };
            pair.takings.add(later);
            let leaves = leaf.map(|leaf| (account, Amount(leaf))).into_iter().collect();
            let tally = Tally { pairs: [(account, pair)].into(), ..Tally::default() };
            assert_eq!(tally.open(&leaves), Amount(open), "{leaf:?} {later:?}");
        }
    }

    #[test]
    fn a_step_is_backdated_only_for_the_roots_between_its_receipt_and_its_taking() {
        let mut takings = Takings::default();
        takings.try_add(Epoch(3), Amount(17), Amount::MAX);
        let logged = [(Epoch(2), Amount(10)), (Epoch(3), Amount(7))].into();
        let tally = Tally { takings, logged, ..Tally::default() };
        assert_eq!([1, 2, 3].map(|epoch| tally.backdated(Epoch(epoch)).0), [0, 10, 0]);
    }
}
