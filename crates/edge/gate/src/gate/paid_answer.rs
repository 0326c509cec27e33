//! Hands over a whole answer that has been charged.
//!
//! A payer chooses how large its answers are and how fast it reads them, so they count against a
//! budget, and a large one goes out in pieces. When the budget is full a new answer waits, and only
//! one whose payer has stopped reading, or has had a long time, is cut off to make room.

use bytes::Bytes;
use hyper::body::SizeHint;
use meterline_payments::Refused;
use meterline_protocol::{Amount, PublicKey};
use tokio::time::{Instant, sleep};

use super::{
    Gate, TICK,
    memory::{MAX_PAUSE, MAX_PROTECTION, Reservation, SMALL_BODY},
    pieces::{self, Piece},
    served::Served,
    whole_answer::WholeAnswer,
};
use crate::{
    billing::{Cause, Ending, Sent},
    failure::Failure,
    instance::Delivery,
};

impl Gate {
    /// Waits for the memory in which an answer of `size` bytes is handed over.
    pub(super) async fn room_for_answer(&self, signer: PublicKey, size: usize) -> Reservation {
        let room = self.paid_answers.reserve(Some(signer));
        while !room.try_take(size, Instant::now() + MAX_PAUSE) {
            sleep(TICK).await;
        }
        room
    }

    pub(super) fn send(
        &self,
        answer: WholeAnswer,
        charge: Amount,
        delivery: Delivery,
        room: Reservation,
    ) -> Served {
        if answer.body.len() <= SMALL_BODY {
            delivery.confirm();
            return answer.into_served(charge);
        }
        let (payer, body) = pieces::channel(SizeHint::with_exact(answer.body.len() as u64));
        drop(self.instance.detach(send_in_pieces(
            answer.body.clone(),
            payer,
            (charge, delivery),
            room,
        )));
        answer.into_served_with(body, charge)
    }

    /// As [`Self::send`], for an answer from the store. A payer can ask for one any number of times,
    /// so a copy that waits for room may be dropped. The next retry reads it again.
    pub(super) async fn send_stored(
        &self,
        signer: PublicKey,
        stored: Bytes,
        charge: Amount,
        delivery: Delivery,
    ) -> Result<Served, Failure> {
        let answer = WholeAnswer::decode(&stored).map_err(|error| {
            tracing::error!(%error, "a stored answer cannot be read");
            Failure::Refused(Refused::Busy)
        })?;
        let waiting = self.fetched_answers.reserve(Some(signer));
        waiting.resize(answer.body.len());
        tokio::select! {
            biased;
            room = self.room_for_answer(signer, answer.body.len()) => {
                Ok(self.send(answer, charge, delivery, room))
            }
            () = waiting.evicted() => {
                // Nothing has left, so the call keeps whatever claim to a refund it had.
                drop(delivery);
                Err(Failure::Refused(Refused::Pending("too many answers are being read".into())))
            }
        }
    }
}

async fn send_in_pieces(
    body: Bytes,
    payer: pieces::Sender,
    (price, delivery): (Amount, Delivery),
    room: Reservation,
) {
    let latest = Instant::now() + MAX_PROTECTION;
    let mut unsent = body.len();
    for piece in body.chunks(SMALL_BODY) {
        room.protect_until(latest.min(Instant::now() + MAX_PAUSE));
        let ready = tokio::select! {
            biased;
            () = room.evicted() => Err(Cause::NoRoom),
            ready = payer.reserve() => ready.map_err(|_| Cause::HungUp),
        };
        let ready = match ready {
            Ok(ready) => ready,
            Err(cause) => {
                let sent =
                    Sent::Bytes { sent: (body.len() - unsent) as u64, of: Some(body.len() as u64) };
                return delivery.settle(Ending { sent, ..Ending::new(cause, price) }.charge());
            }
        };
        unsent -= piece.len();
        // A slice would keep all of the answer alive.
        let piece = Bytes::copy_from_slice(piece);
        if unsent == 0 {
            delivery.confirm();
            return ready.send(Piece::Last(piece));
        }
        ready.send(Piece::More(piece));
    }
}
