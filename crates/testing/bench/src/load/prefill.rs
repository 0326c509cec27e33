//! Spreads the making of many resident pairs over several epochs.
//!
//! They stand for pairs that a hub has gained over months. A hub and its validators need several times
//! the memory for a pair that was paid in the last two epochs, so all at once would not fit.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use futures_util::future::join_all;
use meterline_client::Route;

use crate::observe::Observer;

/// So many pairs of a hub are made without waiting for a seal.
const FIRST_WAVE: u64 = 10_000_000;
/// Each later epoch has this part of those that are left, so the waves shrink as the memory fills.
const PART_OF_THE_REST: u64 = 6;
const LEAST_WAVE: u64 = 5_000_000;

pub struct Prefill {
    /// Of each hub.
    pairs: u64,
    allowed: AtomicU64,
}

impl Prefill {
    pub fn new(pairs: u64) -> Self {
        Self { pairs, allowed: FIRST_WAVE.into() }
    }

    /// How many of a shard's `own` resident pairs it may have sent by now.
    pub fn allowed_of(&self, own: u64) -> u64 {
        match self.allowed.load(Relaxed) {
            allowed if allowed >= self.pairs => u64::MAX,
            allowed => (u128::from(own) * u128::from(allowed) / u128::from(self.pairs)) as u64,
        }
    }

    /// Allows another wave each time that all the hubs have sealed.
    pub async fn pace(&self, routes: impl Fn() -> Vec<Arc<Route>>) -> Infallible {
        while self.allowed.load(Relaxed) < self.pairs {
            let pairs_at_next_seal = async |route: Arc<Route>| {
                let mut observer = Observer::new(&route);
                let sealed = observer.next_seal().await;
                observer.until(|status| status.epoch > sealed).await.pairs
            };
            let made = join_all(routes().into_iter().map(pairs_at_next_seal)).await;
            let made = made.into_iter().fold(self.pairs, u64::min);
            let wave = LEAST_WAVE.max((self.pairs - made) / PART_OF_THE_REST);
            self.allowed.fetch_max(made + wave, Relaxed);
        }
        std::future::pending().await
    }
}
