//! Threads that verify transactions, and propose the sound ones to the log in batches.
//!
//! A transaction is first screened against this replica's newest state. So a repeat, or one that
//! is expired or cannot pay its fee, is not queued, and never reaches the log (S8). The others wait
//! in a [`Queue`] that shares the threads by cost, and each is verified once ([`InFlight`]).

mod in_flight;
mod queue;

use std::{collections::VecDeque, future::ready, sync::Arc, time::Duration};

use futures_util::{FutureExt, future::BoxFuture};
use meterline_host::{Host, Priority};
use meterline_protocol::{
    Height, encode,
    ledger::{Rejection, TransactionId},
};
use meterline_replica::{Lane, Replica};
use meterline_settlement::{Authentic, Checked, Envelope};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot, watch},
    time::{Instant, timeout, timeout_at},
};

use self::{
    in_flight::InFlight,
    queue::{Queue, Ticket},
};
use crate::machine::{Command, Mock, Verdict, View};

/// Entries that one thread has on their way through the log.
const MAX_PROPOSED: usize = 16;
/// A batch that is not full follows the one before it no sooner. A block takes a hundred times as long.
const BATCH_GAP: Duration = Duration::from_millis(20);
/// How often a sender is told that its transaction is still waiting.
const WAITING_INTERVAL: Duration = Duration::from_secs(3);

struct Offer {
    envelope: Envelope,
    verdict: oneshot::Sender<Verdict>,
    /// Dropped when the queue accepts the offer, which lets its connection send the next.
    is_waiting: Option<oneshot::Sender<()>>,
}

impl Offer {
    fn accept(&mut self) {
        self.is_waiting = None;
    }
}

struct Shared {
    view: View,
    queue: Mutex<Queue<Offer>>,
    has_work: Notify,
    gap_ends: Mutex<Instant>,
    in_flight: Mutex<InFlight>,
}

/// Its threads end when it is dropped.
pub struct Intake {
    shared: Arc<Shared>,
    replica: Replica<Mock>,
    _running: watch::Sender<()>,
}

/// Takes an offer out of the queue if its connection ends while it waits.
struct Place<'a>(&'a Shared, Ticket);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.queue.lock().withdraw(self.1);
    }
}

impl Intake {
    pub fn start(host: &Host, replica: &Replica<Mock>, view: &View, threads: usize) -> Self {
        let shared = Arc::new(Shared {
            view: view.clone(),
            queue: Mutex::new(Queue::new(threads)),
            has_work: Notify::new(),
            gap_ends: Mutex::new(Instant::now()),
            in_flight: Mutex::default(),
        });
        let running = watch::Sender::new(());
        for _ in 0..threads {
            let thread = run(shared.clone(), replica.clone(), running.subscribe());
            host.spawn("intake", Priority::Foreground, thread);
        }
        Self { shared, replica: replica.clone(), _running: running }
    }

    /// Waits for the transaction's turn, and calls `still_waiting` now and then while the queue
    /// moves. If no verdict comes, the outcome is unknown.
    pub async fn offer(
        &self,
        transaction: Vec<u8>,
        still_waiting: impl Fn(),
    ) -> BoxFuture<'static, Option<Verdict>> {
        let shared = &*self.shared;
        let mut height = shared.view.latest().height();
        let mut screened = shared.screen(&transaction);
        if let Err(Err(Rejection::CannotPayFee { .. } | Rejection::TooEarly { .. })) = screened {
            // The sender may have seen a block that this replica lacks. The read is a barrier.
            if self.replica.read(|_| ()).await.is_err() {
                return ready(None).boxed();
            }
            height = shared.view.latest().height();
            screened = shared.screen(&transaction);
        }
        drop(transaction);
        let envelope = match screened {
            Ok(envelope) => envelope,
            Err(verdict) => return ready(Some(verdict)).boxed(),
        };
        let (verdict, decided) = oneshot::channel();
        let (is_waiting, mut accepted) = oneshot::channel();
        let cost = envelope.cost();
        let offer = Offer { envelope, verdict, is_waiting: Some(is_waiting) };
        let _place = Place(shared, shared.push(cost, offer));
        loop {
            let before = shared.queue.lock().progress();
            if timeout(WAITING_INTERVAL, &mut accepted).await.is_ok() {
                return self.unless_stale(decided, height).boxed();
            }
            if shared.queue.lock().progress() > before {
                still_waiting();
            }
        }
    }

    /// A transaction that was screened at `height` may yet lack its fee behind its sender's others.
    /// That verdict is dropped if there has been a later block, which may have funded the sender.
    fn unless_stale(
        &self,
        decided: oneshot::Receiver<Verdict>,
        height: Height,
    ) -> impl Future<Output = Option<Verdict>> + use<> {
        let (replica, shared) = (self.replica.clone(), self.shared.clone());
        async move {
            let verdict = decided.await.ok()?;
            if matches!(verdict, Err(Rejection::CannotPayFee { .. })) {
                Box::pin(replica.read(|_| ())).await.ok()?;
                return (shared.view.latest().height() == height).then_some(verdict);
            }
            Some(verdict)
        }
    }
}

async fn run(shared: Arc<Shared>, replica: Replica<Mock>, mut running: watch::Receiver<()>) {
    let mut lane = replica.lane();
    let mut proposed = VecDeque::<Vec<TransactionId>>::new();
    loop {
        let room = proposed.len() < MAX_PROPOSED;
        tokio::select! {
            biased;
            _ = running.changed() => return,
            applied = lane.next(), if !proposed.is_empty() => match applied {
                Ok(verdicts) => {
                    let ids = proposed.pop_front().expect("each output has its proposal");
                    shared.finish(ids, verdicts);
                }
                Err(_) => {
                    lane = replica.lane();
                    proposed.drain(..).for_each(|ids| shared.finish(ids, Vec::new()));
                }
            },
            offers = shared.next_batch(!proposed.is_empty()), if room => {
                proposed.extend(shared.propose(&mut lane, offers));
                tokio::task::yield_now().await;
            }
        }
    }
}

impl Shared {
    /// Decodes a transaction, unless it can be answered without verifying anything.
    fn screen(&self, transaction: &[u8]) -> Result<Envelope, Verdict> {
        let chain = self.view.latest();
        let ledger = chain.read(|chain| chain.book().ledger());
        let envelope = Envelope::decode(ledger, transaction).map_err(Err)?;
        chain.read(|chain| chain.screen(&envelope)).map_or(Ok(envelope), Err)
    }

    /// Only a batch's first offer and those that find it full wake a thread.
    fn push(&self, cost: u64, offer: Offer) -> Ticket {
        let mut queue = self.queue.lock();
        let was_empty = queue.is_empty();
        let ticket = queue.push(cost, offer, Offer::accept);
        if was_empty || queue.has_full_batch() {
            self.has_work.notify_one();
        }
        ticket
    }

    /// A log entry costs every replica far more than a transaction in it. So a batch must be full if
    /// its thread has one on its way, or if any thread has just taken one. Cancel-safe.
    async fn next_batch(&self, must_be_full: bool) -> Vec<Offer> {
        loop {
            let gap_ends = {
                let (mut queue, mut gap_ends) = (self.queue.lock(), self.gap_ends.lock());
                let (now, may_take_part) = (Instant::now(), !must_be_full && !queue.is_empty());
                if queue.has_full_batch() || (may_take_part && now >= *gap_ends) {
                    *gap_ends = now + BATCH_GAP;
                    let batch = queue.take_batch(Offer::accept);
                    if !queue.is_empty() {
                        self.has_work.notify_one();
                    }
                    return batch;
                }
                may_take_part.then_some(*gap_ends)
            };
            match gap_ends {
                Some(at) => drop(timeout_at(at, self.has_work.notified()).await),
                None => self.has_work.notified().await,
            }
        }
    }

    /// Answers the offers that need no log entry, and proposes the rest. Returns their ids.
    fn propose(
        &self,
        lane: &mut Lane<Vec<Verdict>>,
        offers: Vec<Offer>,
    ) -> Option<Vec<TransactionId>> {
        let wanted = offers.into_iter().filter(|offer| !offer.verdict.is_closed());
        let (envelopes, verdicts): (_, Vec<_>) = wanted.map(|it| (it.envelope, it.verdict)).unzip();
        let chain = self.view.chain();
        let is_provider = |key: &_| chain.read(|chain| chain.book().is_provider(key));
        let signed = Envelope::authenticate_all(envelopes, is_provider).into_iter().zip(verdicts);
        let (ids, batch): (Vec<_>, Vec<_>) =
            signed.filter_map(|(it, verdict)| self.verify(it, verdict)).unzip();
        if !batch.is_empty() && lane.propose(encode(&Command::Admit(batch)).into()).is_ok() {
            return Some(ids);
        }
        self.finish(ids, Vec::new());
        None
    }

    /// Verifies a transaction, unless it can be answered without that.
    fn verify(
        &self,
        authentic: Result<Authentic, Rejection>,
        verdict: oneshot::Sender<Verdict>,
    ) -> Option<(TransactionId, Checked)> {
        // An id leaves out the signature, so a forged copy must not stand in for the real one.
        let authentic = match authentic {
            Ok(authentic) => authentic,
            Err(rejection) => {
                let _ = verdict.send(Err(rejection));
                return None;
            }
        };
        let envelope = authentic.envelope();
        // The chain is read under the lock, so that it has whatever has just been finished.
        let is_first = self.in_flight.lock().begin(&self.view.latest(), envelope, verdict);
        let id = envelope.id();
        is_first.then(|| (id, authentic.verify()))
    }

    /// Ends these transactions. Those that have no verdict have an unknown outcome.
    fn finish(&self, ids: Vec<TransactionId>, verdicts: Vec<Verdict>) {
        let mut verdicts = verdicts.into_iter();
        let mut in_flight = self.in_flight.lock();
        ids.into_iter().for_each(|id| in_flight.finish(id, verdicts.next()));
    }
}
