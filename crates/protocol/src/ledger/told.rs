//! The rule for an account's leaf, which the ledger judges by and an auditor looks by.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Cause;
use crate::{AccountLeaf, Amount};

/// What the ledger has told a hub about one account, and so what its leaf must show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Told {
    pub deposited: Amount,
    /// The sum of its withdrawal requests, as far as that fits.
    requested: Amount,
    /// A hub releases less than was asked only if that uses up the deposit. If it ever did,
    /// `spent + released` is at least this: the deposit then, and each request since.
    floor: Amount,
}

impl Told {
    pub fn request(&mut self, amount: Amount) {
        let raised = |total: Amount| total.checked_add(amount).unwrap_or(Amount::MAX);
        let before = if self.requested == Amount::ZERO { Amount::MAX } else { self.floor };
        self.floor = raised(before).min(self.deposited);
        self.requested = raised(self.requested);
    }

    pub fn fault_in(self, leaf: AccountLeaf) -> Option<Cause> {
        if leaf.deposited != self.deposited {
            return Some(Cause::Misstated);
        }
        match leaf.spent.checked_add(leaf.released).filter(|used| *used <= leaf.deposited) {
            None => Some(Cause::Overdrawn),
            Some(used) => (leaf.released < self.requested && used < self.floor)
                .then_some(Cause::IgnoredWithdrawal),
        }
    }
}
