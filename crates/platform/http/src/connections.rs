//! The open connections of a server, and which of them to close when it is full.
//!
//! If a full server only made newcomers wait, anyone could shut it by holding idle connections
//! (a slowloris attack). So it closes the connections that have gone longest without being useful.
//! The handler says which ones are useful, by [protecting](Connection::protect) them.
//! A protected connection is closed only if its peer [stalls](Stall) it, and only after all others.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tokio::{
    task::{AbortHandle, Id, JoinSet},
    time::Instant,
};

use crate::{Stall, loops};

/// No connection is closed sooner than this after it opened, was last protected, or stalled.
const MIN_AGE: Duration = Duration::from_secs(1);
/// One round of eviction closes at most one connection in this many.
const EVICTED_SHARE: usize = 16;

/// The connection that a request came on. It is in the extensions of every request.
#[derive(Clone)]
pub struct Connection(Arc<Mutex<Standing>>);

struct Standing {
    protections: usize,
    was_protected: bool,
    unprotected_since: Instant,
    /// Since when the peer has kept us waiting, in each [`Direction`].
    stalled_since: [Option<Instant>; 2],
    /// Whether the peer would take an orderly close for the end of an answer.
    is_close_delimited: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Upload,
    Download,
}

/// Why a connection may be closed. They are closed in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Idleness {
    NeverProtected,
    NoLongerProtected,
    Stalled,
}

impl Standing {
    /// How the connection is idle and since when, unless it is doing useful work.
    fn idleness(&self) -> Option<(Idleness, Instant)> {
        if self.protections > 0 {
            let since = self.stalled_since.into_iter().flatten().min()?;
            return Some((Idleness::Stalled, since));
        }
        let kind =
            if self.was_protected { Idleness::NoLongerProtected } else { Idleness::NeverProtected };
        Some((kind, self.unprotected_since))
    }
}

/// Keeps a connection from being evicted, until it is dropped.
pub struct Protection(Connection);

impl Connection {
    pub fn protect(&self) -> Protection {
        self.standing().protections += 1;
        Protection(self.clone())
    }

    /// For a handler that reads a request's body while the connection is protected.
    pub fn watch_upload(&self) -> Stall {
        Stall::new(self.clone(), Direction::Upload)
    }

    pub(crate) fn set_stalled(&self, direction: Direction, since: Option<Instant>) {
        self.standing().stalled_since[direction as usize] = since;
    }

    pub(crate) fn set_close_delimited(&self) {
        self.standing().is_close_delimited = true;
    }

    pub(crate) fn is_close_delimited(&self) -> bool {
        self.standing().is_close_delimited
    }

    fn standing(&self) -> MutexGuard<'_, Standing> {
        self.0.lock().expect("nothing panics while it holds this lock")
    }
}

impl Drop for Protection {
    fn drop(&mut self) {
        let mut standing = self.0.standing();
        standing.protections -= 1;
        standing.was_protected = true;
        standing.unprotected_since = Instant::now();
    }
}

#[derive(Default)]
pub(crate) struct Connections {
    pub tasks: JoinSet<hyper::Result<()>>,
    open: HashMap<Id, (Connection, AbortHandle)>,
}

impl Connections {
    pub fn spawn<F>(&mut self, serve: impl FnOnce(Connection) -> F)
    where
        F: Future<Output = hyper::Result<()>> + Send + 'static,
    {
        let standing = Standing {
            protections: 0,
            was_protected: false,
            unprotected_since: Instant::now(),
            stalled_since: [None; 2],
            is_close_delimited: false,
        };
        let connection = Connection(Arc::new(Mutex::new(standing)));
        let ((runtime, seat), serving) = (loops::take_seat(), Box::pin(serve(connection.clone())));
        let serving = async move {
            let _seat = seat;
            serving.await
        };
        let task = self.tasks.spawn_on(serving, &runtime);
        self.open.insert(task.id(), (connection, task));
    }

    /// Waits for a connection to end. It gives `None` at once if there is none.
    pub async fn reap(&mut self) -> Option<()> {
        let id = match self.tasks.join_next_with_id().await? {
            Ok((id, _)) => id,
            Err(aborted) => aborted.id(),
        };
        self.open.remove(&id);
        Some(())
    }

    /// Closes some idle connections, by their kind of [`Idleness`] and then the oldest first.
    pub fn evict(&self) {
        let idle = |(it, task): &'_ (Connection, AbortHandle)| {
            Some((it.standing().idleness()?, task.clone()))
        };
        let mut candidates = Vec::from_iter(self.open.values().filter_map(idle));
        candidates.sort_unstable_by_key(|(idleness, _)| *idleness);
        for ((_, since), task) in candidates.iter().take(self.open.len().div_ceil(EVICTED_SHARE)) {
            if since.elapsed() >= MIN_AGE {
                task.abort();
            }
        }
    }
}
