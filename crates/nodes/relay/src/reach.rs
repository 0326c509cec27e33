//! Tells idle providers when the relay loses or regains their hub.
//!
//! A provider that is connected to a hub sees its connection fail. Behind a relay it would see
//! nothing until it had sent a voucher, so a gateway would call itself ready, and would record
//! payments that cannot be sent.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use parking_lot::Mutex;
use tokio::time::sleep;

use crate::Relay;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A failover is promised to take no longer. A hub that serves nobody after that is unreachable, even
/// if its replicas answer, as they do when it has no lease.
const MAX_FAILOVER: Duration = Duration::from_secs(10);

/// For how long a hub has had no connection. It counts checks, so a pause of the relay adds nothing.
#[derive(Default)]
pub struct Absence(Mutex<Duration>);

impl Absence {
    fn note(&self, is_connected: bool) {
        let mut length = self.0.lock();
        *length = if is_connected { Duration::ZERO } else { *length + CHECK_INTERVAL };
    }

    pub fn is_longer_than_a_failover(&self) -> bool {
        *self.0.lock() > MAX_FAILOVER
    }
}

/// Wakes every session when the set of unreachable hubs changes.
pub async fn follow(relay: &Relay) -> Infallible {
    let mut before = BTreeSet::new();
    loop {
        sleep(CHECK_INTERVAL).await;
        let hubs = relay.hubs.read();
        hubs.values().for_each(|upstream| upstream.absence.note(upstream.hears_hub()));
        let unreachable = hubs.iter().filter(|(_, upstream)| upstream.is_unreachable());
        let now = BTreeSet::from_iter(unreachable.map(|(hub, _)| *hub));
        if now != before {
            relay.reach_changed.send_replace(());
            before = now;
        }
    }
}
