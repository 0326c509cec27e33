//! Group commit, on two threads.
//!
//! The writer commits all that is waiting as one record of the log. From then on the changes
//! survive the end of the process. The [syncer](super::syncer) runs `fdatasync` behind it, so that they survive a
//! power cut, and the next commit does not wait for the disk.

use std::{
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use meterline_host::{Os, System};
use meterline_orders::Reply;
use meterline_protocol::{Amount, Epoch, Receipt, Voucher};
use rusqlite::Connection;
use tokio::sync::oneshot;

use super::{
    Shared,
    batch::Batch,
    db::{self, Head, Result, Singleton, Table},
    hubs::takings_of,
    output::{Caller, Conflict, Output, Request, is_interim},
    retries,
    run::{Payment, Run},
    syncer::Unsynced,
    tail::{Place, Tail},
};
use crate::{exposure::Takings, sales::Day};

/// The least time from one commit to the next, on average. A commit writes a few pages besides its
/// changes, so under load it pays to let changes gather.
const COMMIT_INTERVAL: Duration = Duration::from_millis(1);
/// A writer that was idle may be this far ahead of that pace, so that a lone call never waits for it.
const HEAD_START: Duration = Duration::from_millis(3);
/// A commit and its syncs cost far more CPU than a command, so one that had many is followed by
/// this much time for each, up to the bound. See `journal/decisions/store-speed.md`.
const INTERVAL_PER_COMMAND: Duration = Duration::from_micros(60);
/// Streams bring their commands one by one, so so many running calls count as one command.
const CALLS_PER_COMMAND: usize = 2;
/// The bound is this, and as much again shared among the cores, since fewer feel a commit more.
const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(4);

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

/// Work for the next commit. Its senders are dropped unanswered if the store fails.
#[derive(Default)]
pub struct Jobs {
    pub deposits: Vec<(Deposit, oneshot::Sender<Verdict>)>,
    /// The commands that must run inside the transaction.
    pub requests: Vec<(Request, oneshot::Sender<Reply>)>,
    /// Whether other commands have run, and wait for it.
    pub has_output: bool,
    /// These wait until all earlier writes are synced.
    pub syncs: Vec<Done>,
    /// Whether the log gets a record even if nothing changes.
    pub needs_record: bool,
}

impl Jobs {
    fn is_empty(&self) -> bool {
        self.deposits.is_empty()
            && self.requests.is_empty()
            && self.syncs.is_empty()
            && !self.has_output
    }
}

#[derive(Default)]
pub struct Queue {
    pub jobs: Jobs,
    /// No more will be added, because every handle was dropped or the store has failed.
    pub is_closed: bool,
}

/// Jobs' results, on their way to the callers.
pub enum Done {
    Deposits(Vec<(oneshot::Sender<Verdict>, Verdict)>),
    Commands(Vec<(oneshot::Sender<Reply>, Reply)>),
    Saved(Vec<Caller>),
    Sync(oneshot::Sender<()>),
    /// For a caller that waits only for the log, until it has been told.
    LogSync(Option<oneshot::Sender<()>>),
}

impl Done {
    fn commands(&self) -> u32 {
        match self {
            Self::Commands(all) => all.len() as u32,
            Self::Saved(all) => all.len() as u32,
            Self::Deposits(_) | Self::Sync(_) | Self::LogSync(_) => 0,
        }
    }

    /// Sends only the [interim](is_interim) results.
    pub fn send_interim(&mut self) {
        match self {
            Self::Commands(all) => {
                Self::Commands(all.extract_if(.., |it| is_interim(&it.1)).collect()).send();
            }
            Self::Saved(all) => {
                Self::Saved(all.extract_if(.., |it| it.is_interim).collect()).send()
            }
            Self::LogSync(caller) => Self::LogSync(caller.take()).send(),
            Self::Deposits(_) | Self::Sync(_) => {}
        }
    }

    pub fn send(self) {
        match self {
            Self::Deposits(all) => all.into_iter().for_each(|(caller, it)| _ = caller.send(it)),
            Self::Commands(all) => all.into_iter().for_each(|(caller, it)| _ = caller.send(it)),
            Self::LogSync(caller) => caller.into_iter().for_each(|it| _ = it.send(())),
            Self::Saved(all) => all.into_iter().for_each(|caller| _ = caller.saved.send(Ok(()))),
            Self::Sync(caller) => _ = caller.send(()),
        }
    }
}

/// A transaction, and what it will append to the log.
pub struct Commit<'a> {
    pub db: &'a Connection,
    pub head: &'a mut Head,
    pub now_ms: u64,
    pub batch: Batch,
    pub receipts: Vec<(Payment, Receipt)>,
    /// Those that wait for the sync.
    pub replies: Vec<Done>,
    pub has_changes: bool,
    /// Whether a payer waits for it.
    pub is_urgent: bool,
}

pub fn write(shared: &Shared, syncer: &mpsc::Sender<Unsynced>) -> Result<()> {
    // These change places with those that callers fill, so that both keep their memory.
    let (mut jobs, mut outputs) = (Jobs::default(), Vec::new());
    let (mut takes_payments, mut due) = (false, Instant::now());
    let cores = thread::available_parallelism().map_or(1, |it| it.get() as u32);
    let longest = MAX_COMMIT_INTERVAL + MAX_COMMIT_INTERVAL / cores;
    while take_jobs(shared, &mut jobs) {
        let began = Instant::now();
        *shared.committing_since.lock() = Some(began);
        if !takes_payments && (shared.seller.get().is_some() || !jobs.deposits.is_empty()) {
            takes_payments = true;
            db::shorten_checkpoints(&shared.writer.lock())?;
        }
        let (unsynced, has_changes) = loop {
            match commit(shared, &mut jobs, &mut outputs)? {
                Ok(committed) => break committed,
                Err(Conflict) => shared.reload_rows()?,
            }
        };
        *shared.committing_since.lock() = None;
        let commands = unsynced.replies.iter().map(Done::commands).sum::<u32>();
        let _ = syncer.send(unsynced);
        let running = shared.seller.get().map_or(0, |it| it.shards.running_calls());
        let interval = INTERVAL_PER_COMMAND * commands.max((running / CALLS_PER_COMMAND) as u32);
        let interval = interval.clamp(COMMIT_INTERVAL, longest);
        if has_changes {
            due = due.max(began) + interval;
            thread::sleep(due.saturating_duration_since(Instant::now() + HEAD_START));
        }
    }
    Ok(())
}

/// Returns false if no more will come.
fn take_jobs(shared: &Shared, jobs: &mut Jobs) -> bool {
    let mut queue = shared.queue.lock();
    shared.queue_changed.wait_while(&mut queue, |it| it.jobs.is_empty() && !it.is_closed);
    std::mem::swap(&mut queue.jobs, jobs);
    !jobs.is_empty()
}

/// Does the jobs in one transaction, and also returns whether they changed anything. Limits are
/// checked inside it, so they hold among all the processes that share the file.
fn commit(
    shared: &Shared,
    jobs: &mut Jobs,
    outputs: &mut Vec<Output>,
) -> Result<std::result::Result<(Unsynced, bool), Conflict>> {
    let mut db = shared.writer.lock();
    let db = db::begin(&mut db)?;
    let (mut head, now_ms) = (Head::load(&db)?, Os.unix_ms());
    let (base, hubs, has_deposits) =
        (Place::from(&head), head.takings.len(), !jobs.deposits.is_empty());
    if let Some(seller) = shared.seller.get()
        && let Err(conflict) =
            seller.shards.collect(&mut jobs.requests, &head.takings, now_ms, outputs)
    {
        return Ok(Err(conflict));
    }
    let of_orders: usize = outputs.iter().map(|output| output.receipts.len()).sum();
    jobs.has_output = false;
    let is_sync_asked = !jobs.syncs.is_empty();
    let mut commit = Commit {
        db: &db,
        head: &mut head,
        now_ms,
        batch: Batch { day: Day::of(now_ms), ..Batch::default() },
        receipts: Vec::with_capacity(jobs.deposits.len() + of_orders),
        replies: std::mem::take(&mut jobs.syncs),
        has_changes: std::mem::take(&mut jobs.needs_record),
        is_urgent: is_sync_asked || (shared.syncs_receipts && !jobs.deposits.is_empty()),
    };
    if let Some(seller) = shared.seller.get() {
        seller.save(&mut commit, outputs)?;
    }
    let verdicts = commit.deposit(&mut jobs.deposits)?;
    let Commit { batch, receipts, mut replies, has_changes, is_urgent, .. } = commit;
    // Deposits and new hubs have rows outside the log. Only the one seller may use the tails' slots.
    let is_only_logged =
        !has_deposits && head.takings.len() == hubs && shared.seller.get().is_some();
    let encode = || borsh::to_vec(&Batch { runs: Run::pack(&receipts), ..batch });
    let record = has_changes.then(encode).transpose()?;
    let has_tail = is_only_logged && record.as_deref().is_none_or(Tail::has_room_for);
    let follows = has_tail.then(|| base.last_checksum(&db)).transpose()?;
    let copy = record.as_ref().filter(|_| has_tail).cloned();
    if let Some(record) = record {
        append_bytes(&db, &mut head, record)?;
        db::finish(db, &mut head)?;
    }
    if shared.syncs_receipts {
        replies.push(verdicts);
    } else {
        verdicts.send();
    }
    let (commits, log_end, needs_sync) = (head.commits, head.log_end, has_changes || is_sync_asked);
    let tail = follows.map(|it| Tail::new(shared.owner, (base, it), copy, head));
    Ok(Ok((Unsynced { commits, log_end, tail, needs_sync, is_urgent, replies }, has_changes)))
}

pub fn append(db: &Connection, head: &mut Head, batch: &Batch) -> Result<()> {
    append_bytes(db, head, borsh::to_vec(batch)?)
}

fn append_bytes(db: &Connection, head: &mut Head, record: Vec<u8>) -> Result<()> {
    head.log_bytes += db::put_bytes(db, Table::Log, head.log_end, record)?;
    head.log_end += 1;
    Ok(())
}

impl Commit<'_> {
    fn deposit(&mut self, jobs: &mut Vec<(Deposit, oneshot::Sender<Verdict>)>) -> Result<Done> {
        let mut verdicts = Vec::with_capacity(jobs.len());
        for (deposit, caller) in jobs.drain(..) {
            let Decision { verdict, is_kept, is_step_taken } =
                decide(self.db, self.head, &deposit, self.batch.day)?;
            self.has_changes = true;
            if is_kept {
                let payment =
                    Payment::new(deposit.voucher, &deposit.receipt.statement, is_step_taken);
                self.receipts.push((payment, deposit.receipt));
            }
            verdicts.push((caller, verdict));
        }
        Ok(Done::Deposits(verdicts))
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
