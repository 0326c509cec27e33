//! How a store's position on the ledger shows that it has refunded. This module does no I/O.
//!
//! A position counts commits, so a copy that runs beside its store could simply catch up. Before a
//! refund is sent, the position therefore leaps ahead, by a random distance that no traffic covers.
//! Any other copy then finds the ledger's position above its own, or among those that it has skipped.
//!
//! The ledger keeps the higher position, so one that arrives late could hide another copy's. Each refund
//! therefore waits for two leaps, which together are longer than any one.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    Height,
    ledger::{StorePosition, TransactionId},
};

/// A leap is up to twice as long. A store can make one in every block for 60 years.
const MIN_DISTANCE: u64 = 1 << 32;
/// A transfer that is still open after so many later ones costs another leap.
const MAX_TRANSFERS: usize = 2048;

/// A store's last leap.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leap {
    pub distance: u64,
    /// This copy was never at one of these positions. Any other that leaps lands there, or beyond.
    skipped: Range<u64>,
    /// When it was made.
    pub height: Height,
    /// The store held these before it leapt. The newest come first.
    transfers: Vec<TransactionId>,
    /// Those of the leap before it.
    covered: Vec<TransactionId>,
}

impl Leap {
    pub fn next(
        &self,
        from: StorePosition,
        random: u64,
        height: Height,
        transfers: &[TransactionId],
    ) -> Self {
        let distance = MIN_DISTANCE + random % MIN_DISTANCE;
        // Other commits may come between the reading of `from` and the leap.
        let skipped = from.records + MIN_DISTANCE / 2..from.records + distance;
        let earlier = self.transfers.iter().filter(|it| !transfers.contains(it));
        let transfers = transfers.iter().chain(earlier).copied().take(MAX_TRANSFERS).collect();
        Self { distance, skipped, height, transfers, covered: self.transfers.clone() }
    }

    pub fn covers(&self, transfer: &TransactionId) -> bool {
        self.covered.contains(transfer)
    }

    /// Whether the ledger's `last` position is from after this leap.
    pub fn is_recorded(&self, ours: StorePosition, last: Option<StorePosition>) -> bool {
        let landing = StorePosition { records: self.skipped.end, ..ours };
        last.is_some_and(|last| (landing..=ours).contains(&last))
    }

    /// Whether the ledger's `last` position is another copy's. It must have been read before `ours`.
    pub fn shows_another_copy(&self, ours: StorePosition, last: Option<StorePosition>) -> bool {
        last.filter(|last| last.store == ours.store).is_some_and(|last| {
            ours < last
                || last.generation == ours.generation && self.skipped.contains(&last.records)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(records: u64) -> StorePosition {
        StorePosition { store: 7, generation: 0, records }
    }

    #[test]
    fn a_transfer_is_covered_only_beyond_the_reach_of_another_copys_late_leap() {
        let transfer = [borsh::from_slice(&[1; size_of::<TransactionId>()]).unwrap()];
        let (mut leap, mut ours) = (Leap::default(), at(10));
        let late = at(10 + leap.next(ours, u64::MAX, Height(1), &transfer).distance);
        while !leap.covers(&transfer[0]) {
            leap = leap.next(ours, 0, Height(1), &transfer);
            ours.records += leap.distance;
        }
        assert!(ours > late);
    }

    #[test]
    fn two_copies_that_leap_each_notice_the_other_and_not_themselves() {
        let [near, far] = [(10, 5), (1_000_000, u64::MAX)].map(|(from, random)| {
            let leap = Leap::default().next(at(from), random, Height(1), &[]);
            let ours = at(from + 3 + leap.distance);
            for (last, is_recorded) in [(at(from + 3), false), (ours, true)] {
                assert!(!leap.shows_another_copy(ours, Some(last)));
                assert_eq!(leap.is_recorded(ours, Some(last)), is_recorded);
            }
            (leap, ours)
        });
        assert!(near.0.shows_another_copy(near.1, Some(far.1)));
        assert!(far.0.shows_another_copy(far.1, Some(near.1)));
    }
}
