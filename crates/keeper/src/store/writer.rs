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

use meterline_host::{Os, System};
use meterline_orders::{Command, Reply};
use meterline_protocol::{Amount, Epoch, Receipt, Voucher};
use rusqlite::Connection;
use tokio::sync::oneshot;

use super::{
    Shared,
    batch::Batch,
    db::{self, Head, Result, Singleton, Table},
    hubs::takings_of,
    mark::Mark,
    orders::Request,
    retries,
    run::{Payment, Run},
};
use crate::{exposure::Takings, sales::Day};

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
}

/// A verified receipt on its way into the store.
#[derive(Clone, Debug)]
pub struct Deposit {
    pub voucher: Voucher,
    pub receipt: Receipt,
    pub purpose: Purpose,
    /// The epoch of the hub's newest root. A receipt dated earlier counts in this epoch.
    pub rooted: Epoch,
    /// The receipt is taken only if [`crate::exposure::Takings::total`] stays within this.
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
    /// The hub's [`crate::exposure::Takings::total`] afterwards.
    pub used: Amount,
}

/// Work for the next commit. Its sender is dropped unanswered if the store fails.
pub enum Job {
    Deposit {
        deposit: Deposit,
        wants_sync: bool,
        reply: oneshot::Sender<Verdict>,
    },
    Command(Request, oneshot::Sender<Reply>),
    /// Waits until all earlier writes are synced. If `is_logged`, it adds a record to the log.
    Sync {
        is_logged: bool,
        reply: oneshot::Sender<()>,
    },
}

#[derive(Default)]
pub struct Queue {
    pub jobs: Vec<Job>,
    /// No more will be added, because every handle was dropped or the store has failed.
    pub is_closed: bool,
}

/// A job's result, on its way to the caller.
enum Done {
    Deposit(oneshot::Sender<Verdict>, Verdict),
    Command(oneshot::Sender<Reply>, Box<Reply>),
    Sync(oneshot::Sender<()>),
}

impl Done {
    fn send(self) {
        match self {
            Self::Deposit(caller, verdict) => drop(caller.send(verdict)),
            Self::Command(caller, reply) => drop(caller.send(*reply)),
            Self::Sync(caller) => drop(caller.send(())),
        }
    }
}

/// A commit that has not been synced yet, and the callers that wait for that.
#[derive(Default)]
pub struct Unsynced {
    commits: u64,
    log_end: u64,
    /// If not, its commands changed nothing, and wait only for the commits that they read.
    needs_sync: bool,
    /// Whether a payer waits for it.
    is_urgent: bool,
    replies: Vec<Done>,
}

/// A transaction, and what it will append to the log.
pub struct Commit<'a> {
    pub db: &'a Connection,
    pub head: &'a mut Head,
    pub now_ms: u64,
    pub batch: Batch,
    pub receipts: Vec<(Payment, Receipt)>,
    pub has_changes: bool,
}

pub fn write(shared: &Shared, syncer: &mpsc::Sender<Unsynced>) -> Result<()> {
    while let Some(jobs) = next_jobs(shared) {
        let began = Instant::now();
        *shared.committing_since.lock() = Some(began);
        let (mut unsynced, mut written) = (Unsynced::default(), Vec::new());
        let has_changes = commit(shared, jobs, &mut unsynced, &mut written)?;
        *shared.committing_since.lock() = None;
        written.into_iter().for_each(Done::send);
        let _ = syncer.send(unsynced);
        if has_changes {
            thread::sleep(COMMIT_INTERVAL.saturating_sub(began.elapsed()));
        }
    }
    Ok(())
}

fn next_jobs(shared: &Shared) -> Option<Vec<Job>> {
    let mut queue = shared.queue.lock();
    while queue.jobs.is_empty() {
        if queue.is_closed {
            return None;
        }
        shared.queue_changed.wait(&mut queue);
    }
    Some(std::mem::take(&mut queue.jobs))
}

/// Does the jobs in one transaction, and returns whether they changed anything. Limits are checked
/// inside it, so they hold among all the processes that share the file.
fn commit(
    shared: &Shared,
    jobs: Vec<Job>,
    unsynced: &mut Unsynced,
    written: &mut Vec<Done>,
) -> Result<bool> {
    let mut db = shared.writer.lock();
    let db = db::begin(&mut db)?;
    let (mut head, now_ms) = (Head::load(&db)?, Os.unix_ms());
    let mut commit = Commit {
        db: &db,
        head: &mut head,
        now_ms,
        batch: Batch { day: Day::of(now_ms), ..Batch::default() },
        receipts: Vec::with_capacity(jobs.len()),
        has_changes: false,
    };
    for job in jobs {
        match job {
            Job::Deposit { deposit, wants_sync, reply } => {
                let done = Done::Deposit(reply, commit.deposit(deposit)?);
                unsynced.is_urgent |= wants_sync;
                if wants_sync { &mut unsynced.replies } else { &mut *written }.push(done);
            }
            Job::Command(request, reply) => {
                let seller = shared.seller.get().expect("only a seller queues commands");
                unsynced.is_urgent |= !matches!(request.command, Command::Confirm { .. });
                let done = Done::Command(reply, seller.run(&mut commit, request)?.into());
                unsynced.replies.push(done);
            }
            Job::Sync { is_logged, reply } => {
                commit.has_changes |= is_logged;
                (unsynced.needs_sync, unsynced.is_urgent) = (true, true);
                unsynced.replies.push(Done::Sync(reply));
            }
        }
    }
    let Commit { batch, receipts, has_changes, .. } = commit;
    if has_changes {
        if let Some(seller) = shared.seller.get() {
            seller.answers.lock().expire(&db, now_ms)?;
        }
        append(&db, &mut head, &Batch { runs: Run::pack(&receipts), ..batch })?;
        db::finish(db, &mut head)?;
    }
    unsynced.needs_sync |= has_changes;
    (unsynced.commits, unsynced.log_end) = (head.commits, head.log_end);
    Ok(has_changes)
}

pub fn append(db: &Connection, head: &mut Head, batch: &Batch) -> Result<()> {
    head.log_bytes += db::put(db, Table::Log, head.log_end, batch)?;
    head.log_end += 1;
    Ok(())
}

impl Commit<'_> {
    fn deposit(&mut self, deposit: Deposit) -> Result<Verdict> {
        let Decision { verdict, is_kept, is_step_taken } =
            decide(self.db, self.head, &deposit, self.batch.day)?;
        self.has_changes = true;
        if is_kept {
            let payment = Payment::new(deposit.voucher, &deposit.receipt.statement, is_step_taken);
            self.receipts.push((payment, deposit.receipt));
        }
        Ok(verdict)
    }
}

pub struct Decision {
    pub verdict: Verdict,
    /// Whether the receipt is saved. A second copy would be open until the next root.
    pub is_kept: bool,
    /// Whether its step was added to the takings just now.
    pub is_step_taken: bool,
}

impl Deposit {
    pub(crate) fn step(&self) -> retries::Step {
        let said = &self.receipt.statement;
        (said.attempt, said.account, said.previous, said.total)
    }

    /// If the step was taken before, `was_recovered` says whether that was without a receipt.
    pub(crate) fn decide(&self, takings: &mut Takings, was_recovered: Option<bool>) -> Decision {
        let said = &self.receipt.statement;
        let step = said.total.saturating_sub(said.previous);
        let total_before = takings.total;
        let is_fenced = Some(said.epoch) <= takings.fence;
        let is_evidence = self.purpose == Purpose::Evidence;
        let mut take =
            || !is_fenced && takings.try_add(said.epoch.max(self.rooted), step, self.limit);
        let is_taken = !is_evidence && (was_recovered.is_some() || take());
        if self.purpose != Purpose::Work && Some(said.epoch) <= takings.began {
            takings.late += takings.total - total_before;
        }
        let verdict = Verdict { is_taken, is_fenced: is_fenced && !is_taken, used: takings.total };
        let is_kept = (is_taken && was_recovered != Some(false)) || is_evidence;
        Decision { verdict, is_kept, is_step_taken: takings.total > total_before }
    }
}

fn decide(db: &Connection, head: &mut Head, deposit: &Deposit, today: Day) -> Result<Decision> {
    let takings = takings_of(db, head, deposit.receipt.statement.account.hub)?;
    if deposit.purpose != Purpose::RetriedWork {
        return Ok(deposit.decide(takings, None));
    }
    let was_recovered = retries::find(db, deposit.step())?;
    let decision = deposit.decide(takings, was_recovered);
    if decision.verdict.is_taken && was_recovered.is_none() {
        retries::insert(db, deposit.step(), today, false)?;
    }
    Ok(decision)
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
        if !unsynced.needs_sync {
            unsynced.replies.into_iter().for_each(Done::send);
            continue;
        }
        let deadline = Instant::now() + SYNC_INTERVAL;
        loop {
            let can_wait = was_slow || !unsynced.is_urgent;
            let left = deadline.saturating_duration_since(Instant::now());
            let later = commits.recv_timeout(if can_wait { left } else { Duration::ZERO });
            let Ok(later) = later else { break };
            (unsynced.commits, unsynced.log_end) = (later.commits, later.log_end);
            unsynced.is_urgent |= later.is_urgent;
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
        unsynced.replies.into_iter().for_each(Done::send);
    }
    Ok(())
}
