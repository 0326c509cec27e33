//! One store's running totals at one hub.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{Amount, Epoch};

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
    /// Room that it may not use. For the holder of a count, that is the members' allowances. For a
    /// member, it is what it has given back.
    pub set_aside: Amount,
    /// The steps up to this epoch may have been [recovered](crate::recovery) as credit. So no work is
    /// served on a new receipt for one of them.
    pub fence: Option<Epoch>,
    /// The same holds for its open attempts up to this epoch. Recovery waits for those, unless their
    /// store is a member that has left.
    pub attempt_fence: Option<Epoch>,
}

impl Takings {
    /// The amount that a [limit](super::Allowance::limit) bounds.
    pub fn used(&self) -> Amount {
        self.total + self.set_aside
    }

    /// Whether some receipt has not been checked against a root yet.
    pub fn is_open(&self) -> bool {
        self.total > self.checked
    }

    pub fn try_add(&mut self, epoch: Epoch, step: Amount, limit: Amount) -> bool {
        let fits = step <= limit.saturating_sub(self.used());
        if fits {
            self.total += step;
            *self.by_epoch.entry(epoch).or_default() += step;
        }
        fits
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

    /// Whether the root of `epoch` may lack some receipt, because it is too old or is short.
    pub fn may_be_beyond(&self, epoch: Epoch) -> bool {
        self.is_open() || self.beyond(epoch) > Amount::ZERO
    }

    /// What was taken in the last epoch or two. A member keeps about this much allowance in hand.
    pub(super) fn recent(&self) -> Amount {
        sum(self.by_epoch.values().copied())
    }

    /// Gives back all of a member's allowance that it has not used.
    pub fn give_back_all(&mut self, limit: Amount) {
        self.set_aside += limit.saturating_sub(self.used());
    }

    /// Gives back the part of a member's allowance that its traffic does not call for.
    pub fn give_back_surplus(&mut self, limit: Amount) {
        let unused = limit.saturating_sub(self.used());
        if unused > self.recent() + self.recent() {
            self.set_aside += unused - self.recent();
        }
    }
}
