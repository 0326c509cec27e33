//! Shares a limited number of places among payers: protected connections, and calls under way.
//!
//! A payer can hold work open cheaply, for example by stalling its uploads or by leaving its answers
//! unpaid. So half of the places are kept for each signer's first few, and a signer gets further ones
//! only while that half is free.

use std::{collections::HashMap, sync::Arc};

use meterline_protocol::PublicKey;
use parking_lot::Mutex;

/// How many places a signer gets for as long as any are free.
const RESERVED_PER_SIGNER: usize = 8;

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
