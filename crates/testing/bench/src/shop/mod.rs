//! The benchmark of paid calls: wallets, gateways, a store, hubs and an API, as `workloads/shop.md`
//! describes.
//!
//! ```text
//! spec -> callers -> wallets -> balancer -> site: gateways or nginx -> api
//!                       '--> records <-- audit: the API, the store, the roots
//!                               '--> check, report
//! ```

mod api;
mod audit;
mod balancer;
mod callers;
mod check;
mod faults;
mod records;
mod report;
mod server;
mod site;
mod spec;
mod wallets;

use std::{fs::File, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use meterline_host::cores;
use parking_lot::Mutex;
use tokio::{
    select,
    signal::unix::{SignalKind, signal},
    time::Instant,
};

pub use self::{api::ShopApi, spec::is_shop};
use self::{
    balancer::Balancer,
    callers::{Payers, Play},
    check::{Kind, Violations},
    records::Records,
    report::{FaultReport, Figures, LoadReport, Report},
    site::{Builder, Seating, Site},
    spec::{Load, Shop, Spec, Victim},
    wallets::Wallets,
};
use crate::{
    Options,
    display::Display,
    machine::{self, Meter},
    run::{PATIENCE, make_folder},
    seed::Seed,
    time::{Clock, MILLISECOND, Micros, micros},
};

/// The limit is the highest rate at which 99% of the waits, and of the tokens' delays, are within these.
const LIMIT_WAIT_MS: f64 = 30.0;
const LIMIT_TOKEN_MS: f64 = 60.0;
/// The search for it ends once a rate that fails is within this factor of one that holds.
const LIMIT_STEP: f64 = 1.1;
const LIMIT_TRIES: usize = 12;
/// For a load's threads to start.
const LEAD: Micros = 20 * MILLISECOND;

/// Prints the report, and says whether every promise held.
pub fn bench(options: &Options, seed: Seed, json: Option<File>) -> Result<bool> {
    let spec = Spec::parse(&std::fs::read_to_string(&options.file)?, &options.set, &options.only);
    let spec =
        spec.with_context(|| format!("{} is not a valid workload", options.file.display()))?;
    anyhow::ensure!((1e-6..1e6).contains(&options.scale), "--scale must be above 0");
    let program = match &options.program {
        Some(it) => it.canonicalize().with_context(|| format!("cannot find {}", it.display()))?,
        None => std::env::current_exe()?,
    };
    let (seating, folder, clock) =
        (Seating::new(&spec.shop)?, make_folder(options)?, Clock::start());
    if !seating.rest.is_empty() {
        cores::pin(&seating.rest)?;
    }
    let threads = options.threads.map_or(seating.rest.len().div_ceil(2).clamp(1, 12), usize::from);
    let (shop, folder) = (&spec.shop, &std::path::absolute(folder.path())?);
    let builder = Builder { shop, seed, clock, seating: &seating, program: &program, folder };
    let running = async {
        let display = Display::new(true);
        display.stage("starting the shop");
        let site = builder.start().await?;
        let run = Run {
            wallets: Wallets::new(shop, seed, clock).into(),
            shop: shop.clone().into(),
            records: Records::default(),
            failures: Violations::default(),
            plays: 0,
            site,
            display,
            seed,
            clock,
            threads,
        };
        run.all(&spec.loads, options, program.display().to_string()).await
    };
    let report = tokio::runtime::Runtime::new()?.block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        select! {
            report = running => report,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    })?;
    if let Some(file) = json {
        serde_json::to_writer_pretty(std::io::BufWriter::new(file), &report)?;
    }
    print!("{report}");
    Ok(report.violations.0.is_empty())
}

struct Run {
    shop: Arc<Shop>,
    site: Site,
    wallets: Arc<Wallets>,
    records: Records,
    /// The calls that failed in loads without a fault.
    failures: Violations,
    /// How many loads have been played, so that each has its own draws.
    plays: u64,
    display: Display,
    seed: Seed,
    clock: Clock,
    threads: usize,
}

impl Run {
    async fn all(mut self, loads: &[Load], options: &Options, program: String) -> Result<Report> {
        if self.shop.known_payers {
            self.display.stage("every payer's first call");
            let (callers, duration_s) = (256 * self.shop.gateways, 1e6);
            let load = Load { callers, warmup_s: 0.0, duration_s, ..Load::default() };
            self.play(&load, Payers::InTurn(Arc::default())).await?;
        }
        let mut reports = Vec::new();
        for load in loads {
            let mut load = Load { rate: load.rate * options.scale, ..load.clone() };
            let (paid, faults) = match options.find_limit && load.rate > 0.0 {
                true => self.find_limit(&mut load).await?,
                false => self.play_paid(&load).await?,
            };
            let mut nginx = None;
            if self.shop.baseline {
                self.display.stage(&format!("{}, through nginx", load.name));
                let load = Load { faults: Vec::new(), ..load.clone() };
                nginx = Some(self.play(&load, Payers::Nobody).await?.0);
            }
            let (name, offered_per_s) = (load.name, load.rate);
            reports.push(LoadReport { name, offered_per_s, paid, nginx, faults });
        }
        let violations = self.check().await?;
        Ok(Report {
            seed: self.seed.0,
            program,
            processor: machine::processor(),
            shop: Shop::clone(&self.shop),
            loads: reports,
            calls_checked: self.records.calls.len(),
            receipted: self.records.standings.iter().map(|it| it.receipted).sum(),
            violations,
        })
    }

    async fn play_paid(&mut self, load: &Load) -> Result<(Figures, Vec<FaultReport>)> {
        let rate = (load.rate > 0.0).then(|| format!(", at {:.0} a second", load.rate));
        self.display.stage(&format!("{}{}", load.name, rate.unwrap_or_default()));
        self.play(load, Payers::Drawn).await
    }

    /// Leaves the `load` with the highest rate that held.
    async fn find_limit(&mut self, load: &mut Load) -> Result<(Figures, Vec<FaultReport>)> {
        let (mut best, mut low, mut high) = (None, 0.0, f64::INFINITY);
        for _ in 0..LIMIT_TRIES {
            let played = self.play_paid(load).await?;
            let Figures { wait_ms, token_delay_ms, .. } = &played.0;
            let most = if load.stream_share > 0.0 { LIMIT_TOKEN_MS } else { LIMIT_WAIT_MS };
            if [wait_ms, token_delay_ms].iter().all(|it| it.p99.is_some_and(|it| it <= most)) {
                (best, low) = (Some(played), load.rate);
            } else {
                high = load.rate;
            }
            if high <= low * LIMIT_STEP {
                break;
            }
            load.rate = ((low + high) / 2.0).min(load.rate * 1.5);
        }
        load.rate = low;
        best.with_context(|| format!("{} is too slow even at {high:.1} a second", load.name))
    }

    async fn play(&mut self, load: &Load, payers: Payers) -> Result<(Figures, Vec<FaultReport>)> {
        let (site, clock, is_paid) = (&self.site, self.clock, !matches!(payers, Payers::Nobody));
        let (own_clock, lead) = (Clock::start(), LEAD + micros(load.warmup_s));
        let (start, span) = (clock.now() + lead, micros(load.duration_s));
        self.plays += 1;
        let play = Play {
            shop: self.shop.clone(),
            load: load.clone().into(),
            wallets: self.wallets.clone(),
            payers,
            balancer: match is_paid {
                true => Balancer::before(&site.gateways),
                false => Balancer::before(&site.nginx),
            },
            clock,
            measured: start..start + span,
            seed: Seed(self.seed.0.wrapping_add(self.plays << 32)),
            threads: self.threads,
        };
        let meter = Mutex::default();
        let playing = async {
            let done = tokio::try_join!(play.run(), faults::play(site, &load.faults, clock, start));
            // The meter's last look is at the end of the measured time.
            if !matches!(play.payers, Payers::InTurn(_)) {
                tokio::time::sleep_until(clock.instant(start + span + LEAD)).await;
            }
            done
        };
        let (played, struck) = select! {
            done = playing => done?,
            never = Meter::follow(&meter, own_clock, lead..lead + span, || site.processes()) => match never {},
            never = play.balancer.check_health(), if !load.faults.is_empty() => match never {},
        };
        site.crashed()?;
        let figures = Figures::new(&played, &play.measured, &meter.lock());
        let faults = struck.iter().map(|it| FaultReport::new(it, &played.calls)).collect();
        for it in struck {
            if let Victim::Hub(hub) = it.victim {
                self.records.outages.push((hub, it.away));
            }
        }
        for call in played.calls.iter().filter(|it| it.failure.is_some()) {
            if load.faults.is_empty() && is_paid {
                self.failures.add(Kind::FailedWithoutFault, || format!("{call:?}"));
            }
        }
        self.records.calls.extend(played.calls.into_iter().filter(|_| is_paid));
        Ok((figures, faults))
    }

    async fn check(&mut self) -> Result<Violations> {
        let Self { site, records, display, .. } = self;
        let mut active = vec![false; self.shop.payers as usize];
        records.calls.iter().for_each(|it| active[it.payer as usize] = true);
        records.hub_keys = site.fleet.layout().hubs.iter().map(|it| it.0).collect();
        let deadline = Instant::now() + PATIENCE / 2;
        let mut violations = loop {
            display.stage("joining the records");
            records.standings = audit::standings(site, self.seed, &active).await?;
            records.runs = audit::runs(site).await?;
            let violations = check::check(records);
            if !violations.may_heal() || Instant::now() > deadline {
                break violations;
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        };
        site.crashed()?;
        display.stage("claiming");
        let (paid, troubles) = audit::claim(site)?;
        violations.check_claim(records, paid, troubles);
        violations.0.append(&mut self.failures.0);
        Ok(violations)
    }
}
