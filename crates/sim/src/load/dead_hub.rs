//! The story of a hub that is heckled through its faults, and then dies for good (R12 to R15).
//!
//! Customers go on paying, topping up and withdrawing right through its death. An auditor has it
//! frozen, and everyone leaves with the archive alone. Then each must hold its due, to the unit.

use std::{cell::RefCell, collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use futures_util::future::{try_join, try_join_all};
use meterline_client::{Auditor, Outcome, Provider, Sighting};
use meterline_host::Host;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, Epoch, Height, HubId, PAGE, ProviderId, Receipt, Voucher,
    ledger::{Action, Demand, Effect, Freeze, Subject},
};
use tokio::time::sleep;

use super::{Market, Result};
use crate::{
    dice::Dice,
    record::{Pair, Shared},
    scenario::{PURSE, Payer, Scenario},
    world::Millis,
};

const HUB: HubId = HubId(0);
/// What was on the wire when the hub died has arrived by then.
const LAST_WORDS: Millis = 2000;

struct Story {
    market: Market,
    dies_at: Millis,
    providers: Vec<Provider>,
    /// By the place of their payers in the scenario.
    accounts: RefCell<BTreeMap<usize, AccountId>>,
    signed: RefCell<BTreeMap<Pair, Amount>>,
    kept: RefCell<BTreeMap<Pair, (Voucher, Receipt)>>,
    /// The demands that were made while the faults lasted.
    early: RefCell<Vec<Demand>>,
}

pub async fn run(host: Host, scenario: Arc<Scenario>, record: Shared) -> Result<()> {
    let mut dice = Dice::new(host.system.random());
    let dies_at = scenario.settings.dies_at.context("this story has a death")?;
    let market = Market::open(host, scenario.clone(), record).await?;
    let provider = |id| Provider::new(&market.client, id, market.provider_key(id).clone());
    let providers = market.providers().map(provider).collect();
    let (accounts, signed, kept, early) = Default::default();
    let story = Story { market, dies_at, providers, accounts, signed, kept, early };
    let trade = |(place, keys)| story.trade(place, keys, dice.fork());
    let trade = try_join_all(scenario.payers.iter().enumerate().map(trade));
    tokio::select! {
        biased;
        ended = story.end() => ended,
        Err(error) = trade => Err(error),
        Err(error) = story.heckle(dice.fork()) => Err(error),
        watched = story.market.watch_blocks() => match watched? {},
    }
}

impl Story {
    fn now(&self) -> Millis {
        self.market.record.lock().now.ms
    }

    async fn trade(&self, place: usize, keys: &Payer, mut dice: Dice) -> Result<()> {
        let account = match keys.account {
            Some(account) => account,
            None => {
                let wait = dice.pick(&[0, self.dies_at - 8000]) + dice.roll(0..=8000);
                sleep(Duration::from_millis(wait)).await;
                let (signer, deposit) = (keys.signer.public(), keys.deposit);
                let open = Action::OpenAccount { hub: HUB, signer, deposit };
                match self.market.transact(&keys.owner, open, 1).await? {
                    Ok(Effect::AccountOpened { account, .. }) => account,
                    outcome => bail!("opening an account led to {outcome:?}"),
                }
            }
        };
        self.accounts.borrow_mut().insert(place, account);
        let (shop, bank) = (self.shop(keys, account, dice.fork()), self.bank(keys, account, dice));
        try_join(shop, bank).await.map(drop)
    }

    async fn shop(&self, keys: &Payer, account: AccountId, mut dice: Dice) -> Result<Infallible> {
        let pace = dice.pick(&[300, 2000, 10_000]);
        loop {
            sleep(Duration::from_millis(dice.roll(0..=pace))).await;
            let provider = &self.providers[dice.index(self.providers.len())];
            let pair = (account, provider.id());
            let total = self.signed.borrow().get(&pair).copied().unwrap_or_default();
            let total = total + Amount(dice.roll(1..=40));
            self.signed.borrow_mut().insert(pair, total);
            let ledger = self.market.scenario.ledger;
            let voucher = Voucher::sign(&keys.signer, ledger, account, provider.id(), total);
            if let Outcome::Paid(receipt) = provider.accept(voucher, None).await {
                ensure!(
                    self.now() < self.dies_at + LAST_WORDS,
                    "no lease: a ghost gave {receipt:?}"
                );
                self.kept.borrow_mut().insert(pair, (voucher, receipt));
            }
        }
    }

    /// Until the ledger refuses, which it does once the hub is frozen.
    async fn bank(&self, keys: &Payer, account: AccountId, mut dice: Dice) -> Result<()> {
        let client = &self.market.client;
        loop {
            sleep(Duration::from_millis(dice.roll(0..=8000))).await;
            let amount = Amount(dice.roll(1..=1000));
            let action = match (dice.roll(0..=2), client.hub(HUB).await?.newest_final) {
                (0, _) => Action::RequestWithdrawal { account, amount },
                (1, Some(last)) => {
                    let trees = client.archive(HUB)?.trees(&last.root).await?;
                    let proof = trees.accounts.prove(account.index.0);
                    Action::Withdraw { account, epoch: last.root.epoch, proof }
                }
                _ => Action::Deposit { account, amount },
            };
            let failed = self.market.transact(&keys.owner, action, 1).await?.is_err();
            if failed && client.ledger().freeze(HUB).await?.is_some() {
                return Ok(());
            }
        }
    }

    /// Demands whatever may be demanded, and calls the hub dead. If that goes on after it is, the
    /// freeze comes of a missed answer, and otherwise of silence.
    async fn heckle(&self, mut dice: Dice) -> Result<()> {
        let (market, scenario) = (&self.market, &self.market.scenario);
        let until = dice.pick(&[scenario.settings.calm_at, self.dies_at + 4000]);
        while self.now() < until {
            sleep(Duration::from_millis(dice.roll(0..=1000))).await;
            let info = market.client.hub(HUB).await?;
            let [oldest, newest] = [info.newest_final, info.newest]
                .map(|posted| posted.map_or(1, |posted| posted.root.epoch.0.into()));
            let mut jeers = vec![(&scenario.providers[0], Action::Freeze { hub: HUB })];
            for _ in 0..dice.roll(0..=8) {
                let (from, place) = (dice.pick(&[0, 0, PAGE]), dice.index(scenario.payers.len()));
                let provider = ProviderId(dice.index(scenario.providers.len()) as u32);
                let (mut key, account) =
                    (market.provider_key(provider), AccountIndex(place as u32));
                let subject = match dice.roll(0..=5) {
                    0 => Subject::Accounts { from: AccountIndex(from) },
                    1 => Subject::Providers { from: ProviderId(from) },
                    2 | 3 => Subject::Pairs { provider, from: AccountIndex(from) },
                    _ => {
                        key = &scenario.payers[place].owner;
                        Subject::Listing { account }
                    }
                };
                let demand =
                    Demand { hub: HUB, epoch: Epoch(dice.roll(oldest..=newest) as u32), subject };
                jeers.push((key, Action::Demand { demand, pages: 1 }));
            }
            let sent = jeers.into_iter().map(|(key, action)| market.transact(key, action, 1));
            for outcome in try_join_all(sent).await? {
                if let Ok(Effect::Demanded { demand, .. }) = outcome
                    && self.now() < scenario.settings.calm_at
                {
                    self.early.borrow_mut().push(demand);
                }
            }
        }
        Ok(())
    }

    async fn end(&self) -> Result<()> {
        let (client, scenario) = (&self.market.client, &self.market.scenario);
        let auditor = Auditor::new(client, scenario.providers[0].clone(), HUB);
        let audit = auditor.run(|sighting| {
            if !matches!(sighting, Sighting::Sound { demanded: false, .. }) {
                self.market.record.lock().violations.push(format!("not archived: {sighting:?}"));
            }
        });
        let freeze = audit.await?;
        ensure!(self.now() > self.dies_at, "wrong freeze: the hub was up, and {freeze:?}");
        for demand in self.early.take() {
            let info = client.ledger().demand(demand).await?.context("a demand is gone")?;
            ensure!(info.closed.is_some(), "unanswered: {info:?}");
        }
        self.market.record.lock().tally(format!("FrozenBy{:?}", freeze.cause));

        let kept = self.kept.borrow().clone();
        let exit = async |provider: &Provider| {
            let ours = kept.iter().filter(|(pair, _)| pair.1 == provider.id());
            provider.exit(HUB, &Vec::from_iter(ours.map(|(_, it)| it.clone()))).await
        };
        let accounts = self.accounts.borrow().clone();
        let refund = |(place, account): (&usize, &AccountId)| {
            client.refund(&scenario.payers[*place].owner, *account)
        };
        let exits = try_join_all(self.providers.iter().map(exit));
        try_join(exits, try_join_all(accounts.iter().map(refund))).await?;
        // The hub's ghost gets a few more blocks in which to give a receipt.
        client.ledger().reach(Height(freeze.closes.0 + 4)).await?;
        self.reconcile(&freeze, &accounts).await
    }

    /// A pair costs its highest receipt, or its frozen leaf if the hub took a voucher whose
    /// receipt nobody saw. It never costs more than was signed.
    async fn reconcile(
        &self,
        freeze: &Freeze,
        accounts: &BTreeMap<usize, AccountId>,
    ) -> Result<()> {
        let (client, scenario) = (&self.market.client, &self.market.scenario);
        let (archive, signed) = (client.archive(HUB)?, self.signed.borrow().clone());
        let mut costs = BTreeMap::new();
        for (pair @ (account, provider), signed) in signed {
            let mut cost = self.kept.borrow().get(&pair).map_or(Amount::ZERO, |it| it.0.total);
            if let Some(root) = &freeze.root {
                let pairs =
                    archive.pairs(root.epoch, &archive.trees(root).await?, provider).await?;
                cost =
                    cost.max(pairs.prove(account.index).verify(root, account.index, provider)?);
            }
            ensure!(cost <= signed, "false receipt: {pair:?} costs {cost}, of {signed} signed");
            costs.insert(pair, cost);
        }
        let cost = |ours: &dyn Fn(&Pair) -> bool| -> Amount {
            costs.iter().filter(|(pair, _)| ours(pair)).map(|(_, cost)| *cost).sum()
        };
        let mut dues = Vec::new();
        for id in self.market.providers() {
            dues.push((self.market.provider_key(id), cost(&|pair| pair.1 == id)));
        }
        for (place, account) in accounts {
            let keys = &scenario.payers[*place];
            let granted = keys.account.map_or(Amount::ZERO, |_| keys.deposit);
            dues.push((&keys.owner, PURSE + granted - cost(&|pair| pair.0 == *account)));
        }
        for (key, due) in dues {
            let held = client.ledger().balance(key.public()).await?;
            ensure!(held == due, "wrong payout: {} holds {held}, not {due}", key.public());
        }
        let pool = client.hub(HUB).await?.pool;
        ensure!(pool == Amount::ZERO, "wrong payout: {pool} is left in the pool");
        Ok(())
    }
}
