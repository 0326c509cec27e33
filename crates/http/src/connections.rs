//! The open connections of a server, and which of them to close when it is full.
//!
//! If a full server only made newcomers wait, anyone could shut it by holding idle connections
//! (a slowloris attack). So it closes the connections that have gone longest without being useful.
//! The handler says which ones are useful, by [protecting](Connection::protect) them.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tokio::{
    task::{AbortHandle, Id, JoinSet},
    time::Instant,
};

/// No connection is closed sooner than this after it opened or was last protected.
const MIN_AGE: Duration = Duration::from_secs(1);
/// One round of eviction closes at most one connection in this many.
const EVICTED_SHARE: usize = 16;

/// The connection that a request came on. It is in the extensions of every request.
#[derive(Clone)]
pub struct Connection(Arc<Mutex<Standing>>);

/// The fields are in the order that decides which connection is closed first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Standing {
    protections: usize,
    was_protected: bool,
    unprotected_since: Instant,
}

/// Keeps a connection from being evicted, until it is dropped.
pub struct Protection(Connection);

impl Connection {
    pub fn protect(&self) -> Protection {
        self.standing().protections += 1;
        Protection(self.clone())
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
        let standing =
            Standing { protections: 0, was_protected: false, unprotected_since: Instant::now() };
        let connection = Connection(Arc::new(Mutex::new(standing)));
        let task = self.tasks.spawn(serve(connection.clone()));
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

    /// Closes some unprotected connections: first those that were never protected, oldest first.
    pub fn evict(&self) {
        let mut candidates: Vec<_> =
            self.open.values().map(|(it, task)| (*it.standing(), task)).collect();
        candidates.sort_unstable_by_key(|(standing, _)| *standing);
        for (standing, task) in &candidates[..candidates.len().div_ceil(EVICTED_SHARE)] {
            if standing.protections == 0 && standing.unprotected_since.elapsed() >= MIN_AGE {
                task.abort();
            }
        }
    }
}
