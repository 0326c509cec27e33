//! The SQLite file: its tables, and the checksum on every record.
//!
//! SQLite supplies atomic commits, crash recovery and locking between processes. It has no
//! checksums on its pages, so every record here is a Borsh value followed by a CRC-32 that also
//! covers its table and its id. Every record is named by another one, starting from the [`Head`]
//! and the [`Manifest`], so a record that has vanished is noticed too.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_host::{Os, System};
use meterline_protocol::{HubId, LedgerId, ProviderId, ledger::StorePosition};
use rusqlite::{Connection, ErrorCode, Transaction, TransactionBehavior, config::DbConfig};

use crate::{exposure::Takings, predecessor::Predecessor, sales::Day};

/// Another process may be paused while it holds SQLite's write lock. That is no failure of the
/// store, so we wait for as long as SQLite can, which is 24 days.
pub const BUSY_TIMEOUT: Duration = Duration::from_millis(i32::MAX as u64);
/// A commit writes about three pages even for one payment, so small pages suit a quiet provider.
/// A busy one pays four system calls for each.
const PAGE_BYTES: u32 = 4096;
/// SQLite copies its write-ahead log into the main file when the log has this many pages.
const WAL_PAGES: u32 = 8192;
/// The same in a process that takes payments. They wait meanwhile, for about 3 ms a megabyte.
const WAL_PAGES_FOR_PAYMENTS: u32 = 512;

/// It rises whenever any record changes. The first format had no number.
pub const FORMAT: u32 = 12;

const SCHEMA: &str = "
    CREATE TABLE meta (id INTEGER PRIMARY KEY, body BLOB);
    CREATE TABLE hubs (id INTEGER PRIMARY KEY, body BLOB);
    CREATE TABLE log (id INTEGER PRIMARY KEY, body BLOB);
    CREATE TABLE segments (id INTEGER PRIMARY KEY, body BLOB);
    CREATE TABLE proofs (id INTEGER PRIMARY KEY, body BLOB);
    CREATE TABLE recoveries (id INTEGER PRIMARY KEY, body BLOB);
    CREATE TABLE retries (payment BLOB PRIMARY KEY, day INTEGER, is_recovered INTEGER) WITHOUT ROWID;
    CREATE TABLE attempts (submission BLOB PRIMARY KEY, day INTEGER) WITHOUT ROWID;";
pub const ANSWERS_SCHEMA: &str = "CREATE TABLE answers
    (id INTEGER PRIMARY KEY, call BLOB, until_ms INTEGER, checksum INTEGER, body BLOB)";
pub const REQUESTS_SCHEMA: &str =
    "CREATE TABLE requests (attempt BLOB PRIMARY KEY, day INTEGER, body BLOB) WITHOUT ROWID";

#[derive(Clone, Copy, Debug)]
pub enum Table {
    /// The records that implement [`Singleton`].
    Meta,
    /// A [`crate::exposure::HubRecord`] for each hub that the head lists.
    Hubs,
    /// A [`super::batch::Batch`] for each commit that has not been compacted yet.
    Log,
    /// The pieces of the snapshot, and of the sales of past days.
    Segments,
    /// The proofs that were fetched early, for each hub. They can be fetched again.
    Proofs,
    /// A [`crate::recovery::Recoveries`] for each hub that the head lists.
    Recoveries,
}

impl Table {
    fn name(self) -> &'static str {
        match self {
            Self::Meta => "meta",
            Self::Hubs => "hubs",
            Self::Log => "log",
            Self::Segments => "segments",
            Self::Proofs => "proofs",
            Self::Recoveries => "recoveries",
        }
    }
}

/// Why the file could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error("{0}")]
    Damaged(String),
    #[error("{0}")]
    Other(String),
}

pub type Result<T> = std::result::Result<T, Fault>;

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Other(error.to_string())
    }
}

impl From<rusqlite::Error> for Fault {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            // Our statements are fixed, so a missing table or a wrong type is damage as well.
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown)
            | None => Self::Damaged(error.to_string()),
            Some(_) => Self::Other(error.to_string()),
        }
    }
}

/// A record of which the file has exactly one.
pub trait Singleton: BorshSerialize + BorshDeserialize {
    /// No two may share one. The modules `convert`, `books` and `position` have some too, as have memos.
    const ID: u64;

    fn load(db: &Connection) -> Result<Self> {
        get(db, Table::Meta, Self::ID)
    }

    fn load_or_default(db: &Connection) -> Result<Self>
    where
        Self: Default,
    {
        match has(db, Table::Meta, Self::ID)? {
            true => get(db, Table::Meta, Self::ID),
            false => Ok(Self::default()),
        }
    }

    fn save(&self, db: &Connection) -> Result<()> {
        put(db, Table::Meta, Self::ID, self).map(drop)
    }
}

/// Whose store this is. It changes only when one copy takes the place of another.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Owner {
    pub ledger: LedgerId,
    pub provider: ProviderId,
    /// A random number that names this store on the ledger.
    pub instance: u64,
    /// The [`FORMAT`] of all its records.
    pub format: u32,
    /// Its generation, which tells apart the copies that have the same name. It is when the store was
    /// adopted, in Unix milliseconds, or else zero.
    pub restored: u64,
}

impl Owner {
    /// Fails unless the store is that provider's, on that ledger.
    pub fn check(self, ours: (LedgerId, ProviderId)) -> Result<()> {
        let Self { ledger, provider, .. } = self;
        if (ledger, provider) != ours {
            let why =
                format!("it belongs to provider {provider} of ledger {ledger}: use another file");
            return Err(Fault::Other(why));
        }
        Ok(())
    }

    pub fn position(self, log_end: u64) -> StorePosition {
        StorePosition { store: self.instance, generation: self.restored, records: log_end }
    }

    pub fn next_generation(self) -> Self {
        Self { restored: Os.unix_ms().max(self.restored + 1), ..self }
    }
}

impl Singleton for Owner {
    const ID: u64 = 0;
}

/// The small record that every commit rewrites.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// How many commits the file has had.
    pub commits: u64,
    /// The id of the next record of the log.
    pub log_end: u64,
    /// All the bytes that were ever appended to the log.
    pub log_bytes: u64,
    pub takings: BTreeMap<HubId, Takings>,
}

impl Singleton for Head {
    const ID: u64 = 1;
}

/// What the last compaction left.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The first record of the log that the snapshot does not include.
    pub log_start: u64,
    /// The next compaction is due when [`Head::log_bytes`] has grown by enough since this value.
    pub log_bytes: u64,
    /// The segments that hold the snapshot. All later ids are free.
    pub snapshot: Range<u64>,
    pub snapshot_bytes: u64,
    /// The segments just before those, which hold the covered receipts. Most reads need none of them.
    pub covered: Range<u64>,
    /// The segments that hold each past day. A day that had late sales is listed more than once.
    pub days: Vec<(Day, Range<u64>)>,
}

impl Singleton for Manifest {
    const ID: u64 = 2;
}

/// Since when earnings have been waiting for a claim, in milliseconds of Unix time.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct DueSince(pub Option<u64>);

impl Singleton for DueSince {
    const ID: u64 = 3;
}

/// Compaction waits until this time, in milliseconds of Unix time.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct CompactFrom(pub u64);

impl Singleton for CompactFrom {
    const ID: u64 = 4;
}

impl Singleton for Option<Predecessor> {
    const ID: u64 = 5;
}

/// Returns the name of a file that accompanies the database, such as its `-wal`.
pub fn companion(database: &Path, suffix: &str) -> PathBuf {
    let mut name = database.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

/// Fails if there is a write-ahead log but no database, since SQLite would then delete that log.
pub fn check_main_file(file: &Path) -> Result<()> {
    let is_blank = |file: &Path| file.metadata().map_or(true, |found| found.len() == 0);
    if !is_blank(&companion(file, "-wal")) && is_blank(file) {
        return Err(Fault::Damaged(
            "it is empty or missing, and its write-ahead log is not".into(),
        ));
    }
    Ok(())
}

/// Opens a connection that writes nothing when it closes, so a damaged file stays as it was found.
pub fn connect(file: &Path) -> Result<Connection> {
    check_main_file(file)?;
    #[cfg(all(target_os = "linux", target_pointer_width = "64"))]
    super::mapping::forbid_holes();
    let db = Connection::open(file)?;
    db.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    db.busy_timeout(BUSY_TIMEOUT)?;
    // Commits do not wait for the disk. The syncer does that on its own thread.
    db.pragma_update(None, "synchronous", "NORMAL")?;
    db.pragma_update(None, "wal_autocheckpoint", WAL_PAGES)?;
    Ok(db)
}

pub fn shorten_checkpoints(db: &Connection) -> Result<()> {
    Ok(db.pragma_update(None, "wal_autocheckpoint", WAL_PAGES_FOR_PAYMENTS)?)
}

/// Writes the write-ahead log's bytes over themselves, so that its next sync saves them all. It
/// waits for other writers, but for no reader.
pub fn rewrite_wal(db: &mut Connection, wal: &File) -> Result<()> {
    let _write_lock = begin(db)?;
    let (mut bytes, mut offset) = (vec![0; 1 << 18], 0);
    while let length @ 1.. = wal.read_at(&mut bytes, offset)? {
        wal.write_all_at(&bytes[..length], offset)?;
        offset += length as u64;
    }
    Ok(())
}

pub fn is_empty(db: &Connection) -> Result<bool> {
    Ok(db.query_one("SELECT count(*) = 0 FROM sqlite_schema", [], |row| row.get(0))?)
}

pub fn create(db: &mut Connection, owner: Owner) -> Result<()> {
    db.pragma_update(None, "page_size", PAGE_BYTES)?;
    db.pragma_update(None, "journal_mode", "WAL")?;
    let transaction = begin(db)?;
    transaction.execute_batch(SCHEMA)?;
    transaction.execute_batch(ANSWERS_SCHEMA)?;
    transaction.execute_batch(REQUESTS_SCHEMA)?;
    owner.save(&transaction)?;
    Head::default().save(&transaction)?;
    Manifest::default().save(&transaction)?;
    DueSince::default().save(&transaction)?;
    CompactFrom::default().save(&transaction)?;
    None::<Predecessor>.save(&transaction)?;
    Ok(transaction.commit()?)
}

/// Runs `change` in one transaction, and counts that as a commit in the head.
pub fn commit<T>(
    db: &mut Connection,
    change: impl FnOnce(&Connection, &mut Head) -> Result<T>,
) -> Result<(T, Head)> {
    let transaction = begin(db)?;
    let mut head = Head::load(&transaction)?;
    let value = change(&transaction, &mut head)?;
    finish(transaction, &mut head)?;
    Ok((value, head))
}

/// Commits a transaction, and counts that in the head.
pub fn finish(transaction: Transaction, head: &mut Head) -> Result<()> {
    head.commits += 1;
    head.save(&transaction)?;
    Ok(transaction.commit()?)
}

/// The number of the store's format. Every format's [`Owner`] begins with the same four fields.
pub fn format(db: &Connection) -> Result<u32> {
    let owner = get_bytes(db, Table::Meta, Owner::ID)?;
    let start = <(LedgerId, ProviderId, u64, u32)>::deserialize(&mut &owner[..]);
    Ok(start.map_or(1, |(.., format)| format))
}

pub fn begin(db: &mut Connection) -> Result<Transaction<'_>> {
    Ok(db.transaction_with_behavior(TransactionBehavior::Immediate)?)
}

/// Checks SQLite's own structures.
pub fn check_pages(db: &Connection) -> Result<()> {
    let verdict: String = db.query_one("PRAGMA quick_check(1)", [], |row| row.get(0))?;
    if verdict != "ok" {
        return Err(Fault::Damaged(verdict.replace('\n', " ")));
    }
    Ok(())
}

/// Checks the pages, and that every record is present and has a good checksum.
pub fn verify(db: &Connection) -> Result<Head> {
    check_pages(db)?;
    let format = format(db)?;
    if format != FORMAT {
        return Err(Fault::Other(format!(
            "it has format {format}, which this program cannot convert to its own format {FORMAT}. \
             It was left as it is: use the release that wrote it"
        )));
    }
    let head = Head::load(db)?;
    let manifest = Manifest::load(db)?;
    DueSince::load(db)?;
    CompactFrom::load(db)?;
    Option::<Predecessor>::load(db)?;
    for hub in head.takings.keys() {
        get_bytes(db, Table::Hubs, hub.0.into())?;
        get_bytes(db, Table::Recoveries, hub.0.into())?;
    }
    for id in manifest.log_start..head.log_end {
        get_bytes(db, Table::Log, id)?;
    }
    let days = manifest.days.into_iter().flat_map(|(_, segments)| segments);
    for id in manifest.snapshot.chain(manifest.covered).chain(days) {
        get_bytes(db, Table::Segments, id)?;
    }
    Ok(head)
}

pub fn get<T: BorshDeserialize>(db: &Connection, table: Table, id: u64) -> Result<T> {
    decode(&get_bytes(db, table, id)?)
}

pub fn has(db: &Connection, table: Table, id: u64) -> Result<bool> {
    let select = format!("SELECT 1 FROM {} WHERE id = ?", table.name());
    Ok(db.prepare_cached(&select)?.exists([id as i64])?)
}

/// Writes or replaces a record, and returns its size.
pub fn put(db: &Connection, table: Table, id: u64, value: &impl BorshSerialize) -> Result<u64> {
    put_bytes(db, table, id, borsh::to_vec(value)?)
}

pub fn get_bytes(db: &Connection, table: Table, id: u64) -> Result<Vec<u8>> {
    let name = table.name();
    let mut select = db.prepare_cached(&format!("SELECT body FROM {name} WHERE id = ?"))?;
    let mut body: Vec<u8> = match select.query_row([id as i64], |row| row.get(0)) {
        Err(rusqlite::Error::QueryReturnedNoRows) => {
            return Err(Fault::Damaged(format!("record {id} of table {name} is missing")));
        }
        found => found?,
    };
    let stored = body.split_off(body.len().saturating_sub(size_of::<u32>()));
    if stored != checksum(table, id, &body) {
        return Err(Fault::Damaged(format!("record {id} of table {name} has a bad checksum")));
    }
    Ok(body)
}

pub fn put_bytes(db: &Connection, table: Table, id: u64, mut body: Vec<u8>) -> Result<u64> {
    body.extend(checksum(table, id, &body));
    let name = table.name();
    let upsert = format!("INSERT INTO {name} VALUES (?1, ?2) ON CONFLICT DO UPDATE SET body = ?2");
    db.prepare_cached(&upsert)?.execute((id as i64, &body))?;
    Ok(body.len() as u64)
}

/// Deletes up to `limit` records whose ids are in `ids`. Returns how many there were.
pub fn delete(db: &Connection, table: Table, ids: &Range<u64>, limit: u32) -> Result<usize> {
    let name = table.name();
    let delete = format!(
        "DELETE FROM {name} WHERE id IN (SELECT id FROM {name} WHERE id >= ? AND id < ? LIMIT ?)"
    );
    Ok(db.prepare_cached(&delete)?.execute((ids.start as i64, ids.end as i64, limit))?)
}

/// Decodes bytes whose checksum was good, so a failure means that another format wrote them.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    borsh::from_slice(bytes)
        .map_err(|error| Fault::Other(format!("another version of Meterline wrote it: {error}")))
}

fn checksum(table: Table, id: u64, body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(table.name().as_bytes());
    hasher.update(&id.to_le_bytes());
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}
