//! A limit on the memory that large bodies may hold while they wait for a payer.
//!
//! A model request must be read before its price is known, so anyone can make the gateway hold one.
//! If the gateway refused new bodies when memory ran out, a few stalled uploads would shut everyone
//! else out. It evicts the oldest instead. To evict an honest request, an attacker must then send the
//! whole budget in the time that the request takes to arrive and be paid for.
//!
//! An answer has a known signer. There it is the oldest of the signer that holds the most. One that
//! is paid for is *protected* while it is being read, and a newcomer waits for room instead.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use meterline_protocol::PublicKey;
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use crate::http;

/// A body up to this size is not counted or evicted. The limit on connections bounds those.
pub const SMALL_BODY: usize = http::BUFFER;

/// A payer that takes no piece for this long has stopped reading.
pub const MAX_PAUSE: Duration = Duration::from_secs(2);
/// The longest that an answer can keep others waiting, however steadily it is read.
pub const MAX_PROTECTION: Duration = Duration::from_secs(60);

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
    protected_until: Instant,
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
    /// Evicts bodies until `more` bytes fit. Returns false if the rest are all protected.
    fn make_room(&mut self, more: usize) -> bool {
        let now = Instant::now();
        while self.used + more > self.capacity {
            let mut held = HashMap::<_, usize>::new();
            for body in self.large.values() {
                *held.entry(body.signer).or_default() += body.size;
            }
            let candidates = self.large.iter().filter(|(_, body)| body.protected_until <= now);
            // Of equals, this takes the last, which is the oldest.
            let victim = candidates.rev().max_by_key(|(_, body)| held[&body.signer]);
            let Some((&id, _)) = victim else { return false };
            let body = self.large.remove(&id).expect("it was just found");
            self.used -= body.size;
            body.evicted.send_replace(true);
        }
        true
    }

    fn insert(&mut self, owner: &Reservation, size: usize, protected_until: Instant) {
        let evicted = owner.evicted.clone();
        let body = LargeBody { size, signer: owner.signer, protected_until, evicted };
        let before = self.large.insert(owner.id, body).map_or(0, |body| body.size);
        self.used = self.used + size - before;
    }
}

impl Reservation {
    /// Notes that the body now has `size` bytes, and evicts bodies until all fit.
    pub fn resize(&self, size: usize) {
        if size <= SMALL_BODY || self.is_evicted() {
            return;
        }
        let mut all = self.budget.0.lock();
        all.insert(self, size, Instant::now());
        all.make_room(0);
    }

    /// Grows to `size` bytes if that evicts no protected body, and protects them until then.
    pub fn try_take(&self, size: usize, protected_until: Instant) -> bool {
        if size <= SMALL_BODY {
            return true;
        }
        let mut all = self.budget.0.lock();
        let before = all.large.get(&self.id).map_or(0, |body| body.size);
        let has_room = !self.is_evicted() && all.make_room(size - before) && !self.is_evicted();
        if has_room {
            all.insert(self, size, protected_until);
        }
        has_room
    }

    pub fn protect_until(&self, time: Instant) {
        if let Some(body) = self.budget.0.lock().large.get_mut(&self.id) {
            body.protected_until = time;
        }
    }

    /// Completes when the owner must drop its body.
    pub fn evicted(&self) -> impl Future<Output = ()> + use<> {
        let mut evicted = self.evicted.subscribe();
        async move { drop(evicted.wait_for(|is_evicted| *is_evicted).await) }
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
    fn a_newcomer_waits_for_a_protected_body() {
        let budget = MemoryBudget::new(3 * SMALL_BODY);
        let [read, new] = [(); 2].map(|()| budget.reserve(None));
        let later = Instant::now() + std::time::Duration::from_secs(3600);
        assert!(read.try_take(2 * SMALL_BODY, later));
        assert!(!new.try_take(2 * SMALL_BODY, later) && !read.is_evicted());
        read.protect_until(Instant::now());
        assert!(new.try_take(2 * SMALL_BODY, later) && read.is_evicted());
    }

    #[test]
    fn the_signer_that_holds_the_most_makes_room() {
        let budget = MemoryBudget::new(7 * SMALL_BODY);
        let bodies = [1, 2, 2, 3].map(|signer| budget.reserve(Some(PublicKey([signer; 32]))));
        bodies.iter().for_each(|body| body.resize(2 * SMALL_BODY));
        assert_eq!(bodies.each_ref().map(Reservation::is_evicted), [false, true, false, false]);
    }
}
