//! The steps that were taken for [`super::Purpose::RetriedWork`], each with its attempt, the
//! attempts that were sent and not refused, and [`Request`]s. All are remembered for at least a day.

use meterline_protocol::{AccountId, Amount, AttemptId, HubId, Submission};
use rusqlite::{Connection, OptionalExtension};

use super::{Store, db};
use crate::{Error, Request, sales::Day};

/// An attempt, its account, and the pair's totals before and after it.
pub type Step = (AttemptId, AccountId, Amount, Amount);

/// If the step was taken, returns whether it was recovered, and so has no receipt.
pub fn find(db: &Connection, step: Step) -> db::Result<Option<bool>> {
    let mut select = db.prepare_cached("SELECT is_recovered FROM retries WHERE payment = ?")?;
    Ok(select.query_row([borsh::to_vec(&step)?], |row| row.get(0)).optional()?)
}

pub fn insert(db: &Connection, step: Step, today: Day, is_recovered: bool) -> db::Result<()> {
    let mut insert = db.prepare_cached("INSERT OR IGNORE INTO retries VALUES (?, ?, ?)")?;
    insert.execute((borsh::to_vec(&step)?, today.0, is_recovered))?;
    Ok(())
}

pub fn steps(db: &Connection, wanted: impl Fn(AccountId) -> bool) -> db::Result<Vec<(Step, bool)>> {
    let mut select = db.prepare("SELECT payment, is_recovered FROM retries")?;
    let mut steps = Vec::new();
    for row in select.query_map([], |row| Ok((row.get::<_, Vec<u8>>(0)?, row.get(1)?)))? {
        let (bytes, is_recovered) = row?;
        let step @ (_, account, ..): Step = db::decode(&bytes)?;
        steps.extend(wanted(account).then_some((step, is_recovered)));
    }
    Ok(steps)
}

pub fn attempts(
    db: &Connection,
    wanted: impl Fn(AccountId) -> bool,
) -> db::Result<Vec<Submission>> {
    let mut select = db.prepare("SELECT submission FROM attempts")?;
    let mut attempts = Vec::new();
    for row in select.query_map([], |row| row.get::<_, Vec<u8>>(0))? {
        let submission: Submission = db::decode(&row?)?;
        attempts.extend(wanted(submission.voucher.account).then_some(submission));
    }
    Ok(attempts)
}

pub fn requests(db: &Connection) -> db::Result<Vec<(AttemptId, Request)>> {
    let mut select = db.prepare("SELECT attempt, body FROM requests")?;
    let rows = select.query_and_then([], |row| {
        Ok((AttemptId(row.get(0)?), db::decode(&row.get::<_, Vec<u8>>(1)?)?))
    })?;
    rows.collect()
}

impl Store {
    /// Changes a request atomically, and syncs it.
    pub(crate) async fn update_request<T: Send + 'static>(
        &self,
        AttemptId(id): AttemptId,
        change: impl Fn(&mut Request) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let update = move |db: &Connection, _: &mut _| {
            let select = "SELECT body FROM requests WHERE attempt = ?";
            let body: Option<Vec<u8>> = db.query_row(select, [id], |row| row.get(0)).optional()?;
            let mut request = body.as_deref().map(db::decode).transpose()?.unwrap_or_default();
            let value = change(&mut request);
            let row = (id, Day::today().0, borsh::to_vec(&request)?);
            db.execute("INSERT OR REPLACE INTO requests VALUES (?, ?, ?)", row)?;
            Ok(value)
        };
        let (value, _) = self.blocking(move |it| db::commit(&mut it.writer.lock(), update)).await?;
        self.synced().await.map(|()| value)
    }

    /// The steps of one pair, each with whether it was recovered, and so has no receipt.
    /// It reads the whole table, and so is only for rare occasions.
    pub(crate) async fn steps_of(&self, pair: AccountId) -> Result<Vec<(Step, bool)>, Error> {
        self.read(move |db| steps(db, |account| account == pair)).await
    }

    /// The attempts of one pair that were sent, and not refused. It reads the whole table too.
    pub(crate) async fn attempts_of(&self, pair: AccountId) -> Result<Vec<Submission>, Error> {
        self.read(move |db| attempts(db, |account| account == pair)).await
    }

    pub(crate) async fn steps_at(&self, hub: HubId) -> Result<Vec<(Step, bool)>, Error> {
        self.read(move |db| steps(db, |account| account.hub == hub)).await
    }

    pub(crate) async fn attempts_at(&self, hub: HubId) -> Result<Vec<Submission>, Error> {
        self.read(move |db| attempts(db, |account| account.hub == hub)).await
    }

    /// Remembers it for a day from now, and `more_days`, in place of any earlier term.
    pub(crate) async fn remember_attempt(
        &self,
        submission: Submission,
        more_days: u32,
    ) -> Result<(), Error> {
        let insert = move |db: &Connection, _: &mut _| {
            let row = (borsh::to_vec(&submission)?, Day::today().0 + more_days);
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
    pub(crate) async fn remember_step(&self, step: Step) -> Result<(), Error> {
        self.blocking(move |shared| insert(&shared.writer.lock(), step, Day::today(), true))
            .await?;
        self.synced().await
    }
}
