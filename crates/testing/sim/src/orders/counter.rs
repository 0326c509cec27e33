//! Takes bare vouchers into the first store, as `accept` does beside gateways, with a stand-in for
//! the keeper's tally.

use std::{sync::Arc, time::Duration};

use meterline_client::{Error, Outcome, Provider};
use meterline_orders::{AttemptKey, Tallied};
use meterline_protocol::{AccountId, Amount, Epoch, PublicKey, Voucher};
use tokio::time::sleep;

use super::{Seller, store::Database};

/// Money that a store took from a pair.
#[derive(Clone, Copy)]
pub struct Taking {
    pub amount: Amount,
    pub total: Amount,
    /// Whether it is a receipt's step, which ends at `total`. Otherwise it lies anywhere below.
    pub is_step: bool,
}

/// A payer shows a voucher here too. Its receipt is saved only after `delay`.
pub async fn accept(
    seller: Arc<Seller>,
    provider: Provider,
    (signer, voucher): (PublicKey, Voucher),
    delay: Duration,
) {
    let Voucher { account, total, .. } = voucher;
    let price = {
        let mut database = seller.stores[0].lock();
        database.bare_pairs.insert(account);
        total.saturating_sub(database.highest(signer, account))
    };
    if price == Amount::ZERO {
        return;
    }
    let mut outcome = provider.accept(voucher, Some(price)).await;
    while let Outcome::Unknown { submission, why } = &outcome
        && !matches!(why, Error::Inconclusive { .. })
    {
        sleep(delay + Duration::from_millis(10)).await;
        outcome = provider.submit(*submission).await;
    }
    sleep(delay).await;
    let database = &mut *seller.stores[0].lock();
    let books = database.books.entry(signer).or_default();
    match outcome {
        Outcome::Paid(receipt) if Some(receipt.statement.epoch) > database.fence => {
            (books.bare, books.evidence) = (books.bare + price, books.evidence.max(total));
            let taking = Taking { amount: price, total, is_step: true };
            database.takings.entry(account).or_default().push(taking);
            seller.tally("BareVoucherTaken");
        }
        Outcome::Refused(_) => {}
        _ => books.recoverable += price,
    }
}

impl Database {
    fn highest(&self, signer: PublicKey, account: AccountId) -> Amount {
        let pair = self.table.get(signer).and_then(|rows| rows.pairs.get(&account));
        let taken = self.takings.get(&account).into_iter().flatten().map(|it| it.total);
        taken.chain(pair.map(|it| it.newest)).max().unwrap_or_default()
    }

    /// `leaf` is the pair's total in the root of `epoch`, or with no epoch in the frozen root.
    pub fn tally(
        &mut self,
        account: AccountId,
        mut attempts: Vec<AttemptKey>,
        (leaf, epoch): (Amount, Option<Epoch>),
    ) -> Option<Tallied> {
        self.fence = self.fence.max(epoch.or(Some(Epoch(u32::MAX))));
        let ceiling = if epoch.is_some() { leaf } else { Amount::MAX };
        let (_, rows) = self.table.iter().find(|(_, rows)| rows.pairs.contains_key(&account))?;
        attempts.retain(|key| key.total <= ceiling);
        let open = rows.attempts_of(account).filter(|(key, _)| key.total <= ceiling).count();
        let takings = self.takings.get(&account).into_iter().flatten();
        let takings = takings.filter(|it| it.total <= ceiling || !it.is_step);
        let total = takings.clone().map(|it| it.total).fold(leaf, Amount::max);
        (open > 0 && open == attempts.len() && total <= ceiling).then(|| Tallied {
            attempts,
            total,
            taken: takings.map(|it| it.amount).sum::<Amount>() + rows.pairs[&account].over_cap,
            start: Amount::ZERO,
            recovered: Amount::ZERO,
            is_frozen: epoch.is_none(),
        })
    }
}
