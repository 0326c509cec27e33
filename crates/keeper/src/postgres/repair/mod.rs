//! Puts a database with damaged rows back into use, and says what that has cost.
//!
//! A damaged row of a signer or a call stops only that signer, who is *set aside* until this has run.
//! Any other stops every instance. A row is rebuilt from what the others say, or else dropped.

mod accounts;
mod sales;

use std::{collections::BTreeSet, time::Duration};

use meterline_client::Provider;
use meterline_host::{Os, System};
use meterline_orders::{Balance, Call, CallId, Rows, State};
use meterline_protocol::{Amount, Epoch, HubId, PublicKey};
use tokio::time::Instant;
use tokio_postgres::Row;

use super::{
    Database, Result, Shared,
    checksum::{decode, encode, is_sealed, of_sums, unseal},
    connection::Connection,
    head, hubs,
    signer::{self, Signer},
};
use crate::{Error, exposure::Takings, store::HubView};

const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// All that was received, less all that was charged or is credit. It is zero in a sound store.
const IMBALANCE: &str = "
    SELECT ((SELECT coalesce(sum(amount), 0) FROM received) - (SELECT coalesce(sum(charged), 0) FROM sale)
        - (SELECT coalesce(sum(unspent), 0) FROM signer))::int8";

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
        let mut repair = Repair { db, done: Vec::new(), unlisted: accounts::Unlisted::new() };
        let unlisted = repair.unlisted_accounts().await.map_err(explain)?;
        repair.unlisted = accounts::look_up(provider, unlisted).await?;
        Box::pin(repair.run()).await.map_err(explain)
    }
}

struct Repair {
    db: Connection,
    done: Vec<String>,
    unlisted: accounts::Unlisted,
}

impl Repair {
    async fn run(mut self) -> Result<Vec<String>> {
        head::begin_alone(&self.db).await?;
        let is_any_sale_damaged = !self.damaged_sales().await?.is_empty();
        self.signers(!is_any_sale_damaged).await?;
        self.sales().await?;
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

    async fn imbalance(&self) -> Result<i64> {
        Ok(self.db.query(IMBALANCE, &[]).await?[0].try_get(0)?)
    }

    async fn signers(&mut self, are_sales_sound: bool) -> Result<()> {
        let is_sound = |row: &Row| {
            let signer = Signer::read_unless_damaged(row.get(0), row.get(1));
            signer.is_some_and(|it| it.rows.balance.unspent.0.cast_signed() == row.get::<_, i64>(2))
        };
        let mut rows = self.find("SELECT key, body, unspent FROM signer", is_sound).await?;
        let calls = "SELECT signer, id, c.body, key FROM call c LEFT JOIN signer ON key = signer";
        let is_sound =
            |row: &Row| read_call(row).is_some() && row.get::<_, Option<&[u8]>>(3).is_some();
        rows.extend(self.find(calls, is_sound).await?);
        let do_books_agree = are_sales_sound && self.imbalance().await? == 0;
        for key in BTreeSet::<&[u8]>::from_iter(rows.iter().map(|row| row.get(0))) {
            self.signer(decode("signer", key)?, do_books_agree).await?;
        }
        Ok(())
    }

    /// It keeps the calls that have ended, so that their answers can be fetched. The others cost nothing.
    async fn signer(&mut self, key: PublicKey, do_books_agree: bool) -> Result<()> {
        let (db, bytes) = (&self.db, encode(&key));
        db.query("INSERT INTO signer (key) VALUES ($1) ON CONFLICT DO NOTHING", &[&bytes]).await?;
        let sql = "SELECT body, unspent, is_undecided OR is_refunding, now_ms() FROM signer
                   WHERE key = $1 FOR UPDATE";
        let row = db.query(sql, &[&bytes]).await?.remove(0);
        let now_ms = row.try_get::<_, i64>(3)?.cast_unsigned();
        let mut said = String::new();
        let mut rows = match Signer::read(key, 0, row.try_get(0)?) {
            Ok(signer) => signer.rows,
            Err(_) => {
                let unspent = row.try_get::<_, i64>(1)?.try_into().map_or(Amount::ZERO, Amount);
                let mut rows = Rows::with_credit(unspent);
                rows.restore(now_ms);
                self.recall(key, &mut rows).await?;
                rows.balance.changed_s = (now_ms / 1000) as u32;
                if !do_books_agree {
                    said += " The books do not confirm that, so it buys work and is not refunded.";
                } else if !db.query(head::READ_ANCESTORS, &[]).await?.is_empty() {
                    said += " How much of that a backup brought back is unknown, so it buys work, and \
                             is refunded only after `meterline refunds --release`.";
                } else {
                    rows.balance.pledged = Amount::ZERO;
                }
                if row.try_get(2)? {
                    said += " A payment or a refund was under way, whose outcome is unknown.";
                }
                rows
            }
        };
        let Balance { unspent, pledged, floor_ms, changed_s, .. } = rows.balance;
        rows.balance = Balance { unspent, pledged, floor_ms, changed_s, ..Balance::default() };
        rows.queue.clear();
        for row in
            db.query("SELECT signer, id, body FROM call WHERE signer = $1", &[&bytes]).await?
        {
            let id: &[u8] = row.try_get(1)?;
            match read_call(&row).filter(|it| matches!(it.1.state, State::Closed { .. })) {
                Some((id, call)) => drop(rows.calls.insert(id, call)),
                None => {
                    let dated_ms = decode("call", id).map_or(0, CallId::unix_ms);
                    let most = now_ms + meterline_orders::MAX_AHEAD_MS;
                    rows.balance.floor_ms = rows.balance.floor_ms.max(dated_ms.clamp(now_ms, most));
                    db.query("DELETE FROM call WHERE (id, signer) = ($1, $2)", &[&id, &bytes])
                        .await?;
                }
            }
        }
        db.query(signer::REPLACE, &[&vec![Signer::new(key, rows).write(0, 0)]]).await?;
        let version = Os.random().cast_signed() | 1 << 62;
        db.query("UPDATE signer SET version = $2 WHERE key = $1", &[&bytes, &version]).await?;
        self.done.push(format!("Signer {key} is served again, with {unspent} of credit.{said}"));
        Ok(())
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
        dropped.extend(self.drop_unsound("record", "name, body", by_name).await?);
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
        let rows = db.query("SELECT * FROM hub_with_revenue ORDER BY id", &[]).await?;
        for rows in rows.chunk_by(hubs::is_same_hub).filter(|rows| hubs::view(rows).is_err()) {
            let (id, column): (i32, i64) = (rows[0].try_get(0)?, rows[0].try_get(3)?);
            if let Ok((takings, _)) = hubs::add_up(rows) {
                let total = takings.total.0.cast_signed();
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

/// The row has its signer, its id and its body.
fn read_call(row: &Row) -> Option<(CallId, Box<Call>)> {
    let key: (PublicKey, CallId) =
        (decode("call", row.get(0)).ok()?, decode("call", row.get(1)).ok()?);
    Some((key.1, unseal("call", key, row.get(2)).ok()?))
}
