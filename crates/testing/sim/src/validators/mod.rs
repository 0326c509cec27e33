//! The real validators, each on a machine under a supervisor, and the faults that they are dealt.

mod bit_flips;
mod script;

use std::sync::Arc;

use meterline_host::Host;
use meterline_liar::validator::Lie;
use meterline_protocol::{SecretKey, ledger::ValidatorInfo};

use self::script::{Fault, Harm};
pub use self::{bit_flips::BitFlips, script::Script};
use crate::{
    dice::Dice,
    fleet::{Fleet, RESTART_AFTER},
    scenario::{Group, Scenario},
    timetable::Timetable,
    world::{Exit, Image, MachineId, Millis, Paths, World},
};

/// Every hub has the same four validators. A fifth, the spare, may replace one of them.
pub const COUNT: usize = 4;
pub const SPARE: usize = COUNT;
pub const QUORUM: u8 = 3;
const SLOW_SYNC: Millis = 3000;
/// Narrow enough to stop the light loads here.
const MTU: usize = 150;

pub fn info(index: usize, key: &SecretKey) -> ValidatorInfo {
    ValidatorInfo {
        key: key.public(),
        address: format!("validator-{index}:peers"),
        proof_address: format!("validator-{index}:proofs"),
    }
}

pub struct Validators {
    scenario: Arc<Scenario>,
    dice: Dice,
    nodes: Vec<Node>,
    /// The replica of each hub that [`Harm::CutFromOneReplica`] cuts off.
    cut_replica: usize,
    pub faults: Timetable<Harm>,
}

struct Node {
    machine: MachineId,
    restart_at: Millis,
    /// Whether the process that runs there is a liar.
    is_lying: bool,
    /// Its disk as it was at some earlier time.
    backup: Image,
}

impl Validators {
    pub fn new(world: &mut World, scenario: &Arc<Scenario>, mut dice: Dice) -> Self {
        let count = COUNT + usize::from(scenario.validator_script.replaced.is_some());
        let mut nodes = Vec::new();
        for index in 0..count {
            let machine = world.add(&format!("validator-{index}"));
            world.machine(machine).drive.trouble(|disk| disk.sync_ms = scenario.settings.sync_ms);
            nodes.push(Node { machine, restart_at: 0, is_lying: false, backup: Image::default() });
        }
        let mut faults = Timetable::new("Validator", &scenario.validator_script.faults);
        if scenario.validator_script.flips_bits.is_some() {
            faults.dealt.insert("HubBitFlips".into(), 1);
        }
        Self {
            cut_replica: dice.index(scenario.settings.hub_replicas),
            scenario: scenario.clone(),
            dice,
            nodes,
            faults,
        }
    }

    /// Begins and ends the faults that are due, and starts each validator that should be running.
    pub fn act(&mut self, world: &mut World, fleet: &Fleet) {
        let now = world.now();
        while let Some(fault) = self.faults.begin_next(now) {
            self.begin(fault, world, fleet);
            self.reflect(fault.node, world);
        }
        for fault in self.faults.end_due(now) {
            self.end(fault, world, fleet);
            self.reflect(fault.node, world);
        }
        for index in 0..self.nodes.len() {
            // About every four seconds, so that a rewind can land at any point of an epoch.
            if self.dice.chance(self.scenario.settings.tick as f64 / 4000.0) {
                self.nodes[index].backup = world.machine(self.nodes[index].machine).drive.image();
            }
            self.restart(index, world);
        }
    }

    pub fn machines(&self) -> Vec<MachineId> {
        self.nodes.iter().map(|node| node.machine).collect()
    }

    pub fn runs_on(&self, machine: MachineId) -> bool {
        self.nodes.iter().any(|node| node.machine == machine)
    }

    /// A validator may exit only if its power or its disk has failed.
    pub fn exited(&mut self, world: &mut World, id: MachineId, exit: Exit) -> Result<(), String> {
        let now = world.now();
        let machine = world.machine(id);
        tracing::info!(now, "{} exited: {exit:?}", machine.name);
        if exit != Exit::PowerFailed && !machine.drive.has_failed_a_call() {
            return Err(format!("crash: {} ended with {exit:?}", machine.name));
        }
        for node in self.nodes.iter_mut().filter(|node| node.machine == id) {
            node.restart_at = now + RESTART_AFTER;
        }
        Ok(())
    }

    fn begin(&mut self, fault: Fault, world: &mut World, fleet: &Fleet) {
        let node = &self.nodes[fault.node];
        let drive = world.machine(node.machine).drive.clone();
        if matches!(fault.harm, Harm::Dead | Harm::Wiped | Harm::Rewound | Harm::Corrupted) {
            world.kill(node.machine);
        }
        match fault.harm {
            Harm::PowerLoss => world.cut_power(node.machine),
            Harm::Fuse => drive.light_fuse(Some(self.dice.roll(0..=10))),
            Harm::Wiped => drive.replace(Image::default()),
            Harm::Rewound => drive.replace(node.backup.clone()),
            Harm::Corrupted => drive.flip_byte(),
            Harm::HungCalls => world.network.lock().lose_calls(node.machine),
            _ => {}
        }
        for other in self.cut_off(fault, fleet) {
            world.network.lock().cut(node.machine, other);
            world.network.lock().cut(other, node.machine);
        }
    }

    fn end(&self, fault: Fault, world: &mut World, fleet: &Fleet) {
        let machine = self.nodes[fault.node].machine;
        if fault.harm == Harm::Fuse {
            world.machine(machine).drive.light_fuse(None);
        }
        for other in self.cut_off(fault, fleet) {
            world.network.lock().heal(machine, other);
            world.network.lock().heal(other, machine);
        }
    }

    /// The machines that a fault keeps its validator from.
    fn cut_off(&self, fault: Fault, fleet: &Fleet) -> Vec<MachineId> {
        let hubs = self.scenario.settings.hub_ids().map(|hub| fleet.machines(Group::Hub(hub)));
        match fault.harm {
            Harm::CutFromLedger => fleet.machines(Group::Ledger),
            Harm::CutFromHubs => hubs.flatten().collect(),
            Harm::CutFromOneReplica => hubs.map(|replicas| replicas[self.cut_replica]).collect(),
            _ => Vec::new(),
        }
    }

    /// Puts a validator's machine in the state that all the faults on it add up to.
    fn reflect(&self, validator: usize, world: &mut World) {
        let node = &self.nodes[validator];
        if node.is_lying != self.faults.suffers(validator, &[Harm::Lying]) {
            world.kill(node.machine);
        }
        let machine = world.machine(node.machine);
        machine.paused = self.faults.suffers(validator, &[Harm::Paused]);
        let is_slow = self.faults.suffers(validator, &[Harm::SlowDisk]);
        machine.drive.trouble(|trouble| {
            trouble.sync_ms = if is_slow { SLOW_SYNC } else { self.scenario.settings.sync_ms };
            trouble.failing = self.faults.suffers(validator, &[Harm::FailingDisk]);
            trouble.hung = self.faults.suffers(validator, &[Harm::HungDisk]);
        });
        let began = |harm| self.faults.began(validator, harm);
        let names = machine.threads.names();
        let stalled = began(Harm::StallThread)
            .and_then(|from| names.get((from as usize).checked_rem(names.len())?).cloned());
        machine.threads.stall(stalled.into_iter().collect());
        *world.network.lock().paths(node.machine) = Paths {
            bytes_per_ms: None,
            firewalled: began(Harm::Firewall).is_some(),
            mtu: began(Harm::MtuHole).map(|_| MTU),
            half_flows: began(Harm::HalfFlows),
            hung_calls: began(Harm::HungCalls).is_some(),
            distance: 0,
        };
    }

    fn restart(&mut self, index: usize, world: &mut World) {
        use Harm::*;
        let machine = self.nodes[index].machine;
        let is_held_down =
            self.faults.suffers(index, &[Dead, PowerLoss, Wiped, Rewound, Corrupted]);
        let is_due = self.nodes[index].restart_at <= world.now();
        if is_held_down || !is_due || world.machine(machine).is_running() {
            return;
        }
        let is_lying = self.faults.suffers(index, &[Lying]);
        self.nodes[index].is_lying = is_lying;
        world.machine(machine).drive.forget_failures();
        let scenario = self.scenario.clone();
        let dice = self.dice.fork();
        world.start(machine, async move |host| {
            let ended = match is_lying {
                true => lie(host, &scenario, index, dice).await,
                false => serve(host, &scenario, index).await,
            };
            ended.map_or_else(|error| Exit::Failed(format!("{error:#}")), |()| Exit::Done)
        });
    }
}

async fn serve(host: Host, scenario: &Scenario, index: usize) -> anyhow::Result<()> {
    let key = scenario.validator_keys[index].clone();
    let ValidatorInfo { address, proof_address, .. } = info(index, &key);
    let config = meterline_validator::Config {
        folder: Default::default(),
        key_file: Default::default(),
        store: None,
        network: scenario.admitted_network(),
        listen: address,
        proofs_listen: proof_address,
        threads: None,
        read_only: false,
        listener: Default::default(),
    };
    let store = meterline_validator::store::on_disk(&host);
    let never = std::future::pending();
    Ok(meterline_validator::run_with(host, config, key, store, Default::default(), never).await?)
}

/// A liar keeps to one lie, or picks another for each connection.
async fn lie(host: Host, scenario: &Scenario, index: usize, mut dice: Dice) -> anyhow::Result<()> {
    let key = scenario.validator_keys[index].clone();
    let ValidatorInfo { address, proof_address, .. } = info(index, &key);
    let only = dice.chance(0.6).then(|| dice.pick(&Lie::ALL));
    let choose = move || only.unwrap_or_else(|| dice.pick(&Lie::ALL));
    match meterline_liar::validator::run(&*host.net, key, &address, &proof_address, choose).await? {}
}
