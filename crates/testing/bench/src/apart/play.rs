//! The parts that act during a run: generators, the settler, and those that watch a node.

use std::{mem::take, num::NonZeroUsize, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use meterline_client::Route;
use meterline_cluster::{Founding, Group, NodeId};
use meterline_host::{Os, System, Tls};
use meterline_protocol::{Epoch, HubId, hub::Status, ledger::GenesisHub};
use parking_lot::Mutex;
use tokio::{
    select,
    sync::watch,
    time::{sleep, sleep_until, timeout},
};

use super::{
    Cue, Setting, Share,
    notes::{Notes, Seen, Settlement},
};
use crate::{
    display::Display,
    load::{Load, Manner, News, Progress},
    machine::{self, Meter, Seat},
    noise::Noise,
    observe::{Observer, Seals, watch_seals},
    plan::{self, Scene},
    run::PATIENCE,
    settle::Settler,
    time::{Clock, Micros, SECOND},
};

/// A hub that serves and gives no receipt for this long has had the last of its load.
const QUIET: Duration = Duration::from_secs(3);

/// Routes straight to each hub's replicas, for watching them.
fn routes(founding: &Founding) -> Vec<Arc<Route>> {
    let route = |(hub, GenesisHub { admission, .. }): (_, &GenesisHub)| {
        let (net, ledger) = (Arc::new(Tls::default()), founding.network.ledger);
        let addresses = admission.addresses.clone();
        Route::new(net, Arc::new(Os), ledger, HubId(hub), admission.key, addresses)
    };
    (0..).zip(&founding.genesis.hubs).map(route).collect()
}

impl Cue {
    fn clock(&self) -> Clock {
        Clock::starting_at(Micros::from(self.start) * SECOND)
    }

    /// Does a part's `work` while it meters a process and its machine, and writes all of it down.
    async fn note(
        &self,
        setting: &Setting,
        subject: Subject<'_>,
        work: impl Future<Output = Result<Seen>>,
    ) -> Result<()> {
        let Subject { name, pid, disk } = subject;
        let (file, meter) = (crate::create(&self.out)?, Mutex::default());
        let process = || pid().map(|pid| (name.clone(), pid)).into_iter().collect();
        let measured = setting.workload.measured();
        let noise = async { Ok(Noise::follow(self.clock(), measured.clone(), disk).await) };
        let (seen, noise) = select! {
            noted = async { tokio::try_join!(work, noise) } => noted?,
            never = Meter::follow(&meter, self.clock(), measured.clone(), process) => match never {},
        };
        let notes = Notes {
            digest: setting.digest,
            start: self.start,
            usage: meter.lock().0.remove(&name).unwrap_or_default(),
            name,
            processor: machine::processor(),
            cores: Os.cores(),
            noise,
            seen,
        };
        notes.write(file)
    }
}

/// The process that a part meters.
struct Subject<'a> {
    name: String,
    pid: &'a dyn Fn() -> Option<u32>,
    /// A folder whose disk is to be probed.
    disk: Option<&'a Path>,
}

impl Subject<'_> {
    fn this_process(name: String) -> Self {
        Self { name, pid: &|| Some(std::process::id()), disk: None }
    }
}

pub async fn generate(cue: &Cue, share: Share, threads: Option<NonZeroUsize>) -> Result<()> {
    let (setting, clock) = (cue.script.read()?, cue.clock());
    let workload = &setting.workload;
    ensure!(share.share < share.of, "--share must be below --of");
    let display = Display::new(true);
    display.stage("planning the traffic");
    let own = plan::Share { index: share.share.into(), weights: vec![1.0; share.of.into()] };
    let (scene, senders) = Scene::with_senders(workload.clone(), setting.seed, &own);
    let founding = setting.founding(&scene)?;
    let routes = routes(&founding);
    let window = setting.plan.hub_tuning.get("tuning").and_then(|it| it.get("window"));
    let manner = Manner {
        share: own,
        seats: vec![Seat::ANYWHERE; threads.map_or(Os.cores().max(2) - 1, usize::from)],
        drain_s: PATIENCE.as_secs_f64(),
        window: window.and_then(|window| window.as_integer()?.try_into().ok()),
    };
    let news = watch::Sender::new(News::new(workload));
    let progress = Arc::<Progress>::default();

    let prepare = async {
        display.stage("waiting for the hubs to open their accounts");
        for route in &routes {
            let is_open = |it: &Status| it.serving && u64::from(it.accounts) == workload.payers();
            Observer::new(route).until(is_open).await;
        }
        display.stage("connecting, and making any resident pairs");
        let network = &founding.network;
        let load =
            Load::prepare(scene, senders, network, manner, news.subscribe(), progress.clone());
        let load = load.await?;
        if workload.resident_pairs > 0 {
            display.stage("sealing the resident pairs");
            join_all(routes.iter().map(async |route| Observer::new(route).next_root().await)).await;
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
        news.send_modify(|news| news.start = Some(clock.zero_unix()));
        let seals = Vec::from_iter(routes.iter().map(|_| Mutex::<Seals>::default()));
        select! {
            harvest = load.finish() => Ok(Seen::Load { share, harvest: harvest? }),
            never = watch_seals(routes.iter(), &seals, &news, clock) => match never {},
        }
    };
    let subject = Subject::this_process(format!("generator-{}", share.share));
    select! {
        noted = cue.note(&setting, subject, work) => noted,
        never = display.follow(&progress) => match never {},
    }
}

pub async fn settle(cue: &Cue) -> Result<()> {
    let (setting, clock) = (&cue.script.read()?, cue.clock());
    let workload = &setting.workload;
    let display = &Display::new(true);
    display.stage("planning the traffic");
    let scene = Scene::new(workload.clone(), setting.seed);
    let founding = setting.founding(&scene)?;
    let settler = Settler::new(scene, &founding.network, routes(&founding));
    let routes = &settler.routes;
    let news = &watch::Sender::new(News::new(workload));
    let seals = &Vec::from_iter(routes.iter().map(|_| Mutex::<Seals>::default()));
    let last_epochs = async {
        sleep_until(clock.instant(workload.measured().end)).await;
        let epochs = timeout(2 * PATIENCE, join_all(routes.iter().map(last_epoch))).await;
        epochs.context("a hub did not come to rest after the run")
    };
    let settle = async {
        display.stage("waiting for the start");
        sleep_until(clock.instant(0)).await;
        display.stage("following the run");
        select! {
            settled = settler.settle(clock, setting.seed, news, last_epochs, display) => settled,
            never = watch_seals(routes.iter(), seals, news, clock) => match never {},
        }
    };
    let work = async {
        let verifier =
            timeout(PATIENCE, async { Observer::new(&routes[0]).until(|_| true).await.verifier });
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
    cue.note(setting, Subject::this_process("settler".into()), work).await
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

pub async fn watch(cue: &Cue, node: NodeId, folder: &Path, pid_file: &Path) -> Result<()> {
    let (setting, clock) = (cue.script.read()?, cue.clock());
    let pid = || std::fs::read_to_string(pid_file).ok()?.trim().parse::<u32>().ok();
    let work = async {
        sleep_until(clock.instant(0)).await;
        pid().with_context(|| format!("{} holds no process id", pid_file.display()))?;
        let file_system = machine::file_system(folder);
        sleep_until(clock.instant(setting.workload.measured().end + SECOND)).await;
        Ok(Seen::Node { file_system })
    };
    let disk = matches!(node.group, Group::Hub(_)).then_some(folder);
    cue.note(&setting, Subject { name: node.to_string(), pid: &pid, disk }, work).await
}
