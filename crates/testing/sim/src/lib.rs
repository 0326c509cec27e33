//! A whole fleet in one thread: the real hub, ledger, validator, relay and client code, on a simulated network,
//! disks and clocks. One seed picks the fleet, the load and the faults, and repeats exactly.
//!
//! ```text
//! seed -> scenario -> fleet (real nodes) <- nemesis (faults)       all inside one world
//!                       ^
//!                     load (real clients) -> record -> check
//! ```

mod check;
mod fleet;
mod lease;
mod load;
mod nemesis;
mod orders;
mod overload;
mod rare;
mod record;
mod relays;
mod restores;
mod scenario;
mod timetable;
mod validators;

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

use meterline_world::{self as world, dice};
use serde::{Deserialize, Serialize};

use self::{
    dice::Dice,
    fleet::Fleet,
    nemesis::{Lookout, Nemesis, Outsiders},
    record::{Closing, Shared},
    relays::Relays,
    restores::Restores,
    scenario::Scenario,
    validators::Validators,
    world::{Exit, Image, MachineId, Millis, World},
};
pub use self::{rare::RareBranches, scenario::Story};

/// How long after the last fault all must be paid. It takes about ten blocks.
const SETTLING: Millis = 60_000;
/// A backup this old has missed at least two roots, so the ledger holds one that it did not make.
const BACKUP_AGE: Millis = 15_000;
/// Every replica must have served this recently when the run ends.
const LATELY: Millis = 5_000;

/// How one seed went.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The first broken promise.
    pub violation: Option<String>,
    /// A hash of all traffic and its timing. Equal fingerprints mean that a run repeated.
    pub fingerprint: u64,
    /// The longest latency of any voucher while the promised 10 s applied, in milliseconds.
    pub longest_latency_ms: u64,
    /// How often each thing happened, so that a run that tests nothing can be told.
    pub counts: BTreeMap<String, u64>,
}

/// Runs one seed. A node that panics takes the caller with it.
pub fn simulate(story: Story, seed: u64) -> Report {
    let mut run = Run::new(story, seed);
    let violation = run.play().and_then(|closing| closing.map_or(Ok(()), |it| run.judge(it))).err();
    let (record, fingerprint) = (run.record.lock(), run.world.network.lock().fingerprint());
    // A lost receipt often shows first as a hub that is stuck, but it is the better explanation.
    let violation = violation.map(|first| check::receipts(&record).err().unwrap_or(first));
    let mut counts = record.counts();
    counts.extend(run.nemesis.dealt.iter().map(|(harm, &count)| (format!("{harm:?}"), count)));
    counts.extend(run.validators.faults.dealt.clone());
    counts.extend(run.relays.faults.dealt.clone());
    counts.extend(run.restores.iter().flat_map(|it| it.dealt.clone()));
    let longest_latency_ms = check::longest_latency(&run.scenario.settings, &record);
    Report { violation, fingerprint, longest_latency_ms, counts }
}

/// What the clients leave to be judged, if they have not judged it themselves, or what they found.
type Ending = Result<Option<Closing>, String>;

struct Run {
    scenario: Arc<Scenario>,
    world: World,
    fleet: Fleet,
    validators: Validators,
    relays: Relays,
    instances: Option<orders::Instances>,
    /// The disks that the hub will be restored from.
    backup: Option<Vec<(MachineId, Image)>>,
    restores: Option<Restores>,
    nemesis: Nemesis,
    lookout: Lookout,
    record: Shared,
    ending: Rc<RefCell<Option<Ending>>>,
}

impl Run {
    fn new(story: Story, seed: u64) -> Self {
        let mut dice = Dice::new(seed);
        // The relays have dice of their own, so that they change nothing in a seed that has none.
        let scenario = Arc::new(Scenario::draw(story, &mut dice, &mut Dice::new(!seed)));
        let record = Shared::default();
        let settings = scenario.settings;
        tracing::info!("{settings:?}");
        let mut world = World::new(dice.fork(), settings.tick);
        world.network.lock().weather = settings.weather;
        world.is_steady = settings.only_validators_fail || settings.is_overload();
        world.most_steal = settings.most_steal;
        world.checks_per_s = settings.checks_per_s;
        if settings.backlog_load.is_some() {
            world.turn_time = overload::backlog::TURN;
        }
        // A tiny entry holds one command, and only so many entries commit in each round trip. Between
        // distant replicas, fewer than three would carry less than the load, even with no fault.
        let has_room = settings.distance == 0 || scenario.tuning.entries_in_flight >= 3;
        world.tiny_thresholds =
            (has_room || settings.has_one_in_flight) && !settings.has_real_sizes();
        let fleet = Fleet::found(&mut world, &scenario, dice.fork());
        let validators = Validators::new(&mut world, &scenario, dice.fork());

        let (lookout, tower) = (Lookout::default(), world.add("lookout"));
        world.start(tower, |host| lookout.clone().run(host, scenario.clone(), record.clone()));
        let (clients, ending) = (world.add("clients"), Rc::new(RefCell::new(None)));
        let (trade, result) = ((scenario.clone(), record.clone()), ending.clone());
        let instances = settings
            .sells_by_orders
            .then(|| orders::Instances::new(&mut world, &scenario, &record, dice.fork()));
        let seller = instances.as_ref().map(orders::Instances::seller);
        world.start(clients, async move |host| {
            let ended = if settings.is_overload() {
                overload::run(host, trade.0, trade.1).await.map(|()| None)
            } else if let Some(seller) = seller {
                seller.run(host).await.map(|()| None)
            } else if settings.hub_ends() {
                load::ending::run(host, trade.0, trade.1).await.map(|()| None)
            } else {
                match load::run(host, trade.0, trade.1).await {
                    Ok(closing) => Ok(Some(closing)),
                    Err(error) => return Exit::Failed(format!("{error:#}")),
                }
            };
            result.replace(Some(ended.map_err(|error| format!("{error:#}"))));
            Exit::Done
        });
        let relays = Relays::new(&mut world, &scenario, &record, clients);
        let outsiders = Outsiders { clients, relays: relays.machines.clone() };
        let nemesis = Nemesis::new(settings, dice.fork(), lookout.clone(), outsiders);
        let restores = settings
            .restores_machines
            .then(|| Restores::new(&scenario, dice.fork(), lookout.clone(), validators.machines()));
        Self {
            scenario,
            world,
            fleet,
            validators,
            relays,
            instances,
            backup: None,
            restores,
            nemesis,
            lookout,
            record,
            ending,
        }
    }

    /// Steps the world until the clients have settled.
    fn play(&mut self) -> Ending {
        let settings = self.scenario.settings;
        while self.world.now() < self.deadline() {
            self.nemesis.act(&mut self.world, &mut self.fleet);
            let now = Some(self.world.now());
            if settings.dies_at.is_some() && settings.dies_at <= now {
                self.fleet.bury_hubs(&mut self.world, now < settings.haunts_at());
            }
            self.back_up_or_restore();
            if let Some(restores) = &mut self.restores {
                restores.act(&mut self.world, &mut self.fleet)?;
            }
            if settings.changes_members {
                self.fleet.follow_operator(&mut self.record.lock().setups);
            }
            self.fleet.restart(&mut self.world);
            self.validators.act(&mut self.world, &self.fleet);
            self.relays.act(&mut self.world, &self.fleet);
            self.instances.iter_mut().for_each(|instances| instances.act(&mut self.world));
            self.record.lock().now.ms = self.world.now() + settings.tick;
            for (machine, exit) in self.world.step() {
                if self.validators.runs_on(machine) {
                    self.validators.exited(&mut self.world, machine, exit)?;
                } else {
                    self.fleet.exited(&mut self.world, machine, exit)?;
                }
            }
            if let Some(violation) = self.record.lock().violations.first() {
                return Err(violation.clone());
            }
            if let Some(ending) = self.ending.take() {
                return ending;
            }
        }
        let record = self.record.lock();
        let open = record.exchanges.iter().filter(|exchange| exchange.answer.is_none()).count();
        Err(format!("stuck: not settled {SETTLING} ms after the faults, with {open} vouchers open"))
    }

    /// The faults end about halfway through the notice of a validator's replacement. Only the
    /// replacement is given the rest of it, once everyone has been paid.
    fn deadline(&self) -> Millis {
        let settings = &self.scenario.settings;
        let is_waiting = self.record.lock().awaits_replacement;
        settings.quiet_at() + SETTLING + if is_waiting { settings.silence() } else { 0 }
    }

    /// Does what the documents forbid: takes all of the hub's replicas back to an earlier time.
    fn back_up_or_restore(&mut self) {
        let Some(restored_at) = self.scenario.settings.restored_at else { return };
        let now = self.world.now();
        if now >= restored_at {
            for (machine, image) in self.backup.take().unwrap_or_default() {
                self.world.cut_power(machine);
                self.world.machine(machine).drive.replace(image);
                if self.scenario.settings.is_restore_forced {
                    self.fleet.skip_the_barrier_at(machine);
                }
            }
        } else if now >= restored_at - BACKUP_AGE && self.backup.is_none() {
            self.backup = Some(self.fleet.back_up_hubs(&mut self.world));
        }
    }

    fn judge(&self, closing: Closing) -> Result<(), String> {
        check::everything(&self.scenario, &self.record.lock(), &closing)?;
        let lately = Some(self.world.now() - LATELY);
        let machines = self.scenario.settings.members();
        let mut members = machines.filter(|&(group, replica)| self.fleet.is_member(group, replica));
        match members
            .find(|&(group, replica)| self.lookout.sighting(group, replica).served < lately)
        {
            Some((group, replica)) => {
                Err(format!("stuck: {} never recovered", group.machine(replica)))
            }
            None => Ok(()),
        }
    }
}
