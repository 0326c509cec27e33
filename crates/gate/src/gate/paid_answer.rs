//! Hands over a model's whole answer once its funds reach its cost, and decides its charge.
//!
//! A payer chooses how large its answers are and how fast it reads them, so they count against a
//! budget. A large one goes out in pieces, so that it can be dropped to make room.

use std::sync::Arc;

use bytes::Bytes;
use hyper::{body::SizeHint, http::response::Parts};
use meterline_protocol::PublicKey;
use parking_lot::Mutex;

use super::{
    Gate, Served,
    call_funds::CallFunds,
    charge::Charge,
    memory::{Reservation, SMALL_BODY},
    pieces::{self, Piece},
};
use crate::{
    billing::{Outcome, percent},
    http::{self, Response},
    x402::{Bill, Text},
};

pub struct PaidAnswer {
    gate: Arc<Gate>,
    head: Parts,
    body: Bytes,
    bill: Bill,
    pub signer: PublicKey,
    pub memory: Reservation,
    /// An answer may be handed over more than once. The first of those to end decides its charge.
    charge: Mutex<Option<Charge>>,
    /// The least share of the price that is earned, as for any work that is done and not released.
    prepay_percent: u64,
    /// The most bytes that have been handed over.
    sent: Mutex<usize>,
}

impl PaidAnswer {
    pub fn new(funds: CallFunds, outcome: Outcome, head: Parts, body: Bytes) -> Arc<Self> {
        let gate = funds.gate.clone();
        let signer = funds.signer();
        let prepay_percent = funds.call.model.prepay_percent;
        let memory = gate.paid_answers.reserve(Some(signer));
        memory.resize(body.len());
        let (bill, charge) = funds.bill(outcome);
        let charge = Mutex::new(Some(charge));
        Arc::new(Self {
            gate,
            head,
            body,
            bill,
            signer,
            memory,
            charge,
            prepay_percent,
            sent: Mutex::new(0),
        })
    }

    /// Counts even a small answer against the budget, since no connection will bound it any more.
    pub fn keep(&self) {
        self.memory.resize(self.body.len().max(SMALL_BODY + 1));
    }

    pub async fn serve(self: &Arc<Self>) -> Served {
        let body = if self.body.len() <= SMALL_BODY {
            self.earn().await;
            http::full(self.body.clone())
        } else {
            let (payer, body) = pieces::channel(SizeHint::with_exact(self.body.len() as u64));
            tokio::spawn(self.clone().hand_over(payer));
            body
        };
        let bill = Bill { credit: Text(self.gate.till.credit(self.signer)), ..self.bill.clone() };
        Served {
            response: Response::from_parts(self.head.clone(), body),
            bill: Some(bill),
            due: None,
        }
    }

    async fn hand_over(self: Arc<Self>, payer: pieces::Sender) {
        let mut sent = 0;
        for piece in self.body.chunks(SMALL_BODY) {
            let ready = tokio::select! {
                biased;
                () = self.memory.evicted() => return self.earn_what_was_sent().await,
                ready = payer.reserve() => ready,
            };
            // The server has done the work, so a payer that hangs up pays for it.
            let Ok(ready) = ready else { return self.earn().await };
            sent += piece.len();
            self.note_sent(sent);
            // A slice would keep all of the answer alive.
            let piece = Bytes::copy_from_slice(piece);
            if sent < self.body.len() {
                ready.send(Piece::More(piece));
            } else {
                self.earn().await;
                ready.send(Piece::Last(piece));
            }
        }
    }

    fn note_sent(&self, sent: usize) {
        let mut most = self.sent.lock();
        *most = sent.max(*most);
    }

    async fn earn(&self) {
        let earned = self.charge.lock().take().map(Charge::earn);
        match earned {
            Some(earned) => earned.await,
            None => self.gate.till.saved().await,
        }
    }

    /// It is we who cut the answer off, so the price of what we did not hand over is credit.
    async fn earn_what_was_sent(&self) {
        let Some(charge) = self.charge.lock().take() else { return };
        let share = ((100 * *self.sent.lock() / self.body.len()) as u64).max(self.prepay_percent);
        let part = percent(charge.price(), share);
        charge.earn_part(part).await;
    }
}
