//! A store's position, which the ledger records so that every machine can tell an old copy.

use meterline_protocol::ledger::StorePosition;

use super::{
    Store,
    db::{self, Head, Singleton},
    explain,
    witness::{Witness, old_copy},
};
use crate::Error;

impl Store {
    /// How far the log has come. It may not be synced yet.
    pub(crate) async fn position(&self) -> Result<StorePosition, Error> {
        let head = self.blocking(|shared| Head::load(&shared.writer.lock())).await?;
        let (store, generation) = (self.instance(), self.restored());
        Ok(StorePosition { store, generation, records: head.log_end })
    }

    /// Fails if some copy of this store has come further than this one.
    pub(crate) async fn check_position(&self, last: Option<StorePosition>) -> Result<(), Error> {
        match last {
            Some(last) if last.store == self.instance() && self.position().await? < last => {
                let why = "the ledger shows that another copy has come further, or was adopted";
                Err(explain(self.file(), old_copy(why)))
            }
            _ => Ok(()),
        }
    }

    /// Gives a store from another machine a new generation, and a witness here. It must then be
    /// opened again. Any other store is left as it is.
    pub(crate) async fn adopt(self) -> Result<(), Error> {
        if !self.shared.witness.is_missing() {
            return Ok(());
        }
        self.blocking(|shared| {
            let owner = shared.owner.next_generation();
            Witness::create(&shared.file, owner);
            db::commit(&mut shared.writer.lock(), |db, _| owner.save(db))
        })
        .await?;
        self.synced().await
    }
}
