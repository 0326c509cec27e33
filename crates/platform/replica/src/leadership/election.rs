//! Raft's election timer and leader lease, with timeouts that follow the round-trip time.
//!
//! openraft fixes its timeouts when it starts, and its timer knows nothing of health. So that timer
//! is off on a follower, and this module ends the follower's lease and starts the pre-vote, when the
//! follower's turn has come (see `candidates`). None of this affects safety, since reads are
//! confirmed by a quorum and never by a lease.
//!
//! openraft's leader also never steps down by itself. One that should go therefore **falls silent**:
//! it sends no Raft messages for a while, and the followers' timers replace it.

use std::{sync::Arc, time::Duration};

use meterline_host::note_rare;
use openraft::{
    Instant as _, TokioInstant, async_runtime::watch::WatchReceiver, raft::TransferLeaderRequest,
};
use tokio::time::{Instant, sleep};

use super::candidates;
use crate::{
    ReplicaId,
    fork::guard,
    net::{Call, message::Candidacy},
    node::Node,
    raft::{Ballot, Raft},
};

/// Once the lease has ended, the best candidate waits this long. By then the leader's other
/// followers, whose last heartbeat may have come later, would vote for it.
const ELECTION_TICKS: u32 = 4;
/// Each further candidate waits this much longer than the one before it, which is enough for that
/// one's pre-vote to return and for its request for a vote to arrive.
const TURN_TICKS: u32 = 5;
/// Those waits grow with each election that gives no leader, up to this factor, so that an election
/// ends even if it takes longer than the replicas have measured.
const LONGEST_BACKOFF: u32 = 4;
/// A leader falls silent for long enough that three candidates can have their turns.
const SILENCE_TICKS: u32 = 30;
/// A leadership transfer that has not worked after this long is followed by silence.
const TRANSFER_TICKS: u32 = 4;

pub async fn run(node: Arc<Node>, raft: Raft) {
    if node.config.is_alone() {
        return;
    }
    let mut votes = node.log.votes();
    let mut elections = 0;
    loop {
        votes.mark_unchanged();
        // On a leader, openraft's timer does only one thing: it stands again after a transfer that
        // nobody has taken up. That is the only way out of such a transfer.
        raft.runtime_config().elect(node.log.leader() == Some(node.config.id));
        tokio::select! {
            biased;
            changed = votes.changed() => if changed.is_err() { return },
            () = keep_time(&node, &raft, elections) => {}
        }
        canvass_early(&node);
        elections = if node.log.leader().is_some() { 0 } else { elections + 1 };
    }
}

/// Raft asks for votes only once the candidate's own is on its disk. Asking at once lets the voters
/// sync meanwhile, and so saves the time of one sync. Only Raft's own requests are counted.
fn canvass_early(node: &Node) {
    let ballot = node.log.ballot();
    if ballot.candidate == node.config.id
        && node.log.is_storing_vote()
        && node.barrier.lock().is_open()
    {
        let candidacy = Candidacy { ballot, last: node.log.last(), sponsor: None };
        tell_peers(node, &Call::Vote(candidacy, node.recent_history()));
    }
}

/// Calls every peer, and ignores the replies.
fn tell_peers(node: &Node, call: &Call) {
    for peer in node.members.others() {
        let (peers, call) = (node.peers.clone(), call.clone());
        tokio::spawn(async move { peers.call(peer, &call).await });
    }
}

/// Runs the timers for as long as this replica's vote stays the same. `elections` counts its votes
/// since it last knew a leader.
async fn keep_time(node: &Node, raft: &Raft, elections: u32) {
    let voted_at = Instant::now();
    let mut waiting_since = voted_at;
    loop {
        let timeouts = node.peers.timeouts();
        // Raft hears nobody while it stores a vote, so that time says nothing of the others.
        if node.log.is_storing_vote() {
            waiting_since = Instant::now();
        }
        let (is_leader, heard_at) = last_contact(raft);
        let lease = timeouts.lease();
        let lease_end = if node.log.leader().is_some() {
            followed_lease_end(node, heard_at.unwrap_or(voted_at))
        } else if elections > 0 {
            // The candidate that has this vote gets time for a majority to store it, and then a lease
            // in which to say that it has won.
            voted_at + timeouts.storing() + lease
        } else {
            voted_at
        };
        let due = if is_leader {
            // Silence costs an election, so a leader allows itself a second lease.
            lease_end.max(waiting_since + lease) + lease
        } else {
            let wait = timeouts.ticks(ELECTION_TICKS + TURN_TICKS * candidates_ahead(node));
            lease_end.max(waiting_since) + wait * elections.clamp(1, LONGEST_BACKOFF)
        };
        let now = Instant::now();
        if now + timeouts.ticks(3) < due {
            node.pulse.sleep(timeouts.ticks(2)).await;
        } else if now < due {
            sleep(timeouts.ticks(2).min(due - now)).await;
        } else if is_leader {
            // Followers that still hear a leader without a quorum would refuse to elect another.
            tokio::select! {
                biased;
                () = fall_silent(node) => {}
                () = until_quorum_is_heard(node, raft) => {}
            }
            waiting_since = Instant::now();
        } else if may_stand(node) {
            end_lease(node, raft).await;
            let _ = raft.trigger().elect(true).await;
            waiting_since = now;
        } else {
            sleep(timeouts.ticks(1)).await;
        }
    }
}

/// openraft would let a demoted replica stand. But that one may be removed next, and the restart
/// barrier would then not learn of the votes that it holds.
pub fn may_stand(node: &Node) -> bool {
    node.membership().is_voter(node.config.id)
        && node.barrier.lock().is_open()
        && guard::holds_anchor(node)
}

/// Heartbeats that left just before a silence may yet be answered. Nobody will then stand.
async fn until_quorum_is_heard(node: &Node, raft: &Raft) {
    while last_contact(raft).1.is_none_or(|at| at.elapsed() >= node.peers.timeouts().lease()) {
        sleep(node.peers.timeouts().ticks(1)).await;
    }
}

/// How many replicas should stand before this one. The leader that is being replaced is not one.
fn candidates_ahead(node: &Node) -> u32 {
    let mut replicas = node.reports();
    replicas.retain(|(id, _)| Some(*id) != node.log.leader());
    replicas.push((node.config.id, node.report()));
    let ranked = candidates::rank(&replicas, node.members.majority());
    ranked.iter().take_while(|id| **id != node.config.id).count() as u32
}

/// When the lease of the present leader ends, if it was last heard at `heard_at`.
///
/// A leader that hands over gives up its lease, even though its heartbeats go on for a few ticks. So
/// a transfer that fails is followed by an election at once, and not by another timeout.
fn followed_lease_end(node: &Node, heard_at: Instant) -> Instant {
    let timeouts = node.peers.timeouts();
    match *node.resignation.lock() {
        // With the extra tick, the first candidate stands after the last of those heartbeats.
        Some((leader, at)) if leader == node.log.ballot() => at + timeouts.ticks(1),
        _ => heard_at + timeouts.lease(),
    }
}

/// Notes that `leader` has asked some follower to take over.
pub fn note_resignation(node: &Node, leader: Ballot) {
    let mut resignation = node.resignation.lock();
    if resignation.is_none_or(|(earlier, _)| earlier < leader) {
        *resignation = Some((leader, Instant::now()));
    }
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
    let hears_leader = heard_at.is_some_and(|at| Instant::now() < followed_lease_end(node, at));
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
///
/// A leader that has committed nothing for a lease, as `commit_stall` tells, would wait for those
/// entries in vain. It resigns instead.
pub async fn give_way(node: &Node, raft: &Raft, successor: ReplicaId, commit_stall: Duration) {
    let mut votes = node.log.votes();
    let timeouts = node.peers.timeouts();
    let attempt = async {
        if commit_stall >= timeouts.lease() {
            resign(node, successor);
        } else {
            let _ = raft.trigger().transfer_leader(successor).await;
            sleep(timeouts.ticks(TRANSFER_TICKS)).await;
            note_rare("transfer-failed");
        }
        note_rare("handover-by-silence");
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

/// Asks a follower to stand at once, with the log that it has. Only the other followers will vote
/// for that log, so the choice goes to the best one that they would elect.
fn resign(node: &Node, successor: ReplicaId) {
    note_rare("resigned");
    let ranked = candidates::rank(&node.reports(), node.members.majority());
    let to = ranked.first().copied().unwrap_or(successor);
    tell_peers(node, &Call::Transfer { from: node.log.ballot(), to, last: None });
}

/// Sends no Raft messages until this returns or is dropped.
async fn fall_silent(node: &Node) {
    let _silence = node.peers.silence();
    sleep(node.peers.timeouts().ticks(SILENCE_TICKS)).await;
}
