//! Hands over a model's whole answer once its funds reach its cost, and decides its charge.
//!
//! A payer chooses how large its answers are and how fast it reads them, so they count against a
//! budget, and a large one goes out in pieces. When the budget is full a new answer waits, and only
//! one whose payer has stopped reading, or has had a long time, is cut off to make room. That payer
//! is charged as if it had hung up, since the part that it has read may be all that it wanted.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use hyper::{body::SizeHint, http::response::Parts};
use meterline_protocol::PublicKey;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

use super::{
    Gate, Served,
    call_funds::CallFunds,
    charge::Charge,
    memory::{Reservation, SMALL_BODY},
    pieces::{self, Piece},
    stream::TICK,
};
use crate::{
    billing::Outcome,
    http::{self, Response},
    x402::{Bill, Text},
};

/// A payer that takes no piece for this long has stopped reading.
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// The longest that an answer can keep others waiting, however steadily it is read.
const MAX_PROTECTION: Duration = Duration::from_secs(60);

pub struct PaidAnswer {
    pub gate: Arc<Gate>,
    pub signer: PublicKey,
    head: Parts,
    body: Bytes,
    bill: Bill,
    /// An answer may be handed over more than once. The first of those to end earns its charge.
    charge: Mutex<Option<Charge>>,
}

impl Gate {
    /// Waits for the memory in which an answer of `size` bytes is handed over.
    pub(super) async fn room_for_answer(&self, signer: PublicKey, size: usize) -> Reservation {
        let room = self.paid_answers.reserve(Some(signer));
        while !room.try_take(size, Instant::now() + MAX_PAUSE) {
            sleep(TICK).await;
        }
        room
    }
}

impl PaidAnswer {
    pub fn new(funds: CallFunds, outcome: Outcome, head: Parts, body: Bytes) -> Arc<Self> {
        let gate = funds.gate.clone();
        let signer = funds.signer();
        let (bill, charge) = funds.bill(outcome);
        Arc::new(Self { gate, signer, head, body, bill, charge: Mutex::new(Some(charge)) })
    }

    pub fn size(&self) -> usize {
        self.body.len()
    }

    pub async fn serve(self: &Arc<Self>, room: Reservation) -> Served {
        let body = if self.size() <= SMALL_BODY {
            self.earn().await;
            http::full(self.body.clone())
        } else {
            let (payer, body) = pieces::channel(SizeHint::with_exact(self.size() as u64));
            tokio::spawn(self.clone().hand_over(payer, room));
            body
        };
        let bill = Bill { credit: Text(self.gate.till.credit(self.signer)), ..self.bill.clone() };
        let response = Response::from_parts(self.head.clone(), body);
        Served { response, bill: Some(bill), due: None }
    }

    async fn hand_over(self: Arc<Self>, payer: pieces::Sender, room: Reservation) {
        let latest = Instant::now() + MAX_PROTECTION;
        let mut unsent = self.size();
        for piece in self.body.chunks(SMALL_BODY) {
            room.protect_until(latest.min(Instant::now() + MAX_PAUSE));
            let ready = tokio::select! {
                biased;
                () = room.evicted() => None,
                ready = payer.reserve() => ready.ok(),
            };
            let Some(ready) = ready else { return self.earn().await };
            unsent -= piece.len();
            // A slice would keep all of the answer alive.
            let piece = Bytes::copy_from_slice(piece);
            if unsent > 0 {
                ready.send(Piece::More(piece));
            } else {
                self.earn().await;
                ready.send(Piece::Last(piece));
            }
        }
    }

    async fn earn(&self) {
        // The lock is held throughout, so that no copy leaves while the charge can be cancelled.
        let mut charge = self.charge.lock().await;
        match charge.take() {
            Some(charge) => charge.earn().await,
            None => self.gate.till.saved().await,
        }
    }
}
