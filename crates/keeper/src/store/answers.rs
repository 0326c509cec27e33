//! The answers that a retry can fetch. They are outside the log, so no compaction copies them.

use std::{collections::BTreeMap, path::Path};

use bytes::Bytes;
use foldhash::HashMap;
use meterline_orders::CallId;
use meterline_protocol::PublicKey;
use rusqlite::{Connection, OptionalExtension};

use super::db::{self, Result};
use crate::retention::ROW_BYTES;

/// They take at most one part in so many of the room that the disk has for them, since a full
/// disk stops all selling. SQLite's log holds a second copy for a while.
const DISK_PARTS: u64 = 4;
/// A gateway sells a small answer without asking for room. So it is saved even on a disk that is
/// nearly full, or else its commit fails, and its charge with it.
const MIN_ROOM: u64 = 1 << 20;
/// The most that such an answer takes, with its headers.
const SMALL_BYTES: u64 = 128 << 10;
const PAGE_BYTES: u64 = 4 << 20;

pub type Key = (PublicKey, CallId);

pub struct Answer {
    pub id: i64,
    pub key: Key,
    pub body: Vec<u8>,
    pub until_ms: u64,
}

/// An index of the table, in the selling process's memory. One on disk would cost a page an answer.
pub struct Answers {
    places: HashMap<Key, Place>,
    /// Each row's key and size: first of those that have left, and then of those that are owed.
    by_expiry: [BTreeMap<Place, (Key, u64)>; 2],
    bytes: [u64; 2],
    max_bytes: u64,
    /// As of the last look at the disk.
    room: u64,
}

/// A row's expiry and its id.
type Place = (i64, i64);

const OWED: usize = true as usize;

impl Answers {
    pub fn load(db: &Connection, max_bytes: u64, is_owed: impl Fn(Key) -> bool) -> Result<Self> {
        let (places, by_expiry, bytes) = Default::default();
        let mut answers = Self { places, by_expiry, bytes, max_bytes, room: 0 };
        let mut select = db.prepare("SELECT call, until_ms, id, length(body) FROM answers")?;
        let mut rows = select.query([])?;
        while let Some(row) = rows.next()? {
            let key = db::decode(&row.get::<_, Vec<u8>>(0)?)?;
            let bytes = u64::from(row.get::<_, u32>(3)?) + ROW_BYTES;
            answers.index(key, (row.get(1)?, row.get(2)?), bytes, is_owed(key));
        }
        answers.measure_room(db.path().unwrap_or_default().as_ref());
        Ok(answers)
    }

    pub fn id(&self, key: Key) -> Option<i64> {
        self.places.get(&key).map(|place| place.1)
    }

    /// The bytes that are owed, and the room for all.
    pub fn usage(&self) -> (u64, u64) {
        (self.bytes[OWED], self.room)
    }

    pub fn measure_room(&mut self, file: &Path) {
        self.fit_room_to(free_bytes(file));
    }

    fn fit_room_to(&mut self, free_bytes: u64) {
        self.room = self.max_bytes.min(free_bytes.saturating_add(self.total()) / DISK_PARTS);
    }

    /// Saves one commit's answers, each until its time. They count as owed until [noted](Self::note).
    pub fn save(&mut self, db: &Connection, answers: &[(Key, Bytes, u64)]) -> Result<()> {
        self.measure_room(db.path().unwrap_or_default().as_ref());
        answers.iter().try_for_each(|(key, body, until_ms)| self.insert(db, *key, body, *until_ms))
    }

    pub fn note(&mut self, key: Key, is_owed: bool) {
        if let Some(&place) = self.places.get(&key)
            && let Some((_, bytes)) = self.by_expiry[usize::from(!is_owed)].remove(&place)
        {
            self.bytes[usize::from(!is_owed)] -= bytes;
            self.index(key, place, bytes, is_owed);
        }
    }

    fn insert(&mut self, db: &Connection, key: Key, body: &[u8], until_ms: u64) -> Result<()> {
        let bytes = body.len() as u64 + ROW_BYTES;
        let least = if bytes <= SMALL_BYTES { MIN_ROOM.min(self.max_bytes) } else { 0 };
        let room = self.room.max(least);
        if bytes > room {
            return Ok(());
        }
        for kind in 0..=OWED {
            while self.total() + bytes > room && self.drop_first(db, kind)? {}
        }
        let until_ms = until_ms.try_into().unwrap_or(i64::MAX);
        let mut insert = db.prepare_cached("INSERT INTO answers VALUES (NULL, ?, ?, ?, ?)")?;
        let id = insert.insert((borsh::to_vec(&key)?, until_ms, checksum(key, body), body))?;
        self.index(key, (until_ms, id), bytes, true);
        Ok(())
    }

    pub fn expire(&mut self, db: &Connection, now_ms: u64) -> Result<()> {
        for kind in 0..=OWED {
            while self.by_expiry[kind].keys().next().is_some_and(|first| first.0 <= now_ms as i64) {
                self.drop_first(db, kind)?;
            }
        }
        Ok(())
    }

    fn total(&self) -> u64 {
        self.bytes.iter().sum()
    }

    fn index(&mut self, key: Key, place: Place, bytes: u64, is_owed: bool) {
        self.places.insert(key, place);
        self.by_expiry[usize::from(is_owed)].insert(place, (key, bytes));
        self.bytes[usize::from(is_owed)] += bytes;
    }

    /// Returns whether there was any.
    fn drop_first(&mut self, db: &Connection, kind: usize) -> Result<bool> {
        let Some(((_, id), (key, bytes))) = self.by_expiry[kind].pop_first() else {
            return Ok(false);
        };
        self.places.remove(&key);
        self.bytes[kind] -= bytes;
        db.prepare_cached("DELETE FROM answers WHERE id = ?")?.execute([id])?;
        Ok(true)
    }
}

fn free_bytes(file: &Path) -> u64 {
    let disk = rustix::fs::statvfs(file).ok();
    // Some file systems report no size.
    disk.filter(|it| it.f_blocks > 0).map_or(u64::MAX, |it| it.f_bavail.saturating_mul(it.f_frsize))
}

/// A damaged answer counts as dropped, so its payer is charged only if it was sent before.
pub fn read(db: &Connection, key: Key, id: i64) -> Result<Option<Vec<u8>>> {
    let mut select =
        db.prepare_cached("SELECT checksum, body FROM answers WHERE id = ? AND call = ?")?;
    let row = select.query_row((id, borsh::to_vec(&key)?), |row| <(i64, Vec<u8>)>::try_from(row));
    let Some((stored, body)) = row.optional()? else { return Ok(None) };
    if stored != i64::from(checksum(key, &body)) {
        tracing::warn!(call = %key.1, "a stored answer is damaged, and is not served");
        return Ok(None);
    }
    Ok(Some(body))
}

pub fn read_after(db: &Connection, id: i64) -> Result<Vec<Answer>> {
    let mut select =
        db.prepare("SELECT id, call, until_ms FROM answers WHERE id > ? ORDER BY id")?;
    let (mut rows, mut page, mut bytes) = (select.query([id])?, Vec::new(), 0);
    while bytes < PAGE_BYTES
        && let Some(row) = rows.next()?
    {
        let (id, key, until_ms) = <(i64, Vec<u8>, i64)>::try_from(row)?;
        let key = db::decode(&key)?;
        if let Some(body) = read(db, key, id)? {
            bytes += body.len() as u64 + ROW_BYTES;
            page.push(Answer { id, key, body, until_ms: until_ms.cast_unsigned() });
        }
    }
    Ok(page)
}

fn checksum((signer, call): Key, body: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    [&signer.0[..], &call.0, body].into_iter().for_each(|bytes| hasher.update(bytes));
    hasher.finalize()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_are_bounded_in_bytes_and_time_across_restarts_and_never_served_damaged() {
        let db = Connection::open_in_memory().unwrap();
        db.execute_batch(db::ANSWERS_SCHEMA).unwrap();
        let key = |number: u64| (PublicKey([1; 32]), CallId::new(number, 0));
        let load = || Answers::load(&db, 3 * (ROW_BYTES + 100), |_| false).unwrap();
        let kept = || {
            let body = |number| read(&db, key(number), load().id(key(number))?).unwrap();
            Vec::from_iter((0..5).filter_map(body).map(|body| body[0]))
        };
        for number in 0..5 {
            let body = vec![number as u8; 100].into();
            load().save(&db, &[(key(number), body, 10 * number)]).unwrap();
        }
        assert_eq!(kept(), [2, 3, 4]);
        load().expire(&db, 20).unwrap();
        assert_eq!(kept(), [3, 4]);
        db.execute("UPDATE answers SET body = x'05' WHERE until_ms = 40", []).unwrap();
        assert_eq!(kept(), [3]);
    }

    #[test]
    fn a_small_answer_is_saved_although_the_disk_is_nearly_full() {
        let db = Connection::open_in_memory().unwrap();
        db.execute_batch(db::ANSWERS_SCHEMA).unwrap();
        let key = (PublicKey([1; 32]), CallId::new(0, 0));
        let mut answers = Answers::load(&db, u64::MAX, |_| false).unwrap();
        answers.fit_room_to(200_000);
        answers.insert(&db, key, &vec![0; 64 << 10], 0).unwrap();
        assert!(answers.id(key).is_some());
        // A large one is neither promised room nor saved.
        let large = (key.0, CallId::new(1, 0));
        answers.insert(&db, large, &vec![0; 400_000], 0).unwrap();
        assert_eq!((answers.id(large), answers.usage().1), (None, 50_000));
    }

    #[test]
    fn an_answer_that_is_owed_outlasts_newer_ones_that_have_left() {
        let db = Connection::open_in_memory().unwrap();
        db.execute_batch(db::ANSWERS_SCHEMA).unwrap();
        let key = |number: u64| (PublicKey([1; 32]), CallId::new(number, 0));
        let mut answers = Answers::load(&db, 3 * ROW_BYTES, |_| false).unwrap();
        for number in 0..5 {
            answers.save(&db, &[(key(number), Bytes::new(), number)]).unwrap();
            answers.note(key(number), number == 0);
        }
        assert_eq!(Vec::from_iter((0..5).filter(|it| answers.id(key(*it)).is_some())), [0, 3, 4]);
        assert_eq!(answers.usage(), (ROW_BYTES, 3 * ROW_BYTES));
    }
}
