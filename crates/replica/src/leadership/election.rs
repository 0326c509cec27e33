//! Raft's election timer and leader lease, with timeouts that follow the round-trip time.
//!
//! openraft fixes its timeouts when it starts. So it is given the longest that we could ever need
//! (see `raft::settings`), and this module acts earlier: it ends a follower's lease, and starts the
//! pre-vote. Neither affects safety, since reads are confirmed by a quorum and never by a lease.
//!
//! openraft's leader also never steps down by itself. One that should go therefore **falls silent**:
//! it sends no Raft messages for a while, and the followers' timers replace it.

use std::{sync::Arc, time::Duration};

use meterline_host::note_rare;
use openraft::{
    Instant as _, TokioInstant, async_runtime::watch::WatchReceiver, raft::TransferLeaderRequest,
};
use tokio::time::{Instant, sleep};

use crate::{
    ReplicaId,
    net::message::Candidacy,
    node::Node,
    raft::Raft,
    timeouts::{LEASE_TICKS, Timeouts},
};

/// Once the lease has ended, a follower waits between this many ticks and another lease.
const ELECTION_TICKS: u32 = 4;
/// That wait grows with each election that gives no leader, up to this factor, so that an election
/// ends even if storing a vote takes longer than the first wait.
const LONGEST_BACKOFF: u32 = 4;
/// A leader falls silent for long enough that the others can hold two elections.
const SILENCE_TICKS: u32 = 22;
/// A leadership transfer that has not worked after this long is followed by silence.
const TRANSFER_TICKS: u32 = 4;

pub async fn run(node: Arc<Node>, raft: Raft) {
    if node.config.majority() == 1 {
        return;
    }
    let mut votes = node.log.votes();
    let mut failed_elections = 0;
    loop {
        votes.mark_unchanged();
        failed_elections = if node.log.leader().is_some() { 0 } else { failed_elections + 1 };
        let backoff = failed_elections.clamp(1, LONGEST_BACKOFF);
        tokio::select! {
            biased;
            changed = votes.changed() => if changed.is_err() { return },
            () = keep_time(&node, &raft, backoff) => {}
        }
    }
}

/// Runs the timers for as long as this replica's vote stays the same.
async fn keep_time(node: &Node, raft: &Raft, backoff: u32) {
    let mut waiting_since = Instant::now();
    let mut draw = node.host.system.random();
    loop {
        let timeouts = node.peers.timeouts();
        let (is_leader, heard_at) = last_contact(raft);
        let lease = if node.log.leader().is_some() { timeouts.lease() } else { Duration::ZERO };
        let lease_end = heard_at.map_or(waiting_since, |at| at + lease).max(waiting_since);
        // A replica that would only have to hand over again lets the others stand first.
        let backoff = if node.health.lock().is_electable { backoff } else { LONGEST_BACKOFF };
        let due = match is_leader {
            // Silence costs an election, so a leader allows itself a second lease.
            true => lease_end.max(waiting_since + lease) + lease,
            false => lease_end + election_wait(timeouts, draw) * backoff,
        };
        let now = Instant::now();
        if now < due {
            sleep(timeouts.ticks(ELECTION_TICKS).min(due - now)).await;
        } else if is_leader {
            // Followers that still hear a leader without a quorum would refuse to elect another.
            fall_silent(node).await;
            waiting_since = Instant::now();
        } else if raft.runtime_config().is_elect_enabled() {
            end_lease(node, raft).await;
            let _ = raft.trigger().elect(true).await;
            waiting_since = now;
            draw = node.host.system.random();
        } else {
            // The restart barrier forbids standing.
            sleep(timeouts.ticks(1)).await;
        }
    }
}

fn election_wait(timeouts: Timeouts, draw: u64) -> Duration {
    let spread = timeouts.ticks(LEASE_TICKS - ELECTION_TICKS);
    timeouts.ticks(ELECTION_TICKS) + spread * (draw % 1000) as u32 / 1000
}

/// Whether this replica leads, and when it last heard from its leader or, as one, from a quorum.
pub fn last_contact(raft: &Raft) -> (bool, Option<Instant>) {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let heard = metrics.last_leader_contact.max(metrics.last_quorum_acked);
    let on_our_clock = |heard: TokioInstant| Instant::now().checked_sub(heard.elapsed());
    (metrics.state.is_leader(), heard.and_then(|heard| on_our_clock(*heard)))
}

/// Whether Raft should consider this request for a vote. A follower that hears its leader refuses
/// any candidate but that leader and the successor that it named, so that one replica with a bad
/// link cannot disrupt the rest.
pub async fn admits(node: &Node, raft: &Raft, candidacy: &Candidacy) -> bool {
    let Some(leader) = node.log.leader().filter(|leader| *leader != node.config.id) else {
        return true;
    };
    if candidacy.sponsor == Some(node.log.ballot()) {
        return true;
    }
    let (_, heard_at) = last_contact(raft);
    let hears_leader = heard_at.is_some_and(|at| at.elapsed() < node.peers.timeouts().lease());
    if hears_leader && candidacy.ballot.candidate != leader {
        return false;
    }
    end_lease(node, raft).await;
    true
}

/// Ends openraft's own, longer lease on a follower. A follower does that on hearing of any transfer
/// by its leader, so it is told of one from the leader to itself.
async fn end_lease(node: &Node, raft: &Raft) {
    if let Some(leader) = node.log.leader().filter(|leader| *leader != node.config.id) {
        let transfer = TransferLeaderRequest::new(node.log.ballot().vote(true), leader, None);
        let _ = raft.handle_transfer_leader(transfer).await;
    }
}

/// Transfers leadership, which takes a round trip or two. That fails if our last entries cannot reach
/// the successor, so silence follows. Returns once this replica's vote has changed, or it gives up.
pub async fn give_way(node: &Node, raft: &Raft, successor: ReplicaId) {
    let mut votes = node.log.votes();
    let timeouts = node.peers.timeouts();
    let attempt = async {
        let _ = raft.trigger().transfer_leader(successor).await;
        sleep(timeouts.ticks(TRANSFER_TICKS)).await;
        note_rare("transfer-failed");
        fall_silent(node).await;
        // Nobody took over, so the others may first need our log. They get time to fetch it.
        sleep(timeouts.ticks(SILENCE_TICKS)).await;
    };
    tokio::select! {
        biased;
        _ = votes.changed() => {}
        () = attempt => {}
    }
}

/// Sends no Raft messages until this returns or is dropped.
async fn fall_silent(node: &Node) {
    let _silence = node.peers.silence();
    sleep(node.peers.timeouts().ticks(SILENCE_TICKS)).await;
}
