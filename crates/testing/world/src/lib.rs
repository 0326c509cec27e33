//! Machines, the network between them, and time. Knows nothing of payments.
//!
//! Everything runs on one thread. Each process has a tokio runtime of its own with a paused clock,
//! and a step of the world lets each of them live through one tick, in turn. So a crash is the
//! dropping of a runtime, a pause is a runtime that is not stepped, and computing takes no time,
//! unless the run has a CPU budget.

mod datagrams;
pub mod dice;
mod disk;
mod memory;
mod network;
mod process;
pub mod script;
mod socket;
#[cfg(test)]
mod tests;

use std::{sync::Arc, time::Duration};

pub use disk::{Drive, Image};
use meterline_host::Host;
pub use network::{Network, Paths, Weather};
use parking_lot::Mutex;
pub use process::{Clock, DAWN_UNIX_MS, Exit, Threads};

use self::{process::Process, socket::Port};
use crate::dice::Dice;

/// Milliseconds, on the world's own clock unless a machine's is meant.
pub type Millis = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MachineId(usize);

/// One computer, with one disk and at most one process.
pub struct Machine {
    pub name: String,
    pub drive: Drive,
    pub clock: Clock,
    pub threads: Threads,
    pub paused: bool,
    process: Option<Process>,
}

impl Machine {
    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }
}

pub struct World {
    tick: Millis,
    now: Millis,
    dice: Dice,
    machines: Vec<Machine>,
    pub network: Arc<Mutex<Network>>,
    /// If set, no thread is ever kept off its core, so no leader has a reason to hand over.
    pub is_steady: bool,
    /// The largest share of its time that a process reports as stolen.
    pub most_steal: f64,
    /// Whether processes draw tiny values for their thresholds.
    pub tiny_thresholds: bool,
    /// How many signatures a process can check each second. Without it, computing takes no time.
    pub checks_per_s: Option<u32>,
    /// What each turn of a connection costs a hub.
    pub turn_time: Duration,
}

impl World {
    pub fn new(mut dice: Dice, tick: Millis) -> Self {
        let network = Arc::new(Mutex::new(Network::new(dice.fork())));
        Self {
            tick,
            now: 0,
            dice,
            machines: Vec::new(),
            network,
            is_steady: false,
            most_steal: 1.0,
            tiny_thresholds: false,
            checks_per_s: None,
            turn_time: Duration::ZERO,
        }
    }

    pub fn now(&self) -> Millis {
        self.now
    }

    /// Adds a machine, which others reach at `name:port`.
    pub fn add(&mut self, name: &str) -> MachineId {
        let id = self.network.lock().plug_in(name);
        let network = self.network.clone();
        let drive = Drive::new(self.dice.fork(), move || network.lock().set_power(id, false));
        let (name, clock) = (name.into(), Clock::default());
        let threads = Threads::default();
        self.machines.push(Machine { name, drive, clock, threads, paused: false, process: None });
        id
    }

    pub fn find(&self, name: &str) -> MachineId {
        MachineId(self.machines.iter().position(|it| it.name == name).expect("it was added"))
    }

    pub fn machine(&mut self, id: MachineId) -> &mut Machine {
        &mut self.machines[id.0]
    }

    /// Starts `main` as the machine's process.
    pub fn start<F>(&mut self, id: MachineId, main: impl FnOnce(Host) -> F)
    where
        F: Future<Output = Exit> + 'static,
    {
        let machine = &mut self.machines[id.0];
        assert!(!machine.is_running(), "{} is already running", machine.name);
        self.network.lock().set_power(id, true);
        let system =
            process::System::new(self.dice.fork(), machine, self.is_steady, self.tiny_thresholds)
                .with_steal_up_to(self.most_steal)
                .with_cpu_budget(self.checks_per_s, self.turn_time);
        let host = Host {
            net: Arc::new(Port { network: self.network.clone(), machine: id }),
            disk: Arc::new(machine.drive.clone()),
            system: Arc::new(system),
        };
        machine.process = Some(Process::new(self.dice.any(), main(host)));
    }

    /// Ends the process at once. Its peers see their connections close, and its writes stay.
    pub fn kill(&mut self, id: MachineId) {
        self.machines[id.0].process = None;
    }

    /// Ends the process without a word to its peers, and loses or tears its unsynced writes.
    pub fn cut_power(&mut self, id: MachineId) {
        self.network.lock().set_power(id, false);
        self.kill(id);
        self.machines[id.0].drive.lose_power();
    }

    /// Lets one tick pass. Returns the processes that ended in it, and how.
    pub fn step(&mut self) -> Vec<(MachineId, Exit)> {
        self.now += self.tick;
        self.network.lock().deliver(self.now);
        let mut ended = Vec::new();
        for id in (0..self.machines.len()).map(MachineId) {
            let machine = &mut self.machines[id.0];
            let due = machine.clock.advance(self.tick);
            let Some(process) = &mut machine.process else { continue };
            if machine.paused {
                process.miss(due);
                continue;
            }
            let span = tracing::error_span!("at", ms = self.now, on = %machine.name);
            let exit = span.in_scope(|| process.live(due));
            if machine.drive.has_blown() {
                self.cut_power(id);
                ended.push((id, Exit::PowerFailed));
            } else if let Some(exit) = exit {
                self.kill(id);
                ended.push((id, exit));
            }
        }
        ended
    }
}
