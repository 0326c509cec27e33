//! A refund is debited before it is sent, and only its signer's row has the transfer. If that row is
//! damaged, the ledger's count shows whether the money has left, once the transfer can no longer land.

use std::collections::BTreeMap;

use meterline_client::Provider;
use meterline_orders::Item;
use meterline_protocol::{AccountId, Amount, Height, PublicKey, ledger::MAX_LIFETIME};

use super::{Repair, Result, Signer, sales::ADD_SALE};
use crate::{
    Error,
    postgres::{checksum::decode, writes::SaleWrite},
    sales::{Day, Totals},
};

/// A transaction can be admitted for one lifetime, and no queue is as long as another.
const BLOCKS_TO_LAND: u64 = 2 * MAX_LIFETIME;

/// An amount of refunds for each of some signers' accounts.
pub type Refunded = BTreeMap<(PublicKey, AccountId), Amount>;

impl Repair {
    /// All that the books show an account to have had back, and the last day of that.
    pub(super) async fn refunds_of(&self, account: AccountId) -> Result<(Amount, Day)> {
        let sql = "SELECT greatest(sum(charged), 0)::int8, coalesce(max(day), 0) FROM sale
                   WHERE (hub, account, route) = ($1, $2, $3)";
        let (hub, index) = (i32::from(account.hub.0), i64::from(account.index.0));
        let row = self.db.query(sql, &[&hub, &index, &&*Item::refund().route]).await?.remove(0);
        let (sum, day): (i64, i32) = (row.try_get(0)?, row.try_get(1)?);
        Ok((Amount(sum.cast_unsigned()), Day(day.cast_unsigned())))
    }

    /// The refunds in the books, of the signers whose rows were damaged while one was open.
    pub(super) async fn refunds_in_doubt(&self) -> Result<Refunded> {
        let mut booked = Refunded::new();
        self.db.script("BEGIN").await?;
        for row in self.db.query("SELECT key, body FROM signer WHERE is_refunding", &[]).await? {
            let Ok(key) = decode("signer", row.try_get(0)?) else { continue };
            if Signer::read(key, 0, row.try_get(1)?).is_err() {
                for &(account, _) in self.unlisted.get(&key).into_iter().flatten() {
                    booked.insert((key, account), self.refunds_of(account).await?.0);
                }
            }
        }
        if !booked.is_empty() && !self.damaged_sales().await?.is_empty() {
            booked.clear();
        }
        self.db.script("COMMIT").await.map(|()| booked)
    }

    /// Takes a signer's refunds that never left out of the books, and returns their sum.
    pub(super) async fn undo_unsent_refunds(&self, signer: PublicKey) -> Result<Amount> {
        let mut sum = Amount::ZERO;
        for (&(_, account), &amount) in self.unsent.iter().filter(|it| it.0.0 == signer) {
            let totals = Totals { charged: -amount.0.cast_signed(), calls: 0, written_off: 0 };
            let day = self.refunds_of(account).await?.1;
            let write = SaleWrite::new(0, day, &Item::refund(), account, totals);
            self.db.query(ADD_SALE, &[&vec![write]]).await?;
            sum += amount;
        }
        Ok(sum)
    }
}

/// The part of `booked` that the ledger has not paid, and never will.
pub async fn find_unsent(
    provider: &Provider,
    origin: u64,
    booked: Refunded,
) -> Result<Refunded, Error> {
    let ledger = provider.client().ledger();
    let first = ledger.reach(Height(0)).await?;
    let mut height = first;
    loop {
        let mut unsent = Refunded::new();
        for (&(signer, account), amount) in &booked {
            let counts = ledger.repaid(provider.id(), signer).await?;
            let paid = counts.iter().find(|it| (it.origin, it.account) == (origin, account));
            let rest = amount.saturating_sub(paid.map_or(Amount::ZERO, |it| it.total));
            unsent.extend((rest > Amount::ZERO).then_some(((signer, account), rest)));
        }
        if unsent.is_empty() || height.0 > first.0 + BLOCKS_TO_LAND {
            return Ok(unsent);
        }
        if height == first {
            tracing::warn!(
                blocks = BLOCKS_TO_LAND,
                "waiting for a damaged row's refund to be paid or to expire"
            );
        }
        height = ledger.reach(Height(height.0 + 1)).await?;
    }
}
