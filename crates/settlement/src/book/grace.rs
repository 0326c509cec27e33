//! No window closes on a dispute that the ledger itself had no room for (R15).
//!
//! Otherwise a flood could make a lie final, or outlast a receipt.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{Height, ledger::GRACE};

/// The windows of a hub that were open in block `from` stay open up to block `to`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Grace {
    from: Height,
    to: Height,
}

impl Grace {
    /// A dispute was turned away before block `now`. A window that has closed stays closed.
    pub fn grant(&mut self, now: Height) {
        if self.to < now {
            self.from = now;
        }
        self.to = Height(now.0 + GRACE);
    }

    /// How many windows' worth of roots may be open to demands in block `now`.
    pub fn stretch(&self, now: Height, finality: u32) -> u64 {
        if self.to < now { 1 } else { 1 + (now.0 - self.from.0).div_ceil(finality.into()) }
    }

    /// The last block of a window that would have ended with block `end`.
    pub fn extend(&self, end: Height) -> Height {
        if end < self.from { end } else { end.max(self.to) }
    }
}
