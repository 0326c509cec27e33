//! A whole fleet in one thread: the real hub, ledger and client code, on a simulated network,
//! disks and clocks. One seed picks the fleet, the load and the faults, and repeats exactly.
//!
//! ```text
//! seed -> scenario -> fleet (real nodes) <- nemesis (faults)       all inside one world
//!                       ^
//!                     load (real clients) -> record -> check
//! ```

mod check;
mod dice;
mod fleet;
mod load;
mod nemesis;
mod record;
mod scenario;
mod world;

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

use serde::{Deserialize, Serialize};

use self::{
    dice::Dice,
    fleet::Fleet,
    nemesis::{Lookout, Nemesis},
    record::{Closing, Shared},
    scenario::Scenario,
    world::{Exit, Millis, World},
};

/// How long after the last fault all must be paid. It takes about ten blocks.
const SETTLING: Millis = 60_000;
/// Every replica must have served this recently when the run ends.
const LATELY: Millis = 5_000;

/// How one seed went.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The first broken promise.
    pub violation: Option<String>,
    /// A hash of all traffic and its timing. Equal fingerprints mean that a run repeated.
    pub fingerprint: u64,
    /// How often each thing happened, so that a run that tests nothing can be told.
    pub counts: BTreeMap<String, u64>,
}

/// Runs one seed. A node that panics takes the caller with it.
pub fn simulate(seed: u64) -> Report {
    let mut run = Run::new(Dice::new(seed));
    let violation = run.play().and_then(|closing| run.judge(closing)).err();
    let (record, fingerprint) = (run.record.lock(), run.world.network.lock().fingerprint());
    // A lost receipt often shows first as a hub that is stuck, but it is the better explanation.
    let violation = violation.map(|first| check::receipts(&record).err().unwrap_or(first));
    let mut counts = record.counts();
    counts.extend(run.nemesis.dealt.iter().map(|(harm, &count)| (format!("{harm:?}"), count)));
    Report { violation, fingerprint, counts }
}

struct Run {
    scenario: Arc<Scenario>,
    world: World,
    fleet: Fleet,
    nemesis: Nemesis,
    lookout: Lookout,
    record: Shared,
    closing: Rc<RefCell<Option<Closing>>>,
}

impl Run {
    fn new(mut dice: Dice) -> Self {
        let (scenario, record) = (Arc::new(Scenario::draw(&mut dice)), Shared::default());
        let settings = scenario.settings;
        tracing::info!("{settings:?}");
        let mut world = World::new(dice.fork(), settings.tick);
        world.network.lock().weather = settings.weather;
        let fleet = Fleet::found(&mut world, &scenario, dice.fork());

        let (lookout, tower) = (Lookout::default(), world.add("lookout"));
        world.start(tower, |host| lookout.clone().run(host, scenario.clone(), record.clone()));
        let (clients, closing) = (world.add("clients"), Rc::new(RefCell::new(None)));
        let (trade, result) = ((scenario.clone(), record.clone()), closing.clone());
        world.start(clients, async move |host| match load::run(host, trade.0, trade.1).await {
            Ok(closing) => {
                result.replace(Some(closing));
                Exit::Done
            }
            Err(error) => Exit::Failed(format!("{error:#}")),
        });
        let nemesis = Nemesis::new(settings, dice.fork(), lookout.clone(), clients);
        Self { scenario, world, fleet, nemesis, lookout, record, closing }
    }

    /// Steps the world until the clients have settled.
    fn play(&mut self) -> Result<Closing, String> {
        let settings = self.scenario.settings;
        while self.world.now() < settings.calm_at + SETTLING {
            self.nemesis.act(&mut self.world, &mut self.fleet);
            self.fleet.restart(&mut self.world);
            self.record.lock().now.ms = self.world.now() + settings.tick;
            for (machine, exit) in self.world.step() {
                self.fleet.exited(&mut self.world, machine, exit)?;
            }
            if let Some(violation) = self.record.lock().violations.first() {
                return Err(violation.clone());
            }
            if let Some(closing) = self.closing.take() {
                return Ok(closing);
            }
        }
        let record = self.record.lock();
        let open = record.exchanges.iter().filter(|exchange| exchange.answer.is_none()).count();
        Err(format!("stuck: not settled {SETTLING} ms after the faults, with {open} vouchers open"))
    }

    fn judge(&self, closing: Closing) -> Result<(), String> {
        check::everything(&self.scenario, &self.record.lock(), &closing)?;
        let lately = Some(self.world.now() - LATELY);
        let mut members = self.scenario.settings.members();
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
