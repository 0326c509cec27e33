//! Keeps the stored answers within their [room](crate::retention). Every instance that sells does so.
//!
//! An ordinary user cannot ask PostgreSQL for its free space. So the room is a setting of the database.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use meterline_orders::{Call, CallId};
use meterline_protocol::PublicKey;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};
use tokio_postgres::Row;

use super::{
    Database, Fault, Result, Shared,
    checksum::{decode, unseal},
};
use crate::{
    Error,
    retention::{self, MAX_ROOM, ROW_BYTES, is_answer_owed},
};

const INTERVAL: Duration = Duration::from_secs(1);
/// It looks sooner once it has written one part in so many of the room, and makes that much room at once.
const STEPS: u64 = 8;
const MAX_WAIT: Duration = Duration::from_secs(3);

/// The second column is null if the setting is missing, or is no size.
const ROOM: &str = r"
    SELECT given, CASE WHEN given ~* '^\+?(\d+\.?\d*|\.\d+)(e\+?\d)?\s*(bytes|[kmgt]b)?$' THEN pg_size_bytes(given) END
    FROM nullif(trim(current_setting('meterline.answers', true)), '') given";
const ON_DISK: &str = "SELECT pg_total_relation_size('answer')";
const SUM: &str = "SELECT coalesce(sum(length(body) + $1::int8), 0)::int8 FROM answer";
/// Short ones are too many to look up.
const LONG: &str = "
    SELECT a.signer, a.call, c.body, length(a.body)
    FROM answer a JOIN call c ON (c.id, c.signer) = (a.call, a.signer) WHERE length(a.body) > 65536";
const OLDEST: &str = "
    SELECT a.signer, a.call, c.body, length(a.body), until_ms
    FROM answer a LEFT JOIN call c ON (c.id, c.signer) = (a.call, a.signer)
    WHERE until_ms > $1 ORDER BY until_ms LIMIT 4096";
const DELETE: &str = "
    DELETE FROM answer a USING unnest($1::bytea[], $2::bytea[]) AS d (signer, call)
    WHERE (a.call, a.signer) = (d.call, d.signer)";

#[derive(Default)]
pub struct Answers {
    usage: Mutex<Usage>,
    wanted: Notify,
    trimmed: Notify,
}

#[derive(Default)]
struct Usage {
    room: Option<u64>,
    owed: u64,
    /// Since the last look.
    written: u64,
}

impl Answers {
    pub fn has_room_for(&self, bytes: u64) -> bool {
        let usage = self.usage.lock();
        retention::has_room_for(bytes, usage.owed, usage.room.unwrap_or(MAX_ROOM))
    }

    /// Call it before an answer is written. It waits if the writing has outrun the making of room.
    pub async fn admit(&self, bytes: usize) {
        let trimmed = self.trimmed.notified();
        let (earlier, step) = {
            let mut usage = self.usage.lock();
            let earlier = usage.written;
            usage.written += bytes as u64 + ROW_BYTES;
            (earlier, usage.room.unwrap_or(MAX_ROOM) / STEPS)
        };
        if earlier > step {
            self.wanted.notify_one();
        }
        if earlier > 2 * step {
            let _ = timeout(MAX_WAIT, trimmed).await;
        }
    }
}

pub async fn run(shared: Arc<Shared>) -> Infallible {
    let (mut pause, mut has_failed) = (Duration::ZERO, false);
    loop {
        let _ = timeout(pause, shared.answers.wanted.notified()).await;
        let began = Instant::now();
        if (pause.is_zero() || shared.is_selling.load(SeqCst)) && shared.check().is_ok() {
            let written = shared.answers.usage.lock().written;
            let fault = trim(&shared).await.err();
            shared.answers.usage.lock().written -= written;
            shared.answers.trimmed.notify_waiters();
            if let (false, Some(fault)) =
                (std::mem::replace(&mut has_failed, fault.is_some()), fault)
            {
                let error = fault.explain(&shared.target.url);
                tracing::warn!(%error, "cannot make room for answers just now");
            }
        }
        pause = INTERVAL.max(if has_failed { INTERVAL } else { 10 * began.elapsed() });
    }
}

impl Database {
    /// Fails if the setting is mistyped, since answers would then fill the disk.
    pub(crate) async fn check_room_for_answers(&self) -> Result<(), Error> {
        let room = self.shared.checked(read_room(&self.shared.scans)).await?;
        self.shared.answers.usage.lock().room = Some(room);
        Ok(())
    }
}

async fn read_room(scans: &super::Session) -> Result<u64> {
    let row = scans.query(ROOM, &[]).await?.remove(0);
    let Some(given) = row.try_get::<_, Option<&str>>(0)? else { return Ok(MAX_ROOM) };
    let why = || {
        format!("its setting `meterline.answers` is `{given}`: give a size, such as 200MB or 1GB")
    };
    row.try_get::<_, Option<i64>>(1)?.map(i64::cast_unsigned).ok_or_else(|| Fault::Refused(why()))
}

async fn trim(Shared { scans, answers, .. }: &Shared) -> Result<()> {
    let on_disk = scans.query(ON_DISK, &[]).await?[0].try_get::<_, i64>(0)?.cast_unsigned();
    // A new connection can bring a mistyped setting to an instance that is running.
    let room = read_room(scans).await.or_else(|fault| answers.usage.lock().room.ok_or(fault))?;
    answers.usage.lock().room = Some(room);
    if on_disk <= room / 2 {
        answers.usage.lock().owed = 0;
        return Ok(());
    }
    let sum = scans.query(SUM, &[&ROW_BYTES.cast_signed()]).await?;
    let sum = sum[0].try_get::<_, i64>(0)?.cast_unsigned();
    if sum > room {
        let sum = drop_oldest(scans, sum, room - room / STEPS, |row| !is_owed(row)).await?;
        drop_oldest(scans, sum, room, |_| true).await?;
    }
    let long = scans.query(LONG, &[]).await?;
    answers.usage.lock().owed = long.iter().filter(|row| is_owed(row)).map(bytes).sum();
    if sum > room {
        scans.query("VACUUM (SKIP_LOCKED) answer", &[]).await?;
    }
    Ok(())
}

/// Returns what is left of `sum`.
async fn drop_oldest(
    scans: &super::Session,
    mut sum: u64,
    most: u64,
    may_go: impl Fn(&Row) -> bool,
) -> Result<u64> {
    let mut after = i64::MIN;
    while sum > most
        && let rows = scans.query(OLDEST, &[&after]).await?
        && let Some(last) = rows.last()
    {
        after = last.try_get(4)?;
        let mut keys = <(Vec<&[u8]>, Vec<&[u8]>)>::default();
        for row in &rows {
            if sum > most && may_go(row) {
                sum = sum.saturating_sub(bytes(row));
                keys.0.push(row.try_get(0)?);
                keys.1.push(row.try_get(1)?);
            }
        }
        scans.query(DELETE, &[&keys.0, &keys.1]).await?;
    }
    Ok(sum)
}

fn bytes(row: &Row) -> u64 {
    u64::from(row.get::<_, i32>(3).cast_unsigned()) + ROW_BYTES
}

/// A call whose row is damaged cannot be retried.
fn is_owed(row: &Row) -> bool {
    let call = |body| -> Result<Call> {
        let key: (PublicKey, CallId) = (decode("call", row.get(0))?, decode("call", row.get(1))?);
        unseal("call", key, body)
    };
    row.get::<_, Option<_>>(2).is_some_and(|body| call(body).is_ok_and(|it| is_answer_owed(&it)))
}
