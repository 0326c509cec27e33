//! How a frozen hub pays the receipts that its last root left out (R12).

use super::{Scenario, World};
use crate::Clause;

/// An account and a provider.
type Pair = (usize, usize);

impl World {
    /// A provider shows a receipt with its proofs, and is paid.
    pub(super) fn present(&mut self, scenario: &Scenario, pair: Pair, total: u8) -> bool {
        self.may_show(scenario, pair, total) && self.charge(scenario, pair, total)
    }

    /// A provider shows a receipt without proofs. One that needs none is paid at once.
    pub(super) fn reserve(&mut self, scenario: &Scenario, pair: Pair, total: u8) -> bool {
        let (account, provider) = pair;
        if self.ledger.deposited_at(account, self.newest().seen) == 0 {
            return self.present(scenario, pair, total);
        }
        let is_accepted = self.may_show(scenario, pair, total)
            && total > self.ledger.accounts[account].presented[provider];
        if is_accepted {
            let reserved = &mut self.ledger.accounts[account].reserved[provider];
            *reserved = total.max(*reserved);
        }
        is_accepted
    }

    /// Anyone has a reserved receipt paid, at any time.
    pub(super) fn settle(&mut self, scenario: &Scenario, pair: Pair) -> bool {
        self.charge(scenario, pair, self.ledger.accounts[pair.0].reserved[pair.1])
    }

    fn may_show(&self, scenario: &Scenario, (account, provider): Pair, total: u8) -> bool {
        let is_signed = total <= scenario.signed[account][provider];
        self.ledger.frozen_at.is_some()
            && !self.ledger.window_has_closed(scenario)
            && provider < scenario.providers
            && self.ledger.accounts[account].deposited > 0
            && scenario.rules.passes(Clause::PresentNeedsVoucher, is_signed)
    }

    /// Pays what is due on a receipt, and ends a reservation that is then covered. Returns whether
    /// it did either.
    fn charge(&mut self, scenario: &Scenario, (account, provider): Pair, total: u8) -> bool {
        let frozen = self.newest().leaves;
        let ledger = &mut self.ledger;
        let record = &mut ledger.accounts[account];
        let covered = record.presented[provider].max(frozen.pairs[account][provider]);
        let ends_reservation = (1..=total.max(covered)).contains(&record.reserved[provider]);
        if ends_reservation {
            record.reserved[provider] = 0;
        }
        if total <= covered {
            return ends_reservation;
        }
        let mut due = total - covered;
        if scenario.rules.has(Clause::PresentUsesOwnAccount) {
            due = due.min(ledger.remainder(account, &frozen));
        }
        let paid = ledger.pay(scenario, due);
        ledger.accounts[account].presented[provider] = total;
        ledger.accounts[account].charged += paid;
        ledger.recovered[provider] += paid;
        if provider == 0 {
            ledger.float.fill(scenario, paid);
            let secured = &mut ledger.float.secured[account];
            *secured = frozen.pairs[account][0].max(*secured) + paid;
        }
        true
    }
}
