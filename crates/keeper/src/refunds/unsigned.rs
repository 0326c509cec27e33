//! Notices a refund from the float that this store has not debited. Someone else then has the hot key,
//! or another copy of the store is at work, and could give back whatever we go on to earn.

use std::{collections::BTreeMap, convert::Infallible};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_orders::Item;
use meterline_protocol::{Amount, PublicKey, ledger::TransactionId};
use tokio::time::{Instant, sleep};

use crate::{
    Error, Keeper, exposure::sum, hubs::Hubs, pace::rest_after, sales::Day, storage::Memo,
    watch::KEY_INTERVAL,
};

/// A refund is booked on the day of its beginning, and is taken back there if it fails.
const OPEN_DAYS: u32 = 2;

/// The float may have refunded `before`, and all that the store has booked from the day `from` on.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Baseline {
    /// Another store or another hot key starts afresh.
    owner: (u64, PublicKey),
    from: Day,
    before: i128,
}

impl Memo for Option<Baseline> {
    const NAME: &str = "signed refunds";
    const ID: u64 = 22;
}

impl Hubs {
    pub async fn transfers_under_way(&self) -> Result<BTreeMap<TransactionId, Amount>, Error> {
        let open = self.store.open_refunds(None, u32::MAX as usize).await?;
        let transfers = open.into_iter().filter_map(|it| it.1.row.transfer);
        Ok(transfers.map(|it| (it.transaction.id(), it.amount)).collect())
    }

    async fn booked_refunds(&self, from: Day) -> Result<BTreeMap<Day, i128>, Error> {
        let days = self.store.sales(from..).await?.into_iter().map(|(day, sales)| {
            let refunds = sales.sold.get(&Item::refund()).into_iter().flatten();
            (day, refunds.map(|it| i128::from(it.1.charged)).sum())
        });
        Ok(days.collect())
    }

    /// It takes all refunds so far for ours. One that is under way may yet be paid, or be taken back.
    async fn draw_baseline(&self, owner: (u64, PublicKey)) -> Result<Baseline, Error> {
        let from = Day(Day::today().0.saturating_sub(OPEN_DAYS));
        let mut open = self.transfers_under_way().await?;
        let booked = self.booked_refunds(from).await?.values().sum::<i128>();
        open.extend(self.transfers_under_way().await?);
        let refunded = self.float().await?.refunded.saturating_add(sum(open.into_values()));
        Ok(Baseline { owner, from, before: i128::from(refunded.0) - booked })
    }

    /// Reads the store's books only if the float has refunded more than was `explained`. Returns what is now.
    pub async fn check_refunds(&self, explained: Amount) -> Result<Amount, Error> {
        let float = self.float().await?;
        self.refunds.lock().float = float.held;
        if float.refunded <= explained && self.refunds.lock().has_baseline {
            return Ok(explained);
        }
        let owner = (self.store.instance(), self.provider.info().await?.key);
        let saved = self.store.update(|it: &mut Option<Baseline>| *it).await?;
        let mut baseline = match saved.filter(|it| it.owner == owner) {
            Some(baseline) => baseline,
            None => self.draw_baseline(owner).await?,
        };
        let mut unsigned = 0;
        if float.refunded > Amount::ZERO {
            let booked = self.booked_refunds(baseline.from).await?;
            unsigned =
                i128::from(float.refunded.0) - baseline.before - booked.values().sum::<i128>();
            baseline.from = baseline.from.max(Day(Day::today().0.saturating_sub(OPEN_DAYS)));
            baseline.before += booked.range(..baseline.from).map(|it| it.1).sum::<i128>();
        }
        let save = move |it: &mut Option<Baseline>| {
            if *it == saved {
                *it = Some(baseline);
            }
        };
        self.store.update(save).await?;
        let unsigned = Amount(unsigned.clamp(0, u64::MAX.into()) as u64);
        let mut vitals = self.refunds.lock();
        vitals.has_baseline = true;
        if std::mem::replace(&mut vitals.unsigned, unsigned) < unsigned {
            tracing::error!("selling has stopped: {}", Unsigned(unsigned));
        }
        Ok(float.refunded.saturating_sub(unsigned))
    }
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the float has paid {0} in refunds that this store did not sign. If the hot key is stolen, have \
     the payee replace it. If they were another copy's, stop that and run `meterline refunds --vouch`"
)]
pub struct Unsigned(Amount);

impl Keeper {
    /// No call may start while this fails.
    pub fn check_refunds_are_ours(&self) -> Result<(), Unsigned> {
        let unsigned = self.hubs.refunds.lock().unsigned;
        if unsigned > Amount::ZERO { Err(Unsigned(unsigned)) } else { Ok(()) }
    }

    /// Takes the caller's word that all refunds so far were the provider's own.
    pub async fn vouch_for_refunds(&self) -> Result<(), Error> {
        let owner = (self.store().instance(), self.provider().info().await?.key);
        let baseline = self.hubs.draw_baseline(owner).await?;
        self.store().update(move |it: &mut Option<Baseline>| *it = Some(baseline)).await?;
        self.store().synced().await
    }

    pub(super) async fn keep_checking_refunds(&self) -> Infallible {
        let (mut explained, mut key) = (Amount::ZERO, self.provider().key().public());
        let mut rest = KEY_INTERVAL;
        loop {
            sleep(rest).await;
            let (began, now) = (Instant::now(), self.provider().key().public());
            // A new key needs its baseline before a thief of that key could act.
            if std::mem::replace(&mut key, now) != now {
                self.hubs.refunds.lock().has_baseline = false;
            }
            match self.hubs.check_refunds(explained).await {
                Ok(now) => explained = now,
                Err(error) => tracing::debug!(%error, "cannot check the float's refunds just now"),
            }
            rest = rest_after(began).clamp(KEY_INTERVAL, 6 * KEY_INTERVAL);
        }
    }
}
