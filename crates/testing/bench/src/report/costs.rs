//! What a receipt cost the hubs' replicas and the relays.

use meterline_cluster::{Group, NodeId};

use super::Evidence;

/// A figure is `None` unless every process that counts towards it was watched.
#[derive(Default)]
pub(super) struct Costs {
    pub cpu_us_per_receipt: Option<f64>,
    pub rss_gib_max: Option<f64>,
    pub disk_bytes_per_receipt: Option<f64>,
}

impl Evidence<'_> {
    pub(super) fn costs(&self) -> Costs {
        let mut replicas = Vec::new();
        let mut relays = Vec::new();
        for (name, used) in &self.meter.0 {
            match name.parse::<NodeId>().map(|node| node.group) {
                Ok(Group::Hub(hub)) => replicas.push((hub, used)),
                Ok(Group::Relays) => relays.push(used),
                _ => {}
            }
        }
        if replicas.len() < usize::from(self.workload.hubs) * usize::from(self.workload.replicas) {
            return Costs::default();
        }

        let tally = &self.harvest.tally;
        let each = |amount: f64, receipts: u64| (receipts > 0).then(|| amount / receipts as f64);
        let all = replicas.iter().map(|(_, used)| used).chain(&relays);
        let cpu_us = all.map(|used| used.cpu_s * 1e6).sum();
        let busiest = replicas.iter().max_by_key(|(_, used)| used.written_bytes);
        Costs {
            cpu_us_per_receipt: each(cpu_us, tally.total().receipts)
                .filter(|_| relays.len() == self.relays),
            rss_gib_max: replicas.iter().map(|(_, used)| used.rss_gib).reduce(f64::max),
            disk_bytes_per_receipt: busiest.and_then(|(hub, used)| {
                each(used.written_bytes as f64, tally.of_hub(hub.0.into()).receipts)
            }),
        }
    }
}
