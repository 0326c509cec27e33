//! One run: plans it, starts its fleet and its load, and hands them to [`stages`].

pub mod launch;
mod stages;

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use meterline_cluster::Plan;
use meterline_host::{Os, System};
use meterline_protocol::HubId;
use rayon::prelude::*;
use tempfile::TempDir;
use tokio::{
    select,
    signal::unix::{SignalKind, signal},
    sync::watch,
};

use self::stages::Run;
use crate::{
    Options,
    display::Display,
    keys::Keys,
    load::{Load, News, Progress, Scene},
    machine::{self, Cores},
    plan::{HubPlan, Line, Payer},
    report::Report,
    seed::Seed,
    settle::Settler,
    sign::Signer,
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
    let lines =
        u64::from(workload.connections) + u64::from(workload.senders() - workload.providers);
    let (sockets, limit) = (u64::from(workload.hubs) * (lines + 4) + 100, Os.descriptors() as u64);
    ensure!(
        sockets <= limit,
        "this takes {sockets} descriptors and ulimit -n is {limit}: raise it"
    );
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
    let setting = Setting { workload, seed, scale, depth, cores, threads, folder, display };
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

fn make_folder(options: &Options) -> Result<TempDir> {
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
        let plans = (0..workload.hubs).into_par_iter().map(|hub| {
            let HubPlan { payers, lines } = HubPlan::new(workload, *seed, HubId(hub));
            (Arc::<[Payer]>::from(payers), lines)
        });
        let (payers, lines): (Vec<_>, Vec<Vec<Line>>) = plans.unzip();
        let keys = Keys::new(workload, *seed);
        let plan = Plan::local(workload.hubs, workload.replicas)?;
        let plan = launch::populate(plan, workload, &keys, &payers);
        display.stage("starting the ledger, the validators and the hubs");
        let fleet = launch::start(workload, plan, cores, self.folder).await?;
        let (network, news) = (fleet.network(), watch::Sender::new(News::new(workload)));
        let scene = Arc::new(Scene {
            workload: workload.clone(),
            keys,
            signer: Signer::new(*seed, network.ledger),
            payers,
            routes: (0..workload.hubs).map(|hub| fleet.route(HubId(hub))).collect(),
            news: news.subscribe(),
            drain: if *depth == Depth::Full { PATIENCE } else { Duration::from_secs(1) },
            window: None,
            progress: Progress::default(),
        });
        let settler = Settler::new(scene.clone(), network);
        let lines = lines.into_iter().flatten().collect();
        let seats = (0..self.threads).map(|thread| cores.seat(thread)).collect();
        let load = Load::start(&scene, lines, seats);
        let run = Run::new(self, &fleet, &scene, &settler, news);
        select! {
            report = run.run(load) => report,
            never = display.follow(&scene.progress) => match never {},
            Err(error) = settler.follow() => Err(error.context("cannot follow the ledger")),
        }
    }
}
