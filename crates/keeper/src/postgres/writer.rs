//! Group commit. One task reads the rows of all that is waiting, runs the rules, and saves the
//! outcome in one statement. Whatever another instance changed meanwhile is run again.

use std::{
    collections::VecDeque,
    convert::Infallible,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use meterline_host::{Os, System};
use meterline_orders::InstanceId;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};
use tokio_postgres::types::ToSql;

use super::{
    Access, Fault, Result, Shared,
    batch::{self, Batch, Request},
    lease::{LEASE, RENEWAL_INTERVAL},
    session::Turn,
    snapshot::Snapshot,
    writes::Writes,
};

const MAX_REQUESTS: usize = 512;
/// A commit takes about this many bytes of small answers, and as many of large ones.
const MAX_ANSWER_BYTES: usize = 4 << 20;
const SMALL_ANSWER: usize = 64 << 10;
/// An instance that has lost a signer to another may write it next, for about as long as it needs to
/// try again. If it is paused just then, that signer's calls wait so long.
const TURN: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(2)];

const WRITE: &str = "
    SELECT save_batch($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, $16),
        now_ms()";

/// It fails unless the disk has 4 MB free. On a full disk some tables still have room, so an attempt
/// could be saved, and its voucher be sent, although its receipt cannot. No other session ever sees
/// the table, so this waits for no backup's lock.
const CHECK_ROOM: &str = "
    DO $$ BEGIN EXECUTE format(
        'CREATE UNLOGGED TABLE %1$I AS SELECT repeat(''x'', 1000) FROM generate_series(1, 4000);
        DROP TABLE %1$I', 'filler_' || pg_backend_pid());
    END $$";

struct Writer {
    shared: Arc<Shared>,
    /// Those that must be run again come first.
    waiting: VecDeque<Request>,
    access: Access,
    last_commit: Instant,
    last_commit_took: Duration,
}

pub async fn run(shared: Arc<Shared>, mut queue: mpsc::Receiver<Request>, access: Access) {
    let mut writer = Writer {
        shared,
        waiting: VecDeque::new(),
        access,
        last_commit: Instant::now(),
        last_commit_took: Duration::ZERO,
    };
    loop {
        if writer.waiting.is_empty() {
            match timeout(RENEWAL_INTERVAL / 4, queue.recv()).await {
                Ok(None) => return,
                request => writer.waiting.extend(request.ok().flatten()),
            }
        }
        let room = MAX_REQUESTS - writer.waiting.len();
        writer.waiting.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(room));
        match writer.commit().await {
            Ok(()) | Err(Fault::Conflict) => {}
            Err(fault) => {
                let error = writer.shared.report(fault).await;
                let queued = Vec::from_iter((0..queue.len()).map_while(|_| queue.try_recv().ok()));
                writer.waiting.drain(..).chain(queued).for_each(|it| it.reply(Err(error.clone())));
            }
        }
    }
}

impl Writer {
    async fn commit(&mut self) -> Result<()> {
        let (shared, began) = (self.shared.clone(), Instant::now());
        let renews = || shared.is_selling.load(SeqCst) && shared.lease.lock().is_due(began);
        // Only a commit shows that an outage has ended, or that a standby has been promoted.
        let is_idle = self.access == Access::Write && began - self.last_commit >= RENEWAL_INTERVAL;
        let was_down = shared.outage.lock().is_some();
        let is_probe = is_idle || was_down;
        if self.waiting.is_empty() && !renews() && !is_probe {
            return Ok(());
        }
        shared.check().map_err(|error| Fault::Refused(error.to_string()))?;
        let mut turn = shared.orders.turn().await?;
        let (count, renews) = (pick_batch(&mut self.waiting, Request::answer_len), renews());
        let requests = &self.waiting.make_contiguous()[..count];
        let horizon_ms = shared.lease.lock().horizon_ms(began);
        let snapshot = Snapshot::read(&mut turn, batch::wanted(requests), horizon_ms).await?;
        let instance = InstanceId(shared.orders.id().cast_unsigned());
        let attempts = {
            let mut figures = shared.figures.lock();
            figures.taken.extend(snapshot.takings.iter().map(|(hub, it)| (*hub, it.total)));
            figures.attempts.clone()
        };
        let batch = Batch::new(snapshot, &shared.target.head, instance, attempts);
        let (writes, outcomes) = batch.run(requests);
        let answer_bytes: usize = requests.iter().map(Request::answer_len).sum();
        turn.sends_much = answer_bytes > SMALL_ANSWER;

        let mut lost = Vec::new();
        if renews || is_probe || !writes.is_empty() {
            lost = tokio::select! {
                lost = self.write(&mut turn, &writes, renews) => lost?,
                never = keep_lease(&shared), if !writes.answers.is_empty() => match never {},
            };
            (self.last_commit, self.last_commit_took) = (Instant::now(), began.elapsed());
        }
        if was_down && writes.is_empty() {
            turn.query(CHECK_ROOM, &[]).await?;
            *shared.outage.lock() = None;
        }
        if renews {
            shared.lease.lock().note_renewal(Instant::now(), turn.confirmed_ms());
        }
        for (mut request, (unit, outcome)) in
            Vec::from_iter(self.waiting.drain(..count)).into_iter().zip(outcomes)
        {
            if lost.contains(&unit) {
                request.losses += 1;
                self.waiting.insert(self.waiting.partition_point(|it| it.losses > 0), request);
            } else {
                if let Some(business) = request.business(&outcome) {
                    *shared.target.last_sale.lock() = Some(turn.last_commit());
                    shared.progress.note(business);
                }
                request.reply(Ok(outcome));
            }
        }
        Ok(())
    }

    /// Returns the units that were not saved.
    async fn write(&self, turn: &mut Turn<'_>, writes: &Writes, renews: bool) -> Result<Vec<i32>> {
        let version = Os.random().cast_signed() | 1 << 62;
        let lease_ms = renews.then_some(LEASE.as_millis() as i64);
        let turn_ms = (TURN[0] + 3 * self.last_commit_took).min(TURN[1]).as_millis() as i64;
        let Writes {
            signers,
            calls,
            answers,
            sales,
            bounds,
            revenue,
            received,
            receipts,
            pairs,
            steps,
        } = writes;
        let rows: [&(dyn ToSql + Sync); _] =
            [signers, calls, answers, sales, bounds, revenue, received, receipts, pairs, steps];
        turn.commit(WRITE, &[&[&version as _, &lease_ms as _, &turn_ms as _][..], &rows].concat())
            .await
    }
}

/// Large answers can take longer to send than the lease lasts.
async fn keep_lease(shared: &Shared) -> Infallible {
    let sql = "UPDATE lease SET until_ms = now_ms() + $2 WHERE instance = $1 RETURNING now_ms()";
    let (instance, lease_ms) = (shared.orders.id(), LEASE.as_millis() as i64);
    loop {
        sleep(RENEWAL_INTERVAL).await;
        // The commit itself reports an outage.
        if let Ok([row]) = shared.renewals.query(sql, &[&instance, &lease_ms]).await.as_deref() {
            shared.lease.lock().note_renewal(Instant::now(), row.get(0));
        }
    }
}

/// Moves the next commit's requests to the front, and counts them. Small ones pass the large answers
/// that do not fit, or each commit of every other call would wait for all of those.
fn pick_batch<T>(waiting: &mut VecDeque<T>, answer_len: impl Fn(&T) -> usize) -> usize {
    let (mut small, mut large) = (0, 0);
    let (batch, rest): (Vec<T>, Vec<T>) = waiting.drain(..).partition(|request| {
        let length = answer_len(request);
        let bytes = if length <= SMALL_ANSWER { &mut small } else { &mut large };
        let has_room = *bytes < MAX_ANSWER_BYTES;
        *bytes += length;
        has_room
    });
    let count = batch.len();
    waiting.extend(batch.into_iter().chain(rest));
    count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_requests_wait_for_one_large_answer_and_large_ones_keep_their_order() {
        let large = |n| MAX_ANSWER_BYTES + n;
        let mut waiting = VecDeque::from([large(1), large(2), 0, large(3), 9]);
        assert_eq!(pick_batch(&mut waiting, |it| *it), 3);
        assert_eq!(waiting, [large(1), 0, 9, large(2), large(3)]);
    }
}
