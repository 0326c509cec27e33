//! The hot key's money for fees. Receipts at a frozen hub have a deadline, and their payout goes to the
//! payee. So the key keeps one fee for each pair with an open receipt, which is what Solana takes to
//! present it. Whatever can wait leaves those alone, and no further pair is taken without one.

use std::{collections::hash_map::Entry, convert::Infallible, pin::pin, sync::Arc, time::Duration};

use foldhash::HashMap;
use meterline_client::KEPT_FEES;
use meterline_payments::Fee;
use meterline_protocol::{AccountId, Amount, HubId};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout_at},
};

use crate::{Error, Keeper, Storage, hubs::Hubs, pace::rest_after, watch::KEY_INTERVAL};

/// The longest that a new pair's payment waits for the key's balance, and for a count of the pairs.
const PATIENCE: Duration = Duration::from_secs(1);
/// Beside the pairs' own: one to freeze the hub or prove its fraud, and one to set the float's target.
const FURTHER_FEES: u64 = 2;
/// The pairs are counted again once they have doubled, and grown by this many.
const SLACK: usize = 1 << 16;

#[derive(Default)]
pub struct Fees {
    pairs: Arc<Mutex<OpenPairs>>,
    is_wanted: Notify,
    has_looked: Notify,
}

/// The pairs that may have an open receipt. Only a count in the store removes one.
#[derive(Default)]
struct OpenPairs {
    /// Each has the number of counts that had begun when it was last known to be open.
    seen: HashMap<AccountId, u64>,
    /// How many first payments of each pair are at their hub. No count removes these.
    paying: HashMap<AccountId, u32>,
    counts: u64,
    /// What the last count found.
    counted: Option<usize>,
    /// How many fees the hot key had, when the ledger last answered.
    fees: Option<u64>,
    looked: Option<Instant>,
}

pub struct HeldFee {
    pairs: Arc<Mutex<OpenPairs>>,
    account: AccountId,
}

impl Drop for HeldFee {
    fn drop(&mut self) {
        if let Entry::Occupied(mut holds) = self.pairs.lock().paying.entry(self.account) {
            *holds.get_mut() -= 1;
            if *holds.get() == 0 {
                holds.remove();
            }
        }
    }
}

impl OpenPairs {
    fn len(&self) -> u64 {
        let unseen = self.paying.keys().filter(|it| !self.seen.contains_key(it));
        (self.seen.len() + unseen.count()) as u64
    }

    fn is_full(&self) -> bool {
        let room = self.fees.unwrap_or(0).saturating_sub(FURTHER_FEES);
        (self.seen.len() + self.paying.len()) as u64 >= room && self.len() >= room
    }

    fn has_room_for(&self, account: AccountId) -> bool {
        !self.is_full() || self.seen.contains_key(&account) || self.paying.contains_key(&account)
    }

    fn note(&mut self, account: AccountId) {
        self.seen.insert(account, self.counts);
    }

    fn begin_count(&mut self) -> u64 {
        self.counts += 1;
        self.counts
    }

    /// A pair that has paid since the count began stays, whatever the count found.
    fn end_count(&mut self, count: u64, open: &[AccountId]) {
        self.seen.retain(|_, seen| *seen >= count);
        for account in open {
            self.seen.entry(*account).or_insert(count);
        }
        self.counted = Some(self.seen.len());
    }
}

impl Keeper {
    /// Whether new pairs are refused, since the hot key could not pay for presenting their receipts.
    pub fn lacks_fees_for_new_pairs(&self) -> bool {
        let pairs = self.hubs.fees.pairs.lock();
        if pairs.is_full() && pairs.looked.is_none_or(|it| it.elapsed() >= KEY_INTERVAL) {
            self.hubs.fees.is_wanted.notify_one();
        }
        pairs.is_full()
    }
}

impl Hubs {
    pub fn note_open_pair(&self, account: AccountId) {
        self.fees.pairs.lock().note(account);
    }

    /// Whether a receipt of this pair could be presented. While the ledger is away, its last word counts.
    pub async fn fee_for(&self, account: AccountId) -> Fee {
        let Fees { pairs, is_wanted, has_looked } = &self.fees;
        let must_wait = {
            let pairs = pairs.lock();
            if pairs.seen.contains_key(&account) {
                return Fee::Kept;
            }
            let must_wait = pairs.is_full() || pairs.looked.is_none();
            if !must_wait && pairs.looked.is_some_and(|it| it.elapsed() >= KEY_INTERVAL) {
                is_wanted.notify_one();
            }
            must_wait
        };
        if !must_wait {
            return Fee::Spare;
        }
        // It is boxed, or the state of this rare step would be part of every payment.
        Box::pin(async {
            let mut looked = pin!(has_looked.notified());
            looked.as_mut().enable();
            is_wanted.notify_one();
            let _ = timeout_at(Instant::now() + PATIENCE, looked).await;
            let mut pairs = pairs.lock();
            pairs.looked.get_or_insert_with(Instant::now);
            if pairs.has_room_for(account) { Fee::Spare } else { Fee::Lacking }
        })
        .await
    }

    /// Sets a [spare](Fee::Spare) fee aside while the pair's voucher is at its hub, unless others have
    /// taken the last. The pair must be [noted](Self::note_open_pair) before that ends, if it has paid.
    pub fn hold_fee(&self, account: AccountId) -> Option<HeldFee> {
        let mut pairs = self.fees.pairs.lock();
        pairs.has_room_for(account).then(|| {
            *pairs.paying.entry(account).or_default() += 1;
            HeldFee { pairs: self.fees.pairs.clone(), account }
        })
    }

    /// A process must know its fees before it sells, since the ledger may be away by then.
    pub async fn learn_fees(&self) -> Result<(), Error> {
        let is_known = self.fees.pairs.lock().fees.is_some();
        if is_known { Ok(()) } else { self.look_at_fees().await }
    }

    /// Looks whenever a payment asks for that, and rests in between.
    pub async fn keep_counting_pairs(&self) -> Infallible {
        let mut was_full = false;
        loop {
            self.fees.is_wanted.notified().await;
            let began = Instant::now();
            if let Err(error) = self.look_at_fees().await {
                tracing::debug!(%error, "cannot count the fees for presenting just now");
            }
            let (is_full, open) = {
                let mut pairs = self.fees.pairs.lock();
                pairs.looked = Some(Instant::now());
                (pairs.is_full(), pairs.seen.len())
            };
            self.fees.has_looked.notify_waiters();
            if !std::mem::replace(&mut was_full, is_full) && is_full {
                tracing::warn!(
                    open,
                    "new pairs wait for money on the hot key: it needs a fee for each pair with an open receipt"
                );
            }
            sleep(rest_after(began).max(PATIENCE / 2)).await;
        }
    }

    async fn look_at_fees(&self) -> Result<(), Error> {
        let fees = self.read_fees().await?;
        let must_count = {
            let pairs = self.fees.pairs.lock();
            let open = pairs.seen.len();
            pairs.len() + FURTHER_FEES >= fees
                || pairs.counted.is_none_or(|counted| open > 2 * counted + SLACK)
        };
        // Only a count shows the pairs of other instances.
        if must_count || matches!(self.store, Storage::Postgres(_)) {
            self.count_open_pairs().await?;
        }
        self.fees.pairs.lock().fees = Some(fees);
        Ok(())
    }

    /// How many fees the hot key can pay.
    pub async fn read_fees(&self) -> Result<u64, Error> {
        let client = self.provider.client();
        let balance = client.ledger().balance(self.provider.key().public()).await?;
        Ok(balance.0.checked_div(client.terms().await?.fee.0).unwrap_or(u64::MAX))
    }

    async fn count_open_pairs(&self) -> Result<Vec<AccountId>, Error> {
        let (count, mut open) = (self.fees.pairs.lock().begin_count(), Vec::new());
        for (hub, takings) in self.store.takings().await? {
            if takings.is_open() {
                open.extend(self.store.receipts(hub).await?.iter().map(|it| it.0.account));
            }
        }
        open.sort_unstable();
        open.dedup();
        self.fees.pairs.lock().end_count(count, &open);
        Ok(open)
    }

    /// How many fees must stay on the hot key. The windows of the `closed` hubs are over.
    pub async fn kept_fees(&self, closed: &[HubId]) -> Result<u64, Error> {
        let open = self.count_open_pairs().await?;
        let pairs = open.iter().filter(|it| !closed.contains(&it.hub)).count() as u64;
        Ok(KEPT_FEES.max(pairs + FURTHER_FEES))
    }

    /// As [`Self::kept_fees`], without reading the store. It may be too high.
    pub fn known_kept_fees(&self) -> u64 {
        KEPT_FEES.max(self.known_open_pairs() + FURTHER_FEES)
    }

    pub fn known_open_pairs(&self) -> u64 {
        self.fees.pairs.lock().seen.len() as u64
    }

    /// What the hot key has beyond the kept fees. It counts the pairs only if they leave no other.
    pub async fn spare_money(&self) -> Result<Amount, Error> {
        let client = self.provider.client();
        let balance = client.ledger().balance(self.provider.key().public()).await?;
        let fee = client.terms().await?.fee;
        let beyond = |kept| balance.saturating_sub(Amount(fee.0.saturating_mul(kept)));
        let (spare, has_counted) =
            (beyond(self.known_kept_fees()), self.fees.pairs.lock().counted.is_some());
        if has_counted && (spare >= fee || beyond(KEPT_FEES) < fee) {
            return Ok(spare);
        }
        Ok(beyond(self.kept_fees(&[]).await?))
    }

    /// How many fees that is.
    pub async fn spare_fees(&self) -> Result<u64, Error> {
        let fee = self.provider.client().terms().await?.fee;
        Ok(self.spare_money().await?.0.checked_div(fee.0).unwrap_or(u64::MAX))
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::AccountIndex;

    use super::*;

    #[test]
    fn a_count_removes_only_the_pairs_that_have_not_paid_since_it_began() {
        let [closed, open, during] =
            [0, 1, 2].map(|it| AccountId { hub: HubId(0), index: AccountIndex(it) });
        let mut pairs = OpenPairs { fees: Some(3 + FURTHER_FEES), ..OpenPairs::default() };
        pairs.note(closed);
        pairs.note(open);
        let count = pairs.begin_count();
        pairs.note(during);
        assert!(pairs.is_full());
        pairs.end_count(count, &[open]);
        assert_eq!(
            [closed, open, during].map(|it| pairs.seen.contains_key(&it)),
            [false, true, true]
        );
        assert!(!pairs.is_full());
        let count = pairs.begin_count();
        pairs.end_count(count, &[]);
        assert!(pairs.seen.is_empty());
    }
}
