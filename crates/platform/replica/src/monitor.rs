//! Looks at this replica and its peers once a heartbeat. It publishes the [`Status`], hands over by
//! the rule in `leadership`, and has the log trimmed.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use meterline_host::note_rare;
use meterline_protocol::Awaited;
use openraft::{LogIdOptionExt, async_runtime::watch::WatchReceiver};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    Config, Duty, Error, ReplicaId, Status, anchor,
    fork::guard,
    laggards::{self, SpeedMeter},
    lanes::Lanes,
    leadership::{
        cpu_steal::CpuStealMonitor,
        duty::Condition,
        election,
        health::{Health, Observation, SelfCheck, Stall, misses_a_replica},
        latency::{Latency, LatencyCheck, LatencyMeter},
        starvation::{self, Starvation},
        succession::{self, Handover, Succession},
    },
    net::{Call, Report, detour},
    node::Node,
    policy::{self, Lag, Standing, Start},
    promptness::{Promptness, Work},
    raft::{Position, Raft, next_index},
    rejoin, timeouts,
    trim::trim,
};

/// A replica that has had work for this many ticks, and has finished none, stops serving. That is
/// long enough for a sick leader to be replaced, so clients are sent away only if that did not help.
const STALLED_TICKS: u32 = 60;
/// A healthy peer is polled once in this many heartbeats.
const POLL_HEARTBEATS: u32 = 3;
/// Ticks lengthen with the queue of a narrow link, so probes leave most of it to the log.
const PROBE_TICKS: u32 = 3;

/// What this replica has measured of itself. Its [`Report`] has most of it.
#[derive(Clone, Copy, Default)]
pub struct Findings {
    /// When it last heard from a leader or, as one, from a majority.
    pub contact: Option<Instant>,
    pub is_stranded: bool,
    pub is_prompt: bool,
    pub latency: Latency,
    pub has_wider_link: bool,
    pub lost_cpu_percent: Option<u8>,
    pub tolerable_lag_bytes: Option<u64>,
    /// When the log's reader thread was given the probe that it has yet to answer.
    reader_probed_at: Option<Instant>,
}

/// Keeps a fresh report from one peer. It also keeps a link to it warm, for an election.
pub async fn follow_peer(node: Arc<Node>, peer: ReplicaId) {
    loop {
        let asked = Instant::now();
        let report = rejoin::poll(&node, peer).await;
        node.note_report(peer, asked, report);
        let is_well = node.health.lock().failing().next().is_none()
            && report.is_some_and(|report| report.serving);
        node.pulse.heartbeats(if is_well { POLL_HEARTBEATS } else { 1 }).await;
    }
}

/// Keeps testing that large messages get to one peer and back. Polls stay small, so that a leader
/// whose large messages are lost still learns that its followers are well.
pub async fn probe_peer(node: Arc<Node>, peer: ReplicaId) {
    loop {
        if node.peers.call(peer, &Call::Probe).await.is_ok() {
            node.roster.note_probe(peer);
        }
        node.pulse.sleep(node.peers.timeouts().ticks(PROBE_TICKS)).await;
    }
}

/// Keeps testing the thread that reads the log. A follower may never need it while its cache holds
/// all that it applies, and would otherwise find it hung only after it had been elected.
pub async fn probe_reader(node: Arc<Node>) {
    loop {
        node.findings.lock().reader_probed_at = Some(Instant::now());
        let _ = node.disk.reader.run(async { Ok(()) }).await;
        node.findings.lock().reader_probed_at = None;
        node.pulse.heartbeats(POLL_HEARTBEATS).await;
    }
}

/// Withdraws the status if the monitor stops renewing it, as it does when the raft thread hangs.
/// This runs on another thread.
pub async fn watchdog(
    config: Arc<Config>,
    mut liveness: watch::Receiver<()>,
    status: watch::Sender<Status>,
) -> Infallible {
    loop {
        liveness.mark_unchanged();
        sleep(config.tuning.heartbeats(STALLED_TICKS / 2)).await;
        if matches!(liveness.has_changed(), Ok(false)) {
            status.send_modify(|status| {
                status.serving = false;
                status.leading = false;
            });
        }
    }
}

pub async fn run<O>(node: Arc<Node>, lanes: Arc<Lanes<O>>, liveness: watch::Sender<()>) {
    let mut monitor = Monitor::default();
    let mut votes = node.log.votes();
    loop {
        node.membership();
        let adoption = *node.adoption.lock();
        let standing = anchor::update(&node);
        let mut status = Status {
            is_anchored: standing.is_anchored(),
            waiting_for: node.barrier.lock().waiting_for().to_vec(),
            applied: node.progress.applied(),
            ..Status::default()
        };
        status.has_never_run = !status.waiting_for.is_empty()
            && node.log.last() == Some(Position::default())
            && !node.barrier.lock().lost_data();
        monitor.measure_cpu(&node);
        if let Some(raft) = node.raft.get() {
            monitor.look(&node, raft, &lanes, &mut status);
            trim(&node, raft).await;
        }
        status.awaited = adoption.awaited().or(standing.awaited(status.serving));
        if status.leader.is_none() && guard::has_refused(&node) {
            status.awaited = Some(Awaited::Operator);
        }
        node.publish(status);
        liveness.send_replace(());
        tokio::select! {
            biased;
            _ = votes.changed() => {}
            () = node.pulse.heartbeats(1) => {}
        }
    }
}

#[derive(Default)]
struct Monitor {
    self_check: SelfCheck,
    cpu_steal: CpuStealMonitor,
    starvation: Starvation,
    applying: SpeedMeter,
    receiving: SpeedMeter,
    own_latency: LatencyMeter,
    latency: LatencyCheck,
    detours: detour::Planner,
    succession: Succession,
    /// The handover that is under way, if any.
    handover: JoinSet<()>,
    apply_lag: Lag,
    promptness: Promptness,
    standing: Standing,
    start: Start,
    replay_stall: Stall<u64>,
    /// These four time what can stand still: the log, our own commands, their answers, and our calls
    /// to the leader.
    log_stall: Stall<u64>,
    lanes_stall: Stall<u64>,
    answers_stall: Stall<u64>,
    leader_unreached: Stall<()>,
    /// How long this replica, as the leader, has committed none of its waiting entries.
    commit_stall: Stall<u64>,
    /// How long some replica has been linked to a peer, and not to this one.
    missing_link: Stall<()>,
}

/// What this replica knows of its group at one moment.
struct View {
    now: Instant,
    is_leader: bool,
    reports: Vec<(ReplicaId, Report)>,
    leaders_report: Option<Report>,
    committed: u64,
    /// The commit index, if this replica leads and has entries that are not committed.
    committing_from: Option<u64>,
}

impl Monitor {
    fn measure_cpu(&mut self, node: &Node) {
        let (now, system) = (Instant::now(), &node.host.system);
        self.cpu_steal.measure(now, || system.stolen());
        let read_counter = || starvation::time_lost(system.stolen(), system.waited_for_a_core());
        self.starvation.measure(now, read_counter);
        node.findings.lock().lost_cpu_percent = self.starvation.worst_percent();
    }

    fn look<O>(&mut self, node: &Arc<Node>, raft: &Raft, lanes: &Lanes<O>, status: &mut Status) {
        let metrics = raft.metrics().borrow_watched().clone();
        if let Err(fatal) = metrics.running_state {
            return node.disk.alarm.raise(Error::Raft(fatal.to_string()));
        }
        let leader = node.log.leader();
        let reports = node.reports();
        let leaders_report = reports.iter().find(|(id, _)| Some(*id) == leader).map(|(_, it)| *it);
        let committed = metrics.cluster_committed.index().unwrap_or_default();
        let committed = committed.max(leaders_report.map_or(0, |report| report.applied));
        let is_leader = leader == Some(node.config.id);
        let has_uncommitted = next_index(node.log.last()) > committed + 1;
        let view = View {
            now: Instant::now(),
            is_leader,
            committed,
            committing_from: (is_leader && has_uncommitted).then_some(committed),
            reports,
            leaders_report,
        };

        note_quorum_store_time(node, &view);
        let (timeouts, others) = (node.peers.timeouts(), node.members.others());
        let detours = self.detours.look(view.now, timeouts, others, &node.report(), &view.reports);
        *node.peers.detours.lock() = detours;

        let is_own_majority = view.is_leader && node.config.is_alone();
        let (_, heard_at) = election::last_contact(raft);
        let contact =
            node.findings.lock().contact.max(heard_at).max(is_own_majority.then_some(view.now));
        node.findings.lock().contact = contact;
        let has_contact = node.silence() < node.peers.timeouts().lease();
        let was_heard = metrics.last_quorum_acked.is_some();
        node.findings.lock().is_stranded = view.is_leader && was_heard && !has_contact;

        let stragglers =
            policy::stragglers(node.members.others(), node.members.majority(), &view.reports);
        node.peers.throttle.lock().adjust(view.now, stragglers);

        let health = self.check_health(node, &view, status.applied, lanes.proposed_and_ended());
        let is_led = has_contact && !view.leaders_report.is_some_and(|report| report.stranded);
        status.leader = leader.filter(|_| is_led);
        status.leading = view.is_leader && is_led;
        let is_in_touch = is_led || expects_election(node);
        let is_away = !is_in_touch || health.is_failing(Duty::APPLY);
        let is_answered = view.is_leader || view.leaders_report.is_some();
        let goal = (is_led && is_answered).then_some(view.committed);
        let is_level = self.standing.look(is_away, goal, status.applied);
        let is_stalled = self.is_stalled(node, &view, lanes, status);
        let entries = (node.log.last().map_or(0, |last| last.index), status.applied);
        let (tuning, work) = (&node.config.tuning, [lanes.proposed_and_ended(), entries]);
        let promptness = self.promptness.look(view.now, tuning, leader, work, &view.reports);
        node.findings.lock().is_prompt = promptness.is_prompt;
        let is_fit = node.barrier.lock().is_open()
            && !is_stalled
            && !promptness.is_slow_alone
            && !are_clients_better_off_elsewhere(&view, &health);
        status.serving = is_fit && is_level && lanes.is_open();
        if status.serving {
            self.start = Start::Over;
        }
        // Its own commands wait for the whole replay, which is no stall while that moves on.
        let is_advancing =
            self.replay_stall.look(view.now, Some(status.applied)) < timeouts.ticks(STALLED_TICKS);
        let is_catching_up = is_advancing && !is_level && node.barrier.lock().is_open();
        let is_replaying = is_in_touch && (is_fit || is_catching_up);
        let voters = view.reports.iter().filter(|(id, _)| node.members.is_voter(*id));
        let peers = Vec::from_iter(voters.map(|(_, report)| report.serving));
        let counts = status.serving && node.members.is_voter(node.config.id);
        let serving = peers.iter().chain([&counts]).filter(|serves| **serves).count();
        status.spare_replicas = serving.saturating_sub(node.members.majority());
        status.starting = self.start.look(view.now, node.members.majority(), is_replaying, &peers);

        self.hand_over_if_outdone(node, raft, &view, &health);
        *node.health.lock() = health;
    }

    fn measure_speed(&mut self, node: &Node, view: &View, is_behind: bool) {
        let applying = self.applying.look(view.now, is_behind, node.progress.applied_bytes());
        // Under a new leader that needs it for its first commit, it may apply nothing of what it gets.
        let lacks_entries = next_index(node.log.last()) <= view.committed;
        let received = node.entry_bytes.load(Ordering::Relaxed);
        let receiving = self.receiving.look(view.now, lacks_entries, received);
        node.findings.lock().tolerable_lag_bytes =
            applying.or(receiving).zip(node.log.sync_time()).map(laggards::tolerable_bytes);
    }

    fn check_health(&mut self, node: &Node, view: &View, applied: u64, commands: Work) -> Health {
        let is_linked = |(id, report): &&(ReplicaId, Report)| {
            report.is_voter && report.reaches(node.config.id) && node.reaches(*id)
        };
        if node.log.leader().is_none() {
            self.apply_lag.forget_above(view.committed);
        }
        let has_vote = node.members.is_voter(node.config.id);
        let reader_probed_at = node.findings.lock().reader_probed_at;
        let seen = Observation {
            is_voter: has_vote && node.barrier.lock().is_open(),
            is_connected: usize::from(has_vote) + view.reports.iter().filter(is_linked).count()
                >= node.members.majority(),
            apply_lag: self.apply_lag.look(view.now, view.committed, applied),
            committing_from: view.committing_from,
            syncing_from: node.log.syncing_from(),
            slow_syncs: node.log.slow_for(),
            sync_time: node.log.sync_time().unwrap_or(Duration::MAX),
            read_stall: reader_probed_at.map_or(Duration::ZERO, |at| at.elapsed()),
        };
        self.measure_speed(node, view, !seen.apply_lag.is_zero());
        let misses_one = misses_a_replica(node.config.id, &node.report(), &view.reports);
        let missed_for = self.missing_link.look(view.now, misses_one.then_some(()));
        let owner = node.owner_reports.lock();
        let timeouts = node.peers.timeouts();
        let mut health = self.self_check.look(view.now, timeouts, seen, owner.conditions(view.now));
        node.findings.lock().latency =
            self.own_latency.look(view.now, timeouts, node.log.leader(), commands, seen.apply_lag);
        let is_late = view.is_leader && node.is_group_late();
        health.conditions.push((Duty::SEND, self.latency.look(view.now, is_late)));
        health.conditions.push((Duty::RUN, self.starvation.condition(view.now, view.is_leader)));
        health.conditions.push((Duty::CPU, self.cpu_steal.condition(view.now, view.is_leader)));
        // Replicas notice a start or a death at different times, up to a link's timeout apart.
        health.conditions.push((Duty::REACH, Condition::able_if(missed_for < timeouts.link() * 2)));
        health
    }

    /// Whether commands that are sent to this replica go nowhere.
    fn is_stalled<O>(
        &mut self,
        node: &Node,
        view: &View,
        lanes: &Lanes<O>,
        status: &Status,
    ) -> bool {
        let timeouts = node.peers.timeouts();
        let newest = node.log.last().max(view.leaders_report.and_then(|report| report.last));
        let has_unapplied = next_index(newest) > status.applied + 1;
        let log = self.log_stall.look(view.now, has_unapplied.then_some(status.applied));
        let own_commands = self.lanes_stall.look(view.now, lanes.progress());
        let answers = self.answers_stall.look(view.now, node.progress.outbox.progress());

        // Commands travel on connections that we make, and a firewall can cut just those.
        // An election does not restart this timer, since the cut may be on our side.
        let is_unreached = match status.leader {
            Some(leader) => {
                !(view.is_leader || node.reaches(leader) || node.peers.has_detour(leader))
            }
            None => self.leader_unreached.is_running(),
        };
        let unreached = self.leader_unreached.look(view.now, is_unreached.then_some(()));
        // An election stores a vote, and then its winner stores the entries.
        let limit = timeouts.ticks(STALLED_TICKS) + timeouts.storing() * 2;
        log.max(own_commands).max(answers) >= limit || unreached >= timeouts.link()
    }

    fn hand_over_if_outdone(
        &mut self,
        node: &Arc<Node>,
        raft: &Raft,
        view: &View,
        health: &Health,
    ) {
        self.handover.try_join_next();
        let commit_stall = self.commit_stall.look(view.now, view.committing_from);
        let may_hand_over = view.is_leader && self.handover.is_empty();
        let mut followers = if may_hand_over { view.reports.clone() } else { Vec::new() };
        let purged = node.log.with_index(|log| log.purged());
        succession::discount_stragglers(&mut followers, purged);
        if health.is_failing(Duty::SEND) {
            succession::discount_unless(&mut followers, Duty::SEND, |it| it.has_wider_link);
        }
        if health.is_failing(Duty::RUN) {
            let is_better = |it: &Report| self.starvation.is_outdone_by(it.lost_cpu_percent);
            succession::discount_unless(&mut followers, Duty::RUN, is_better);
        }
        if health.is_failing(Duty::COMMIT) || health.is_failing(Duty::SEND) {
            let (id, majority) = (node.config.id, node.members.majority());
            succession::keep_those_with_a_majority(&mut followers, id, majority);
        }
        let timeouts = node.peers.timeouts();
        let Some(Handover { successor, duty }) =
            self.succession
                .look(view.now, timeouts, health, &followers, |id| node.roster.asked_at(id))
        else {
            return;
        };
        tracing::warn!(duty = duty.name, %successor, "a follower does better: handing over");
        note_rare(&format!("handover-{}", duty.name));
        let node = node.clone();
        let raft = raft.clone();
        // Entries that are slow to arrive are not waited for, since the successor sends them sooner.
        let commit_stall = if duty == Duty::SEND { Duration::MAX } else { commit_stall };
        self.handover
            .spawn(async move { election::give_way(&node, &raft, successor, commit_stall).await });
    }
}

fn note_quorum_store_time(node: &Node, view: &View) {
    let peers = view.reports.iter();
    let peers =
        peers.map(|(id, report)| (report.store_time(), report.is_voter && node.reaches(*id)));
    let replicas = peers.chain([(node.store_time(), true)]);
    let store_time = timeouts::quorum_store_time(replicas, node.members.majority());
    *node.peers.quorum_store_time.lock() = store_time;
}

/// Clients are sent away if this replica lacks a quorum of working links, or has a slow disk, while a
/// peer does not. A leader with a slow disk hands over first, and if it cannot, it keeps serving,
/// because its owner's duties wait for that.
fn are_clients_better_off_elsewhere(view: &View, health: &Health) -> bool {
    let is_outdone = |duty| {
        let does_better = |report: &Report| report.serving && report.able.contains(duty);
        health.is_failing(duty) && view.reports.iter().any(|(_, report)| does_better(report))
    };
    is_outdone(Duty::CONNECT) || (is_outdone(Duty::SYNC) && !view.is_leader)
}

fn expects_election(node: &Node) -> bool {
    let timeouts = node.peers.timeouts();
    let reports = node.roster.reports_within(timeouts.lease() - timeouts.ticks(1));
    let voters = reports.iter().filter(|(id, ..)| node.members.is_voter(*id));
    let peers = voters.map(|(_, age, report)| {
        let silence = Duration::from_millis(report.silence_ms).saturating_add(*age);
        (report.ballot == node.log.ballot()).then_some(silence)
    });
    policy::expects_election(timeouts, node.members.majority(), node.silence(), peers)
}

/// Hands over if we lead, and gives our own commands in flight time to be answered.
pub async fn bow_out<O>(node: &Node, lanes: &Lanes<O>) {
    const LOOK_EVERY: Duration = Duration::from_millis(5);
    let Some(raft) = node.raft.get() else { return };
    let me = Some(node.config.id);
    let patience = node.peers.timeouts().link();
    if node.log.leader() == me
        && let Some(successor) = succession::best(&node.reports())
    {
        let _ = raft.trigger().transfer_leader(successor).await;
        let succeeded = async {
            while node.log.leader().is_none() || node.log.leader() == me {
                sleep(LOOK_EVERY).await;
            }
        };
        let _ = timeout(patience, succeeded).await;
    }
    let drained = async {
        while lanes.is_open() && lanes.progress().or(node.progress.outbox.progress()).is_some() {
            sleep(LOOK_EVERY).await;
        }
    };
    let _ = timeout(patience, drained).await;
}
