//! This process and its operating system: limits and signals.

use std::io;

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::log::{self, LogFormat};

/// Where the hard limit on descriptors is endless, as on macOS, the kernel still wants a number.
const MOST_DESCRIPTORS: u64 = 10_240;
/// How many the table has room for from the start, at 8 bytes each.
const READY_DESCRIPTORS: u64 = 1 << 16;

/// Starts the log, turns off core files, and allows as many sockets as we may.
/// Call it before any thread is started.
pub fn prepare(is_node: bool, format: LogFormat) {
    log::collect(is_node, format);
    forbid_core_files();
    let limit = getrlimit(Resource::Nofile);
    let current = limit.maximum.or(limit.current.map(|current| current.max(MOST_DESCRIPTORS)));
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current, ..limit }) {
        tracing::warn!(%error, "cannot raise the limit on open files: raise ulimit -n");
    }
    // Linux stops a process of several threads for 10 ms each time its table of descriptors doubles.
    if is_node {
        let highest = current.unwrap_or(MOST_DESCRIPTORS).min(READY_DESCRIPTORS) - 1;
        let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), highest as i32);
    }
    log::start_writing();
}

/// A panic aborts the process, and a core file would then hold its secret keys.
fn forbid_core_files() {
    if let Err(error) = setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }) {
        tracing::warn!(%error, "cannot turn off core files, which would hold keys: set ulimit -c 0");
    }
    // Linux ignores that limit when it pipes a core to a program, so all memory is left out as well.
    // Some sandboxes lack this file.
    #[cfg(target_os = "linux")]
    let _ = std::fs::write("/proc/self/coredump_filter", "0");
}

/// Resolves on SIGTERM or Ctrl-C. From this call on, neither ends the process by itself.
///
/// Without a terminal that could hang up, SIGHUP asks for a reload. It is ignored from this call
/// on, unless there are [`Reloads`].
pub fn interrupted() -> Result<impl Future<Output = ()> + Send + 'static> {
    if !has_terminal() {
        // The handler outlasts this stream.
        drop(signal(SignalKind::hangup())?);
    }
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// The SIGHUPs that ask for a reload.
pub struct Reloads {
    hangups: Signal,
    had_terminal: bool,
}

impl Reloads {
    pub fn listen() -> Result<Self> {
        Ok(Self { hangups: signal(SignalKind::hangup())?, had_terminal: has_terminal() })
    }

    /// Waits for the next. It gives false if the signal came because the terminal has hung up.
    pub async fn next(&mut self) -> bool {
        self.hangups.recv().await.is_some() && (!self.had_terminal || has_terminal())
    }
}

fn has_terminal() -> bool {
    std::fs::File::open("/dev/tty").is_ok()
}

/// Ends the process as soon as standard input closes, which it does however the parent ends.
pub fn tether() {
    // A paused process would never notice, so the kernel is to wake it.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::CONT));
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        std::process::exit(1);
    });
}
