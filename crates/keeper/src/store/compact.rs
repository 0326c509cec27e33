//! Log compaction: the old snapshot and the log are replaced by a new snapshot.
//!
//! It works in many short transactions, so payments go on meanwhile. One of them switches the
//! manifest. A crash before that leaves segments that the next compaction overwrites, and a crash
//! after it leaves records that the next compaction deletes.

use std::{
    ops::Range,
    thread,
    time::{Duration, Instant},
};

use borsh::BorshSerialize;
use foldhash::HashMap;
use meterline_host::{Os, System};
use meterline_protocol::AccountId;
use parking_lot::{Mutex, MutexGuard};
use rusqlite::Connection;

use super::{
    db::{self, CompactFrom, Head, Manifest, Result, Singleton, Table},
    state::{self, Kept, Loaded, State},
};
use crate::sales::Day;

/// The log may grow to this many times the snapshot, so snapshots add an eighth to what is written.
const LOG_PER_SNAPSHOT: u64 = 8;
/// A log shorter than this is not worth compacting.
const MIN_LOG_BYTES: u64 = 4 << 20;
/// How long [`postpone`] lasts. That is enough for a root, and for the next round of recovery.
const POSTPONEMENT_MS: u64 = 120_000;
/// A log that has grown by this much beyond its due is compacted all the same.
const MAX_POSTPONED_BYTES: u64 = 1 << 30;
/// These two keep each transaction to about a millisecond.
const SEGMENT_BYTES: usize = 256 << 10;
const RECORDS_PER_DELETE: u32 = 32;
const MAX_TURN: Duration = Duration::from_millis(20);

pub fn is_due(db: &Connection) -> Result<bool> {
    let manifest = Manifest::load(db)?;
    let log_bytes = Head::load(db)?.log_bytes - manifest.log_bytes;
    let postponed = if Os.unix_ms() < CompactFrom::load(db)?.0 { MAX_POSTPONED_BYTES } else { 0 };
    Ok(log_bytes > MIN_LOG_BYTES.max(LOG_PER_SNAPSHOT * manifest.snapshot_bytes) + postponed)
}

/// Keeps the snapshot as it is for a while, in every process that shares the file.
pub fn postpone(db: &Connection) -> Result<()> {
    CompactFrom(Os.unix_ms() + POSTPONEMENT_MS).save(db)
}

/// Compacts the log. The caller holds the mark's lock exclusively.
pub fn run(reader: &Connection, writer: &Mutex<Connection>, today: Day) -> Result<()> {
    let Loaded { state, covered, head, mut manifest, .. } =
        state::load_with_covered(reader, |_| true)?;
    write_snapshot(&|step| in_turns(writer, step), state, covered, &mut manifest, today)?;
    manifest.log_start = head.log_end;
    manifest.log_bytes = head.log_bytes;
    db::commit(&mut writer.lock(), |db, _| {
        db.execute("DELETE FROM retries WHERE day + 1 < ?", [today.0])?;
        db.execute("DELETE FROM attempts WHERE day + 1 < ?", [today.0])?;
        db.execute("DELETE FROM requests WHERE day + 1 < ?", [today.0])?;
        manifest.save(db)
    })?;

    delete(writer, Table::Log, 0..manifest.log_start)?;
    let in_use = manifest
        .days
        .iter()
        .map(|(_, segments)| segments)
        .chain([&manifest.covered, &manifest.snapshot]);
    let mut free_from = 0;
    for segments in in_use {
        delete(writer, Table::Segments, free_from..segments.start)?;
        free_from = segments.end;
    }
    Ok(())
}

/// One short transaction. It returns whether there may be more to do.
pub type Step<'a> = &'a mut dyn FnMut(&Connection) -> Result<bool>;

/// Repeats a step until it is done.
type Repeat<'a> = &'a dyn Fn(Step) -> Result<()>;

/// Repeats a step within the caller's transaction.
pub fn at_once(db: &Connection) -> impl Fn(Step) -> Result<()> {
    move |step| {
        while step(db)? {}
        Ok(())
    }
}

/// Repeats `step`, and leaves payments that wait two thirds of the connection's time. A turn lasts in
/// proportion to the wait for it, so that long commits cannot starve the compaction either.
fn in_turns(writer: &Mutex<Connection>, step: Step) -> Result<()> {
    loop {
        let asked = Instant::now();
        let db = writer.lock();
        let (began, length) = (Instant::now(), (asked.elapsed() / 2).min(MAX_TURN));
        loop {
            if !step(&db)? {
                return Ok(());
            }
            if began.elapsed() >= length {
                break;
            }
        }
        MutexGuard::unlock_fair(db);
        if writer.is_locked() {
            thread::sleep(2 * began.elapsed().min(MAX_TURN));
        }
    }
}

/// Writes the segments of a new snapshot after those of `manifest`, and lists them there.
pub fn write_snapshot(
    repeat: Repeat,
    mut state: State,
    covered: HashMap<AccountId, Kept>,
    manifest: &mut Manifest,
    today: Day,
) -> Result<()> {
    let mut next_segment = manifest.snapshot.end;
    // Past days are written once, so the cost of a compaction does not grow with history.
    for (day, sales) in state.days.extract_if(..today, |_, _| true) {
        let (segments, _) = write_segments(repeat, next_segment, &sales)?;
        next_segment = segments.end;
        manifest.days.push((day, segments));
    }
    let mut covered = Vec::from_iter(covered.values());
    covered.sort_unstable_by_key(|kept| kept.voucher.account);
    (manifest.covered, _) = write_segments(repeat, next_segment, &covered)?;
    (manifest.snapshot, manifest.snapshot_bytes) =
        write_segments(repeat, manifest.covered.end, &state)?;
    Ok(())
}

/// Writes `value` as consecutive segments. Returns their ids, and its size in bytes.
pub fn write_segments(
    repeat: Repeat,
    first: u64,
    value: &impl BorshSerialize,
) -> Result<(Range<u64>, u64)> {
    let bytes = borsh::to_vec(value)?;
    let mut ids = first..first;
    let mut pieces = bytes.chunks(SEGMENT_BYTES);
    repeat(&mut |db| {
        let Some(piece) = pieces.next() else { return Ok(false) };
        db::put_bytes(db, Table::Segments, ids.end, piece.to_vec())?;
        ids.end += 1;
        Ok(true)
    })?;
    Ok((ids, bytes.len() as u64))
}

fn delete(writer: &Mutex<Connection>, table: Table, ids: Range<u64>) -> Result<()> {
    in_turns(writer, &mut |db| Ok(db::delete(db, table, &ids, RECORDS_PER_DELETE)? > 0))
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{AccountId, AccountIndex, HubId, LedgerId, ProviderId};

    use super::*;
    use crate::{
        sales::{Item, Totals},
        store::{Store, batch::Batch, writer},
    };

    #[tokio::test]
    async fn past_days_keep_their_sales_and_their_late_corrections() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("store");
        let store = Store::open(&file, LedgerId::default(), ProviderId(0), true).unwrap();
        let (shared, item) = (&store.shared, Item::new("/", None));
        let account = AccountId { hub: HubId(0), index: AccountIndex(0) };
        for today in 1..=4 {
            let sale = |day, charged, calls| {
                (
                    (Day(day), item.clone()),
                    vec![(account, Totals { charged, calls, written_off: 0 })],
                )
            };
            let sales = [sale(today, 10, 1), sale(today - 1, -3, 0)].into();
            let batch = Batch { sales, ..Batch::default() };
            db::commit(&mut shared.writer.lock(), |db, it| writer::append(db, it, &batch)).unwrap();
            shared.reader.lock().try_alone(|db| run(db, &shared.writer, Day(today + 1))).unwrap();
        }
        let sales = store.sales(Day(2)..).await.unwrap();
        let totals = sales.values().map(|day| day.sold[&item][&account]);
        assert_eq!(
            Vec::from_iter(totals.map(|it| (it.charged, it.calls))),
            [(7, 1), (7, 1), (10, 1)]
        );
    }
}
