//! Everything that can happen, and what it does.

use super::{Event, KeySet, Root, RootId, Scenario, World};
use crate::Clause;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Tick,

    // Transactions.
    Deposit {
        account: usize,
        amount: u8,
    },
    RequestWithdrawal {
        account: usize,
        amount: u8,
    },
    BuyPair {
        account: usize,
    },
    Post {
        root: RootId,
        signers: KeySet,
    },
    Claim {
        provider: usize,
        root: RootId,
    },
    Withdraw {
        account: usize,
        root: RootId,
    },
    Close,
    FreezeByOwner,
    FreezeForSilence,
    FreezeForFraud,
    Present {
        account: usize,
        provider: usize,
        total: u8,
    },
    Reserve {
        account: usize,
        provider: usize,
        total: u8,
    },
    Settle {
        account: usize,
        provider: usize,
    },
    Refund {
        account: usize,
    },
    AnnounceReplacement,
    SetFloat {
        target: u8,
    },
    FundFloat {
        amount: u8,
    },
    SetCeiling {
        ceiling: u8,
        by_payee: bool,
    },
    RepayFromFloat {
        account: usize,
        store: usize,
        amount: u8,
        root: RootId,
    },

    // The honest hub.
    ReadBlock,
    Seal,
    Pay {
        account: usize,
        provider: usize,
        price: u8,
    },
    /// The hub accepts a voucher for one more unit, but the provider never gets the receipt.
    PayAndLoseReceipt {
        account: usize,
        provider: usize,
    },
    /// A new leader has none of the signatures that the old one collected.
    Failover,
    Backup,
    Restore,

    // Honest validators and their operators.
    Sign {
        key: usize,
        root: RootId,
    },
    /// Every honest validator is asked at once. It replaces `Sign` where validators are in step.
    AllSign {
        root: RootId,
    },
    CatchUp {
        key: usize,
    },
    Wipe {
        key: usize,
    },
    Rewind {
        key: usize,
        root: RootId,
    },
    PowerCut,
    ApproveReplacement {
        old: u8,
        new: u8,
    },

    // Thieves.
    Forge(Root),
    /// Provider 0 is given a receipt that no root will honour and that cannot be presented.
    FalseReceipt {
        instance: usize,
        price: u8,
    },
    /// A liar gets hold of a validator's key that is not in use.
    StealKey {
        key: usize,
    },

    // These can happen only if the clause that forbids each has been removed.
    ReplaceWithoutRoot,
    MisdirectValidators,
    ValidatorsLeave,
}

use Action::*;

impl World {
    /// The world after an action, or `None` if the rules refuse it.
    pub(super) fn after(&self, scenario: &Scenario, action: Action) -> Option<Self> {
        if !self.is_permitted(scenario, action) {
            return None;
        }
        let mut next = *self;
        if !next.perform(scenario, action) {
            return None;
        }
        if scenario.validators_in_step {
            for key in next.honest_keys() {
                next.catch_up(scenario, key);
            }
        }
        Some(next)
    }

    /// The conditions that depend on the stage of the hub's life, or on one clause alone.
    fn is_permitted(&self, scenario: &Scenario, action: Action) -> bool {
        let rules = scenario.rules;
        let ledger = &self.ledger;
        let is_live = ledger.frozen_at.is_none();
        match action {
            Deposit { .. } => is_live && !ledger.is_closed,
            RequestWithdrawal { account, .. } | BuyPair { account } => {
                is_live && ledger.accounts[account].deposited > 0
            }
            Withdraw { .. } => rules.passes(Clause::NoWithdrawalWhenFrozen, is_live),
            Close | FreezeByOwner => is_live,
            FreezeForSilence => is_live && self.is_silent(scenario),
            FreezeForFraud => is_live && self.has_fraud_proof(scenario),
            Refund { account } => {
                let is_free = ledger.accounts[account].reserved == [0, 0];
                !is_live
                    && rules.passes(Clause::RefundsWait, ledger.window_has_closed(scenario))
                    && rules.passes(Clause::ReservationsHoldRefunds, is_free)
            }
            PowerCut => !rules.has(Clause::SyncsFirst),
            ReplaceWithoutRoot => is_live && !rules.has(Clause::ReplacementNeedsRoot),
            MisdirectValidators => !rules.has(Clause::ValidatorSetsOwnAddress),
            ValidatorsLeave => {
                !rules.has(Clause::ValidatorsStay) && ledger.window_has_closed(scenario)
            }
            _ => true,
        }
    }

    /// Performs an action, and returns whether the party that it addresses accepted it.
    #[expect(clippy::too_many_lines, reason = "it has one short arm for each action")]
    fn perform(&mut self, scenario: &Scenario, action: Action) -> bool {
        match action {
            Tick => self.tick(scenario),
            Deposit { account, amount } => {
                self.used.deposits += 1;
                self.ledger.deposit(account, amount);
            }
            RequestWithdrawal { account, amount } => {
                self.used.requests += 1;
                self.ledger.feed.push(Event::Requested { account: account as u8, amount });
            }
            BuyPair { account } => {
                self.used.purchases += 1;
                self.ledger.buy_pair(scenario, account);
            }
            Post { root, signers } => return self.post(scenario, root, signers),
            Claim { provider, root } => {
                let leaves = self.root(root).leaves;
                self.ledger.claim(scenario, provider, &leaves);
            }
            Withdraw { account, root } => {
                let leaves = self.root(root).leaves;
                self.ledger.withdraw(scenario, account, &leaves);
            }
            Close => self.ledger.is_closed = true,
            FreezeByOwner | FreezeForSilence | FreezeForFraud => self.ledger.freeze(),
            Present { account, provider, total } => {
                return self.present(scenario, (account, provider), total);
            }
            Reserve { account, provider, total } => {
                return self.reserve(scenario, (account, provider), total);
            }
            Settle { account, provider } => return self.settle(scenario, (account, provider)),
            Refund { account } => {
                let frozen = self.newest().leaves;
                self.ledger.refund(scenario, account, &frozen);
            }
            AnnounceReplacement => return self.announce(scenario),
            SetFloat { target } => {
                self.used.float_changes += 1;
                self.ledger.float.set_target(target);
            }
            FundFloat { amount } => {
                self.used.float_changes += 1;
                self.ledger.float.fund(amount);
            }
            SetCeiling { ceiling, by_payee } => {
                self.used.float_changes += 1;
                return self.ledger.float.set_ceiling(scenario, ceiling, by_payee);
            }
            RepayFromFloat { account, store, amount, root } => {
                let leaves = self.root(root).leaves;
                return self.repay(scenario, (account, store), amount, &leaves);
            }
            ReadBlock => self.read_block(),
            Seal => self.seal(),
            Pay { account, provider, price } => {
                let Some(receipt) = self.decide(scenario, (account, provider), price) else {
                    return false;
                };
                let provider = &mut self.providers[provider];
                provider.taken[0] += price;
                // A restored hub can give a lower total than the provider already holds.
                if receipt.total > provider.receipts[account].total {
                    provider.receipts[account] = receipt;
                }
            }
            PayAndLoseReceipt { account, provider } => {
                return self.decide(scenario, (account, provider), 1).is_some();
            }
            Failover => {
                for validator in &mut self.validators {
                    validator.signatures &= !(1 << self.hub.sealed.root);
                }
            }
            Backup => self.backup = Some(self.hub),
            Restore => {
                self.hub = self.backup.take().expect("a restore follows a backup");
                self.used.restored_hub = true;
            }
            Sign { key, root } => return self.sign(scenario, key, root),
            AllSign { root } => {
                for key in self.honest_keys() {
                    self.sign(scenario, key, root);
                }
            }
            CatchUp { key } => self.catch_up(scenario, key),
            Wipe { key } => {
                self.used.lost_stores += 1;
                self.lose_store(key, None);
            }
            Rewind { key, root } => {
                self.used.lost_stores += 1;
                self.lose_store(key, Some(root));
            }
            PowerCut => self.validators.iter_mut().for_each(|validator| validator.lose_power()),
            ApproveReplacement { old, new } => {
                self.used.approvals += 1;
                return self.approve(scenario, old, new);
            }
            Forge(root) => {
                self.intern(root);
            }
            FalseReceipt { instance, price } => self.providers[0].taken[instance] += price,
            StealKey { key } => self.liars = self.liars.with(key),
            ReplaceWithoutRoot => match self.ledger.committee.replaced(self.ledger.now) {
                Some(committee) => self.install(committee),
                None => return false,
            },
            MisdirectValidators => self.ledger.committee.can_be_found = false,
            ValidatorsLeave => self.validators.iter_mut().for_each(|validator| validator.erase()),
        }
        true
    }
}
