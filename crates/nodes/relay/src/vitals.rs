//! What a relay reports about itself, for its health check and its metrics.

use std::sync::atomic::Ordering::Relaxed;

use meterline_protocol::HubId;

use crate::Relay;

#[derive(Clone, Debug, Default)]
pub struct Vitals {
    /// Whether it has read the providers' keys from the ledger lately.
    pub knows_providers: bool,
    pub hubs: Vec<HubVitals>,
}

#[derive(Clone, Debug)]
pub struct HubVitals {
    pub hub: HubId,
    pub connected_links: usize,
    /// The submissions that wait for a place in a link's window.
    pub backlog: usize,
    pub receipted: u64,
    pub refused: u64,
    pub again: u64,
    /// The answered submissions that were sent to the hub more than once.
    pub resent: u64,
}

impl Vitals {
    /// Why the relay can serve nobody, if that is so. One hub that is down does not count.
    pub fn problem(&self) -> Option<&'static str> {
        if !self.knows_providers {
            Some("it has not read the ledger lately")
        } else if self.hubs.is_empty() {
            Some("no hub lists it on the ledger")
        } else if self.hubs.iter().all(|hub| hub.connected_links == 0) {
            Some("it reaches none of its hubs")
        } else {
            None
        }
    }
}

pub(crate) fn read(relay: &Relay) -> Vitals {
    let mut hubs = Vec::new();
    for (&hub, upstream) in relay.hubs.read().iter() {
        let counters = || upstream.statuses().map(|status| status.counters);
        let links = upstream.statuses().map(|status| status.connected_links).sum();
        let is_usable = upstream.hears_hub() && upstream.has_rules.load(Relaxed);
        hubs.push(HubVitals {
            hub,
            connected_links: if is_usable { links } else { 0 },
            backlog: upstream.statuses().map(|status| status.backlog).sum(),
            receipted: counters().map(|it| it.receipted).sum(),
            refused: counters().map(|it| it.refused).sum(),
            again: counters().map(|it| it.again).sum(),
            resent: counters().map(|it| it.resent).sum(),
        });
    }
    Vitals { knows_providers: relay.directory.is_current(), hubs }
}
