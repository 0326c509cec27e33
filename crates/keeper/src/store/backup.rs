//! Turns a backup into a store of its own, when it is first opened.
//!
//! The store that it was copied from went on, and this one does not know what that did. So it takes
//! a new name, which the ledger refuses until the provider has given up the old one. It also drops
//! its open attempts: the hub would repeat their receipts, although they have bought work since.

use rusqlite::Connection;

use super::{
    batch::Batch,
    db::{self, Owner, Result, Singleton, Table},
    state,
};

/// A copy that `VACUUM INTO` made has no write-ahead log, and every other store has one.
pub fn is_backup(db: &Connection) -> Result<bool> {
    Ok(db.query_one("PRAGMA journal_mode", [], |row| row.get::<_, String>(0))? != "wal")
}

/// The caller holds the mark's lock exclusively.
pub fn restore(db: &mut Connection, owner: Owner) -> Result<()> {
    let open = state::load(db, |_| false)?.state.accounts.attempts;
    let refusals = Vec::from_iter(open.values().map(|attempt| attempt.submission.attempt));
    tracing::warn!(
        undecided = refusals.len(),
        "restoring a backup, without its undecided payments"
    );
    db::commit(db, |db, head| {
        head.log_bytes +=
            db::put(db, Table::Log, head.log_end, &Batch { refusals, ..Batch::default() })?;
        head.log_end += 1;
        owner.save(db)
    })?;
    Ok(db.pragma_update(None, "journal_mode", "WAL")?)
}
