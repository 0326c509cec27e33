//! The honest hub.

use super::{Event, Leaves, NO_ROOT, Receipt, Root, RootId, Scenario, World};
use crate::Clause;

/// A root that the hub sealed, and the tick at which it did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Seal {
    pub root: RootId,
    pub at: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Hub {
    pub leaves: Leaves,
    /// For each account, the purchases of pairs that the hub has read.
    pub extra_pairs: [u8; 2],
    /// How many blocks it has read.
    pub height: u8,
    pub sealed: Seal,
    /// The newest of its seals that it has read on the ledger.
    pub landed: Seal,
    /// It stops when it reads a freeze, or a root that it did not make.
    pub is_stopped: bool,
}

impl Hub {
    pub(super) fn can_seal(&self) -> bool {
        !self.is_stopped && self.landed == self.sealed && self.height > 0
    }

    /// Whether it is collecting signatures for its newest seal.
    pub(super) fn is_asking(&self) -> bool {
        !self.is_stopped && self.landed != self.sealed
    }
}

impl World {
    pub(super) fn read_block(&mut self) {
        let hub = &mut self.hub;
        match self.ledger.feed[usize::from(hub.height)] {
            Event::Tick => {}
            Event::Deposited { account, amount } => {
                hub.leaves.accounts[usize::from(account)].deposited += amount;
            }
            Event::Requested { account, amount } => {
                let leaf = &mut hub.leaves.accounts[usize::from(account)];
                leaf.released += amount.min(leaf.available());
            }
            Event::PairBought { account } => hub.extra_pairs[usize::from(account)] += 1,
            Event::Posted(id) if id == hub.sealed.root => hub.landed = hub.sealed,
            Event::Posted(_) | Event::Frozen => hub.is_stopped = true,
        }
        hub.height += 1;
    }

    pub(super) fn seal(&mut self) {
        let root = self.intern(Root {
            epoch: self.open_epoch(),
            previous: self.hub.landed.root,
            seen: self.hub.height,
            leaves: self.hub.leaves,
            signed_by_hot_key: true,
        });
        self.hub.sealed = Seal { root, at: self.ledger.now };
    }

    fn open_epoch(&self) -> u8 {
        self.root(self.hub.sealed.root).epoch + 1
    }

    /// Whether the hub may give receipts (R14).
    pub fn has_lease(&self, scenario: &Scenario) -> bool {
        let is_current = self.ledger.now < self.hub.landed.at + scenario.lease();
        !self.hub.is_stopped
            && self.hub.landed.root != NO_ROOT
            && scenario.rules.passes(Clause::ReceiptsNeedLease, is_current)
    }

    /// The hub decides on a voucher that raises a pair's total by `price`.
    pub(super) fn decide(
        &mut self,
        scenario: &Scenario,
        (account, provider): (usize, usize),
        price: u8,
    ) -> Option<Receipt> {
        let previous = self.hub.leaves.pairs[account][provider];
        let total = previous + price;
        let is_accepted = self.has_lease(scenario)
            && provider < scenario.providers
            && total <= scenario.signed[account][provider]
            && price <= self.hub.leaves.accounts[account].available()
            && (previous > 0 || self.may_add_pair(scenario, account));
        if !is_accepted {
            return None;
        }
        self.hub.leaves.pairs[account][provider] = total;
        self.hub.leaves.accounts[account].spent += price;
        Some(Receipt { total, epoch: self.open_epoch() })
    }

    /// S8.
    fn may_add_pair(&self, scenario: &Scenario, account: usize) -> bool {
        let rules = scenario.rules;
        let leaves = &self.hub.leaves;
        let allowance = scenario.allowance + self.hub.extra_pairs[account];
        rules.passes(Clause::HubEnforcesAllowance, leaves.pairs_of(account) < allowance)
            && rules.passes(Clause::HubLimitsPairs, leaves.pair_count() < scenario.pair_limit)
    }

    /// Whether the hub can give a validator the leaves of the ledger's newest root.
    pub(super) fn hub_can_refill(&self, scenario: &Scenario) -> bool {
        scenario.rules.has(Clause::RefillsFromHub)
            && scenario.hub_stays_up
            && [self.hub.sealed.root, self.hub.landed.root].contains(&self.ledger.newest())
    }
}
