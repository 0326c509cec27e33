//! An instance's life: the tasks beside its requests, and how it stops.

use std::{
    collections::BTreeSet,
    future::pending,
    pin::pin,
    sync::{OnceLock, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream::FuturesUnordered};
use meterline_client::Error as ClientError;
use meterline_keeper::Error;
use tokio::{
    net::TcpListener,
    sync::{SetOnce, watch},
    time::{Instant, interval, sleep, timeout, timeout_at},
};

use super::Instance;
use crate::http::{self, Request, Response};

const NEXT_KEY_INTERVAL: Duration = Duration::from_millis(250);

/// The signal to end paid work at once. The instance does not stop until each one is dropped.
pub struct CutOff(watch::Receiver<bool>);

impl CutOff {
    /// Gives `None` if the work was cut off.
    pub async fn unless<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = self.0.wait_for(|is_cut_off| *is_cut_off) => None,
            done = work => Some(done),
        }
    }
}

impl Instance {
    /// As [`http::serve`], with the sweep and the watcher beside it. Fails if the store does.
    ///
    /// After `shutdown` it still takes connections until `no_payments_expected`, within the time to drain.
    /// It stops in that way too if a key that it does not have replaces its own, and then fails.
    pub async fn serve<F: Future<Output = Response> + Send + 'static>(
        &self,
        on: TcpListener,
        most: usize,
        answer: impl Fn(Request) -> F + Clone + Send + 'static,
        shutdown: impl Future<Output = ()>,
        no_payments_expected: impl Future<Output = ()>,
    ) -> Result<()> {
        let key_replaced = SetOnce::new();
        let drain_end = OnceLock::new();
        let deadline = || *drain_end.get_or_init(|| Instant::now() + self.drain);
        let connections = http::serve_until(on, most, answer, async {
            tokio::select! {
                () = shutdown => {}
                error = key_replaced.wait() => tracing::warn!(%error, "stopping"),
            }
            self.is_stopping.store(true, Relaxed);
            let _ = timeout_at(deadline(), no_payments_expected).await;
            deadline()
        });
        let mut serving = pin!(async {
            let unfinished = connections.await;
            // Paid work can outlive its connection.
            let _ = timeout_at(deadline(), self.is_cut_off.closed()).await;
            unfinished
        });
        let watching = async {
            match self.keeper.watch().await {
                // The store is sound, so the calls that are paid for can still be charged.
                error @ Error::Client(ClientError::KeyReplaced(_)) => {
                    let _ = key_replaced.set(error);
                    self.keeper.store().failed().await
                }
                error => error,
            }
        };
        let ended = tokio::select! {
            unfinished = &mut serving => Ok(unfinished),
            never = self.processor.sweep() => match never {},
            () = self.keep_looking_for_next_key() => unreachable!("it never ends"),
            never = self.keeper.keep_refunding(&self.refunds) => match never {},
            () = self.keep_connecting() => unreachable!("it never ends"),
            () = self.closed_hubs.keep_looking(&self.keeper) => unreachable!("it never ends"),
            error = watching => Err(error),
        };
        self.unsent.close();
        self.is_cut_off.send_replace(true);
        ended.context("no payment is safe any more")?.shutdown().await;
        // A disk answers or fails in the end, but a database can stay away.
        let limit = if self.keeper.orders().is_shared() { http::DRAIN } else { Duration::MAX };
        let closed = timeout(limit, self.close()).await;
        let closed = closed.context("the store did not answer").flatten();
        closed.context("the calls that were cut off are left for the next instance to close")?;
        key_replaced.get().map_or(Ok(()), |error| Err(error.clone().into()))
    }

    async fn close(&self) -> Result<()> {
        self.is_cut_off.closed().await;
        self.processor.flush().await;
        self.unsent.take_back(&self.processor).await?;
        Ok(self.keeper.leave().await?)
    }

    /// Whether the instance has had the signal to stop.
    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Relaxed)
    }

    pub fn cut_off(&self) -> CutOff {
        CutOff(self.is_cut_off.subscribe())
    }

    /// Runs paid work in a task of its own, so that it reaches its charge even if the payer hangs up.
    /// It has started when this returns. If it is cut off, the future never resolves.
    pub fn detach<T: Send + 'static, W: Future<Output = T> + Send + 'static>(
        &self,
        work: W,
    ) -> impl Future<Output = T> + use<T, W> {
        // Unboxed, its kilobytes would be held three times over, and copied at each step.
        let (mut cut_off, work) = (self.cut_off(), Box::pin(work));
        let task = tokio::spawn(async move { cut_off.unless(work).await });
        async {
            match task.await {
                Ok(Some(done)) => done,
                Ok(None) | Err(_) => pending().await,
            }
        }
    }

    /// Hubs refuse a replaced key at once, so payments wait until we have noticed too.
    async fn keep_looking_for_next_key(&self) {
        loop {
            sleep(NEXT_KEY_INTERVAL).await;
            if self.keeper.provider().expects_key() {
                // The watcher stops the instance if some other key has replaced ours.
                let _ = self.keeper.provider().check_key().await;
            }
        }
    }

    /// Connects to each hub that has paid us, so that we know before any payer whether it is there.
    async fn keep_connecting(&self) {
        let mut known = BTreeSet::new();
        let mut ticks = interval(Duration::from_secs(1));
        let mut connecting = FuturesUnordered::new();
        loop {
            tokio::select! {
                _ = ticks.tick() => {
                    let open = self.keeper.exposure().into_iter().filter(|it| !it.is_frozen);
                    let new = open.filter(|it| known.insert(it.hub));
                    connecting.extend(new.map(|it| self.processor.provider().connect(it.hub)));
                }
                Some(_) = connecting.next() => {}
            }
        }
    }
}
