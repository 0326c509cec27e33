//! A limit on the memory that large bodies may hold while they wait for a payer.
//!
//! A model request must be read before its price is known, so anyone can make the gateway hold one.
//! If the gateway refused new bodies when memory ran out, a few stalled uploads would shut everyone
//! else out. It evicts the oldest instead. To evict an honest request, an attacker must then send the
//! whole budget in the time that the request takes to arrive and be paid for.
//!
//! An answer has a known signer. There it is the oldest of the signer that holds the most.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use meterline_protocol::PublicKey;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::http;

/// A body up to this size is not counted or evicted. The limit on connections bounds those.
pub const SMALL_BODY: usize = http::BUFFER;

#[derive(Clone)]
pub struct MemoryBudget(Arc<Mutex<Reservations>>);

struct Reservations {
    capacity: usize,
    used: usize,
    next_id: u64,
    /// Oldest first.
    large: BTreeMap<u64, LargeBody>,
}

struct LargeBody {
    size: usize,
    signer: Option<PublicKey>,
    evicted: watch::Sender<bool>,
}

/// One body's share of the budget, which is given back when this is dropped.
pub struct Reservation {
    budget: MemoryBudget,
    id: u64,
    signer: Option<PublicKey>,
    evicted: watch::Sender<bool>,
}

impl MemoryBudget {
    pub fn new(capacity: usize) -> Self {
        let reservations = Reservations { capacity, used: 0, next_id: 0, large: BTreeMap::new() };
        Self(Arc::new(Mutex::new(reservations)))
    }

    pub fn reserve(&self, signer: Option<PublicKey>) -> Reservation {
        let mut all = self.0.lock();
        all.next_id += 1;
        Reservation {
            budget: self.clone(),
            id: all.next_id,
            signer,
            evicted: watch::Sender::new(false),
        }
    }
}

impl Reservations {
    fn evict_one(&mut self) {
        let mut held = HashMap::<_, usize>::new();
        for body in self.large.values() {
            *held.entry(body.signer).or_default() += body.size;
        }
        // Of equals, this takes the last.
        let oldest = self.large.iter().rev().max_by_key(|(_, body)| held[&body.signer]);
        let id = *oldest.expect("some body uses the memory").0;
        let body = self.large.remove(&id).expect("it was just found");
        self.used -= body.size;
        body.evicted.send_replace(true);
    }
}

impl Reservation {
    /// Notes that the body now has `size` bytes, and evicts bodies until all fit.
    pub fn resize(&self, size: usize) {
        if size <= SMALL_BODY || self.is_evicted() {
            return;
        }
        let mut all = self.budget.0.lock();
        let body = LargeBody { size, signer: self.signer, evicted: self.evicted.clone() };
        let before = all.large.insert(self.id, body).map_or(0, |body| body.size);
        all.used = all.used + size - before;
        while all.used > all.capacity {
            all.evict_one();
        }
    }

    /// Completes when the owner must drop its body.
    pub async fn evicted(&self) {
        let _ = self.evicted.subscribe().wait_for(|is_evicted| *is_evicted).await;
    }

    pub fn is_evicted(&self) -> bool {
        *self.evicted.borrow()
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut all = self.budget.0.lock();
        if let Some(body) = all.large.remove(&self.id) {
            all.used -= body.size;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn the_oldest_large_body_makes_room_and_small_ones_are_safe() {
        let budget = MemoryBudget::new(5 * SMALL_BODY);
        let bodies = [(); 4].map(|()| budget.reserve(None));
        for (body, size) in bodies.iter().zip([1, 2, 2, 2]) {
            body.resize(size * SMALL_BODY);
        }
        let evicted = bodies.each_ref().map(|body| body.evicted().now_or_never().is_some());
        assert_eq!(evicted, [false, true, false, false]);
        drop(bodies);
        assert_eq!(budget.0.lock().used, 0);
    }

    #[test]
    fn the_signer_that_holds_the_most_makes_room() {
        let budget = MemoryBudget::new(7 * SMALL_BODY);
        let bodies = [1, 2, 2, 3].map(|signer| budget.reserve(Some(PublicKey([signer; 32]))));
        bodies.iter().for_each(|body| body.resize(2 * SMALL_BODY));
        assert_eq!(bodies.each_ref().map(Reservation::is_evicted), [false, true, false, false]);
    }
}
