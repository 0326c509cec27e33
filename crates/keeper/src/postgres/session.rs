//! A connection that is made again when it breaks, and whose commits each happen at most once.
//!
//! Each commit has the next number, which it leaves in the session's row with its outcome. So one
//! whose answer was lost is simply repeated. The same row shows when a database has gone back: it
//! then lacks a commit that it had confirmed.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
    time::Duration,
};

use meterline_host::{Os, System};
use tokio::{
    sync::{Mutex, MutexGuard},
    time::{Instant, timeout},
};
use tokio_postgres::{Row, types::ToSql};

use super::{
    Fault, Result, Url,
    connection::{Connection, Parameters},
    head::{self, Head},
    progress::ServerCheck,
};

/// The longest that a statement waits for a server which still takes new connections.
pub const PATIENCE: Duration = Duration::from_secs(15);

pub const LOST_COMMITS: &str = "it has lost commits that it had confirmed to an instance";

/// What all of a process's sessions connect to.
pub struct Target {
    pub url: Url,
    /// As it was when the store was opened.
    pub head: Head,
    /// Those that any has seen, but for old copies'. A former primary may go on answering, with old rows.
    pub timelines: parking_lot::Mutex<BTreeSet<String>>,
    pub server_check: OnceLock<ServerCheck>,
    /// The [last commit](Turn::last_commit) of this process's that had business.
    pub last_sale: parking_lot::Mutex<Option<[i64; 3]>>,
}

pub struct Session {
    target: Arc<Target>,
    id: i64,
    patience: Duration,
    state: Mutex<State>,
    busy_since: parking_lot::Mutex<Option<Instant>>,
}

#[derive(Default)]
struct State {
    connection: Option<Connection>,
    /// The number of the last commit that was sent.
    sent: i64,
    /// That of the last one that was confirmed, and its time.
    confirmed: i64,
    confirmed_ms: i64,
    failure: Option<(Instant, Fault)>,
}

/// The use of a session by one caller. It may be dropped at any time.
pub struct Turn<'a> {
    session: &'a Session,
    state: MutexGuard<'a, State>,
    /// Whether its statements may take seconds to reach the server.
    pub sends_much: bool,
}

impl Target {
    pub async fn connect(&self) -> Result<Connection> {
        let connection = Connection::to_primary(&self.url).await.map_err(Fault::into_outage)?;
        let head =
            connection.unless_lost(&self.url, self.head.check_unchanged(&connection)).await?;
        if self.is_superseded(&connection) {
            return Err(Fault::Unavailable(head::old_copy("its standby has been promoted")));
        }
        if head.is_old_copy() {
            self.note_old_copy(&connection);
        } else {
            self.timelines.lock().insert(connection.timeline.clone());
        }
        connection.unless_lost(&self.url, self.check_server(&connection)).await?;
        Ok(connection)
    }

    /// A standby that lagged has not taken the place of its primary, which may come back.
    pub fn note_old_copy(&self, connection: &Connection) {
        let mut timelines = self.timelines.lock();
        timelines.remove(&connection.timeline);
        *self.url.latest_timeline.lock() = timelines.last().cloned();
    }

    fn is_superseded(&self, connection: &Connection) -> bool {
        self.timelines.lock().last().is_some_and(|latest| connection.timeline < *latest)
    }
}

impl Session {
    pub fn new(target: Arc<Target>, patience: Duration) -> Self {
        let (state, busy_since) = Default::default();
        Self { target, id: Os.random().cast_signed(), patience, state, busy_since }
    }

    pub fn id(&self) -> i64 {
        self.id
    }

    /// How long the turn that is under way has taken so far.
    pub fn delay(&self) -> Duration {
        self.busy_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Those who were waiting share a failure, or each would wait out the same outage in turn.
    pub async fn turn(&self) -> Result<Turn<'_>> {
        let arrived = Instant::now();
        let state = self.state.lock().await;
        if let Some((_, fault)) = state.failure.as_ref().filter(|(at, _)| *at > arrived) {
            return Err(fault.clone());
        }
        *self.busy_since.lock() = Some(Instant::now());
        Ok(Turn { session: self, state, sends_much: false })
    }

    pub async fn query(&self, sql: &'static str, parameters: Parameters<'_>) -> Result<Vec<Row>> {
        self.turn().await?.query(sql, parameters).await
    }
}

impl Turn<'_> {
    /// Runs a statement that can be repeated. It tries once more if the connection fails, unless
    /// every server has just been tried in vain.
    pub async fn query(
        &mut self,
        sql: &'static str,
        parameters: Parameters<'_>,
    ) -> Result<Vec<Row>> {
        let patience = self.session.patience;
        let twice = async {
            match self.try_query(sql, parameters, !self.sends_much).await? {
                Err(Fault::Unavailable(_)) => self.try_query(sql, parameters, false).await?,
                outcome => outcome,
            }
        };
        let outcome = timeout(patience, Box::pin(twice)).await.unwrap_or_else(|_| {
            Err(Fault::Unavailable(format!(
                "no answer within {patience:?}. Commits wait while a synchronous standby is down"
            )))
        });
        if let Err(fault @ Fault::Unavailable(_)) = &outcome {
            self.state.failure = Some((Instant::now(), fault.clone()));
        }
        outcome
    }

    /// Calls a function that begins with `begin_commit`, whose three arguments come before
    /// `parameters`. Returns its outcome.
    pub async fn commit(
        &mut self,
        sql: &'static str,
        parameters: Parameters<'_>,
    ) -> Result<Vec<i32>> {
        self.state.sent += 1;
        let (id, confirmed, number) = (self.session.id, self.state.confirmed, self.state.sent);
        let numbers: [&(dyn ToSql + Sync); 3] = [&id, &confirmed, &number];
        let rows = self.query(sql, &[&numbers, parameters].concat()).await?;
        (self.state.confirmed, self.state.confirmed_ms) = (number, rows[0].try_get(1)?);
        Ok(rows[0].try_get(0)?)
    }

    /// The session's id, and the number and the time of its last commit.
    pub fn last_commit(&self) -> [i64; 3] {
        [self.session.id, self.state.confirmed, self.state.confirmed_ms]
    }

    /// The database's time at the last commit.
    pub fn confirmed_ms(&self) -> i64 {
        self.state.confirmed_ms
    }

    async fn try_query(
        &mut self,
        sql: &'static str,
        parameters: Parameters<'_>,
        is_brief: bool,
    ) -> Result<Result<Vec<Row>>> {
        let connection = match self.state.connection.take() {
            Some(it) if !self.session.target.is_superseded(&it) => it,
            _ => match self.connect().await {
                Ok(connection) => connection,
                Err(fault) => return Ok(Err(fault)),
            },
        };
        let query = connection.query(sql, parameters);
        let outcome = connection.while_reachable(&self.session.target.url, is_brief, query).await?;
        if matches!(outcome, Ok(_) | Err(Fault::Conflict)) {
            self.state.connection = Some(connection);
        }
        Ok(outcome)
    }

    async fn connect(&mut self) -> Result<Connection> {
        let Session { target, id, .. } = self.session;
        let State { confirmed, confirmed_ms, .. } = *self.state;
        let connection = target.connect().await?;
        let resume = async {
            if confirmed > 0 {
                let sql = "SELECT resume_session($1, $2, $3)";
                if !connection.query(sql, &[id, &confirmed, &confirmed_ms]).await?[0].try_get(0)? {
                    let why = head::old_copy(LOST_COMMITS);
                    target.note_old_copy(&connection);
                    head::refuse(&connection, &why).await?;
                    // It may be a former primary, so the next try may find the right one.
                    return Err(Fault::Unavailable(why));
                }
            }
            Ok(())
        };
        connection.unless_lost(&target.url, resume).await?;
        Ok(connection)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        *self.session.busy_since.lock() = None;
    }
}
