//! A provider's float: earnings that wait on the ledger, because they are its payers' credit.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Amount, Height};

/// What may go back from a float in a day, until its payee says otherwise: $100.
pub const DEFAULT_CEILING: Amount = Amount(100_000_000);
/// The blocks of a day. One begins with the first refund after the last has ended.
pub const REFUND_DAY: u64 = 43_200;

/// Its money can go only to the payee, or back to an account that has paid as much.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Float {
    /// It is `kept + funded - released - refunded`, until one of those four saturates.
    pub held: Amount,
    /// Payouts fill the float up to this.
    pub target: Amount,
    /// The most that refunds, with their fees, may take in a day.
    pub ceiling: Amount,
    /// What they have taken in the day that ends with the block before `tomorrow`.
    pub today: Amount,
    pub tomorrow: Height,
    /// All that payouts ever left here.
    pub kept: Amount,
    /// All that `FundFloat` ever brought.
    pub funded: Amount,
    /// All that `SetFloat` ever passed on to the payee.
    pub released: Amount,
    /// All that refunds ever took, with their fees.
    pub refunded: Amount,
    /// Whether a count of refunds rises only by what is paid, and not on the hot key's word.
    pub has_locked_counts: bool,
}

impl Default for Float {
    fn default() -> Self {
        Self {
            held: Amount::ZERO,
            target: Amount::ZERO,
            ceiling: DEFAULT_CEILING,
            today: Amount::ZERO,
            tomorrow: Height(0),
            kept: Amount::ZERO,
            funded: Amount::ZERO,
            released: Amount::ZERO,
            refunded: Amount::ZERO,
            has_locked_counts: false,
        }
    }
}

impl Float {
    /// What the ceiling leaves for refunds in block `now`.
    pub fn room(&self, now: Height) -> Amount {
        if now < self.tomorrow { self.ceiling.saturating_sub(self.today) } else { self.ceiling }
    }
}
