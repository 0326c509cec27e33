//! Turns a backup into a store of its own, when it is first opened.
//!
//! The store that it was copied from went on, and this one does not know what that did. So it takes
//! a new name, which the ledger refuses until the provider has given up the old one. It also drops
//! its open attempts: the hub would repeat their receipts, although they have bought work since.

use std::{fs, os::unix::fs::DirBuilderExt, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_host::{Os, System};
use meterline_protocol::{LedgerId, ProviderId};
use rusqlite::Connection;

use super::{
    Store,
    batch::Batch,
    db::{self, Owner, Result, Singleton},
    explain, state, writer,
};
use crate::Error;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Ancestors(Vec<u64>);

impl Singleton for Ancestors {
    const ID: u64 = 8;
}

/// A copy that `VACUUM INTO` made has no write-ahead log, and every other store has one.
pub fn is_backup(db: &Connection) -> Result<bool> {
    Ok(db.query_one("PRAGMA journal_mode", [], |row| row.get::<_, String>(0))? != "wal")
}

/// The caller holds the mark's lock exclusively.
pub fn restore(db: &mut Connection, owner: Owner) -> Result<()> {
    let signers = state::load(db, |_| false)?.state.accounts.signers;
    let undecided: usize = signers.values().map(|rows| rows.attempts.len()).sum();
    tracing::warn!(undecided, "restoring a backup, without its undecided payments");
    db::commit(db, |db, head| {
        writer::append(db, head, &Batch { restored_ms: Some(Os.unix_ms()), ..Batch::default() })?;
        db.execute("DELETE FROM answers", [])?;
        Ancestors([Ancestors::load_or_default(db)?.0, vec![Owner::load(db)?.instance]].concat())
            .save(db)?;
        owner.save(db)
    })?;
    Ok(db.pragma_update(None, "journal_mode", "WAL")?)
}

fn open_backup(file: &Path) -> Option<Connection> {
    let db = file.exists().then(|| db::connect(file).ok())??;
    (is_backup(&db).ok()? && !db::is_empty(&db).ok()?).then_some(db)
}

impl Store {
    /// The names that it had before each restore, oldest first.
    pub(crate) async fn ancestors(&self) -> std::result::Result<Vec<u64>, Error> {
        self.read(|db| Ok(Ancestors::load_or_default(db)?.0)).await
    }

    /// Whether the file is a backup. Opening it would give it a new name.
    pub(crate) fn is_backup(file: &Path) -> bool {
        open_backup(file).is_some()
    }

    /// If the file is a backup, the name of the store that it was made from.
    pub(crate) fn original_of(file: &Path) -> Option<u64> {
        Some(Owner::load(&open_backup(file)?).ok()?.instance)
    }

    /// As [`Self::open_newest`], for a caller that only reads. A backup must stay one, so in its
    /// place this opens a private copy, which has no files left once it is open.
    pub(crate) fn open_to_read(
        file: &Path,
        ledger: LedgerId,
        provider: ProviderId,
    ) -> std::result::Result<Self, Error> {
        let Some(backup) = open_backup(file) else {
            return Self::open_newest(file, ledger, provider, true);
        };
        let folder = std::env::temp_dir().join(format!("meterline-backup-{:016x}", Os.random()));
        let copy = folder.join("copy");
        let make_copy = || -> Result<usize> {
            fs::DirBuilder::new().mode(0o700).create(&folder)?;
            Ok(backup.execute("VACUUM INTO ?", [copy.to_string_lossy()])?)
        };
        let copied = make_copy().map_err(|fault| explain(file, fault));
        let store = copied.and_then(|_| Self::open(&copy, ledger, provider, true));
        let _ = fs::remove_dir_all(&folder);
        store
    }
}
