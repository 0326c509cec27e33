//! The ledger's rules for one hub.

use tinyvec::ArrayVec;

use super::{ACCOUNTS, Committee, Float, KeySet, Leaves, NO_ROOT, PAIRS, RootId, Scenario, World};
use crate::Clause;

/// What all other hubs' pools hold.
pub(super) const OTHER_POOLS: u8 = 5;

/// What a block holds. Only the events that a hub or a validator acts on are listed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Event {
    /// A stretch of empty blocks. Every window is counted in ticks.
    #[default]
    Tick,
    Deposited {
        account: u8,
        amount: u8,
    },
    Requested {
        account: u8,
        amount: u8,
    },
    PairBought {
        account: u8,
    },
    Posted(RootId),
    Frozen,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ledger {
    pub feed: ArrayVec<[Event; 68]>,
    pub now: u8,
    pub chain: ArrayVec<[RootId; 16]>,
    pub committee: Committee,
    pub is_closed: bool,
    pub frozen_at: Option<u8>,
    pub pool: u8,
    pub other_pools: u8,
    pub accounts: [Account; 2],
    /// By provider: what it has claimed from roots, and what it was paid for presented receipts.
    pub claimed: [u8; 2],
    pub recovered: [u8; 2],
    pub float: Float,
}

/// The ledger's record of an account. The account exists once it has a deposit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Account {
    pub deposited: u8,
    /// Withdrawals and the refund.
    pub withdrawn: u8,
    /// The highest total that each provider has presented, and what all of them were paid.
    pub presented: [u8; 2],
    pub charged: u8,
    /// The highest total that each provider has reserved, until that is settled.
    pub reserved: [u8; 2],
    /// Pairs bought on top of the allowance that came with the account.
    pub extra_pairs: u8,
}

impl Ledger {
    pub(super) fn new(scenario: &Scenario) -> Self {
        let mut ledger = Self {
            feed: ArrayVec::new(),
            now: 0,
            chain: ArrayVec::new(),
            committee: Committee::founding(),
            is_closed: false,
            frozen_at: None,
            pool: 0,
            other_pools: OTHER_POOLS,
            accounts: Default::default(),
            claimed: [0; 2],
            recovered: [0; 2],
            float: Float::new(scenario.ceiling),
        };
        for _ in 0..scenario.admitted_at {
            ledger.tick();
        }
        for account in ACCOUNTS.into_iter().filter(|account| scenario.opening[*account] > 0) {
            ledger.deposit(account, scenario.opening[account]);
        }
        ledger
    }

    pub fn height(&self) -> u8 {
        self.feed.len() as u8
    }

    pub fn newest(&self) -> RootId {
        self.chain.last().copied().unwrap_or(NO_ROOT)
    }

    /// The roots that a proof may name. Two stand for the real ledger's 256.
    pub(super) fn recent_roots(&self) -> &[RootId] {
        &self.chain[self.chain.len().saturating_sub(2)..]
    }

    /// The events after height `from`, up to height `to` or the end of the ledger.
    pub(super) fn events(&self, from: u8, to: u8) -> &[Event] {
        let to = to.min(self.height());
        &self.feed[usize::from(from.min(to))..usize::from(to)]
    }

    pub(super) fn time_at(&self, height: u8) -> u8 {
        self.events(0, height).iter().filter(|event| **event == Event::Tick).count() as u8
    }

    /// The ledger's height once this root had landed, or zero if it has not.
    pub(super) fn landing_height(&self, id: RootId) -> u8 {
        let index = self.feed.iter().position(|event| *event == Event::Posted(id));
        index.map_or(0, |index| index as u8 + 1)
    }

    pub(super) fn deposited_at(&self, wanted: usize, height: u8) -> u8 {
        let amount = |event: &Event| match *event {
            Event::Deposited { account, amount } if usize::from(account) == wanted => amount,
            _ => 0,
        };
        self.events(0, height).iter().map(amount).sum()
    }

    pub fn paid_to(&self, provider: usize) -> u8 {
        self.claimed[provider] + self.recovered[provider]
    }

    /// Whether the hub is frozen and the window for presenting receipts has closed.
    pub(super) fn window_has_closed(&self, scenario: &Scenario) -> bool {
        self.frozen_at.is_some_and(|frozen_at| self.now >= frozen_at + scenario.presentation)
    }

    fn tick(&mut self) {
        self.now += 1;
        self.feed.push(Event::Tick);
    }

    pub(super) fn deposit(&mut self, account: usize, amount: u8) {
        self.accounts[account].deposited += amount;
        self.pool += amount;
        self.feed.push(Event::Deposited { account: account as u8, amount });
    }

    pub(super) fn buy_pair(&mut self, scenario: &Scenario, account: usize) {
        self.accounts[account].extra_pairs += 1;
        if !scenario.rules.has(Clause::PairFeeAvoidsPool) {
            self.pool += 1;
        }
        self.feed.push(Event::PairBought { account: account as u8 });
    }

    pub(super) fn freeze(&mut self) {
        self.frozen_at = Some(self.now);
        self.feed.push(Event::Frozen);
    }

    /// Takes as much of `due` as the pool holds, and returns that amount.
    pub(super) fn pay(&mut self, scenario: &Scenario, due: u8) -> u8 {
        let mut paid = due.min(self.pool);
        self.pool -= paid;
        if !scenario.rules.has(Clause::PoolPerHub) {
            let borrowed = (due - paid).min(self.other_pools);
            self.other_pools -= borrowed;
            paid += borrowed;
        }
        paid
    }

    pub(super) fn claim(&mut self, scenario: &Scenario, provider: usize, root: &Leaves) {
        if provider < scenario.providers {
            let due = root.earned(provider).saturating_sub(self.claimed[provider]);
            let paid = self.pay(scenario, due);
            self.claimed[provider] += paid;
            if provider == 0 {
                self.float.fill(scenario, paid);
            }
        }
    }

    pub(super) fn withdraw(&mut self, scenario: &Scenario, account: usize, root: &Leaves) {
        let withdrawn = self.accounts[account].withdrawn;
        let due = root.accounts[account].released.saturating_sub(withdrawn);
        self.accounts[account].withdrawn += self.pay(scenario, due);
    }

    /// What is left of an account at a frozen hub.
    pub(super) fn remainder(&self, account: usize, frozen: &Leaves) -> u8 {
        let Account { deposited, withdrawn, charged, .. } = self.accounts[account];
        deposited.saturating_sub(frozen.accounts[account].spent + withdrawn + charged)
    }

    pub(super) fn refund(&mut self, scenario: &Scenario, account: usize, frozen: &Leaves) {
        self.accounts[account].withdrawn += self.pay(scenario, self.remainder(account, frozen));
    }
}

impl World {
    /// Anyone sends a root with these validators' signatures (S3). Returns whether it lands.
    pub(super) fn post(&mut self, scenario: &Scenario, id: RootId, signers: KeySet) -> bool {
        let rules = scenario.rules;
        let root = self.root(id);
        let ledger = &self.ledger;
        let is_next = id != ledger.newest()
            && root.seen <= ledger.height()
            && rules.passes(Clause::NoRootWhenFrozen, ledger.frozen_at.is_none())
            && rules.passes(Clause::LedgerNeedsHotKey, root.signed_by_hot_key)
            && rules.passes(Clause::LedgerChecksChain, root.previous == ledger.newest());
        if !is_next {
            return false;
        }
        // The new set is tried first, so that a replacement takes effect as early as it safely can.
        let mut committees =
            ledger.committee.replaced(ledger.now).into_iter().chain([ledger.committee]);
        let Some(committee) = committees.find(|it| it.has_quorum(scenario, signers)) else {
            return false;
        };
        self.install(committee);
        self.ledger.chain.push(id);
        self.ledger.feed.push(Event::Posted(id));
        true
    }

    /// Whether the hub has been silent for so long that anyone may freeze it (S6).
    pub(super) fn is_silent(&self, scenario: &Scenario) -> bool {
        let rules = scenario.rules;
        let ledger = &self.ledger;
        let height = if rules.has(Clause::SilenceStartsAtSeen) {
            self.newest().seen
        } else {
            ledger.landing_height(ledger.newest())
        };
        let mut since = ledger.time_at(height);
        if rules.has(Clause::SilenceStartsAtAdmission) {
            since = since.max(scenario.admitted_at);
        }
        rules.has(Clause::SilenceFreezes) && ledger.now >= since + scenario.silence
    }

    /// Whether some provider holds a receipt that is a fraud proof against a recent root (S5).
    pub(super) fn has_fraud_proof(&self, scenario: &Scenario) -> bool {
        let mut roots = self.ledger.recent_roots().iter().map(|id| self.root(*id));
        roots.any(|root| {
            PAIRS.into_iter().any(|(account, provider)| {
                let receipt = self.providers[provider].receipts[account];
                receipt.total > root.leaves.pairs[account][provider]
                    && scenario.rules.passes(Clause::FraudNeedsEpoch, receipt.epoch <= root.epoch)
            })
        })
    }

    /// Time passes. Providers present or reserve every receipt they can just before the window closes.
    pub(super) fn tick(&mut self, scenario: &Scenario) {
        let closes_at = self.ledger.frozen_at.map(|frozen_at| frozen_at + scenario.presentation);
        let show = if scenario.reservations { Self::reserve } else { Self::present };
        if closes_at == Some(self.ledger.now + 1)
            && (scenario.reservations || self.proofs_are_served(scenario))
        {
            for (account, provider) in PAIRS {
                let total = self.providers[provider].receipts[account].total;
                show(self, scenario, (account, provider), total);
            }
        }
        self.ledger.tick();
    }
}
