//! A connection to whichever of a URL's servers is the primary.

use std::{collections::BTreeMap, error::Error, future::poll_fn, io, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_postgres::{
    AsyncMessage, Client, Row, Statement,
    error::{DbError, Severity, SqlState},
    tls::MakeTlsConnect,
    types::ToSql,
};

use super::{Fault, Result, Url, describe, socket, url::Server};

pub type Parameters<'a> = &'a [&'a (dyn ToSql + Sync)];

/// It applies unless the URL has a `connect_timeout`.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// Once the known primary has answered, the others have this long to show a later timeline. One that
/// needs longer is found as soon as a commit waits for it.
const RIVAL_TIMEOUT: Duration = Duration::from_millis(250);
/// While a statement is unanswered, its server is looked at this often.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// Commits are durable whatever the server's default. Every lookup goes by its index, since tables
/// fill and empty faster than their statistics are gathered.
const SETTINGS: &str = "
    SET search_path = meterline; SET synchronous_commit = on; SET client_min_messages = warning;
    SET default_transaction_isolation = 'read committed'; SET lock_timeout = '10s';
    SET statement_timeout = 0; SET idle_in_transaction_session_timeout = '15s';
    SET plan_cache_mode = force_generic_plan; SET jit = off; SET enable_seqscan = off;
    SET enable_bitmapscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off";
/// A file of the log is named after its timeline, which rises with each promotion.
///
/// The lock marks the session as ours. Its process's id cannot, since a pooler hands that process to
/// another client, after releasing its locks.
const ROLE: &str = "
    SELECT CASE WHEN NOT pg_is_in_recovery() THEN left(pg_walfile_name(pg_current_wal_lsn()), 8) END,
        current_setting('fsync')::bool, extract(epoch FROM pg_postmaster_start_time())::text,
        mark, pg_try_advisory_lock_shared(hashtext('meterline'), mark)
    FROM (SELECT floor(random() * 2 ^ 31)::int) AS drawn (mark)";
const IS_AT_WORK: &str = "
    SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
    WHERE locktype = 'advisory' AND objsubid = 2 AND objid = $1::int AND pid <> pg_backend_pid()
        AND (state <> 'idle' OR state_change > clock_timestamp() - interval '1 s') IS NOT false";

pub struct Connection {
    client: Client,
    server: String,
    mark: i32,
    pub timeline: String,
    /// No copy of the files keeps this: to use one, a server must be started on it or be promoted.
    pub run: String,
    prepared: Mutex<BTreeMap<&'static str, Statement>>,
    _driver: JoinSet<()>,
}

/// Why one server cannot be used.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Failure {
    why: String,
    may_pass: bool,
}

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Self {
        let why = describe(&error);
        // These classes are for a server that is short of resources, starting or stopping. With a full
        // disk, a login can also end in an internal error.
        let is_passing = |state: &SqlState| {
            matches!(&state.code()[..2], "08" | "53" | "57" | "58")
                || *state == SqlState::INTERNAL_ERROR
        };
        let is_mistake = (why.contains("TLS") && !is_broken_off(&error))
            || why.contains("invalid configuration");
        Self { may_pass: error.code().map_or(!is_mistake, is_passing), why }
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self { why: format!("error connecting to server: {error}"), may_pass: true }
    }
}

fn is_broken_off(error: &tokio_postgres::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionAborted, ConnectionReset, TimedOut, UnexpectedEof};
    let kind = error.source().and_then(|it| it.downcast_ref()).map(io::Error::kind);
    matches!(
        kind,
        Some(BrokenPipe | ConnectionAborted | ConnectionReset | TimedOut | UnexpectedEof)
    )
}

impl Connection {
    /// Tries all servers at once. Only a process's first connection waits for a silent one, which may
    /// have been promoted. It is [`Fault::Refused`] if waiting is unlikely to help.
    pub async fn to_primary(url: &Url) -> Result<Self> {
        let known = url.latest_timeline.lock().clone();
        Self::search(url, |it| known.as_ref().is_some_and(|known| it.timeline >= *known)).await
    }

    /// The primary with the latest timeline. It waits for every server, until it has one that `suffices`.
    async fn search(url: &Url, suffices: impl Fn(&Self) -> bool) -> Result<Self> {
        let ask =
            |server| async move { Self::within_time(server).await.map_err(|it| (server, it)) };
        let mut tries = FuturesUnordered::from_iter(url.servers.iter().map(ask));
        let mut repeats = FuturesUnordered::new();
        let (mut primary, mut failures) = (None::<Self>, Vec::new());
        loop {
            let next = async {
                tokio::select! {
                    outcome = tries.next() => outcome,
                    Some(promoted) = repeats.next() => Some(Ok(promoted)),
                }
            };
            let outcome = match primary.as_ref().is_some_and(&suffices) {
                true => timeout(RIVAL_TIMEOUT, next).await.unwrap_or(None),
                false => next.await,
            };
            match outcome {
                Some(Ok(rival))
                    if primary.as_ref().is_some_and(|it| it.timeline >= rival.timeline) => {}
                Some(Ok(rival)) => primary = Some(rival),
                Some(Err((server, why))) => {
                    repeats.extend(why.may_pass.then(|| Self::once_primary(server)));
                    failures.push(why);
                }
                None => break,
            }
        }
        if let Some(primary) = primary {
            let mut latest = url.latest_timeline.lock();
            *latest = latest.take().max(Some(primary.timeline.clone()));
            return Ok(primary);
        }
        failures.sort();
        let why = Vec::from_iter(failures.iter().map(|it| &*it.why)).join("; ");
        Err(match failures.iter().all(|it| it.may_pass) {
            true => Fault::Unavailable(why),
            false => Fault::Refused(why),
        })
    }

    /// A standby may be promoted while a silent server is still waited for.
    async fn once_primary(server: &Server) -> Self {
        loop {
            sleep(RIVAL_TIMEOUT).await;
            if let Ok(primary) = Self::within_time(server).await {
                return primary;
            }
        }
    }

    async fn within_time(server: &Server) -> Result<Self, Failure> {
        let limit = *server.config.get_connect_timeout().unwrap_or(&CONNECT_TIMEOUT);
        let silence = |_| Failure { why: format!("no answer within {limit:?}"), may_pass: true };
        let connect = async {
            // As in libpq, the limit does not count a name's first lookup.
            if let Some((_, address)) = socket::address(&server.config) {
                meterline_host::look_up(&address).await?;
            }
            timeout(limit, Self::to(server)).await.map_err(silence)?
        };
        connect.await.map_err(|failure| {
            let is_by_default =
                server.tls.mode.is_none() && !failure.may_pass && failure.why.contains("TLS");
            let hint =
                if is_by_default { ". Give the URL an `sslrootcert` or an `sslmode`" } else { "" };
            Failure { why: format!("{}: {}{hint}", server.name, failure.why), ..failure }
        })
    }

    async fn to(server: &Server) -> Result<Self, Failure> {
        let mistake = |why| Failure { why, may_pass: false };
        let (mut tls, login) = (server.tls.connector().map_err(mistake)?, server.login());
        let (client, driver) = match socket::address(&login) {
            Some((host, address)) => {
                let tls = MakeTlsConnect::<TcpStream>::make_tls_connect(&mut tls, host);
                let tls =
                    tls.map_err(|why| mistake(format!("its name is of no use for TLS: {why}")))?;
                drive(login.connect_raw(socket::open(&address, &login).await?, tls).await?)
            }
            None => drive(login.connect(tls).await?),
        };
        let (_, role) =
            tokio::try_join!(client.batch_execute(SETTINGS), client.query_typed(ROLE, &[]))?;
        let Some::<String>(timeline) = role[0].get(0) else {
            return Err(Failure { why: "it is a standby".into(), may_pass: true });
        };
        if !role[0].get::<_, bool>(1) {
            let why = "it has `fsync = off`, so a power cut would lose payments".into();
            return Err(Failure { why, may_pass: false });
        }
        let server = server.name.clone();
        let run = format!("{}/{timeline}", role[0].get::<_, &str>(2));
        Ok(Self {
            client,
            server,
            mark: role[0].get(3),
            timeline,
            run,
            prepared: Mutex::default(),
            _driver: driver,
        })
    }

    pub async fn query(&self, sql: &'static str, parameters: Parameters<'_>) -> Result<Vec<Row>> {
        let known = self.prepared.lock().get(sql).cloned();
        let statement = match known {
            Some(statement) => statement,
            None => {
                let statement = self.client.prepare(sql).await?;
                self.prepared.lock().entry(sql).or_insert(statement).clone()
            }
        };
        Ok(self.client.query(&statement, parameters).await?)
    }

    /// For a statement whose columns may differ from one time to the next.
    pub async fn query_once(&self, sql: &str) -> Result<Vec<Row>> {
        Ok(self.client.query_typed(sql, &[]).await?)
    }

    pub async fn script(&self, sql: &str) -> Result<()> {
        Ok(self.client.batch_execute(sql).await?)
    }

    /// Gives the work up once the server is found silent, or another has been promoted. A machine
    /// that dies closes no connection, and a time limit alone could not tell that from a slow disk.
    pub async fn unless_lost<T>(
        &self,
        url: &Url,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.while_reachable(url, false, work).await?
    }

    /// As [`Self::unless_lost`], but the outer error says that no primary can be reached at all.
    ///
    /// With `is_brief` it also gives up if the server has no work of ours, as when a firewall has
    /// forgotten the connection. A statement that is long on its way would look the same.
    pub async fn while_reachable<T>(
        &self,
        url: &Url,
        is_brief: bool,
        work: impl Future<Output = Result<T>>,
    ) -> Result<Result<T>> {
        tokio::select! {
            biased;
            outcome = work => Ok(outcome),
            why = self.loss(url, is_brief) => Ok(Err(Fault::Unavailable(why?))),
        }
    }

    async fn loss(&self, url: &Url, is_brief: bool) -> Result<String> {
        loop {
            sleep(PROBE_INTERVAL).await;
            match Box::pin(Self::search(url, |it| it.timeline > self.timeline)).await {
                Ok(it) if (&it.server, &it.timeline) == (&self.server, &self.timeline) => {
                    let is_idle = async {
                        it.query(IS_AT_WORK, &[&self.mark]).await.is_ok_and(|it| it.is_empty())
                    };
                    if is_brief && timeout(PROBE_INTERVAL, is_idle).await == Ok(true) {
                        return Ok("a connection has fallen silent".into());
                    }
                }
                Ok(it) => return Ok(format!("{} has been promoted", it.server)),
                Err(fault) => return Err(fault.into_outage()),
            }
        }
    }
}

fn drive<S, T>(
    (client, mut link): (Client, tokio_postgres::Connection<S, T>),
) -> (Client, JoinSet<()>)
where
    S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    T: AsyncRead + AsyncWrite + Unpin + Send + 'static,
{
    let mut driver = JoinSet::new();
    driver.spawn(async move {
        while let Some(Ok(message)) = poll_fn(|context| link.poll_message(context)).await {
            if matches!(message, AsyncMessage::Notice(it) if is_unreplicated(&it)) {
                break;
            }
        }
    });
    (client, driver)
}

/// If its wait for the standby is cancelled, a commit succeeds with only a warning. Closing the
/// connection makes its outcome unknown, so that it is repeated, and waits again.
fn is_unreplicated(notice: &DbError) -> bool {
    notice.parsed_severity() == Some(Severity::Warning) && notice.file() == Some("syncrep.c")
}
