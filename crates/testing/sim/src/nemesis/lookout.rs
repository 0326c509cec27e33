//! Asks every replica how it is doing, as an operator would, so that faults can be aimed.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::future::join_all;
use meterline_client::{Route, ledger::status_of};
use meterline_host::Host;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    record::{Record, Shared},
    scenario::{Group, Scenario},
    world::{Exit, Millis},
};

const EVERY: Duration = Duration::from_millis(400);
const WITHIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub struct Sighting {
    /// When the question was asked to which the replica last said that it serves, or leads.
    pub served: Option<Millis>,
    pub led: Option<Millis>,
}

#[derive(Clone, Default)]
pub struct Lookout(Arc<Mutex<BTreeMap<(Group, usize), Sighting>>>);

impl Lookout {
    pub fn sighting(&self, group: Group, replica: usize) -> Sighting {
        self.0.lock().get(&(group, replica)).copied().unwrap_or_default()
    }

    pub async fn run(self, host: Host, scenario: Arc<Scenario>, record: Shared) -> Exit {
        let watch = async |(group, replica)| {
            let route = route(&host, &scenario, group);
            loop {
                let asked = Some(record.lock().now.ms);
                let status = match &route {
                    Some(route) => route.status(replica, WITHIN).await.ok().map(|status| {
                        let Record { now, leases, violations, .. } = &mut *record.lock();
                        let stopped = status.foreign_root.filter(|_| !scenario.settings.hub_ends());
                        violations.extend(stopped.map(|why| format!("lost receipt: {why}")));
                        let lease = leases.entry(route.hub()).or_default();
                        lease.observe(&status, scenario.settings.lease(), now.ms);
                        (status.serving, status.leader)
                    }),
                    None => ledger_status(&host, &scenario, replica).await,
                };
                if let Some((true, leader)) = status {
                    if let (Group::Hub(hub), Some(leader)) = (group, leader) {
                        record.lock().saw_leader(hub, leader);
                    }
                    let mut sightings = self.0.lock();
                    let seen = sightings.entry((group, replica)).or_default();
                    seen.served = asked;
                    seen.led = if leader == Some(replica as u8) { asked } else { None };
                }
                sleep(EVERY).await;
            }
        };
        join_all(scenario.settings.members().map(watch)).await;
        Exit::Done
    }
}

fn route(host: &Host, scenario: &Scenario, group: Group) -> Option<Arc<Route>> {
    let Group::Hub(hub) = group else { return None };
    let (net, system, info) = (
        host.net.clone(),
        host.system.clone(),
        &scenario.genesis.hubs[usize::from(hub.0)].admission,
    );
    let addresses = scenario.settings.client_addresses(group);
    Some(Route::new(net, system, scenario.ledger, hub, info.key, addresses))
}

async fn ledger_status(
    host: &Host,
    scenario: &Scenario,
    replica: usize,
) -> Option<(bool, Option<u8>)> {
    let network = scenario.network();
    let status =
        timeout(WITHIN, status_of(&*host.net, &network, &network.addresses[replica])).await;
    status.ok()?.ok().map(|status| (status.serving, status.leader))
}
