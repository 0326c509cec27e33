//! Each hub's count of exposure, and its receipts.

use std::collections::{BTreeMap, BTreeSet};

use meterline_protocol::{Amount, Epoch, HubId};
use tokio_postgres::Row;

use super::{
    Fault, Result, Shared,
    checksum::{check_sums, damaged, seal, unseal},
    connection::Parameters,
    saturating_int8,
    session::Turn,
};
use crate::{
    exposure::{HubRecord, Takings},
    recovery::Recoveries,
    store::{HubView, Kept},
};

const VIEWS: &str = "SELECT * FROM hub_with_revenue WHERE id BETWEEN $1 AND $2 ORDER BY id";
const WRITE: &str = "SELECT save_hub($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11), now_ms()";

pub fn id(column: i32) -> Result<HubId> {
    column.try_into().map(HubId).map_err(|_| damaged("hub"))
}

pub fn body(hub: HubId, view: &HubView) -> Vec<u8> {
    seal(hub, &(&view.takings, &view.record))
}

fn read_body(hub: HubId, body: Option<&[u8]>) -> Result<(Takings, HubRecord)> {
    body.map_or_else(|| Ok(Default::default()), |body| unseal("hub", hub, body))
}

/// A hub's takings with the right total, but without the newest revenue in their epochs.
pub fn for_adding(hub: HubId, body: Option<&[u8]>, total: i64) -> Result<Takings> {
    let (takings, _) = read_body(hub, body)?;
    match u64::try_from(total).map(Amount) {
        Ok(total) if total >= takings.total => Ok(Takings { total, ..takings }),
        _ => Err(damaged("hub")),
    }
}

/// Reads one hub, or all. Each comes with its version.
pub async fn read(
    turn: &mut Turn<'_>,
    hub: Option<HubId>,
) -> Result<BTreeMap<HubId, (HubView, i64)>> {
    let (first, last) = hub.map_or((0, i32::MAX), |hub| (hub.0.into(), hub.0.into()));
    let rows = turn.query(VIEWS, &[&first, &last]).await?;
    rows.chunk_by(is_same_hub).map(view).collect()
}

pub fn is_same_hub(one: &Row, next: &Row) -> bool {
    one.get::<_, i32>(0) == next.get::<_, i32>(0)
}

/// A hub's body, with its revenue added.
pub fn add_up(rows: &[Row]) -> Result<(Takings, HubRecord)> {
    let hub = id(rows[0].try_get(0)?)?;
    let (mut takings, record) = read_body(hub, rows[0].try_get(2)?)?;
    for row in rows {
        let Some(epoch) = row.try_get::<_, Option<i64>>(5)? else { continue };
        let sums: [i64; 2] = [row.try_get(6)?, row.try_get(7)?];
        check_sums("revenue", (i32::from(hub.0), epoch), &sums, row.try_get(8)?)?;
        let [amount, late] = sums.map(|sum| Amount(sum.cast_unsigned()));
        takings.try_add(Epoch(epoch as u32), amount, Amount::MAX);
        takings.late += late;
    }
    Ok((takings, record))
}

pub fn view(rows: &[Row]) -> Result<(HubId, (HubView, i64))> {
    let (hub, (takings, record)) = (id(rows[0].try_get(0)?)?, add_up(rows)?);
    let number = |column| rows[0].try_get::<usize, i64>(column);
    if number(3)?.cast_unsigned() != takings.total.0 {
        return Err(damaged("hub"));
    }
    Ok((hub, (HubView { takings, record, log_end: number(4)?.cast_unsigned() }, number(1)?)))
}

impl Shared {
    /// Payments that are committed meanwhile count as having come after the change. So it returns
    /// the limit up to which it may raise the takings, and is run again if they have used that room.
    /// Without `with_recoveries`, the change gets empty ones, and must leave them so.
    pub async fn update_hub<T>(
        &self,
        hub: HubId,
        with_recoveries: bool,
        change: impl Fn(&mut HubView, &mut Recoveries) -> (T, Amount),
    ) -> Result<T> {
        let (mut turn, id) = (self.records.turn().await?, i32::from(hub.0));
        loop {
            let found = read(&mut turn, Some(hub)).await?.remove(&hub);
            let (before, version) = found.unwrap_or_default();
            let mut given = Recoveries::default();
            if with_recoveries {
                let sql = "SELECT recoveries FROM hub WHERE id = $1 AND recoveries IS NOT NULL";
                if let Some(row) = turn.query(sql, &[&id]).await?.first() {
                    given = unseal("hub", hub, row.try_get(0)?)?;
                }
            }
            let (mut view, mut recoveries) = (before.clone(), given.clone());
            let (value, limit) = change(&mut view, &mut recoveries);
            let recoveries = (recoveries != given).then(|| seal(hub, &recoveries));
            let is_same = (&view.takings, &view.record) == (&before.takings, &before.record);
            if version > 0 && is_same && !with_recoveries {
                return Ok(value);
            }
            let rise = view.takings.total.0.cast_signed() - before.takings.total.0.cast_signed();
            let (body, fence) = (body(hub, &view), view.takings.fence.map(|it| i64::from(it.0)));
            let (folded, limit) = (before.log_end.cast_signed(), saturating_int8(limit.0));
            let row: Parameters =
                &[&id, &version, &body, &fence, &folded, &rise, &limit, &recoveries];
            match turn.commit(WRITE, row).await {
                Err(Fault::Conflict) => {}
                outcome => return outcome.map(|_| value),
            }
        }
    }

    /// All receipts of a hub that have not been [dropped](Self::drop_receipts), and its record.
    pub async fn kept(&self, hub: HubId) -> Result<(HubRecord, Vec<Kept>)> {
        let sql = "
            SELECT body, account, epoch, log_id FROM receipt WHERE hub = $1
            UNION ALL SELECT body, NULL, NULL, NULL FROM hub WHERE id = $1";
        let (id, mut record, mut kept) = (i32::from(hub.0), HubRecord::default(), Vec::new());
        for row in self.reads.query(sql, &[&id]).await? {
            let Some(account) = row.try_get::<_, Option<i64>>(1)? else {
                record = read_body(hub, row.try_get(0)?)?.1;
                continue;
            };
            let key = (id, account, row.try_get::<_, i64>(2)?);
            let (voucher, receipt) = unseal("receipt", key, row.try_get(0)?)?;
            kept.push(Kept { voucher, receipt, log_id: row.try_get::<_, i64>(3)?.cast_unsigned() });
        }
        Ok((record, kept))
    }

    /// Drops all receipts but the open ones, and each pair's highest covered one.
    pub async fn drop_receipts(&self, hub: HubId, record: &HubRecord) -> Result<()> {
        let sql =
            "SELECT account, epoch, log_id FROM receipt WHERE hub = $1 ORDER BY 1, total DESC";
        let (hub, mut covered) = (i32::from(hub.0), BTreeSet::new());
        let mut dropped = <(Vec<i64>, Vec<i64>, Vec<i64>)>::default();
        for row in self.scans.query(sql, &[&hub]).await? {
            let key @ (account, epoch, log_id): (i64, i64, i64) =
                (row.try_get(0)?, row.try_get(1)?, row.try_get(2)?);
            let (epoch, log_id) = (Epoch(epoch as u32), log_id.cast_unsigned());
            let is_highest_covered = record.is_covered(epoch, log_id) && covered.insert(account);
            if !is_highest_covered && !record.needs_receipt(epoch, log_id) {
                dropped.extend([key]);
            }
        }
        let sql = "
            DELETE FROM receipt r USING unnest($2::int8[], $3::int8[], $4::int8[]) AS d (a, e, l)
            WHERE (r.hub, r.account, r.epoch, r.log_id) = ($1, a, e, l)";
        self.scans.query(sql, &[&hub, &dropped.0, &dropped.1, &dropped.2]).await.map(drop)
    }
}
