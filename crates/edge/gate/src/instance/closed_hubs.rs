//! The hubs that will never take a payment again, for the check of readiness.
//!
//! The ledger does not show that a hub is drained, and a keeper forgets a hub once it has paid out.
//! Payers then move to another hub, which we may never hear of if a load balancer sends us nothing.
//! So once a hub has closed, we also ask the ledger whether there is any other.

use std::{collections::BTreeMap, time::Duration};

use meterline_client::Reason;
use meterline_keeper::Keeper;
use meterline_protocol::{HubId, Refusal};
use parking_lot::Mutex;
use tokio::time::sleep;

const LOOKUP_INTERVAL: Duration = Duration::from_secs(5);
const FROZEN: &str = "is frozen";

#[derive(Default)]
pub struct ClosedHubs {
    /// Each one, and what has become of it.
    closed: Mutex<BTreeMap<HubId, &'static str>>,
    /// The hubs that the ledger last listed as not frozen.
    listed: Mutex<Vec<HubId>>,
}

impl ClosedHubs {
    /// Notes a refusal, if it is one that every later payment through this hub will get too.
    pub fn note(&self, hub: HubId, reason: &Reason) {
        let why = match reason {
            Reason::Hub(Refusal::Frozen) => FROZEN,
            Reason::Hub(Refusal::Retired { .. }) => "is drained",
            _ => return,
        };
        self.closed.lock().insert(hub, why);
    }

    pub fn all(&self) -> BTreeMap<HubId, &'static str> {
        self.closed.lock().clone()
    }

    /// Whether the ledger has a hub that is not known to be closed.
    pub fn has_alternative(&self) -> bool {
        let closed = self.all();
        self.listed.lock().iter().any(|hub| !closed.contains_key(hub))
    }

    /// It asks the ledger only while every hub that has paid us is closed.
    pub async fn keep_looking(&self, keeper: &Keeper) {
        loop {
            let known = keeper.exposure();
            let frozen = known.iter().filter(|it| it.is_frozen);
            self.closed.lock().extend(frozen.map(|it| (it.hub, FROZEN)));
            let closed = self.all();
            if !closed.is_empty()
                && known.iter().all(|it| closed.contains_key(&it.hub))
                && let Ok(hubs) = keeper.provider().client().ledger().hubs().await
            {
                let open = hubs.into_iter().filter(|hub| hub.frozen.is_none());
                *self.listed.lock() = open.map(|hub| hub.id).collect();
            }
            sleep(LOOKUP_INTERVAL).await;
        }
    }
}
