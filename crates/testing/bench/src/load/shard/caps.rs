//! Holds back the vouchers of a provider that is at its cap at their hub, in their order.

use meterline_protocol::{HubId, ProviderId};

use super::{Shard, vouchers::Order};

/// The orders that wait, each with its flow.
pub(super) type Capped = foldhash::HashMap<(ProviderId, HubId), Vec<(u32, Order)>>;

impl Shard {
    /// Returns whether the order must wait. It then counts as in flight.
    pub(super) fn hold_at_cap(&mut self, flow: u32, order: Order) -> bool {
        let Some(watchers) = &self.shared.watchers else { return false };
        let source = &self.flows[flow as usize].source;
        let (provider, hub) = (source.pairs[order.arrival.pair as usize].provider, source.hub);
        let waits = watchers.is_at_cap(provider, hub) || self.capped.contains_key(&(provider, hub));
        if waits {
            self.capped.entry((provider, hub)).or_default().push((flow, order));
            self.in_flight += 1;
        }
        waits
    }

    /// Sends the orders for which a root has made room.
    pub(super) fn release_capped(&mut self) {
        let Some(watchers) = &self.shared.watchers else { return };
        let freed =
            self.capped.extract_if(|&(provider, hub), _| !watchers.is_at_cap(provider, hub));
        for (flow, order) in Vec::from_iter(freed.flat_map(|(_, orders)| orders)) {
            self.in_flight -= 1;
            self.send(flow, order);
        }
        self.submit_drafts();
    }
}
