//! The keeper's small records, and the sales.

use std::{collections::BTreeMap, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_client::ExitProof;
use meterline_protocol::{AccountId, AccountIndex, Amount, HubId};
use tokio_postgres::Row;

use super::{
    Database, Fault, Result, Shared,
    checksum::{check_sums, damaged, is_sealed, seal, unseal},
    hubs,
};
use crate::sales::{Day, Item, Sales, Totals};

const READ: &str = "SELECT body, version FROM record WHERE name = $1";
/// With `$3` it adds rows that have no day: each hub's takings, and the sum of all credit.
pub const SALES: &str = "
    SELECT day, hub, checksum, charged, calls, written_off, route, model, account FROM sale
    WHERE day BETWEEN $1::int8 AND $2::int8
    UNION ALL SELECT day, hub, checksum, amount, NULL, NULL, NULL, NULL, NULL FROM received
    WHERE day BETWEEN $1 AND $2
    UNION ALL SELECT NULL, id, NULL, total, NULL, NULL, NULL, NULL, NULL FROM hub WHERE $3
    UNION ALL SELECT NULL, NULL, NULL, (SELECT coalesce(sum(unspent), 0)::int8 FROM signer),
        NULL, NULL, NULL, NULL, NULL WHERE $3";

/// All that was received, less all that was charged or is credit, which is zero in a sound store. Then
/// comes the number of rows that it took to tell.
pub const IMBALANCE: &str = "
    SELECT least(greatest(coalesce(sum(amount), 0), -9e18), 9e18)::int8, count(*)
    FROM (SELECT amount::numeric FROM received
        UNION ALL SELECT -charged::numeric FROM sale UNION ALL SELECT -unspent::numeric FROM signer) t";

impl Database {
    /// Reads or atomically changes a small record by which instances tell each other what is not
    /// about money. It starts out as the default, also after a migration or damage.
    pub async fn update_memo<R: BorshSerialize + BorshDeserialize + Default, T>(
        &self,
        name: &str,
        change: impl Fn(&mut R) -> T,
    ) -> std::result::Result<T, crate::Error> {
        self.shared.checked(self.shared.update_record(&memo_name(name), change)).await
    }
}

fn is_memo(name: &str) -> bool {
    name.starts_with(&memo_name(""))
}

pub fn memo_name(name: &str) -> String {
    format!("memo {name}")
}

impl Shared {
    /// Changes a record atomically. It writes only if something changed.
    pub async fn update_record<R: BorshSerialize + BorshDeserialize + Default, T>(
        &self,
        name: &str,
        change: impl Fn(&mut R) -> T,
    ) -> Result<T> {
        let mut turn = self.records.turn().await?;
        loop {
            let rows = turn.query(READ, &[&name]).await?;
            let (mut record, version): (R, i64) = match rows.first() {
                Some(row) if is_memo(name) && !is_sealed(name, row.try_get(0)?) => {
                    tracing::warn!(name, "a record is damaged, and starts afresh");
                    (R::default(), row.try_get(1)?)
                }
                Some(row) => (unseal("record", name, row.try_get(0)?)?, row.try_get(1)?),
                None => Default::default(),
            };
            let before = seal(name, &record);
            let value = change(&mut record);
            let body = seal(name, &record);
            if body == before {
                return Ok(value);
            }
            let sql = "SELECT save_record($1, $2, $3, $4, $5, $6), now_ms()";
            match turn.commit(sql, &[&name, &version, &body]).await {
                Err(Fault::Conflict) => {}
                outcome => return outcome.map(|_| value),
            }
        }
    }

    pub async fn exit_proofs(&self, hub: HubId) -> Result<Vec<ExitProof>> {
        let name = format!("proofs {hub}");
        let rows = self.reads.query("SELECT body FROM record WHERE name = $1", &[&name]).await?;
        let Some(row) = rows.first() else { return Ok(Vec::new()) };
        Ok(unseal("record", name, row.try_get(0)?).unwrap_or_else(|_| {
            tracing::warn!(%hub, "saved proofs are damaged, and will be fetched again");
            Vec::new()
        }))
    }

    pub async fn save_exit_proofs(&self, hub: HubId, proofs: &[ExitProof]) -> Result<()> {
        let name = format!("proofs {hub}");
        let sql =
            "INSERT INTO record VALUES ($1, 1, $2) ON CONFLICT (name) DO UPDATE SET body = $2";
        self.scans.query(sql, &[&name, &seal(&name, proofs)]).await.map(drop)
    }

    pub async fn sales(&self, days: RangeInclusive<Day>) -> Result<BTreeMap<Day, Sales>> {
        let [first, last] = [days.start(), days.end()].map(|day| i64::from(day.0));
        let rows = self.scans.query(SALES, &[&first, &last, &false]).await?;
        if rows.iter().any(is_all_zeros)
            && self.scans.query(IMBALANCE, &[]).await?[0].try_get::<_, i64>(0)? != 0
        {
            return Err(damaged("sale"));
        }
        read_sales(rows)
    }
}

/// Such a row of [`SALES`] passes its linear checksum, so only the books' balance shows whether it is sound.
pub fn is_all_zeros(row: &Row) -> bool {
    [2, 3].map(|column| row.get::<_, i64>(column)) == [0, 0]
}

pub fn read_sales(rows: Vec<Row>) -> Result<BTreeMap<Day, Sales>> {
    let mut all = BTreeMap::<Day, Sales>::new();
    for row in rows {
        let (day, hub): (i32, i32) = (row.try_get(0)?, row.try_get(1)?);
        let (checksum, amount): (i64, i64) = (row.try_get(2)?, row.try_get(3)?);
        let sales = all.entry(Day(day.cast_unsigned())).or_default();
        let Some(calls) = row.try_get::<_, Option<i64>>(4)? else {
            check_sums("received", (day, hub), &[amount], checksum)?;
            sales.receive(hubs::id(hub)?, Amount(amount.cast_unsigned()));
            continue;
        };
        let (route, model): (&str, &str) = (row.try_get(6)?, row.try_get(7)?);
        let (written_off, account): (i64, i64) = (row.try_get(5)?, row.try_get(8)?);
        let key = (day, route, model, hub, account);
        check_sums("sale", key, &[calls, amount, written_off], checksum)?;
        let calls = calls.try_into().unwrap_or(i32::MAX);
        let totals = Totals { charged: amount, calls, written_off: written_off.cast_unsigned() };
        let account = AccountId { hub: hubs::id(hub)?, index: AccountIndex(account as u32) };
        sales.sell(Item::new(route, Some(model).filter(|it| !it.is_empty())), [(account, totals)]);
    }
    Ok(all)
}
