//! The real relays, each on a machine under a supervisor, and the faults that they are dealt.

mod script;

use std::sync::Arc;

use meterline_host::Host;

pub use self::script::{DEAD_HUB, Script};
use self::script::{Fault, Harm};
use crate::{
    fleet::Fleet,
    load::net_to_hubs,
    record::Shared,
    scenario::{Group, Scenario},
    timetable::Timetable,
    world::{Exit, MachineId, Paths, World},
};

/// A pong gets through this hole, and a receipt does not.
const MTU: usize = 100;

pub struct Relays {
    scenario: Arc<Scenario>,
    record: Shared,
    providers: MachineId,
    pub machines: Vec<MachineId>,
    pub faults: Timetable<Harm>,
}

impl Relays {
    pub fn new(
        world: &mut World,
        scenario: &Arc<Scenario>,
        record: &Shared,
        providers: MachineId,
    ) -> Self {
        let script = &scenario.relay_script;
        Self {
            scenario: scenario.clone(),
            record: record.clone(),
            providers,
            machines: (0..script.keys.len()).map(|n| world.add(&format!("relay-{n}"))).collect(),
            faults: Timetable::new("Relay", &script.faults),
        }
    }

    /// Begins and ends the faults that are due, and starts each relay that should be running.
    pub fn act(&mut self, world: &mut World, fleet: &Fleet) {
        let now = world.now();
        while let Some(fault) = self.faults.begin_next(now) {
            self.begin(fault, world, fleet);
            self.reflect(fault.node, world);
        }
        for fault in self.faults.end_due(now) {
            for (from, to) in self.cuts(fault, fleet) {
                world.network.lock().heal(from, to);
            }
            self.reflect(fault.node, world);
        }
        for relay in 0..self.machines.len() {
            self.restart(relay, world);
        }
    }

    fn begin(&self, fault: Fault, world: &mut World, fleet: &Fleet) {
        let machine = self.machines[fault.node];
        match fault.harm {
            Harm::Killed => world.kill(machine),
            Harm::PowerLoss => world.cut_power(machine),
            Harm::Reset => world.network.lock().reset(machine, 0.7),
            Harm::HungCalls => world.network.lock().lose_calls(machine),
            _ => {}
        }
        for (from, to) in self.cuts(fault, fleet) {
            world.network.lock().cut(from, to);
        }
    }

    /// The senders and receivers that a fault keeps apart.
    fn cuts(&self, fault: Fault, fleet: &Fleet) -> Vec<(MachineId, MachineId)> {
        let hub_ids = self.scenario.settings.hub_ids();
        let hubs = Vec::from_iter(hub_ids.flat_map(|hub| fleet.machines(Group::Hub(hub))));
        let others = match fault.harm {
            Harm::CutFromHubs => hubs,
            Harm::CutFromLedger => fleet.machines(Group::Ledger),
            Harm::CutFromProviders => vec![self.providers],
            Harm::Deaf => [hubs, fleet.machines(Group::Ledger), vec![self.providers]].concat(),
            _ => Vec::new(),
        };
        let relay = self.machines[fault.node];
        let mut cuts = Vec::from_iter(others.iter().map(|&other| (other, relay)));
        if fault.harm != Harm::Deaf {
            cuts.extend(others.iter().map(|&other| (relay, other)));
        }
        cuts
    }

    /// Puts a relay's machine in the state that all the faults on it add up to.
    fn reflect(&self, relay: usize, world: &mut World) {
        let began = |harm| self.faults.began(relay, harm);
        let machine = world.machine(self.machines[relay]);
        machine.paused = began(Harm::Paused).is_some();
        let stalled = began(Harm::StallThread).map(|_| machine.threads.names());
        machine.threads.stall(stalled.unwrap_or_default());
        *world.network.lock().paths(self.machines[relay]) = Paths {
            bytes_per_ms: None,
            firewalled: began(Harm::Firewall).is_some(),
            mtu: began(Harm::MtuHole).map(|_| MTU),
            half_flows: began(Harm::HalfFlows),
            hung_calls: began(Harm::HungCalls).is_some(),
            distance: 0,
        };
    }

    fn restart(&self, relay: usize, world: &mut World) {
        let machine = self.machines[relay];
        let is_held_down = self.faults.suffers(relay, &[Harm::Killed, Harm::PowerLoss]);
        if is_held_down || world.machine(machine).is_running() {
            return;
        }
        let scenario = self.scenario.clone();
        let record = self.record.clone();
        // A relay has no reason to exit, so any exit is a violation.
        world.start(machine, async move |host| {
            Exit::Failed(format!("{:?}", serve(host, &scenario, &record, relay).await))
        });
    }
}

async fn serve(
    mut host: Host,
    scenario: &Scenario,
    record: &Shared,
    relay: usize,
) -> Result<(), meterline_relay::Error> {
    let script = &scenario.relay_script;
    let config = meterline_relay::Config {
        folder: Default::default(),
        key_file: Default::default(),
        listen: script.infos().remove(relay).address,
        threads: None,
        private_addresses: Default::default(),
        listener: Default::default(),
        network: scenario.network(),
    };
    host.net = net_to_hubs(&host, scenario, record, "SentByRelay");
    let key = script.keys[relay].clone();
    meterline_relay::run_with(host, config, key, Default::default(), std::future::pending()).await
}
