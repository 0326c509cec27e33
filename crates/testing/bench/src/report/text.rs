//! The report for people. It ends with what matters most, in the JSON's own words, since the
//! end of a log is what gets read and what scripts search.

use std::fmt::{Display, Formatter, Result};

use indicatif::HumanCount;

use super::{Report, Shape, Try};
use crate::tally::Percentiles;

/// More processes than this are left to the JSON.
const MAX_PROCESSES: usize = 24;

/// A figure that may be missing, and the word for that.
struct Figure(Option<f64>, &'static str);

impl Display for Figure {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        match self.0 {
            Some(value) if value < 100.0 => f.pad(&format!("{value:.2}")),
            Some(value) => f.pad(&format!("{value:.0}")),
            None => f.pad(self.1),
        }
    }
}

fn wait(value: Option<f64>) -> Figure {
    Figure(value, "endless")
}

fn known(value: Option<f64>) -> Figure {
    Figure(value, "unknown")
}

impl Display for Percentiles {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        [self.p50, self.p99, self.p999, self.max]
            .iter()
            .try_for_each(|ms| write!(f, "{:>9}", wait(*ms)))
    }
}

impl Display for Try {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        write!(
            f,
            "{:5} x{:<7.3}{:>10}/s  p50 {} p99 {} ms  late {}  cpu {} us  {}",
            if self.full { "run" } else { "probe" },
            self.scale,
            HumanCount(self.receipts_per_s as u64).to_string(),
            wait(self.wait_ms.p50),
            wait(self.wait_ms.p99),
            known(self.generator_late_ms.and_then(|late| late.p99)),
            known(self.cpu_us_per_receipt),
            if self.held { "holds" } else { "too slow" },
        )
    }
}

impl Display for Shape {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self { senders, relays, validators, .. } = self;
        let sockets = self.client_sockets.map_or("unknown".into(), |count| count.to_string());
        write!(
            f,
            "{senders} senders on {sockets} sockets, {:.0}% priced",
            self.priced_share * 1e2
        )?;
        if let Some(round_trip_ms) = self.round_trip_ms.filter(|ms| *ms > 0.0) {
            write!(f, "; replicas {round_trip_ms:.2} ms apart")?;
        }
        let commit = self.commit.unwrap_or("unknown");
        write!(f, "; {relays} relays, {validators} validators; commit {commit}")
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        for violation in &self.violations {
            writeln!(f, "VIOLATION {:?}, {} times:", violation.promise, violation.count)?;
            violation.evidence.iter().try_for_each(|evidence| writeln!(f, "  {evidence}"))?;
        }
        for fault in &self.faults {
            let [start, end] = fault.outage_s.map(wait);
            let (began, ended, what) = (fault.began_s, fault.ended_s, &fault.what);
            write!(f, "{began:6.1} to {ended:5.1} s  {what}: out {start} s, then {end} s")?;
            write!(f, "; longest wait {} ms", wait(fault.longest_wait_ms))?;
            match fault.rejoin_s {
                Some(0.0) => writeln!(f)?,
                rejoin => writeln!(f, "; rejoined in {} s", wait(rejoin))?,
            }
        }
        self.search.iter().try_for_each(|tried| writeln!(f, "{tried}"))?;
        writeln!(f, "\n{} at scale {:.3}, seed {}", self.name, self.scale, self.seed)?;
        writeln!(f, "{}", self.shape)?;
        self.write_machine(f)?;
        self.write_parts(f)?;
        self.write_waits(f)?;
        self.write_figures(f)
    }
}

impl Report {
    fn write_machine(&self, f: &mut Formatter<'_>) -> Result {
        let machine = &self.machine;
        let processor = machine.processor.as_deref().unwrap_or("unknown processor");
        writeln!(f, "{processor}, {} cores; pinning: {}", machine.cores, machine.pinning)?;
        if let Some(stolen) = machine.stolen_cores.filter(|stolen| *stolen >= 0.1) {
            writeln!(f, "THE HOST TOOK {stolen:.1} CORES AWAY during the run")?;
        }
        let disk = machine.file_system.as_deref().unwrap_or("unknown");
        let memory = if machine.real_disk == Some(false) { " (NOT A REAL DISK)" } else { "" };
        let build = if machine.optimised { "" } else { "; DEBUG BUILD" };
        writeln!(f, "disk: {disk}{memory}; verifier: {}{build}", machine.verifier)?;
        if (1..=MAX_PROCESSES).contains(&self.processes.len()) {
            write!(f, "busy cores:")?;
            for (name, used) in &self.processes {
                write!(f, " {name} {:.2}", used.cpu_s / self.duration_s)?;
            }
            writeln!(f)?;
        }
        Ok(())
    }

    /// On separate machines, each one's noise and its busiest network interface.
    fn write_parts(&self, f: &mut Formatter<'_>) -> Result {
        for (part, machine) in &self.machines {
            write!(f, "{part:14} stolen cores {}", known(machine.stolen_cores))?;
            if let Some(network) = &machine.network {
                write!(f, "  resent/s {:.0}", network.resent_per_s)?;
                let interfaces = network.interfaces.iter();
                if let Some((name, it)) = interfaces.max_by_key(|it| it.1.packets_in_per_s as u64) {
                    let (received, sent) = (it.packets_in_per_s, it.packets_out_per_s);
                    write!(f, "  packets/s on {name}: {received:.0} in, {sent:.0} out")?;
                }
            }
            writeln!(f)?;
        }
        Ok(())
    }

    fn write_waits(&self, f: &mut Formatter<'_>) -> Result {
        let count = |count: u64| HumanCount(count).to_string();
        writeln!(f, "\n{:14} receipts/s  unserved   p50 ms      p99    p99.9      max", "")?;
        let streams = self.streams.iter().filter(|_| self.streams.len() > 1);
        let streams =
            streams.map(|(name, s)| (name.clone(), s.receipts_per_s, s.unserved, s.wait_ms));
        let hubs = self.hubs.iter().enumerate().filter(|_| self.hubs.len() > 1);
        let hubs =
            hubs.map(|(at, s)| (format!("hub{at}"), s.receipts_per_s, s.unserved, s.wait_ms));
        let all = ("all".into(), self.receipts_per_s, self.unserved, self.wait_ms);
        for (name, rate, unserved, waits) in hubs.chain(streams).chain([all]) {
            writeln!(f, "{name:14}{:>11}{:>10}{waits}", count(rate as u64), count(unserved))?;
        }
        if self.sealing_receipts > 0 {
            writeln!(f, "{:35}{}", "while sealing", self.sealing_wait_ms)?;
        }
        writeln!(f, "{:44}{:>9}", "the median second", wait(self.median_p99_ms))?;
        if let Some(syncs) = self.machine.sync_ms {
            writeln!(f, "{:35}{syncs}", "a probe's syncs")?;
        }
        let late = self.machine.generator_late_ms;
        late.map_or(Ok(()), |late| writeln!(f, "{:35}{late}", "generator's own lateness"))
    }

    fn write_figures(&self, f: &mut Formatter<'_>) -> Result {
        let Self { leaves_max, roots_recomputed, reconnections, slow_downs, .. } = self;
        writeln!(f, "\nleaves_max {leaves_max}  roots_recomputed {roots_recomputed}")?;
        let (sealed, claims) = (known(self.seal_to_ledger_s_max), known(self.final_claims_s));
        writeln!(f, "seal_to_ledger_s_max {sealed}  final_claims_s {claims}")?;
        let (blocks, applied) =
            (self.root_blocks_max.unwrap_or(0), known(self.block_to_hubs_s_max));
        writeln!(f, "root_blocks_max {blocks}  block_to_hubs_s_max {applied}")?;
        if let watchers @ 1.. = self.shape.watchers {
            writeln!(
                f,
                "watchers {watchers}  watcher_lag_s_max {}",
                known(self.watcher_lag_s_max)
            )?;
        }
        if let anchors @ 1.. = self.anchors {
            writeln!(f, "anchors {anchors}")?;
        }
        let outage = wait(self.outage_s_max);
        writeln!(
            f,
            "outage_s_max {outage}  reconnections {reconnections}  slow_downs {slow_downs}"
        )?;
        let (cpu, rss) = (known(self.cpu_us_per_receipt), known(self.rss_gib_max));
        let disk = known(self.disk_bytes_per_receipt);
        writeln!(f, "cpu_us_per_receipt {cpu}  rss_gib_max {rss}  disk_bytes_per_receipt {disk}")?;
        let operator = known(self.operator_cpu_us_per_receipt);
        let sent = known(self.replication_bytes_per_receipt);
        writeln!(
            f,
            "operator_cpu_us_per_receipt {operator}  replication_bytes_per_receipt {sent}"
        )?;
        let busiest = known(self.busiest_replica_bytes_per_receipt);
        writeln!(f, "busiest_replica_bytes_per_receipt {busiest}")?;
        let validators = self.processes.iter().filter(|(name, _)| name.starts_with("validator"));
        if let Some((name, used)) = validators.max_by(|a, b| a.1.cpu_s.total_cmp(&b.1.cpu_s)) {
            let written_mb = used.written_bytes as f64 / 1e6;
            writeln!(
                f,
                "busiest validator {name}: cpu_s {:.1}  rss_gib {:.2}  written_mb {written_mb:.1}",
                used.cpu_s, used.rss_gib
            )?;
        }
        let violations: u64 = self.violations.iter().map(|violation| violation.count).sum();
        writeln!(f, "receipted {}  paid {}  violations {violations}", self.receipted, self.paid)?;
        if self.search.last().is_some_and(|last| !last.held) {
            writeln!(f, "NO LIMIT FOUND: the rate did not hold even in this, the last run")?;
        }
        match Vec::from_iter(self.shortfalls.iter().map(ToString::to_string)).join("; ") {
            none if none.is_empty() => writeln!(f, "holds true")?,
            shortfalls => writeln!(f, "holds false: {shortfalls}")?,
        }
        self.write_summary(f)
    }

    fn write_summary(&self, f: &mut Formatter<'_>) -> Result {
        let cpu = &self.cpu_us_per_receipt_of;
        writeln!(
            f,
            "receipts_per_s {:.0}  unserved {}  ms: p50 {} p99 {} median_p99 {}  \
             cpu us: hubs {} relays {} operator {} generators {}  slowest root {} s",
            self.receipts_per_s,
            self.unserved,
            wait(self.wait_ms.p50),
            wait(self.wait_ms.p99),
            wait(self.median_p99_ms),
            known(cpu.hubs),
            known(cpu.relays),
            known(self.operator_cpu_us_per_receipt),
            known(cpu.generators),
            known(self.seal_to_ledger_s_max),
        )
    }
}
