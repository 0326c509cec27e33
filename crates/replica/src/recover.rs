//! Founding a group, and deciding after a restart what on the disk can be kept.
//!
//! A replica that lost anything it had synced says so, on disk and to its peers, until they have
//! made it whole. The restart barrier keeps it from voting on what it has forgotten.
//! Recovery removes nothing that was synced: what it cannot use goes into `quarantine`.

use std::io;

use meterline_host::{Disk, Host};

use crate::{
    Config, Error,
    checkpoint::{self, Checkpoint},
    format,
    log::{self, Found},
    quarantine::Quarantine,
    raft::Kind,
    threads::Helper,
};

/// An empty file: something synced was lost, and the barrier has not been passed since.
pub const LOST: &str = "lost-data";
/// An empty file: this replica's results differed from the majority's (R8).
pub const DIVERGED: &str = "diverged";

/// The explicit act that founds a group: run it once on each member's empty folder, offline.
/// Never run it to replace a member. An empty folder is filled from the others by itself.
pub async fn create(host: &Host, config: &Config) -> Result<(), Error> {
    config.check()?;
    let names = host.disk.list()?;
    format::check(&names)?;
    if names.iter().any(|name| is_state(name) || name == LOST) {
        return Err(Error::AlreadyCreated);
    }
    format::mark(&*host.disk, &names)?;
    Ok(log::found(host, config.ids().collect()).await?)
}

pub struct Recovered {
    pub log: Found,
    pub checkpoint: Option<Checkpoint>,
    pub lost_data: bool,
}

pub async fn recover(disk: &dyn Disk, config: &Config, chores: Helper) -> Result<Recovered, Error> {
    let names = disk.list()?;
    format::check(&names)?;
    let has = |wanted| names.iter().any(|name| name == wanted);
    let log = log::scan(disk)?;
    let checkpoint = match Checkpoint::find(disk, chores) {
        Err(error) if error.kind() != io::ErrorKind::InvalidData => return Err(error.into()),
        checked => checked.map_err(|error| error.to_string()),
    };
    let usable = checkpoint.and_then(|checkpoint| {
        if has(DIVERGED) {
            Err("this replica's results differed from the majority's".into())
        } else if !log.reaches(checkpoint.as_ref().and_then(|found| found.header.last)) {
            Err("part of the history is in neither the checkpoint nor the log".into())
        } else {
            Ok(checkpoint)
        }
    });
    let (mut log, checkpoint, unusable) = match usable {
        Ok(checkpoint) => (log, checkpoint, None),
        Err(why) => (log.emptied(), None, Some(why)),
    };
    check_members(config, &log, checkpoint.as_ref())?;

    let no_log = log.is_empty().then(|| "there is no log".into());
    let loss = unusable.clone().or(log.damage.clone()).or(no_log);
    if let Some(why) = &loss {
        if config.members.len() == 1 {
            return Err(Error::BeyondRepair(why.clone()));
        }
        tracing::warn!("{why}: this replica will be repaired from its peers before it votes");
        leave_note(disk, LOST).await?;
    }
    let quarantine = Quarantine::new(&names);
    if unusable.is_some() {
        for name in names.iter().filter(|name| is_state(name)) {
            quarantine.take(disk, name)?;
        }
    } else if log.damage.is_some() {
        log.set_aside_damage(disk, &quarantine).await?;
    }
    for name in names.iter().filter(|name| is_litter(name)) {
        disk.remove(name)?;
    }
    format::mark(disk, &names)?;
    disk.sync().await?;
    if has(DIVERGED) {
        remove_note(disk, DIVERGED).await?;
    }
    Ok(Recovered { log, checkpoint, lost_data: loss.is_some() || has(LOST) })
}

fn check_members(
    config: &Config,
    log: &Found,
    checkpoint: Option<&Checkpoint>,
) -> Result<(), Error> {
    let members = match (checkpoint, log.first().map(|head| &head.kind)) {
        (Some(checkpoint), _) => &checkpoint.header.members,
        (None, Some(Kind::Members(members))) => members,
        (None, _) => return Ok(()),
    };
    if members.len() != config.members.len() {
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

fn is_state(name: &str) -> bool {
    name == checkpoint::NAME || name.starts_with(log::PREFIX)
}

fn is_litter(name: &str) -> bool {
    name.starts_with(log::SPARE_PREFIX) || name.starts_with(checkpoint::UNFINISHED_PREFIX)
}
