//! What a provider's books need of the database.

use meterline_protocol::{Amount, ProviderId};

use super::{
    Database, Fault, Url,
    connection::Connection,
    head::Head,
    hubs,
    records::{SALES, read_sales},
};
use crate::{
    Error,
    payouts::{EarlierPayouts, Payouts, Reading},
    sales::{Day, Trading},
};

pub const PAYOUTS: &str = "payouts and gaps";
const EARLIER_PAYOUTS: &str = "payouts";

impl Database {
    pub(crate) async fn provider_of(url: &Url) -> Result<ProviderId, Error> {
        let read = async {
            let db = Connection::to_primary(url).await?;
            let head = db.unless_lost(url, Head::read(&db)).await?;
            head.ok_or_else(|| Fault::Refused("the database holds no store".into()))
        };
        Ok(read.await.map_err(|it| it.explain(url))?.owner.provider)
    }

    pub(crate) async fn trading(&self) -> Result<Trading, Error> {
        let read = async {
            let rows = self.shared.scans.query(SALES, &[&0_i64, &i64::MAX, &true]).await?;
            let (sums, sales): (Vec<_>, _) =
                rows.into_iter().partition(|row| row.get::<_, Option<i32>>(0).is_none());
            let mut trading = Trading { days: read_sales(sales)?, ..Trading::default() };
            for row in sums {
                let sum = Amount(row.try_get::<_, i64>(3)?.cast_unsigned());
                match row.try_get(1)? {
                    Some(hub) => drop(trading.taken.insert(hubs::id(hub)?, sum)),
                    None => trading.credit = sum,
                }
            }
            Ok(trading)
        };
        self.shared.checked(read).await
    }

    /// The sum of all payers' balances.
    pub(crate) async fn unspent(&self) -> Result<Amount, Error> {
        let read = async {
            let sql = "SELECT coalesce(sum(unspent), 0)::int8 FROM signer";
            Ok(self.shared.reads.query(sql, &[]).await?[0].try_get::<_, i64>(0)?)
        };
        Ok(Amount(self.shared.checked(read).await?.cast_unsigned()))
    }

    pub(crate) async fn payouts(&self) -> Result<Payouts, Error> {
        let read = self.shared.update_record(PAYOUTS, |it: &mut Option<Payouts>| it.clone());
        if let Some(payouts) = self.shared.checked(read).await? {
            return Ok(payouts);
        }
        let read = self.shared.update_record(EARLIER_PAYOUTS, |it: &mut EarlierPayouts| it.clone());
        Ok(self.shared.checked(read).await?.into())
    }

    pub(crate) async fn note_payouts(&self, day: Day, reading: Reading) -> Result<(), Error> {
        let known = self.payouts().await?;
        let note = self.shared.update_record(PAYOUTS, |it: &mut Option<Payouts>| {
            it.get_or_insert_with(|| known.clone()).note(day, &reading);
        });
        self.shared.checked(note).await
    }
}
