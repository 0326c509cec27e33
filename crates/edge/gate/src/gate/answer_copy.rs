//! The copy of an answer that is being passed on, which is stored with its charge.
//!
//! No answer of known length is sold without the room to keep it. A copy waits for that, and takes it
//! from one whose payer has stopped reading or has had a long time.

use std::{future::pending, sync::Arc, time::Duration};

use bytes::Bytes;
use meterline_protocol::PublicKey;
use tokio::time::{Instant, sleep};

use super::{
    Gate, TICK,
    memory::{MAX_PAUSE, MAX_PROTECTION, Reservation, SMALL_BODY},
    whole_answer::MAX_STORED_BYTES,
};

/// How long a copy waits for room.
const MAX_WAIT: Duration = Duration::from_secs(25);

pub struct AnswerCopy {
    bytes: Vec<u8>,
    gate: Arc<Gate>,
    signer: PublicKey,
    /// A small answer needs none.
    room: Option<Reservation>,
    room_bytes: usize,
    began: Instant,
    waiting_since: Option<Instant>,
}

impl AnswerCopy {
    pub fn new(gate: Arc<Gate>, signer: PublicKey) -> Self {
        Self {
            bytes: Vec::new(),
            gate,
            signer,
            room: None,
            room_bytes: SMALL_BODY,
            began: Instant::now(),
            waiting_since: None,
        }
    }

    /// Waits for room for what it holds and the `rest`, and says whether it got that. It is safe to cancel.
    pub async fn make_room(&mut self, rest: Option<u64>) -> bool {
        let held = self.bytes.len();
        let size = rest.map_or(held.next_power_of_two(), |rest| held + rest as usize);
        while size > self.room_bytes {
            if !self.gate.instance.keeper.orders().has_room_for(size as u64) {
                return false;
            }
            let since = *self.waiting_since.get_or_insert_with(Instant::now);
            let room =
                self.room.get_or_insert_with(|| self.gate.answer_copies.reserve(Some(self.signer)));
            if room.try_take(size, self.began + MAX_PROTECTION) {
                self.bytes.reserve_exact(size - held);
                (self.room_bytes, self.waiting_since) = (size, None);
            } else if rest.is_none() || room.is_evicted() || since.elapsed() >= MAX_WAIT {
                return false;
            } else {
                sleep(TICK).await;
            }
        }
        true
    }

    /// Returns whether the answer can still be stored.
    pub fn push(&mut self, bytes: &[u8]) -> bool {
        let fits = self.bytes.len() + bytes.len() <= MAX_STORED_BYTES;
        if fits {
            self.bytes.extend_from_slice(bytes);
        }
        fits
    }

    /// Completes when the copy must be dropped, which is soon if it `waits_for_payer`.
    pub fn evicted(&self, waits_for_payer: bool) -> impl Future<Output = ()> + use<> {
        let pause = if waits_for_payer { MAX_PAUSE } else { MAX_PROTECTION };
        let evicted = self.room.as_ref().map(|room| {
            room.protect_until((self.began + MAX_PROTECTION).min(Instant::now() + pause));
            room.evicted()
        });
        async {
            match evicted {
                Some(evicted) => evicted.await,
                None => pending().await,
            }
        }
    }

    pub fn into_bytes(self) -> Bytes {
        self.bytes.into()
    }
}
