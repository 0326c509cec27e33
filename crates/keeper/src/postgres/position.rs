//! The database's position, which the ledger records so that every instance can tell an old copy.

use meterline_protocol::ledger::StorePosition;
use tokio_postgres::Row;

use super::{
    Database, Fault, Result, Shared,
    head::{self, Head},
};
use crate::Error;

macro_rules! select {
    () => {
        "SELECT records + (SELECT coalesce(sum(records), 0) FROM session)::int8 FROM store"
    };
}

pub const READ: &str = select!();
/// A server that has restarted shows commits which its standby may lack. A write waits for them all.
const READ_REPLICATED: &str =
    concat!("WITH written AS (UPDATE store SET records = records) ", select!());

/// What [`READ`] has found.
pub fn read(head: &Head, rows: &[Row]) -> Result<StorePosition> {
    Ok(head.position(rows[0].try_get(0)?))
}

impl Database {
    async fn read_position(&self, sql: &'static str) -> Result<StorePosition, Error> {
        let Shared { records, target, .. } = &*self.shared;
        self.shared.checked(async { read(&target.head, &records.query(sql, &[]).await?) }).await
    }

    pub async fn position(&self) -> Result<StorePosition, Error> {
        self.read_position(READ).await
    }

    pub(crate) async fn replicated_position(&self) -> Result<StorePosition, Error> {
        self.read_position(READ_REPLICATED).await
    }

    pub(crate) async fn ancestors(&self) -> Result<Vec<u64>, Error> {
        let read = async {
            let rows = self.shared.records.query(head::READ_ANCESTORS, &[]).await?;
            head::ancestors(&rows, self.instance())
        };
        self.shared.checked(read).await
    }

    /// Fails if some copy of this store has come further than this one.
    pub(crate) async fn check_position(&self, last: Option<StorePosition>) -> Result<(), Error> {
        if !self.read_position(READ).await?.is_behind(last) {
            return Ok(());
        }
        // That may have been a former primary's position.
        let target = &self.shared.target;
        let confirm = async {
            let refusal = target.head.refuse_if_behind(&target.connect().await?, last).await?;
            refusal.map(Fault::Refused).map_or(Ok(()), Err)
        };
        self.shared.checked(confirm).await
    }
}
