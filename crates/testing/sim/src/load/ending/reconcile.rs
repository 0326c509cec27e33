//! After a hub's end: what each party should hold, against what the ledger says that it holds.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use meterline_protocol::{Amount, Root};

use super::{HUB, Result, SUCCESSOR, Story};
use crate::{check::fees, load::closing::read_blocks, record::Pair, scenario::PURSE};

impl Story {
    /// Every pair's total in the hub's last root.
    pub(super) async fn leaves_of(&self, last: Option<Root>) -> Result<BTreeMap<Pair, Amount>> {
        let client = &self.market.client;
        let mut leaves = BTreeMap::new();
        if last.is_none() {
            return Ok(leaves);
        }
        let hub = client.hub(HUB).await?;
        let accounts = Vec::from_iter(self.accounts.borrow().values().copied());
        let indexes = Vec::from_iter(accounts.iter().map(|account| account.index));
        for provider in self.market.providers() {
            let key = self.market.provider_key(provider);
            let proven =
                client.pair_leaves(&hub, provider, key, &indexes).await.context("no exit")?;
            ensure!(Some(proven.root) == last, "wrong root: {:?} is not the last", proven.root);
            let totals = accounts.iter().zip(proven.items);
            leaves.extend(totals.map(|(account, pair)| ((*account, provider), pair.total)));
        }
        Ok(leaves)
    }

    /// A pair costs its highest receipt, or its frozen leaf if the hub took a voucher whose
    /// receipt nobody saw. It never costs more than was signed.
    fn costs(&self, leaves: &BTreeMap<Pair, Amount>) -> Result<BTreeMap<Pair, Amount>> {
        let mut costs = leaves.clone();
        for (pair, (voucher, _)) in self.kept.borrow().iter() {
            let cost = costs.entry(*pair).or_default();
            *cost = voucher.total.max(*cost);
        }
        for (pair, cost) in &costs {
            let signed = self.signed.borrow().get(pair).copied().unwrap_or_default();
            ensure!(*cost <= signed, "false receipt: {pair:?} costs {cost}, of {signed} signed");
        }
        Ok(costs)
    }

    pub(super) async fn reconcile(&self, leaves: &BTreeMap<Pair, Amount>) -> Result<()> {
        let ledger = self.market.client.ledger();
        let scenario = &self.market.scenario;
        let costs = self.costs(leaves)?;
        let cost = |ours: &dyn Fn(&Pair) -> bool| -> Amount {
            costs.iter().filter(|(pair, _)| ours(pair)).map(|(_, cost)| *cost).sum()
        };
        let blocks = read_blocks(&self.market).await?;
        let mut dues = Vec::new();
        for (id, payee) in self.market.providers().zip(&scenario.payees) {
            dues.push((*payee, cost(&|pair| pair.1 == id)));
        }
        let accounts = self.accounts.borrow().clone();
        for (place, keys) in scenario.payers.iter().enumerate() {
            let owner = keys.owner.public();
            let granted = keys.account.map_or(Amount::ZERO, |_| keys.deposit);
            let spent = cost(&|pair| Some(&pair.0) == accounts.get(&place));
            let owned = ledger.accounts_of(owner).await?;
            let moved =
                owned.iter().filter(|it| it.id.hub == SUCCESSOR).map(|it| it.deposited).sum();
            let terms = &scenario.genesis.terms;
            let fees = fees::paid_by(terms, &blocks, owner)
                - fees::returned_to_payer(terms, &blocks, owner);
            dues.push((owner, PURSE + granted - spent - moved - fees));
        }
        for (key, due) in dues {
            let held = ledger.balance(key).await?;
            ensure!(held == due, "wrong payout: {key} holds {held}, not {due}");
        }
        let pool = self.market.client.hub(HUB).await?.pool;
        ensure!(pool == Amount::ZERO, "wrong payout: {pool} is left in the pool");
        Ok(())
    }
}
