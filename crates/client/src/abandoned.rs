//! Attempts whose payers no longer wait for them (R3).
//!
//! Such a payer may since have taken its voucher to another instance, and have been refused there.
//! So these attempts' copies are stamped as older than every void. If the hub puts one off, later
//! copies have a price of 0, which can fetch a receipt that exists and cannot earn a new one.

use std::{collections::BTreeMap, sync::Arc};

use meterline_protocol::{Amount, AttemptId, Submission, hub::Stamp};
use parking_lot::RwLock;

/// One provider's abandoned attempts. Clones share them. The caller bounds their number.
#[derive(Clone, Default)]
pub struct Abandoned(Arc<RwLock<BTreeMap<[u8; 8], State>>>);

#[derive(Clone, Copy)]
enum State {
    MayBePaid,
    PutOff,
}

impl Abandoned {
    /// It applies to a call that is under way, too.
    pub fn insert(&self, attempt: AttemptId) {
        self.0.write().entry(attempt.0).or_insert(State::MayBePaid);
    }

    /// Call it when the attempt is decided, or its payer asks again.
    pub fn remove(&self, attempt: AttemptId) {
        self.0.write().remove(&attempt.0);
    }

    pub(crate) fn note_put_off(&self, attempt: AttemptId) {
        self.0.write().entry(attempt.0).and_modify(|state| *state = State::PutOff);
    }

    /// Call it on each copy after its stamp is taken.
    pub(crate) fn restrict(&self, copy: &mut Submission, stamp: &mut Stamp) {
        match self.0.read().get(&copy.attempt.0) {
            Some(State::MayBePaid) => stamp.voids = 0,
            Some(State::PutOff) => copy.price = Some(Amount::ZERO),
            None => {}
        }
    }
}
