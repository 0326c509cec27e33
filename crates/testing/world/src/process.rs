//! A process: one seeded runtime with a paused clock, whose threads are tasks.

use std::{
    collections::BTreeSet,
    future::poll_fn,
    hash::{DefaultHasher, Hash, Hasher},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::ready,
    time::Duration,
};

use meterline_host::{Job, Priority};
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, RngSeed, Runtime, UnhandledPanic},
    time::{Instant, sleep},
};

use super::{Machine, Millis};
use crate::dice::Dice;

/// A process that polls this often within one tick is spinning, and time would never move again.
const MAX_POLLS_IN_A_TICK: u64 = 2_000_000;
/// The date at which every run begins.
pub const DAWN_UNIX_MS: u64 = 1_800_000_000_000;

#[derive(Debug, PartialEq, Eq)]
pub enum Exit {
    Done,
    Failed(String),
    /// See [`super::Drive::light_fuse`].
    PowerFailed,
}

pub struct Process {
    main: Pin<Box<dyn Future<Output = Exit>>>,
    runtime: Runtime,
    polls: Arc<AtomicU64>,
    /// Time that went by while it was paused.
    missed: Millis,
}

impl Process {
    pub fn new(seed: u64, main: impl Future<Output = Exit> + 'static) -> Self {
        let polls = Arc::new(AtomicU64::new(0));
        let counted = polls.clone();
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
            .unhandled_panic(UnhandledPanic::ShutdownRuntime)
            .on_before_task_poll(move |task| {
                let spinning = counted.fetch_add(1, Relaxed) > MAX_POLLS_IN_A_TICK;
                assert!(!spinning, "the task from {} never waits", task.spawned_at());
            })
            .build()
            .expect("a runtime without sockets needs nothing of the machine");
        Self { main: Box::pin(main), runtime, polls, missed: 0 }
    }

    pub fn miss(&mut self, time: Millis) {
        self.missed += time;
    }

    /// Runs until its clock has moved on by `time`, or it ends.
    pub fn live(&mut self, time: Millis) -> Option<Exit> {
        self.polls.store(0, Relaxed);
        let missed = std::mem::take(&mut self.missed);
        self.runtime.block_on(async {
            if missed > 0 {
                tokio::time::advance(Duration::from_millis(missed)).await;
            }
            tokio::time::timeout(Duration::from_millis(time), &mut self.main).await.ok()
        })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Destructors may expect to be inside their runtime.
        let _inside = self.runtime.enter();
        self.main = Box::pin(std::future::pending());
    }
}

/// A machine's idea of time. Its timers may run fast or slow, and its date may be anything.
#[derive(Clone, Default)]
pub struct Clock(Arc<Mutex<Hands>>);

#[derive(Default)]
struct Hands {
    micros: u64,
    drift_per_mille: i64,
    date_error_ms: i64,
}

impl Clock {
    pub fn set(&self, drift_per_mille: i64, date_error_ms: i64) {
        let mut hands = self.0.lock();
        (hands.drift_per_mille, hands.date_error_ms) = (drift_per_mille, date_error_ms);
    }

    /// How much time this clock shows to have passed in one of the world's ticks.
    pub(super) fn advance(&self, tick: Millis) -> Millis {
        let mut hands = self.0.lock();
        let before = hands.micros / 1000;
        hands.micros += tick * 1000u64.saturating_add_signed(hands.drift_per_mille);
        hands.micros / 1000 - before
    }
}

/// The threads of a machine's programs, by name.
#[derive(Clone, Default)]
pub struct Threads(Arc<Mutex<ThreadNames>>);

#[derive(Default)]
struct ThreadNames {
    seen: BTreeSet<String>,
    stalled: Vec<String>,
}

impl Threads {
    /// Every name that a thread has had on this machine.
    pub fn names(&self) -> Vec<String> {
        self.0.lock().seen.iter().cloned().collect()
    }

    /// Keeps exactly the threads with these names from running. Tasks that such a thread has already
    /// started go on, since the runtime cannot tell them from those of other threads.
    pub fn stall(&self, names: Vec<String>) {
        self.0.lock().stalled = names;
    }
}

pub struct System {
    dice: Mutex<Dice>,
    clock: Clock,
    threads: Threads,
    cores: usize,
    /// How likely a thread is to be kept waiting, each time that it wakes.
    stalls: f64,
    /// The share of its time that it reports as stolen.
    steal: f64,
    /// Decides which thresholds are tiny in this process, if any may be.
    threshold_salt: Option<u64>,
    check_time: Duration,
    turn_time: Duration,
    /// When the process will have paid for all the work that its threads have done.
    busy_until: Mutex<Option<Instant>>,
}

impl System {
    pub fn new(mut dice: Dice, machine: &Machine, is_steady: bool, tiny_thresholds: bool) -> Self {
        let cores = dice.pick(&[1, 2, 4]);
        let stalls = if is_steady { 0.0 } else { dice.pick(&[0.0, 0.01, 0.1]) };
        let threshold_salt = Some(dice.any()).filter(|_| tiny_thresholds);
        let clock = machine.clock.clone();
        let threads = machine.threads.clone();
        Self {
            cores,
            stalls,
            steal: 3.0 * stalls,
            threshold_salt,
            check_time: Duration::ZERO,
            turn_time: Duration::ZERO,
            busy_until: Mutex::new(None),
            dice: Mutex::new(dice),
            clock,
            threads,
        }
    }

    pub fn with_steal_up_to(self, most: f64) -> Self {
        Self { steal: self.steal.min(most), ..self }
    }

    pub fn with_cpu_budget(self, checks_per_s: Option<u32>, turn_time: Duration) -> Self {
        let check_time = checks_per_s.map_or(Duration::ZERO, |rate| Duration::from_secs(1) / rate);
        Self { check_time, turn_time, ..self }
    }
}

impl meterline_host::System for System {
    /// A thread may be kept off its core for a while, so that threads fall behind each other.
    fn spawn(&self, name: &str, priority: Priority, mut job: Job) {
        let longest = if matches!(priority, Priority::Foreground | Priority::Coalesced(_)) {
            30
        } else {
            300
        };
        let (mut dice, stalls, mut stall) = (self.dice.lock().fork(), self.stalls, None);
        let name = name.to_owned();
        let Threads(threads) = self.threads.clone();
        threads.lock().seen.insert(name.clone());
        tokio::spawn(poll_fn(move |context| {
            if stall.is_none() && dice.chance(stalls) {
                stall = Some(Box::pin(sleep(Duration::from_millis(dice.roll(0..=longest)))));
            }
            loop {
                if let Some(timer) = &mut stall {
                    ready!(timer.as_mut().poll(context));
                    stall = None;
                }
                if !threads.lock().stalled.contains(&name) {
                    return job.as_mut().poll(context);
                }
                stall = Some(Box::pin(sleep(Duration::from_millis(50))));
            }
        }));
    }

    /// Half of them are tiny. Each keeps its value for as long as the process runs.
    fn threshold(&self, usual: usize) -> usize {
        let Some(salt) = self.threshold_salt else { return usual };
        let mut hasher = DefaultHasher::new();
        (salt, usual).hash(&mut hasher);
        let choices = [1, 4, 200, usual, usual, usual];
        choices[(hasher.finish() % choices.len() as u64) as usize].min(usual)
    }

    /// All of a process's threads share its budget.
    fn charge_checks(&self, signatures: usize) -> Duration {
        let now = Instant::now();
        let mut busy_until = self.busy_until.lock();
        let began = busy_until.map_or(now, |until| until.max(now));
        *busy_until.insert(began + self.check_time * signatures as u32) - now
    }

    fn simulated_turn(&self) -> Duration {
        self.turn_time
    }

    fn cores(&self) -> usize {
        self.cores
    }

    /// Machines that stall are starved, so leaders hand over in the midst of other faults.
    fn stolen(&self) -> Option<Duration> {
        Some(Duration::from_micros(self.clock.0.lock().micros).mul_f64(self.steal))
    }

    fn descriptors(&self) -> usize {
        usize::MAX
    }

    fn unix_ms(&self) -> u64 {
        let hands = self.clock.0.lock();
        (DAWN_UNIX_MS + hands.micros / 1000).saturating_add_signed(hands.date_error_ms)
    }

    fn random(&self) -> u64 {
        self.dice.lock().any()
    }
}
