//! Shares a limited number of places among payers: protected connections, and calls under way.
//!
//! A payer can hold work open cheaply, for example by stalling its uploads or by leaving its answers
//! unpaid. So half of the places are kept for each signer's first few, and a signer gets further ones
//! only while that half is free.
//!
//! Signers are cheap too, so no reservation is enough. As that half fills, the gateway therefore
//! waits less and less for a payer's money, and the calls that have waited longest end first.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use meterline_protocol::PublicKey;
use parking_lot::Mutex;

/// How many places a signer gets for as long as any are free.
const RESERVED_PER_SIGNER: usize = 8;
/// A payer always gets this long to pay, which is many round trips.
pub const MIN_PAYMENT_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Places {
    max: usize,
    counts: Arc<Mutex<Counts>>,
}

#[derive(Default)]
struct Counts {
    total: usize,
    by_signer: HashMap<PublicKey, usize>,
}

/// It counts against its signer until it is dropped.
pub struct Place {
    signer: PublicKey,
    counts: Arc<Mutex<Counts>>,
}

impl Places {
    pub fn new(max: usize) -> Self {
        Self { max, counts: Arc::default() }
    }

    /// How long a call may wait for its money just now. It is `usual` while half of the places are
    /// free, and falls evenly to its least when an eighth is.
    pub fn payment_timeout(&self, usual: Duration) -> Duration {
        let free = 1.0 - self.counts.lock().total as f64 / self.max as f64;
        let part = ((free - 1.0 / 8.0) / (1.0 / 2.0 - 1.0 / 8.0)).clamp(0.0, 1.0);
        usual.mul_f64(part).max(MIN_PAYMENT_TIMEOUT.min(usual))
    }

    pub fn is_empty(&self) -> bool {
        self.counts.lock().total == 0
    }

    /// Call this only after a payment's receipt, so that a stranger with no money can hold no place.
    pub fn take(&self, signer: PublicKey) -> Option<Place> {
        let mut counts = self.counts.lock();
        let held = counts.by_signer.get(&signer).copied().unwrap_or(0);
        let limit = if held < RESERVED_PER_SIGNER { self.max } else { self.max / 2 };
        if counts.total >= limit {
            return None;
        }
        counts.total += 1;
        counts.by_signer.insert(signer, held + 1);
        Some(Place { signer, counts: self.counts.clone() })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut counts = self.counts.lock();
        counts.total -= 1;
        let held = counts.by_signer.get_mut(&self.signer).expect("this place was counted");
        *held -= 1;
        if *held == 0 {
            counts.by_signer.remove(&self.signer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_payment_timeout_falls_as_the_reserved_half_fills() {
        for (taken, seconds) in [(0, 60), (32, 60), (44, 30), (56, 2), (64, 2)] {
            let places = Places::new(64);
            let _held = Vec::from_iter((0..taken).map(|it| places.take(PublicKey([it; 32]))));
            let timeout = places.payment_timeout(Duration::from_secs(60));
            assert_eq!(timeout, Duration::from_secs(seconds), "{taken}");
        }
    }
}
