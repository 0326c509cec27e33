//! What a store keeps for good about a pair whose bare vouchers may be in doubt. This module does no I/O.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{Amount, AttemptId, Epoch};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PairRecord {
    pub baseline: Option<Baseline>,
    /// They do not overlap.
    groups: Vec<Group>,
}

/// Where a pair stood when a count that follows another first met it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Baseline {
    pub count: CountId,
    /// No unanswered attempt of this store has taken the pair to this total, or to a lower one.
    pub floor: Amount,
    /// What the pair had paid that this store has neither taken nor left undecided.
    pub elsewhere: Amount,
}

/// It changes whenever another store or copy may have taken payments meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CountId {
    pub store: u64,
    pub generation: u64,
    pub began: Option<Epoch>,
}

/// Unanswered attempts between two totals, of whose steps only the sum can be known.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Group {
    pub from: Amount,
    pub to: Amount,
    pub attempts: Vec<AttemptId>,
}

impl PairRecord {
    pub fn floor_in(&self, count: CountId) -> Option<Amount> {
        self.baseline.filter(|it| it.count == count).map(|it| it.floor)
    }

    /// A count's first baseline stands, since a later one may hold its own steps.
    pub fn begin(&mut self, baseline: Baseline) {
        if self.floor_in(baseline.count).is_none() {
            self.baseline = Some(baseline);
        }
    }

    pub fn group_at(&self, total: Amount) -> Option<&Group> {
        self.groups.iter().find(|it| it.from < total && total <= it.to)
    }

    /// The ranges in which no further step can be found.
    pub fn closed(&self) -> impl Iterator<Item = (Amount, Amount)> {
        let earlier = self.baseline.map(|it| (Amount::ZERO, it.floor));
        self.groups.iter().map(|it| (it.from, it.to)).chain(earlier)
    }

    /// Returns the group that holds `total`. If there is none, that is what others have left of `new`.
    pub fn join(&mut self, total: Amount, mut new: Group) -> Group {
        if let Some(group) = self.group_at(total) {
            return group.clone();
        }
        for other in &self.groups {
            if other.to < total {
                new.from = new.from.max(other.to);
            } else {
                new.to = new.to.min(other.from);
            }
        }
        self.groups.push(new.clone());
        new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_that_two_processes_form_never_share_a_total() {
        let group = |from, to| Group { from: Amount(from), to: Amount(to), attempts: Vec::new() };
        let mut record = PairRecord::default();
        assert_eq!(record.join(Amount(110), group(100, 130)), group(100, 130));
        assert_eq!(record.join(Amount(130), group(100, 150)), group(100, 130));
        assert_eq!(record.join(Amount(150), group(100, 150)), group(130, 150));
        assert_eq!(record.join(Amount(90), group(0, 150)), group(0, 100));
    }

    #[test]
    fn only_a_new_count_replaces_a_baseline() {
        let at = |store, floor| Baseline {
            count: CountId { store, generation: 0, began: None },
            floor: Amount(floor),
            elsewhere: Amount::ZERO,
        };
        let mut record = PairRecord::default();
        for (new, kept) in [(at(1, 5), at(1, 5)), (at(1, 9), at(1, 5)), (at(2, 9), at(2, 9))] {
            record.begin(new);
            assert_eq!(record.baseline, Some(kept));
        }
    }
}
