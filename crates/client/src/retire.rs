//! An operator's part in retiring a hub (S6).
//!
//! The owner closes the hub, and payers move away. The operator then drains it, so that its last
//! root holds every receipt. The owner freezes it, and after the window anyone pays out the rest
//! of its pool. Closing and freezing are plain ledger actions; the other two steps are here.

use std::iter::Sum;

use futures_util::future::join_all;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, Height, HubId, ProviderId, SecretKey,
    hub::{Finding, Party, Query, Retirement},
    ledger::{Action, ClaimRow, Effect, Failure, HubInfo},
};
use tokio::sync::OnceCell;

use crate::{Client, Error, Identity, Inquirer, MAX_PROOFS, PATIENCE, exit::Reservations, ledger};

/// How many batches of proofs are paid out at once. Their transactions fit into one block.
const CONCURRENT_BATCHES: usize = 64;

/// What was paid out of a frozen hub's pool on its parties' behalf.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WoundUp {
    pub claimed: Amount,
    pub refunded: Amount,
}

impl Sum for WoundUp {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            claimed: sum.claimed + part.claimed,
            refunded: sum.refunded + part.refunded,
        })
    }
}

impl Client {
    /// Stops a closed hub's intake for good, and waits until every receipt is in a root on the
    /// ledger. `key` is the hub's hot key or its owner's.
    pub async fn drain(&self, key: &SecretKey, hub: HubId) -> Result<(), Error> {
        let identity = Identity::new(Party::Operator, key.clone());
        let mut inquirer = Inquirer::new(self.route(hub).await?, identity);
        let mut next = Height(0);
        loop {
            next = Height(self.ledger().reach(next).await?.0 + 1);
            match inquirer.ask(Query::Drain, PATIENCE).await.map_err(Error::at(hub))? {
                Finding::Status(status) if status.retirement == Retirement::Drained => {
                    return Ok(());
                }
                Finding::Status(status) if status.frozen => return Err(Error::Frozen(hub)),
                Finding::Status(_) => {}
                _ => return Err(Error::off_topic(hub)),
            }
        }
    }

    /// Waits for a frozen hub's window to close, and sends every claim and refund that is still
    /// due. The pool is then empty. `key` pays the fees.
    pub async fn wind_up(&self, key: &SecretKey, hub: HubId) -> Result<WoundUp, Error> {
        let freeze = self.ledger().freeze(hub).await?;
        let freeze = freeze.ok_or(ledger::Error::Failed(Failure::NotFrozen))?;
        self.ledger().reach(freeze.closes).await?;
        let hub = self.hub(hub).await?;
        let mut paid = WoundUp::default();
        // Once the pool is empty nothing more is due, so each round looks first.
        let is_empty = async || Ok::<_, Error>(self.hub(hub.id).await?.has_paid_out());
        if hub.newest.is_some() {
            let providers = self.ledger().status().await?.providers;
            let providers = Vec::from_iter((0..providers).map(ProviderId));
            for round in providers.chunks(MAX_PROOFS * CONCURRENT_BATCHES) {
                if is_empty().await? {
                    break;
                }
                let batches = round.chunks(MAX_PROOFS).map(|it| self.claim_for(key, &hub, it));
                paid.claimed += total(join_all(batches).await)?;
            }
        }
        let accounts = Vec::from_iter((0..hub.accounts).map(AccountIndex));
        let reservations = OnceCell::new();
        for round in accounts.chunks(MAX_PROOFS * CONCURRENT_BATCHES) {
            if is_empty().await? {
                break;
            }
            let batches =
                round.chunks(MAX_PROOFS).map(|it| self.refund_for(key, &hub, it, &reservations));
            paid = [paid, total(join_all(batches).await)?].into_iter().sum();
        }
        Ok(paid)
    }

    async fn claim_for(
        &self,
        key: &SecretKey,
        hub: &HubInfo,
        providers: &[ProviderId],
    ) -> Result<Amount, Error> {
        let proven = self.provider_leaves(hub, providers).await?;
        let mut actions = Vec::new();
        for (&provider, found) in providers.iter().zip(proven.items) {
            let Some(leaf) = found.leaf else { continue };
            let info = self.ledger().provider(provider).await?;
            if info.is_some_and(|info| info.paid_by(hub.id) < leaf.earned()) {
                let row = ClaimRow { hub: hub.id, epoch: proven.root.epoch, proof: found.proof };
                actions.push(Action::Claim { provider, rows: vec![row] });
            }
        }
        self.pay_out(key, actions).await
    }

    async fn refund_for(
        &self,
        key: &SecretKey,
        hub: &HubInfo,
        accounts: &[AccountIndex],
        reservations: &OnceCell<Reservations>,
    ) -> Result<WoundUp, Error> {
        let mut leaves = Vec::new();
        if hub.newest.is_some() {
            leaves = self.account_leaves(hub, accounts).await?.items;
        }
        let mut leaves = leaves.into_iter();
        let mut refunds = Vec::new();
        for &index in accounts {
            let account = AccountId { hub: hub.id, index };
            let info = self.account(account).await?;
            refunds.push(self.send_refund(key, hub, info, leaves.next(), reservations));
        }
        total(join_all(refunds).await)
    }

    async fn pay_out(&self, key: &SecretKey, actions: Vec<Action>) -> Result<Amount, Error> {
        let send = async |action| match self.ledger().execute(key, action).await? {
            Effect::Claimed { paid, .. } => Ok(paid),
            _ => Err(ledger::Error::Nonsense.into()),
        };
        total(join_all(actions.into_iter().map(send)).await)
    }
}

/// Adds up payouts that were sent together. One's failure must not hide another's unknown outcome.
fn total<T: Sum>(payouts: Vec<Result<T, Error>>) -> Result<T, Error> {
    let errors = payouts.iter().filter_map(|payout| payout.as_ref().err());
    match errors.max_by_key(|error| error.is_unknown()) {
        Some(error) => Err(error.clone()),
        None => Ok(payouts.into_iter().flatten().sum()),
    }
}
