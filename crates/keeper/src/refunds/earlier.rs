//! What earlier releases have left. Release 0.2.0 refunded by plain transfers, which name no refund.
//!
//! The ledger is made to count those that the store knows, so that no older copy repeats them. Credit
//! that an old backup has brought back may have gone by one that nobody knows, so it is never released.
//!
//! For that the ledger takes the hot key's word, and so would take its thief's. So the counts are
//! locked as soon as there is nothing left to count.

use std::{collections::BTreeSet, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use meterline_orders::{Command, Item, RefundStep, Rows};
use meterline_protocol::{
    AccountId, Amount, PublicKey,
    ledger::{Action, BLOCK_INTERVAL, Rejection, Repaid, Repayment, StorePosition},
};
use tokio::time::{sleep, timeout};

use super::{Obstacle, Result, WARNING_INTERVAL};
use crate::{Error, Keeper, exposure::sum, hubs::Hubs, sales::Day, storage::Memo};

const SIGNERS_AT_ONCE: usize = 32;
/// A refund is dated by the store's clock, which may be this far behind ours.
const SLACK_MS: u64 = 3600 * 1000;
/// The longest that a start waits for the lock.
const STARTING_PATIENCE: Duration = BLOCK_INTERVAL.saturating_mul(3);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct AreCounted {
    /// All that had been begun by then are counted.
    until_ms: Option<u64>,
    is_done: bool,
}

impl Memo for AreCounted {
    const NAME: &str = "refunds are counted";
    const ID: u64 = 20;
}

/// Only this release writes it, so a backup that lacks it is an earlier one's.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct IsVetted(bool);

impl Memo for IsVetted {
    const NAME: &str = "restored credit is vetted";
    const ID: u64 = 23;
}

impl Hubs {
    /// It must come before the store's first sale under this release. A store that has replaced another
    /// may be a backup, even if it knows no ancestor: release 0.2.0 noted none.
    pub async fn vet_restored_credit(&self) -> Result<(), Error> {
        let Self { store, .. } = self;
        if store.update(|it: &mut IsVetted| it.0).await? {
            return Ok(());
        }
        if !store.ancestors().await?.is_empty() || store.predecessor().await?.is_some() {
            let doubts =
                store.accounts().await?.signers.into_iter().filter_map(|(signer, rows)| {
                    let transfer = rows.refunds.and_then(|it| it.transfer).map(|it| it.amount);
                    let pledged = rows.balance.pledged;
                    let amount = pledged.saturating_add(transfer.unwrap_or_default());
                    (amount > Amount::ZERO)
                        .then_some((signer, RefundStep::Doubt { pledged, amount }))
                });
            let doubt = |(signer, step)| async move {
                let saved = store.orders().run(signer, Command::Refund(step), None).await;
                saved.map(drop).map_err(|why| store.unavailable(why))
            };
            let doubts = stream::iter(Vec::from_iter(doubts)).map(Ok);
            doubts.try_for_each_concurrent(SIGNERS_AT_ONCE, doubt).await?;
        }
        store.update(|it: &mut IsVetted| it.0 = true).await
    }

    /// For a start, so that the provider has a float before its first sale. Only then does the ledger
    /// note its presented receipts for refunds. What this leaves undone is done after the counting.
    pub async fn lock_counts_unless_refunded(&self) {
        let lock = async {
            if !self.float().await?.has_locked_counts {
                let days = self.store.sales(Day(0)..).await?;
                if days.values().all(|it| !it.sold.contains_key(&Item::refund())) {
                    self.lock_counts().await?;
                }
            }
            Result::<()>::Ok(())
        };
        let _ = timeout(STARTING_PATIENCE, lock).await;
    }

    async fn lock_counts(&self) -> Result {
        if self.float().await?.has_locked_counts {
            return Ok(());
        }
        if self.spare_fees().await? == 0 {
            return Err(Obstacle::Unlocked);
        }
        let (provider, ledger) = (self.provider.id(), self.provider.client().ledger());
        let lock = Action::LockCounts { provider, is_locked: true };
        ledger.execute(&self.provider.key(), lock).await?;
        Ok(())
    }
}

impl Keeper {
    pub(super) async fn count_earlier_refunds(&self) {
        // A try may read every signer's row.
        for pause in (0..).map(|tries: u32| WARNING_INTERVAL * (1 << tries.min(6))) {
            match self.try_to_count().and_then(|()| self.hubs.lock_counts()).await {
                Ok(()) => return,
                Err(why @ Obstacle::Unlocked) => tracing::warn!("{why}"),
                Err(why) => {
                    tracing::warn!(%why, "the ledger does not count all earlier refunds yet")
                }
            }
            sleep(pause).await;
        }
    }

    async fn try_to_count(&self) -> Result {
        let (was_done, until_ms) =
            self.store().update(|it: &mut AreCounted| (it.is_done, it.until_ms)).await?;
        if was_done {
            return Ok(());
        }
        let refunded =
            self.refunded_since(Day::of(until_ms.unwrap_or(0).saturating_sub(SLACK_MS))).await?;
        let unfinished = refunded.iter().find(|it| has_plain_transfer(&it.1)).map(|it| it.0);
        let count = |(signer, rows)| self.count_refunds_of(signer, rows);
        stream::iter(refunded).map(Ok).try_for_each_concurrent(SIGNERS_AT_ONCE, count).await?;
        if let Some(signer) = unfinished {
            return Err(Obstacle::Undecided(signer));
        }
        Ok(self.store().update(|it: &mut AreCounted| it.is_done = true).await?)
    }

    async fn refunded_since(&self, day: Day) -> Result<Vec<(PublicKey, Rows)>> {
        let days = self.store().sales(day..).await?;
        let refunds = days.values().filter_map(|it| it.sold.get(&Item::refund()));
        let accounts = BTreeSet::from_iter(refunds.flat_map(|it| it.keys().copied()));
        if accounts.is_empty() {
            return Ok(Vec::new());
        }
        let is_among_them = |rows: &Rows| {
            let mut paid = rows.refunds.iter().flat_map(|it| it.paid.keys());
            paid.any(|it| accounts.contains(it)) || has_plain_transfer(rows)
        };
        Ok(self
            .store()
            .accounts()
            .await?
            .signers
            .into_iter()
            .filter(|it| is_among_them(&it.1))
            .collect())
    }

    async fn count_refunds_of(&self, signer: PublicKey, rows: Rows) -> Result {
        let (ledger, provider) = (self.client().ledger(), self.provider().id());
        let (row, origin) =
            (rows.refunds.unwrap_or_default(), self.origin(&self.store().ancestors().await?));
        let totals = sum(rows.pairs.values().map(|it| it.newest));
        // A restored store has these, and no pairs' rows.
        for account in Vec::from_iter(row.accounts()) {
            let (counts, before) = (self.repaid(signer, origin).await?, row.paid_for(account));
            if is_counted(&counts, account, before) {
                continue;
            }
            if self.hubs.float().await?.has_locked_counts {
                return Err(Obstacle::Uncounted(signer));
            }
            // No payer waits for this, so it waits for a mirror's next free account.
            if ledger.repay_rent(provider, account).await? > Amount::ZERO {
                return Err(Obstacle::Ledger(Rejection::QueueFull.into()));
            }
            if self.hubs.spare_fees().await? < SIGNERS_AT_ONCE as u64 {
                return Err(Obstacle::NoFees(before));
            }
            self.hubs.become_named().await?;
            // This may be a copy that nobody uses, so it must outdate no other.
            let position =
                StorePosition { store: self.store().instance(), generation: 0, records: 0 };
            let (amount, seen) = (Amount::ZERO, Repaid::sum(&counts, origin));
            let repayment =
                Repayment { provider, position, origin, account, amount, before, seen, totals };
            ledger.execute(&self.provider().key(), self.provider().repay(repayment)).await?;
        }
        Ok(())
    }
}

/// Whether the ledger's `counts` for our origin have the `paid` that has gone back for this account.
pub(super) fn is_counted(counts: &[Repaid], account: AccountId, paid: Amount) -> bool {
    let find = |account| counts.iter().find(|it| it.account == account);
    let is_shared = find(Repaid::OTHERS).is_some();
    find(account).map_or(is_shared || paid == Amount::ZERO, |it| it.total >= paid)
}

fn has_plain_transfer(rows: &Rows) -> bool {
    let transfer = rows.refunds.as_ref().and_then(|it| it.transfer.as_ref());
    transfer.is_some_and(|it| matches!(it.transaction.body.action, Action::Transfer { .. }))
}
