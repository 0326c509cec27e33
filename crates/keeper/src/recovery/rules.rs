//! How much an unanswered payment is owed. This module does no I/O.
//!
//! A pair's total is the sum of its accepted steps. So its total, less all that the provider
//! has taken from it, is exactly what its payer has paid and got nothing for. An
//! unanswered payment is owed that *gap*, up to its price. A replay of a voucher that has bought work
//! finds no gap.
//!
//! What a pair paid another store is in its [baseline](super::baseline). A dishonest hub can sign
//! receipts that nothing pays. So all such payments together also get no more than the *surplus*: what the provider
//! has been paid since the count began, beyond all that was taken. A payment waits while it needs
//! a part of that which is some payer's credit already, or will be.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountId, AccountIndex, Amount, Epoch};

use super::Tally;
use crate::exposure::{Count, Earnings, Takings, sum};

/// A payment that was sent, and whose hub can no longer say whether it was accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Unanswered {
    pub attempt: [u8; 8],
    pub account: AccountId,
    pub total: Amount,
    pub price: Amount,
}

/// What the store remembers of one hub's recoveries.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recoveries {
    /// What each attempt was given, so that asking again gets the same answer.
    pub given: BTreeMap<[u8; 8], (AccountIndex, Amount)>,
}

impl Recoveries {
    pub fn given_to(&self, account: AccountIndex) -> Amount {
        sum(self.given.values().filter(|it| it.0 == account).map(|it| it.1))
    }
}

/// What the ledger and the validators said about a hub, before the store was tallied.
#[derive(Clone, Debug)]
pub struct Facts {
    pub root: Earnings,
    /// The totals of the pairs in question, in that root.
    pub leaves: BTreeMap<AccountIndex, Amount>,
    pub freeze: Option<Frozen>,
}

#[derive(Clone, Copy, Debug)]
pub struct Frozen {
    /// What the provider's presented receipts have been paid.
    pub presented: Amount,
    pub is_window_open: bool,
}

impl Facts {
    /// The total up to which a pair is tallied. At a live hub the pair goes on rising, but every step
    /// up to its leaf was in the store, as a receipt or an open attempt, before the tally.
    pub fn ceiling(&self, account: AccountIndex) -> Amount {
        if self.freeze.is_some() { Amount::MAX } else { self.leaves[&account] }
    }

    /// The last epoch that has steps up to the ceilings.
    pub fn last_epoch(&self) -> Epoch {
        if self.freeze.is_some() { Epoch(u32::MAX) } else { self.root.epoch }
    }
}

/// Decides what it can of one hub's unanswered payments. What is given joins the takings, so that
/// the same earnings cannot also make room.
pub struct Round<'a> {
    pub facts: &'a Facts,
    pub count: &'a Count,
    pub tally: &'a Tally,
    /// The most that the takings may reach under the cap.
    pub limit: Amount,
    /// The most of the surplus that is [open](Tally::open) or [backdated](Tally::backdated).
    pub pending: Amount,
}

impl Round<'_> {
    /// Presented receipts make room as a root does.
    pub fn max_takings(&self) -> Amount {
        self.limit.saturating_add(self.facts.freeze.map_or(Amount::ZERO, |it| it.presented))
    }

    pub fn decide(
        &self,
        payments: &[Unanswered],
        own: &mut Takings,
        Recoveries { given }: &mut Recoveries,
    ) -> Vec<([u8; 8], Amount)> {
        let Some(mut surplus) = self.surplus(own) else { return Vec::new() };
        let mut given_by_pair = BTreeMap::<AccountIndex, Amount>::new();
        for &(account, amount) in given.values() {
            *given_by_pair.entry(account).or_default() += amount;
        }

        // A pair's lower steps go first, since a payment with no price can take every gap below it.
        let mut payments = Vec::from_iter(payments);
        payments.sort_by_key(|payment| payment.total);
        let mut decided = Vec::new();
        for payment in payments {
            if let Some(&(_, amount)) = given.get(&payment.attempt) {
                decided.push((payment.attempt, amount));
                continue;
            }
            let Some((gap, within_reach)) = self.gap(payment) else { continue };
            let given_to_pair = given_by_pair.entry(payment.account.index).or_default();
            let owed = gap.saturating_sub(*given_to_pair).min(within_reach).min(payment.price);
            let room = self.max_takings().saturating_sub(own.total);
            let amount = owed.min(surplus).min(room);
            let is_contested = amount > surplus.saturating_sub(self.pending);
            if is_contested || (amount < owed && self.may_grow(room < surplus)) {
                continue;
            }
            if amount > Amount::ZERO {
                given.insert(payment.attempt, (payment.account.index, amount));
                *given_to_pair += amount;
                surplus -= amount;
                own.total += amount;
            }
            decided.push((payment.attempt, amount));
        }
        decided
    }

    /// What the payment's pair has paid beyond all that was taken from it, or zero if its total
    /// never reached the payment's. Returns `None` if that cannot be known yet.
    ///
    /// With it comes the part of that gap which can hold the payment's step. What lies above both
    /// the payment and every receipt is some later step's. What lies below a receipted step that
    /// began under the payment is some earlier step's, such as one that a lost store took.
    fn gap(&self, payment: &Unanswered) -> Option<(Amount, Amount)> {
        let account = payment.account.index;
        let ceiling = self.facts.ceiling(account);
        if ceiling < payment.total {
            return None;
        }
        let pair = self.tally.pairs.get(&account).filter(|it| it.is_complete(ceiling))?;
        let (all, floor) = (pair.takings, pair.baseline.map_or(Amount::ZERO, |it| it.floor));
        // A receipt above the leaf is presented, and so pays for all the steps below it.
        let paid = self.facts.leaves[&account].max(all.highest);
        let gap = if paid < payment.total { Amount::ZERO } else { paid.saturating_sub(all.taken) };
        let start = all.start.filter(|&start| start < payment.total).unwrap_or_default();
        let within_reach = (payment.total.max(all.highest) - start).saturating_sub(all.taken);
        let above_floor = payment.total.saturating_sub(floor);
        Some((gap.saturating_sub(pair.elsewhere()), within_reach.min(above_floor)))
    }

    fn surplus(&self, own: &Takings) -> Option<Amount> {
        let earned = self.count.earned_for(self.facts.root.earned, own)?;
        let in_root = earned.saturating_sub(self.tally.takings.due(self.facts.root.epoch));
        let Some(freeze) = self.facts.freeze else { return Some(in_root) };
        let paid = earned.saturating_add(freeze.presented);
        Some(in_root.max(paid.saturating_sub(self.tally.takings.total)))
    }

    /// Whether a later round may find more for a payment than this one has.
    fn may_grow(&self, is_at_cap: bool) -> bool {
        let is_root_old = self.tally.checked_epoch > self.facts.root.epoch;
        self.facts.freeze.map_or(is_at_cap || is_root_old, |freeze| freeze.is_window_open)
    }
}

#[cfg(test)]
mod tests;
