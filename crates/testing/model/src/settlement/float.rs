//! Provider 0's float, from which its payers' credit goes back (S9).
//!
//! Its hot key may be stolen at any time, so every refund that the rules allow is tried, under
//! either of two stores. Fees are left out.

use super::{Leaves, Scenario, World};
use crate::Clause;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Float {
    pub held: u8,
    pub target: u8,
    pub ceiling: u8,
    /// What refunds have taken in the day that ends before tick `tomorrow`.
    pub today: u8,
    pub tomorrow: u8,
    /// What the payee has had, and what others have put in.
    pub to_payee: u8,
    pub funded: u8,
    /// What has gone back, by account and store.
    pub refunded: [[u8; 2]; 2],
    /// What each account has paid, if a presented receipt paid some of it.
    pub secured: [u8; 2],
    /// The ceiling that the payee last set. No rule reads it.
    pub allowed: u8,
    /// Whether a refund has ever taken a day beyond that.
    pub was_overdrawn: bool,
}

impl Float {
    pub(super) fn new(ceiling: u8) -> Self {
        Self { ceiling, allowed: ceiling, ..Self::default() }
    }

    pub fn refunded_to(&self, account: usize) -> u8 {
        self.refunded[account].iter().sum()
    }

    /// Takes its share of a payout.
    pub(super) fn fill(&mut self, scenario: &Scenario, paid: u8) {
        let kept = paid.min(self.target.saturating_sub(self.held));
        self.held += kept;
        self.to_payee +=
            if scenario.rules.has(Clause::PayeeGetsTheRest) { paid - kept } else { paid };
    }

    pub(super) fn set_target(&mut self, target: u8) {
        let released = self.held.saturating_sub(target);
        (self.target, self.held) = (target, self.held - released);
        self.to_payee += released;
    }

    pub(super) fn fund(&mut self, amount: u8) {
        self.held += amount;
        self.funded += amount;
    }

    pub(super) fn set_ceiling(&mut self, scenario: &Scenario, ceiling: u8, by_payee: bool) -> bool {
        if by_payee {
            self.allowed = ceiling;
        }
        self.ceiling = ceiling;
        scenario.rules.passes(Clause::OnlyPayeeSetsCeiling, by_payee)
    }

    /// What the ledger takes an account to have paid, if it is shown its leaf in `root`.
    pub(super) fn proven(&self, scenario: &Scenario, account: usize, root: &Leaves) -> u8 {
        let counts = scenario.rules.has(Clause::PresentedReceiptsCount);
        root.pairs[account][0].max(if counts { self.secured[account] } else { 0 })
    }
}

impl World {
    /// The hot key orders a refund. Returns whether it is paid.
    pub(super) fn repay(
        &mut self,
        scenario: &Scenario,
        (account, store): (usize, usize),
        amount: u8,
        root: &Leaves,
    ) -> bool {
        let (rules, now, float) = (scenario.rules, self.ledger.now, &mut self.ledger.float);
        if now >= float.tomorrow {
            (float.today, float.tomorrow) = (0, now.saturating_add(scenario.day));
        }
        let refunded = match rules.has(Clause::RefundsCountOverStores) {
            true => float.refunded_to(account),
            false => float.refunded[account][store],
        };
        let has_paid = refunded + amount <= float.proven(scenario, account, root);
        let is_allowed = amount <= float.held
            && rules.passes(Clause::RefundNeedsPayment, has_paid)
            && rules.passes(Clause::RefundsHaveCeiling, float.today + amount <= float.ceiling);
        if is_allowed {
            float.held -= amount;
            float.today += amount;
            float.refunded[account][store] += amount;
            float.was_overdrawn |= float.today > float.allowed;
        }
        is_allowed
    }
}
