//! Group commit, on two threads.
//!
//! The writer commits all that is waiting as one record of the log. From then on the changes
//! survive the end of the process. The syncer runs `fdatasync` behind it, so that they survive a
//! power cut, and the next commit does not wait for the disk.

use std::{
    fs::File,
    io,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use meterline_protocol::{Amount, Epoch, Receipt, Voucher};
use rusqlite::Connection;
use tokio::sync::oneshot;

use super::{
    Shared,
    batch::Batch,
    db::{self, Head, Result, Table},
    hubs::takings_of,
    mark::Mark,
    retries,
    run::{Payment, Run},
};
use crate::sales::Day;

/// The least time from one commit to the next. A commit writes a few pages besides its changes,
/// so under load it pays to let changes gather. A change that finds the writer idle never waits.
const COMMIT_INTERVAL: Duration = Duration::from_millis(1);
/// A commit that nobody waits for is synced within about this long.
const SYNC_INTERVAL: Duration = Duration::from_millis(50);
/// After a sync that took this long, the next one waits for [`SYNC_INTERVAL`] in any case. The callers
/// that were just answered can then join it with their next change, and need not wait for two.
const SLOW_SYNC: Duration = Duration::from_millis(250);

/// What a provider does with a receipt, besides keeping it as evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Nothing: it adds nothing to the exposure.
    Evidence,
    /// It serves on it.
    Work,
    /// It serves on it, unless it has already. The caller may be retrying one piece of work, so the
    /// store remembers the attempt for at least a day, and counts it once.
    RetriedWork,
    /// It closes an open [`super::Attempt`], and gives the payer credit for it.
    Credit,
}

/// A verified receipt on its way into the store.
#[derive(Clone, Debug)]
pub struct Deposit {
    pub voucher: Voucher,
    pub receipt: Receipt,
    pub purpose: Purpose,
    /// The epoch of the hub's newest root. A receipt dated earlier counts in this epoch.
    pub rooted: Epoch,
    /// The receipt is taken only if [`crate::exposure::Takings::used`] stays within this.
    pub limit: Amount,
}

/// What became of a [`Deposit`]. A receipt that does not fit is not kept. Otherwise a freeze would
/// have us present it, and charge a payer that got neither work nor credit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// Whether its purpose was carried out, which is false if it did not fit under the limit.
    pub is_taken: bool,
    /// Whether it was refused because of [`crate::exposure::Takings::fence`].
    pub is_fenced: bool,
    /// The hub's [`crate::exposure::Takings::used`] afterwards.
    pub used: Amount,
}

/// A caller that waits for the next commit.
pub struct Waiter {
    pub deposit: Option<Deposit>,
    pub wants_sync: bool,
    /// It is dropped unanswered if the store fails.
    pub reply: oneshot::Sender<Verdict>,
}

/// All that the next commit will hold.
#[derive(Default)]
pub struct Queue {
    pub batch: Batch,
    pub has_changes: bool,
    pub waiters: Vec<Waiter>,
    /// No more will be added, because every handle was dropped or the store has failed.
    pub is_closed: bool,
}

/// A commit that has not been synced yet, and the callers that wait for that.
pub struct Unsynced {
    commits: u64,
    log_end: u64,
    replies: Vec<(oneshot::Sender<Verdict>, Verdict)>,
}

pub fn write(shared: &Shared, syncer: &mpsc::Sender<Unsynced>) -> Result<()> {
    while let Some(Queue { batch, has_changes, waiters, .. }) = next_queue(shared) {
        let began = Instant::now();
        *shared.committing_since.lock() = Some(began);
        let mut db = shared.writer.lock();
        let (verdicts, head) = if has_changes {
            db::commit(&mut db, |db, head| append(db, head, batch, &waiters))?
        } else {
            // These callers wait only for earlier commits.
            (vec![Verdict::default(); waiters.len()], db::Singleton::load(&db)?)
        };
        drop(db);
        *shared.committing_since.lock() = None;

        let mut unsynced =
            Unsynced { commits: head.commits, log_end: head.log_end, replies: Vec::new() };
        for (waiter, verdict) in waiters.into_iter().zip(verdicts) {
            if waiter.wants_sync {
                unsynced.replies.push((waiter.reply, verdict));
            } else {
                let _ = waiter.reply.send(verdict);
            }
        }
        let _ = syncer.send(unsynced);
        if has_changes {
            thread::sleep(COMMIT_INTERVAL.saturating_sub(began.elapsed()));
        }
    }
    Ok(())
}

fn next_queue(shared: &Shared) -> Option<Queue> {
    let mut queue = shared.queue.lock();
    while !queue.has_changes && queue.waiters.is_empty() {
        if queue.is_closed {
            return None;
        }
        shared.queue_changed.wait(&mut queue);
    }
    let empty = Queue { is_closed: queue.is_closed, ..Queue::default() };
    Some(std::mem::replace(&mut queue, empty))
}

/// Decides each deposit and appends the batch. The limit is checked inside the transaction, so it
/// holds among all the processes that share the file.
fn append(
    db: &Connection,
    head: &mut Head,
    mut batch: Batch,
    waiters: &[Waiter],
) -> Result<Vec<Verdict>> {
    batch.day = Day::today();
    let mut verdicts = Vec::with_capacity(waiters.len());
    let mut receipts = Vec::with_capacity(waiters.len());
    for waiter in waiters {
        let Some(deposit) = &waiter.deposit else {
            verdicts.push(Verdict::default());
            continue;
        };
        let Decision { verdict, is_kept, is_step_taken } = decide(db, head, deposit, batch.day)?;
        verdicts.push(verdict);
        if !is_kept {
            continue;
        }
        let said = &deposit.receipt.statement;
        let payment = if deposit.purpose == Purpose::Credit {
            Payment::Credited(said.attempt)
        } else {
            let voucher = deposit.voucher;
            Payment::Kept { voucher, previous: said.previous, attempt: said.attempt, is_step_taken }
        };
        receipts.push((payment, &deposit.receipt));
    }
    batch.runs = Run::pack(receipts);
    head.log_bytes += db::put(db, Table::Log, head.log_end, &batch)?;
    head.log_end += 1;
    Ok(verdicts)
}

struct Decision {
    verdict: Verdict,
    /// Whether the receipt goes into the log. A second copy would be open until the next root.
    is_kept: bool,
    /// Whether its step was added to the takings just now.
    is_step_taken: bool,
}

fn decide(db: &Connection, head: &mut Head, deposit: &Deposit, today: Day) -> Result<Decision> {
    let said = &deposit.receipt.statement;
    let takings = takings_of(db, head, said.account.hub)?;
    let step = said.total.saturating_sub(said.previous);
    let total_before = takings.total;
    let fence = match deposit.purpose {
        Purpose::Credit => takings.attempt_fence,
        _ => takings.fence,
    };
    let is_fenced = Some(said.epoch) <= fence;
    let epoch = said.epoch.max(deposit.rooted);
    let mut take = || !is_fenced && takings.try_add(epoch, step, deposit.limit);
    let mut is_logged = false;
    let is_taken = match deposit.purpose {
        Purpose::Evidence => false,
        Purpose::Work | Purpose::Credit => take(),
        Purpose::RetriedWork => {
            let step = (said.attempt, said.account, said.previous, said.total);
            if let Some(is_recovered) = retries::find(db, step)? {
                is_logged = !is_recovered;
                true
            } else if take() {
                retries::insert(db, step, today, false)?;
                true
            } else {
                false
            }
        }
    };
    if deposit.purpose != Purpose::Work && Some(said.epoch) <= takings.began {
        takings.late += takings.total - total_before;
    }
    let verdict = Verdict { is_taken, is_fenced: is_fenced && !is_taken, used: takings.used() };
    let is_kept = (is_taken && !is_logged) || deposit.purpose == Purpose::Evidence;
    Ok(Decision { verdict, is_kept, is_step_taken: takings.total > total_before })
}

/// Syncs SQLite's write-ahead log, which is all that its `synchronous = FULL` would add to a
/// commit, and then raises the mark and the witness.
///
/// The first time, it rewrites that log. An earlier process may have had a sync fail, after which
/// Linux goes on showing the lost pages and never writes them. Every commit that followed those
/// pages in the log would be lost with them.
pub fn sync(
    shared: &Arc<Shared>,
    wal: &File,
    mark: &Mark,
    commits: &mpsc::Receiver<Unsynced>,
) -> Result<()> {
    let (to_witness, log_ends) = mpsc::channel();
    let (to_syncer, witnessed) = mpsc::channel();
    shared.spawn("store-witness", move |shared| {
        let _ = log_ends.iter().try_for_each(|end| to_syncer.send(shared.witness.record(end)));
        Ok(())
    })?;
    let mut is_first = true;
    let mut was_slow = false;
    while let Ok(mut unsynced) = commits.recv() {
        let deadline = Instant::now() + SYNC_INTERVAL;
        loop {
            let can_wait = was_slow || unsynced.replies.is_empty();
            let left = deadline.saturating_duration_since(Instant::now());
            let later = commits.recv_timeout(if can_wait { left } else { Duration::ZERO });
            let Ok(later) = later else { break };
            (unsynced.commits, unsynced.log_end) = (later.commits, later.log_end);
            unsynced.replies.extend(later.replies);
        }
        let began = Instant::now();
        *shared.syncing_since.lock() = Some(began);
        if std::mem::take(&mut is_first) {
            db::rewrite_wal(&mut shared.writer.lock(), wal)?;
        }
        wal.sync_data()?;
        mark.write(unsynced.commits)?;
        // The two may be on different disks, and neither waits for the other.
        let is_witness_due = shared.witness.is_behind(unsynced.log_end);
        if is_witness_due {
            let _ = to_witness.send(unsynced.log_end);
        }
        mark.file.sync_data()?;
        if is_witness_due {
            witnessed.recv().map_err(io::Error::other)??;
        }
        *shared.syncing_since.lock() = None;
        was_slow = began.elapsed() >= SLOW_SYNC;
        for (reply, verdict) in unsynced.replies {
            let _ = reply.send(verdict);
        }
    }
    Ok(())
}
