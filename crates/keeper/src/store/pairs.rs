//! Each pair's [`PairRecord`], if it has one.

use meterline_protocol::{AccountId, AccountIndex, HubId};
use rusqlite::Connection;

use super::{
    Store,
    db::{self, Table},
};
use crate::{Error, recovery::PairRecord};

/// A record's id in [`Table::Meta`] has this bit, above the hub's number and the account's.
const PAIRS: u64 = 1 << 48;

pub fn all(db: &Connection) -> db::Result<Vec<(AccountId, PairRecord)>> {
    let mut select = db.prepare("SELECT id FROM meta WHERE id BETWEEN ?1 AND 2 * ?1 - 1")?;
    let rows = select.query_and_then([PAIRS.cast_signed()], |row| {
        let id = row.get::<_, i64>(0)?.cast_unsigned();
        let account = AccountId { hub: HubId((id >> 32) as u16), index: AccountIndex(id as u32) };
        Ok((account, db::get(db, Table::Meta, id)?))
    })?;
    rows.collect()
}

impl Store {
    pub(crate) async fn update_pair<T: Send + 'static>(
        &self,
        AccountId { hub, index }: AccountId,
        change: impl Fn(&mut PairRecord) -> T + Send + 'static,
    ) -> Result<T, Error> {
        self.update_meta(PAIRS | u64::from(hub.0) << 32 | u64::from(index.0), change).await
    }
}
