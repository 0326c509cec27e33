//! Founding a group, and deciding after a restart what on the disk can be kept.
//!
//! A replica that lost anything it had synced says so, on disk and to its peers, until they have
//! made it whole. The restart barrier keeps it from voting on what it has forgotten.
//! Recovery removes nothing that was synced: what it cannot use goes into `quarantine`.

use std::{io, sync::Arc};

use meterline_host::{Disk, Host};
use tokio::time::Instant;

use crate::{
    Config, Error, Machine,
    checkpoint::{self, Checkpoint, Folder, UNREADABLE},
    error::invalid,
    format, identity,
    log::{self, Found, generation::Extent},
    quarantine::Quarantine,
    watermark::Watermark,
};

/// An empty file: something synced was lost, and the barrier has not been passed since.
pub const LOST: &str = "lost-data";
/// An empty file: this replica's results differed from the majority's (R8).
pub const DIVERGED: &str = "diverged";
/// A start checks the on-demand layers that are this small, and leaves the others to the scrub.
const CHECKED_AT_ONCE: u64 = 4 << 20;
/// An empty file of `format-15`: its group was found to be old. Its machine does not vouch for it.
pub const CONTRADICTED: &str = "contradicted";
/// An empty file: this replica was removed from its group.
pub const REMOVED: &str = "removed";

/// The explicit act that founds a group: run it once on each member's empty folder, offline.
/// Never run it to replace a member. An empty folder is filled from the others by itself.
pub async fn create(host: &Host, config: &Config) -> Result<(), Error> {
    config.check()?;
    let joins = Error::Config("this replica joins a group, so run it on an empty folder");
    let founders = config.founders().ok_or(joins)?;
    let names = host.disk.list()?;
    format::check(&names)?;
    if names.iter().any(|name| is_state(name) || name == LOST) {
        return Err(Error::AlreadyCreated);
    }
    identity::check(config, &names, false)?;
    format::mark(&*host.disk, &names)?;
    identity::mark(&*host.disk, config, &names)?;
    host.disk.sync().await?;
    log::found(host, founders).await?;
    let watermark = Watermark::open(host, config);
    let earlier = watermark.recall().await;
    if earlier.is_some() {
        // This replica's earlier folder may still be used. So this one needs a witness.
        log::generation::raise(host, log::generation::next(host, earlier)?).await?;
    } else {
        let end = log::scan(&*host.disk)?.extent();
        watermark.copy(|| end).await;
    }
    Ok(())
}

/// Whether nothing marks the folder as another replica's.
pub fn owns_folder(host: &Host, config: &Config) -> io::Result<bool> {
    Ok(config.check().is_ok() && identity::check(config, &host.disk.list()?, false).is_ok())
}

pub struct Recovered {
    pub log: Found,
    /// The machine has restored it.
    pub checkpoint: Option<Arc<Checkpoint>>,
    pub lost_data: bool,
    /// Whether this machine was the last to run the replica, as far as the folder shows.
    pub is_known_to_machine: bool,
}

/// `machine` must have applied nothing yet.
pub async fn recover<M: Machine>(
    folder: &Folder,
    config: &Config,
    watermark: Option<Extent>,
    machine: &mut M,
) -> Result<Recovered, Error> {
    let disk = &*folder.disk;
    let names = format::v8::convert::<M>(folder, config, disk.list()?).await?;
    format::check(&names)?;
    identity::check(config, &names, names.iter().any(|name| is_state(name)))?;
    let has = |wanted| names.iter().any(|name| name == wanted);
    if has(REMOVED) {
        return Err(Error::Removed);
    }
    let scanned = folder.disk.clone();
    let scan = folder.chores.run(async move { log::scan(&*scanned) });
    let checked_bytes = match () {
        () if config.may_lose_data() => 0,
        () if has(UNREADABLE) => u64::MAX,
        () => CHECKED_AT_ONCE,
    };
    let (log, restored) = tokio::join!(biased; scan, restore_checkpoint(folder, has(DIVERGED), checked_bytes, machine));
    let log = log?;
    let (checkpoint, unusable) = match restored {
        Ok(checkpoint) => {
            let is_whole = log.reaches(checkpoint.as_ref().and_then(|found| found.header.last));
            let gap = "part of the history is in neither the checkpoint nor the log";
            (checkpoint, (!is_whole).then(|| gap.into()))
        }
        Err(why) if why.kind() == io::ErrorKind::InvalidData => (None, Some(why.to_string())),
        Err(error) => return Err(error.into()),
    };
    let mut log = if unusable.is_some() { log.emptied() } else { log };
    check_members(config, &log, checkpoint.as_deref())?;

    let no_log = log.is_empty().then(|| "there is no log".into());
    let is_old = watermark.is_some_and(|mark| log.is_older_than(mark));
    // A larger group applies the override at the barrier.
    let is_overridden = config.unsafe_skip_restart_barrier && config.is_alone();
    let old_copy = (is_old && !is_overridden)
        .then(|| "this disk is older than the one that this machine last wrote".into());
    let loss = unusable.clone().or(log.damage.clone()).or(no_log).or(old_copy);
    if let Some(why) = &loss {
        if config.is_alone() {
            return Err(Error::BeyondRepair(why.clone()));
        }
        tracing::warn!("{why}: this replica will be repaired from its peers before it votes");
        leave_note(disk, LOST).await?;
    }
    let quarantine = Quarantine::new(&names);
    if unusable.is_some() {
        // A checkpoint that the machine has restored stays, even if the log does not reach it.
        let is_in_use = |name: &str| checkpoint.is_some() && !name.starts_with(log::PREFIX);
        for name in names.iter().filter(|name| is_state(name) && !is_in_use(name)) {
            quarantine.take(disk, name)?;
        }
    } else if log.damage.is_some() {
        log.set_aside_damage(disk, &quarantine).await?;
    }
    let lost_data = loss.is_some() || has(LOST);
    clear_away(disk, checkpoint.as_deref(), lost_data, &quarantine).await?;
    format::mark(disk, &names)?;
    identity::mark(disk, config, &names)?;
    disk.sync().await?;
    for note in [DIVERGED, UNREADABLE] {
        if has(note) {
            remove_note(disk, note).await?;
        }
    }
    let marks = log.extent().zip(watermark);
    let is_known_to_machine =
        marks.is_some_and(|(found, mark)| found.generation <= mark.generation);
    Ok(Recovered { log, checkpoint, lost_data, is_known_to_machine })
}

/// Restoring is also the check of the layers, so that gigabytes are read only once.
async fn restore_checkpoint(
    folder: &Folder,
    has_diverged: bool,
    checked_bytes: u64,
    machine: &mut impl Machine,
) -> io::Result<Option<Arc<Checkpoint>>> {
    if has_diverged {
        return Err(invalid("this replica's results differed from the majority's"));
    }
    let checkpoint = Checkpoint::find(folder)?;
    if let Some(checkpoint) = &checkpoint {
        let began = Instant::now();
        checkpoint.check_on_demand_layers(checked_bytes)?;
        checkpoint.restore(machine).await?;
        tracing::info!(bytes = checkpoint.bytes(), took = ?began.elapsed(), "restored a checkpoint");
    }
    Ok(checkpoint)
}

/// Removes what an interrupted run has left behind.
///
/// A layer that the manifest does not list was about to be listed or removed, and the manifest and
/// the log have all that it holds. But if this replica has lost data they may not, so it is kept.
async fn clear_away(
    disk: &dyn Disk,
    checkpoint: Option<&Checkpoint>,
    lost_data: bool,
    quarantine: &Quarantine,
) -> io::Result<()> {
    // The last run may have ended before its manifest's name was durable.
    disk.sync().await?;
    let layers = checkpoint.iter().flat_map(|checkpoint| checkpoint.layers.values());
    let listed = Vec::from_iter(layers.map(|layer| layer.name()));
    let names = disk.list()?;
    // One spare makes room on a full disk. The log removes the others while it runs.
    if let Some(spare) = names.iter().find(|name| name.starts_with(log::SPARE_PREFIX)) {
        disk.remove(spare)?;
    }
    for name in names {
        let is_unlisted = name.starts_with(checkpoint::LAYER_PREFIX) && !listed.contains(&name);
        if is_unlisted && lost_data {
            quarantine.take(disk, &name)?;
        } else if is_unlisted || name.starts_with(checkpoint::UNFINISHED_PREFIX) {
            disk.remove(&name)?;
        }
    }
    Ok(())
}

fn check_members(
    config: &Config,
    log: &Found,
    checkpoint: Option<&Checkpoint>,
) -> Result<(), Error> {
    let Some(stored) = log.index().membership(checkpoint.map(|it| &it.header)) else {
        return Ok(());
    };
    let differs = stored.founders().zip(config.founders()).is_some_and(|(log, file)| log != file);
    if differs || config.is_alone() != (stored.seats.len() == 1) {
        return Err(Error::Config("the group in this folder has a different number of members"));
    }
    Ok(())
}

pub async fn leave_note(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.create(name)?;
    disk.sync().await
}

pub async fn remove_note(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.remove(name)?;
    disk.sync().await
}

pub fn is_state(name: &str) -> bool {
    name == checkpoint::NAME
        || name.starts_with(checkpoint::LAYER_PREFIX)
        || name.starts_with(log::PREFIX)
}
