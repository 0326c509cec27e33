//! A real validator's rules for one hub.

use std::sync::Arc;

use meterline_model::settlement::{ACCOUNTS, Scenario, World};
use meterline_protocol::{
    Root,
    validator::{FalseRoot, Leaves, PairChanges, PairTotals, Refusal},
};
use meterline_validator_core::{Decision, HubState, Snapshot, TreeBuilder};

use crate::{
    ledger::Ledger,
    translate::{HUB, Offer, account_id, account_leaf, amount, provider_id},
};

pub struct Validator(HubState);

impl Validator {
    pub fn new(ledger: &Ledger, scenario: &Scenario) -> Self {
        Self(HubState::new(ledger.id(), HUB, scenario.pair_limit.into()))
    }

    fn follow(&mut self, ledger: &Ledger) {
        self.0.follow(&ledger.feed(self.0.cursor()));
    }

    /// A validator that signed a root must hold its leaves when it lands, with no refill.
    pub fn assert_holds_newest(&mut self, ledger: &Ledger) {
        self.follow(ledger);
        assert!(!self.0.needs_refill());
    }

    /// Reads the ledger to its end, and refills from the model's leaves if it must.
    pub fn catch_up(&mut self, ledger: &Ledger, world: &World) {
        self.follow(ledger);
        if !self.0.needs_refill() {
            return;
        }
        let leaves = &world.newest().leaves;
        let open = ACCOUNTS.into_iter().filter(|account| leaves.accounts[*account].deposited > 0);
        let accounts = open.map(|it| (account_id(it).index, account_leaf(leaves.accounts[it])));
        let mut pairs = PairTotals::default();
        for (provider, account) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let total = leaves.pairs[account][provider];
            if total > 0 {
                pairs.push(provider_id(provider), account_id(account).index, amount(total));
            }
        }
        let mut refill = self.0.begin_refill(&Snapshot::default());
        refill.add(&Leaves::Accounts(accounts.collect())).unwrap();
        refill.add(&Leaves::Pairs(pairs)).unwrap();
        hash(&mut refill).unwrap();
        let snapshot = refill.finish(ledger.root(world, world.ledger.newest())).unwrap();
        assert!(self.0.adopt(Arc::new(snapshot)));
    }

    /// Succeeds if the validator would sign the root.
    pub fn consider(&mut self, root: Root, offer: &Offer) -> Result<(), Refusal> {
        if let Decision::Checked(_) = self.0.consider(&root)? {
            return Ok(());
        }
        let mut frame = PairChanges::default();
        for change in &offer.pairs {
            frame.push(change);
        }
        let mut check = self.0.begin_check(&root)?;
        check.add_accounts(&offer.accounts)?;
        let pairs = check.checker().check(&frame)?;
        check.add_pairs(pairs)?;
        hash(check.trees())?;
        self.0.commit(Arc::new(check.finish(root)?))
    }
}

fn hash(trees: &mut TreeBuilder) -> Result<(), FalseRoot> {
    for job in trees.jobs() {
        trees.restore(job.run()?)?;
    }
    Ok(())
}
