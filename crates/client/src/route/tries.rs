//! The handshakes that one client has under way while it has no connection.
//!
//! A handshake that gets no reply may be lost, or it may be queueing at an endpoint that has many to
//! make. The client cannot tell which. So it tries again, and also keeps its place in that queue.

use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};

use futures_util::{FutureExt, future::BoxFuture};
use tokio::{sync::oneshot, task::JoinSet, time::sleep};

use super::{
    Connection, Route,
    budget::{self, Permit},
    handshake::HANDSHAKE_TIMEOUT,
};
use crate::{Identity, Trouble};

/// Once a handshake has been overdue for this long, its endpoint may be tried again.
const RETRY_AFTER: Duration = Duration::from_secs(3);
/// The handshake itself goes on for this much longer, which makes the 10 s that a failover may take.
const LINGER: Duration = Duration::from_secs(6);

type Greeted = Result<Connection, Trouble>;

#[derive(Default)]
pub struct Tries {
    /// At most one with each endpoint. One that ends unfinished hands its handshake back.
    newest: JoinSet<(usize, Result<Greeted, BoxFuture<'static, Greeted>>)>,
    endpoints: BTreeSet<usize>,
    /// Those handshakes. Their failures are no news.
    lingering: JoinSet<Greeted>,
    /// One for each handshake but the first.
    permits: Vec<Permit>,
}

/// A copy of a search looks for connections of its own.
impl Clone for Tries {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Tries {
    pub fn is_trying(&self, endpoint: usize) -> bool {
        self.endpoints.contains(&endpoint)
    }

    fn len(&self) -> usize {
        self.newest.len() + self.lingering.len()
    }

    fn release_permits(&mut self) {
        self.permits.truncate(self.len().saturating_sub(1));
    }

    /// Returns a signal that the handshake is overdue. If the process cannot spare a descriptor for
    /// it, the earlier ones are given up.
    pub fn begin(
        &mut self,
        route: Arc<Route>,
        identity: Identity,
        endpoint: usize,
    ) -> oneshot::Receiver<()> {
        self.release_permits();
        if self.len() > 0 {
            match budget::OVERDUE.try_acquire(&*route.system) {
                Some(permit) => self.permits.push(permit),
                None => *self = Self::default(),
            }
        }
        let ((say_overdue, overdue), (say_retry, retry)) = (oneshot::channel(), oneshot::channel());
        let overtime = async {
            let _ = say_overdue.send(());
            sleep(RETRY_AFTER).await;
            let _ = say_retry.send(());
            sleep(LINGER).await;
        };
        let mut handshake = async move {
            route.greet_until(endpoint, &identity, HANDSHAKE_TIMEOUT, overtime).await
        }
        .boxed();
        self.endpoints.insert(endpoint);
        self.newest.spawn(async move {
            tokio::select! {
                biased;
                greeted = &mut handshake => (endpoint, Ok(greeted)),
                Ok(()) = retry => (endpoint, Err(handshake)),
            }
        });
        overdue
    }

    /// Waits until any succeeds, or until some endpoint may be tried again.
    pub async fn next(&mut self) -> (usize, Greeted) {
        loop {
            self.release_permits();
            tokio::select! {
                biased;
                Some(greeted) = self.lingering.join_next() => {
                    if let Ok(Ok(connection)) = greeted {
                        return (connection.endpoint, Ok(connection));
                    }
                }
                Some(Ok((endpoint, ended))) = self.newest.join_next() => {
                    self.endpoints.remove(&endpoint);
                    let linger = |handshake| {
                        self.lingering.spawn(handshake);
                        Err(Trouble::Silent)
                    };
                    return (endpoint, ended.unwrap_or_else(linger));
                }
                else => pending().await,
            }
        }
    }

    /// Waits until any succeeds, or until the newest with `awaited` fails.
    pub async fn outcome(&mut self, awaited: Option<usize>) -> Greeted {
        loop {
            let (endpoint, greeted) = self.next().await;
            if greeted.is_ok() || awaited == Some(endpoint) {
                return greeted;
            }
        }
    }
}
