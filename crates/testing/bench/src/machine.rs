//! The machine that a run is on: its cores, its disk, and what each process uses of it.
//!
//! Most of this is read from Linux's `/proc`. Elsewhere the report says that it is unknown.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs::read_to_string,
    ops::Range,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_host::{Os, System, cores};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::sleep_until;

use crate::{
    time::{Clock, MILLISECOND, Micros},
    workload::Workload,
};

/// How often each process's CPU time and memory are read.
const LOOK: Micros = 250 * MILLISECOND;

/// A thread on a replica's core is interrupted often, and would be late with a full load.
const GUEST_SHARE: f64 = 0.5;
/// The vouchers a second, and the connections, that one of the generator's own cores can serve.
/// Up to there, such guests are later than the threads that they would relieve.
const RATE_A_CORE: f64 = 400_000.0;
const CONNECTIONS_A_CORE: f64 = 750.0;
/// With more cores of its own than this, the generator has no guests whatever its load.
const FEW_CORES: usize = 8;

/// Where one of the generator's threads runs.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Seat {
    /// Empty for anywhere.
    pub cores: Vec<usize>,
    /// How much of a thread's usual load it takes.
    pub share: f64,
}

impl Seat {
    pub const ANYWHERE: Self = Self { cores: Vec::new(), share: 1.0 };
}

/// Who runs on which cores.
pub struct Cores {
    pub count: usize,
    /// For each hub replica in turn. Empty if they are not pinned.
    pub replicas: Vec<Vec<usize>>,
    /// For the generator. Empty if it is not pinned. The ledger and the claimants run on any core:
    /// on these, each block's burst would make the generator late, and the hub would be blamed.
    pub rest: Vec<usize>,
    pub pinning: String,
}

impl Cores {
    pub fn share_out(workload: &Workload) -> Self {
        let (all, count) = (cores::allowed(), Os.cores());
        let unpinned = |pinning| Self { count, replicas: Vec::new(), rest: Vec::new(), pinning };
        let Some(each) = workload.cores else { return unpinned("none asked for".into()) };
        let needed =
            each.saturating_mul(usize::from(workload.hubs) * usize::from(workload.replicas));
        if needed > all.len().min(count) {
            return unpinned(format!("NOT PINNED: the hubs need {needed} cores"));
        }
        let (rest, hubs) = all.split_at(all.len() - needed);
        let pinning = match rest.len() {
            0 => format!("{each} cores a replica; none left for the generator alone"),
            left => format!(
                "{each} cores a replica, shared with any relays; {left} for the generator, and any other threads on the replicas'; the ledger, validators and claimants on any"
            ),
        };
        Self {
            count,
            replicas: hubs.chunks(each).map(Vec::from).collect(),
            rest: rest.into(),
            pinning,
        }
    }

    /// Whether the ledger, the validators and the claimants can live on the time that the hubs leave.
    /// Hubs with fewer cores can keep all of them busy.
    pub fn has_leftovers(&self) -> bool {
        self.replicas.concat().len() >= 16
    }

    /// How many threads the generator should have.
    pub fn threads(&self, workload: &Workload) -> usize {
        let rate: f64 = workload.streams.iter().map(|stream| stream.rate).sum();
        let for_sockets = f64::from(workload.connections) / CONNECTIONS_A_CORE;
        let for_hub = |weight: f64| (weight * rate / RATE_A_CORE).max(for_sockets);
        match self.rest.len() {
            0 => self.count.div_ceil(4),
            own if own > FEW_CORES => own.min(16),
            own if workload.weights().map(for_hub).sum::<f64>() <= own as f64 => own.min(16),
            own => (own + self.replicas.len()).min(16),
        }
    }

    /// How many threads each of so many `relays` should have. Together they get half as many as
    /// the replicas have cores, or a quarter of the machine if those are not pinned.
    pub fn relay_threads(&self, relays: usize) -> usize {
        let pinned = self.replicas.concat().len();
        let together = if pinned > 0 { pinned.div_ceil(2) } else { self.count.div_ceil(4) };
        together.div_ceil(relays.max(1))
    }

    /// The seats of so many `threads`, for each of the `generators`. Each gets at least one.
    pub fn seats(&self, threads: usize, generators: usize) -> Vec<Vec<Seat>> {
        let threads = |first| (first..threads.max(generators)).step_by(generators);
        (0..generators).map(|it| threads(it).map(|thread| self.seat(thread)).collect()).collect()
    }

    /// A packet costs it as much as it costs the hub, so eight cores cannot fully load twenty-four.
    /// Threads beyond its own cores each share a replica's, which can only count against the hub.
    fn seat(&self, thread: usize) -> Seat {
        match thread.checked_sub(self.rest.len()) {
            Some(extra) if !self.rest.is_empty() => {
                let cores = self.replicas[extra % self.replicas.len()].clone();
                Seat { cores, share: GUEST_SHARE }
            }
            // Left to the kernel, two threads often share a core for milliseconds while another is idle.
            None if self.has_leftovers() => Seat { cores: vec![self.rest[thread]], share: 1.0 },
            _ => Seat { cores: self.rest.clone(), share: 1.0 },
        }
    }
}

pub fn processor() -> Option<String> {
    proc_value("/proc/cpuinfo", "model name")
}

fn proc_value(file: &str, key: &str) -> Option<String> {
    let text = read_to_string(file).ok()?;
    let (_, value) = text.lines().find(|line| line.starts_with(key))?.split_once(':')?;
    Some(value.trim().into())
}

/// The kind of file system that holds `folder`.
pub fn file_system(folder: &Path) -> Option<String> {
    let (folder, mounts) = (folder.canonicalize().ok()?, read_to_string("/proc/mounts").ok()?);
    let mounts = mounts.lines().filter_map(|line| {
        let mut words = line.split(' ').skip(1);
        words.next().zip(words.next())
    });
    let holder = mounts.filter(|(at, _)| folder.starts_with(at)).max_by_key(|(at, _)| at.len());
    Some(holder?.1.into())
}

pub fn is_memory(file_system: &str) -> bool {
    matches!(file_system, "tmpfs" | "ramfs")
}

/// The usual place for temporary files, unless a sync there would cost nothing.
pub fn temporary_disk() -> PathBuf {
    let usual = std::env::temp_dir();
    let is_real = |folder: &Path| file_system(folder).is_some_and(|kind| !is_memory(&kind));
    if !is_real(&usual) && is_real("/var/tmp".as_ref()) { "/var/tmp".into() } else { usual }
}

/// What one node used, over all the processes that it has been.
#[derive(Clone, Copy, Debug, Default, Serialize)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Usage {
    /// In the measured time.
    pub cpu_s: f64,
    /// The peak of the whole run.
    pub rss_gib: f64,
    /// What it wrote to its disk in the measured time.
    pub written_bytes: u64,
    #[serde(skip)]
    last: Counters,
}

/// One process's counters, as they were when last looked at.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Counters {
    pid: u32,
    cpu_s: f64,
    written_bytes: u64,
}

/// By the node's name. A process that is killed takes with it what it used since the last look.
#[derive(Default)]
pub struct Meter(pub BTreeMap<String, Usage>);

impl Meter {
    /// Looks at the `processes` often, and in particular when the `measured` time starts and ends.
    pub async fn follow(
        meter: &Mutex<Self>,
        clock: Clock,
        measured: Range<Micros>,
        processes: impl Fn() -> Vec<(String, u32)>,
    ) -> Infallible {
        let mut at = measured.start % LOOK;
        loop {
            sleep_until(clock.instant(at)).await;
            for (name, pid) in processes() {
                meter.lock().look(name, pid, measured.start < at && at <= measured.end);
            }
            at = if at < measured.end { measured.end.min(at + LOOK) } else { at + LOOK };
        }
    }

    /// `counts` says whether the time since the last look was measured.
    fn look(&mut self, name: String, pid: u32, counts: bool) {
        let Some((cpu_s, rss_gib)) = cpu_s(pid).zip(peak_gib(pid)) else { return };
        let usage = self.0.entry(name).or_default();
        let now = Counters { pid, cpu_s, written_bytes: written_bytes(pid).unwrap_or(0) };
        let before = if usage.last.pid == pid { usage.last } else { Counters::default() };
        if counts {
            usage.cpu_s += now.cpu_s - before.cpu_s;
            usage.written_bytes += now.written_bytes.saturating_sub(before.written_bytes);
        }
        usage.last = now;
        usage.rss_gib = rss_gib.max(usage.rss_gib);
    }
}

/// How many TCP sockets this process has open.
pub fn own_sockets() -> Option<usize> {
    let is_tcp = |descriptor: &PathBuf| {
        let mut protocol = [0; 32];
        let found = rustix::fs::getxattr(descriptor, "system.sockprotoname", &mut protocol);
        found.is_ok() && protocol.starts_with(b"TCP")
    };
    let descriptors = std::fs::read_dir("/proc/self/fd").ok()?;
    Some(descriptors.filter_map(|entry| Some(entry.ok()?.path())).filter(is_tcp).count())
}

fn cpu_s(pid: u32) -> Option<f64> {
    let stat = read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // User and system time are the 14th and 15th fields. The 2nd, a name, may hold spaces.
    let times = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let ticks: Option<u64> = times.map(|ticks| ticks.parse::<u64>().ok()).sum();
    Some(ticks? as f64 / rustix::param::clock_ticks_per_second() as f64)
}

fn written_bytes(pid: u32) -> Option<u64> {
    proc_value(&format!("/proc/{pid}/io"), "write_bytes")?.parse().ok()
}

fn peak_gib(pid: u32) -> Option<f64> {
    let peak = proc_value(&format!("/proc/{pid}/status"), "VmHWM")?;
    Some(peak.strip_suffix(" kB")?.parse::<f64>().ok()? / f64::from(1 << 20))
}
