//! Threads, the date and randomness.

use std::{
    cell::RefCell,
    pin::Pin,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use rustix::process::{Resource, getrlimit};

pub type Job = Pin<Box<dyn Future<Output = ()> + Send>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A receipt may be waiting for it.
    Foreground,
    /// As foreground, for a thread with many sockets. The busier it is, the longer it sleeps through
    /// their events, up to a round of this length.
    Coalesced(Duration),
    /// No receipt waits for it, but no flood of the node's public port may starve it either.
    Normal,
    /// It gives way to foreground threads.
    Background,
    /// It has only the time that nothing else on the machine wants, which may be none.
    Idle,
}

pub trait System: Send + Sync {
    /// See [`crate::Host::spawn`].
    fn spawn(&self, name: &str, priority: Priority, job: Job);
    /// How many cores this process may use.
    fn cores(&self) -> usize;
    /// How long a virtual machine's host has kept its average core waiting, so far, if that is known.
    fn stolen(&self) -> Option<Duration>;
    /// How long the calling thread has been ready to run and not running, so far, if that is known.
    fn waited_for_a_core(&self) -> Option<Duration> {
        None
    }
    /// How many files and sockets this process may have open.
    fn descriptors(&self) -> usize;
    /// Milliseconds since 1970. It may jump, and differs between machines.
    fn unix_ms(&self) -> u64;
    /// Unguessable on a real machine.
    fn random(&self) -> u64;

    /// A size at which the code changes its way of working, and which only a large load reaches.
    /// A real machine returns `usual`. A simulation may return any value from 1 up, so that a small
    /// load takes the same paths (as FoundationDB's does with its knobs).
    fn threshold(&self, usual: usize) -> usize {
        usual
    }

    /// Told after this many signatures have been checked, with how long the caller must now wait.
    /// On a real machine the work has taken its own time. A simulation computes in no time, and
    /// charges for it here.
    fn charge_checks(&self, _signatures: usize) -> Duration {
        Duration::ZERO
    }

    /// Likewise, what a simulation charges for each turn of a connection.
    fn simulated_turn(&self) -> Duration {
        Duration::ZERO
    }
}

/// The target of the events that [`note_rare`] emits.
pub const RARE_TARGET: &str = "rare";

/// Marks a branch that is seldom taken. The simulation counts these, so that its tests can require
/// that each has run. Elsewhere it is a trace event that nobody listens to.
pub fn note_rare(branch: &str) {
    tracing::trace!(target: RARE_TARGET, branch);
}

/// The real machine.
pub struct Os;

impl System for Os {
    fn spawn(&self, name: &str, priority: Priority, job: Job) {
        crate::thread::spawn(name, priority, job);
    }

    fn cores(&self) -> usize {
        std::thread::available_parallelism().map_or(1, usize::from)
    }

    fn stolen(&self) -> Option<Duration> {
        crate::cores::stolen().map(|(time, cores)| time / cores)
    }

    fn waited_for_a_core(&self) -> Option<Duration> {
        let times = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        times.split_whitespace().nth(1)?.parse().ok().map(Duration::from_nanos)
    }

    fn descriptors(&self) -> usize {
        let limit = getrlimit(Resource::Nofile).current;
        limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
    }

    fn unix_ms(&self) -> u64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
    }

    fn random(&self) -> u64 {
        // Every voucher draws an attempt id, and one call of the generator costs as much for 8
        // bytes as for hundreds.
        thread_local!(static UNUSED: RefCell<Vec<[u8; 8]>> = RefCell::default());
        UNUSED.with_borrow_mut(|unused| {
            if unused.is_empty() {
                unused.extend(random_bytes::<512>().as_chunks().0);
            }
            u64::from_le_bytes(unused.pop().expect("it has just been filled"))
        })
    }
}

pub(crate) fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has no source of randomness");
    bytes
}
