//! The log's files: their names, their records, and their reuse.

use std::{io, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_host::{Disk, File, Host};
use tokio::sync::mpsc;

use crate::{
    raft::{Ballot, Head, Position},
    record,
};

pub const PREFIX: &str = "log-";
pub const SPARE_PREFIX: &str = "spare-";
/// Enough to refill the log between two checkpoints at the default settings, even if the second
/// has to wait for its turn.
const MAX_SPARES: usize = 24;
/// Removals are spread out, since each makes the log's next sync wait for the file system.
const REMOVAL_PAUSE: Duration = Duration::from_millis(20);

/// A segment is a run of these. Nothing is ever overwritten: later records overrule earlier ones.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// Followed, within the record, by its batch.
    Entry(Head),
    Vote(Ballot),
    /// Entries from this index on are void.
    Truncate(u64),
    /// Entries up to this one are in a checkpoint.
    Purge(Position),
    /// All that comes before this record had been synced when it was written. It tells damage
    /// from a torn tail. It repeats the salt, so that no command can pass for one.
    Synced(u64),
    /// The log goes on in the next segment, whose file was there before this was written. A mark
    /// follows once that one has been synced, since it could otherwise pass for unused if destroyed.
    End,
}

pub struct Segment {
    pub number: u64,
    pub salt: u64,
    pub file: Arc<dyn File>,
}

/// A segment whose entries are all in a checkpoint.
pub struct Purged {
    pub segment: Arc<Segment>,
    /// False if its file may have a bad sector.
    pub is_reusable: bool,
}

pub fn name(number: u64, salt: u64) -> String {
    format!("{PREFIX}{number:012}-{salt:016x}")
}

/// The number and salt in a segment's name.
pub fn parse(name: &str) -> Option<(u64, u64)> {
    let (number, salt) = name.strip_prefix(PREFIX)?.split_once('-')?;
    Some((number.parse().ok()?, u64::from_str_radix(salt, 16).ok()?))
}

/// The bytes of a segment's [`Record::Synced`], which are always the same.
pub fn mark(salt: u64) -> Vec<u8> {
    let mut mark = Vec::new();
    record::put(&mut mark, salt, &Record::Synced(salt), &[]);
    mark
}

impl Segment {
    /// A segment with no records, whose name will survive a loss of power.
    pub async fn prepare(host: &Host, number: u64, spare: Option<String>) -> io::Result<Self> {
        let salt = host.system.random();
        let name = name(number, salt);
        let is_reused = match spare {
            Some(spare) => rename_if_present(&*host.disk, &spare, &name)?,
            None => false,
        };
        let file = if is_reused { host.disk.open(&name)? } else { host.disk.create(&name)? };
        host.disk.sync().await?;
        Ok(Self { number, salt, file })
    }

    /// A segment may have been ready for days, and something may have removed its unused file.
    pub async fn create_if_missing(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let name = self.name();
        if disk.open(&name).is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
            tracing::error!(name, "a prepared log file is missing: check what removed it");
            self.file = disk.create(&name)?;
            disk.sync().await?;
        }
        Ok(())
    }

    pub fn name(&self) -> String {
        name(self.number, self.salt)
    }
}

/// Keeps the next segment ready and takes purged ones away, so that the writer does neither.
/// It reuses files when it can: a sync of blocks that are already allocated is the cheapest.
pub async fn supply(
    host: Host,
    mut number: u64,
    ready: mpsc::Sender<Segment>,
    mut purged: mpsc::UnboundedReceiver<Purged>,
) -> io::Result<()> {
    // The last run's spares are removed here, since a start should not wait for that.
    let (mut spares, mut left_over) = (Vec::new(), host.disk.list()?);
    left_over.retain(|name| name.starts_with(SPARE_PREFIX));
    loop {
        tokio::select! {
            biased;
            Ok(place) = ready.reserve() => {
                number += 1;
                place.send(Segment::prepare(&host, number, spares.pop()).await?);
            }
            Some(name) = async { left_over.pop() } => remove(&*host.disk, &name).await?,
            Some(old) = purged.recv() => retire(&*host.disk, old, &mut spares).await?,
            else => return Ok(()),
        }
    }
}

async fn retire(
    disk: &dyn Disk,
    Purged { segment, is_reusable }: Purged,
    spares: &mut Vec<String>,
) -> io::Result<()> {
    if is_reusable && spares.len() < MAX_SPARES {
        let spare = format!("{SPARE_PREFIX}{:012}", segment.number);
        if rename_if_present(disk, &segment.name(), &spare)? {
            spares.push(spare);
        }
    } else {
        remove(disk, &segment.name()).await?;
    }
    // One at a time, oldest first: a gap in the numbers would look like damage.
    disk.sync().await
}

async fn remove(disk: &dyn Disk, name: &str) -> io::Result<()> {
    match disk.remove(name) {
        // Its absence may be the damage for which it was given up.
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        removed => removed?,
    }
    tokio::time::sleep(REMOVAL_PAUSE).await;
    Ok(())
}

/// Returns whether the file was there. It holds nothing that is still needed.
fn rename_if_present(disk: &dyn Disk, from: &str, to: &str) -> io::Result<bool> {
    match disk.rename(from, to) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            tracing::error!(name = from, "an old log file is missing: check what removed it");
            Ok(false)
        }
        renamed => renamed.map(|()| true),
    }
}
