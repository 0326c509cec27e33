//! The stories in which a hub ends: it dies, is robbed, is restored from a backup, or is retired.
//!
//! Customers pay, top up and withdraw until the end. The hub is then frozen, and everyone leaves
//! with proofs from the validators alone. Each must then hold its due, to the unit (R12, S6).

mod death;
mod reconcile;
mod retirement;
mod theft;

use std::{cell::RefCell, collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{bail, ensure};
use futures_util::future::{try_join, try_join_all};
use meterline_client::{Outcome, Provider, Reason};
use meterline_host::Host;
use meterline_protocol::{
    AccountId, Amount, HubId, Receipt, Refusal, Voucher,
    ledger::{Action, Effect, Failure},
};
use tokio::time::sleep;

use super::{Market, Result, closing::withdraw};
use crate::{
    dice::Dice,
    record::{Pair, Shared},
    scenario::{Payer, Scenario},
    world::Millis,
};

const HUB: HubId = HubId(0);
const SUCCESSOR: HubId = HubId(1);

struct Story {
    market: Market,
    /// When the hub dies, is restored, or is closed.
    ends_at: Millis,
    providers: Vec<Provider>,
    /// By the place of their payers in the scenario.
    accounts: RefCell<BTreeMap<usize, AccountId>>,
    signed: RefCell<BTreeMap<Pair, Amount>>,
    /// Each pair's highest receipt.
    kept: RefCell<BTreeMap<Pair, (Voucher, Receipt)>>,
    /// When the first refusal as retired came, and when the last receipt did.
    first_retired: RefCell<Option<Millis>>,
    last_receipt: RefCell<Option<Millis>>,
}

pub async fn run(host: Host, scenario: Arc<Scenario>, record: Shared) -> Result<()> {
    let mut dice = Dice::new(host.system.random());
    let settings = scenario.settings;
    let Some(ends_at) = settings.dies_at.or(settings.restored_at).or(settings.closes_at) else {
        bail!("in this story the hub does not end");
    };
    let market = Market::open(host, scenario.clone(), record).await?;
    let provider = |id| Provider::new(&market.client, id, market.provider_key(id).clone());
    let story = Story {
        providers: market.providers().map(provider).collect(),
        market,
        ends_at,
        accounts: RefCell::default(),
        signed: RefCell::default(),
        kept: RefCell::default(),
        first_retired: RefCell::default(),
        last_receipt: RefCell::default(),
    };
    let payers = scenario.payers.iter().enumerate();
    let trade = try_join_all(payers.map(|(place, keys)| story.trade(place, keys, dice.fork())));
    let end = async {
        match (settings.dies_at, settings.restored_at) {
            (Some(_), _) => story.outlive(dice).await,
            (_, Some(_)) => story.survive_restore().await,
            _ => story.retire(dice).await,
        }
    };
    tokio::select! {
        biased;
        ended = end => ended,
        Err(error) = trade => Err(error),
        watched = story.market.watch_blocks() => match watched? {},
    }
}

impl Story {
    fn now(&self) -> Millis {
        self.market.record.lock().now.ms
    }

    async fn sleep_until(&self, time: Millis) {
        sleep(Duration::from_millis(time.saturating_sub(self.now()))).await;
    }

    fn tally(&self, kind: impl Into<String>) {
        self.market.record.lock().tally(kind.into());
    }

    async fn trade(&self, place: usize, keys: &Payer, mut dice: Dice) -> Result<()> {
        let account = match keys.account {
            Some(account) => account,
            None => {
                let wait = dice.pick(&[0, self.ends_at - 8000]) + dice.roll(0..=8000);
                sleep(Duration::from_millis(wait)).await;
                let signer = keys.signer.public();
                let open = Action::OpenAccount { hub: HUB, signer, deposit: keys.deposit };
                match self.market.transact(&keys.owner, open, 1).await? {
                    Ok(Effect::AccountOpened { account, .. }) => account,
                    Err(_) if self.market.client.hub(HUB).await?.closed.is_some() => return Ok(()),
                    // Faults at the start can delay this payer until after the hub's end.
                    Err(Failure::Frozen) if self.now() > self.ends_at => return Ok(()),
                    outcome => bail!("opening an account led to {outcome:?}"),
                }
            }
        };
        self.accounts.borrow_mut().insert(place, account);
        let shop = self.shop(keys, account, dice.fork());
        try_join(shop, self.bank(keys, account, dice)).await.map(drop)
    }

    async fn shop(&self, keys: &Payer, account: AccountId, mut dice: Dice) -> Result<()> {
        let pace = dice.pick(&[300, 2000, 10_000]);
        // Until it reads the ledger, a restored hub lies by accident, and S5 allows that harm. So
        // nobody pays then, and the books still balance to the unit.
        let stops_at = self.market.scenario.settings.restored_at.map(|at| at - 2000);
        loop {
            sleep(Duration::from_millis(dice.roll(0..=pace))).await;
            if stops_at.is_some_and(|at| self.now() >= at) {
                return Ok(());
            }
            let _ = self.pay(keys, account, &mut dice).await?;
        }
    }

    async fn pay(&self, keys: &Payer, account: AccountId, dice: &mut Dice) -> Result<Outcome> {
        let provider = &self.providers[dice.index(self.providers.len())];
        let pair = (account, provider.id());
        let total = self.signed.borrow().get(&pair).copied().unwrap_or_default();
        let total = total + Amount(dice.roll(1..=40));
        self.signed.borrow_mut().insert(pair, total);
        let voucher = self.market.sign(&keys.signer, pair, total, dice);
        let outcome = provider.accept(voucher, None).await;
        match &outcome {
            Outcome::Paid(receipt) => {
                self.last_receipt.replace(Some(self.now()));
                self.kept.borrow_mut().insert(pair, (voucher, receipt.clone()));
            }
            Outcome::Refused(Reason::Hub(Refusal::Retired { successor })) => {
                ensure!(*successor == Some(SUCCESSOR), "false refusal: it names {successor:?}");
                self.first_retired.borrow_mut().get_or_insert(self.now());
                self.tally("Retired");
            }
            _ => {}
        }
        Ok(outcome)
    }

    /// Until the ledger refuses, which it does once the hub is frozen.
    async fn bank(&self, keys: &Payer, account: AccountId, mut dice: Dice) -> Result<()> {
        loop {
            sleep(Duration::from_millis(dice.roll(0..=8000))).await;
            // A thief can release money that was receipted but not rooted, and S5 allows that harm.
            // So nobody withdraws from a thief, and the books still balance to the unit.
            let is_robbed = self.market.scenario.settings.is_robbed && self.now() >= self.ends_at;
            if is_robbed || self.market.client.ledger().freeze(HUB).await?.is_some() {
                return Ok(());
            }
            let amount = Amount(dice.roll(1..=1000));
            let action = match dice.roll(0..=3) {
                0 => Action::RequestWithdrawal { account, amount },
                1 => {
                    withdraw(&self.market, keys, account).await?;
                    continue;
                }
                2 => Action::BuyPairs { account, pairs: 1 },
                _ => Action::Deposit { account, amount },
            };
            // The balances at the end judge the outcome.
            let _ = self.market.transact(&keys.owner, action, 1).await?;
        }
    }
}
