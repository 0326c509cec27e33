//! The database's [history](crate::anchors). Its writer is the server, so all instances share a run.
//! To use a copy of the files, a server must be started on it or be promoted, which begins another.

use std::sync::Arc;

use meterline_protocol::anchor::Anchor;
use tokio::{sync::Mutex, time::timeout};
use tokio_postgres::Row;

use super::{
    Database, Fault, Result, Shared,
    checksum::{seal, unseal},
    connection::Connection,
    head,
    lease::RENEWAL_INTERVAL,
    session::{LOST_COMMITS, Target},
};
use crate::{
    Error,
    anchors::{Evidence, History, LACKS_A_SALE, Progress, Step, Verdict, Witnesses},
};

/// It is no memo, since a database that had lost it would pass for the newest or for an old copy.
const NAME: &str = "history";

/// As [`Connection::run`].
macro_rules! server_run {
    () => {
        "extract(epoch FROM pg_postmaster_start_time()) || '/' || left(pg_walfile_name(pg_current_wal_lsn()), 8)"
    };
}

const READ: &str = concat!(
    "SELECT body, coalesce(version, 0), ",
    server_run!(),
    " FROM (SELECT) AS once LEFT JOIN record ON name = $1"
);
/// It conflicts on any other server than the one that was read.
const WRITE: &str = concat!(
    "SELECT save_record($1, $2, $3, $4, CASE WHEN ",
    server_run!(),
    " = $7 THEN $5::int8 ELSE -1 END, $6), now_ms()"
);

/// A session that was dropped for its age had all its commits. `dropped_ms` is 23 hours or more
/// behind the copy's own time, which leaves that much for a clock that was ahead.
const LACKS_COMMIT: &str = "
    SELECT FROM store LEFT JOIN session ON id = $1
    WHERE coalesce(commits < $2, dropped_ms + 82800000 < $3)";

/// What [`READ`] has found.
fn history(rows: &[Row]) -> Result<History> {
    match rows[0].try_get::<_, Option<&[u8]>>(0)? {
        Some(body) => unseal("record", NAME, body),
        None => Ok(History::default()),
    }
}

/// A file's history goes on in the database that takes its place.
pub async fn import(db: &Connection, history: &History) -> Result<()> {
    let sql = "INSERT INTO record VALUES ($1, 1, $2)";
    db.query(sql, &[&NAME, &seal(NAME, history)]).await.map(drop)
}

/// Checks each server that has restarted or been promoted, before anything is read from it.
pub struct ServerCheck {
    witnesses: Arc<Witnesses>,
    /// The last [`Connection::run`] that passed.
    passed: Mutex<String>,
}

impl Target {
    pub async fn check_server(&self, db: &Connection) -> Result<()> {
        let Some(ServerCheck { witnesses, passed }) = self.server_check.get() else {
            return Ok(());
        };
        let mut passed = passed.lock().await;
        if *passed != db.run {
            // It may be a former primary, so the next try may find the right one.
            let refusal = self.refuse_if_lacking(db, &witnesses.ask(None).await.evidence).await?;
            refusal.map(Fault::Unavailable).map_or(Ok(()), Err)?;
            witnesses.note_new_server();
            passed.clone_from(&db.run);
        }
        Ok(())
    }

    async fn refuse_if_lacking(
        &self,
        db: &Connection,
        evidence: &Evidence,
    ) -> Result<Option<String>> {
        // That sale's anchor may not have left yet, and any commit here would make two histories.
        let last_sale = *self.last_sale.lock();
        let why = if evidence.shows(Verdict::Lacking, &history(&db.query(READ, &[&NAME]).await?)?) {
            head::old_copy(LACKS_A_SALE)
        } else if let Some([session, commit, at_ms]) = &last_sale
            && !db.query(LACKS_COMMIT, &[session, commit, at_ms]).await?.is_empty()
        {
            head::old_copy(LOST_COMMITS)
        } else {
            return Ok(None);
        };
        self.note_old_copy(db);
        // A former primary waits in vain for its standby. Every process asks the hubs itself.
        if !matches!(timeout(RENEWAL_INTERVAL, head::refuse(db, &why)).await, Ok(Ok(()))) {
            tracing::warn!("could not note in the database that it is an old copy");
        }
        Ok(Some(why))
    }
}

impl Database {
    pub(crate) fn progress(&self) -> &Progress {
        &self.shared.progress
    }

    pub(crate) async fn update_history<T>(
        &self,
        change: impl Fn(&mut History) -> T,
    ) -> Result<T, Error> {
        self.shared.checked(self.shared.update_record(NAME, change)).await
    }

    /// As [`History::advance`], durably. It uses the session that sells, which no server resumes that has
    /// lost one of its commits. Otherwise a standby that lagged could anchor, and condemn its primary.
    pub(crate) async fn advance(&self, step: Step) -> Result<Anchor, Error> {
        let advance = async {
            let mut turn = self.shared.orders.turn().await?;
            loop {
                let rows = turn.query(READ, &[&NAME]).await?;
                let (version, server): (i64, &str) = (rows[0].try_get(1)?, rows[0].try_get(2)?);
                let mut history = history(&rows)?;
                let anchor = history.advance(server, step);
                match turn.commit(WRITE, &[&NAME, &version, &seal(NAME, &history), &server]).await {
                    Err(Fault::Conflict) => {}
                    outcome => return outcome.map(|_| anchor),
                }
            }
        };
        self.shared.checked(advance).await
    }

    /// Fails if it lacks one of these anchors. Its receipts can then still be read.
    pub(crate) async fn check_anchors(&self, evidence: &Evidence) -> Result<(), Error> {
        let Shared { target, records, .. } = &*self.shared;
        let check = async {
            if !evidence.shows(Verdict::Lacking, &history(&records.query(READ, &[&NAME]).await?)?) {
                return Ok(None);
            }
            // That may have been a former primary's answer.
            target.refuse_if_lacking(&target.connect().await?, evidence).await
        };
        let refusal = self.shared.checked(check).await?;
        refusal.map(|why| Fault::Refused(why).explain(self.url())).map_or(Ok(()), Err)
    }

    /// Fails if the server has lost its synchronous standby, which may have taken its place.
    pub(crate) async fn check_standby(&self) -> Result<(), Error> {
        let sql = "SELECT WHERE current_setting('synchronous_standby_names') <> ''
                   AND NOT EXISTS (SELECT FROM pg_stat_replication)";
        if self.shared.checked(self.shared.records.query(sql, &[])).await?.is_empty() {
            return Ok(());
        }
        let why = "its synchronous standby is away, so it may be a former primary and an old copy";
        Err(Fault::Unavailable(why.into()).explain(self.url()))
    }

    /// The server on which the store was opened has been checked.
    pub(crate) fn check_new_servers_with(&self, witnesses: Arc<Witnesses>) {
        let target = &self.shared.target;
        let passed = target.head.server_run.clone().into();
        target.server_check.get_or_init(|| ServerCheck { witnesses, passed });
    }

    pub(crate) fn stop(&self, error: Error) {
        let _ = self.shared.failure.set(error);
    }
}
