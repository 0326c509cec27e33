//! A store's position, which the ledger records so that every machine can tell an old copy.

use std::fs::TryLockError;

use meterline_protocol::ledger::StorePosition;

use super::{
    Shared, Store,
    db::{self, Fault, Head, Singleton},
    explain,
    witness::{Witness, old_copy},
};
use crate::Error;

const IN_USE: &str = "another process has it open, so nothing was changed. Stop that, or run commands as its \
                      gateway's user, and in that gateway's container";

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
        if !self.shared.witness.is_missing() {
            self.check_newest()?;
        }
        self.blocking(Shared::exclude_others).await?;
        self.synced().await
    }

    /// Gives a store from another machine a new generation, and a witness here. It must then be
    /// opened again. Any other store is left as it is.
    pub(crate) async fn adopt(self) -> Result<(), Error> {
        if !self.shared.witness.is_missing() {
            return Ok(());
        }
        self.blocking(|shared| {
            // The new generation would make an old copy of the store for whoever is using it.
            shared.exclude_others()?;
            shared.presence.lock_shared()?;
            let owner = shared.owner.next_generation();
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

/// Fails if the ledger's `last` position is of the same store, and is beyond `ours`.
pub fn check(ours: StorePosition, last: Option<StorePosition>) -> db::Result<()> {
    match last {
        Some(last) if last.store == ours.store && ours < last => {
            Err(old_copy("the ledger shows that another copy has come further, or was adopted"))
        }
        _ => Ok(()),
    }
}
