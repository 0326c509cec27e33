//! Which cores a thread runs on, and how soon it gets one. Without this we are slower, not wrong.
//!
//! A receipt passes through six threads or so, most of which need a core for microseconds. Left to
//! itself, the kernel often queues those behind a thread that is busy with sockets for milliseconds.

use std::sync::{
    LazyLock, OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use crate::Priority;

/// Counted before any thread is confined to fewer.
pub static COUNT: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
static SEATING: OnceLock<Seating> = OnceLock::new();

struct Seating {
    shared: Vec<usize>,
    reserved: Vec<usize>,
    taken: AtomicUsize,
}

impl Seating {
    /// `None` unless at least as many are left as are reserved.
    fn new(mut cores: Vec<usize>, reserved: usize) -> Option<Self> {
        let reserved = cores.split_off(cores.len().checked_sub(2 * reserved)? + reserved);
        Some(Self { shared: cores, reserved, taken: AtomicUsize::new(0) })
    }

    fn seat(&self, priority: Priority) -> &[usize] {
        let own = match priority {
            Priority::Coalesced(_) => self.reserved.get(self.taken.fetch_add(1, Relaxed)),
            Priority::Foreground | Priority::Background => None,
        };
        own.map_or(&self.shared, std::slice::from_ref)
    }
}

/// See [`crate::System::reserve_cores`].
pub(crate) fn reserve(count: usize) {
    // If they differ a quota is in force, and the cores are not ours alone.
    let cores = Some(allowed()).filter(|cores| cores.len() == *COUNT);
    if let Some(seating) = cores.and_then(|cores| Seating::new(cores, count)) {
        let _ = SEATING.set(seating);
    }
}

/// For a thread that has just started.
pub(crate) fn settle(priority: Priority) {
    if let Some(seating) = SEATING.get() {
        let _ = pin(seating.seat(priority));
    }
    match priority {
        Priority::Foreground => system::ask_for_short_turns(),
        Priority::Coalesced(_) => {}
        Priority::Background => system::give_way(),
    }
}

pub use system::{allowed, pin};

#[cfg(target_os = "linux")]
mod system {
    use std::io;

    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    /// The cores that this thread may use. Empty where that is not known.
    pub fn allowed() -> Vec<usize> {
        let set = sched_getaffinity(None).unwrap_or_default();
        (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
    }

    /// Keeps this thread to `cores`, and with it the threads and processes that it starts.
    pub fn pin(cores: &[usize]) -> io::Result<()> {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        Ok(sched_setaffinity(None, &set)?)
    }

    pub fn give_way() {
        let _ = rustix::process::nice(10);
    }

    /// Since Linux 6.12, a thread with shorter turns interrupts one with longer. It needs no
    /// privilege, and gains no larger share.
    #[expect(unsafe_code, reason = "no safe wrapper has this call")]
    pub fn ask_for_short_turns() {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_OTHER as u32,
            sched_flags: 0,
            sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
            sched_priority: 0,
            sched_runtime: 200_000,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel only reads `attributes`, which is whole and outlives the call.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::io;

    pub fn allowed() -> Vec<usize> {
        Vec::new()
    }

    pub fn pin(_: &[usize]) -> io::Result<()> {
        Err(io::Error::other("only Linux can pin a thread to cores"))
    }

    pub fn give_way() {}

    pub fn ask_for_short_turns() {}
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn each_reserved_core_goes_to_one_coalesced_thread_and_the_rest_are_shared() {
        assert!(Seating::new(vec![1, 2, 3], 2).is_none());
        let seating = Seating::new(vec![3, 4, 5, 8, 9], 2).unwrap();
        let coalesced = Priority::Coalesced(Duration::ZERO);
        let seats: [(_, &[usize]); 5] = [
            (coalesced, &[8]),
            (Priority::Foreground, &[3, 4, 5]),
            (Priority::Background, &[3, 4, 5]),
            (coalesced, &[9]),
            (coalesced, &[3, 4, 5]),
        ];
        for (priority, cores) in seats {
            assert_eq!(seating.seat(priority), cores);
        }
    }
}
