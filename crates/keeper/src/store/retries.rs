//! The steps that were taken for [`super::Purpose::RetriedWork`], each with its attempt. They are
//! remembered for at least a day.

use meterline_protocol::{AccountId, Amount, AttemptId, Voucher};
use rusqlite::Connection;

use super::{Store, db};
use crate::{Error, sales::Day};

/// An attempt, its account, and the pair's totals before and after it.
pub type Step = (AttemptId, AccountId, Amount, Amount);

pub fn contains(db: &Connection, step: Step) -> db::Result<bool> {
    let mut select = db.prepare_cached("SELECT 1 FROM retries WHERE payment = ?")?;
    Ok(select.exists([borsh::to_vec(&step)?])?)
}

pub fn insert(db: &Connection, step: Step, today: Day) -> db::Result<()> {
    let mut insert = db.prepare_cached("INSERT OR IGNORE INTO retries VALUES (?, ?)")?;
    insert.execute((borsh::to_vec(&step)?, today.0))?;
    Ok(())
}

impl Store {
    /// The step of the voucher's pair that ends nearest to its total, and not above it.
    /// It reads the whole table, and so is only for rare occasions.
    pub(crate) async fn nearest_step(&self, voucher: Voucher) -> Result<Option<Step>, Error> {
        self.read(move |db| {
            let mut select = db.prepare("SELECT payment FROM retries")?;
            let mut nearest: Option<Step> = None;
            for bytes in select.query_map([], |row| row.get::<_, Vec<u8>>(0))? {
                let step @ (_, account, _, total): Step = db::decode(&bytes?)?;
                let is_nearer = nearest.is_none_or(|(.., other)| total > other);
                if account == voucher.account && total <= voucher.total && is_nearer {
                    nearest = Some(step);
                }
            }
            Ok(nearest)
        })
        .await
    }

    /// Remembers a step that was recovered.
    pub(crate) async fn remember_step(
        &self,
        attempt: AttemptId,
        Voucher { account, total, .. }: Voucher,
        amount: Amount,
    ) -> Result<(), Error> {
        let step = (attempt, account, total.saturating_sub(amount), total);
        self.blocking(move |shared| insert(&shared.writer.lock(), step, Day::today())).await?;
        self.synced().await
    }
}
