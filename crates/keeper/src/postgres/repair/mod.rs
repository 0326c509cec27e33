//! Puts a database with damaged rows back into use, and says what that has cost.
//!
//! A damaged row of a signer or a call stops only that signer, who is *set aside* until this has run.
//! Any other stops every instance. A row is rebuilt from what the others say, or else dropped.

mod accounts;
mod losses;
mod opening;
mod refunds;
mod sales;
mod signers;

use std::time::Duration;

use meterline_client::Provider;
use meterline_protocol::{Amount, Epoch, HubId, PublicKey};
use tokio::time::Instant;
use tokio_postgres::Row;

use super::{
    Database, Result, Shared,
    checksum::{is_sealed, of_sums},
    connection::Connection,
    head, hubs,
    signer::Signer,
};
use crate::{Error, exposure::Takings, store::HubView};

const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Revenue that is numbered beyond its hub's last commit would be added to the takings again and again.
const RENUMBER: &str = "
    UPDATE hub SET log_end = last + 1 FROM (
        SELECT hub, max(log_id) AS last
        FROM (SELECT hub, log_id FROM revenue UNION ALL SELECT hub, log_id FROM receipt) ids GROUP BY hub) l
    WHERE l.hub = id AND last >= log_end RETURNING id";

impl Shared {
    pub fn note_set_aside(&self, signer: PublicKey) {
        let warned = &mut self.figures.lock().warned_of_damage;
        if warned.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
            *warned = Some(Instant::now());
            tracing::error!(
                %signer,
                "a row of the table `signer` or `call` is damaged, so this signer is not served: \
                 run `meterline repair-store`"
            );
        }
    }
}

impl Database {
    /// Returns a sentence for each repair. It is one transaction, and instances may be selling.
    pub(crate) async fn repair(&self, provider: &Provider) -> Result<Vec<String>, Error> {
        let explain = |fault| {
            match fault {
                super::Fault::Damaged(why) => super::Fault::Refused(head::beyond_repair(&why)),
                other => other,
            }
            .explain(self.url())
        };
        let db = self.shared.target.connect().await.map_err(explain)?;
        let mut repair = Repair::new(db, self.instance());
        let unlisted = repair.unlisted_accounts().await.map_err(explain)?;
        repair.unlisted = accounts::look_up(provider, unlisted).await?;
        if let Some(ancestors) = repair.ancestors().await.map_err(explain)? {
            let origin = ancestors.first().copied().unwrap_or(self.instance());
            let booked = repair.refunds_in_doubt().await.map_err(explain)?;
            repair.unsent = refunds::find_unsent(provider, origin, booked).await?;
        }
        Box::pin(repair.run()).await.map_err(explain)
    }
}

struct Repair {
    db: Connection,
    /// The store's.
    name: u64,
    done: Vec<String>,
    unlisted: accounts::Unlisted,
    unsent: refunds::Refunded,
}

impl Repair {
    fn new(db: Connection, name: u64) -> Self {
        Self {
            db,
            name,
            done: Vec::new(),
            unlisted: accounts::Unlisted::new(),
            unsent: refunds::Refunded::new(),
        }
    }

    async fn run(mut self) -> Result<Vec<String>> {
        head::begin_alone(&self.db).await?;
        self.signers().await?;
        self.sales().await?;
        self.book_lost_money().await?;
        self.receipts().await?;
        let sql = "UPDATE store SET refusal = NULL WHERE starts_with(refusal, $1)";
        self.db.query(sql, &[&head::DAMAGED]).await?;
        self.memory_of_payments().await?;
        self.counts().await?;
        self.db.script("COMMIT").await.map(|()| self.done)
    }

    /// Goes through a table of any size, and returns the rows that are not sound.
    async fn find(&self, select: &str, is_sound: impl Fn(&Row) -> bool) -> Result<Vec<Row>> {
        self.db.script(&format!("DECLARE scan NO SCROLL CURSOR FOR {select}")).await?;
        let mut found = Vec::new();
        while let rows = self.db.query_once("FETCH 4096 FROM scan").await?
            && !rows.is_empty()
        {
            found.extend(rows.into_iter().filter(|row| !is_sound(row)));
        }
        self.db.script("CLOSE scan").await.map(|()| found)
    }

    /// Drops the rows of `table` that are not sound. They have these `columns`, after their place.
    async fn drop_unsound(
        &self,
        table: &str,
        columns: &str,
        is_sound: impl Fn(&Row) -> bool,
    ) -> Result<Vec<Row>> {
        let rows =
            self.find(&format!("SELECT ctid::text, {columns} FROM {table}"), is_sound).await?;
        for row in &rows {
            let place: &str = row.try_get(0)?;
            self.db.script(&format!("DELETE FROM {table} WHERE ctid = '{place}'")).await?;
        }
        Ok(rows)
    }

    /// It is `None` if their record is damaged.
    async fn ancestors(&self) -> Result<Option<Vec<u64>>> {
        Ok(head::ancestors(&self.db.query(head::READ_ANCESTORS, &[]).await?, self.name).ok())
    }

    async fn imbalance(&self) -> Result<i64> {
        Ok(self.db.query(super::records::IMBALANCE, &[]).await?[0].try_get(0)?)
    }

    async fn receipts(&mut self) -> Result<()> {
        let key = |row: &Row| -> (i32, i64, i64) { (row.get(1), row.get(2), row.get(3)) };
        let is_sound = |row: &Row| is_sealed(key(row), row.get(4));
        for row in self.drop_unsound("receipt", "hub, account, epoch, body", is_sound).await? {
            let (hub, account, epoch) = key(&row);
            self.done.push(format!(
                "A receipt of account {hub}/{account} is dropped. The root of epoch {epoch} pays it \
                 all the same, and so does any later receipt."
            ));
        }
        Ok(())
    }

    /// Without one of these rows, the store could take a payment twice. So it becomes a backup of itself.
    async fn memory_of_payments(&mut self) -> Result<()> {
        let by_key = |row: &Row| is_sealed(row.get::<_, &[u8]>(1), row.get(2));
        let mut dropped = self.drop_unsound("step", "key, body", by_key).await?;
        dropped.extend(self.drop_unsound("attempt", "key, body", by_key).await?);
        let by_name = |row: &Row| match row.get(1) {
            head::SERVER_RUN => true,
            name => is_sealed(name, row.get(2)),
        };
        for row in self.drop_unsound("record", "name, body", by_name).await? {
            match row.try_get::<_, &str>(1)? {
                name if name.starts_with("memo ") || name.starts_with("proofs ") => self
                    .done
                    .push(format!("The record `{name}` is dropped, and will be made again.")),
                _ => dropped.push(row),
            }
        }
        let by_sums = |row: &Row| {
            let key: (i32, i64) = (row.get(1), row.get(2));
            of_sums(key, &[row.get(3)]) == row.get::<_, i64>(4)
        };
        dropped.extend(self.drop_unsound("pair", "hub, account, taken, checksum", by_sums).await?);
        let by_hub = |row: &Row| is_sealed(HubId(row.get::<_, i32>(0) as u16), row.get(1));
        for row in
            self.find("SELECT id, recoveries FROM hub WHERE recoveries IS NOT NULL", by_hub).await?
        {
            let id: i32 = row.try_get(0)?;
            self.db.query("UPDATE hub SET recoveries = NULL WHERE id = $1", &[&id]).await?;
            dropped.push(row);
        }
        if !dropped.is_empty() {
            head::refuse(&self.db, &head::old_copy("damaged rows were dropped from it")).await?;
            self.done.push(
                "Some records of earlier payments are dropped. Stop all instances, run `meterline \
                 forget-store`, and start them again. Payers keep their credit, as from a backup of this moment."
                    .into(),
            );
        }
        Ok(())
    }

    async fn counts(&mut self) -> Result<()> {
        let db = &self.db;
        for row in db.query(RENUMBER, &[]).await? {
            let id: i32 = row.try_get(0)?;
            self.done.push(format!("The commits at hub {id} are numbered on from the highest."));
        }
        let rows = db.query("SELECT * FROM hub_with_revenue ORDER BY id", &[]).await?;
        for rows in rows.chunk_by(hubs::is_same_hub).filter(|rows| hubs::view(rows).is_err()) {
            let (id, column): (i32, i64) = (rows[0].try_get(0)?, rows[0].try_get(3)?);
            // The pairs' takings show which of the two totals is the wrong one.
            let sql = "SELECT coalesce(sum(taken), 0)::int8 FROM pair WHERE hub = $1";
            let by_pairs: i64 = db.query(sql, &[&id]).await?[0].try_get(0)?;
            if let Ok(total) = hubs::add_up(rows).map(|it| it.0.total.0.cast_signed())
                && total.abs_diff(by_pairs) <= column.abs_diff(by_pairs)
            {
                db.query("UPDATE hub SET total = $2 WHERE id = $1", &[&id, &total]).await?;
                self.done.push(format!("The takings at hub {id} are added up again."));
                continue;
            }
            let fence = db.query("SELECT fence FROM hub WHERE id = $1 FOR UPDATE", &[&id]).await?;
            let fence = fence[0].try_get::<_, Option<i64>>(0)?.map(|it| Epoch(it as u32));
            let mut takings =
                Takings { total: Amount(column.cast_unsigned()), fence, ..Takings::default() };
            let sql =
                "SELECT epoch, sum(taken)::int8 FROM pair WHERE hub = $1 AND epoch > 0 GROUP BY 1";
            for row in db.query(sql, &[&id]).await? {
                let (epoch, taken): (i64, i64) = (row.try_get(0)?, row.try_get(1)?);
                takings.by_epoch.insert(Epoch(epoch as u32), Amount(taken.cast_unsigned()));
            }
            let body = hubs::body(hubs::id(id)?, &HubView { takings, ..HubView::default() });
            db.query(
                "UPDATE hub SET version = version + 1, body = $2 WHERE id = $1",
                &[&id, &body],
            )
            .await?;
            db.query("DELETE FROM revenue WHERE hub = $1", &[&id]).await?;
            self.done.push(format!(
                "The count at hub {id} starts again, so if that hub is dishonest it can take one more cap."
            ));
        }
        Ok(())
    }
}
