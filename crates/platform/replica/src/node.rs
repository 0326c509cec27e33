//! The raft thread: puts a replica together, runs its tasks, and takes it apart again.

use std::{
    convert::Infallible,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use meterline_host::{File, Host, Listener, Priority};
use meterline_protocol::SecretKey;
use openraft::async_runtime::watch::WatchReceiver;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::JoinSet,
    time::{Instant, timeout},
};

use crate::{
    Config, Error, Machine, ReplicaId, Status,
    adoption::Adoption,
    anchor::{self, Anchoring, Standing},
    apply::{Applier, Jobs, Peek, Progress, Worker},
    audit,
    barrier::{DiskState, RestartBarrier},
    checkpoint::{Checkpoints, Folder},
    confirm,
    error::Alarm,
    fork::{self, Milestone, guard::Guard, history::History},
    format,
    lanes::{
        CommandCheck, Lanes, forward,
        merge::{self, Inlet},
    },
    leadership::{duty::OwnerReports, election, health::Health, latency},
    log::{DiskThreads, Log, generation::Extent},
    membership::{
        Directory, Logged,
        discovery::{self, for_each_peer},
    },
    monitor::{self, Findings},
    net::{Peers, Report, burst, server, share::Inbox, shortcut},
    pulse::Pulse,
    quarantine,
    raft::{Ballot, Raft, Runtime},
    reads::{self, Barrier},
    recover::{CONTRADICTED, Recovered, recover},
    rejoin,
    roster::Roster,
    scrub,
    threads::Threads,
    watermark::{Copier, Watermark},
};

/// What the tasks of the raft thread share.
pub struct Node {
    pub host: Host,
    pub config: Arc<Config>,
    pub members: Arc<Directory>,
    pub boot: u64,
    pub pulse: Pulse,
    pub disk: DiskThreads,
    pub log: Log,
    /// The watermark as it was at this start.
    pub watermark: Option<Extent>,
    pub copier: Copier,
    pub milestone: Mutex<Option<Milestone>>,
    /// See `fork`. In the order of their ids.
    pub outsiders: Mutex<Vec<ReplicaId>>,
    pub guard: Guard,
    pub adoption: Arc<Mutex<Adoption>>,
    pub checkpoints: Arc<Checkpoints>,
    pub progress: Arc<Progress>,
    pub peers: Arc<Peers>,
    pub barrier: Mutex<RestartBarrier>,
    /// Set once the restart barrier has a floor.
    pub raft: OnceLock<Raft>,
    pub is_well_formed: CommandCheck,
    pub anchoring: Option<Anchoring>,
    pub standing: Arc<Mutex<Standing>>,
    /// A peer's results differ from ours, and no majority has said which are right (R8).
    pub is_disputed: AtomicBool,
    /// The newest entry at which a majority is known to have this replica's results.
    pub agreed: watch::Sender<u64>,
    pub inlet: Inlet,
    pub inbox: Inbox,
    pub findings: Mutex<Findings>,
    /// How many bytes of entries have arrived from leaders.
    pub entry_bytes: AtomicU64,
    /// The last leader that has said it is handing over, and when it said so.
    pub resignation: Mutex<Option<(Ballot, Instant)>>,
    /// The highest loss mark that this replica has stored (see `quarantine`).
    pub loss_mark: AtomicU64,
    pub health: Mutex<Health>,
    pub owner_reports: Arc<Mutex<OwnerReports>>,
    pub roster: Roster,
    is_stopping: AtomicBool,
    status: watch::Sender<Status>,
}

impl Node {
    pub fn report(&self) -> Report {
        let is_voter = self.barrier.lock().is_open();
        let adoption = *self.adoption.lock();
        let standing = *self.standing.lock();
        let incarnations = self.log.witness().incarnations();
        let applied = self.progress.applied();
        let (health, findings) = (self.health.lock(), *self.findings.lock());
        let reached = self.members.others().filter(|id| self.reaches(*id));
        Report {
            boot: self.boot,
            incarnations,
            ballot: self.log.ballot(),
            last: self.log.last(),
            applied,
            unapplied_bytes: self.log.with_index(|log| log.weight(applied + 1..u64::MAX)),
            checkpointed: self.checkpoints.current().map_or(0, |it| it.header.index()),
            lost_data: self.barrier.lock().lost_data(),
            is_on_new_machine: adoption.is_needed() && !is_voter,
            keeps_apart: adoption.keeps_apart,
            is_anchored: standing.is_anchored() && is_voter,
            is_old: standing.is_old(),
            era: standing.era,
            refused_in: standing.refused_in(),
            committed: None,
            leading: self.log.leader() == Some(self.config.id),
            stranded: findings.is_stranded,
            silence_ms: self.silence().as_millis().try_into().unwrap_or(u64::MAX),
            serving: self.status.borrow().serving,
            is_prompt: findings.is_prompt,
            latency: findings.latency,
            checkpointing: self.checkpoints.is_building.load(Ordering::Relaxed),
            is_voter,
            able: health.able(),
            reaches: reached.fold(0, |bits, id| bits | 1 << id.slot()),
            loss_mark: self.loss_mark.load(Ordering::Relaxed),
            store_ms: self.store_time().map(|time| time.as_millis().try_into().unwrap_or(u32::MAX)),
            has_wider_link: findings.has_wider_link,
            lost_cpu_percent: findings.lost_cpu_percent,
            tolerable_lag_bytes: findings.tolerable_lag_bytes,
        }
    }

    /// The newest membership in this replica's log. This brings `members` up to date.
    pub fn membership(&self) -> Arc<Logged> {
        let checkpoint = self.checkpoints.current();
        let header = checkpoint.as_ref().map(|checkpoint| &checkpoint.header);
        let logged = self.members.follow(self.log.with_index(|log| log.membership(header)));
        if self.is_committed(&logged) {
            self.members.note_committed(&logged);
        }
        logged
    }

    /// The machine may skip to a peer's checkpoint before Raft has dropped the entries that it
    /// replaces, so the applied index alone would not tell.
    pub fn is_committed(&self, logged: &Logged) -> bool {
        let applied = self.raft.get().and_then(|it| it.metrics().borrow_watched().last_applied);
        let saved = self.checkpoints.current().map(|checkpoint| checkpoint.header.index());
        applied.map(|entry| entry.index).max(saved) >= Some(logged.index())
    }

    /// Drops what is known of a replica that is no longer a member.
    pub fn forget(&self, peer: ReplicaId) {
        self.roster.forget(peer);
        self.peers.forget(peer);
        self.inbox.held.lock().forget_member(peer);
    }

    /// See `timeouts`. It is `None` while the disk is hung.
    pub fn store_time(&self) -> Option<Duration> {
        Some(self.log.sync_time()? + self.peers.receive_time())
    }

    /// Whether large messages have lately got to this peer and back, on a link that we dialled.
    pub fn reaches(&self, peer: ReplicaId) -> bool {
        self.roster.was_probed_within(peer, self.peers.timeouts().freshness())
    }

    /// What a candidate or a leader shows in its frequent messages.
    pub fn recent_history(&self) -> History {
        History::recent(&self.checkpoints, &self.log)
    }

    pub async fn until_serving(&self) {
        let _ = self.status.subscribe().wait_for(|it| it.serving).await;
    }

    pub fn silence(&self) -> Duration {
        self.findings.lock().contact.map_or(Duration::MAX, |contact| contact.elapsed())
    }

    pub fn note_report(&self, peer: ReplicaId, asked: Instant, report: Option<Report>) {
        let as_learner = |report| Report { is_voter: false, able: Default::default(), ..report };
        let report = if self.members.is_voter(peer) { report } else { report.map(as_learner) };
        let store_time = report.and_then(|report| report.store_time());
        self.peers.note_store_time(peer, store_time.unwrap_or_default());
        self.roster.note_poll(peer, asked, report);
    }

    /// From the peers that are answering. A learner's shows it as no voter, and as unable to lead.
    pub fn reports(&self) -> Vec<(ReplicaId, Report)> {
        let fresh = self.roster.reports_within(self.peers.timeouts().freshness());
        fresh.into_iter().map(|(peer, _, report)| (peer, report)).collect()
    }

    /// Whether commands are late at most of the voters that have any. Without a quorum of voters, no
    /// leader could do better. A full link delays reports, so they count for longer here than elsewhere.
    pub fn is_group_late(&self) -> bool {
        let reports = self.roster.reports_within(latency::LATE_FOR);
        let ballot = self.log.ballot();
        let voters = reports.iter().filter(|(_, _, it)| it.is_voter && it.ballot == ballot);
        let mut group = Vec::from_iter(voters.map(|(_, _, report)| report.latency));
        group.push(self.findings.lock().latency);
        group.len() >= self.members.majority() && latency::is_mostly_late(&group)
    }

    pub fn publish(&self, mut status: Status) {
        status.serving &= !self.is_stopping.load(Ordering::Relaxed);
        status.serving &= !self.is_disputed.load(Ordering::Relaxed);
        self.status.send_if_modified(|old| {
            if (old.leader, old.serving) != (status.leader, status.serving) {
                let (replica, leader) = (self.config.id.0, status.leader.map(|id| id.0));
                tracing::info!(replica, ?leader, serving = status.serving, "replica status");
            }
            std::mem::replace(old, status) != *old
        });
    }
}

/// What a [`crate::Replica`] hands to its raft thread.
pub struct Parts<M: Machine> {
    pub host: Host,
    pub config: Arc<Config>,
    pub members: Arc<Directory>,
    pub key: SecretKey,
    pub machine: M,
    pub anchoring: Option<Anchoring>,
    pub standing: Arc<Mutex<Standing>>,
    pub lanes: Arc<Lanes<M::Output>>,
    pub progress: Arc<Progress>,
    pub peeks: mpsc::Receiver<Peek<M>>,
    pub barriers: mpsc::Receiver<Barrier>,
    pub status: watch::Sender<Status>,
    pub owner_reports: Arc<Mutex<OwnerReports>>,
    pub adoption: Arc<Mutex<Adoption>>,
    pub alarm: Alarm,
}

/// A change to `stop` asks for an orderly stop, and losing its sender for an abrupt one.
/// It is dropped last of all, which is how the handle knows that we are done.
pub async fn run<M: Machine>(
    parts: Parts<M>,
    started: oneshot::Sender<Result<(), Error>>,
    mut stop: watch::Receiver<()>,
) {
    let (threads, lanes) = (Threads::new(parts.host.clone()), parts.lanes.clone());
    let mut tasks = JoinSet::new();
    let node = match assemble(parts, &threads, &mut tasks).await {
        Ok(node) => node,
        Err(error) => {
            threads.join().await;
            return drop(started.send(Err(error)));
        }
    };
    let _ = started.send(Ok(()));

    let is_orderly = tokio::select! {
        biased;
        error = node.disk.alarm.raised() => {
            tracing::error!("this replica has stopped: {error}");
            false
        }
        asked = stop.changed() => asked.is_ok(),
    };
    node.is_stopping.store(true, Ordering::Relaxed);
    node.status.send_modify(|status| status.serving = false);
    let last_peers = rejoin::last_peers(&node);
    if is_orderly {
        monitor::bow_out(&node, &lanes).await;
    }
    lanes.close();
    tasks.shutdown().await;
    node.progress.outbox.discard();
    node.publish(Status { applied: node.progress.applied(), ..Status::default() });
    let wind_down = async {
        if let Some(raft) = node.raft.get() {
            let _ = raft.shutdown().await;
        }
        if is_orderly {
            let _ = node.log.flush().await;
            if node.barrier.lock().is_open() {
                let _ = node.copier.copy_now().await;
            }
            if let Some(peers) = last_peers
                && let Err(error) = node.copier.leave_record(peers).await
            {
                tracing::warn!(%error, "cannot leave a record in /var/tmp: a reboot will wait for all peers");
            }
        }
    };
    let _ = timeout(node.config.tuning.patience(), wind_down).await;
    threads.join().await;
    // Let the aborted tasks go, and the folder with them.
    drop(node);
    tokio::task::yield_now().await;
}

async fn assemble<M: Machine>(
    parts: Parts<M>,
    threads: &Threads,
    tasks: &mut JoinSet<()>,
) -> Result<Arc<Node>, Error> {
    let Parts {
        host, config, key, machine, lanes, progress, peeks, barriers, status, alarm, ..
    } = parts;
    let disk = DiskThreads::start(threads, alarm.clone());
    let watermark = Watermark::open(&host, &config);
    let recalled = recall(&host, &watermark).await;
    let (recovered, machine) = recover_into(machine, &host, &config, &disk, recalled).await?;
    *parts.adoption.lock() = adoption_at_start(&host.disk.list()?, &watermark, &recovered);
    // Opening the log adds a file, and a start that fails here may be repeated for days.
    let listener = listen(&host, &config, &key).await?;
    let agreed = watch::Sender::new(if config.is_alone() { u64::MAX } else { 0 });
    let memory = watermark.memory.clone();
    let (log, checkpoints, disk_state) =
        open_disk(&host, &config, threads, &disk, memory, agreed.subscribe(), recovered).await?;
    log.name_runs(lanes.origin);
    let milestone = fork::recall(&*host.disk, &log, &checkpoints).await.into();

    let (applier, jobs) = Applier::new(checkpoints.clone(), log.clone());
    let mut worker = Worker::new(machine, log.clone(), lanes.clone(), progress.clone(), peeks);
    worker.start_from(&checkpoints, config.may_lose_data());
    let liveness = watch::Sender::new(());
    let watchdog = monitor::watchdog(config.clone(), liveness.subscribe(), status.clone());
    start_machine(threads, worker, jobs, watchdog, alarm);
    let node = Arc::new(Node {
        boot: lanes.origin.boot,
        pulse: Pulse::new(config.tuning.heartbeats(1)),
        peers: Arc::new(Peers::new(&host, config.clone(), parts.members.clone(), key)),
        members: parts.members,
        barrier: Mutex::new(RestartBarrier::new(&config, disk_state)),
        is_well_formed: M::is_well_formed,
        anchoring: parts.anchoring,
        standing: parts.standing,
        is_disputed: false.into(),
        raft: OnceLock::new(),
        inlet: Inlet::closed(),
        inbox: Inbox::new(config.id, lanes.origin.boot),
        findings: Mutex::default(),
        entry_bytes: AtomicU64::new(0),
        resignation: Mutex::default(),
        loss_mark: quarantine::stored_loss_mark(&host.disk.list()?).into(),
        health: Mutex::default(),
        owner_reports: parts.owner_reports,
        roster: Roster::default(),
        is_stopping: false.into(),
        agreed,
        milestone,
        outsiders: Mutex::default(),
        guard: Guard::default(),
        watermark: recalled,
        copier: Copier::start(watermark, threads, log.clone()),
        adoption: parts.adoption,
        host,
        config,
        disk,
        log,
        checkpoints,
        progress,
        status,
    });
    start_tasks(tasks, &node, listener, lanes, applier, barriers, liveness);
    Ok(node)
}

async fn listen(host: &Host, config: &Config, key: &SecretKey) -> Result<Box<dyn Listener>, Error> {
    host.net.listen(&config.listen, key).await.map_err(|error| Error::Listen(error.to_string()))
}

fn start_machine<M: Machine>(
    threads: &Threads,
    mut worker: Worker<M>,
    mut jobs: Jobs,
    watchdog: impl Future<Output = Infallible> + Send + 'static,
    alarm: Alarm,
) {
    threads.spawn("machine", Priority::Foreground, async move {
        tokio::select! {
            biased;
            ended = worker.run(&mut jobs) => drop(alarm.check(ended)),
            never = watchdog => match never {},
        }
    });
}

async fn recall(host: &Host, watermark: &Watermark) -> Option<Extent> {
    let first = watermark.memory.as_deref().and_then(|it| format::v8::watermark(&*host.disk, it));
    watermark.copy(|| first).await;
    let recalled = watermark.recall().await.or(first);
    watermark.restore_record();
    recalled
}

fn adoption_at_start(names: &[String], watermark: &Watermark, recovered: &Recovered) -> Adoption {
    let was_announced = |found: Extent| Some(found.generation) == watermark.announced;
    let is_known =
        recovered.is_known_to_machine || recovered.log.extent().is_some_and(was_announced);
    let was_contradicted = names.iter().any(|name| name == CONTRADICTED);
    Adoption { is_known_to_machine: is_known && !was_contradicted, ..Adoption::default() }
}

async fn recover_into<M: Machine>(
    mut machine: M,
    host: &Host,
    config: &Arc<Config>,
    disk: &DiskThreads,
    watermark: Option<Extent>,
) -> Result<(Recovered, M), Error> {
    let folder = Folder { disk: host.disk.clone(), chores: disk.chores.clone() };
    let config = config.clone();
    let job =
        async move { Ok((recover(&folder, &config, watermark, &mut machine).await, machine)) };
    let (recovered, machine) = disk.reader.run(job).await?;
    Ok((recovered?, machine))
}

async fn open_disk(
    host: &Host,
    config: &Arc<Config>,
    threads: &Threads,
    disk: &DiskThreads,
    memory: Option<Arc<dyn File>>,
    agreed: watch::Receiver<u64>,
    Recovered { log, checkpoint, lost_data, .. }: Recovered,
) -> Result<(Log, Arc<Checkpoints>, DiskState), Error> {
    let log =
        Log::open(host, &config.tuning, threads, disk.clone(), log, memory, lost_data).await?;
    if config.is_alone() {
        log.sync_marks();
    }
    // A disk that matches its witness counts as current only once the peers agree (see `rejoin`).
    let disk_state = DiskState::new(false, lost_data);
    if let Some(last) = checkpoint.as_ref().and_then(|checkpoint| checkpoint.header.last) {
        log.align(last);
    }
    log.flush().await?;
    let pace = config.tuning.checkpoint_bytes_per_s;
    let checkpoints = Checkpoints::new(host.clone(), disk.clone(), pace, agreed, checkpoint);
    Ok((log, Arc::new(checkpoints), disk_state))
}

fn start_tasks<O: Send + 'static>(
    tasks: &mut JoinSet<()>,
    node: &Arc<Node>,
    listener: Box<dyn Listener>,
    lanes: Arc<Lanes<O>>,
    applier: Applier,
    barriers: mpsc::Receiver<Barrier>,
    liveness: watch::Sender<()>,
) {
    node.membership();
    tasks.spawn(server::run(node.clone(), listener));
    tasks.spawn(monitor::run(node.clone(), lanes.clone(), liveness));
    tasks.spawn(monitor::probe_reader(node.clone()));
    tasks.spawn(forward::run(node.clone(), lanes));
    tasks.spawn(confirm::run(node.clone()));
    tasks.spawn(audit::run(node.clone()));
    tasks.spawn(burst::run(node.clone()));
    tasks.spawn(quarantine::run(node.clone()));
    let scrub = scrub::run(
        node.host.disk.clone(),
        node.config.clone(),
        node.checkpoints.clone(),
        node.log.clone(),
    );
    let alarm = node.disk.alarm.clone();
    node.disk.chores.spawn(async move { drop(alarm.check(scrub.await)) });
    tasks.spawn(discovery::run(node.clone()));
    tasks.spawn(for_each_peer(node.clone(), monitor::follow_peer));
    tasks.spawn(for_each_peer(node.clone(), monitor::probe_peer));
    let (node, seed) = (node.clone(), node.host.system.random());
    tasks.spawn(Runtime::scope(seed, async move {
        if let Err(error) = take_part(&node, applier, barriers).await {
            node.disk.alarm.raise(error);
        }
    }));
}

/// All that needs Raft.
async fn take_part(
    node: &Arc<Node>,
    applier: Applier,
    barriers: mpsc::Receiver<Barrier>,
) -> Result<(), Error> {
    let raft = rejoin::start_raft(node, applier).await?;
    let raft = node.raft.get_or_init(|| raft);
    let mut tasks = JoinSet::new();
    tasks.spawn(election::run(node.clone(), raft.clone()));
    tasks.spawn(fork::run(node.clone(), raft.clone()));
    tasks.spawn(anchor::leader::run(node.clone(), raft.clone()));
    tasks.spawn(merge::run(node.clone(), raft.clone()));
    tasks.spawn(reads::run(node.clone(), raft.clone(), barriers));
    let own_raft = raft.clone();
    let shortcut = move |node, peer| shortcut::run(node, own_raft.clone(), peer);
    tasks.spawn(for_each_peer(node.clone(), shortcut));
    rejoin::catch_up(node, raft).await?;
    node.copier.copy_now().await?;
    node.copier.failed().await;
    rejoin::raise_generation(node).await?;
    tasks.join_all().await;
    Ok(())
}
