//! Tells idle providers when the relay loses or regains their hub.
//!
//! A provider that is connected to a hub sees its connection fail. Behind a relay it would see
//! nothing until it had sent a voucher, so a gateway would call itself ready, and would record
//! payments that cannot be sent.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use tokio::time::sleep;

use crate::Relay;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Wakes every session when the set of unreachable hubs changes.
pub async fn follow(relay: &Relay) -> Infallible {
    let mut before = BTreeSet::new();
    loop {
        sleep(CHECK_INTERVAL).await;
        let hubs = relay.hubs.read();
        let unreachable = hubs.iter().filter(|(_, upstream)| upstream.is_unreachable());
        let now = BTreeSet::from_iter(unreachable.map(|(hub, _)| *hub));
        if now != before {
            relay.reach_changed.send_replace(());
            before = now;
        }
    }
}
