//! Deletes the rows that are needed no longer. Any instance may, and they take turns.

use std::{convert::Infallible, sync::Arc, time::Duration};

use tokio::time::sleep;

use super::{Result, Shared, hubs};

const INTERVAL: Duration = Duration::from_secs(60);

/// Each is repeated until it returns no row.
const DELETIONS: [&str; 6] = [
    "DELETE FROM answer WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM answer WHERE until_ms < (SELECT least($1, now_ms())) LIMIT 4096)) RETURNING true",
    "DELETE FROM step WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM step WHERE until_ms < (SELECT least($1, now_ms())) LIMIT 4096)) RETURNING true",
    "DELETE FROM attempt WHERE until_ms < least($1, now_ms())",
    "DELETE FROM record WHERE name LIKE 'request %' AND written < to_timestamp(least($1, now_ms()) / 1000) - interval '25 hours'",
    "DELETE FROM lease WHERE until_ms < least($1, now_ms()) - 86400000",
    "WITH idle AS (DELETE FROM session WHERE used_ms < least($1, now_ms()) - 86400000 RETURNING *)
    UPDATE store SET records = records + (SELECT sum(records) FROM idle),
        dropped_ms = greatest(dropped_ms, (SELECT max(used_ms) FROM idle) + 3600000)
    WHERE EXISTS (SELECT FROM idle)",
];
const MERGE_PAIRS: &str = "
    WITH paid AS (DELETE FROM pair WHERE hub = $1 AND epoch BETWEEN 1 AND $2 RETURNING *)
    SELECT add_to_pairs(
        ARRAY(SELECT (0, hub, account, 0, taken, checksum, highest, start)::pair_write FROM paid), '{}')";

pub async fn run(shared: Arc<Shared>) -> Infallible {
    loop {
        sleep(INTERVAL).await;
        if let Err(error) = shared.checked(delete_in_turn(&shared)).await {
            tracing::warn!(%error, "cannot delete old rows just now");
        }
    }
}

async fn delete_in_turn(shared: &Shared) -> Result<()> {
    let asked = std::time::Instant::now();
    let now_ms: i64 = shared.scans.query("SELECT now_ms()", &[]).await?[0].try_get(0)?;
    shared.clock.lock().note(asked, now_ms.cast_unsigned());
    let turn = now_ms / INTERVAL.as_millis() as i64;
    if shared.update_record("expiry", |last| std::mem::replace(last, turn)).await? == turn {
        return Ok(());
    }
    delete(shared).await
}

/// A step that fails skips no other, since each may be the one that frees a full disk.
pub async fn delete(shared: &Shared) -> Result<()> {
    let mut outcome = Ok(());
    for sql in DELETIONS {
        outcome = outcome.and(repeat(shared, sql).await);
    }
    drop_paid(shared).await.and(outcome)
}

async fn repeat(shared: &Shared, sql: &'static str) -> Result<()> {
    while !shared.scans.query(sql, &[&shared.expiry_ms()]).await?.is_empty() {}
    Ok(())
}

async fn drop_paid(shared: &Shared) -> Result<()> {
    let views = hubs::read(&mut shared.scans.turn().await?, None).await?;
    for (hub, (view, _)) in views {
        shared.drop_receipts(hub, &view.record).await?;
        let (hub, checked) = (i32::from(hub.0), i64::from(view.record.checked_epoch.0));
        shared.scans.query(MERGE_PAIRS, &[&hub, &checked]).await?;
    }
    Ok(())
}
