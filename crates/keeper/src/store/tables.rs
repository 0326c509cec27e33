//! What is in the file, and every statement that reads or changes it.
//!
//! A root must hold each pair's highest receipt of that epoch or before. So a pair keeps one
//! receipt for each epoch that is not final, and one for all that are.

use meterline_protocol::{Amount, Epoch, HubId, Receipt, Statement, Voucher, encode};
use rusqlite::{Connection, OptionalExtension, Result, params, types::Type};

/// Amounts are 8 bytes, big-endian, which sort as numbers; SQLite's own are signed.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS receipts (
        hub INTEGER, account INTEGER, epoch INTEGER,
        low BLOB NOT NULL,      -- where the pair's rise in this epoch began
        total BLOB NOT NULL,
        evidence BLOB NOT NULL, -- the voucher and its receipt
        PRIMARY KEY (hub, account, epoch)
    ) WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS by_epoch ON receipts (hub, epoch);
    CREATE TABLE IF NOT EXISTS exposure (
        hub INTEGER, epoch INTEGER, amount BLOB NOT NULL, PRIMARY KEY (hub, epoch)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS hubs (
        hub INTEGER PRIMARY KEY,
        checked INTEGER NOT NULL DEFAULT 0, -- the newest root that held all our receipts
        pruned INTEGER NOT NULL DEFAULT 0
    );
    CREATE TABLE IF NOT EXISTS owner (
        one INTEGER PRIMARY KEY CHECK (one = 1), name TEXT NOT NULL, due_since_ms INTEGER
    );";

/// Makes the tables if need be, and returns whose they are.
pub fn create(db: &Connection, owner: &str) -> Result<String> {
    db.execute_batch(SCHEMA)?;
    db.execute("INSERT OR IGNORE INTO owner (one, name) VALUES (1, ?)", [owner])?;
    db.query_one("SELECT name FROM owner", [], |row| row.get(0))
}

fn amount(bytes: [u8; 8]) -> Amount {
    Amount(u64::from_be_bytes(bytes))
}

/// A lying hub chooses these amounts.
fn plus(sum: Amount, more: Amount) -> Amount {
    sum.checked_add(more).unwrap_or(Amount::MAX)
}

/// Adds a receipt. A repeat changes nothing. Returns the hub's exposure after it.
pub fn keep(db: &Connection, pair: &(Voucher, Receipt), last_final: Epoch) -> Result<Amount> {
    let Statement { account, previous, total, epoch, .. } = pair.1.statement;
    let (hub, index) = (account.hub.0, account.index.0);
    let old = db
        .prepare_cached("SELECT low, total FROM receipts WHERE (hub, account, epoch) = (?, ?, ?)")?
        .query_one((hub, index, epoch.0), |row| Ok((amount(row.get(0)?), amount(row.get(1)?))))
        .optional()?;
    let (old_low, old_total) = old.unwrap_or((total, total));
    let (low, high) = (old_low.min(previous), old_total.max(total));
    let rise = (high - low) - (old_total - old_low);
    db.prepare_cached(
        "INSERT INTO receipts VALUES (?, ?, ?, ?, ?, ?) ON CONFLICT DO UPDATE SET
            low = excluded.low, total = max(total, excluded.total),
            evidence = iif(excluded.total > total, excluded.evidence, evidence)",
    )?
    .execute((
        hub,
        index,
        epoch.0,
        low.0.to_be_bytes(),
        total.0.to_be_bytes(),
        encode(pair),
    ))?;
    // Backdating a receipt must not take it out of the count.
    let counts_in = epoch.max(last_final.next()).0;
    let before = db
        .prepare_cached("SELECT amount FROM exposure WHERE (hub, epoch) = (?, ?)")?
        .query_one((hub, counts_in), |row| row.get(0).map(amount))
        .optional()?;
    let after = plus(before.unwrap_or_default(), rise).0.to_be_bytes();
    db.prepare_cached("REPLACE INTO exposure VALUES (?, ?, ?)")?
        .execute((hub, counts_in, after))?;
    exposed(db, account.hub, last_final)
}

pub fn exposed(db: &Connection, hub: HubId, last_final: Epoch) -> Result<Amount> {
    db.prepare_cached("SELECT amount FROM exposure WHERE hub = ? AND epoch > ?")?
        .query_map((hub.0, last_final.0), |row| row.get(0).map(amount))?
        .try_fold(Amount::ZERO, |sum, more| Ok(plus(sum, more?)))
}

/// Each pair's highest receipt of `epoch` or before, in the order of accounts.
pub fn highest(db: &Connection, hub: HubId, epoch: Epoch) -> Result<Vec<(Voucher, Receipt)>> {
    let decode = |bytes: Vec<u8>| {
        let damaged = |why| rusqlite::Error::FromSqlConversionFailure(0, Type::Blob, Box::new(why));
        borsh::from_slice(&bytes).map_err(damaged)
    };
    // SQLite takes a bare column from the row that has the maximum.
    db.prepare_cached(
        "SELECT evidence, max(total) FROM receipts WHERE hub = ? AND epoch <= ?
            GROUP BY account ORDER BY account",
    )?
    .query_map((hub.0, epoch.0), |row| decode(row.get(0)?))?
    .collect()
}

pub fn checked(db: &Connection, hub: HubId) -> Result<Epoch> {
    let epoch = db.query_one("SELECT checked FROM hubs WHERE hub = ?", [hub.0], |row| row.get(0));
    Ok(Epoch(epoch.optional()?.unwrap_or(0)))
}

pub fn note_checked(db: &Connection, hub: HubId, epoch: Epoch) -> Result<()> {
    let upsert = "INSERT INTO hubs (hub, checked) VALUES (?1, ?2)
        ON CONFLICT DO UPDATE SET checked = max(checked, ?2)";
    db.execute(upsert, (hub.0, epoch.0)).map(drop)
}

/// Drops the receipts of final epochs that a higher one of a final epoch makes needless.
pub fn prune(db: &Connection, hub: HubId, last_final: Epoch) -> Result<()> {
    let at = params![hub.0, last_final.0];
    db.execute("INSERT OR IGNORE INTO hubs (hub) VALUES (?)", [hub.0])?;
    db.execute(
        "DELETE FROM receipts AS old WHERE hub = ?1
            AND account IN (SELECT account FROM receipts WHERE hub = ?1 AND epoch <= ?2
                AND epoch > (SELECT pruned FROM hubs WHERE hub = ?1))
            AND +epoch <= ?2
            AND total < (SELECT max(total) FROM receipts
                WHERE hub = ?1 AND account = old.account AND +epoch <= ?2)",
        at,
    )?;
    db.execute("DELETE FROM exposure WHERE hub = ?1 AND epoch <= ?2", at)?;
    db.execute("UPDATE hubs SET pruned = ?2 WHERE hub = ?1 AND pruned < ?2", at).map(drop)
}

/// Since when something has been due: `now_ms`, unless it was before.
pub fn due_since(db: &Connection, now_ms: u64) -> Result<u64> {
    db.execute("UPDATE owner SET due_since_ms = ? WHERE due_since_ms IS NULL", [now_ms as i64])?;
    db.query_one("SELECT due_since_ms FROM owner", [], |row| Ok(row.get::<_, i64>(0)? as u64))
}

pub fn nothing_due(db: &Connection) -> Result<()> {
    db.execute("UPDATE owner SET due_since_ms = NULL WHERE due_since_ms NOT NULL", []).map(drop)
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{AccountId, AccountIndex, Group, LedgerId, ProviderId, SecretKey};

    use super::*;

    const HUB: HubId = HubId(3);

    fn receipt(account: u32, epoch: u32, previous: u64, total: u64) -> (Voucher, Receipt) {
        let (key, ledger) = (SecretKey::from_seed([1; 32]), LedgerId([1; 8]));
        let (account, provider) =
            (AccountId { hub: HUB, index: AccountIndex(account) }, ProviderId(0));
        let (previous, total, epoch) = (Amount(previous), Amount(total), Epoch(epoch));
        let statement =
            Statement { ledger, account, provider, previous, total, epoch, attempt: 1.into() };
        let proof = Group::sign(&[statement.hash()], &key).prove(0..1);
        (Voucher::sign(&key, ledger, account, provider, total), Receipt { statement, proof })
    }

    fn totals(db: &Connection, epoch: u32) -> Vec<u64> {
        highest(db, HUB, Epoch(epoch)).unwrap().iter().map(|pair| pair.0.total.0).collect()
    }

    fn empty() -> Connection {
        let db = Connection::open_in_memory().unwrap();
        create(&db, "us").unwrap();
        db
    }

    #[test]
    fn each_rise_counts_once_until_its_root_is_final() {
        let db = empty();
        for (name, pair, last_final, exposed) in [
            ("a first receipt", receipt(7, 1, 0, 10), 0, 10),
            ("its retry", receipt(7, 1, 0, 10), 0, 10),
            ("one that overtook another", receipt(7, 1, 20, 300), 0, 300),
            ("the one overtaken", receipt(7, 1, 10, 20), 0, 300),
            ("another pair, later", receipt(2, 2, 50, 55), 0, 305),
            ("the first epoch is final", receipt(7, 3, 300, 301), 1, 6),
            ("a backdated one", receipt(9, 1, 0, 40), 1, 46),
            ("all the money there is", receipt(8, 3, 0, u64::MAX), 1, u64::MAX),
        ] {
            assert_eq!(keep(&db, &pair, Epoch(last_final)), Ok(Amount(exposed)), "{name}");
        }
        assert_eq!(totals(&db, 1), [300, 40]);
        assert_eq!(totals(&db, 2), [55, 300, 40]);
        assert_eq!(totals(&db, 3), [55, 301, u64::MAX, 40]);
    }

    #[test]
    fn a_pair_keeps_one_receipt_for_each_pending_epoch_and_one_more() {
        let db = empty();
        keep(&db, &receipt(1, 1, 0, 5), Epoch(0)).unwrap();
        for epoch in 1..=50 {
            let (total, last_final) = (u64::from(epoch) * 10, Epoch(epoch.max(3) - 3));
            keep(&db, &receipt(0, epoch, total - 10, total), last_final).unwrap();
            prune(&db, HUB, last_final).unwrap();
        }
        let count =
            |table| db.query_one(&format!("SELECT count(*) FROM {table}"), [], |row| row.get(0));
        assert_eq!([count("receipts"), count("exposure")], [Ok(5), Ok(3)]);
        assert_eq!([47, 48, 50].map(|epoch| totals(&db, epoch)), [[470, 5], [480, 5], [500, 5]]);
    }

    #[test]
    fn an_age_runs_from_when_something_was_first_due() {
        let db = empty();
        assert_eq!([due_since(&db, 5), due_since(&db, 9)], [Ok(5), Ok(5)]);
        nothing_due(&db).unwrap();
        assert_eq!(due_since(&db, 12), Ok(12));
    }
}
