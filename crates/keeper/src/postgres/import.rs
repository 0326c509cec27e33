//! Fills an empty database with the contents of an embedded store.
//!
//! The copy has a new generation, and refuses payments until the ledger has that generation. The
//! file is an old copy from that moment, so the two can never both sell.

use std::collections::BTreeSet;

use meterline_protocol::{Epoch, ledger::StorePosition};

use super::{
    Fault, Result, Url,
    batch::in_ascii,
    books,
    checksum::seal,
    connection::Connection,
    head::{self, Head, Owner},
    hubs, progress,
    recovery::{ADD_ATTEMPT, attempt_key, pair_name, request_name},
    signer::{self, Signer},
    writes::{AnswerWrite, PairWrite, ReceiptWrite, ReceivedWrite, SaleWrite, StepWrite},
};
use crate::{
    Error,
    recovery::UNANSWERED_DAYS,
    sales::Sales,
    store::{Export, Store},
};

const UNFINISHED: &str = "its migration was not finished: run `meterline migrate-store` again";
/// The record that says which file, at which position, the database was filled from.
const SOURCE: &str = "imported from";
/// This record says that every account with a sale was in a signer's row then. A conversion from
/// format 10 leaves no row for a payer with no credit.
const ALL_ROWS: &str = "imported all rows";
/// From this day on, every sale has had a signer's row. It finds nothing if that was always so.
pub const FIRST_DAY_WITH_ROWS: &str = "
    SELECT floor(extract(epoch FROM written) / 86400) + 1 FROM record
    WHERE name = 'imported from' AND NOT EXISTS (SELECT FROM record WHERE name = 'imported all rows')";
const ROWS_PER_STATEMENT: usize = 4096;
const STEP_RETENTION_MS: u64 = 24 * 3600 * 1000;

pub struct Import {
    url: Url,
    db: Connection,
}

impl Import {
    pub async fn connect(url: &Url) -> Result<Self, Error> {
        let db = Connection::to_primary(url).await.map_err(|it| it.explain(url))?;
        Ok(Self { url: url.clone(), db })
    }

    /// The copy's first position, if the database was filled from `source`. Any other store is refused.
    pub async fn find(&self, source: StorePosition) -> Result<Option<StorePosition>, Error> {
        self.run(async {
            let Some(head) = Head::read(&self.db).await? else { return Ok(None) };
            let sql = "SELECT FROM record WHERE (name, body) = ($1, $2)";
            if self.db.query(sql, &[&SOURCE, &seal(SOURCE, &source)]).await?.is_empty() {
                let why = "it holds another store, or an earlier copy of this one: give an empty database";
                return Err(Fault::Refused(why.into()));
            }
            Ok(Some(head.position(source.records.cast_signed())))
        })
        .await
    }

    /// It is one transaction. Returns the copy's first position.
    pub async fn fill(&self, store: &Store) -> Result<StorePosition, Error> {
        let contents = store.export().await?;
        let history = store.update_history(|it| it.clone()).await?;
        let Export { ledger, provider, position, next_generation: generation, .. } = contents;
        let (db, owner) = (&self.db, Owner { ledger, provider, name: position.store, generation });
        self.run(async {
            head::begin_alone(db).await?;
            head::create(db, &owner, position.records).await?;
            head::refuse(db, UNFINISHED).await?;
            write_records(db, &contents).await?;
            progress::import(db, &history).await?;
            write_evidence(db, &contents).await?;
            write_bare_vouchers(db, &contents).await?;
            write_sales(db, &contents).await?;
            write_signers(db, contents).await
        })
        .await?;
        let mut after = 0;
        while let answers = store.answers_after(after).await?
            && let Some(last) = answers.last()
        {
            after = last.id;
            let sql = "INSERT INTO answer SELECT call, signer, body, until_ms FROM unnest($1::answer_write[])
                       ON CONFLICT DO NOTHING";
            let rows = answers.iter().map(|it| AnswerWrite::new(0, it.key, &it.body, it.until_ms));
            self.run(insert(db, sql, &Vec::from_iter(rows))).await?;
        }
        self.run(db.script("COMMIT")).await?;
        Ok(StorePosition { generation, ..position })
    }

    /// Lets the copy take payments.
    pub async fn finish(&self) -> Result<(), Error> {
        let sql = "UPDATE store SET refusal = NULL WHERE refusal = $1";
        self.run(self.db.query(sql, &[&UNFINISHED])).await.map(drop)
    }

    async fn run<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T, Error> {
        self.db.unless_lost(&self.url, work).await.map_err(|it| it.explain(&self.url))
    }
}

async fn insert<T: postgres_types::ToSql + Sync>(
    db: &Connection,
    sql: &'static str,
    rows: &[T],
) -> Result<()> {
    for some in rows.chunks(ROWS_PER_STATEMENT) {
        db.query(sql, &[&some]).await?;
    }
    Ok(())
}

async fn write_records(db: &Connection, contents: &Export) -> Result<()> {
    let mut records = vec![
        record(SOURCE, &contents.position),
        record(head::ANCESTORS, &contents.ancestors),
        record("predecessor", &contents.predecessor),
        record(books::PAYOUTS, &Some(&contents.payouts)),
        record("due since", &contents.due_since_ms),
    ];
    records.extend(contents.proofs.iter().map(|(hub, it)| record(&format!("proofs {hub}"), it)));
    records.extend(contents.requests.iter().map(|(id, it)| record(&request_name(*id), it)));
    records.extend(contents.pair_records.iter().map(|(id, it)| record(&pair_name(*id), it)));
    let signers = contents.accounts.signers.values();
    let listed = BTreeSet::from_iter(signers.flat_map(|it| it.pairs.keys()));
    let mut payers = contents.sales.values().flat_map(|it| it.sold.values());
    if payers.all(|it| it.keys().all(|account| listed.contains(account))) {
        records.push(record(ALL_ROWS, &()));
    }
    for (name, body) in records {
        db.query("INSERT INTO record VALUES ($1, 1, $2)", &[&name, &body]).await?;
    }
    Ok(())
}

fn record(name: &str, value: &impl borsh::BorshSerialize) -> (String, Vec<u8>) {
    (name.into(), seal(name, value))
}

/// The counts, the receipts, and what was taken from each pair.
async fn write_evidence(db: &Connection, contents: &Export) -> Result<()> {
    for (&hub, (view, recoveries)) in &contents.hubs {
        let sql = "INSERT INTO hub VALUES ($1, 1, $2, $3, $4, $5, $6)";
        let (id, fence) = (i32::from(hub.0), view.takings.fence.map(|it| i64::from(it.0)));
        let [total, log_end] = [view.takings.total.0, view.log_end].map(u64::cast_signed);
        let (body, recoveries) = (hubs::body(hub, view), seal(hub, recoveries));
        db.query(sql, &[&id, &body, &fence, &total, &log_end, &recoveries]).await?;
    }
    for some in contents.receipts.chunks(ROWS_PER_STATEMENT) {
        let sql = "INSERT INTO receipt SELECT hub, account, epoch, total, body, ($2::int8[])[unit]
                   FROM unnest($1::receipt_write[])";
        let rows =
            (1..).zip(some).map(|(unit, it)| ReceiptWrite::new(unit, &it.voucher, &it.receipt));
        let log_ids = Vec::from_iter(some.iter().map(|it| it.log_id.cast_signed()));
        db.query(sql, &[&Vec::from_iter(rows), &log_ids]).await?;
    }
    let pairs = contents.pairs.iter().map(|it| PairWrite::new(0, it.0, Epoch(0), it.1));
    insert(db, "SELECT add_to_pairs($1, '{}')", &Vec::from_iter(pairs)).await
}

async fn write_bare_vouchers(db: &Connection, contents: &Export) -> Result<()> {
    let taken = BTreeSet::from_iter(contents.steps.iter().map(|(step, _)| step.0.0));
    for &submission in &contents.attempts {
        let key = attempt_key(submission);
        let days = if taken.contains(&submission.attempt.0) { 0 } else { UNANSWERED_DAYS };
        db.query(ADD_ATTEMPT, &[&key, &seal(&key, &submission), &i64::from(days)]).await?;
    }
    let now_ms: i64 = db.query("SELECT now_ms()", &[]).await?[0].try_get(0)?;
    let until_ms = now_ms.cast_unsigned() + STEP_RETENTION_MS;
    let steps = contents.steps.iter().map(|it| StepWrite::new(it.0, it.1, until_ms));
    insert(db, "INSERT INTO step SELECT * FROM unnest($1::step[])", &Vec::from_iter(steps)).await
}

async fn write_sales(db: &Connection, contents: &Export) -> Result<()> {
    let takes_any_text = Head::read(db).await?.is_some_and(|it| it.takes_any_text);
    for (&day, sales) in &contents.sales {
        let sql = "INSERT INTO received SELECT day, hub, amount, checksum FROM unnest($1::received_write[])";
        let rows =
            sales.received.iter().map(|(&hub, &amount)| ReceivedWrite::new(0, day, hub, amount));
        insert(db, sql, &Vec::from_iter(rows)).await?;
        let sql = "INSERT INTO sale SELECT day, route, model, hub, account, calls, charged, written_off, checksum
                   FROM unnest($1::sale_write[])";
        // Two names may become one.
        let mut named = Sales::default();
        for (item, payers) in &sales.sold {
            let item = if takes_any_text { item.clone() } else { in_ascii(item) };
            named.sell(item, payers.iter().map(|(&account, &totals)| (account, totals)));
        }
        let rows = named.sold.iter().flat_map(|(item, payers)| {
            payers
                .iter()
                .map(move |(&account, &totals)| SaleWrite::new(0, day, item, account, totals))
        });
        insert(db, sql, &Vec::from_iter(rows)).await?;
    }
    Ok(())
}

async fn write_signers(db: &Connection, contents: Export) -> Result<()> {
    let (mut signers, mut calls) = (Vec::new(), Vec::new());
    for (key, rows) in contents.accounts.signers {
        let signer = Signer::new(key, rows);
        calls.extend(signer.rows.calls.keys().map(|&id| signer.write_call(0, id)));
        signers.push(signer.write(0, 0));
    }
    insert(db, signer::REPLACE, &signers).await?;
    let sql = "INSERT INTO call SELECT id, signer, body, deadline_ms, instance FROM unnest($1::call_write[])";
    insert(db, sql, &calls).await
}
