//! The file of receipts: SQLite, so that several processes can share it.
//!
//! One thread writes receipts, all that are waiting in one commit. Chores have a connection of
//! their own, so reading a million pairs holds up no payment.

pub mod tables;

use std::{
    fmt::Display,
    fs,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use meterline_protocol::{Amount, Epoch, HubId, LedgerId, ProviderId, Receipt, Voucher};
use parking_lot::Mutex;
use rusqlite::{Connection, TransactionBehavior::Immediate};
use tokio::sync::{mpsc, oneshot};

use crate::Error;

/// The most receipts that wait, and so the most in one commit.
const BATCH: usize = 4096;
/// How long another process may hold the file.
const BUSY: Duration = Duration::from_secs(60);

struct Keep {
    pair: (Voucher, Receipt),
    last_final: Epoch,
    done: oneshot::Sender<Result<Amount, String>>,
}

#[derive(Clone)]
pub struct Store {
    file: PathBuf,
    writer: mpsc::Sender<Keep>,
    chores: Arc<Mutex<Connection>>,
    /// Why a receipt was not saved.
    broken: Arc<OnceLock<Error>>,
}

impl Store {
    pub fn open(file: &Path, owner: (LedgerId, ProviderId), sync: bool) -> Result<Self, Error> {
        let open = || -> Result<Self, Box<dyn std::error::Error>> {
            // Made here to be private. Closing a file that is in use would drop SQLite's locks.
            if !file.exists() {
                fs::File::options().create(true).append(true).mode(0o600).open(file)?;
            }
            let (mut db, chores) = (connect(file, sync)?, connect(file, false)?);
            let us = format!("provider {} of ledger {}", owner.1, owner.0);
            let transaction = db.transaction_with_behavior(Immediate)?;
            let theirs = tables::create(&transaction, &us)?;
            transaction.commit()?;
            if theirs != us {
                return Err(format!("it belongs to {theirs}, not {us}: use another file").into());
            }
            let (writer, queue) = mpsc::channel(BATCH);
            std::thread::Builder::new().name("receipts".into()).spawn(|| write(db, queue))?;
            Ok(Self {
                file: file.into(),
                writer,
                chores: Arc::new(chores.into()),
                broken: Arc::default(),
            })
        };
        open().map_err(|why| Error::Store { file: file.into(), why: why.to_string() })
    }

    /// Returns once the receipt is saved, with its hub's exposure after it.
    pub async fn keep(
        &self,
        voucher: Voucher,
        receipt: Receipt,
        last_final: Epoch,
    ) -> Result<Amount, Error> {
        let (done, saved) = oneshot::channel();
        let _ = self.writer.send(Keep { pair: (voucher, receipt), last_final, done }).await;
        let saved = saved.await.expect("the writer outlives us");
        saved.map_err(|why| self.broken.get_or_init(|| self.failed(why)).clone())
    }

    pub async fn exposed(&self, hub: HubId, last_final: Epoch) -> Result<Amount, Error> {
        self.with(move |db| tables::exposed(db, hub, last_final)).await
    }

    pub async fn highest(&self, hub: HubId, by: Epoch) -> Result<Vec<(Voucher, Receipt)>, Error> {
        self.with(move |db| tables::highest(db, hub, by)).await
    }

    /// Makes all that was written safe from a cut in power. Fails if a receipt was not written.
    pub async fn sync(&self) -> Result<(), Error> {
        self.broken.get().cloned().map_or(Ok(()), Err)?;
        self.with(|db| db.query_one("PRAGMA wal_checkpoint(PASSIVE)", [], |_| Ok(()))).await
    }

    pub async fn with<T: Send + 'static>(
        &self,
        chore: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let db = self.chores.clone();
        let done = tokio::task::spawn_blocking(move || chore(&db.lock())).await;
        done.map_err(|why| self.failed(why))?.map_err(|why| self.failed(why))
    }

    fn failed(&self, why: impl Display) -> Error {
        Error::Store { file: self.file.clone(), why: why.to_string() }
    }
}

fn connect(file: &Path, sync: bool) -> rusqlite::Result<Connection> {
    let db = Connection::open(file)?;
    db.busy_timeout(BUSY)?;
    db.pragma_update(None, "journal_mode", "WAL")?;
    db.pragma_update(None, "synchronous", if sync { "FULL" } else { "NORMAL" })?;
    Ok(db)
}

fn write(mut db: Connection, mut queue: mpsc::Receiver<Keep>) {
    let mut batch = Vec::new();
    while queue.blocking_recv_many(&mut batch, BATCH) > 0 {
        let saved = commit(&mut db, &batch);
        for (place, Keep { done, .. }) in batch.drain(..).enumerate() {
            let _ = done.send(saved.as_ref().map(|all| all[place]).map_err(ToString::to_string));
        }
    }
}

fn commit(db: &mut Connection, batch: &[Keep]) -> rusqlite::Result<Vec<Amount>> {
    let transaction = db.transaction_with_behavior(Immediate)?;
    let keep = |it: &Keep| tables::keep(&transaction, &it.pair, it.last_final);
    let exposed = batch.iter().map(keep).collect::<rusqlite::Result<_>>()?;
    transaction.commit()?;
    Ok(exposed)
}
