//! Keeps the files that recovery cannot use, until they cannot be the last copy of anything.
//!
//! A damaged file is mostly sound, and the same bug or the same failing storage can strike every
//! replica. So recovery renames it to `damaged-N-NAME` instead of removing it. `N` counts the starts
//! that found damage, so a later one never replaces an earlier one's file.
//!
//! Catching up replaces the files only if the group still has all that it ever confirmed. A replica
//! that passes the restart barrier without being sure of that raises the group's **loss mark**, a
//! number that every replica stores and learns from its peers' reports. Then:
//!
//! - A replica that sees the mark rise renames its files to `kept-*`. Only an operator removes those.
//! - Otherwise it removes them, once it and all its peers are past the barrier.

use std::{
    convert::Infallible,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use meterline_host::{Disk, note_rare};

use crate::{ReplicaId, net::Report, node::Node, recover};

const PREFIX: &str = "damaged-";
/// The prefix that quarantined files gain if they may be the last copy.
const KEPT_PREFIX: &str = "kept-";
/// The loss mark is stored as the name of an empty file, so it can be neither torn nor damaged.
const MARK_PREFIX: &str = "loss-mark-";
const COPIED_AT_ONCE: usize = 1 << 20;
const LOOK_EVERY_HEARTBEATS: u32 = 4;

/// Where one start puts the files that it cannot use. The caller syncs the folder.
pub struct Quarantine {
    prefix: String,
}

impl Quarantine {
    /// `names` lists the folder.
    pub fn new(names: &[String]) -> Self {
        let number = |name: &String| {
            let name = name.strip_prefix(KEPT_PREFIX).unwrap_or(name);
            name.strip_prefix(PREFIX)?.split_once('-')?.0.parse::<u32>().ok()
        };
        let last = names.iter().filter_map(number).max().unwrap_or(0);
        Self { prefix: format!("{PREFIX}{}-", u64::from(last) + 1) }
    }

    pub fn take(&self, disk: &dyn Disk, name: &str) -> io::Result<()> {
        disk.rename(name, &format!("{}{name}", self.prefix))
    }

    /// Saves a copy of a file whose sound part stays in use.
    pub async fn take_copy(&self, disk: &dyn Disk, name: &str) -> io::Result<()> {
        copy(disk, name, &format!("{}{name}", self.prefix)).await
    }
}

async fn copy(disk: &dyn Disk, from: &str, to: &str) -> io::Result<()> {
    let (original, copy) = (disk.open(from)?, disk.create(to)?);
    let (size, mut bytes) = (original.size()?, vec![0; COPIED_AT_ONCE]);
    for offset in (0..size).step_by(COPIED_AT_ONCE) {
        bytes.truncate((size - offset).try_into().unwrap_or(usize::MAX));
        original.read_at(&mut bytes, offset)?;
        copy.write_at(&bytes, offset)?;
    }
    copy.sync().await
}

/// Copies the log and the checkpoint, which are about to be replaced by a history that may lack their
/// entry at `committed`. It does so once for that entry.
pub async fn keep_state(node: &Node, committed: u64) -> io::Result<()> {
    // A long copy outlasts the transfer that began it.
    let (disk, turn) = (node.host.disk.clone(), node.guard.keeping.clone().lock_owned().await);
    let keep = async move {
        let _turn = turn;
        let (done, names) = (format!("{KEPT_PREFIX}at-{committed}"), disk.list()?);
        if names.contains(&done) {
            return Ok(());
        }
        tracing::warn!(
            "the leader's history does not reach back to this disk, so it may be another one. The \
             files that it replaces are kept as {done}-*, and are yours to remove"
        );
        for name in names.iter().filter(|name| recover::is_state(name)) {
            copy(&*disk, name, &format!("{done}-{name}")).await?;
        }
        disk.sync().await?;
        recover::leave_note(&*disk, &done).await
    };
    let kept = node.disk.chores.run(keep).await;
    kept.inspect_err(|error| tracing::error!(%error, "cannot keep a copy of this replica's files"))
}

/// The loss mark in a folder that has these files. It is 0 if the mark has never been raised.
pub fn stored_loss_mark(names: &[String]) -> u64 {
    names.iter().filter_map(|name| mark_named(name)).max().unwrap_or(0)
}

fn mark_named(name: &str) -> Option<u64> {
    name.strip_prefix(MARK_PREFIX)?.parse().ok()
}

/// Whether a replica that takes its floor from this round of polls may be going on without entries
/// that only a damaged file holds. That is so if some replica has lost data, and the disks that could
/// be old make a majority with it. An old disk looks sound, so the barrier cannot tell.
pub fn is_loss_possible(
    round: &[(ReplicaId, Option<Report>)],
    lost_data: bool,
    majority: usize,
) -> bool {
    let reports = || round.iter().filter_map(|(_, report)| report.as_ref());
    let is_anything_lost = lost_data || reports().any(|report| report.lost_data);
    let behind_barrier = 1 + reports().filter(|report| !report.is_voter).count();
    is_anything_lost && behind_barrier >= majority
}

/// Raises the loss mark above any that a replica holds. This replica may have forgotten the last one,
/// and those who remember it may be down, so the new mark is at least the date.
pub async fn raise_loss_mark(node: &Node) -> io::Result<()> {
    let known = node.loss_mark.load(Relaxed).max(highest_mark(&node.reports()));
    adopt_loss_mark(node, node.host.system.unix_ms().max(known.saturating_add(1))).await
}

fn highest_mark(reports: &[(ReplicaId, Report)]) -> u64 {
    reports.iter().map(|(_, report)| report.loss_mark).max().unwrap_or(0)
}

async fn adopt_loss_mark(node: &Node, mark: u64) -> io::Result<()> {
    let disk = node.host.disk.clone();
    let store = async move {
        for name in quarantined(&*disk)? {
            note_rare("damaged-file-kept");
            tracing::warn!(
                "{name} may hold confirmed data that the group has lost. It is kept as \
                 {KEPT_PREFIX}{name}, and is yours to remove"
            );
            disk.rename(&name, &format!("{KEPT_PREFIX}{name}"))?;
        }
        // If the mark were stored first, the next start would not see it rise.
        disk.sync().await?;
        disk.create(&format!("{MARK_PREFIX}{mark}"))?;
        disk.sync().await?;
        let is_older = |name: &String| mark_named(name).is_some_and(|other| other < mark);
        disk.list()?.into_iter().filter(is_older).try_for_each(|name| disk.remove(&name))
    };
    node.disk.chores.run(store).await?;
    node.loss_mark.fetch_max(mark, Relaxed);
    Ok(())
}

/// Follows the peers' loss marks, and removes the quarantined files once that is safe.
pub async fn run(node: Arc<Node>) {
    let _ = node.disk.alarm.check(follow_peers(&node).await);
}

async fn follow_peers(node: &Node) -> io::Result<Infallible> {
    // Files are quarantined only at a start.
    let mut may_have_files = true;
    loop {
        node.pulse.heartbeats(LOOK_EVERY_HEARTBEATS).await;
        let reports = node.reports();
        if highest_mark(&reports) > node.loss_mark.load(Relaxed) {
            adopt_loss_mark(node, highest_mark(&reports)).await?;
        }
        // A replica raises the mark before it passes the barrier, so these reports would show it.
        let voters = reports.iter().filter(|(_, report)| report.is_voter).count();
        let other_voters = node.members.others().filter(|id| node.members.is_voter(*id));
        let is_group_whole = voters == other_voters.count() && node.barrier.lock().is_open();
        if may_have_files && is_group_whole {
            let disk = node.host.disk.clone();
            node.disk.chores.run(async move { remove_quarantined(&*disk) }).await?;
            may_have_files = false;
        }
    }
}

/// The folder is not synced, since files that return after a loss of power are removed again.
fn remove_quarantined(disk: &dyn Disk) -> io::Result<()> {
    for name in quarantined(disk)? {
        note_rare("damaged-file-removed");
        tracing::info!("this replica has caught up and its group is whole, so {name} is removed");
        disk.remove(&name)?;
    }
    Ok(())
}

fn quarantined(disk: &dyn Disk) -> io::Result<Vec<String>> {
    Ok(disk.list()?.into_iter().filter(|name| name.starts_with(PREFIX)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_is_possible_if_damaged_and_unproven_disks_make_a_majority() {
        let voter = Report { is_voter: true, ..Report::default() };
        let unproven = Report::default();
        let lost = Report { lost_data: true, ..Report::default() };
        let cases: [(_, _, &[Report], _); 6] = [
            ("an ordinary repair", true, &[voter, voter], false),
            ("a loss of power everywhere", false, &[unproven, unproven], false),
            ("damage here, and a peer may be old", true, &[unproven, voter], true),
            ("damage at a peer, and this disk may be old", false, &[lost, voter], true),
            ("two of five", true, &[unproven, voter, voter, voter], false),
            ("three of five", true, &[unproven, lost, voter, voter], true),
        ];
        for (case, lost_data, peers, expected) in cases {
            let round = Vec::from_iter((1..).map(ReplicaId).zip(peers.iter().copied().map(Some)));
            assert_eq!(
                is_loss_possible(&round, lost_data, peers.len() / 2 + 1),
                expected,
                "{case}"
            );
        }
    }
}
