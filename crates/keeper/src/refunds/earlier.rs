//! Has the ledger count the refunds that release 0.2.0 made by plain transfers, so that no older copy
//! of the store repeats them. A repeat of this changes nothing, so it needs no record but of how far it has come.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::{StreamExt, TryStreamExt, stream};
use meterline_host::{Os, System};
use meterline_orders::{Item, Rows};
use meterline_protocol::{
    Amount, PublicKey,
    ledger::{Action, Rejection, Repaid, Repayment, StorePosition},
};
use tokio::time::sleep;

use super::{Obstacle, RefundPolicy, Result, WARNING_INTERVAL};
use crate::{
    Keeper,
    exposure::sum,
    sales::Day,
    storage::{Memo, Storage},
};

const SIGNERS_AT_ONCE: usize = 32;
/// A refund is dated by the store's clock, which may be this far behind ours.
const SLACK_MS: u64 = 3600 * 1000;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct AreCounted {
    /// All that had been begun by then are counted.
    until_ms: Option<u64>,
    /// A database is never done, since an instance of that release may refund from it at any time.
    is_done: bool,
}

impl Memo for AreCounted {
    const NAME: &str = "refunds are counted";
    const ID: u64 = 20;
}

impl Keeper {
    pub(super) async fn count_earlier_refunds(&self, policy: &RefundPolicy) {
        // A try may read every signer's row.
        for pause in (0..).map(|tries: u32| WARNING_INTERVAL * (1 << tries.min(6))) {
            match self.try_to_count(policy).await {
                Ok(true) => return,
                Ok(false) => {}
                Err(why) => {
                    tracing::warn!(%why, "the ledger does not count all earlier refunds yet")
                }
            }
            sleep(pause).await;
        }
    }

    /// Returns whether no further refund can be missing.
    async fn try_to_count(&self, policy: &RefundPolicy) -> Result<bool> {
        let now_ms = Os.unix_ms();
        let is_last = !matches!(self.store(), Storage::Postgres(_));
        let (was_done, until_ms) =
            self.store().update(|it: &mut AreCounted| (it.is_done, it.until_ms)).await?;
        if was_done && is_last {
            return Ok(true);
        }
        let refunded =
            self.refunded_since(Day::of(until_ms.unwrap_or(0).saturating_sub(SLACK_MS))).await?;
        let unfinished = refunded.iter().find(|it| has_plain_transfer(&it.1)).map(|it| it.0);
        let count = |(signer, rows)| self.count_refunds_of(signer, rows, policy);
        stream::iter(refunded).map(Ok).try_for_each_concurrent(SIGNERS_AT_ONCE, count).await?;
        if let Some(signer) = unfinished {
            return Err(Obstacle::Undecided(signer));
        }
        self.store()
            .update(move |it| *it = AreCounted { until_ms: Some(now_ms), is_done: is_last })
            .await?;
        Ok(is_last)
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

    async fn count_refunds_of(
        &self,
        signer: PublicKey,
        rows: Rows,
        policy: &RefundPolicy,
    ) -> Result {
        let (ledger, provider) = (self.client().ledger(), self.provider().id());
        let (row, origin) =
            (rows.refunds.unwrap_or_default(), self.origin(&self.store().ancestors().await?));
        let totals = sum(rows.pairs.values().map(|it| it.newest));
        // A restored store has these, and no pairs' rows.
        for account in Vec::from_iter(row.accounts()) {
            let (counts, before) = (self.repaid(signer, origin).await?, row.paid_for(account));
            if counts.iter().find(|it| it.account == account).map_or(Amount::ZERO, |it| it.total)
                >= before
            {
                continue;
            }
            // No payer waits for this, so it waits for a mirror's next free account.
            if ledger.repay_rent(provider, account).await? > Amount::ZERO {
                return Err(Obstacle::Ledger(Rejection::QueueFull.into()));
            }
            self.hubs.become_named().await?;
            // This may be a copy that nobody uses, so it must outdate no other.
            let position =
                StorePosition { store: self.store().instance(), generation: 0, records: 0 };
            let (amount, seen) = (Amount::ZERO, Repaid::sum(&counts, origin));
            let repayment =
                Repayment { provider, position, origin, account, amount, before, seen, totals };
            ledger.execute(&policy.key, self.provider().repay(repayment)).await?;
        }
        Ok(())
    }
}

fn has_plain_transfer(rows: &Rows) -> bool {
    let transfer = rows.refunds.as_ref().and_then(|it| it.transfer.as_ref());
    transfer.is_some_and(|it| matches!(it.transaction.body.action, Action::Transfer { .. }))
}
