//! Watches a hub from outside: when it seals, and how far it has got.

use std::{collections::BTreeMap, convert::Infallible, ops::Range, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::join_all;
use meterline_client::{Identity, Inquirer, Route};
use meterline_protocol::{
    Epoch, Height,
    hub::{Finding, Query, Status},
};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    load::News,
    time::{Clock, Micros},
};

const POLL: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Observer(Inquirer);

impl Observer {
    pub fn new(route: &Arc<Route>) -> Self {
        Self(Inquirer::new(route.clone(), Identity::anyone()))
    }

    /// Asks until some replica's status is `wanted`, through any outage.
    pub async fn until(&mut self, mut wanted: impl FnMut(&Status) -> bool) -> Status {
        loop {
            match self.0.ask(Query::Status, PATIENCE).await {
                Ok(Finding::Status(status)) if wanted(&status) => return *status,
                _ => tokio::time::sleep(POLL).await,
            }
        }
    }

    /// Waits for the seal of the epoch that is open now, and gives that epoch.
    pub async fn next_seal(&mut self) -> Epoch {
        let open = self.until(|status| status.serving).await.epoch;
        self.until(|status| status.epoch > open).await;
        open
    }

    /// Waits until all that has been receipted is in a posted root.
    pub async fn next_root(&mut self) {
        let epoch = self.next_seal().await;
        self.until(|status| status.posted >= epoch).await;
    }
}

/// Keeps `seals`, which are by hub, up to date for the hubs at `routes`, and tells the load.
pub async fn watch_seals(
    routes: impl Iterator<Item = &Arc<Route>>,
    seals: &[Mutex<Seals>],
    news: &watch::Sender<News>,
    clock: Clock,
) -> Infallible {
    let watch = async |route: &Arc<Route>| {
        let (hub, mut observer) = (usize::from(route.hub().0), Observer::new(route));
        loop {
            observer.until(|status| seals[hub].lock().note(status, clock)).await;
            let seals = seals[hub].lock().epochs.values().cloned().collect();
            news.send_modify(|news| news.seals[hub] = seals);
        }
    };
    join_all(routes.map(watch)).await.remove(0)
}

/// What was seen of one hub.
#[derive(Clone, Default)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Seals {
    /// From each seal to its root being ready, or for ever if it is not.
    pub epochs: BTreeMap<Epoch, Range<Micros>>,
    /// When the hub was first seen to have applied all the blocks before each of these.
    pub blocks: BTreeMap<Height, Micros>,
}

impl Seals {
    /// Whether `status` was news. A replica that is catching up tells of old seals, which is not.
    pub fn note(&mut self, status: &Status, clock: Clock) -> bool {
        self.blocks.entry(status.next_block).or_insert(clock.now());
        let sealed = Epoch(status.epoch.0.saturating_sub(1));
        let newest = self.epochs.last_key_value();
        let is_known = newest.is_some_and(|(&epoch, seal)| {
            epoch > sealed
                || epoch == sealed && (seal.end < Micros::MAX || status.computed < sealed)
        });
        if is_known || !status.serving {
            return false;
        }
        let start = clock.of_unix_ms(status.sealed_at_ms);
        // The hub's clock is read in whole milliseconds.
        let ready = clock.of_unix_ms(status.computed_at_ms + 1);
        if let Some(before) = self.epochs.range_mut(..sealed).next_back() {
            before.1.end = before.1.end.min(start);
        }
        self.epochs
            .insert(sealed, start..if status.computed < sealed { Micros::MAX } else { ready });
        true
    }
}
