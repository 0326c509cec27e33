//! Looks at this replica and its peers once a heartbeat, publishes the [`Status`], and acts on the
//! `policy`.

use std::{collections::BTreeMap, sync::Arc, sync::atomic::Ordering, time::Duration};

use openraft::{Instant as _, LogIdOptionExt, async_runtime::watch::WatchReceiver};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Error, ReplicaId, Status,
    lanes::Lanes,
    net::Report,
    node::Node,
    policy::{self, Lag, SLOW_DISK, Standing},
    raft::{Raft, next_index},
};

/// A replica stops serving after this many heartbeats without a leader...
const PATIENCE: u32 = 7;
/// ...or behind it. One that is only busy slows its own intake before that, and to send its clients
/// away would load the others just when they are busy too.
const LAG: u32 = 20;

/// Keeps a fresh report from one peer. It also keeps a link to it warm, for an election.
pub async fn follow_peer(node: Arc<Node>, peer: ReplicaId) {
    loop {
        let asked = Instant::now();
        let report = node.peers.poll(peer).await;
        node.note_report(peer, asked, report);
        let is_well = node.log.slow_for().is_zero() && report.is_some_and(|report| report.serving);
        sleep(node.config.tuning.heartbeats(if is_well { 3 } else { 1 })).await;
    }
}

pub async fn run<O>(node: Arc<Node>, lanes: Arc<Lanes<O>>) {
    let mut monitor = Monitor {
        node: &node,
        lag: Lag::default(),
        standing: Standing::default(),
        handed_over: None,
        unheard_since: None,
    };
    let mut votes = node.log.votes();
    loop {
        let mut status = Status {
            waiting_for: node.barrier.lock().waiting_for().to_vec(),
            applied: node.progress.applied(),
            ..Status::default()
        };
        if let Some(raft) = node.raft.get() {
            monitor.look(raft, lanes.is_open(), &mut status).await;
            trim(&node, raft).await;
        }
        let stolen = || node.host.system.stolen();
        node.starving.lock().measure(Instant::now(), &node.config.tuning, stolen);
        node.publish(status);
        let _ = timeout(node.config.tuning.heartbeats(1), votes.changed()).await;
    }
}

struct Monitor<'a> {
    node: &'a Node,
    lag: Lag,
    standing: Standing,
    handed_over: Option<Instant>,
    /// Since when the leader, though we hear it, has not answered our calls.
    unheard_since: Option<Instant>,
}

impl Monitor<'_> {
    async fn look(&mut self, raft: &Raft, has_caught_up: bool, status: &mut Status) {
        let (node, now) = (self.node, Instant::now());
        let metrics = raft.metrics().borrow_watched().clone();
        if let Err(fatal) = metrics.running_state {
            return node.disk.alarm.raise(Error::Raft(fatal.to_string()));
        }
        let leader = node.log.leader();
        let is_leader = leader == Some(node.config.id);
        let heard = metrics.last_leader_contact.max(metrics.last_quorum_acked);
        let heard = heard.and_then(|heard| now.checked_sub(heard.elapsed()));
        let is_own_majority = is_leader && node.config.majority() == 1;
        let contact = (*node.contact.lock()).max(heard).max(is_own_majority.then_some(now));
        *node.contact.lock() = contact;

        let patience = node.config.tuning.heartbeats(PATIENCE);
        let reports = node.reports();
        let has_contact = node.silence() < patience;
        let leaders_word = reports.iter().find(|(id, _)| Some(*id) == leader).map(|(_, it)| it);
        let in_vain = leaders_word.is_some_and(|report| report.stranded);
        let was_heard = metrics.last_quorum_acked.is_some();
        node.is_stranded.store(is_leader && was_heard && !has_contact, Ordering::Relaxed);

        node.peers.throttle.lock().adjust(now, policy::stragglers(&node.config, &reports));

        let committed = metrics.cluster_committed.index().unwrap_or_default();
        let committed = committed.max(leaders_word.map_or(0, |report| report.applied));
        let is_lagging =
            self.lag.look(now, committed, status.applied) >= node.config.tuning.heartbeats(LAG);
        let is_outdone = node.log.slow_for() >= SLOW_DISK
            && node.reports_within(patience / 2).iter().any(|(.., report)| policy::is_fit(report));

        let is_led = has_contact && !in_vain;
        status.leader = leader.filter(|_| is_led);
        status.leading = is_leader && is_led;
        let is_between_leaders = !has_contact && expects_election(node);
        let is_away = !(is_led || is_between_leaders) || is_lagging;
        let is_answered = is_leader || leaders_word.is_some();
        let committed = (is_led && is_answered).then_some(committed);
        let is_level = self.standing.look(is_away, committed, status.applied);
        status.serving = is_level && has_caught_up && !is_outdone && node.barrier.lock().is_open();

        // Commands travel on connections that we make, and a firewall can cut just those.
        self.unheard_since = self.unheard_since.or(Some(now)).filter(|_| is_led && !is_answered);
        status.serving &=
            self.unheard_since.is_none_or(|at| now - at < node.config.tuning.patience());

        self.make_way(raft, status.leading, is_outdone).await;
    }

    /// Lets another lead, if the node has asked for it, our disk is slow, or we are starved.
    async fn make_way(&mut self, raft: &Raft, is_leading: bool, is_outdone: bool) {
        let (node, now) = (self.node, Instant::now());
        let level = is_leading.then(|| level_followers(node, raft));
        let better_fed = node.starving.lock().look(now, &node.config.tuning, level);
        let may_hand_over =
            self.handed_over.is_none_or(|at| now - at > node.config.tuning.patience());
        if node.wishes.steps_aside.swap(false, Ordering::Relaxed) && is_leading {
            let serving = node.reports().into_iter().filter(|(_, it)| it.serving).map(|(id, _)| id);
            if let Some(next) = serving.min_by_key(|id| id.0.wrapping_sub(node.config.id.0)) {
                self.handed_over = Some(now);
                let _ = raft.trigger().transfer_leader(next).await;
            }
        } else if is_leading && is_outdone && may_hand_over {
            tracing::warn!("this replica's disk is slow: handing over to another");
            self.handed_over = Some(now);
            hand_over(node, raft).await;
        } else if let Some(next) = better_fed.filter(|_| may_hand_over) {
            tracing::warn!(%next, "this machine's host is starving it: handing over to another");
            self.handed_over = Some(now);
            let _ = raft.trigger().transfer_leader(next).await;
        }
    }
}

fn expects_election(node: &Node) -> bool {
    let tuning = &node.config.tuning;
    let reports = node.reports_within(tuning.heartbeats(PATIENCE - 1));
    let peers = reports.iter().map(|(_, age, report)| {
        let silence = Duration::from_millis(report.silence_ms).saturating_add(*age);
        (report.ballot == node.log.ballot()).then_some(silence)
    });
    policy::expects_election(tuning.heartbeats(1), node.config.majority(), node.silence(), peers)
}

/// Asks the best follower to take over. Returns whether there was one.
pub async fn hand_over(node: &Node, raft: &Raft) -> bool {
    let synced = synced_by_followers(node, raft);
    let followers = node.reports().into_iter();
    let followers = followers.filter_map(|(id, report)| Some((id, report, *synced.get(&id)?)));
    let Some(successor) = policy::successor(followers) else { return false };
    raft.trigger().transfer_leader(successor).await.is_ok()
}

/// Those that have synced all that is committed, and so could take over at once.
fn level_followers(node: &Node, raft: &Raft) -> Vec<(ReplicaId, Report)> {
    let committed = raft.metrics().borrow_watched().cluster_committed.next_index();
    let synced = synced_by_followers(node, raft);
    let is_level = |id| synced.get(&id).is_some_and(|next| *next >= committed);
    node.reports().into_iter().filter(|(id, _)| is_level(*id)).collect()
}

/// The next index that each follower needs. Empty unless we lead.
fn synced_by_followers(node: &Node, raft: &Raft) -> BTreeMap<ReplicaId, u64> {
    let replication = raft.metrics().borrow_watched().replication.clone();
    let followers = replication.into_iter().flatten().filter(|(id, _)| *id != node.config.id);
    followers.map(|(id, synced)| (id, synced.next_index())).collect()
}

/// Starts a checkpoint if one is due, and purges what the last one has made needless.
async fn trim(node: &Node, raft: &Raft) {
    let checkpoint = node.checkpoints.current();
    let interval = checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.bytes);
    let interval = interval.max(node.config.tuning.checkpoint_floor_bytes);
    let covered = next_index(checkpoint.and_then(|checkpoint| checkpoint.header.last));

    // Until more than the founding entry is applied, Raft may not know the members to save.
    let applied = node.progress.applied();
    let grown = node.log.with_index(|log| log.weight(covered..applied + 1));
    let peer_is_at_it = node.reports().iter().any(|(_, report)| report.checkpointing);
    if applied > 0 && policy::is_checkpoint_due(node.config.id, grown, interval, peer_is_at_it) {
        // Ignored while one is under way.
        let _ = raft.trigger().snapshot().await;
    }

    let synced = synced_by_followers(node, raft).into_iter();
    let needs = synced.map(|(id, need)| need.max(node.peers.checkpoint_sent(id).unwrap_or(0)));
    let (keep_from, kept_from) = node.log.with_index(|log| {
        (policy::keep_from(log, covered, interval, needs), next_index(log.purged()))
    });
    // Raft hears of a checkpoint a moment after we do, and would purge less than we asked.
    let is_known = raft.metrics().borrow_watched().snapshot.next_index() >= covered;
    if keep_from > kept_from && is_known {
        let _ = raft.trigger().purge_log(keep_from - 1).await;
        node.log.want_from(keep_from);
    }
}

/// Hands over if we lead, and gives our own commands in flight time to be applied.
pub async fn bow_out<O>(node: &Node, lanes: &Lanes<O>) {
    const LOOK_EVERY: Duration = Duration::from_millis(5);
    let Some(raft) = node.raft.get() else { return };
    let (me, patience) = (Some(node.config.id), node.config.tuning.patience());
    if node.log.leader() == me && hand_over(node, raft).await {
        let succeeded = async {
            while node.log.leader().is_none() || node.log.leader() == me {
                sleep(LOOK_EVERY).await;
            }
        };
        let _ = timeout(patience, succeeded).await;
    }
    let drained = async {
        while lanes.is_open() && lanes.progress().is_some() {
            sleep(LOOK_EVERY).await;
        }
    };
    let _ = timeout(patience, drained).await;
}
