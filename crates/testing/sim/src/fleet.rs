//! The real hub and ledger nodes, each on a machine, under a supervisor that restarts them.

use std::{collections::BTreeMap, sync::Arc};

use meterline_host::Host;
use meterline_protocol::{HubId, SecretKey};
use meterline_replica::{Member, ReplicaId};
use tokio::sync::oneshot;

use crate::{
    dice::Dice,
    scenario::{Group, Scenario},
    validators::BitFlips,
    world::{Exit, Image, MachineId, Millis, World},
};

pub const RESTART_AFTER: Millis = 300;

pub struct Fleet {
    scenario: Arc<Scenario>,
    nodes: BTreeMap<(Group, usize), Node>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tenure {
    /// It does not run before it is added.
    Spare,
    Member,
    /// From when its removal is asked for. It is still restarted, as a careless operator would have it.
    Removed,
}

/// What an operator has put on a replica's machine.
#[derive(Clone, Debug)]
pub struct Setup {
    pub config: meterline_replica::Config,
    pub key: SecretKey,
    pub tenure: Tenure,
}

pub struct Node {
    pub machine: MachineId,
    /// While set, it is not restarted.
    pub held_down: bool,
    setup: Setup,
    restart_at: Millis,
    /// Present while it runs and has not been asked to stop.
    stop: Option<oneshot::Sender<()>>,
}

impl Node {
    pub fn ask_to_stop(&mut self) {
        self.stop = None;
    }
}

impl Fleet {
    /// Gives every replica a machine and a founding disk. None is started yet.
    pub fn found(world: &mut World, scenario: &Arc<Scenario>, mut dice: Dice) -> Self {
        let (settings, mut nodes) = (scenario.settings, BTreeMap::new());
        for group in settings.groups() {
            let keys: Vec<_> = (0..settings.replicas(group)).map(|_| dice.key()).collect();
            let address = |replica| format!("{}:peers", group.machine(replica));
            let member = |(n, key): (_, &SecretKey)| Member::new(address(n), key.public());
            let founders = settings.founders(group);
            let members: Vec<_> = keys[..founders].iter().enumerate().map(member).collect();
            for (replica, key) in keys.into_iter().enumerate() {
                let (id, members) = (ReplicaId(replica as u8), members.clone());
                let mut config = meterline_replica::Config::new(id, address(replica), members);
                config.tuning = scenario.tuning.clone();
                let config = match group {
                    Group::Hub(hub) => config.of_hub(scenario.ledger, hub),
                    Group::Ledger => config.of_ledger(scenario.ledger),
                };
                let (machine, founding) = (world.add(&group.machine(replica)), config.clone());
                let tenure = if replica < founders { Tenure::Member } else { Tenure::Spare };
                if tenure == Tenure::Member {
                    world.start(machine, async move |host| {
                        let founded = meterline_replica::create(&host, &founding).await;
                        founded.expect("the disk is empty");
                        Exit::Done
                    });
                }
                let setup = Setup { config, key, tenure };
                let node = Node { machine, held_down: false, setup, restart_at: 0, stop: None };
                nodes.insert((group, replica), node);
            }
        }
        while nodes.values().any(|node| world.machine(node.machine).is_running()) {
            world.step();
        }
        for node in nodes.values() {
            let drive = &world.machine(node.machine).drive;
            drive.trouble(|disk| disk.sync_ms = settings.sync_ms);
            if settings.declares_losses {
                drive.keep_lasting_files_apart();
            }
            world.network.lock().paths(node.machine).distance = settings.distance;
        }
        Self { scenario: scenario.clone(), nodes }
    }

    pub fn node(&mut self, group: Group, replica: usize) -> &mut Node {
        self.nodes.get_mut(&(group, replica)).expect("the fleet has this node")
    }

    pub fn is_member(&self, group: Group, replica: usize) -> bool {
        self.nodes[&(group, replica)].setup.tenure == Tenure::Member
    }

    /// Shows the first hub's machines to its operator, and takes over what that has changed.
    pub fn follow_operator(&mut self, setups: &mut Vec<Setup>) {
        let group = Group::Hub(HubId(0));
        for (&(_, replica), node) in self.nodes.range_mut((group, 0)..=(group, usize::MAX)) {
            let Some(setup) = setups.get(replica) else {
                setups.push(node.setup.clone());
                continue;
            };
            if setup.config.listen != node.setup.config.listen {
                node.ask_to_stop();
            }
            if (&setup.config, setup.tenure) != (&node.setup.config, node.setup.tenure) {
                node.setup = setup.clone();
            }
        }
    }

    pub fn machines(&self, group: Group) -> Vec<MachineId> {
        self.nodes.range((group, 0)..=(group, usize::MAX)).map(|(_, node)| node.machine).collect()
    }

    /// Keeps every hub's replicas without power, or lets them start again.
    pub fn bury_hubs(&mut self, world: &mut World, buried: bool) {
        for (_, node) in self.nodes.iter_mut().filter(|((group, _), _)| *group != Group::Ledger) {
            node.held_down = buried;
            if buried && world.machine(node.machine).is_running() {
                world.cut_power(node.machine);
            }
        }
    }

    /// Every hub replica's disk, as a snapshot of its machine would have it.
    pub fn back_up_hubs(&self, world: &mut World) -> Vec<(MachineId, Image)> {
        let hubs = self.nodes.iter().filter(|((group, _), _)| *group != Group::Ledger);
        hubs.map(|(_, node)| (node.machine, world.machine(node.machine).drive.image())).collect()
    }

    /// From its next start on.
    pub fn skip_the_barrier_at(&mut self, machine: MachineId) {
        for node in self.nodes.values_mut().filter(|it| it.machine == machine) {
            node.setup.config.unsafe_skip_restart_barrier = true;
        }
    }

    /// Starts every node that should be running and is not.
    pub fn restart(&mut self, world: &mut World) {
        for (&(group, replica), node) in &mut self.nodes {
            if node.held_down
                || node.setup.tenure == Tenure::Spare
                || node.restart_at > world.now()
                || world.machine(node.machine).is_running()
            {
                continue;
            }
            let (stop, stopped) = oneshot::channel();
            let (scenario, config, key) =
                (self.scenario.clone(), node.setup.config.clone(), node.setup.key.clone());
            let (listen, shutdown) = (group.client_address(replica), async { drop(stopped.await) });
            node.stop = Some(stop);
            world.machine(node.machine).drive.forget_failures();
            world.start(node.machine, async move |host| {
                let seat = Seat { host, listen, config, key };
                let ended = seat.run(&scenario, group, shutdown).await;
                ended.map_or_else(|error| Exit::Failed(format!("{error:#}")), |()| Exit::Done)
            });
        }
    }

    /// A node may exit only if it was asked to, it was removed, or its disk has failed it.
    pub fn exited(&mut self, world: &mut World, id: MachineId, exit: Exit) -> Result<(), String> {
        let (now, machine) = (world.now(), world.machine(id));
        tracing::info!(now, "{} exited: {exit:?}", machine.name);
        let node = self.nodes.values_mut().find(|node| node.machine == id);
        match (node, &exit) {
            (None, Exit::Done) => {}
            (Some(node), Exit::Done) if node.stop.is_none() => {}
            (Some(node), Exit::PowerFailed) => node.restart_at = now + RESTART_AFTER,
            (Some(node), Exit::Failed(_)) if machine.drive.has_failed_a_call() => {
                node.restart_at = now + RESTART_AFTER;
            }
            (Some(node), Exit::Failed(why))
                if node.setup.tenure == Tenure::Removed && why.contains("was removed") =>
            {
                node.restart_at = now + 10 * RESTART_AFTER;
            }
            _ => return Err(format!("crash: {} ended with {exit:?}", machine.name)),
        }
        Ok(())
    }
}

/// What sets one replica apart from its fellows.
struct Seat {
    host: Host,
    listen: String,
    config: meterline_replica::Config,
    key: SecretKey,
}

impl Seat {
    async fn run(
        self,
        scenario: &Scenario,
        group: Group,
        shutdown: impl Future<Output = ()>,
    ) -> anyhow::Result<()> {
        let Self { mut host, listen, config: replica, key } = self;
        // Keys and genesis are handed over as values, so no path is ever opened.
        let (folder, key_file, replica_key_file) = Default::default();
        let Group::Hub(hub) = group else {
            let config = meterline_ledger::Config {
                admitted_listen: group.admitted_address(replica.id.0.into()),
                folder,
                listen,
                key_file,
                replica_key_file,
                replica,
                genesis_file: Default::default(),
                listener: Default::default(),
            };
            let keys =
                meterline_ledger::Identity { key: scenario.ledger_key.clone(), replica_key: key };
            let genesis = scenario.genesis.clone();
            return Ok(meterline_ledger::run_with(
                host,
                config,
                keys,
                genesis,
                Default::default(),
                shutdown,
            )
            .await?);
        };
        if scenario.validator_script.flips_bits == Some(replica.id.0.into()) {
            host.net = meterline_host::intercept(host.net, BitFlips);
        }
        let mut config = meterline_hub::Config {
            private_listen: None,
            listener: Default::default(),
            hub,
            folder,
            listen,
            key_file,
            replica_key_file,
            replica,
            epoch_ms: scenario.settings.epoch_ms,
            network: scenario.admitted_network(),
            limits: Default::default(),
            tuning: Default::default(),
        };
        config.limits.retry_horizon = scenario.settings.retry_horizon;
        config.tuning.sealer_threads = Some(1 + host.system.random() as usize % 3);
        if scenario.settings.busy {
            // A lone voucher may be checked on the spot, while the batch before it is out on loan.
            config.tuning.lent_batch = Some(1 + host.system.random() as usize % 2);
            config.tuning.checker_threads = Some(2);
        }
        if scenario.settings.is_overload() {
            config.tuning.window = crate::overload::WINDOW;
        }
        if scenario.settings.hub_ends() {
            config.tuning.lent_batch = Some(Dice::new(host.system.random()).pick(&[1, 2, 96]));
        }
        let keys = meterline_hub::Keys {
            hub: scenario.hub_keys[usize::from(hub.0)].clone(),
            replica: key,
        };
        Ok(meterline_hub::run_with(host, config, keys, Default::default(), shutdown).await?)
    }
}
