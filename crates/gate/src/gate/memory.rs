//! A limit on the memory that large bodies may hold while they wait for a payer.
//!
//! A model request must be read before its price is known, so anyone can make the gateway hold one.
//! If the gateway refused new bodies when memory ran out, a few stalled uploads would shut everyone
//! else out. It evicts the oldest instead. To evict an honest request, an attacker must then send the
//! whole budget in the time that the request takes to arrive and be paid for.

use std::{collections::BTreeMap, sync::Arc};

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
    /// The size of each large body and the signal that evicts it, oldest first.
    large: BTreeMap<u64, (usize, watch::Sender<bool>)>,
}

/// One body's share of the budget, which is given back when this is dropped.
pub struct Reservation {
    budget: MemoryBudget,
    id: u64,
    evicted: watch::Sender<bool>,
}

impl MemoryBudget {
    pub fn new(capacity: usize) -> Self {
        let reservations = Reservations { capacity, used: 0, next_id: 0, large: BTreeMap::new() };
        Self(Arc::new(Mutex::new(reservations)))
    }

    pub fn reserve(&self) -> Reservation {
        let mut all = self.0.lock();
        all.next_id += 1;
        Reservation { budget: self.clone(), id: all.next_id, evicted: watch::Sender::new(false) }
    }
}

impl Reservation {
    /// Notes that the body now has `size` bytes, and evicts the oldest bodies until all fit.
    pub fn resize(&self, size: usize) {
        if size <= SMALL_BODY || self.is_evicted() {
            return;
        }
        let mut all = self.budget.0.lock();
        let before = all.large.insert(self.id, (size, self.evicted.clone()));
        all.used = all.used + size - before.map_or(0, |(size, _)| size);
        while all.used > all.capacity {
            let (_, (size, evicted)) = all.large.pop_first().expect("some body uses the memory");
            all.used -= size;
            evicted.send_replace(true);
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
        if let Some((size, _)) = all.large.remove(&self.id) {
            all.used -= size;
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
        let bodies = [(); 4].map(|()| budget.reserve());
        for (body, size) in bodies.iter().zip([1, 2, 2, 2]) {
            body.resize(size * SMALL_BODY);
        }
        let evicted = bodies.each_ref().map(|body| body.evicted().now_or_never().is_some());
        assert_eq!(evicted, [false, true, false, false]);
        drop(bodies);
        assert_eq!(budget.0.lock().used, 0);
    }
}
