//! What a shop's run found. `workloads/shop.md` describes its keys.

use std::{collections::BTreeMap, fmt, ops::Range};

use serde::Serialize;

use super::{
    callers::Played,
    check::Violations,
    faults::Struck,
    records::CallRecord,
    spec::{Fault, Shop},
};
use crate::{
    machine::Meter,
    tally::{Percentiles, Waits},
    time::{Micros, seconds},
};

#[derive(Serialize)]
pub struct Report {
    pub seed: u64,
    pub program: String,
    pub processor: Option<String>,
    pub shop: Shop,
    pub loads: Vec<LoadReport>,
    pub calls_checked: usize,
    pub receipted: u64,
    pub violations: Violations,
}

#[derive(Serialize)]
pub struct LoadReport {
    pub name: String,
    /// 0 for callers without a schedule.
    pub offered_per_s: f64,
    pub paid: Figures,
    pub nginx: Option<Figures>,
    pub faults: Vec<FaultReport>,
}

#[derive(Serialize)]
pub struct Figures {
    pub calls_per_s: f64,
    pub tokens_per_s: f64,
    pub requests_per_call: f64,
    /// By the error's code.
    pub failed: BTreeMap<String, u64>,
    /// From when a call was due to its answer, or to its first token.
    pub wait_ms: Percentiles,
    pub token_delay_ms: Percentiles,
    /// Means over the tenth of the calls around the median, and over the slowest 1%.
    pub typical_ms: Phases,
    pub slowest_ms: Phases,
    pub tiers: BTreeMap<String, Tier>,
}

#[derive(Default, Serialize)]
pub struct Phases {
    /// Until its first request left the wallet.
    pub wallet: f64,
    /// From there until the API had it: the checks, the store and the hub.
    pub to_api: f64,
    /// From there until the wallet had output.
    pub from_api: f64,
}

/// Each figure is of all its CPU time, so for a mix of calls and streams neither stands alone.
#[derive(Default, Serialize)]
pub struct Tier {
    pub cores: f64,
    pub us_per_call: f64,
    pub us_per_token: Option<f64>,
    pub written_bytes_per_call: f64,
    /// Of its largest process.
    pub peak_mib: f64,
}

#[derive(Serialize)]
pub struct FaultReport {
    #[serde(flatten)]
    pub fault: Fault,
    /// From the end of the fault until its victim served.
    pub restart_s: f64,
    /// Of the calls that were due from the fault's start until then.
    pub wait_ms: Percentiles,
}

/// A call that had no output waited for ever, as did the `unmade` ones.
fn waits<'a>(calls: impl Iterator<Item = &'a CallRecord>, unmade: u64) -> Percentiles {
    let (mut waits, mut endless) = (Waits::new(3), unmade);
    for call in calls {
        match call.first_output {
            Some(at) => waits.record(at - call.due),
            None => endless += 1,
        }
    }
    waits.percentiles(endless)
}

impl FaultReport {
    pub fn new(Struck { fault, away, back, .. }: &Struck, calls: &[CallRecord]) -> Self {
        let wait_ms = waits(calls.iter().filter(|it| (away.start..*back).contains(&it.due)), 0);
        Self { fault: fault.clone(), restart_s: seconds(back - away.end), wait_ms }
    }
}

impl Figures {
    pub fn new(played: &Played, measured: &Range<Micros>, meter: &Meter) -> Self {
        let due = || played.calls.iter().filter(|it| measured.contains(&it.due));
        let is_done = |it: &&CallRecord| it.failure.is_none() && measured.contains(&it.ended);
        let done = played.calls.iter().filter(is_done).count() as f64;
        let (tokens, span) = (played.token_delays.count(), seconds(measured.end - measured.start));
        let mut failed = BTreeMap::new();
        for code in played.calls.iter().filter_map(|it| it.failure.clone()) {
            *failed.entry(code).or_default() += 1;
        }
        let mut tiers = BTreeMap::<String, Tier>::new();
        for (name, usage) in &meter.0 {
            let tier = tiers.entry(name.split('/').next().unwrap_or(name).into()).or_default();
            tier.cores += usage.cpu_s / span;
            tier.us_per_call = 1e6 * tier.cores * span / done;
            tier.us_per_token = (tokens > 0).then(|| 1e6 * tier.cores * span / tokens as f64);
            tier.written_bytes_per_call += usage.written_bytes as f64 / done;
            tier.peak_mib = tier.peak_mib.max(usage.rss_gib * 1024.0);
        }
        let times = |it: &CallRecord| Some([it.due, it.sent?, it.ran?, it.first_output?]);
        let mut times = Vec::from_iter(due().filter_map(times));
        times.sort_unstable_by_key(|it| it[3] - it[0]);
        let between = |from: usize, to: usize| {
            &times[times.len() * from / 100..(times.len() * to).div_ceil(100)]
        };
        Self {
            calls_per_s: done / span,
            tokens_per_s: tokens as f64 / span,
            requests_per_call: due().map(|it| f64::from(it.requests)).sum::<f64>()
                / due().count() as f64,
            failed,
            wait_ms: waits(due(), played.unmade),
            token_delay_ms: played.token_delays.percentiles(0),
            typical_ms: Phases::mean(between(45, 55)),
            slowest_ms: Phases::mean(between(99, 100)),
            tiers,
        }
    }
}

impl Phases {
    fn mean(times: &[[Micros; 4]]) -> Self {
        let [wallet, to_api, from_api] = [0, 1, 2].map(|phase| {
            let sum: Micros = times.iter().map(|it| it[phase + 1] - it[phase]).sum();
            sum as f64 / 1e3 / times.len().max(1) as f64
        });
        Self { wallet, to_api, from_api }
    }
}

impl fmt::Display for Phases {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { wallet, to_api, from_api } = self;
        write!(f, "{wallet:.2} in the wallet, {to_api:.2} to the API, {from_api:.2} back")
    }
}

fn spread(Percentiles { p50, p99, max, .. }: &Percentiles) -> String {
    let [p50, p99, max] = [p50, p99, max].map(|it| it.unwrap_or(f64::INFINITY));
    format!("p50 {p50:.2}, p99 {p99:.2}, max {max:.0}")
}

/// `paid`, and how much that is beyond the `unpaid` figures.
fn beyond(paid: &Percentiles, unpaid: Option<&Percentiles>) -> String {
    let Some(unpaid) = unpaid else { return spread(paid) };
    let [p50, p99] = [(paid.p50, unpaid.p50), (paid.p99, unpaid.p99)]
        .map(|it| it.0.zip(it.1).map_or(f64::NAN, |(paid, unpaid)| paid - unpaid));
    format!("{}; beyond nginx: p50 {p50:.2}, p99 {p99:.2}", spread(paid))
}

impl fmt::Display for LoadReport {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (Self { name, paid, .. }, nginx) = (self, self.nginx.as_ref());
        let Figures { calls_per_s, tokens_per_s, requests_per_call, .. } = paid;
        writeln!(f, "{name}: {calls_per_s:.0} calls and {tokens_per_s:.0} tokens a second")?;
        writeln!(f, "  requests a call  {requests_per_call:.2}")?;
        writeln!(f, "  wait, ms         {}", beyond(&paid.wait_ms, nginx.map(|it| &it.wait_ms)))?;
        writeln!(f, "    typical        {}", paid.typical_ms)?;
        writeln!(f, "    slowest 1%     {}", paid.slowest_ms)?;
        if *tokens_per_s > 0.0 {
            let delays = beyond(&paid.token_delay_ms, nginx.map(|it| &it.token_delay_ms));
            writeln!(f, "  any token, ms    {delays}")?;
        }
        for (code, count) in &paid.failed {
            writeln!(f, "  failed           {count} with {code}")?;
        }
        for FaultReport { fault: Fault { action, victim, .. }, restart_s, wait_ms } in &self.faults
        {
            let waits = spread(wait_ms);
            writeln!(f, "  {action:?} {victim}: back {restart_s:.1} s after it; waits {waits}")?;
        }
        writeln!(f, "  tier           cores  us a call  us a token  disk bytes a call  peak MiB")?;
        let unpaid = nginx.and_then(|it| it.tiers.get_key_value("nginx"));
        for (name, tier) in paid.tiers.iter().filter(|it| it.0 != "nginx").chain(unpaid) {
            let Tier { cores, us_per_call: call, written_bytes_per_call: bytes, peak_mib, .. } =
                tier;
            let token = tier.us_per_token.map_or(String::new(), |it| format!("{it:.2}"));
            writeln!(f, "  {name:12}{cores:8.2}{call:11.1}{token:>12}{bytes:19.0}{peak_mib:10.0}")?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { seed, program, calls_checked, receipted, .. } = self;
        self.loads.iter().try_for_each(|load| writeln!(f, "{load}"))?;
        writeln!(
            f,
            "{program}, seed {seed}: checked {calls_checked} calls, which paid {receipted}"
        )?;
        for (kind, cases) in &self.violations.0 {
            writeln!(f, "VIOLATION {kind:?}, {} times. The first: {}", cases.count, cases.first)?;
        }
        if self.violations.0.is_empty() {
            writeln!(f, "Every promise held.")?;
        }
        Ok(())
    }
}
