//! One store's running totals at one hub.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_orders::Revenue;
use meterline_protocol::{Amount, Epoch, Receipt};

use super::sum;

/// What one store has taken at one hub.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Takings {
    /// All that it has ever taken.
    pub total: Amount,
    /// The part of the total whose receipts have been checked against a root.
    pub checked: Amount,
    /// The part of the total that was taken in each epoch after that root.
    pub by_epoch: BTreeMap<Epoch, Amount>,
    /// The root at which the count began, and the part of the total that was taken afterwards on
    /// repeated receipts of that epoch or earlier. The count's base holds those steps as well.
    pub began: Option<Epoch>,
    pub late: Amount,
    /// The steps up to this epoch may have been [recovered](crate::recovery) as credit. So no work is
    /// served on a new receipt for one of them.
    pub fence: Option<Epoch>,
}

impl Takings {
    /// Whether some receipt has not been checked against a root yet.
    pub fn is_open(&self) -> bool {
        self.total > self.checked
    }

    pub fn try_add(&mut self, epoch: Epoch, step: Amount, limit: Amount) -> bool {
        let fits = step <= limit.saturating_sub(self.total);
        if fits {
            self.add(epoch, step);
        }
        fits
    }

    fn add(&mut self, epoch: Epoch, step: Amount) {
        self.total += step;
        *self.by_epoch.entry(epoch).or_default() += step;
    }

    /// Counts what a command took at this hub. The rules have kept that within the limit.
    pub fn add_revenue<'a>(
        &mut self,
        revenue: &[Revenue],
        receipts: impl Iterator<Item = &'a Receipt>,
    ) {
        let mut late = Amount::ZERO;
        for receipt in receipts {
            let said = &receipt.statement;
            if Some(said.epoch) <= self.began {
                late = late.saturating_add(said.total.saturating_sub(said.previous));
            }
        }
        let before = self.total;
        revenue.iter().for_each(|it| self.add(it.epoch, it.amount));
        self.late += late.min(self.total - before);
    }

    pub fn note_beginning(&mut self, began: Option<Epoch>) {
        if self.began != began {
            (self.began, self.late) = (began, Amount::ZERO);
        }
    }

    /// The part of the total that the root of `epoch` must hold.
    pub fn due(&self, epoch: Epoch) -> Amount {
        let later = self.by_epoch.range(epoch.next()..).map(|(_, &amount)| amount);
        self.total.saturating_sub(sum(later))
    }

    /// The part of the total that is newer than the root of `epoch`.
    pub fn beyond(&self, epoch: Epoch) -> Amount {
        self.total - self.due(epoch)
    }
}
