//! The roots that a thief can make.
//!
//! There are too many to list, so the search tries those that are within one unit of the truth in
//! every figure and that a validator might sign, and two gross lies for a quorum that checks nothing.

use super::{ACCOUNTS, AccountLeaf, QUORUM, Root, RootId, Scenario, World};
use crate::Clause;

/// One account's leaf, and the totals of its pairs.
type Version = (AccountLeaf, [u8; 2]);

impl World {
    /// Whether anyone but the honest hub can make a root that might be signed or might land.
    pub(super) fn can_forge(&self, scenario: &Scenario) -> bool {
        let needs_hot_key =
            scenario.rules.has(Clause::HotKeyAsks) && scenario.rules.has(Clause::LedgerNeedsHotKey);
        (scenario.hot_key_stolen || !needs_hot_key)
            && self.roots.len() <= scenario.roots
            && self.ledger.frozen_at.is_none()
    }

    /// The forged roots with this `seen` that claim to follow the ledger's newest.
    pub(super) fn forgeries(&self, scenario: &Scenario, seen: u8) -> Vec<Root> {
        let unchanged = Root {
            epoch: self.newest().epoch + 1,
            previous: self.ledger.newest(),
            seen,
            leaves: self.newest().leaves,
            signed_by_hot_key: scenario.hot_key_stolen,
        };
        let mut roots = Vec::new();
        if self.liars.len() >= QUORUM {
            let mut inflates_earnings = unchanged;
            inflates_earnings.leaves.pairs[1][0] = 9;
            let mut inflates_release = unchanged;
            inflates_release.leaves.accounts[1].released = 9;
            roots.extend([inflates_earnings, inflates_release]);
        }
        let mut bases = vec![self.ledger.newest()];
        if !scenario.rules.has(Clause::RootContinues) {
            bases.extend(self.honest_keys().filter_map(|key| self.validators[key].base));
        }
        for base in bases {
            let [firsts, seconds] =
                ACCOUNTS.map(|account| self.versions(scenario, base, unchanged, account));
            for first in &firsts {
                for second in &seconds {
                    let mut root = unchanged;
                    root.leaves.accounts = [first.0, second.0];
                    root.leaves.pairs = [first.1, second.1];
                    roots.push(root);
                }
            }
        }
        roots
    }

    /// The versions of one account that a validator which holds `base` would accept in this root.
    fn versions(
        &self,
        scenario: &Scenario,
        base: RootId,
        mut root: Root,
        account: usize,
    ) -> Vec<Version> {
        let near = |truth: u8| truth.saturating_sub(1)..=truth + 1;
        let [signed_first, signed_second] = scenario.signed[account];
        let true_deposit = self.ledger.deposited_at(account, root.seen);
        let mut versions = Vec::new();
        for first in 0..=signed_first + 1 {
            for second in 0..=signed_second + 1 {
                root.leaves.pairs[account] = [first, second];
                for deposited in near(true_deposit) {
                    for spent in near(first + second) {
                        for released in 0..=deposited {
                            let leaf = AccountLeaf { deposited, spent, released };
                            root.leaves.accounts[account] = leaf;
                            if self.account_is_true(scenario, base, &root, account) {
                                versions.push((leaf, [first, second]));
                            }
                        }
                    }
                }
            }
        }
        versions
    }
}
