//! Threads that verify transactions, and propose the sound ones to the log in batches.
//!
//! A transaction is first screened against this replica's newest state. So a repeat, or one that
//! is expired or cannot pay its fee, costs no signature check and never reaches the log (S8).

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicUsize, Ordering},
};

use meterline_host::{Host, Priority};
use meterline_protocol::encode;
use meterline_replica::{Lane, Replica};
use meterline_settlement::{Chain, Checked, Envelope};
use tokio::sync::{mpsc, oneshot};

use crate::machine::{Command, Mock, Verdict, View};

/// Transactions in one log entry, and waiting for one thread.
const BATCH: usize = 64;
/// Entries that one thread has on their way through the log.
const MAX_PROPOSED: usize = 16;

struct Offer {
    transaction: Vec<u8>,
    verdict: oneshot::Sender<Verdict>,
}

/// Its threads end when it is dropped.
pub struct Intake {
    threads: Vec<mpsc::Sender<Offer>>,
    turn: AtomicUsize,
}

impl Intake {
    pub fn start(host: &Host, replica: &Replica<Mock>, view: &View, threads: usize) -> Self {
        let start = |_| {
            let (offers, waiting) = mpsc::channel(BATCH);
            host.spawn("intake", Priority::Foreground, run(waiting, replica.clone(), view.clone()));
            offers
        };
        let threads = (0..threads).map(start).collect();
        Self { threads, turn: AtomicUsize::new(0) }
    }

    /// Waits for room, in the order of arrival. If no verdict comes, the outcome is unknown.
    pub async fn offer(&self, transaction: Vec<u8>) -> oneshot::Receiver<Verdict> {
        let thread = &self.threads[self.turn.fetch_add(1, Ordering::Relaxed) % self.threads.len()];
        let (verdict, decided) = oneshot::channel();
        let _ = thread.send(Offer { transaction, verdict }).await;
        decided
    }
}

async fn run(mut waiting: mpsc::Receiver<Offer>, replica: Replica<Mock>, view: View) {
    let (mut lane, mut offers) = (replica.lane(), Vec::new());
    let mut proposed = VecDeque::<Vec<oneshot::Sender<Verdict>>>::new();
    loop {
        let room = proposed.len() < MAX_PROPOSED;
        tokio::select! {
            biased;
            applied = lane.next(), if !proposed.is_empty() => match applied {
                Ok(verdicts) => {
                    let askers = proposed.pop_front().expect("each output has its proposal");
                    askers.into_iter().zip(verdicts).for_each(|(to, verdict)| drop(to.send(verdict)));
                }
                Err(_) => (lane, proposed) = (replica.lane(), VecDeque::new()),
            },
            count = waiting.recv_many(&mut offers, BATCH), if room => {
                if count == 0 {
                    return;
                }
                proposed.extend(propose(&mut lane, &view.latest(), offers.drain(..)));
            }
        }
    }
}

/// Answers the offers that need no log entry, and proposes the rest. Returns who waits for that
/// proposal.
fn propose(
    lane: &mut Lane<Vec<Verdict>>,
    chain: &Chain,
    offers: impl Iterator<Item = Offer>,
) -> Option<Vec<oneshot::Sender<Verdict>>> {
    let mut batch = Vec::new();
    let mut askers = Vec::new();
    for Offer { transaction, verdict } in offers.filter(|offer| !offer.verdict.is_closed()) {
        match verify(chain, &transaction) {
            Ok(checked) => {
                batch.push(checked);
                askers.push(verdict);
            }
            Err(answer) => drop(verdict.send(answer)),
        }
    }
    let sent = !batch.is_empty() && lane.propose(encode(&Command::Admit(batch)).into()).is_ok();
    sent.then_some(askers)
}

/// Verifies a transaction, unless it can be answered without that.
fn verify(chain: &Chain, transaction: &[u8]) -> Result<Checked, Verdict> {
    let envelope = Envelope::decode(chain.book().ledger(), transaction).map_err(Err)?;
    match chain.screen(&envelope) {
        Some(verdict) => Err(verdict),
        None => envelope.verify().map_err(Err),
    }
}
