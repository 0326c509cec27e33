//! The database's [marks](crate::marks). Each instance's session is a writer, and numbers its own commits.
//! So a copy that lacks one can never catch up.

use std::sync::Arc;

use meterline_protocol::mark::Mark;
use tokio::{sync::Mutex, time::timeout};

use super::{
    Database, Fault, Result, Shared,
    connection::Connection,
    head::{self, Owner},
    session::{Target, Turn},
};
use crate::{
    Error,
    marks::{Business, LACKS_A_SALE, Progress, Witnesses},
    postgres::lease::RENEWAL_INTERVAL,
};

/// A session that was dropped for its age had all its commits. `dropped_ms` is 23 hours or more
/// behind the copy's own time, which leaves that much for a clock that was ahead.
const LACKS_ANY: &str = "
    SELECT FROM store, unnest($1::int8[], $2::int8[], $3::int8[]) AS mark (id, number, at_ms)
    LEFT JOIN session USING (id) WHERE coalesce(commits < number, dropped_ms + 82800000 < at_ms)";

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
            let refusal =
                self.refuse_if_lacking(db, &witnesses.ask().await.unwrap_or_default()).await?;
            refusal.map(Fault::Unavailable).map_or(Ok(()), Err)?;
            passed.clone_from(&db.run);
        }
        Ok(())
    }

    /// The arguments of [`LACKS_ANY`].
    fn columns(&self, marks: &[Mark]) -> [Vec<i64>; 3] {
        let Owner { name, generation, .. } = self.head.owner;
        let ours = || marks.iter().filter(|it| (it.store, it.generation) == (name, generation));
        let columns: [fn(&Mark) -> u64; 3] = [|it| it.writer, |it| it.commit, |it| it.at_ms];
        columns.map(|column| ours().map(|it| column(it).cast_signed()).collect())
    }

    async fn refuse_if_lacking(&self, db: &Connection, marks: &[Mark]) -> Result<Option<String>> {
        let [writers, commits, times] = &self.columns(marks);
        if db.query(LACKS_ANY, &[writers, commits, times]).await?.is_empty() {
            return Ok(None);
        }
        self.note_old_copy(db);
        let why = head::old_copy(LACKS_A_SALE);
        // A former primary waits in vain for its standby. Every process asks the witnesses itself.
        if !matches!(timeout(RENEWAL_INTERVAL, head::refuse(db, &why)).await, Ok(Ok(()))) {
            tracing::warn!("could not note in the database that it is an old copy");
        }
        Ok(Some(why))
    }
}

impl Shared {
    pub fn note(&self, turn: &Turn<'_>, business: Business) {
        let Owner { name: store, generation, .. } = self.target.head.owner;
        let [writer, commit, at_ms] =
            [self.orders.id(), turn.confirmed(), turn.confirmed_ms()].map(i64::cast_unsigned);
        let mark = Mark { store, generation, writer, commit, at_ms, ..Mark::default() };
        self.progress.note(mark, business);
    }
}

impl Database {
    pub(crate) fn progress(&self) -> &Progress {
        &self.shared.progress
    }

    /// Fails if it lacks a commit that one of these shows. Its receipts can then still be read.
    pub(crate) async fn check_marks(&self, marks: &[Mark]) -> Result<(), Error> {
        let Shared { target, records, .. } = &*self.shared;
        let check = async {
            let [writers, commits, times] = &target.columns(marks);
            if records.query(LACKS_ANY, &[writers, commits, times]).await?.is_empty() {
                return Ok(None);
            }
            // That may have been a former primary's answer.
            target.refuse_if_lacking(&target.connect().await?, marks).await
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
