//! The ends that nobody planned: a hub that dies for good, and one that is restored from a backup.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::{join_all, try_join, try_join_all};
use meterline_client::{Error, Outcome, Provider};
use meterline_protocol::{
    AccountId, Awaited, Height,
    ledger::{Action, Cause, Freeze},
};
use tokio::time::sleep;

use super::{HUB, Result, Story};
use crate::{dice::Dice, load::PATIENCE, world::Millis};

/// What was on the wire when the hub died has arrived by then.
const LAST_WORDS: Millis = 2000;
/// How long a restored hub may take to start, elect a leader and read the ledger.
const STOPS_WITHIN: Millis = 10_000;

impl Story {
    /// A stranger calls the hub dead in nearly every block. That must fail until it is.
    pub(super) async fn outlive(&self, mut dice: Dice) -> Result<()> {
        let is_robbed = self.market.scenario.settings.is_robbed;
        if is_robbed {
            self.rob(dice.fork()).await?;
        }
        let freeze = loop {
            sleep(Duration::from_millis(dice.roll(0..=1000))).await;
            let stranger = &self.market.scenario.stranger;
            let _ = self.market.transact(stranger, Action::Freeze { hub: HUB }, 1).await?;
            if let Some(freeze) = self.market.client.ledger().freeze(HUB).await? {
                break freeze;
            }
        };
        ensure!(self.now() > self.ends_at, "wrong freeze: the hub was up, and {freeze:?}");
        ensure!(freeze.cause == Cause::Silence || is_robbed, "wrong freeze: {freeze:?}");
        self.leave(&freeze).await
    }

    /// The hub must stop and say why. Its owner then freezes it.
    pub(super) async fn survive_restore(&self) -> Result<()> {
        let market = &self.market;
        self.sleep_until(self.ends_at + STOPS_WITHIN).await;
        let route = &market.routes[&HUB];
        let replicas = 0..market.scenario.settings.hub_replicas;
        for status in join_all(replicas.map(|replica| route.status(replica, PATIENCE))).await {
            let status = status?;
            let is_refused = !market.scenario.settings.is_restore_forced
                && Awaited::of(status.replica, &status.waiting_for) == Some(Awaited::Operator);
            let has_stopped = (is_refused || status.foreign_root.is_some()) && !status.serving;
            ensure!(has_stopped, "restored hub runs: {status:?}");
        }
        let keys = &market.scenario.payers[0];
        let account = keys.account.context("the first payer is in the genesis")?;
        let outcome = self.pay(keys, account, &mut Dice::new(0)).await?;
        ensure!(matches!(outcome, Outcome::Unknown { .. }), "restored hub runs: {outcome:?}");
        let freeze = self.freeze_as_owner().await?;
        self.leave(&freeze).await
    }

    pub(super) async fn freeze_as_owner(&self) -> Result<Freeze> {
        let owner = &self.market.scenario.hub_owners[0];
        self.market.transact(owner, Action::Freeze { hub: HUB }, 1).await??;
        self.market.client.ledger().freeze(HUB).await?.context("wrong freeze: it is not frozen")
    }

    /// Providers present their receipts and claim, and payers take the rest.
    async fn leave(&self, freeze: &Freeze) -> Result<()> {
        let client = &self.market.client;
        self.tally(format!("FrozenBy{:?}", freeze.cause));
        let leaves = self.leaves_of(freeze.root).await?;
        let kept = self.kept.borrow().clone();
        let exit = async |provider: &Provider| {
            let ours = kept.iter().filter(|(pair, _)| pair.1 == provider.id());
            provider.exit(HUB, &Vec::from_iter(ours.map(|(_, it)| it.clone())), &[]).await
        };
        let accounts = self.accounts.borrow().clone();
        let refund = async |(place, account): (&usize, &AccountId)| {
            client.refund(&self.market.scenario.payers[*place].owner, *account).await?;
            Ok::<_, Error>(())
        };
        let exits = try_join_all(self.providers.iter().map(exit));
        let left = try_join(exits, try_join_all(accounts.iter().map(refund))).await;
        left.context("no exit")?;
        // The hub's ghost gets a few more blocks in which to give a receipt.
        client.ledger().reach(Height(freeze.closes.0 + 4)).await?;
        let last_receipt = *self.last_receipt.borrow();
        let in_time = last_receipt < Some(self.ends_at + LAST_WORDS);
        ensure!(in_time, "no lease: a ghost gave a receipt at {last_receipt:?} ms");
        self.reconcile(&leaves).await
    }
}
