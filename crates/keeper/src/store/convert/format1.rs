//! Reads a store of the first format, which had no number, into the records of format 10.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    path::Path,
    time::Duration,
};

use borsh::BorshDeserialize;
use foldhash::HashMap;
use meterline_protocol::{AccountId, AccountIndex, Amount, AttemptId, Epoch, HubId, PublicKey};
use rusqlite::{Connection, ErrorCode};

use super::format10::{
    self, Contents, HEAD, Hub,
    records::{self, Attempt, Payment, Run},
};
use crate::{
    exposure::{Earnings, Sample},
    predecessor::Predecessor,
    recovery,
    sales::{Day, Item, Sales, Totals},
    store::{
        backup::is_backup,
        db::{self, CompactFrom, Manifest, Owner, Result, Singleton, Table},
        retries,
        state::Kept,
        witness::Witness,
    },
};

pub const FORMAT: u32 = 1;
/// A process of this release has the file open for a moment, to see whether it is a backup.
const PATIENCE: Duration = Duration::from_secs(2);

pub fn read(db: &Connection) -> Result<Contents> {
    check_stopped(db)?;
    db::check_pages(db)?;
    let (ledger, provider, instance) = db::get(db, Table::Meta, Owner::ID)?;
    let owner = Owner { ledger, provider, instance, format: FORMAT, restored: 0 };
    let Head { commits, log_end, takings, .. } = db::get(db, Table::Meta, HEAD)?;
    let mut hubs = BTreeMap::new();
    for (hub, takings) in takings {
        let takings = takings.into();
        let record = db::get::<HubRecord>(db, Table::Hubs, hub.0.into())?.upgrade(&takings);
        let recoveries = db::get::<Recoveries>(db, Table::Recoveries, hub.0.into())?.into();
        hubs.insert(hub, Hub { takings, record, recoveries });
    }
    let state = format10::read_state::<Snapshot, Batch>(db, owner, manifest(db)?, log_end, &[])?;
    let (is_member, is_backup) = (hubs.values().any(|hub| hub.record.is_member), is_backup(db)?);
    let names = vec![instance];
    Ok(Contents { owner, names, is_member, is_backup, commits, log_end, hubs, state })
}

fn manifest(db: &Connection) -> Result<Manifest> {
    let (log_start, _, snapshot, _, days): (_, u64, Range<u64>, u64, _) =
        db::get(db, Table::Meta, Manifest::ID)?;
    Ok(Manifest { log_start, snapshot, days, ..Manifest::default() })
}

/// Adds what later formats have, and a conversion from format 10 keeps as it is.
pub fn complete(db: &Connection, file: &Path, owner: Owner) -> Result<()> {
    let Head { log_end, .. } = db::get(db, Table::Meta, HEAD)?;
    // That release kept no witness, so the first copy that a machine converts counts as the newest.
    Witness::create_at(file, owner, log_end);
    db.execute_batch(
        "ALTER TABLE retries ADD COLUMN is_recovered INTEGER DEFAULT 0;
         CREATE TABLE attempts (submission BLOB PRIMARY KEY, day INTEGER) WITHOUT ROWID",
    )?;
    // That release remembered only retries, so it counted a repeat of a first attempt twice.
    for id in manifest(db)?.log_start..log_end {
        let Batch { runs, .. } = db::get(db, Table::Log, id)?;
        for payment in runs.into_iter().flat_map(|run| run.payments) {
            if let Payment::Kept { voucher, previous, attempt, is_step_taken: true } = payment {
                let step = (attempt, voucher.account, previous, voucher.total);
                retries::insert(db, step, Day::today(), false)?;
            }
        }
    }
    CompactFrom::default().save(db)?;
    None::<Predecessor>.save(db)
}

/// That release holds no lock but SQLite's own, which each connection shares until it closes.
fn check_stopped(db: &Connection) -> Result<()> {
    db.busy_timeout(PATIENCE)?;
    let locked = db.execute_batch("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; ROLLBACK");
    db.pragma_update(None, "locking_mode", "NORMAL")?;
    db.busy_timeout(db::BUSY_TIMEOUT)?;
    locked.map_err(|error| match error.sqlite_error_code() {
        Some(ErrorCode::DatabaseBusy) => format10::still_open(FORMAT),
        _ => error.into(),
    })
}

#[derive(BorshDeserialize)]
struct Head {
    commits: u64,
    log_end: u64,
    _log_bytes: u64,
    takings: BTreeMap<HubId, Takings>,
}

#[derive(BorshDeserialize)]
struct Snapshot {
    signers: BTreeMap<AccountId, PublicKey>,
    credit: BTreeMap<PublicKey, Amount>,
    attempts: BTreeMap<[u8; 8], Attempt>,
    /// These attempts were refused, but a copy may have been accepted since. So they stay open.
    _doubts: BTreeMap<[u8; 8], u64>,
    receipts: HashMap<(AccountId, Epoch), Kept>,
    pairs: BTreeMap<AccountId, PairTakings>,
    days: BTreeMap<Day, Sales>,
}

impl From<Snapshot> for records::Snapshot {
    fn from(Snapshot { signers, credit, attempts, receipts, pairs, days, .. }: Snapshot) -> Self {
        let pairs = map_values(pairs, Into::into);
        Self { signers, credit, attempts, receipts, pairs, days, ..Self::default() }
    }
}

#[derive(BorshDeserialize)]
struct Batch {
    day: Day,
    signers: Vec<(AccountId, PublicKey)>,
    attempts: Vec<Attempt>,
    _doubts: Vec<(AttemptId, u64)>,
    runs: Vec<Run>,
    recoveries: Vec<(AttemptId, Amount)>,
    refusals: Vec<AttemptId>,
    sales: BTreeMap<(Day, Item), Vec<(AccountId, Totals)>>,
}

impl From<Batch> for records::Batch {
    fn from(old: Batch) -> Self {
        let Batch { day, signers, attempts, runs, recoveries, refusals, sales, .. } = old;
        Self { day, signers, attempts, runs, recoveries, refusals, sales, keyed_sales: Vec::new() }
    }
}

#[derive(BorshDeserialize)]
struct PairTakings {
    taken: Amount,
    highest: Amount,
}

impl From<PairTakings> for recovery::PairTakings {
    fn from(old: PairTakings) -> Self {
        Self::between(old.taken, Amount::ZERO, old.highest)
    }
}

#[derive(BorshDeserialize)]
struct Takings {
    total: Amount,
    checked: Amount,
    by_epoch: BTreeMap<Epoch, Amount>,
    _set_aside: Amount,
    fence: Option<Epoch>,
}

impl From<Takings> for records::Takings {
    fn from(Takings { total, checked, by_epoch, fence, .. }: Takings) -> Self {
        Self { total, checked, by_epoch, fence, ..Self::default() }
    }
}

#[derive(BorshDeserialize)]
struct HubRecord {
    newest: Option<Earnings>,
    _previous: Option<Earnings>,
    base: Option<Amount>,
    /// The root that set the base, if that had to assume that it held the store's receipts.
    assumed: Option<Epoch>,
    samples: VecDeque<Sample>,
    members: BTreeMap<u64, Member>,
    is_member: bool,
    checked: (Epoch, u64),
    is_retired: bool,
}

#[derive(BorshDeserialize)]
struct Member {
    takings: Takings,
    before: Amount,
    _limit: Amount,
    _has_left: bool,
}

impl HubRecord {
    fn upgrade(self, takings: &records::Takings) -> records::HubRecord {
        let Self { newest, base, assumed, samples, is_member, checked, is_retired, .. } = self;
        let members = map_values(self.members, |Member { takings, before, .. }| records::Member {
            reported: takings.total,
            takings: takings.into(),
            before,
            ..Default::default()
        });
        let began = base.map(|_| assumed.unwrap_or_default());
        let assumed = assumed.map_or(Amount::ZERO, |epoch| takings.upgrade().due(epoch));
        let count =
            records::Count { newest, base, began, assumed, samples, members, ..Default::default() };
        records::HubRecord { count, is_member, checked, is_retired, ..Default::default() }
    }
}

#[derive(BorshDeserialize)]
struct Recoveries {
    given: BTreeMap<[u8; 8], (AccountIndex, Amount)>,
    left: BTreeMap<u64, Tally>,
}

#[derive(BorshDeserialize)]
struct Tally {
    _takings: Takings,
    _checked_epoch: Epoch,
    pairs: BTreeMap<AccountIndex, (PairTakings, Option<Amount>)>,
}

impl From<Recoveries> for records::Recoveries {
    fn from(Recoveries { given, left }: Recoveries) -> Self {
        let saved = map_values(left, |tally| records::Tally {
            pairs: map_values(tally.pairs, |(takings, open)| (takings.into(), open)),
            ..Default::default()
        });
        Self { given, saved, ..Self::default() }
    }
}

fn map_values<K: Ord, V, W>(map: BTreeMap<K, V>, convert: impl Fn(V) -> W) -> BTreeMap<K, W> {
    map.into_iter().map(|(key, value)| (key, convert(value))).collect()
}
