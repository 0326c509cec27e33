//! The steps that were taken for [`super::Purpose::RetriedWork`], each with its attempt, and the
//! attempts that were sent and not refused. Both are remembered for at least a day.

use meterline_protocol::{AccountId, Amount, AttemptId, Submission, Voucher};
use rusqlite::Connection;

use super::{Store, db};
use crate::{Error, sales::Day};

/// An attempt, its account, and the pair's totals before and after it.
pub type Step = (AttemptId, AccountId, Amount, Amount);

pub fn contains(db: &Connection, step: Step) -> db::Result<bool> {
    let mut select = db.prepare_cached("SELECT 1 FROM retries WHERE payment = ?")?;
    Ok(select.exists([borsh::to_vec(&step)?])?)
}

pub fn insert(db: &Connection, step: Step, today: Day, is_recovered: bool) -> db::Result<()> {
    let mut insert = db.prepare_cached("INSERT OR IGNORE INTO retries VALUES (?, ?, ?)")?;
    insert.execute((borsh::to_vec(&step)?, today.0, is_recovered))?;
    Ok(())
}

impl Store {
    /// The steps of one pair, each with whether it was recovered, and so has no receipt.
    /// It reads the whole table, and so is only for rare occasions.
    pub(crate) async fn steps_of(&self, pair: AccountId) -> Result<Vec<(Step, bool)>, Error> {
        self.read(move |db| {
            let mut select = db.prepare("SELECT payment, is_recovered FROM retries")?;
            let mut steps = Vec::new();
            for row in select.query_map([], |row| Ok((row.get::<_, Vec<u8>>(0)?, row.get(1)?)))? {
                let (bytes, is_recovered) = row?;
                let step @ (_, account, ..): Step = db::decode(&bytes)?;
                steps.extend((account == pair).then_some((step, is_recovered)));
            }
            Ok(steps)
        })
        .await
    }

    /// The attempts of one pair that were sent, and not refused. It reads the whole table too.
    pub(crate) async fn attempts_of(&self, pair: AccountId) -> Result<Vec<Submission>, Error> {
        self.read(move |db| {
            let mut select = db.prepare("SELECT submission FROM attempts")?;
            let mut attempts = Vec::new();
            for row in select.query_map([], |row| row.get::<_, Vec<u8>>(0))? {
                let submission: Submission = db::decode(&row?)?;
                attempts.extend((submission.voucher.account == pair).then_some(submission));
            }
            Ok(attempts)
        })
        .await
    }

    pub(crate) async fn remember_attempt(&self, submission: Submission) -> Result<(), Error> {
        let insert = move |db: &Connection, _: &mut _| {
            let row = (borsh::to_vec(&submission)?, Day::today().0);
            Ok(db.execute("INSERT OR REPLACE INTO attempts VALUES (?, ?)", row)?)
        };
        self.blocking(move |shared| db::commit(&mut shared.writer.lock(), insert)).await?;
        self.synced().await
    }

    pub(crate) async fn forget_attempt(&self, submission: Submission) -> Result<(), Error> {
        self.blocking(move |shared| {
            let row = [borsh::to_vec(&submission)?];
            shared.writer.lock().execute("DELETE FROM attempts WHERE submission = ?", row)?;
            Ok(())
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
        self.blocking(move |shared| insert(&shared.writer.lock(), step, Day::today(), true))
            .await?;
        self.synced().await
    }
}
