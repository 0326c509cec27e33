//! An honest validator (S2).

use super::{
    ACCOUNTS, AccountLeaf, Event, NO_ROOT, PAIRS, PROVIDERS, Root, RootId, Scenario, World,
};
use crate::Clause;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Validator {
    /// It holds the leaves of this root, which it takes for the ledger's newest.
    pub base: Option<RootId>,
    /// The root after that, if it has signed one.
    pub vote: Option<RootId>,
    /// Whether its vote would survive a power cut.
    is_unsynced: bool,
    /// One bit for each root that bears its signature. Losing its store does not undo these.
    pub(super) signatures: u16,
    /// It counts as faulty, because it lost its store when the ledger had this many roots.
    pub(super) faulty_since: Option<u8>,
}

impl Validator {
    pub(super) fn holding(base: RootId) -> Self {
        Self { base: Some(base), ..Self::default() }
    }

    fn holds(&self, scenario: &Scenario, id: RootId) -> bool {
        self.base == Some(id)
            || self.vote == Some(id) && scenario.rules.has(Clause::KeepsSignedRoot)
    }

    pub(super) fn erase(&mut self) {
        *self = Self { signatures: self.signatures, ..Self::default() };
    }

    pub(super) fn lose_power(&mut self) {
        if self.is_unsynced {
            self.vote = None;
            self.is_unsynced = false;
        }
    }
}

/// What an account's `released` would be after these events, if `spent` did not change.
fn replay(wanted: usize, mut leaf: AccountLeaf, events: &[Event]) -> u8 {
    for event in events {
        match *event {
            Event::Deposited { account, amount } if usize::from(account) == wanted => {
                leaf.deposited += amount;
            }
            Event::Requested { account, amount } if usize::from(account) == wanted => {
                leaf.released += amount.min(leaf.available());
            }
            _ => {}
        }
    }
    leaf.released
}

impl World {
    /// A validator is asked to sign a root. Returns whether it does.
    pub(super) fn sign(&mut self, scenario: &Scenario, key: usize, id: RootId) -> bool {
        let rules = scenario.rules;
        let validator = self.validators[key];
        let root = self.root(id);
        if !rules.passes(Clause::HotKeyAsks, root.signed_by_hot_key) {
            return false;
        }
        let signs = if validator.vote == Some(id) {
            rules.has(Clause::SignsAgain)
        } else {
            let Some(base) = validator.base else { return false };
            rules.passes(Clause::OneRootPerEpoch, validator.vote.is_none())
                && rules.passes(Clause::RootContinues, root.previous == base)
                && self.root_is_true(scenario, base, root)
                && (rules.has(Clause::VoucherIsAtLeast) || self.vouchers_are_exact(base, id))
        };
        if signs {
            self.validators[key] = Validator {
                base: validator.base.filter(|_| rules.has(Clause::KeepsNewestRoot)),
                vote: Some(id),
                is_unsynced: !rules.has(Clause::SyncsFirst),
                signatures: validator.signatures | 1 << id,
                ..validator
            };
        }
        signs
    }

    /// The checks of a root by a validator that holds the leaves of `base`.
    fn root_is_true(&self, scenario: &Scenario, base: RootId, root: &Root) -> bool {
        let rules = scenario.rules;
        let is_within_limit = root.leaves.pair_count() <= scenario.pair_limit;
        root.seen >= self.root(base).seen
            && rules.passes(Clause::SeenWasRead, root.seen <= self.ledger.height())
            && rules.passes(Clause::ValidatorLimitsPairs, is_within_limit)
            && ACCOUNTS.iter().all(|account| self.account_is_true(scenario, base, root, *account))
    }

    /// Those of the checks that concern one account and its pairs.
    pub(super) fn account_is_true(
        &self,
        scenario: &Scenario,
        base: RootId,
        root: &Root,
        account: usize,
    ) -> bool {
        let rules = scenario.rules;
        let old_leaves = &self.root(base).leaves;
        let totals = root.leaves.pairs[account];
        let pair_is_true = |provider: usize| {
            let old_total = old_leaves.pairs[account][provider];
            let total = totals[provider];
            let is_covered = total <= old_total.max(scenario.signed[account][provider]);
            rules.passes(Clause::PairHasVoucher, is_covered)
                && rules.passes(Clause::NoLeafFalls, total >= old_total)
                && rules.passes(Clause::ProviderExists, total == 0 || provider < scenario.providers)
        };
        if !PROVIDERS.into_iter().all(pair_is_true) {
            return false;
        }

        let old = old_leaves.accounts[account];
        let new = root.leaves.accounts[account];
        let deposited = self.ledger.deposited_at(account, root.seen);
        if deposited == 0 {
            // An account that was opened after `seen` has no leaf, but its vouchers can be checked.
            let signer_is_known = self.ledger.accounts[account].deposited > 0;
            let may_have_pairs = signer_is_known && !rules.has(Clause::AccountExists);
            return new == AccountLeaf::default() && (totals == [0, 0] || may_have_pairs);
        }

        let start = if rules.has(Clause::ReplayStartsAtSeen) {
            self.root(base).seen
        } else {
            self.ledger.landing_height(base)
        };
        let events = self.ledger.events(start, root.seen);
        let before = AccountLeaf { deposited: self.ledger.deposited_at(account, start), ..old };
        let least_released = replay(account, AccountLeaf { spent: new.spent, ..before }, events);
        let most_released = replay(account, before, events);
        let nothing_fell = new.deposited >= old.deposited
            && new.spent >= old.spent
            && new.released >= old.released;
        rules.passes(Clause::NoLeafFalls, nothing_fell)
            && rules.passes(Clause::DepositedMatches, new.deposited == deposited)
            && rules.passes(Clause::SpentIsSum, new.spent == totals[0] + totals[1])
            && rules.passes(Clause::NoOverdraft, new.spent + new.released <= new.deposited)
            && rules.passes(Clause::RequestsAreReleased, new.released >= least_released)
            && new.released <= most_released
    }

    /// Whether the hub still has a voucher for exactly each changed total. It keeps only the newest.
    fn vouchers_are_exact(&self, base: RootId, id: RootId) -> bool {
        PAIRS.into_iter().all(|(account, provider)| {
            let total = self.root(id).leaves.pairs[account][provider];
            total == self.root(base).leaves.pairs[account][provider]
                || total == self.hub.leaves.pairs[account][provider]
        })
    }

    /// Whether anyone can get the leaves of the ledger's newest root, for a proof or a refill (S4).
    pub(super) fn proofs_are_served(&self, scenario: &Scenario) -> bool {
        let newest = self.ledger.newest();
        let is_held = self.honest_keys().any(|key| self.validators[key].holds(scenario, newest));
        newest == NO_ROOT
            || self.ledger.committee.can_be_found && (is_held || self.hub_can_refill(scenario))
    }

    /// A validator reads the ledger to its end, refills if it must, and deletes older leaves.
    pub(super) fn catch_up(&mut self, scenario: &Scenario, key: usize) {
        let rules = scenario.rules;
        let newest = self.ledger.newest();
        let is_asked =
            self.ledger.frozen_at.is_none() && (scenario.hot_key_stolen || self.hub.is_asking());
        let must_refill = rules.has(Clause::RefillsUnasked) || is_asked;
        let refills = must_refill && self.proofs_are_served(scenario);
        let mut validator = self.validators[key];
        if validator.base != Some(newest) && (validator.holds(scenario, newest) || refills) {
            validator.base = Some(newest);
            validator.vote = validator.vote.filter(|vote| self.root(*vote).previous == newest);
        }
        // What it signed before it lost its store can still land, until another root or the freeze.
        let old_signatures_are_void = self.ledger.frozen_at.is_some()
            || validator.faulty_since.is_some_and(|roots| roots < self.ledger.chain.len() as u8);
        let has_recovered = (validator.holds(scenario, newest) || !must_refill)
            && rules.passes(Clause::FaultLastsAnEpoch, old_signatures_are_void);
        if has_recovered {
            validator.faulty_since = None;
        }
        self.validators[key] = validator;
    }

    /// A validator's store is wiped, or rewound to a time when it held only `base`.
    pub(super) fn lose_store(&mut self, key: usize, base: Option<RootId>) {
        let validator = &mut self.validators[key];
        validator.erase();
        validator.base = base;
        validator.faulty_since = Some(self.ledger.chain.len() as u8);
    }
}
