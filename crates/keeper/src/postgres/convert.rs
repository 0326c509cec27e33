//! Converts a database of format 1 or 2, in one transaction. If that is cut off, the next start does it again.
//!
//! The functions are made anew from `functions.sql`, so a change to them needs nothing here. A change to
//! a table or to another record goes into [`upgrade`].

use std::collections::BTreeMap;

use meterline_orders::{Balance, Call, CallId, Rows, earlier};
use meterline_protocol::PublicKey;
use tokio::time::sleep;

use super::{
    Fault, Result,
    checksum::{decode, seal, unseal},
    connection::Connection,
    head,
    lease::LEASE,
    signer::{self, Signer},
};

/// The present functions that read or write have other names, so an instance of an earlier release
/// that was paused meanwhile can do neither.
const DROP_FUNCTIONS: &str = "
    DROP FUNCTION now_ms, checked_now_ms, begin_commit, resume_session, add_to_pairs, write_batch,
        write_hub, write_record;
    DROP TYPE signer_write, call_write, answer_write, sale_write, hub_bound, revenue_write,
        received_write, pair_write, receipt_write";

pub async fn upgrade(db: &Connection, from: i32) -> Result<()> {
    check_stopped(db, from).await?;
    head::begin_alone(db).await?;
    // Of processes that start together, only the first finds it unchanged.
    if db.query("SELECT FROM store WHERE format = $1", &[&from]).await?.is_empty() {
        return db.script("COMMIT").await;
    }
    // Every commit begins in `session`, so this waits for those under way.
    db.script("LOCK session, signer, call IN EXCLUSIVE MODE").await?;
    db.script(DROP_FUNCTIONS).await?;
    db.script(include_str!("functions.sql")).await?;
    convert_signers(db, convert_calls(db).await?).await?;
    db.query("UPDATE store SET format = $1", &[&head::FORMAT]).await?;
    db.script("COMMIT").await?;
    tracing::info!(from, to = head::FORMAT, "converted the store");
    Ok(())
}

/// A killed instance leaves its lease behind, so only one that is renewed shows a running one.
async fn check_stopped(db: &Connection, from: i32) -> Result<()> {
    let sql = "SELECT max(until_ms) FROM lease, store WHERE until_ms > now_ms() AND format = $1";
    let newest = async || Ok::<Option<i64>, Fault>(db.query(sql, &[&from]).await?[0].try_get(0)?);
    let Some(before) = newest().await? else { return Ok(()) };
    sleep(LEASE / 2).await;
    if newest().await? > Some(before) {
        return Err(Fault::Refused(format!(
            "it must be converted from format {from}, and an instance of the earlier release is \
             selling from it: stop all of those first"
        )));
    }
    Ok(())
}

/// Returns what the calls add to their signers' balances. A damaged row is left for `repair-store`.
async fn convert_calls(db: &Connection) -> Result<BTreeMap<PublicKey, Balance>> {
    let page = "SELECT id, signer, body FROM call WHERE (id, signer) > ($1, $2)
                ORDER BY id, signer LIMIT 4096";
    let replace = "UPDATE call c SET body = w.body
                   FROM unnest($1::bytea[], $2::bytea[], $3::bytea[]) w (id, signer, body)
                   WHERE (c.id, c.signer) = (w.id, w.signer)";
    let (mut counts, mut last) = (BTreeMap::<_, Balance>::new(), <[Vec<u8>; 2]>::default());
    while let rows = db.query(page, &[&last[0], &last[1]]).await?
        && !rows.is_empty()
    {
        let [mut ids, mut signers, mut bodies] = <[Vec<Vec<u8>>; 3]>::default();
        for row in rows {
            last = [row.try_get(0)?, row.try_get(1)?];
            let Ok((key, call)) = read_call(&last, row.try_get(2)?) else { continue };
            counts.entry(key.0).or_default().count_converted(&call);
            ids.push(last[0].clone());
            signers.push(last[1].clone());
            bodies.push(seal(key, &call));
        }
        db.query(replace, &[&ids, &signers, &bodies]).await?;
    }
    Ok(counts)
}

fn read_call([id, signer]: &[Vec<u8>; 2], body: &[u8]) -> Result<((PublicKey, CallId), Call)> {
    let key = (decode("call", signer)?, decode("call", id)?);
    Ok((key, unseal::<earlier::Call>("call", key, body)?.into()))
}

async fn convert_signers(db: &Connection, counts: BTreeMap<PublicKey, Balance>) -> Result<()> {
    let page = "SELECT key, body FROM signer WHERE key > $1 ORDER BY key LIMIT 4096";
    let mut last = Vec::<u8>::new();
    while let rows = db.query(page, &[&last]).await?
        && !rows.is_empty()
    {
        let mut writes = Vec::new();
        for row in rows {
            last = row.try_get(0)?;
            let Ok(mut signer) = read_signer(&last, row.try_get(1)?) else { continue };
            let count = counts.get(&signer.key).copied().unwrap_or_default();
            signer.rows.balance.unconfirmed += count.unconfirmed;
            signer.rows.balance.doubted += count.doubted;
            writes.push(signer.write(0, 0));
        }
        db.query(signer::REPLACE, &[&writes]).await?;
    }
    Ok(())
}

fn read_signer(key: &[u8], body: &[u8]) -> Result<Signer> {
    let key = decode("signer", key)?;
    let (rows, calls): (earlier::Rows, i64) = unseal("signer", key, body)?;
    let mut signer = Signer::new(key, Rows::from(rows));
    signer.calls = calls;
    Ok(signer)
}
