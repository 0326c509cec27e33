//! Hands over a whole answer that has been charged.
//!
//! A payer chooses how large its answers are and how fast it reads them, so they count against a
//! budget, and a large one goes out in pieces. When the budget is full a new answer waits, and only
//! one whose payer has stopped reading, or has had a long time, is cut off to make room.

use std::sync::Arc;

use bytes::Bytes;
use hyper::body::SizeHint;
use meterline_payments::Refused;
use meterline_protocol::{Amount, PublicKey};
use tokio::time::{Instant, sleep};

use super::{
    Gate, TICK,
    call_end::CallEnd,
    memory::{MAX_PAUSE, MAX_PROTECTION, Reservation, SMALL_BODY},
    pieces::{self, Piece},
    served::Served,
    whole_answer::WholeAnswer,
};
use crate::{failure::Failure, instance::Delivery};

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
        end: CallEnd,
        room: Reservation,
    ) -> Served {
        if answer.body.len() <= SMALL_BODY {
            end.send_at_once(false);
            return answer.into_served(charge);
        }
        let (payer, body) = pieces::channel(SizeHint::with_exact(answer.body.len() as u64));
        drop(self.instance.detach(send_in_pieces(answer.body.clone(), payer, end, room)));
        answer.into_served_with(body, charge)
    }

    /// As [`Self::send`], for an answer from the store. A payer can ask for one any number of times,
    /// so a copy that waits for room may be dropped. The next retry reads it again.
    pub(super) async fn send_stored(
        self: &Arc<Self>,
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
                let end = CallEnd::of_stored(self.clone(), charge, answer.body.len(), delivery);
                Ok(self.send(answer, charge, end, room))
            }
            () = waiting.evicted() => {
                // Nothing has left, so the call keeps whatever claim to a refund it had.
                drop(delivery);
                Err(Failure::Refused(Refused::Pending("too many answers are being read".into())))
            }
        }
    }
}

async fn send_in_pieces(body: Bytes, payer: pieces::Sender, end: CallEnd, room: Reservation) {
    let latest = Instant::now() + MAX_PROTECTION;
    let protect = || room.protect_until(latest.min(Instant::now() + MAX_PAUSE));
    let mut unsent = body.chunks(SMALL_BODY);
    let next = || {
        protect();
        // A slice would keep all of the answer alive.
        let piece = Bytes::copy_from_slice(unsent.next()?);
        Some(if unsent.len() == 0 { Piece::Last(piece) } else { Piece::More(piece) })
    };
    protect();
    end.send_the_rest(payer, next, room.evicted()).await;
}
