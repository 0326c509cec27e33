//! Takes a replica through the restart barrier (R7), and starts Raft on the way.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meterline_host::note_rare;
use meterline_protocol::Awaited;
use openraft::raft::VoteRequest;
use tokio::time::{Instant, sleep};

use crate::{
    Error, ReplicaId,
    anchor::{self, readings::Readings, start::Attempt},
    apply::Applier,
    barrier::{DiskState, Floor, RestartBarrier, Round, Step},
    fork::{self, Claim},
    incarnation::Fence,
    log::generation,
    membership::discovery::{self, Survey},
    net::{Call, Network, Reply, Report},
    node::Node,
    quarantine,
    raft::{self, Position, Raft},
    recover,
};

const NEW_FLOOR_EVERY: Duration = Duration::from_secs(1);
/// A peer that has been silent for less may only be stopping along with this replica.
const DOWN: Duration = Duration::from_secs(2);
const FIRST_COMPLAINT: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// Waits for a floor, then starts Raft, which will follow a leader but not stand for election.
pub async fn start_raft(node: &Node, applier: Applier) -> Result<Raft, Error> {
    if node.config.unsafe_skip_restart_barrier {
        tracing::warn!(
            "--unsafe-skip-restart-barrier is set: if this disk is old or damaged, data that was \
             confirmed as saved can be lost. Leave the flag out at the next start"
        );
    }
    let floor = find_floor(node).await?;
    // A checkpoint can reach the disk ahead of the vote for the leader that sent it.
    let ballot = floor.ballot.max(node.log.last().unwrap_or_default().leader);
    if ballot > node.log.ballot() {
        node.log.store_vote(ballot.vote(false)).await?;
    }
    node.barrier.lock().adopt(floor);

    let network = Network::of(node);
    let settings = Arc::new(raft::settings(&node.config.tuning));
    let raft = Raft::new(node.config.id, settings, network, node.log.clone(), applier).await;
    raft.map_err(|error| Error::Raft(error.to_string()))
}

/// Waits until the synced log has reached the floor, then lets Raft stand for election.
pub async fn catch_up(node: &Node, raft: &Raft) -> Result<(), Error> {
    let lost_data = node.barrier.lock().lost_data();
    let mut synced = node.log.synced();
    let reached = async {
        loop {
            let last = *synced.borrow_and_update();
            if node.barrier.lock().is_reached_by(last) {
                return last;
            }
            // With a timeout, since a new floor may be lower.
            let _ = tokio::time::timeout(node.config.tuning.heartbeats(1), synced.changed()).await;
        }
    };
    let last = tokio::select! {
        biased;
        last = reached => last,
        Err(error) = renew_floor(node, raft) => return Err(error.into()),
    };
    // In each case the log may have gone on from an earlier place than some machine's watermark.
    let found = node.log.witness().synced_extent().map_or(0, |it| it.generation);
    let watermark = &node.copier.watermark;
    let has_moved =
        !node.adoption.lock().is_known_to_machine || watermark.may_have_another_copy(found);
    if lost_data || has_moved || watermark.is_inherited || node.config.unsafe_skip_restart_barrier {
        raise_generation(node).await?;
    }
    // The note goes first, so that a replica which has served is never again counted as damaged.
    if lost_data {
        let disk = node.host.disk.clone();
        let remove_note = async move { recover::remove_note(&*disk, recover::LOST).await };
        node.disk.chores.run(remove_note).await?;
        tracing::info!("this replica has been repaired");
    }
    if node.host.disk.open_to_read(recover::CONTRADICTED).is_ok() {
        let disk = node.host.disk.clone();
        let remove_note = async move { recover::remove_note(&*disk, recover::CONTRADICTED).await };
        node.disk.chores.run(remove_note).await?;
    }
    node.log.barrier_passed()?;
    let is_open = node.barrier.lock().synced(last);
    node.adoption.lock().lacks_majority = false;
    // In a larger group `leadership::election` decides when to stand.
    raft.runtime_config().elect(is_open && node.config.is_alone());
    Ok(())
}

/// From now on, no watermark that is not kept up to date vouches for this folder.
pub async fn raise_generation(node: &Node) -> io::Result<()> {
    let (host, watermark) = (node.host.clone(), node.watermark);
    let generation =
        node.disk.chores.run(async move { generation::next(&host, watermark) }).await?;
    node.copier.announce(generation).await?;
    let host = node.host.clone();
    node.disk.chores.run(async move { generation::raise(&host, generation).await }).await?;
    node.log.witness().set_generation(generation)?;
    node.copier.copy_now().await
}

/// The floor may name an entry that was never committed and that no leader will send.
async fn renew_floor(node: &Node, raft: &Raft) -> io::Result<Infallible> {
    loop {
        sleep(NEW_FLOOR_EVERY).await;
        let floor = find_floor(node).await?;
        if floor.ballot > node.log.ballot() {
            // Raft owns the vote now. It takes a higher one from a candidate with a longer log,
            // unless it hears from a leader; then we keep the old floor for another second.
            let longest = Position { leader: floor.ballot, index: u64::MAX - 1 };
            let _ =
                raft.vote(VoteRequest::new(floor.ballot.vote(false), Some(longest.into()))).await;
        }
        if floor.ballot <= node.log.ballot() && node.log.flush().await.is_ok() {
            node.barrier.lock().adopt(floor);
        }
    }
}

/// Polls a peer, and introduces this incarnation if the peer does not know it.
pub async fn poll(node: &Node, peer: ReplicaId) -> Option<Report> {
    introduce(node, peer, node.peers.poll(peer).await?).await
}

/// The same, with the peer's membership.
async fn survey(node: &Node, peer: ReplicaId) -> Option<Survey> {
    let mut survey = discovery::survey(node, peer).await?;
    let later = introduce(node, peer, survey.report).await?;
    // The rest of the report stays, since it must describe the same log as the membership does.
    survey.report.incarnations = later.incarnations;
    survey.report = fork::as_counted(node, peer, survey.report);
    (later.boot == survey.report.boot).then_some(survey)
}

async fn introduce(node: &Node, peer: ReplicaId, report: Report) -> Option<Report> {
    let incarnations = node.log.witness().incarnations();
    let introduction = match is_resuming(node) {
        true => incarnations.renewal_for(node.config.id, peer, &report),
        false => incarnations.introduction(node.config.id, &report.incarnations),
    };
    let Some(introduction) = introduction else { return Some(report) };
    match node.peers.call(peer, &Call::Introduce(introduction)).await {
        Ok(Reply::Report(report)) => Some(report),
        _ => None,
    }
}

/// Whether the disk matches its witness, but the peers have yet to show that no other machine has
/// run this replica since.
fn is_resuming(node: &Node) -> bool {
    let disk_is_current = node.log.witness().disk_is_current();
    disk_is_current && !node.barrier.lock().is_open()
}

/// Whether these answers let this replica resume its incarnation.
fn may_resume(node: &Node, round: &Round) -> bool {
    let incarnations = node.log.witness().incarnations();
    // A successor may have been introduced to a majority of either membership.
    let vouches = |group| incarnations.may_resume(node.config.id, group, &round.answers);
    let own = node.members.current();
    let is_old = node.standing.lock().is_old();
    round.knows_the_group()
        && is_resuming(node)
        && !is_old
        && [round.group, &own].into_iter().all(vouches)
}

fn resume(node: &Node) -> Floor {
    tracing::info!("this disk is the one that this replica last wrote: it skips the barrier");
    let _ = node.disk.alarm.check(node.log.witness().end_renewal());
    *node.barrier.lock() = RestartBarrier::new(&node.config, DiskState::Current);
    Floor::default()
}

/// The other voters that are up, if the group has been going on with a bare majority. The model
/// covers only groups of three, and a larger one outlasts a reboot beside another fault anyway.
pub fn last_peers(node: &Node) -> Option<Vec<(ReplicaId, Report)>> {
    let voters = node.members.others().filter(|id| node.members.is_voter(*id));
    let is_up = |id: &ReplicaId| node.roster.was_probed_within(*id, DOWN);
    let up = Vec::from_iter(voters.filter(|id| node.reaches(*id) || is_up(id)));
    let is_voter = node.members.is_voter(node.config.id) && node.barrier.lock().is_open();
    (is_voter && up.len() == 1 && node.members.majority() == 2).then_some(())?;
    let reports = node.reports();
    up.iter().map(|id| reports.iter().find(|(peer, _)| peer == id).copied()).collect()
}

/// Whether no earlier incarnation can be resumed. A replica that was not let resume its own begins
/// a new one here, but not before enough peers answer, since those who vouch for it may yet return.
fn fence_predecessors(node: &Node, round: &Round) -> bool {
    let declared_lost = node.barrier.lock().declared_lost().to_vec();
    let fence = Fence { me: node.config.id, group: round.group, declared_lost: &declared_lost };
    let is_overridden = node.config.unsafe_skip_restart_barrier;
    if !is_resuming(node) {
        let incarnations = node.log.witness().incarnations();
        let has_fenced = incarnations.has_fenced_predecessors(&fence, &round.answers);
        // Raft runs only once that has been true, and a fence is never undone.
        return has_fenced || is_overridden || node.raft.get().is_some();
    }
    if is_overridden || fence.is_quorum(&round.answers) {
        tracing::info!("the peers do not vouch for this replica's last run: it takes the barrier");
        note_rare("incarnation-not-resumed");
        let begun = node.log.witness().begin_incarnation(node.host.system.random());
        let _ = node.disk.alarm.check(begun);
    }
    false
}

async fn find_floor(node: &Node) -> io::Result<Floor> {
    let readings = Readings::new(node);
    tokio::select! {
        biased;
        never = readings.keep_up(node) => match never {},
        floor = poll_for_floor(node, &readings) => floor,
    }
}

async fn poll_for_floor(node: &Node, readings: &Readings) -> io::Result<Floor> {
    let mut complain_at = Instant::now() + FIRST_COMPLAINT;
    loop {
        let (step, forked) = try_for_floor(node, Attempt::begin(node, readings)).await?;
        match step {
            Step::Found(floor) => return Ok(floor),
            Step::Confirm => continue,
            Step::AskLeader(_) | Step::Wait | Step::MajorityLost => {}
        }
        if Instant::now() >= complain_at {
            if !anchor::start::complain(node) || !forked.is_empty() {
                complain(node, &forked);
            }
            complain_at = Instant::now() + COMPLAIN_EVERY;
        }
        sleep(node.config.tuning.heartbeats(1)).await;
    }
}

/// One round of polls, and what follows from it. Also returns the peers that have another history.
async fn try_for_floor(node: &Node, attempt: Attempt<'_>) -> io::Result<(Step, Vec<ReplicaId>)> {
    let ask = async |peer| Some((peer, survey(node, peer).await?));
    let mut polls: FuturesUnordered<_> = node.members.contacts().into_iter().map(ask).collect();
    let (own, mut answers) = (Survey::of(node), Vec::new());
    // Neither an ordinary restart nor a former member's silence is a reason to wait, so we look
    // after each answer.
    loop {
        let round = Round::of_surveys(&node.config, &own, &answers);
        let may_resume = may_resume(node, &round);
        if !may_resume && round.knows_the_group() && round.silent().next().is_none() {
            break;
        }
        // One more peer may make a running majority, which needs no validator.
        let answer = tokio::select! {
            biased;
            true = attempt.permits(&round), if may_resume => {
                return Ok((Step::Found(resume(node)), Vec::new()));
            }
            Some(answer) = polls.next() => Some(answer),
            else => None,
        };
        match answer {
            Some(answer) => answers.extend(answer),
            None if may_resume => return Ok((Step::Wait, Vec::new())),
            None => break,
        }
    }
    let round = Round::of_surveys(&node.config, &own, &answers);
    let step = node.barrier.lock().polled(&round);
    let step = if fence_predecessors(node, &round) { step } else { Step::Wait };
    let has_a_way = step.has_a_way();
    let (step, forked) = fork::check(node, &round, step).await;
    if step == Step::MajorityLost {
        attempt.reconsider(&round).await;
    }
    {
        let mut adoption = node.adoption.lock();
        adoption.has_forked = !forked.is_empty();
        adoption.keeps_apart = adoption.has_forked && (has_a_way || adoption.keeps_apart);
        adoption.lacks_majority = step == Step::MajorityLost;
        adoption.looks_newly_founded = round.looks_newly_founded();
    }
    node.standing.lock().is_asking &= step != Step::MajorityLost;
    let step = match step {
        Step::Found(_) if !attempt.permits(&round).await => Step::Wait,
        Step::Found(_) => {
            if node.config.unsafe_skip_restart_barrier || is_loss_possible(node, &round) {
                quarantine::raise_loss_mark(node).await?;
            }
            step
        }
        Step::AskLeader(leader) => {
            match node.peers.call(leader, &Call::Floor { boot: node.boot }).await {
                Ok(Reply::Floor(entry)) => {
                    anchor::start::take_leaders_word(node, Claim::new(entry, Default::default()));
                    Step::Found(Floor::committed(entry))
                }
                _ => Step::Wait,
            }
        }
        Step::Confirm | Step::Wait | Step::MajorityLost => step,
    };
    Ok((step, forked))
}

fn is_loss_possible(node: &Node, round: &Round) -> bool {
    let voters = round.group.voters().filter(|id| *id != node.config.id);
    let reports = Vec::from_iter(voters.map(|id| (id, round.report_of(id).copied())));
    let lost_data = node.barrier.lock().lost_data();
    round.group.is_voter(node.config.id)
        && quarantine::is_loss_possible(&reports, lost_data, round.group.majority())
}

fn complain(node: &Node, forked: &[ReplicaId]) {
    let adoption = *node.adoption.lock();
    let awaited = adoption.awaited();
    let barrier = node.barrier.lock();
    let missing: Vec<_> = barrier.waiting_for().iter().map(|id| id.0).collect();
    if !forked.is_empty() {
        let forked = Vec::from_iter(forked.iter().map(|id| id.0));
        tracing::error!(
            "this disk and replicas {forked:?} hold different histories, as after a restore. To \
             join them would erase confirmed data, so this replica waits. Keep a copy of every \
             folder, and see \"Two histories\" in docs/operations.md"
        );
    } else if awaited == Some(Awaited::Founding) {
        tracing::warn!(
            "these folders were founded on another machine, and may have run before. A new hub \
             waits to hear from the ledger, and a new ledger from a hub of its genesis, and from \
             each that is up and has run before: start those, with all their replicas"
        );
    } else if awaited == Some(Awaited::Operator) {
        tracing::error!(
            "most replicas have an empty, old or damaged disk, or one that their machine does not \
             know, so confirmed data may be gone. Files that could not be used are kept as \
             damaged-*. If the newest disks were only moved, run `member adopt` at each. \
             Otherwise see \"A lost majority\" in docs/operations.md"
        );
    } else if !missing.is_empty() {
        tracing::warn!(
            "waiting to hear from replicas {missing:?}, to be sure that this disk is not old. Start \
             them; if they are lost, see `member declare-lost`. If they were removed, \
             start the present members instead, and list those in this replica's file"
        );
    }
}
