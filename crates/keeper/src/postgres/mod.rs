//! A provider's store in PostgreSQL, which any number of instances share.
//!
//! ```text
//! orders, receipts --> writer: read a snapshot --> run the rules --> write what is unchanged
//!                         ^-------------------- what another instance changed first --'
//! ```
//!
//! An instance remembers nothing between batches, and holds no lock between statements. So it can
//! be killed or paused at any time, and holds up no other. `tables.sql` has the schema.

mod answers;
mod batch;
mod books;
mod checksum;
mod connection;
mod convert;
mod database;
mod expiry;
mod head;
mod hubs;
mod import;
mod lease;
mod libpq;
mod orders;
mod position;
mod progress;
mod records;
mod recovery;
mod repair;
mod session;
mod signer;
mod snapshot;
mod socket;
mod tls;
mod url;
mod writer;
mod writes;

use std::{
    error::Error as _,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::SetOnce, time::timeout};
use tokio_postgres::error::SqlState;

pub(crate) use self::import::Import;
use self::{
    answers::Answers,
    head::Head,
    lease::Lease,
    orders::Figures,
    session::{PATIENCE, Session, Target},
};
pub use self::{
    database::{Access, Database},
    url::Url,
};
use crate::{Error, anchors::Progress, retention::ExpiryClock};

const SCAN_PATIENCE: Duration = Duration::from_secs(600);

type Result<T, E = Fault> = std::result::Result<T, E>;

#[derive(Clone, Debug)]
enum Fault {
    /// What a commit was decided on has changed. Nothing was saved.
    Conflict,
    /// It may pass.
    Unavailable(String),
    Refused(String),
    Damaged(String),
}

struct Shared {
    target: Arc<Target>,
    /// The writer's. Its id is also this instance's.
    orders: Session,
    records: Session,
    /// It renews the lease while the writer is held up.
    renewals: Session,
    /// For statements that can take long.
    scans: Session,
    /// For what presenting needs. It never writes, so it never waits for a standby.
    reads: Session,
    /// Whether this process keeps a lease.
    is_selling: AtomicBool,
    lease: Mutex<Lease>,
    figures: Mutex<Figures>,
    progress: Progress,
    answers: Answers,
    clock: Mutex<ExpiryClock>,
    /// Why it was last unavailable, until a commit succeeds. A full disk can still be read.
    outage: Mutex<Option<Error>>,
    /// The first error that cannot pass. Nothing is read or saved after it.
    failure: SetOnce<Error>,
}

impl Shared {
    fn new(url: Url, head: Head) -> Self {
        let (timelines, server_check, last_sale) = Default::default();
        let target = Arc::new(Target { url, head, timelines, server_check, last_sale });
        let [orders, records, renewals, scans] = [PATIENCE, PATIENCE, PATIENCE, SCAN_PATIENCE]
            .map(|patience| Session::new(target.clone(), patience));
        let reads = Session::new(target.clone(), SCAN_PATIENCE);
        let (is_selling, lease, figures, progress, outage, failure) = Default::default();
        Self {
            target,
            orders,
            records,
            renewals,
            scans,
            reads,
            is_selling,
            lease,
            figures,
            progress,
            answers: Answers::default(),
            clock: Mutex::default(),
            outage,
            failure,
        }
    }

    /// As [`ExpiryClock::limit_ms`].
    fn expiry_ms(&self) -> i64 {
        saturating_int8(self.clock.lock().limit_ms(std::time::Instant::now()))
    }

    fn check(&self) -> Result<(), Error> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    async fn checked<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T, Error> {
        self.check()?;
        match Box::pin(work).await {
            Ok(value) => Ok(value),
            Err(fault) => Err(Box::pin(self.report(fault)).await),
        }
    }

    /// Damage is written into the database, so that no instance sells on it.
    async fn report(&self, fault: Fault) -> Error {
        let error = fault.clone().explain(&self.target.url);
        if let (Fault::Damaged(_), Error::Database { why, .. }) = (fault, &error) {
            let mark = async { head::refuse(&self.target.connect().await?, why).await };
            let _ = timeout(PATIENCE, mark).await;
        }
        if error.is_fatal() {
            let _ = self.failure.set(error.clone());
        } else {
            *self.outage.lock() = Some(error.clone());
        }
        error
    }
}

impl Fault {
    /// An instance that is running outlasts even a wrong password, which may be put right.
    fn into_outage(self) -> Self {
        match self {
            Self::Refused(why) => Self::Unavailable(why),
            other => other,
        }
    }

    fn explain(self, url: &Url) -> Error {
        let url = url.clone();
        match self {
            Self::Conflict => Error::Unavailable { url, why: "another process was first".into() },
            Self::Unavailable(why) => Error::Unavailable { url, why },
            Self::Refused(why) => Error::Database { url, why },
            Self::Damaged(why) => Error::Database { url, why: head::damage(&why) },
        }
    }
}

impl From<tokio_postgres::Error> for Fault {
    fn from(error: tokio_postgres::Error) -> Self {
        match error.code() {
            Some(
                &SqlState::T_R_SERIALIZATION_FAILURE
                | &SqlState::T_R_DEADLOCK_DETECTED
                | &SqlState::UNIQUE_VIOLATION,
            ) => Self::Conflict,
            Some(&SqlState::DATA_CORRUPTED | &SqlState::INDEX_CORRUPTED) => {
                Self::Damaged(describe(&error))
            }
            Some(&SqlState::INSUFFICIENT_PRIVILEGE) => Self::Refused(describe(&error)),
            _ => Self::Unavailable(describe(&error)),
        }
    }
}

fn describe(error: &tokio_postgres::Error) -> String {
    match (error.as_db_error(), error.source()) {
        (Some(said), _) => said.message().into(),
        (None, Some(cause)) => format!("{error}: {cause}"),
        (None, None) => error.to_string(),
    }
}

fn saturating_int8(number: u64) -> i64 {
    number.try_into().unwrap_or(i64::MAX)
}
