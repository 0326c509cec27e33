//! What a new count cannot know of the sales in the one before it. This module does no I/O.
//!
//! A forgotten store may sell on, and so may a member of a count that has ended. Neither does so
//! for long, since a name and an allowance must both be confirmed within [`TERM`]. So the doubt
//! about those sales ends at each hub with the first root that was sealed well after that.

use std::{collections::BTreeMap, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    Amount, Height,
    ledger::{BLOCK_INTERVAL, HubInfo},
};

use crate::exposure::sum;

/// For how long a holder sells after it last saw its name on the ledger, and a member after it was
/// last granted its allowance. By default a hub serves no longer than this without the ledger.
pub const TERM: Duration = Duration::from_secs(3600);

/// A term for the old holder, one for its members, and one for payments that are under way.
const DOUBT_BLOCKS: u64 = 3 * TERM.as_secs() / BLOCK_INTERVAL.as_secs();

/// The last block that a hub's newest root has seen, or else the one that admitted the hub. Every
/// receipt that the root lacks was given later.
pub fn seen(hub: &HubInfo) -> Height {
    hub.newest.map_or(Height(0), |newest| newest.root.seen).max(hub.admitted)
}

/// Whether a root that has `seen` that block may lack sales of a count that was over by `ended`.
fn may_lack_sales(seen: Height, ended: Height) -> bool {
    seen.0 <= ended.0.saturating_add(DOUBT_BLOCKS)
}

/// The other store that the ledger named last before this one.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Predecessor {
    pub store: u64,
    /// A block by which it had been forgotten.
    pub ended: Height,
}

impl Predecessor {
    /// Whether lost answers still wait for it to join the count, at block `now`.
    pub fn is_awaited(&self, now: Height) -> bool {
        now.0 <= self.ended.0.saturating_add(TERM.as_secs() / BLOCK_INTERVAL.as_secs())
    }

    /// Whether it may have receipts beyond a root that has `seen` that block.
    pub fn may_be_beyond(&self, seen: Height) -> bool {
        may_lack_sales(seen, self.ended)
    }
}

/// The allowances that members had in hand at one hub when earlier counts in this store ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Released {
    /// By member, and by the copy of its store, since a backup cannot report what another copy took.
    by_copy: BTreeMap<(u64, u64), Amount>,
    /// What copies had in hand that were replaced, and so will never report.
    forfeited: Amount,
    /// A block by which the last of those counts was over.
    ended: Height,
}

impl Released {
    /// What passes to a count that begins at block `now`, if the hub's newest root has `seen` that one.
    pub fn carried_over(&self, seen: Height, now: Height) -> Self {
        let kept = if may_lack_sales(seen, self.ended) { self.clone() } else { Self::default() };
        Self { ended: now.max(self.ended), ..kept }
    }

    pub fn add(&mut self, instance: u64, restored: u64, in_hand: Amount, forfeited: Amount) {
        if in_hand > Amount::ZERO {
            *self.by_copy.entry((instance, restored)).or_default() += in_hand;
        }
        self.forfeited = self.forfeited.saturating_add(forfeited);
    }

    /// A report shows all that its copy has taken, and the answer replaces its old allowance.
    pub fn note_report(&mut self, instance: u64, restored: u64) {
        self.by_copy.remove(&(instance, restored));
    }

    /// The most that may have been sold unreported, beyond a root that has `seen` that block.
    pub fn beyond(&self, seen: Height) -> Amount {
        match may_lack_sales(seen, self.ended) {
            true => sum(self.by_copy.values().copied().chain([self.forfeited])),
            false => Amount::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_doubt_ends_with_the_report_of_the_same_copy_or_with_a_late_enough_root() {
        let (ended, last) = (Height(100), Height(100 + DOUBT_BLOCKS));
        let late = Height(last.0 + 1);
        let predecessor = Predecessor { store: 7, ended };
        assert!(predecessor.may_be_beyond(last) && !predecessor.may_be_beyond(late));

        let mut released = Released::default().carried_over(Height(0), ended);
        released.add(1, 0, Amount(30), Amount(5));
        released.note_report(1, 9);
        assert_eq!([released.beyond(last), released.beyond(late)], [Amount(35), Amount::ZERO]);
        assert_eq!(released.carried_over(last, late).beyond(late), Amount(35));
        assert_eq!(released.carried_over(late, late).beyond(late), Amount::ZERO);
        released.note_report(1, 0);
        assert_eq!(released.beyond(last), Amount(5));
    }
}
