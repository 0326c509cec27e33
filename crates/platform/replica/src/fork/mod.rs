//! Keeps a group that has lost committed entries from overwriting a disk that still holds them.
//!
//! Raft takes any entry that its leader lacks for one that was never committed. After a restore that
//! is false, and the two histories may even use the same positions for different entries. So each
//! replica notes its newest committed entry as a **milestone**, and at the restart barrier compares
//! milestones with its peers. It starts no Raft beside another history, which to the barrier is a delay.
//!
//! A peer that waits like that must not hold up a majority which goes on without it. It is then an
//! **outsider**, and the barrier takes it for an empty disk. Replicas that meet after their barriers are
//! kept apart by the [`guard`].

pub mod guard;
pub mod history;
pub mod lineage;
pub mod rule;

use std::{io, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::join_all;
use meterline_host::{Disk, File};
use openraft::async_runtime::watch::WatchReceiver;
use tokio::time::{Instant, timeout};

use self::{
    history::History,
    lineage::{Lineage, Traits},
    rule::{Compared, Ours},
};
use crate::{
    ReplicaId,
    barrier::{Round, Step},
    checkpoint::Checkpoints,
    log::Log,
    net::{Call, Reply, Report},
    node::Node,
    raft::{Ballot, Position, Raft, next_index},
    record,
};

const NAME: &str = "milestone";
/// An earlier milestone is as true, and only shows less.
const SYNC_AFTER: Duration = Duration::from_secs(1);

/// A committed entry that this replica's log holds, or that its checkpoint covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Milestone {
    position: Position,
    /// `None` if the entry could not be read.
    checksum: Option<u32>,
}

/// A milestone as a peer is shown it, which may have purged that entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    milestone: Milestone,
    run: Traits,
}

impl Claim {
    pub fn new(position: Position, run: Traits) -> Self {
        Self { milestone: Milestone { position, checksum: None }, run }
    }

    pub fn position(&self) -> Position {
        self.milestone.position
    }
}

/// A replica's answer to a peer's milestone.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Comparison {
    report: Report,
    claim: Option<Claim>,
    lacks: bool,
}

/// The milestone at a start. The note counts only with the log that it describes.
pub async fn recall(disk: &dyn Disk, log: &Log, checkpoints: &Checkpoints) -> Option<Milestone> {
    let checkpoint = checkpoints.current().and_then(|it| it.header.last);
    if let Ok(file) = disk.open_to_read(NAME)
        && let Some(body) = record::read_body(&*file)
        && let Ok(noted @ Milestone { position, checksum: Some(_) }) = borsh::from_slice(&body)
        && Some(position) >= checkpoint
        && log.checksum(position).await == noted.checksum
    {
        return Some(noted);
    }
    checkpoint.map(|position| Milestone { position, checksum: None })
}

/// Keeps the milestone and its note up to date.
pub async fn run(node: Arc<Node>, raft: Raft) {
    let (mut file, mut sync_at) = (None, None);
    while !node.config.is_alone() {
        node.pulse.heartbeats(1).await;
        let before = node.milestone.lock().map(|it| it.position);
        // An operator may have had it overwritten.
        let before = before.filter(|it| !is_absent(&node.log, *it));
        if let Some(position) = synced_commit(&node, &raft).filter(|it| Some(*it) > before)
            && let checksum @ Some(_) = node.log.checksum(position).await
        {
            let milestone = Milestone { position, checksum };
            *node.milestone.lock() = Some(milestone);
            let disk = node.host.disk.clone();
            // A disk that fails is the log's to report.
            file =
                node.disk.chores.run(async move { note(&*disk, file, milestone).await }).await.ok();
            sync_at.get_or_insert(Instant::now() + SYNC_AFTER);
        }
        if sync_at.take_if(|at| *at <= Instant::now()).is_some()
            && let Some(file) = file.clone()
        {
            let _ = node.disk.chores.run(async move { file.sync().await }).await;
        }
    }
}

fn synced_commit(node: &Node, raft: &Raft) -> Option<Position> {
    let applied = Position::from(raft.metrics().borrow_watched().last_applied?);
    let synced = (*node.log.synced().borrow())?;
    // A peer's checkpoint is applied before the entries that it replaces are dropped.
    let is_in_log = node.log.with_index(|log| log.position(applied.index) == Some(applied));
    is_in_log.then(|| applied.min(synced))
}

async fn note(
    disk: &dyn Disk,
    file: Option<Arc<dyn File>>,
    milestone: Milestone,
) -> io::Result<Arc<dyn File>> {
    let file = match file.map_or_else(|| disk.open(NAME), Ok) {
        Ok(file) => file,
        Err(_) => {
            let file = disk.create(NAME)?;
            disk.sync().await?;
            file
        }
    };
    let mut bytes = Vec::new();
    record::put(&mut bytes, 0, &milestone, &[]);
    file.write_at(&bytes, 0)?;
    Ok(file)
}

pub async fn answer(node: &Node, theirs: Claim) -> Comparison {
    let (report, milestone) = (node.report(), *node.milestone.lock());
    let claim = milestone.map(|milestone| claim(node, milestone));
    Comparison { report, claim, lacks: is_lacking(node, theirs).await }
}

fn claim(node: &Node, milestone: Milestone) -> Claim {
    let (position, checkpoint) = (milestone.position, node.checkpoints.current());
    let lineage = Lineage::up_to(position, checkpoint.as_ref().map(|it| &it.header), &node.log);
    Claim { milestone, run: lineage.traits_at(position.index) }
}

/// Names this replica's entry at an index that it has applied, if it can still tell.
pub fn entry_at(node: &Node, index: u64) -> Option<(Position, Traits)> {
    let history = History::since(&node.checkpoints, &node.log, index);
    let leader = history.runs().leader_at(index)?;
    Some((Position { leader, index }, history.runs().traits_at(index)))
}

/// Whether this replica has applied another entry in that one's place.
pub fn has_another(node: &Node, (position, run): (Position, Traits)) -> bool {
    History::since(&node.checkpoints, &node.log, position.index).runs().excludes(position, run)
}

/// The newest committed entry that this replica holds.
pub fn newest_commit(node: &Node) -> Option<Claim> {
    let position = guard::committed(node);
    let (found, run) = entry_at(node, position.index)?;
    (found == position).then(|| Claim::new(position, run))
}

/// The same, or a later one that this start was shown.
pub fn newest_known_commit(node: &Node) -> Option<Claim> {
    let shown = node.standing.lock().shown;
    newest_commit(node).into_iter().chain(shown).max_by_key(|it| it.position().index)
}

pub async fn has_committed(node: &Node, claim: Claim) -> bool {
    claim.position().index <= guard::committed(node).index && !is_lacking(node, claim).await
}

/// The log does not show an entry that it has purged to be absent.
fn is_absent(log: &Log, position: Position) -> bool {
    log.with_index(|log| {
        position.index >= next_index(log.purged()) && log.position(position.index) != Some(position)
    })
}

/// An entry that cannot be read counts by its position.
pub async fn is_lacking(node: &Node, Claim { milestone, run }: Claim) -> bool {
    let Milestone { position, checksum } = milestone;
    let read = timeout(node.peers.timeouts().lease(), node.log.checksum(position));
    is_absent(&node.log, position)
        || checksum.is_some() && read.await.ok().flatten().is_some_and(|it| Some(it) != checksum)
        || has_another(node, (position, run))
}

/// A peer's report as the barrier is to see it. [`check`] confirms each outsider in that same round.
pub fn as_counted(node: &Node, peer: ReplicaId, report: Report) -> Report {
    match node.outsiders.lock().contains(&peer) {
        true => Report { lost_data: true, last: None, ballot: Ballot::default(), ..report },
        false => report,
    }
}

/// Lets a `step` that would start Raft stand, unless the peers of that round may overwrite a commit.
/// Also returns those that are known to have another history.
pub async fn check(node: &Node, round: &Round<'_>, step: Step) -> (Step, Vec<ReplicaId>) {
    let is_exempt = node.raft.get().is_some() || node.config.unsafe_skip_restart_barrier;
    let counted_out = node.outsiders.lock().clone();
    let must_compare = step.has_a_way() && !(is_exempt && counted_out.is_empty());
    let Some(milestone) = node.milestone.lock().filter(|_| must_compare) else {
        if step == Step::MajorityLost && !counted_out.is_empty() {
            node.outsiders.lock().clear();
            return (Step::Wait, counted_out);
        }
        return (step, Vec::new());
    };
    let claim = claim(node, milestone);
    let asked = round.answers.iter().map(|(id, report)| compare(node, *id, report.boot, claim));
    let peers = Vec::from_iter(join_all(asked).await.into_iter().flatten());
    let (is_floor, is_cleared) = match step {
        Step::AskLeader(id) => (false, peers.iter().any(|it| it.id == id && !it.lacks_ours)),
        _ => (peers.len() == round.answers.len(), peers.len() == round.answers.len()),
    };
    let ours = Ours { milestone: milestone.position, last: node.log.last(), group: round.group };
    let own = node.report();
    let is_intact =
        round.group.is_voter(node.config.id) && !own.lost_data && !own.is_on_new_machine;
    let mut outsiders = ours.outsiders(&peers, is_floor, is_intact);
    // An outsider that is restarting still has its disk.
    outsiders.extend(counted_out.iter().filter(|id| round.report_of(**id).is_none()));
    outsiders.sort();
    let mut forked = ours.forked(&peers, is_floor);
    forked.retain(|id| !outsiders.contains(id));
    // Once Raft runs, nothing else keeps another history from setting the next floor.
    forked.retain(|id| !is_exempt || counted_out.contains(id));
    let may_go_on = is_cleared && forked.is_empty() && outsiders == counted_out;
    if !is_exempt || is_cleared && forked.is_empty() {
        *node.outsiders.lock() = outsiders;
    }
    (if may_go_on { step } else { Step::Wait }, if is_exempt { Vec::new() } else { forked })
}

pub async fn compare(node: &Node, id: ReplicaId, boot: u64, ours: Claim) -> Option<Compared> {
    let Ok(Reply::Compared(answer)) = node.peers.call(id, &Call::Compare(ours)).await else {
        return None;
    };
    let Comparison { report, claim, lacks: lacks_ours } = *answer;
    let is_lacking_here = match claim {
        Some(theirs) => is_lacking(node, theirs).await,
        None => false,
    };
    let milestone = claim.map(|it| it.milestone.position);
    (report.boot == boot).then_some(Compared { id, report, milestone, lacks_ours, is_lacking_here })
}
