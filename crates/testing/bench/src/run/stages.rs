//! The stages of a run whose fleet is up: prepare, load, settle, audit.

use std::{
    convert::Infallible,
    future::pending,
    mem::{replace, take},
    pin::pin,
    time::{Duration, Instant},
};

use anyhow::{Error, Result, anyhow};
use futures_util::future::{FutureExt, join_all, maybe_done};
use meterline_cluster::{Fleet, Group};
use parking_lot::Mutex;
use tokio::{
    select,
    sync::{oneshot, watch},
    time::{sleep, sleep_until},
    try_join,
};

use super::{Depth, Distance, PATIENCE, Setting, replication};
use crate::{
    check::{self, Chain, Findings, Promise},
    faults::{Injector, Span},
    load::{Generators, Harvest, News, Progress},
    machine::Meter,
    noise::Noise,
    observe::{Observer, Seals, watch_seals},
    report::{Evidence, Machine, Report, Struck},
    settle::Settler,
    time::Clock,
};

pub struct Run<'a> {
    setting: &'a Setting<'a>,
    fleet: &'a Fleet,
    distance: &'a Distance,
    settler: &'a Settler,
    news: watch::Sender<News>,
    progress: &'a Progress,
    /// By hub.
    seals: Vec<Mutex<Seals>>,
    meter: Mutex<Meter>,
}

/// What the load and the settlement left.
struct Outcome {
    harvest: Harvest,
    faults: Vec<Span>,
    /// The ledger once everyone is paid, and how long the last claims took. A probe has none.
    settled: Result<Option<(Chain, Duration)>>,
}

impl<'a> Run<'a> {
    pub fn new(
        setting: &'a Setting<'a>,
        fleet: &'a Fleet,
        distance: &'a Distance,
        settler: &'a Settler,
        news: watch::Sender<News>,
        progress: &'a Progress,
    ) -> Self {
        let seals = settler.routes.iter().map(|_| Mutex::default()).collect();
        Self { setting, fleet, distance, settler, news, progress, seals, meter: Mutex::default() }
    }

    pub async fn run(&self, mut load: Generators) -> Result<Report> {
        let verifier = Observer::new(&self.settler.routes[0]).until(|_| true).await.verifier;
        let injector = select! {
            prepared = self.prepare(&mut load) => prepared?,
            error = self.stall() => return Err(error),
        };
        let clock = Clock::start();
        self.news.send_modify(|news| news.start = Some(clock.zero_unix()));
        let measured = self.setting.workload.measured();
        let replicated = replication::sent_bytes(self.fleet, clock, measured.clone());
        let noise = Noise::follow(clock, measured, Some(self.setting.folder));
        let generators = load.pids();
        let loaded = async {
            try_join!(
                self.load_and_settle(load, &injector, clock),
                noise.map(Ok),
                replicated.map(Ok)
            )
        };
        let (outcome, noise, replicated) = select! {
            loaded = loaded => loaded?,
            never = watch_seals(self.settler.routes.iter(), &self.seals, &self.news, clock) => match never {},
            never = self.measure(clock, &generators) => match never {},
        };
        Ok(self.audit(outcome, noise, replicated, clock, verifier))
    }

    /// Ends as an epoch begins, with the resident pairs in an earlier root.
    async fn prepare(&self, load: &mut Generators) -> Result<Injector<'a>> {
        let Setting { workload, seed, depth, display, .. } = self.setting;
        let has_residents = workload.resident_pairs > 0;
        display.stage(if has_residents { "making the resident pairs" } else { "connecting" });
        load.ready().await?;
        if has_residents {
            display.stage("sealing the resident pairs");
            join_all(self.observers().map(|mut hub| async move { hub.next_root().await })).await;
        }
        let injector = Injector::prepare(self.fleet, workload, seed.0).await?;
        if *depth == Depth::Full {
            display.stage("waiting for an epoch to begin");
            join_all(self.observers().map(|mut hub| async move { hub.next_seal().await })).await;
        }
        Ok(injector)
    }

    /// Resolves if a node dies or nothing moves while the run is being prepared.
    async fn stall(&self) -> Error {
        let (mut done, mut since) = (0, Instant::now());
        while since.elapsed() < 2 * self.setting.workload.patience() {
            sleep(Duration::from_millis(200)).await;
            if let Err(crash) = self.fleet.crashed() {
                return crash;
            }
            if replace(&mut done, self.progress.done()) != done {
                since = Instant::now();
            }
        }
        anyhow!("the hubs stopped answering before the run began: look at their logs, with --keep")
    }

    /// Whatever goes wrong on the ledger, the load runs to its end, so that there is a report.
    async fn load_and_settle(
        &self,
        mut load: Generators,
        injector: &Injector<'_>,
        clock: Clock,
    ) -> Result<Outcome> {
        let (ended, last_epochs) = oneshot::channel();
        let Setting { seed, display, .. } = self.setting;
        let last_epochs = async { Ok(last_epochs.await?) };
        let settling = self.settler.settle(clock, *seed, &self.news, last_epochs, display);
        let mut settling = pin!(maybe_done(settling));
        let start = clock.instant(self.setting.workload.measured().start);
        let (harvest, faults) = select! {
            loaded = async { try_join!(self.load(&mut load, clock), injector.run(start)) } => loaded?,
            never = async { settling.as_mut().await; pending::<Infallible>().await } => match never {},
        };
        let settled = match (self.setting.depth, harvest.unanswered) {
            (Depth::Probe, _) => Ok(None),
            (Depth::Full, 0) => {
                let _ = ended.send(harvest.epochs.clone());
                settling.as_mut().await;
                settling.take_output().expect("it is done").map(Some)
            }
            // No root could be held against receipts that are missing.
            (_, count) => Err(anyhow!("{count} vouchers had no answer {PATIENCE:?} after the run")),
        };
        Ok(Outcome { harvest, faults, settled })
    }

    async fn load(&self, load: &mut Generators, clock: Clock) -> Result<Harvest> {
        let Setting { workload, display, .. } = self.setting;
        display.stage("warming up");
        sleep_until(clock.instant(workload.measured().start)).await;
        display.stage(&format!("measuring for {} s", workload.duration_s));
        sleep_until(clock.instant(workload.measured().end)).await;
        load.finish().await
    }

    fn audit(
        &self,
        outcome: Outcome,
        noise: Noise,
        replication_bytes: Option<Vec<crate::report::Sent>>,
        clock: Clock,
        verifier: String,
    ) -> Report {
        let Setting { workload, seed, scale, cores, folder, display, .. } = self.setting;
        let Outcome { mut harvest, faults, settled } = outcome;
        display.stage("recomputing every root");
        let records = take(&mut harvest.records);
        let (mut findings, final_claims) = match &settled {
            Ok(Some((chain, took))) => {
                (check::audit(&self.settler.scene.payers, records, chain), Some(*took))
            }
            _ => (Findings::unsettled(records), None),
        };
        for trouble in self.fleet.crashed().err().into_iter().chain(settled.err()) {
            findings.violations.add(Promise::TheFleetKeepsGoing, format_args!("{trouble:#}"));
        }
        Report::new(Evidence {
            workload,
            seed: seed.0,
            scale: *scale,
            clock,
            harvest,
            findings,
            seals: self.seals.iter().map(|seals| take(&mut *seals.lock())).collect(),
            blocks: &self.settler.followed.borrow().blocks,
            final_claims,
            faults: faults.iter().map(|span| Struck::new(span, clock)).collect(),
            validators: self.fleet.members(Group::Validators).count(),
            relays: self.fleet.members(Group::Relays).count(),
            round_trip_ms: Some(self.distance.round_trip_ms()),
            replication_bytes,
            noise: Some(noise),
            meter: take(&mut self.meter.lock()),
            machine: Machine::new(cores, folder, verifier),
        })
    }

    /// Looks at every process, and in particular when the measured time starts and ends.
    async fn measure(&self, clock: Clock, generators: &[u32]) -> Infallible {
        let processes = || {
            let nodes = self.fleet.nodes().iter();
            let nodes = nodes.filter_map(|node| Some((node.id.to_string(), node.pid()?)));
            let generators =
                (0..).zip(generators).map(|(at, pid)| (format!("generator-{at}"), *pid));
            nodes.chain(generators).chain([("settler".into(), std::process::id())]).collect()
        };
        Meter::follow(&self.meter, clock, self.setting.workload.measured(), processes).await
    }

    fn observers(&self) -> impl Iterator<Item = Observer> {
        self.settler.routes.iter().map(Observer::new)
    }
}
