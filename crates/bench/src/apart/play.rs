//! The parts that act during a run: generators, the settler, and those that watch a node.

use std::{mem::take, num::NonZeroUsize, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use meterline_client::{Network, Route};
use meterline_cluster::NodeId;
use meterline_host::{Os, System, Tls};
use meterline_protocol::{Epoch, HubId, ledger::GenesisHub};
use parking_lot::Mutex;
use tokio::{
    select,
    sync::watch,
    time::{sleep, sleep_until, timeout},
};

use super::{
    Cue, Setting, Share, World,
    notes::{Notes, Seen, Settlement},
};
use crate::{
    display::Display,
    load::{self, Load, News, Progress, Scene},
    machine::{self, Meter},
    observe::{Observer, Seals, watch_seals},
    plan::HubPlan,
    run::PATIENCE,
    settle::Settler,
    sign::Signer,
    time::{Clock, Micros, SECOND},
};

/// A hub that serves and gives no receipt for this long has had the last of its load.
const QUIET: Duration = Duration::from_secs(3);

/// What a generator and the settler both need.
struct Stage {
    setting: Setting,
    network: Network,
    scene: Arc<Scene>,
    news: watch::Sender<News>,
    /// By hub.
    seals: Vec<Mutex<Seals>>,
    display: Display,
}

impl Stage {
    fn new(setting: Setting) -> Result<Self> {
        let display = Display::new(true);
        display.stage("planning the traffic");
        let World { setting, keys, payers, founding } = World::new(setting)?;
        let (network, news) = (founding.network, watch::Sender::new(News::new(&setting.workload)));
        let route = |(hub, GenesisHub { admission, .. })| {
            let net = Arc::new(Tls::default());
            Route::new(
                net,
                Arc::new(Os),
                network.ledger,
                HubId(hub),
                admission.key,
                admission.addresses,
            )
        };
        let window = setting.plan.hub_tuning.get("tuning").and_then(|it| it.get("window"));
        let scene = Arc::new(Scene {
            workload: setting.workload.clone(),
            keys,
            signer: Signer::new(setting.seed, network.ledger),
            payers,
            routes: (0..).zip(founding.genesis.hubs).map(route).collect(),
            news: news.subscribe(),
            drain: PATIENCE,
            window: window.and_then(|window| window.as_integer()?.try_into().ok()),
            progress: Progress::default(),
        });
        let seals = scene.routes.iter().map(|_| Mutex::default()).collect();
        Ok(Self { setting, network, scene, news, seals, display })
    }
}

impl Cue {
    fn clock(&self) -> Clock {
        Clock::starting_at(Micros::from(self.start) * SECOND)
    }

    /// Does a part's `work` while it meters a process, and writes down both.
    async fn note(
        &self,
        setting: &Setting,
        (name, pid): (String, impl Fn() -> Option<u32>),
        work: impl Future<Output = Result<Seen>>,
    ) -> Result<()> {
        let (file, meter) = (crate::create(&self.out)?, Mutex::default());
        let process = || pid().map(|pid| (name.clone(), pid)).into_iter().collect();
        let measured = setting.workload.measured();
        let seen = select! {
            seen = work => seen?,
            never = Meter::follow(&meter, self.clock(), measured, process) => match never {},
        };
        let usage = meter.lock().0.remove(&name).unwrap_or_default();
        let (processor, cores) = (machine::processor(), Os.cores());
        Notes { digest: setting.digest, start: self.start, name, usage, processor, cores, seen }
            .write(file)
    }
}

pub async fn generate(cue: &Cue, share: Share, threads: Option<NonZeroUsize>) -> Result<()> {
    let (setting, clock) = (cue.script.read()?, cue.clock());
    ensure!(share.hub < setting.workload.hubs, "the workload has no hub {}", share.hub);
    ensure!(share.share < share.of, "--share must be below --of");
    let Stage { setting, scene, news, seals, display, .. } = &Stage::new(setting)?;
    let (workload, route) = (&setting.workload, &scene.routes[usize::from(share.hub)]);
    let lines = HubPlan::new(workload, setting.seed, HubId(share.hub)).lines;
    let lines = load::deal(lines, (0..share.of).map(|_| 1.0)).into_iter().nth(share.share.into());
    let lines = lines.context("there are more generators than connections")?;
    let threads = threads.map_or(Os.cores().max(2) - 1, usize::from);
    let prepare = async {
        display.stage("waiting for the hub to open its accounts");
        let mut hub = Observer::new(route);
        hub.until(|status| status.serving && u64::from(status.accounts) == workload.payers()).await;
        display.stage("connecting, and making any resident pairs");
        let mut load = Load::start(scene, lines, vec![machine::Seat::ANYWHERE; threads]);
        load.ready().await?;
        if workload.resident_pairs > 0 {
            display.stage("sealing the resident pairs");
            hub.next_root().await;
        }
        anyhow::Ok(load)
    };
    let work = async {
        let load = select! {
            load = prepare => load?,
            () = sleep_until(clock.instant(0)) => bail!("not ready by --start: give a later one"),
        };
        display.stage("waiting for the start");
        sleep_until(clock.instant(0)).await;
        display.stage("sending");
        news.send_modify(|news| news.clock = Some(clock));
        select! {
            harvest = load.finish() => Ok(Seen::Load { share, threads, harvest: harvest? }),
            never = watch_seals([route].into_iter(), seals, news, clock) => match never {},
        }
    };
    let name = format!("generator{}-{}", share.hub, share.share);
    select! {
        noted = cue.note(setting, (name, || Some(std::process::id())), work) => noted,
        never = display.follow(&scene.progress) => match never {},
    }
}

pub async fn settle(cue: &Cue) -> Result<()> {
    let Stage { setting, network, scene, news, seals, display } = &Stage::new(cue.script.read()?)?;
    let (settler, clock, workload) =
        (Settler::new(scene.clone(), network), cue.clock(), &setting.workload);
    let last_epochs = async {
        sleep_until(clock.instant(workload.measured().end)).await;
        let epochs = timeout(2 * PATIENCE, join_all(scene.routes.iter().map(last_epoch))).await;
        epochs.context("a hub did not come to rest after the run")
    };
    let settle = async {
        display.stage("waiting for the start");
        sleep_until(clock.instant(0)).await;
        display.stage("following the run");
        select! {
            settled = settler.settle(clock, setting.seed, news, last_epochs, display) => settled,
            never = watch_seals(scene.routes.iter(), seals, news, clock) => match never {},
        }
    };
    let work = async {
        let verifier = timeout(PATIENCE, async {
            Observer::new(&scene.routes[0]).until(|_| true).await.verifier
        });
        let verifier = verifier.await.context("hub 0 does not answer: is the fleet running?")?;
        let settled = select! {
            settled = settle => settled,
            Err(error) = settler.follow() => Err(error.context("cannot follow the ledger")),
        };
        let settled = settled.map(|(chain, took)| (chain, took.as_secs_f64()));
        Ok(Seen::Ledger(Settlement {
            seals: seals.iter().map(|seals| take(&mut *seals.lock())).collect(),
            blocks: settler.followed.borrow().blocks.clone(),
            verifier,
            settled: settled.map_err(|error| format!("{error:#}")),
        }))
    };
    cue.note(setting, ("settler".into(), || Some(std::process::id())), work).await
}

/// The settler cannot ask the generators, so it waits for the hub to come to rest. If a receipt
/// does come later, the merge finds it unpaid and fails the run.
async fn last_epoch(route: &Arc<Route>) -> Epoch {
    let mut hub = Observer::new(route);
    let mut before = hub.until(|status| status.serving).await;
    loop {
        sleep(QUIET).await;
        let after = hub.until(|status| status.serving).await;
        if after.receipts == before.receipts {
            return before.epoch;
        }
        before = after;
    }
}

pub async fn watch(cue: &Cue, node: NodeId, pid_file: &Path) -> Result<()> {
    let (setting, clock) = (cue.script.read()?, cue.clock());
    let pid = || std::fs::read_to_string(pid_file).ok()?.trim().parse::<u32>().ok();
    let work = async {
        sleep_until(clock.instant(0)).await;
        let pid = pid().with_context(|| format!("{} holds no process id", pid_file.display()))?;
        // A node works in its own folder.
        let file_system = machine::file_system(format!("/proc/{pid}/cwd").as_ref());
        sleep_until(clock.instant(setting.workload.measured().end + SECOND)).await;
        Ok(Seen::Node { file_system })
    };
    cue.note(&setting, (node.to_string(), pid), work).await
}
