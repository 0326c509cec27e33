//! The database's position, which the ledger records so that every instance can tell an old copy.

use meterline_protocol::ledger::StorePosition;
use tokio_postgres::Row;

use super::{
    Database, Fault, Result, Shared,
    checksum::{seal, unseal},
    head::Head,
};
use crate::{Error, leap::Leap};

const LEAP: &str = "leap";

macro_rules! select {
    () => {
        "SELECT records + (SELECT coalesce(sum(records), 0) FROM session)::int8,
            (SELECT body FROM record WHERE name = 'leap') FROM store"
    };
}

pub const READ: &str = select!();
/// A server that has restarted shows commits which its standby may lack. A write waits for them all.
const READ_REPLICATED: &str =
    concat!("WITH written AS (UPDATE store SET records = records) ", select!());
const MAKE_LEAP: &str = "
    WITH made AS (
        INSERT INTO record AS r VALUES ('leap', 1, $2) ON CONFLICT (name) DO UPDATE SET body = $2
        WHERE r.body = $1 RETURNING true)
    UPDATE store SET records = records + $3 WHERE EXISTS (SELECT FROM made) RETURNING true";

/// What [`READ`] has found.
pub fn read(head: &Head, rows: &[Row]) -> Result<(StorePosition, Leap)> {
    let leap = rows[0].try_get::<_, Option<&[u8]>>(1)?.map(|body| unseal("record", LEAP, body));
    Ok((head.position(rows[0].try_get(0)?), leap.transpose()?.unwrap_or_default()))
}

impl Database {
    async fn read_position(&self, sql: &'static str) -> Result<(StorePosition, Leap), Error> {
        let Shared { records, target, .. } = &*self.shared;
        self.shared.checked(async { read(&target.head, &records.query(sql, &[]).await?) }).await
    }

    pub async fn position(&self) -> Result<StorePosition, Error> {
        Ok(self.read_position(READ).await?.0)
    }

    pub(crate) async fn replicated_position(&self) -> Result<StorePosition, Error> {
        Ok(self.read_position(READ_REPLICATED).await?.0)
    }

    pub(crate) async fn last_leap(&self) -> Result<Leap, Error> {
        Ok(self.read_position(READ).await?.1)
    }

    pub(crate) async fn leap(&self, last: Leap, next: Leap) -> Result<bool, Error> {
        let (distance, bodies) =
            (next.distance.cast_signed(), [last, next].map(|it| seal(LEAP, &it)));
        let make = async {
            self.shared.records.query(MAKE_LEAP, &[&bodies[0], &bodies[1], &distance]).await
        };
        Ok(!self.shared.checked(make).await?.is_empty())
    }

    /// Fails if some copy of this store has come further than this one.
    pub(crate) async fn check_position(&self, last: Option<StorePosition>) -> Result<(), Error> {
        let (ours, leap) = self.read_position(READ).await?;
        if !leap.shows_another_copy(ours, last) {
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
