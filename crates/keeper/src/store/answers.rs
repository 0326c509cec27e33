//! The answers that a retry can fetch. They are outside the log, so no compaction copies them.

use std::collections::BTreeMap;

use bytes::Bytes;
use foldhash::HashMap;
use meterline_orders::CallId;
use meterline_protocol::PublicKey;
use rusqlite::{Connection, OptionalExtension};

use super::db::{self, Result};

/// Beyond this, the answers that would expire first are dropped early.
pub const MAX_BYTES: u64 = 1 << 30;
/// They also take at most one part in so many of the room that the disk has for them, since a full
/// disk stops all selling. SQLite's log holds a second copy for a while.
const DISK_PARTS: u64 = 4;
/// What an answer counts for besides its body. This bounds their number, and so the index.
const ROW_BYTES: u64 = 512;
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
    ids: HashMap<Key, i64>,
    /// Each row's key and size, by its expiry and its id.
    by_expiry: BTreeMap<(i64, i64), (Key, u64)>,
    bytes: u64,
    max_bytes: u64,
}

impl Answers {
    pub fn load(db: &Connection, max_bytes: u64) -> Result<Self> {
        let (ids, by_expiry) = Default::default();
        let mut answers = Self { ids, by_expiry, bytes: 0, max_bytes };
        let mut select = db.prepare("SELECT call, until_ms, id, length(body) FROM answers")?;
        let mut rows = select.query([])?;
        while let Some(row) = rows.next()? {
            let key = db::decode(&row.get::<_, Vec<u8>>(0)?)?;
            answers.index(key, (row.get(1)?, row.get(2)?), row.get::<_, u32>(3)?.into());
        }
        Ok(answers)
    }

    pub fn id(&self, key: Key) -> Option<i64> {
        self.ids.get(&key).copied()
    }

    /// Saves one commit's answers, each until its time.
    pub fn save(&mut self, db: &Connection, answers: &[(Key, Bytes, u64)]) -> Result<()> {
        let most = self.max_bytes.min(free_bytes(db).saturating_add(self.bytes) / DISK_PARTS);
        answers
            .iter()
            .try_for_each(|(key, body, until_ms)| self.insert(db, *key, body, *until_ms, most))
    }

    fn insert(
        &mut self,
        db: &Connection,
        key: Key,
        body: &[u8],
        until_ms: u64,
        most: u64,
    ) -> Result<()> {
        let (length, until_ms) = (body.len() as u64, until_ms.try_into().unwrap_or(i64::MAX));
        if length + ROW_BYTES > most {
            return Ok(());
        }
        while self.bytes + length + ROW_BYTES > most && self.drop_first(db)? {}
        let mut insert = db.prepare_cached("INSERT INTO answers VALUES (NULL, ?, ?, ?, ?)")?;
        let id = insert.insert((borsh::to_vec(&key)?, until_ms, checksum(key, body), body))?;
        self.index(key, (until_ms, id), length);
        Ok(())
    }

    pub fn expire(&mut self, db: &Connection, now_ms: u64) -> Result<()> {
        while self.by_expiry.keys().next().is_some_and(|first| first.0 <= now_ms as i64) {
            self.drop_first(db)?;
        }
        Ok(())
    }

    fn index(&mut self, key: Key, (until_ms, id): (i64, i64), length: u64) {
        self.ids.insert(key, id);
        self.by_expiry.insert((until_ms, id), (key, length + ROW_BYTES));
        self.bytes += length + ROW_BYTES;
    }

    /// Returns whether there was any.
    fn drop_first(&mut self, db: &Connection) -> Result<bool> {
        let Some(((_, id), (key, bytes))) = self.by_expiry.pop_first() else { return Ok(false) };
        self.ids.remove(&key);
        self.bytes -= bytes;
        db.prepare_cached("DELETE FROM answers WHERE id = ?")?.execute([id])?;
        Ok(true)
    }
}

fn free_bytes(db: &Connection) -> u64 {
    let disk = db.path().and_then(|path| rustix::fs::statvfs(path).ok());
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
        let load = || Answers::load(&db, 3 * (ROW_BYTES + 100)).unwrap();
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
}
