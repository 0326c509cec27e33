//! Turns a backup into a store of its own, when it is first opened.
//!
//! The store that it was copied from went on, and this one does not know what that did. So it takes
//! a new name, which the ledger refuses until the provider has given up the old one. It also drops
//! its open attempts: the hub would repeat their receipts, although they have bought work since.
//!
//! A member's backup keeps its name, and so does one that is started as a member.
//! The holder knows what was taken under that name, and would
//! count it all again under another. The holder tells the copies apart by the time of the restore.
//! Until it has a payment to take, such a backup is on trial, and changes nothing at the holder.

use std::{fs, os::unix::fs::DirBuilderExt, path::Path, sync::atomic::Ordering::SeqCst};

use meterline_host::{Os, System};
use meterline_protocol::{LedgerId, ProviderId};
use rusqlite::Connection;

use super::{
    Store,
    batch::Batch,
    db::{self, FormerNames, Owner, Result, Singleton, Table},
    explain, hubs, state,
};
use crate::Error;

/// A copy that `VACUUM INTO` made has no write-ahead log, and every other store has one.
pub fn is_backup(db: &Connection) -> Result<bool> {
    Ok(db.query_one("PRAGMA journal_mode", [], |row| row.get::<_, String>(0))? != "wal")
}

/// The caller holds the mark's lock exclusively. `prepare` is told who the store will be.
pub fn restore(
    db: &mut Connection,
    owner: Owner,
    joins: bool,
    prepare: impl FnOnce(Owner),
) -> Result<()> {
    let open = state::load(db, |_| false)?.state.accounts.attempts;
    let refusals = Vec::from_iter(open.values().map(|attempt| attempt.submission.attempt));
    tracing::warn!(
        undecided = refusals.len(),
        "restoring a backup, without its undecided payments"
    );
    let old = Owner::load(db)?;
    let owner = if joins || hubs::is_member(db)? {
        Owner { is_trial: true, ..old.next_generation() }
    } else {
        owner
    };
    prepare(owner);
    db::commit(db, |db, head| {
        head.log_bytes +=
            db::put(db, Table::Log, head.log_end, &Batch { refusals, ..Batch::default() })?;
        head.log_end += 1;
        if owner.instance != old.instance {
            let mut names = FormerNames::load(db)?;
            names.0.push(old.instance);
            names.save(db)?;
        }
        owner.save(db)
    })?;
    Ok(db.pragma_update(None, "journal_mode", "WAL")?)
}

impl Store {
    /// Whether the file is a holder's backup. Opening it would give it a new name, unless it joins.
    pub(crate) fn is_holders_backup(file: &Path) -> bool {
        let is_one = |db| Ok(is_backup(&db)? && !db::is_empty(&db)? && !hubs::is_member(&db)?);
        file.exists() && db::connect(file).and_then(is_one).unwrap_or(false)
    }

    /// This store's name, and those that it had before it was restored from a holder's backup.
    pub(crate) async fn names(&self) -> std::result::Result<Vec<u64>, Error> {
        let FormerNames(mut names) = self.read(FormerNames::load).await?;
        names.push(self.instance());
        Ok(names)
    }

    pub(crate) fn is_trial(&self) -> bool {
        self.shared.is_trial.load(SeqCst)
    }

    pub(crate) async fn end_trial(&self) -> std::result::Result<(), Error> {
        let owner = Owner { is_trial: false, ..self.shared.owner };
        self.blocking(move |shared| db::commit(&mut shared.writer.lock(), |db, _| owner.save(db)))
            .await?;
        self.witnessed().await?;
        self.shared.is_trial.store(false, SeqCst);
        Ok(())
    }

    /// As [`Self::open_newest`], for a caller that only reads. A backup must stay one, so in its
    /// place this opens a private copy, which has no files left once it is open.
    pub(crate) fn open_to_read(
        file: &Path,
        ledger: LedgerId,
        provider: ProviderId,
    ) -> std::result::Result<Self, Error> {
        let backup = file.exists().then(|| db::connect(file).ok()).flatten();
        let is_a_backup =
            |db: &Connection| Ok::<_, db::Fault>(is_backup(db)? && !db::is_empty(db)?);
        let Some(backup) = backup.filter(|db| is_a_backup(db).unwrap_or(false)) else {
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
