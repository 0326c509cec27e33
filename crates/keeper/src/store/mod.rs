//! A provider's one durable store: receipts, exposure, balances, calls and sales.
//!
//! It is a log with snapshots inside an SQLite file, which processes on one machine may share.
//!
//! ```text
//! payments --> queue --> writer --> log ---.--> compaction --> snapshot, and past days' sales
//!                          |               '--> readers: a gateway's start, a statement, an exit
//!                          '--> syncer --> the high-water mark, and the witness
//! ```
//!
//! A payment updates no index, because a row for each payer would cost a page for each payment.
//! Nothing is read on a payment's path either: the gateway holds its rows in memory, and receipts
//! are needed only if a hub dies or cheats. Once a root's sum pays for a pair's receipts, only the
//! highest is kept. That is dropped if it is ever found in the pair's leaf.

mod answers;
mod backup;
mod batch;
mod books;
mod compact;
mod convert;
mod db;
mod export;
mod hubs;
#[cfg(all(target_os = "linux", target_pointer_width = "64"))]
mod mapping;
mod mark;
mod memos;
mod orders;
mod output;
mod pairs;
mod position;
mod progress;
mod reader;
mod retries;
mod run;
mod shards;
mod state;
mod syncer;
mod tail;
mod tally;
mod witness;
mod writer;

use std::{
    collections::BTreeMap,
    fs::File,
    ops::RangeBounds,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, mpsc},
    thread,
    time::{Duration, Instant},
};

use meterline_client::ExitProof;
use meterline_host::{Os, System};
use meterline_protocol::{HubId, LedgerId, ProviderId, Receipt, Voucher};
use parking_lot::{Condvar, Mutex};
use rusqlite::{Connection, config::DbConfig};
use tokio::sync::{oneshot, watch};

pub(crate) use self::{
    convert::Merger,
    export::Export,
    hubs::HubView,
    output::is_step_taken,
    retries::Step,
    state::{Kept, keep_higher},
};
use self::{
    db::{Fault, Head, Owner, Singleton},
    mark::Mark,
    orders::Seller,
    reader::Reader,
    witness::Witness,
    writer::{Done, Jobs, Queue},
};
pub use self::{
    state::Accounts,
    writer::{Deposit, Purpose, Verdict},
};
use crate::{
    Error,
    anchors::{Business, Progress},
    sales::{Day, Sales},
};

/// A handle on the store. Clones share everything.
#[derive(Clone)]
pub struct Store {
    shared: Arc<Shared>,
    _closer: Arc<Closer>,
}

struct Shared {
    file: PathBuf,
    /// As it was when the store was opened.
    owner: Owner,
    /// Whether [`Store::deposit`] waits for the disk.
    syncs_receipts: bool,
    seller: OnceLock<Seller>,
    witness: Witness,
    /// A random name for this opening of the file.
    opening: u64,
    progress: Progress,
    unsaved_proofs: Mutex<BTreeMap<HubId, Vec<ExitProof>>>,
    /// Each process that has the store open holds a shared lock on the write-ahead log.
    presence: File,
    /// It is dropped before the writer, because only the last connection to close tidies the log.
    reader: Mutex<Reader>,
    writer: Mutex<Connection>,
    queue: Mutex<Queue>,
    queue_changed: Condvar,
    committing_since: Mutex<Option<Instant>>,
    syncing_since: Mutex<[Option<Instant>; syncer::LANES]>,
    /// The first error. Nothing is written after it.
    failure: watch::Sender<Option<Error>>,
}

/// What opening does about a copy that the machine's witness does not show to be the newest.
#[derive(Clone, Copy, PartialEq, Eq)]
enum OldCopy {
    Ignore,
    Note,
    Refuse,
}

/// Ends the threads when the last handle is dropped. They first finish what is queued.
struct Closer(Arc<Shared>);

impl Store {
    /// Opens the file, or creates it. It checks every record, and refuses a damaged file.
    pub fn open(
        file: &Path,
        ledger: LedgerId,
        provider: ProviderId,
        syncs_receipts: bool,
    ) -> Result<Self, Error> {
        Self::start(file, (ledger, provider), syncs_receipts, OldCopy::Ignore)
            .map_err(|it| explain(file, it))
    }

    /// As [`Self::open`], but it also refuses an old copy, and a store from another machine.
    pub fn open_newest(
        file: &Path,
        ledger: LedgerId,
        provider: ProviderId,
        syncs_receipts: bool,
    ) -> Result<Self, Error> {
        Self::start(file, (ledger, provider), syncs_receipts, OldCopy::Refuse)
            .map_err(|fault| explain(file, fault))
    }

    /// As [`Self::open_newest`], but an old copy is opened, and fails [`Self::check_newest`].
    pub(crate) fn open_any_copy(
        file: &Path,
        ledger: LedgerId,
        provider: ProviderId,
        syncs_receipts: bool,
    ) -> Result<Self, Error> {
        Self::start(file, (ledger, provider), syncs_receipts, OldCopy::Note)
            .map_err(|it| explain(file, it))
    }

    fn start(
        file: &Path,
        (ledger, provider): (LedgerId, ProviderId),
        syncs_receipts: bool,
        old_copy: OldCopy,
    ) -> db::Result<Self> {
        let owner =
            Owner { ledger, provider, instance: Os.random(), format: db::FORMAT, restored: 0 };
        let (db, owner, witness) = open_checked(file, owner, old_copy)?;
        let presence = File::open(db::companion(file, "-wal"))?;
        presence.lock_shared()?;
        File::open(std::path::absolute(file)?.with_file_name(""))?.sync_all()?;
        let shared = Arc::new(Shared {
            file: file.into(),
            owner,
            syncs_receipts,
            seller: OnceLock::new(),
            witness,
            opening: Os.random(),
            progress: Progress::default(),
            unsaved_proofs: Mutex::default(),
            presence,
            reader: Reader::open(file)?.into(),
            writer: db.into(),
            queue: Mutex::default(),
            queue_changed: Condvar::new(),
            committing_since: Mutex::default(),
            syncing_since: Mutex::default(),
            failure: watch::Sender::new(None),
        });
        let closer = Arc::new(Closer(shared.clone()));
        let (to_syncer, commits) = mpsc::channel();
        shared.spawn("store-write", move |shared| writer::write(shared, &to_syncer))?;
        syncer::start(&shared, file, commits)?;
        Ok(Self { shared, _closer: closer })
    }

    /// Saves a receipt and takes its step, if that fits under its limit.
    pub async fn deposit(&self, deposit: Deposit) -> Result<Verdict, Error> {
        let ((reply, verdict), hub) = (oneshot::channel(), deposit.voucher.account.hub);
        self.shared.enqueue(|jobs| jobs.deposits.push((deposit, reply)));
        let verdict = self.wait(verdict).await?;
        if verdict.is_taken {
            self.progress().note(Business::at(hub));
            self.note_payment().await?;
        }
        Ok(verdict)
    }

    async fn note_payment(&self) -> Result<(), Error> {
        if !self.shared.witness.must_note_payment() {
            return Ok(());
        }
        // It is boxed, or the state of this rare step would be part of every payment.
        Box::pin(self.blocking(|shared| Ok(shared.witness.note_payment()?))).await
    }

    /// Waits until all changes so far would survive a power cut.
    pub async fn synced(&self) -> Result<(), Error> {
        self.sync(false).await
    }

    /// As [`Self::synced`], for changes outside the log that others will rely on. It adds an empty
    /// record to the log, so that a copy without those changes is an old one.
    pub(crate) async fn witnessed(&self) -> Result<(), Error> {
        self.sync(true).await
    }

    async fn sync(&self, is_logged: bool) -> Result<(), Error> {
        let (reply, synced) = oneshot::channel();
        self.shared.enqueue(|jobs| {
            jobs.syncs.push(Done::Sync(reply));
            jobs.needs_record |= is_logged;
        });
        self.wait(synced).await
    }

    /// Fails if the store has failed.
    pub fn check(&self) -> Result<(), Error> {
        self.shared.failure.borrow().clone().map_or(Ok(()), Err)
    }

    /// Fails if this was an old copy when it was opened.
    pub(crate) fn check_newest(&self) -> Result<(), Error> {
        self.shared.witness.check().map_err(|fault| explain(&self.shared.file, fault))
    }

    /// Resolves if the store fails. Nothing is saved after that.
    pub async fn failed(&self) -> Error {
        let mut failure = self.shared.failure.subscribe();
        let failure = failure.wait_for(Option::is_some).await.expect("we hold the sender");
        failure.clone().expect("it was waited for")
    }

    /// How long the commit or the sync that is under way has taken so far.
    pub fn sync_delay(&self) -> Duration {
        let syncing = *self.shared.syncing_since.lock();
        let since = syncing.into_iter().chain([*self.shared.committing_since.lock()]);
        since.flatten().min().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Reads the credit and the open attempts.
    pub async fn accounts(&self) -> Result<Accounts, Error> {
        self.read(|db| Ok(state::load(db, |_| false)?.state.accounts)).await
    }

    /// Reads the sales of the given days. Days with no business are left out.
    pub async fn sales(
        &self,
        days: impl RangeBounds<Day> + Send + 'static,
    ) -> Result<BTreeMap<Day, Sales>, Error> {
        self.read(move |db| {
            let loaded = state::load_without_rows(db, None, false)?;
            let mut sales = loaded.state.days;
            sales.retain(|day, _| days.contains(day));
            for (day, segments) in loaded.manifest.days {
                if days.contains(&day) {
                    sales.entry(day).or_default().merge(state::read_segments(db, segments)?);
                }
            }
            Ok(sales)
        })
        .await
    }

    /// Reads the receipts of `hub` that no root is known to hold: each pair's highest of each epoch.
    pub async fn receipts(&self, hub: HubId) -> Result<Vec<(Voucher, Receipt)>, Error> {
        self.read(move |db| {
            let receipts = state::load_without_rows(db, Some(hub), false)?.state.receipts;
            Ok(receipts.into_values().map(|kept| (kept.voucher, kept.receipt)).collect())
        })
        .await
    }

    /// As [`Self::receipts`], with each pair's highest of those that only a root's sum has covered.
    pub(crate) async fn uncompared_receipts(
        &self,
        hub: HubId,
    ) -> Result<Vec<(Voucher, Receipt)>, Error> {
        self.read(move |db| {
            let loaded = state::load_without_rows(db, Some(hub), true)?;
            let all = loaded.state.receipts.into_values().chain(loaded.covered.into_values());
            Ok(all.map(|kept| (kept.voucher, kept.receipt)).collect())
        })
        .await
    }

    /// Reads each pair's highest receipt of those that only a root's sum has covered.
    pub(crate) async fn covered_receipts(
        &self,
        hub: HubId,
    ) -> Result<Vec<(Voucher, Receipt)>, Error> {
        self.read(move |db| {
            let covered = state::load_without_rows(db, Some(hub), true)?.covered;
            Ok(covered.into_values().map(|kept| (kept.voucher, kept.receipt)).collect())
        })
        .await
    }

    /// Compacts the log if it has grown long, unless a reader or another process is in the way.
    pub async fn compact_if_due(&self) -> Result<(), Error> {
        self.blocking(|shared| {
            if !compact::is_due(&shared.writer.lock())? {
                return Ok(());
            }
            let Some(reader) = shared.reader.try_lock() else { return Ok(()) };
            reader.try_alone(|db| compact::run(db, &shared.writer, Day::today()))
        })
        .await
    }

    async fn wait<T>(&self, reply: oneshot::Receiver<T>) -> Result<T, Error> {
        match reply.await {
            Ok(reply) => Ok(reply),
            Err(_) => Err(Box::pin(self.failed()).await),
        }
    }

    /// Runs a long read on a connection of its own, so that it delays no payment.
    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Connection) -> db::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        self.blocking(|shared| shared.reader.lock().read(read)).await
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Shared) -> db::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        self.check()?;
        let shared = self.shared.clone();
        let task = tokio::task::spawn_blocking(move || work(&shared).map_err(|it| shared.fail(it)));
        task.await.unwrap_or_else(|ended| Err(self.shared.fail(Fault::Other(ended.to_string()))))
    }
}

impl Shared {
    fn spawn(
        self: &Arc<Self>,
        name: &str,
        work: impl FnOnce(&Arc<Self>) -> db::Result<()> + Send + 'static,
    ) -> db::Result<()> {
        let shared = self.clone();
        thread::Builder::new().name(name.into()).spawn(move || {
            if let Err(fault) = work(&shared) {
                shared.fail(fault);
            }
        })?;
        Ok(())
    }

    fn enqueue(&self, add: impl FnOnce(&mut Jobs)) {
        let mut queue = self.queue.lock();
        if queue.is_closed {
            drop(queue);
            return self.seller.get().into_iter().for_each(Seller::abandon);
        }
        add(&mut queue.jobs);
        drop(queue);
        self.queue_changed.notify_one();
    }

    fn fail(&self, fault: Fault) -> Error {
        self.stop(explain(&self.file, fault))
    }

    /// Stops all writing, and leaves the files as they are.
    fn stop(&self, error: Error) -> Error {
        self.failure.send_modify(|failure| {
            failure.get_or_insert(error.clone());
        });
        *self.queue.lock() = Queue { is_closed: true, ..Queue::default() };
        self.queue_changed.notify_one();
        self.seller.get().into_iter().for_each(Seller::abandon);
        let _ = self.writer.lock().set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true);
        error
    }
}

impl Drop for Closer {
    fn drop(&mut self) {
        self.0.queue.lock().is_closed = true;
        self.0.queue_changed.notify_one();
    }
}

/// Opens or creates the database, and checks it before anything is written to it.
fn open_checked(
    file: &Path,
    new_owner: Owner,
    old_copy: OldCopy,
) -> db::Result<(Connection, Owner, Witness)> {
    let mark = Mark::open(file)?;
    mark.file.lock()?;
    let synced = mark.read()?;
    db::check_main_file(file)?;
    // It is made here to be private. Closing a file that is in use would drop SQLite's locks.
    if !file.exists() {
        File::options().create(true).append(true).mode(0o600).open(file)?;
    }
    let mut db = db::connect(file)?;
    let witness_for = |owner| {
        if old_copy != OldCopy::Ignore {
            Witness::create(file, owner);
        }
    };
    if synced == 0 && db::is_empty(&db)? {
        witness_for(new_owner);
        db::create(&mut db, new_owner)?;
    }
    let ours = (new_owner.ledger, new_owner.provider);
    convert::upgrade(&mut db, file, &mark, ours)?;
    mark::check(synced, if db::is_empty(&db)? { 0 } else { db::verify(&db)?.commits })?;
    Owner::load(&db)?.check(ours)?;
    if backup::is_backup(&db)? {
        witness_for(new_owner);
        backup::restore(&mut db, new_owner)?;
    }
    // This read also creates a backup's write-ahead log.
    let owner = Owner::load(&db)?;
    if !tail::complete(&mut db, owner, &mark.file)? {
        return Err(Fault::Damaged("it lacks a commit that was synced".into()));
    }
    let mut witness = Witness::default();
    if old_copy != OldCopy::Ignore {
        witness = Witness::open(file, owner, || Ok(Head::load(&db)?.log_end))?;
        witness = witness.complete(&mut db, owner)?;
        if position::Successor::of(&db, owner)?.is_some() {
            witness = witness.while_migrating();
        }
    }
    if old_copy == OldCopy::Refuse {
        witness.check()?;
    }
    db.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false)?;
    Ok((db, owner, witness))
}

fn explain(file: &Path, fault: Fault) -> Error {
    let file = file.to_owned();
    match fault {
        Fault::Damaged(why) => Error::Damaged { file, why },
        Fault::Other(why) => Error::Store { file, why },
    }
}

/// The format of the stores that this program writes.
pub const FORMAT: u32 = db::FORMAT;
