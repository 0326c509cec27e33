//! Group commit: one thread writes all the entries that have gathered, and syncs once for all calls.

use std::{
    io,
    path::Path,
    sync::Arc,
    thread::JoinHandle,
    time::{Duration, Instant},
};

use anyhow::{Context, Error, Result};
use meterline_host::{Os, System};
use meterline_protocol::PublicKey;
use meterline_wallet::{Books, Entry, Environment, Payment};
use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;

use super::files::{Appender, SEGMENT_BYTES};

/// No call begins while this many entries wait for the disk.
const MAX_WAITING: usize = 1 << 16;

pub struct Log {
    started: Instant,
    queue: Mutex<Queue>,
    has_work: Condvar,
    /// How many of the entries that must be saved have been, or why no more can be.
    synced: watch::Sender<Result<u64, String>>,
    /// How many entries have been written, or all once no more can be.
    written: watch::Sender<u64>,
}

#[derive(Default)]
struct Queue {
    entries: Vec<Entry>,
    /// How many entries so far must be saved before a payment leaves.
    required: u64,
    recorded: u64,
    is_closing: bool,
}

/// The thread that writes a log. It stops when this is dropped.
pub struct Writer(Arc<Log>, Option<JoinHandle<()>>);

impl Log {
    pub fn open(folder: &Path, signer: PublicKey) -> Result<(Arc<Self>, Books, Writer)> {
        let name = format!("the state folder {}", folder.display());
        let mut appender =
            Appender::open(folder, signer, SEGMENT_BYTES).context(format!("cannot use {name}"))?;
        let books = appender.books.clone();
        let log = Arc::new(Self {
            started: Instant::now(),
            queue: Mutex::default(),
            has_work: Condvar::new(),
            synced: watch::Sender::new(Ok(0)),
            written: watch::Sender::new(0),
        });
        let this = log.clone();
        let thread = std::thread::Builder::new().name("log".into()).spawn(move || {
            // After a failure nothing is known of earlier writes, so there is no retry.
            if let Err(error) = this.write(&mut appender) {
                let verb = if appender.books.is_outdated { "use" } else { "write" };
                this.synced.send_modify(|it| *it = Err(format!("cannot {verb} {name}: {error}")));
            }
            this.written.send_replace(u64::MAX);
        })?;
        Ok((log.clone(), books, Writer(log, Some(thread))))
    }

    /// Waits until all that the budgets have counted so far is on disk.
    pub async fn sync(&self) -> Result<(), String> {
        let required = self.queue.lock().required;
        self.has_work.notify_one();
        self.wait_for(required).await
    }

    /// Waits until a kill would lose no entry so far. An answer that is paid for leaves even if the log fails.
    pub async fn flush(&self) {
        let recorded = self.queue.lock().recorded;
        self.has_work.notify_one();
        let _ = self.written.subscribe().wait_for(|it| *it >= recorded).await;
    }

    pub async fn failed(&self) {
        let _ = self.wait_for(u64::MAX).await;
    }

    /// Whether it can take another call's entries.
    pub fn check(&self) -> Result<(), String> {
        self.synced.borrow().clone()?;
        let has_room = self.queue.lock().entries.len() < MAX_WAITING;
        has_room.then_some(()).ok_or_else(|| "the state folder's disk is not keeping up".into())
    }

    async fn wait_for(&self, required: u64) -> Result<(), String> {
        let mut synced = self.synced.subscribe();
        let reached =
            synced.wait_for(|it| !it.as_ref().is_ok_and(|synced| *synced < required)).await;
        reached.expect("we hold the sender").clone().map(drop)
    }

    fn write(&self, appender: &mut Appender) -> io::Result<()> {
        let (mut batch, mut synced) = (Vec::new(), 0);
        loop {
            let mut queue = self.queue.lock();
            self.has_work.wait_while(&mut queue, |it| it.entries.is_empty() && !it.is_closing);
            std::mem::swap(&mut batch, &mut queue.entries);
            let Queue { required, recorded, .. } = *queue;
            drop(queue);
            if batch.is_empty() {
                return appender.sync_with_head();
            }
            appender.append(&batch)?;
            self.written.send_replace(recorded);
            // The end of a call only gives budget back. To sync that would delay the next call.
            if required > synced {
                appender.sync()?;
                synced = required;
                self.synced.send_modify(|it| *it = Ok(synced));
            }
            batch.clear();
        }
    }
}

impl Environment for Log {
    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn unix_ms(&self) -> u64 {
        Os.unix_ms()
    }

    fn random(&self) -> u128 {
        u128::from(Os.random()) << 64 | u128::from(Os.random())
    }

    fn record(&self, entry: Entry) {
        // Any other entry is followed by a sync, or by its call's end.
        let is_last = matches!(entry, Entry::Ended { .. });
        let mut queue = self.queue.lock();
        queue.required += u64::from(entry.must_be_saved());
        queue.recorded += 1;
        queue.entries.push(entry);
        drop(queue);
        if is_last {
            self.has_work.notify_one();
        }
    }

    fn on_payment(&self, Payment { provider, amount, status }: Payment) {
        tracing::debug!(%provider, %amount, ?status, "a payment has ended");
    }
}

impl Writer {
    /// Saves what is left, and reports any failure of the log.
    pub fn finish(self) -> Result<()> {
        let log = self.0.clone();
        drop(self);
        log.check().map_err(Error::msg)
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.queue.lock().is_closing = true;
        self.0.has_work.notify_one();
        let _ = self.1.take().map(JoinHandle::join);
    }
}
