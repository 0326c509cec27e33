//! The file's [memos](Memo).

use meterline_protocol::encode;
use rusqlite::Connection;

use super::{
    Store,
    db::{self, Table},
};
use crate::{Error, storage::Memo};

fn load<M: Memo>(db: &Connection) -> db::Result<M> {
    match db::has(db, Table::Meta, M::ID)?.then(|| db::get(db, Table::Meta, M::ID)) {
        None => Ok(M::default()),
        Some(Err(db::Fault::Damaged(why))) => {
            tracing::warn!(name = M::NAME, why, "a record is damaged, and starts afresh");
            Ok(M::default())
        }
        Some(loaded) => loaded,
    }
}

impl Store {
    /// A caller that changes nothing takes no lock.
    pub(crate) async fn update_memo<M: Memo, T: Send + 'static>(
        &self,
        change: impl Fn(&mut M) -> T + Send + 'static,
    ) -> Result<T, Error> {
        self.blocking(move |shared| {
            let mut db = shared.writer.lock();
            let mut memo = load(&db)?;
            let (before, value) = (encode(&memo), change(&mut memo));
            if encode(&memo) == before {
                return Ok(value);
            }
            let save = |db: &Connection, _: &mut _| {
                let mut memo = load(db)?;
                let value = change(&mut memo);
                db::put(db, Table::Meta, M::ID, &memo).map(|_| value)
            };
            Ok(db::commit(&mut db, save)?.0)
        })
        .await
    }
}
