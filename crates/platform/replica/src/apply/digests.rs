//! The machine's digests after earlier entries (R8). Pure.

use std::collections::{BTreeMap, VecDeque};

use crate::confirm::Sample;

/// Enough for several minutes at full load, in 8 MiB.
const KEPT: usize = 1 << 19;

#[derive(Default)]
pub struct Digests {
    /// An entry between two of these did not change the digest.
    recent: VecDeque<Sample>,
    pinned: BTreeMap<u64, u64>,
}

impl Digests {
    pub fn newest(&self) -> Option<Sample> {
        self.recent.back().copied()
    }

    pub fn push(&mut self, sample: Sample) {
        if self.recent.len() == KEPT {
            self.recent.pop_front();
        }
        self.recent.push_back(sample);
    }

    pub fn at(&self, index: u64) -> Option<u64> {
        let is_applied = self.newest().is_some_and(|newest| index <= newest.index);
        match self.recent.partition_point(|sample| sample.index <= index).checked_sub(1) {
            Some(place) => is_applied.then(|| self.recent[place].digest),
            None => self.pinned.get(&index).copied(),
        }
    }

    /// Keeps the digests at just these indexes, however old they get.
    pub fn pin(&mut self, indexes: impl Iterator<Item = u64>) {
        self.pinned = indexes.filter_map(|index| Some((index, self.at(index)?))).collect();
    }

    /// The machine has skipped some entries, whose digests it will never know.
    pub fn skip(&mut self) {
        self.recent.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pinned_digest_outlasts_the_others_and_none_is_made_up_for_a_skipped_entry() {
        let mut digests = Digests::default();
        for index in 0..KEPT as u64 + 10 {
            digests.push(Sample { index, digest: !index });
            if index == 7 {
                digests.pin([5, 8].into_iter());
            }
        }
        assert_eq!([5, 6, 8, 10].map(|it| digests.at(it)), [Some(!5), None, None, Some(!10)]);
        digests.skip();
        digests.push(Sample { index: 1 << 30, digest: 1 });
        let indexes = [5, 10, 1 << 29, 1 << 30, 1 << 31];
        assert_eq!(indexes.map(|it| digests.at(it)), [Some(!5), None, None, Some(1), None]);
    }
}
