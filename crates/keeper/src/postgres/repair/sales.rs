//! Rebuilds damaged rows of `sale` and `received`, so that the books balance again.
//!
//! A hub's takings show what was received there, and the balance shows the rest. A figure is confirmed
//! if it fits its damaged row's checksum, or if it is the only one that the balance lacks.

use std::collections::BTreeMap;

use meterline_orders::Item;
use meterline_protocol::{AccountId, AccountIndex, Amount, HubId};
use tokio_postgres::Row;

use super::{Repair, Result};
use crate::{
    postgres::{
        checksum::check_sums,
        records::{SALES, is_all_zeros, read_sales},
        writes::{ReceivedWrite, SaleWrite},
    },
    sales::{Day, Totals},
};

pub const ADD_SALE: &str = "
    INSERT INTO sale AS s SELECT day, route, model, hub, account, calls, charged, written_off, checksum
    FROM unnest($1::sale_write[]) ON CONFLICT ON CONSTRAINT sale_pkey DO UPDATE
    SET charged = s.charged + excluded.charged, checksum = s.checksum + excluded.checksum";
const ADD_RECEIVED: &str =
    "INSERT INTO received SELECT day, hub, amount, checksum FROM unnest($1::received_write[])";
const UNBOOKED_TAKINGS: &str = "
    SELECT ((SELECT coalesce(sum(total), 0) FROM hub WHERE id = $1)
        - (SELECT coalesce(sum(amount), 0) FROM received WHERE hub = $1))::int8";

/// No account has this id.
const NOBODY: AccountId = AccountId { hub: HubId(u16::MAX), index: AccountIndex(u32::MAX) };

/// The damaged rows of one kind become one row. The last kind gets what balances the books.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Received { hub: i32 },
    Refund { hub: i32, account: i64 },
    Sale,
}

impl Repair {
    pub(super) async fn damaged_sales(&self) -> Result<Vec<Row>> {
        self.find_sales(|row| read_sales(vec![row.clone()]).is_ok()).await
    }

    async fn find_sales(&self, is_sound: impl Fn(&Row) -> bool) -> Result<Vec<Row>> {
        let (first, last) = (format!("({})", i32::MIN), i32::MAX.to_string());
        self.find(
            &SALES.replace("$1", &first).replace("$2", &last).replace("$3", "false"),
            is_sound,
        )
        .await
    }

    /// What no signer was found for must not stop the instances again.
    pub(super) async fn book_lost_money(&mut self) -> Result<()> {
        let charged @ 1.. = self.imbalance().await? else { return Ok(()) };
        let totals = Totals { charged, calls: 0, written_off: 0 };
        let write = SaleWrite::new(0, Day::today(), &Item::new("unknown", None), NOBODY, totals);
        self.db.query(ADD_SALE, &[&vec![write]]).await?;
        self.done.push(format!(
            "{charged} was in rows that are lost, and is booked today on the route `unknown`. Whose it \
             was is unknown, and so is whether it had been charged or was still credit."
        ));
        Ok(())
    }

    pub(super) async fn sales(&mut self) -> Result<()> {
        let mut kinds = BTreeMap::<Kind, Vec<Row>>::new();
        let mut damaged = self.damaged_sales().await?;
        if damaged.is_empty() && self.imbalance().await? != 0 {
            damaged = self.find_sales(|row| !is_all_zeros(row)).await?;
        }
        for row in damaged {
            kinds.entry(self.drop_sale(&row).await?).or_default().push(row);
        }
        let mut are_others_confirmed = true;
        while let Some((kind, rows)) = kinds.pop_first() {
            let amount = match (kind, kinds.is_empty()) {
                (Kind::Received { .. }, true) => -self.imbalance().await?,
                (Kind::Received { hub }, false) => {
                    self.db.query(UNBOOKED_TAKINGS, &[&hub]).await?[0].try_get(0)?
                }
                (_, true) => self.imbalance().await?,
                (_, false) => rows.iter().map(|row| row.get(3)).fold(0, i64::saturating_add),
            };
            let fits = matches!(&rows[..], [row] if fits(row, amount));
            let booked = self.book(kind, &rows[0], amount, fits).await?;
            let is_confirmed = fits || (kinds.is_empty() && are_others_confirmed);
            let doubt = match (fits, is_confirmed) {
                (true, _) => "",
                (_, true) => " Whether it has its true day, hub, account and route is unknown.",
                _ => {
                    " Whether that is its true amount is unknown, and so are its day, hub and route."
                }
            };
            are_others_confirmed &= is_confirmed;
            let count = rows.len();
            self.done.push(format!(
                "In place of {count} damaged, the books have one row: {booked}.{doubt}"
            ));
        }
        Ok(())
    }

    async fn drop_sale(&self, row: &Row) -> Result<Kind> {
        let (day, hub): (i32, i32) = (row.try_get(0)?, row.try_get(1)?);
        let Some(account) = row.try_get::<_, Option<i64>>(8)? else {
            self.db
                .query("DELETE FROM received WHERE (day, hub) = ($1, $2)", &[&day, &hub])
                .await?;
            return Ok(Kind::Received { hub });
        };
        let (route, model): (&str, &str) = (row.try_get(6)?, row.try_get(7)?);
        let sql = "DELETE FROM sale WHERE (day, hub, account, route, model) = ($1, $2, $3, $4, $5)";
        self.db.query(sql, &[&day, &hub, &account, &route, &model]).await?;
        Ok(if *route == *Item::refund().route { Kind::Refund { hub, account } } else { Kind::Sale })
    }

    /// If the amount `fits`, all else in the row was sound.
    async fn book(&self, kind: Kind, row: &Row, amount: i64, fits: bool) -> Result<String> {
        let day = Day(row.try_get::<_, i32>(0)?.cast_unsigned());
        let hub = HubId(row.try_get::<_, i32>(1)? as u16);
        let Some(index) = row.try_get::<_, Option<i64>>(8)? else {
            let amount = Amount(amount.max(0).unsigned_abs());
            self.db.query(ADD_RECEIVED, &[&vec![ReceivedWrite::new(0, day, hub, amount)]]).await?;
            return Ok(format!("{amount} received at hub {hub}"));
        };
        let mut totals = Totals { charged: amount, calls: 0, written_off: 0 };
        let mut item = if kind == Kind::Sale { Item::new("unknown", None) } else { Item::refund() };
        if fits {
            let model: &str = row.try_get(7)?;
            item = Item::new(row.try_get(6)?, Some(model).filter(|it| !it.is_empty()));
            totals.calls = row.try_get::<_, i64>(4)?.try_into().unwrap_or(i32::MAX);
            totals.written_off = row.try_get::<_, i64>(5)?.cast_unsigned();
        }
        let account = AccountId { hub, index: AccountIndex(index as u32) };
        self.db.query(ADD_SALE, &[&vec![SaleWrite::new(0, day, &item, account, totals)]]).await?;
        Ok(format!("{amount} on the route `{}`", item.route))
    }
}

/// Whether the row would be sound with this amount.
fn fits(row: &Row, amount: i64) -> bool {
    let (day, hub, checksum): (i32, i32, i64) = (row.get(0), row.get(1), row.get(2));
    let checked = match row.get::<_, Option<i64>>(8) {
        None => check_sums("received", (day, hub), &[amount], checksum),
        Some(account) => {
            let key = (day, row.get::<_, &str>(6), row.get::<_, &str>(7), hub, account);
            check_sums("sale", key, &[row.get(4), amount, row.get(5)], checksum)
        }
    };
    checked.is_ok()
}
