//! Hands over a whole answer that has been charged.
//!
//! A payer chooses how large its answers are and how fast it reads them, so they count against a
//! budget, and a large one goes out in pieces. When the budget is full a new answer waits, and only
//! one whose payer has stopped reading, or has had a long time, is cut off to make room. That payer
//! stays charged, as does one that hangs up partway: a model's text can be in the answer's first bytes.

use std::time::Duration;

use bytes::Bytes;
use hyper::body::SizeHint;
use meterline_payments::Refused;
use meterline_protocol::{Amount, PublicKey};
use tokio::time::{Instant, sleep};

use super::{
    Gate, TICK,
    memory::{Reservation, SMALL_BODY},
    pieces::{self, Piece},
    served::Served,
    whole_answer::WholeAnswer,
};
use crate::{failure::Failure, instance::Delivery};

/// A payer that takes no piece for this long has stopped reading.
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// The longest that an answer can keep others waiting, however steadily it is read.
const MAX_PROTECTION: Duration = Duration::from_secs(60);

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
        drop(self.instance.detach(send_in_pieces(answer.body.clone(), payer, delivery, room)));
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

async fn send_in_pieces(body: Bytes, payer: pieces::Sender, delivery: Delivery, room: Reservation) {
    let latest = Instant::now() + MAX_PROTECTION;
    let mut unsent = body.len();
    for piece in body.chunks(SMALL_BODY) {
        room.protect_until(latest.min(Instant::now() + MAX_PAUSE));
        let ready = tokio::select! {
            biased;
            () = room.evicted() => None,
            ready = payer.reserve() => ready.ok(),
        };
        let Some(ready) = ready else { return delivery.confirm() };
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
