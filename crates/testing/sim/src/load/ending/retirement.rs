//! A hub's planned end, in the midst of faults: close, drain, freeze and wind up (S6).
//!
//! No provider presents a receipt or even claims. The last root must hold every receipt, and a
//! stranger's transactions must pay everyone.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::{try_join, try_join_all};
use meterline_client::{Error, Identity, Inquirer, Trouble};
use meterline_protocol::{
    hub::{Denied, Goodbye, Party, Query},
    ledger::Action,
};
use tokio::time::sleep;

use super::{HUB, Result, SUCCESSOR, Story};
use crate::{dice::Dice, load::PATIENCE, scenario::Payer};

impl Story {
    pub(super) async fn retire(&self, mut dice: Dice) -> Result<()> {
        let market = &self.market;
        let scenario = &market.scenario;
        self.sleep_until(self.ends_at).await;
        self.try_to_drain_too_soon().await?;
        let close = Action::CloseHub { hub: HUB, successor: Some(SUCCESSOR) };
        market.transact(&scenario.hub_owners[0], close, 1).await??;

        let movers = scenario.payers.iter().enumerate().filter(|(place, _)| place % 2 == 1);
        let moves =
            try_join_all(movers.map(|(place, keys)| self.move_away(place, keys, dice.fork())));
        let end = async {
            sleep(Duration::from_millis(dice.roll(0..=8000))).await;
            let first_retired = *self.first_retired.borrow();
            ensure!(first_retired.is_none(), "false refusal: retired before it was drained");
            let key = dice.pick(&[&scenario.hub_keys[0], &scenario.hub_owners[0]]);
            while let Err(error) = market.client.drain(key, HUB).await {
                ensure!(matches!(error, Error::Hub { .. }), "cannot drain: {error}");
                sleep(Duration::from_millis(200)).await;
            }
            let freeze = self.freeze_as_owner().await?;
            self.tally("Drained");
            self.sleep_until(scenario.settings.calm_at).await;
            let leaves = self.leaves_of(freeze.root).await?;
            market.client.wind_up(&scenario.stranger, HUB).await.context("no exit")?;
            Ok(leaves)
        };
        let (_, leaves) = try_join(moves, end).await?;
        for (pair, (_, receipt)) in self.kept.borrow().iter() {
            let is_rooted = leaves.get(pair) >= Some(&receipt.statement.total);
            ensure!(
                is_rooted,
                "lost receipt: the drained hub's root lacks {:?}",
                receipt.statement
            );
        }
        self.reconcile(&leaves).await
    }

    /// Only the operator may drain, and only a closed hub. Faults may keep either from an answer.
    async fn try_to_drain_too_soon(&self) -> Result<()> {
        let scenario = &self.market.scenario;
        for (key, expected) in [
            (&scenario.stranger, Trouble::Goodbye(Goodbye::WrongKey)),
            (&scenario.hub_keys[0], Trouble::Denied(Denied::NotClosed)),
        ] {
            let identity = Identity::new(Party::Operator, key.clone());
            let mut inquirer = Inquirer::new(self.market.routes[&HUB].clone(), identity);
            let answer = inquirer.ask(Query::Drain, PATIENCE).await;
            let is_settled = matches!(answer, Ok(_) | Err(Trouble::Denied(Denied::NotClosed)));
            let is_expected = answer == Err(expected);
            ensure!(is_expected || !is_settled, "wrong drain: {} got {answer:?}", key.public());
            if is_expected {
                self.tally("DrainRefused");
            }
        }
        Ok(())
    }

    /// If faults keep the proofs away, the payer gives up, and the wind-up refunds it.
    async fn move_away(&self, place: usize, keys: &Payer, mut dice: Dice) -> Result<()> {
        sleep(Duration::from_millis(dice.roll(0..=15_000))).await;
        let Some(account) = self.accounts.borrow().get(&place).copied() else { return Ok(()) };
        match self.market.client.move_account(&keys.owner, account, SUCCESSOR).await {
            Ok(_) => self.tally("Moved"),
            Err(Error::NoProof { .. }) => self.tally("MoveGivenUp"),
            Err(Error::MovePending { why }) if matches!(*why, Error::NoProof { .. }) => {
                self.tally("MoveGivenUp");
            }
            Err(error) => return Err(error).context("cannot move"),
        }
        Ok(())
    }
}
