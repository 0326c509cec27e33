//! What a new count cannot know of the sales in the one before it. This module does no I/O.
//!
//! A forgotten store may sell on, but not for long, since its name must be confirmed within [`TERM`].
//! So the doubt about those sales ends at each hub with the first root that was sealed well after that.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    Height,
    ledger::{BLOCK_INTERVAL, HubInfo},
};

/// For how long a store sells after it last saw its name on the ledger. By default a hub serves no
/// longer than this without the ledger.
pub const TERM: Duration = Duration::from_secs(3600);

/// A term for the old store, one for payments that are under way, and one to spare.
const DOUBT_BLOCKS: u64 = 3 * TERM.as_secs() / BLOCK_INTERVAL.as_secs();

/// The last block that a hub's newest root has seen, or else the one that admitted the hub. Every
/// receipt that the root lacks was given later.
pub fn seen(hub: &HubInfo) -> Height {
    hub.newest.map_or(Height(0), |newest| newest.root.seen).max(hub.admitted)
}

/// The other store that the ledger named last before this one.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Predecessor {
    pub store: u64,
    /// A block by which it had been forgotten.
    pub ended: Height,
}

impl Predecessor {
    /// Whether it may have receipts beyond a root that has `seen` that block.
    pub fn may_be_beyond(&self, seen: Height) -> bool {
        seen.0 <= self.ended.0.saturating_add(DOUBT_BLOCKS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_doubt_ends_with_a_late_enough_root() {
        let (ended, last) = (Height(100), Height(100 + DOUBT_BLOCKS));
        let late = Height(last.0 + 1);
        let predecessor = Predecessor { store: 7, ended };
        assert!(predecessor.may_be_beyond(last) && !predecessor.may_be_beyond(late));
    }
}
