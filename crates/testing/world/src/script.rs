//! Runs a test that is written for real time on the world's clock.
//!
//! The test is one more process. It may hold handles of what it has started, such as channels, since
//! all processes share one thread and their clocks agree.

use std::{cell::RefCell, rc::Rc, time::Duration};

use meterline_host::Host;
use tokio::time::{Instant, advance, sleep};

use crate::{Exit, MachineId, Millis, World, dice::Dice, process::Process};

const TICK: Millis = 1;
/// A new runtime's clock begins at the real time, and can only be put forward.
const HEAD_START: Duration = Duration::from_secs(86_400);

thread_local! {
    static CURRENT: RefCell<Option<Stage>> = const { RefCell::new(None) };
}

/// A script's way to its world.
#[derive(Clone)]
pub struct Stage {
    world: Rc<RefCell<World>>,
    /// A runtime cannot be dropped from inside another, so these are killed between two ticks.
    doomed: Rc<RefCell<Vec<MachineId>>>,
}

/// Plays `script` in a new world, in which no thread stalls and no packet is lost until it says so.
pub fn play(seed: u64, script: impl Future<Output = ()> + 'static) {
    let mut dice = Dice::new(seed);
    let mut world = World::new(dice.fork(), TICK);
    world.is_steady = true;
    let stage = Stage { world: Rc::new(RefCell::new(world)), doomed: Rc::default() };
    CURRENT.set(Some(stage.clone()));
    let _curtain = Curtain;
    let mut script = Process::new(dice.any(), async {
        script.await;
        Exit::Done
    });
    script.miss(HEAD_START.as_millis() as Millis);
    while script.live(TICK).is_none() {
        let mut world = stage.world.borrow_mut();
        stage.doomed.take().into_iter().for_each(|id| world.kill(id));
        for (_, exit) in world.step() {
            assert_eq!(exit, Exit::Done);
        }
    }
}

/// Lets go of the world even if the script panics. To drop it with its thread would abort the program.
struct Curtain;

impl Drop for Curtain {
    fn drop(&mut self) {
        CURRENT.take();
    }
}

impl Stage {
    /// `None` outside [`play`].
    pub fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// To add a machine, or to harm one. Use [`Self::kill`] to end a process.
    pub fn with<T>(&self, act: impl FnOnce(&mut World) -> T) -> T {
        act(&mut self.world.borrow_mut())
    }

    /// Starts `main` as the machine's process, on a clock that shows the script's time.
    pub fn start<F>(&self, id: MachineId, main: impl FnOnce(Host) -> F + 'static)
    where
        F: Future<Output = Exit> + 'static,
    {
        let now = Instant::now();
        self.world.borrow_mut().start(id, async move |host| {
            advance(Duration::from_millis((now - Instant::now()).as_millis() as Millis)).await;
            main(host).await
        });
    }

    /// As [`World::kill`].
    pub async fn kill(&self, id: MachineId) {
        while self.with(|world| world.machine(id).is_running()) {
            self.doomed.borrow_mut().push(id);
            sleep(Duration::from_millis(TICK)).await;
        }
    }
}
