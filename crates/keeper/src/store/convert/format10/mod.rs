//! Reads a store of format 10, in which calls were paid by exact steps, and each instance had a store.

pub mod records;
pub mod replay;

use std::{
    collections::BTreeMap,
    fs::{File, TryLockError},
    os::unix::fs::FileExt,
    path::Path,
};

use borsh::BorshDeserialize;
use meterline_host::memory;
use meterline_protocol::HubId;
use rusqlite::Connection;

use self::{
    records::{Batch, Head, HubRecord, Identity, Recoveries, SaleKey, Snapshot, Takings},
    replay::Replay,
};
use crate::store::{
    backup::is_backup,
    db::{self, Fault, Manifest, Owner, Result, Singleton, Table},
    state::{Kept, read_segments},
};

pub const FORMAT: u32 = 10;
pub const HEAD: u64 = 1;
const FORMER_NAMES: u64 = 6;

/// All that a store holds, but for the records and tables that later formats have unchanged.
pub struct Contents {
    pub owner: Owner,
    /// Its name, and those of the stores whose backups it was restored from.
    pub names: Vec<u64>,
    pub is_member: bool,
    pub is_backup: bool,
    pub commits: u64,
    pub log_end: u64,
    pub hubs: BTreeMap<HubId, Hub>,
    /// With the log applied, and with the covered receipts and the past days.
    pub state: Snapshot,
}

#[derive(Default)]
pub struct Hub {
    pub takings: Takings,
    pub record: HubRecord,
    pub recoveries: Recoveries,
}

/// Checks every record, and ends the store's unfinished calls as its restart would have.
pub fn read(db: &Connection, file: &Path) -> Result<Contents> {
    check_stopped(file, FORMAT)?;
    db::check_pages(db)?;
    let Identity { owner, is_trial, .. } = db::get(db, Table::Meta, Owner::ID)?;
    let Head { commits, log_end, takings, .. } = db::get(db, Table::Meta, HEAD)?;
    let mut names: Vec<u64> = db::get(db, Table::Meta, FORMER_NAMES)?;
    names.push(owner.instance);
    let mut hubs = BTreeMap::new();
    for (hub, takings) in takings {
        let record = db::get(db, Table::Hubs, hub.0.into())?;
        let recoveries = db::get(db, Table::Recoveries, hub.0.into())?;
        hubs.insert(hub, Hub { takings, record, recoveries });
    }
    let is_member = is_trial || hubs.values().any(|hub| hub.record.is_member);

    // The store that a backup was made from went on to send its answers.
    let is_backup = is_backup(db)?;
    let unsent = if is_backup { None } else { unsent_answers(file, owner) };
    let (manifest, unsent) = (Manifest::load(db)?, unsent.unwrap_or_default());
    let state = read_state::<Snapshot, Batch>(db, owner, manifest, log_end, &unsent)?;
    Ok(Contents { owner, names, is_member, is_backup, commits, log_end, hubs, state })
}

/// `S` and `B` are the store's forms of a snapshot, and of a record of the log.
pub fn read_state<S, B>(
    db: &Connection,
    owner: Owner,
    Manifest { log_start, snapshot, covered, days, .. }: Manifest,
    log_end: u64,
    unsent: &[SaleKey],
) -> Result<Snapshot>
where
    S: BorshDeserialize + Into<Snapshot>,
    B: BorshDeserialize + Into<Batch>,
{
    let mut state = if snapshot.is_empty() {
        Snapshot::default()
    } else {
        read_segments::<S>(db, snapshot)?.into()
    };
    if !covered.is_empty() {
        for kept in read_segments::<Vec<Kept>>(db, covered)? {
            kept.add_to(&mut state.receipts);
        }
    }
    for (day, segments) in days {
        state.days.entry(day).or_default().merge(read_segments(db, segments)?);
    }
    let mut replay = Replay::new(owner.ledger, state);
    for id in log_start..log_end {
        replay.apply(db::get::<B>(db, Table::Log, id)?.into(), id).ok_or_else(contradiction)?;
    }
    unsent.iter().for_each(|key| replay.cancel(key));
    let mut state = replay.finish().ok_or_else(contradiction)?;
    // The store that a backup was made from went on to decide its attempts.
    if is_backup(db)? {
        state.attempts.clear();
    }
    Ok(state)
}

pub fn contradiction() -> Fault {
    Fault::Damaged("its log closes an attempt or spends credit that it never had".into())
}

/// Each process that has the store open holds a shared lock on its write-ahead log.
pub fn check_stopped(file: &Path, format: u32) -> Result<()> {
    match File::open(db::companion(file, "-wal")).map(|log| log.try_lock()) {
        Ok(Err(TryLockError::WouldBlock)) => Err(still_open(format)),
        _ => Ok(()),
    }
}

pub fn still_open(format: u32) -> Fault {
    Fault::Other(format!(
        "it must be converted from format {format}, and a process of the earlier release has it \
         open: stop that first"
    ))
}

/// The sales whose answers had not left when the gateway was killed, if the machine remembers them.
fn unsent_answers(file: &Path, owner: Owner) -> Option<Vec<SaleKey>> {
    let name = format!("unsent-{:016x}-{}", owner.instance, owner.restored);
    let list = memory::open(std::path::absolute(file).ok()?.parent()?, &name).ok()?;
    let mut keys = vec![0; list.metadata().ok()?.len().try_into().ok()?];
    list.read_exact_at(&mut keys, 0).ok()?;
    Some(keys.as_chunks().0.to_vec())
}
