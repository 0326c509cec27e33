//! A store's position, which the ledger records so that every machine can tell an old copy.

use std::{fs::TryLockError, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::ledger::StorePosition;
use rusqlite::Connection;

use super::{
    Shared, Store,
    db::{self, Fault, Head, Owner, Singleton},
    explain,
    witness::{UNKNOWN, Witness, old_copy},
};
use crate::Error;

const IN_USE: &str = "another process has it open, so nothing was changed. Stop that, or run commands as its \
                      gateway's user, and in that gateway's container";

/// The first position of the copy in PostgreSQL that is to take the file's place.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Successor(Option<StorePosition>);

impl Singleton for Successor {
    const ID: u64 = 9;
}

impl Successor {
    /// Its generation, unless the file has been adopted or restored since.
    pub fn of(db: &Connection, owner: Owner) -> db::Result<Option<u64>> {
        let ours = Self::load_or_default(db)?.0.filter(|it| it.store == owner.instance);
        Ok(ours.map(|it| it.generation).filter(|it| *it > owner.restored))
    }
}

impl Store {
    /// How far the log has come. It may not be synced yet.
    pub(crate) async fn position(&self) -> Result<StorePosition, Error> {
        let head = self.blocking(|shared| Head::load(&shared.writer.lock())).await?;
        Ok(self.shared.owner.position(head.log_end))
    }

    /// Fails if some copy of this store has come further than this one.
    pub(crate) async fn check_position(&self, last: Option<StorePosition>) -> Result<(), Error> {
        check(self.position().await?, last).map_err(|fault| explain(self.file(), fault))
    }

    /// Keeps other processes out for as long as the store is open. It refuses a copy that this machine
    /// knows to be old.
    pub(crate) async fn prepare_to_move(&self) -> Result<(), Error> {
        if !self.shared.witness.needs_word() {
            self.check_newest()?;
        }
        self.blocking(Shared::exclude_others).await?;
        self.synced().await
    }

    /// Keeps the file from selling again, before the ledger is asked to put `copy` in its place.
    pub(crate) async fn give_way_to(&self, copy: StorePosition) -> Result<(), Error> {
        let save = move |db: &Connection, _: &mut Head| Successor(Some(copy)).save(db);
        self.blocking(move |shared| db::commit(&mut shared.writer.lock(), save)).await?;
        self.synced().await
    }

    /// The file, if the error says only that this machine has no record of it.
    pub(crate) fn refused_as_unknown(error: &Error) -> Option<&Path> {
        match error {
            Error::Store { file, why } if why == UNKNOWN => Some(file),
            _ => None,
        }
    }

    /// Gives the store a witness here, in the same generation. It must then be opened again. It
    /// returns false if another process has it open, of whose writes that witness would not hear.
    pub(crate) async fn settle_here(&self) -> Result<bool, Error> {
        if !self.blocking(|shared| Ok(shared.exclude_others().is_ok())).await? {
            return Ok(false);
        }
        let log_end = self.position().await?.records;
        // A process that was killed may have left records that are not on the disk yet.
        self.synced().await?;
        self.blocking(move |shared| {
            Witness::create_at(&shared.file, shared.owner, log_end);
            Ok(shared.presence.lock_shared().map(|()| true)?)
        })
        .await
    }

    /// Gives the store a new generation, and a witness here. It must then be opened again. Even one
    /// that this machine knows may have a twin, since a disk's image has the witness too.
    pub(crate) async fn adopt(self, may_have_twin: bool) -> Result<(), Error> {
        if !self.shared.witness.needs_word() {
            if !may_have_twin {
                return Ok(());
            }
            self.check_newest()?;
        }
        self.blocking(|shared| {
            // The new generation would make an old copy of the store for whoever is using it.
            shared.exclude_others()?;
            shared.presence.lock_shared()?;
            let successor = Successor::of(&shared.writer.lock(), shared.owner)?;
            let restored = successor.unwrap_or(shared.owner.restored);
            let owner = Owner { restored, ..shared.owner }.next_generation();
            Witness::create(&shared.file, owner);
            db::commit(&mut shared.writer.lock(), |db, _| owner.save(db))
        })
        .await?;
        self.synced().await
    }
}

impl Shared {
    fn exclude_others(&self) -> db::Result<()> {
        self.presence.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Fault::Other(IN_USE.into()),
            TryLockError::Error(error) => error.into(),
        })
    }
}

/// Fails if the ledger's `last` position is that of another copy of the same store.
pub fn check(ours: StorePosition, last: Option<StorePosition>) -> db::Result<()> {
    if ours.is_behind(last) {
        return Err(old_copy(
            "the ledger shows that another copy has come further, or was adopted",
        ));
    }
    Ok(())
}
