//! Which actions a search tries in each state. The scenario's limits are applied here.

use super::{ACCOUNTS, Action, Action::*, KEYS, NO_ROOT, PAIRS, PROVIDERS, SEATS, Scenario, World};

impl World {
    /// Lists what anyone may try within the scenario's limits, apart from forging a root.
    /// [`Self::after`] decides which of those attempts the rules accept.
    pub(super) fn possible_actions(&self, scenario: &Scenario, actions: &mut Vec<Action>) {
        if self.ledger.now < scenario.admitted_at + scenario.ticks && self.may_wait(scenario) {
            actions.push(Tick);
        }
        self.possible_transactions(scenario, actions);
        if scenario.payouts {
            self.possible_payouts(scenario, actions);
        }
        if scenario.float_changes > 0 {
            self.possible_float_actions(scenario, actions);
        }
        if scenario.honest_hub_runs {
            self.possible_hub_actions(scenario, actions);
        }
        self.possible_validator_actions(scenario, actions);
        if scenario.replacements > 0 {
            self.possible_replacements(scenario, actions);
        }
        if scenario.hot_key_stolen {
            for instance in [0, 1] {
                let prices = scenario.prices.iter().copied();
                let taken = prices.filter(|price| self.has_room(scenario, 0, instance, *price));
                actions.extend(taken.map(|price| FalseReceipt { instance, price }));
            }
        }
    }

    /// Whether time may pass. A prompt hub first seals, and reads each root within its delay.
    fn may_wait(&self, scenario: &Scenario) -> bool {
        let Some(delay) = scenario.root_delay else { return true };
        let sealed = self.hub.sealed;
        let seal_is_fresh = self.ledger.time_at(self.root(sealed.root).seen) == sealed.at;
        self.hub.is_asking() && seal_is_fresh && self.ledger.now < sealed.at + delay
    }

    fn possible_transactions(&self, scenario: &Scenario, actions: &mut Vec<Action>) {
        for account in ACCOUNTS {
            for &amount in scenario.amounts {
                if self.used.deposits < scenario.deposits {
                    actions.push(Deposit { account, amount });
                }
                if self.used.requests < scenario.requests {
                    actions.push(RequestWithdrawal { account, amount });
                }
            }
            if self.used.purchases < scenario.purchases {
                actions.push(BuyPair { account });
            }
        }
        if self.ledger.chain.len() < scenario.roots {
            for root in self.root_ids() {
                let signers = self.signers(root);
                actions.push(Post { root, signers });
                // The sender may put off a replacement by leaving out the new validator's signature.
                if let Some(pending) = self.ledger.committee.pending {
                    actions.push(Post { root, signers: signers.without(pending.new.into()) });
                }
            }
        }
        actions.extend([FreezeForSilence, FreezeForFraud]);
        // The owner key may be stolen, so whatever an owner can do may happen at any time.
        if scenario.root_delay.is_none() {
            actions.extend([FreezeByOwner, MisdirectValidators]);
        }
        if scenario.closing {
            actions.push(Close);
        }
    }

    fn possible_payouts(&self, scenario: &Scenario, actions: &mut Vec<Action>) {
        for &root in self.ledger.recent_roots() {
            actions.extend(PROVIDERS.map(|provider| Claim { provider, root }));
            actions.extend(ACCOUNTS.map(|account| Withdraw { account, root }));
        }
        actions.extend(ACCOUNTS.map(|account| Refund { account }));
        for (account, provider) in PAIRS {
            let held = self.providers[provider].receipts[account].total;
            // A thief can sign a receipt for any total.
            let forged = 1..=scenario.signed[account][provider] + 1;
            let totals = if scenario.hot_key_stolen { forged } else { held.max(1)..=held };
            actions.extend(totals.clone().map(|total| Present { account, provider, total }));
            if scenario.reservations {
                actions.extend(totals.map(|total| Reserve { account, provider, total }));
                actions.push(Settle { account, provider });
            }
        }
    }

    fn possible_float_actions(&self, scenario: &Scenario, actions: &mut Vec<Action>) {
        if self.used.float_changes < scenario.float_changes {
            actions.push(SetFloat { target: 0 });
            for &amount in scenario.amounts {
                actions.extend([SetFloat { target: amount }, FundFloat { amount }]);
                actions
                    .extend([true, false].map(|by_payee| SetCeiling { ceiling: amount, by_payee }));
            }
        }
        for &root in self.ledger.recent_roots().iter().chain(&[NO_ROOT]) {
            for (account, store) in PAIRS {
                let refund = |&amount| RepayFromFloat { account, store, amount, root };
                actions.extend(scenario.prices.iter().map(refund));
            }
        }
    }

    fn possible_hub_actions(&self, scenario: &Scenario, actions: &mut Vec<Action>) {
        if self.hub.height < self.ledger.height() && !self.hub.is_stopped {
            actions.push(ReadBlock);
        }
        if self.hub.can_seal() && self.roots.len() <= scenario.roots {
            actions.push(Seal);
        }
        for (account, provider) in PAIRS {
            let prices = scenario.prices.iter().copied();
            let taken = prices.filter(|price| self.has_room(scenario, provider, 0, *price));
            actions.extend(taken.map(|price| Pay { account, provider, price }));
            if scenario.lost_receipts {
                actions.push(PayAndLoseReceipt { account, provider });
            }
        }
        let has_landed = self.ledger.chain.contains(&self.hub.sealed.root);
        if !scenario.validators_in_step && self.hub.is_asking() && !has_landed {
            actions.push(Failover);
        }
        if scenario.restore && !self.used.restored_hub {
            actions.push(if self.backup.is_some() { Restore } else { Backup });
        }
    }

    fn possible_validator_actions(&self, scenario: &Scenario, actions: &mut Vec<Action>) {
        actions.extend([PowerCut, ValidatorsLeave]);
        if scenario.validators_in_step {
            actions.extend(self.root_ids().map(|root| AllSign { root }));
            return;
        }
        for key in self.honest_keys() {
            actions.push(CatchUp { key });
            actions.extend(self.root_ids().map(|root| Sign { key, root }));
            if self.may_lose_store(scenario, key) {
                actions.push(Wipe { key });
                let base = self.validators[key].base.unwrap_or(NO_ROOT);
                let earlier = self
                    .ledger
                    .chain
                    .iter()
                    .filter(|id| self.root(**id).epoch <= self.root(base).epoch);
                actions.extend(earlier.map(|&root| Rewind { key, root }));
            }
        }
    }

    fn may_lose_store(&self, scenario: &Scenario, victim: usize) -> bool {
        let is_faulty = |key: &usize| {
            *key == victim
                || self.liars.contains(*key)
                || self.validators[*key].faulty_since.is_some()
        };
        let faulty = self.ledger.committee.serving().iter().filter(is_faulty).count();
        self.used.lost_stores < scenario.lost_stores && faulty <= scenario.faulty_at_once
    }

    fn possible_replacements(&self, scenario: &Scenario, actions: &mut Vec<Action>) {
        actions.extend([AnnounceReplacement, ReplaceWithoutRoot]);
        let committee = &self.ledger.committee;
        let fresh_key = SEATS as u8 + self.used.approvals;
        if self.used.approvals < scenario.replacements {
            // Validators are alike but for lying, so the first and last seats stand for all four.
            for old in [committee.seats[0], committee.seats[SEATS - 1]] {
                let former = committee.former.iter().map(|key| key as u8);
                for new in former.chain([fresh_key, committee.seats[SEATS - 2]]) {
                    actions.push(ApproveReplacement { old, new });
                }
            }
        }
        if scenario.unused_keys_leak {
            let keys = 0..(SEATS + usize::from(scenario.replacements)).min(KEYS);
            actions.extend(keys.filter(|key| self.is_unguarded(*key)).map(|key| StealKey { key }));
        }
    }
}
