//! What must hold in every state.
//!
//! Liveness is checked by playing it out. From each state the honest parties alone run the exit,
//! and the promises are then read off their balances. An honest hub must also be able to land two
//! more roots from each state, with no help from liars.

use super::{
    ACCOUNTS, Event, KeySet, NO_ROOT, PAIRS, PROVIDERS, QUORUM, SEATS, Scenario, World,
    ledger::OTHER_POOLS,
};
use crate::{Promises, Violation, Violation::*, search::require};

impl Promises for Scenario {
    fn check(&self, world: &World) -> Result<(), Violation> {
        require(world.ledger.other_pools == OTHER_POOLS, OtherHubsMoneyPaidOut)?;
        for vote in world.honest_keys().filter_map(|key| world.validators[key].vote) {
            let pairs = world.root(vote).leaves.pair_count();
            require(pairs <= self.pair_limit, ValidatorStoresTooManyPairs)?;
        }
        check_float(world)?;
        let hub_is_honest = !self.hot_key_stolen && !world.used.restored_hub;
        if !hub_is_honest && self.liars >= QUORUM {
            // A lying hub with a lying quorum can take its whole pool, so nothing more is promised.
            return Ok(());
        }
        self.check_withdrawals(world)?;
        if hub_is_honest {
            self.check_honest_hub(world)?;
        }
        self.check_exit(*world, hub_is_honest)?;
        if hub_is_honest && world.ledger.frozen_at.is_none() && self.liars <= SEATS - QUORUM {
            self.check_progress(*world)?;
        }
        Ok(())
    }
}

/// The payee and the float together get exactly what was paid out, and refunds keep their ceiling.
fn check_float(world: &World) -> Result<(), Violation> {
    let float = world.ledger.float;
    let out = float.to_payee + float.held + float.refunded_to(0) + float.refunded_to(1);
    require(out == world.ledger.paid_to(0) + float.funded, FloatMakesOrLosesMoney)?;
    require(!float.was_overdrawn, RefundsPassTheCeiling)
}

impl Scenario {
    fn signed_by(&self, account: usize) -> u8 {
        self.signed[account].iter().sum()
    }

    /// Within `silence` of a request, either a root has released the money or the hub can be frozen.
    /// For a request within `silence` of an announcement, that is a tick before the replacement is due.
    fn check_withdrawals(&self, world: &World) -> Result<(), Violation> {
        let ledger = &world.ledger;
        if ledger.frozen_at.is_some() || world.is_silent(self) {
            return Ok(());
        }
        for (height, event) in (0..).zip(&ledger.feed) {
            let Event::Requested { account, amount } = *event else { continue };
            let account = usize::from(account);
            let unsigned =
                ledger.deposited_at(account, height).saturating_sub(self.signed_by(account));
            let is_met = world.newest().leaves.accounts[account].released >= amount.min(unsigned);
            let asked = ledger.time_at(height);
            let is_overdue = ledger.now >= asked + self.silence;
            require(is_met || !is_overdue, WithdrawalPutOffForEver)?;
            let is_last_chance = ledger.committee.pending.is_some_and(|pending| {
                let announced = pending.due - self.notice();
                asked < announced + self.silence && ledger.now + 1 >= pending.due
            });
            require(is_met || !is_last_chance, PayerCannotLeaveDuringNotice)?;
        }
        Ok(())
    }

    fn check_honest_hub(&self, world: &World) -> Result<(), Violation> {
        for account in ACCOUNTS {
            let on_ledger = world.ledger.accounts[account];
            let receipted: u8 = world.providers.iter().map(|it| it.receipts[account].total).sum();
            require(receipted <= on_ledger.deposited, ReceiptsExceedDeposit)?;
            let allowance = self.allowance + on_ledger.extra_pairs;
            require(world.hub.leaves.pairs_of(account) <= allowance, PairWasNotBought)?;
        }
        let is_prompt = self.root_delay.is_some();
        let is_new = world.ledger.now < self.admitted_at + self.silence;
        require(!((is_prompt || is_new) && world.is_silent(self)), HonestHubCanBeFrozen)?;
        require(!world.has_fraud_proof(self), HonestHubCanBeFrozen)?;
        let has_started = world.hub.landed.root != NO_ROOT;
        require(!(is_prompt && has_started) || world.has_lease(self), HonestHubLosesLease)
    }

    /// The hub, its owner and all liars do nothing more. Everyone else takes their money out.
    fn check_exit(&self, mut world: World, hub_is_honest: bool) -> Result<(), Violation> {
        if world.ledger.frozen_at.is_none() {
            let deadline = world.ledger.now + self.silence;
            while !world.is_silent(self) {
                require(world.ledger.now < deadline, NobodyCanFreeze)?;
                world.tick(self);
            }
            world.ledger.freeze();
        }
        require(world.ledger.pool == 0 || world.proofs_are_served(self), NobodyServesProofs)?;
        while !world.ledger.window_has_closed(self) {
            world.tick(self);
        }
        for pair in PAIRS {
            world.settle(self, pair);
        }
        let frozen = world.newest().leaves;
        for account in ACCOUNTS {
            world.ledger.refund(self, account, &frozen);
        }
        for provider in PROVIDERS {
            world.ledger.claim(self, provider, &frozen);
        }

        let ledger = &world.ledger;
        let due = |account: usize, provider: usize| {
            world.providers[provider].receipts[account].total.max(frozen.pairs[account][provider])
        };
        for provider in 0..self.providers {
            let paid = ledger.paid_to(provider);
            require(ledger.claimed[provider] >= frozen.earned(provider), RootedEarningsUnpaid)?;
            let taken: u8 = world.providers[provider].taken.iter().sum();
            require(taken <= paid + self.cap, ProviderLosesMoreThanCap)?;
            let owed = due(0, provider) + due(1, provider);
            require(!hub_is_honest || paid >= owed, ReceiptUnpaid)?;
            require(!hub_is_honest || paid == owed, PayoutIsNotExact)?;
        }
        for account in ACCOUNTS {
            let record = ledger.accounts[account];
            let lost = record.deposited.saturating_sub(record.withdrawn);
            require(lost <= self.signed_by(account), PayerLosesMoreThanSigned)?;
            require(!hub_is_honest || lost == due(account, 0) + due(account, 1), PayoutIsNotExact)?;
            let most = due(account, 0).max(record.presented[0]).min(lost);
            require(ledger.float.refunded_to(account) <= most, AccountGetsBackMoreThanItPaid)?;
            let proven = ledger.float.proven(self, account, &frozen);
            require(!hub_is_honest || proven == due(account, 0), CreditCannotGoBack)?;
        }
        check_float(&world)?;
        require(ledger.pool == 0, PoolNeverEmpties)
    }

    /// The hub lands its pending root and one more, which pays every total that it accepted.
    fn check_progress(&self, mut world: World) -> Result<(), Violation> {
        let scenario = &Scenario { hub_stays_up: true, ..*self };
        for _ in 0..2 {
            world.read_to_end();
            if world.hub.can_seal() {
                world.seal();
            }
            let id = world.hub.sealed.root;
            let mut signers = KeySet::default();
            for key in world.honest_keys() {
                world.catch_up(scenario, key);
                if world.signers(id).contains(key) || world.sign(scenario, key, id) {
                    signers = signers.with(key);
                }
            }
            require(world.post(scenario, id, signers), HonestRootRefused)?;
        }
        world.read_to_end();
        require(world.has_lease(scenario), HonestHubLosesLease)?;
        let newest = world.newest().leaves;
        for provider in PROVIDERS {
            world.ledger.claim(scenario, provider, &newest);
            let earned = world.hub.leaves.earned(provider);
            require(world.ledger.claimed[provider] == earned, PayoutIsNotExact)?;
        }
        for account in ACCOUNTS {
            world.ledger.withdraw(scenario, account, &newest);
            let released = world.hub.leaves.accounts[account].released;
            require(world.ledger.accounts[account].withdrawn == released, PayoutIsNotExact)?;
        }
        Ok(())
    }
}

impl World {
    fn read_to_end(&mut self) {
        while self.hub.height < self.ledger.height() {
            self.read_block();
        }
    }
}
