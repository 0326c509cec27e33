//! Which cores a thread runs on, and how soon it gets one. Without this we are slower, not wrong.
//!
//! A receipt passes through six threads or so, most of which need a core for microseconds. Left to
//! itself, the kernel often queues those behind a thread that is busy with sockets for milliseconds.

use std::time::Duration;

use crate::Priority;

/// For a thread that has just started.
pub(crate) fn settle(priority: Priority) {
    match priority {
        Priority::Foreground => system::ask_for_short_turns(),
        Priority::Coalesced(_) | Priority::Normal => {}
        Priority::Background => system::give_way(),
        Priority::Idle => system::take_leftovers(),
    }
}

/// How long a virtual machine's host has kept its cores waiting, in all, and how many they are.
pub fn stolen() -> Option<(Duration, u32)> {
    let stat = std::fs::read_to_string("/proc/stat").ok()?;
    let ticks = stat.split_whitespace().nth(8)?.parse().ok()?;
    let cores = stat.lines().skip(1).take_while(|line| line.starts_with("cpu")).count();
    let time = Duration::from_secs(ticks) / rustix::param::clock_ticks_per_second() as u32;
    Some((time, cores.max(1) as u32))
}

pub use system::{allowed, pin, take_leftovers};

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

    /// This thread, and what it starts, will have only the time that nothing else wants. Unlike a
    /// low priority, that leaves its core looking idle to whoever wakes.
    pub fn take_leftovers() {
        schedule(libc::SCHED_IDLE, 0, 0);
    }

    /// Since Linux 6.12, a thread with shorter turns interrupts one with longer. It needs no
    /// privilege, and gains no larger share.
    pub fn ask_for_short_turns() {
        schedule(libc::SCHED_OTHER, libc::SCHED_FLAG_KEEP_POLICY, 200_000);
    }

    #[expect(unsafe_code, reason = "no safe wrapper has this call")]
    fn schedule(policy: i32, flags: i32, turn_ns: u64) {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: policy as u32,
            sched_flags: flags as u64,
            sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
            sched_priority: 0,
            sched_runtime: turn_ns,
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

    pub fn take_leftovers() {}

    pub fn ask_for_short_turns() {}
}
