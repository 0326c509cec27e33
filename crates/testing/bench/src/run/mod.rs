//! One run: plans it, starts its fleet and its load, and hands them to [`stages`].

mod distance;
pub mod launch;
mod replication;
mod stages;

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use meterline_host::{Os, System};
use meterline_protocol::HubId;
use tempfile::TempDir;
use tokio::{
    select,
    signal::unix::{SignalKind, signal},
    sync::watch,
};

use self::{distance::Distance, stages::Run};
use crate::{
    Options,
    display::Display,
    load::{Generators, News, Progress, Script},
    machine::{self, Cores},
    plan::Scene,
    report::Report,
    seed::Seed,
    settle::Settler,
    sizing,
    workload::Workload,
};

/// How long anything may stand still, beyond its epochs and faults, before the run gives up on it.
pub const PATIENCE: Duration = Duration::from_secs(120);

impl Workload {
    /// How long an open epoch may take to reach the ledger.
    pub(crate) fn patience(&self) -> Duration {
        PATIENCE + Duration::from_secs_f64(2.0 * self.epoch_s)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    Full,
    /// For its waits alone. Its answers are checked, but nothing is settled or waited for.
    Probe,
}

struct Setting<'a> {
    /// Already scaled.
    workload: Workload,
    seed: Seed,
    scale: f64,
    depth: Depth,
    cores: Cores,
    threads: usize,
    generators: usize,
    relays: usize,
    folder: &'a Path,
    display: Display,
}

pub fn run(
    options: &Options,
    workload: &Workload,
    seed: Seed,
    scale: f64,
    depth: Depth,
) -> Result<Report> {
    let workload = workload.scaled(scale)?;
    let relays = options.relays.unwrap_or(sizing::recommended_relays(workload.connections));
    // A connection to a relay has a second socket, for datagrams.
    let sockets_a_sender = if relays > 0 { 2 } else { usize::from(workload.hubs) };
    // A watcher has one to the ledger, and one to a validator.
    let watchers = (f64::from(workload.all_providers()) * workload.watching_share()) as usize;
    let sockets = workload.connections as usize * sockets_a_sender + 2 * watchers;
    let generators = sizing::generators(sockets, Os.descriptors());
    let generators = options.generators.map_or(generators, usize::from);
    let (folder, cores) = (make_folder(options)?, Cores::share_out(&workload));
    let threads = options.threads.map_or(cores.threads(&workload), usize::from);
    // Claimants stand in for other machines, as the ledger does, and give way to the load likewise.
    let has_leftovers = cores.has_leftovers();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .on_thread_start(move || {
            has_leftovers.then(meterline_host::cores::take_leftovers).unwrap_or(())
        })
        .worker_threads(threads.min(4))
        .thread_name("settle")
        .enable_all()
        .build()?;
    let (folder, display) = (folder.path(), Display::new(depth == Depth::Full));
    let setting = Setting {
        workload,
        seed,
        scale,
        depth,
        cores,
        threads,
        generators,
        relays,
        folder,
        display,
    };
    runtime.block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        select! {
            report = setting.run() => report,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    })
}

pub fn make_folder(options: &Options) -> Result<TempDir> {
    let place = options.data.clone().unwrap_or_else(machine::temporary_disk);
    let mut folder = tempfile::Builder::new();
    let folder = folder.prefix("meterline-bench-").disable_cleanup(options.keep).tempdir_in(&place);
    let folder = folder.with_context(|| format!("cannot make a folder in {}", place.display()))?;
    if options.keep {
        eprintln!("the nodes' files are in {}", folder.path().display());
    }
    Ok(folder)
}

impl Setting<'_> {
    async fn run(&self) -> Result<Report> {
        let Self { workload, seed, depth, cores, display, .. } = self;
        display.stage("planning the traffic");
        let scene = Scene::new(workload.clone(), *seed);
        let plan = launch::populate(launch::local_plan(workload, self.relays, cores)?, &scene);

        display.stage("starting the fleet");
        let layout = plan.write(self.folder).await?;
        let distance = Distance::impose(workload, &layout)?;
        let fleet = launch::start(workload, layout, cores).await?;
        let script = Script {
            workload,
            seed: *seed,
            network_file: &fleet.layout().network_file(),
            drain: if *depth == Depth::Full { PATIENCE } else { Duration::from_secs(1) },
        };
        let news = watch::Sender::new(News::new(workload));
        let progress = Arc::<Progress>::default();
        let seats = cores.seats(self.threads, self.generators);
        let generators = Generators::start(&script, seats, &news, &progress)?;

        let routes = (0..workload.hubs).map(|hub| fleet.route(HubId(hub))).collect();
        let settler = Settler::new(scene, fleet.network(), routes);
        let run = Run::new(self, &fleet, &distance, &settler, news, &progress);
        select! {
            report = run.run(generators) => report,
            never = display.follow(&progress) => match never {},
            Err(error) = settler.follow() => Err(error.context("cannot follow the ledger")),
        }
    }
}
