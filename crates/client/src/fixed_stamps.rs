//! Attempts whose stamps are never renewed, because another process may void them and forget them (R3).
//!
//! If the hub puts such an attempt off, its later copies have a price of 0, which can fetch a receipt
//! that exists and cannot earn a new one.

use std::{collections::BTreeMap, sync::Arc};

use meterline_protocol::{Amount, AttemptId, Submission, hub::Stamp};
use parking_lot::RwLock;

/// One provider's attempts with fixed stamps. Clones share them. Each belongs to a call under way.
#[derive(Clone, Default)]
pub struct FixedStamps(Arc<RwLock<BTreeMap<[u8; 8], State>>>);

#[derive(Clone, Copy)]
enum State {
    Stamped(u64),
    PutOff,
}

/// Keeps an attempt's stamp fixed. It must outlive the call that submits the attempt.
pub struct Fixed<'a>(&'a FixedStamps, AttemptId);

impl FixedStamps {
    pub fn fix(&self, attempt: AttemptId, voids: u64) -> Fixed<'_> {
        self.0.write().insert(attempt.0, State::Stamped(voids));
        Fixed(self, attempt)
    }

    pub fn note_put_off(&self, attempt: AttemptId) {
        self.0.write().entry(attempt.0).and_modify(|state| *state = State::PutOff);
    }

    /// Call it on each copy after its stamp is taken.
    pub fn restrict(&self, copy: &mut Submission, stamp: &mut Stamp) {
        match self.0.read().get(&copy.attempt.0) {
            Some(State::Stamped(voids)) => stamp.voids = *voids,
            Some(State::PutOff) => copy.price = Some(Amount::ZERO),
            None => {}
        }
    }
}

impl Drop for Fixed<'_> {
    fn drop(&mut self) {
        self.0.0.write().remove(&self.1.0);
    }
}
