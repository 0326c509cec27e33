//! A copy of the log's newest records, which lets a round of syncs take the time of one.
//!
//! The [mark](super::mark) and the [witness](super::witness) must never be ahead of the log, so they
//! can be raised only after its sync. A small round writes its records into both instead, and syncs
//! all three files at once. Their numbers are raised afterwards, and reach the disk with the next round.
//!
//! After a power cut they may thus be one round behind what was confirmed. A store that lacks that
//! round gets it from a tail, whether it was torn, damaged or replaced by a copy. Rounds take turns
//! in two slots, so none overwrites the one that it relies on.
//!
//! A tail has no answers, since those must stay in the store's folder. A call that has lost its
//! answer is free, unless that has left.

use std::{io, os::unix::fs::FileExt};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, OptionalExtension};

use super::db::{self, Head, Owner, Result, Singleton, Table};

/// The file's number has the first page to itself.
const FIRST_SLOT: u64 = 4096;
/// It holds about ten calls. A larger round shares its second sync among more.
const SLOT_BYTES: usize = 8192;

/// That of one record of the log, unless it has been compacted.
pub type Checksum = Option<Vec<u8>>;

/// Commits that followed each other, and only appended to the log.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Tail {
    store: u64,
    pub base: Place,
    /// It tells the base from that of a copy which has gone as far another way.
    follows: Checksum,
    /// One for each commit.
    records: Vec<Vec<u8>>,
    head: Head,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub commits: u64,
    pub log_end: u64,
    log_bytes: u64,
}

impl From<&Head> for Place {
    fn from(&Head { commits, log_end, log_bytes, .. }: &Head) -> Self {
        Self { commits, log_end, log_bytes }
    }
}

impl Place {
    pub fn last_checksum(self, db: &Connection) -> Result<Checksum> {
        let mut select = db.prepare_cached("SELECT substr(body, -4) FROM log WHERE id = ?")?;
        Ok(select.query_row([self.log_end as i64 - 1], |row| row.get(0)).optional()?)
    }
}

impl Tail {
    pub fn has_room_for(record: &[u8]) -> bool {
        record.len() < SLOT_BYTES
    }

    /// A commit that has changed nothing has no record.
    pub fn new(
        owner: Owner,
        (base, follows): (Place, Checksum),
        record: Option<Vec<u8>>,
        head: Head,
    ) -> Self {
        Self { store: owner.instance, base, follows, records: Vec::from_iter(record), head }
    }

    /// It is `None` if another commit came between the two.
    pub fn join(mut self, later: Self) -> Option<Self> {
        self.records.extend(later.records);
        (later.base == Place::from(&self.head)).then_some(Self { head: later.head, ..self })
    }

    /// What a slot holds, if it has records and they fit.
    pub fn seal(&self) -> Option<Vec<u8>> {
        let body = borsh::to_vec(self).ok().filter(|_| !self.records.is_empty())?;
        borsh::to_vec(&(crc32fast::hash(&body), body)).ok().filter(|it| it.len() <= SLOT_BYTES)
    }

    fn read(file: &impl FileExt, turn: u64) -> Option<Self> {
        let mut slot = vec![0; SLOT_BYTES];
        let length = file.read_at(&mut slot, offset(turn)).ok()?;
        let (checksum, body) = <(u32, Vec<u8>)>::deserialize(&mut &slot[..length]).ok()?;
        borsh::from_slice(&body).ok().filter(|_| checksum == crc32fast::hash(&body))
    }

    /// All up to its base had been synced, so no power cut can explain a store that lacks that.
    fn is_base_missing(&self, db: &Connection) -> Result<bool> {
        let checksums = self.base.last_checksum(db)?.zip(self.follows.clone());
        Ok(Head::load(db)?.commits < self.base.commits
            || checksums.is_some_and(|(found, synced)| found != synced))
    }

    /// How many of its records the store has, if that is at its base or within it.
    fn reached_by(&self, db: &Connection) -> Result<Option<usize>> {
        let (found, base) = (Place::from(&Head::load(db)?), self.base);
        let count = found.commits.wrapping_sub(base.commits);
        if count >= self.records.len() as u64
            || found.log_end != base.log_end + count
            || (count == 0 && found != base)
        {
            return Ok(None);
        }
        for (id, record) in (base.log_end..found.log_end).zip(&self.records) {
            if db::get_bytes(db, Table::Log, id)? != *record {
                return Ok(None);
            }
        }
        Ok(Some(count as usize))
    }

    fn apply(self, db: &mut Connection) -> Result<()> {
        // A reader must not wait for the write lock, so it first looks without it.
        if self.reached_by(&*db.transaction()?)?.is_none() {
            return Ok(());
        }
        let db = db::begin(db)?;
        let Some(count) = self.reached_by(&db)? else { return Ok(()) };
        tracing::info!(records = self.records.len() - count, "completing the log's last round");
        for (id, record) in (self.base.log_end..).zip(self.records).skip(count) {
            db::put_bytes(&db, Table::Log, id, record)?;
        }
        self.head.save(&db)?;
        Ok(db.commit()?)
    }
}

pub fn write(file: &impl FileExt, turn: u64, sealed: &[u8]) -> io::Result<()> {
    file.write_all_at(sealed, offset(turn))
}

/// Adds to the store what it lacks of the file's tails. Returns false if it lacks more than those.
pub fn complete(db: &mut Connection, owner: Owner, file: &impl FileExt) -> Result<bool> {
    let mut tails = Vec::from_iter((0..2).filter_map(|turn| Tail::read(file, turn)));
    tails.retain(|it| it.store == owner.instance);
    tails.sort_by_key(|it| it.base.commits);
    for tail in tails {
        if tail.is_base_missing(db)? {
            return Ok(false);
        }
        tail.apply(db)?;
    }
    Ok(true)
}

fn offset(turn: u64) -> u64 {
    FIRST_SLOT + turn % 2 * SLOT_BYTES as u64
}
