//! The metrics that every process has: its version and age, and what it uses of its machine.

use std::{
    fmt, fs,
    path::{Path, PathBuf},
    thread::available_parallelism,
    time::{Duration, UNIX_EPOCH},
};

use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};
use rustix::time::{ClockId, clock_gettime};

use crate::Sheet;

const CGROUPS: &str = "/sys/fs/cgroup";

#[derive(Clone)]
pub struct Process {
    versions: Vec<(&'static str, String)>,
    /// Since 1970.
    started: Duration,
    folder: PathBuf,
}

impl Process {
    /// `versions` are those of the program's parts, by name. `folder` is where it keeps its data.
    pub fn starting_now(versions: Vec<(&'static str, String)>, folder: PathBuf) -> Self {
        Self { versions, started: UNIX_EPOCH.elapsed().unwrap_or_default(), folder }
    }

    /// It leaves out what this system cannot tell.
    pub fn measure(&self, sheet: &mut Sheet) -> fmt::Result {
        let version = [(env!("CARGO_PKG_VERSION"), ConstGauge::new(1))];
        sheet.family("build_info", "The program's version", "version", version)?;
        let parts = self.versions.iter().map(|(part, it)| ([*part, it], ConstGauge::new(1)));
        let help = "The program's commit, and the version of each protocol and stored format";
        sheet.table("version_info", help, ["part", "version"], parts)?;
        let used = clock_gettime(ClockId::ProcessCPUTime);
        let used = ConstCounter::new(used.tv_sec as f64 + used.tv_nsec as f64 / 1e9);
        sheet.one("cpu_seconds", "CPU time that this process has used", &used)?;

        let cgroups = cgroups(&fs::read_to_string("/proc/self/cgroup").unwrap_or_default());
        let of_cgroups = |file: &'static str, key: &'static str| {
            cgroups.iter().filter_map(move |cgroup| number(cgroup.join(file), key))
        };
        let throttled = of_cgroups("cpu.stat", "throttled_usec").fold(0.0, f64::max) / 1e6;
        let help = "Time for which a CPU quota has stopped its cgroup";
        sheet.one("cpu_throttled_seconds", help, &ConstCounter::new(throttled))?;

        let resident = number("/proc/self/status", "VmRSS:").map(|kib| kib * 1024.0);
        let installed = number("/proc/meminfo", "MemTotal:").map(|kib| kib * 1024.0);
        let limit = of_cgroups("memory.max", "").chain(installed).reduce(f64::min);
        let disk = rustix::fs::statvfs(&self.folder).ok();
        let free = disk.as_ref().map(|disk| disk.f_bavail as f64 * disk.f_frsize as f64);
        let size = disk.as_ref().map(|disk| disk.f_blocks as f64 * disk.f_frsize as f64);
        let cores = available_parallelism().map_or(1, usize::from) as f64;
        let gauges = [
            ("start_time_seconds", "When this process started", Some(self.started.as_secs_f64())),
            ("cores", "Cores that it may use, by its affinity and its quota", Some(cores)),
            ("memory_resident_bytes", "The memory that it uses", resident),
            ("memory_limit_bytes", "The machine's memory, or its cgroup's limit", limit),
            ("disk_free_bytes", "The room that is left on the disk of its folder", free),
            ("disk_size_bytes", "The size of that disk", size),
        ];
        let known = gauges.into_iter().filter_map(|(name, help, value)| Some((name, help, value?)));
        sheet.gauges(&Vec::from_iter(known))
    }
}

/// The folders of the version 2 cgroup in `membership`, and of those above it, whose limits apply too.
fn cgroups(membership: &str) -> Vec<PathBuf> {
    let own = membership.lines().filter_map(|line| line.strip_prefix("0::/"));
    own.flat_map(|own| Path::new(own).ancestors()).map(|it| Path::new(CGROUPS).join(it)).collect()
}

/// The number that follows `key` at the start of a line of this file.
fn number(file: impl AsRef<Path>, key: &str) -> Option<f64> {
    let text = fs::read_to_string(file).ok()?;
    text.lines().find_map(|line| line.strip_prefix(key))?.split_whitespace().next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limits_of_every_enclosing_cgroup_are_read() {
        let folders = ["a.slice/b.service", "a.slice", ""].map(|it| Path::new(CGROUPS).join(it));
        assert_eq!(cgroups("1:cpu:/other\n0::/a.slice/b.service\n"), folders);
        assert_eq!(cgroups("0::/\n"), folders[2..]);
    }
}
