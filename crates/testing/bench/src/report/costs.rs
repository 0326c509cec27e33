//! What a receipt cost.

use meterline_cluster::{Group, LEDGER_REPLICAS, NodeId};
use meterline_protocol::HubId;
use serde::Serialize;

use super::Evidence;

/// A figure is `None` unless every process that counts towards it was watched.
pub(super) struct Costs {
    pub cpu_us_per_receipt: Option<f64>,
    pub operator_cpu_us_per_receipt: Option<f64>,
    pub tiers: Tiers,
    pub replication_bytes_per_receipt: Option<f64>,
    pub busiest_replica_bytes_per_receipt: Option<f64>,
    pub rss_gib_max: Option<f64>,
    pub disk_bytes_per_receipt: Option<f64>,
}

/// The bytes that one replica has sent.
pub struct Sent {
    pub hub: HubId,
    pub to_peers: u64,
    pub to_clients: u64,
}

/// The CPU microseconds that each kind of process spent for a receipt.
#[derive(Serialize)]
pub struct Tiers {
    pub hubs: Option<f64>,
    pub relays: Option<f64>,
    pub validators: Option<f64>,
    pub ledger: Option<f64>,
    pub generators: Option<f64>,
}

impl Evidence<'_> {
    pub(super) fn costs(&self) -> Costs {
        let tally = &self.harvest.tally;
        let receipts = tally.total().receipts;
        let each = |amount: f64, receipts: u64| (receipts > 0).then(|| amount / receipts as f64);
        let tier = |prefix: &str, count: usize| {
            let used = self.meter.0.iter().filter(|(name, _)| name.starts_with(prefix));
            let cpu_us = used.clone().fold(0.0, |sum, (_, used)| sum + used.cpu_s * 1e6);
            each(cpu_us, receipts).filter(|_| used.count() >= count)
        };
        let replica_count = usize::from(self.workload.hubs) * usize::from(self.workload.replicas);
        let tiers = Tiers {
            hubs: tier("hub", replica_count),
            relays: tier("relay", self.relays),
            validators: tier("validator", self.validators),
            ledger: tier("ledger", LEDGER_REPLICAS),
            generators: tier("generator", 1),
        };

        let replicas = self.meter.0.iter().filter_map(|(name, used)| match name.parse() {
            Ok(NodeId { group: Group::Hub(hub), .. }) => Some((hub, used)),
            _ => None,
        });
        let all_were_watched = replicas.clone().count() >= replica_count;
        let replicas = replicas.filter(|_| all_were_watched);
        let busiest = replicas.clone().max_by_key(|(_, used)| used.written_bytes);
        let Tiers { hubs, relays, validators, ledger, .. } = tiers;
        let sent = self.replication_bytes.as_deref();
        let to_peers = sent.map(|sent| sent.iter().map(|it| it.to_peers).sum::<u64>());
        let totals = sent.into_iter().flatten().map(|it| (it.to_peers + it.to_clients, it.hub));
        Costs {
            cpu_us_per_receipt: [hubs, relays].into_iter().sum(),
            operator_cpu_us_per_receipt: [hubs, relays, validators, ledger].into_iter().sum(),
            tiers,
            replication_bytes_per_receipt: to_peers.and_then(|bytes| each(bytes as f64, receipts)),
            busiest_replica_bytes_per_receipt: totals
                .max()
                .and_then(|(bytes, hub)| each(bytes as f64, tally.of_hub(hub.0.into()).receipts)),
            rss_gib_max: replicas.map(|(_, used)| used.rss_gib).reduce(f64::max),
            disk_bytes_per_receipt: busiest.and_then(|(hub, used)| {
                each(used.written_bytes as f64, tally.of_hub(hub.0.into()).receipts)
            }),
        }
    }
}
