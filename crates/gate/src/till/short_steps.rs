//! Keeps a step of 1 that came up short for its own call, which is about to pay again.
//!
//! A wallet counts that step towards the call's ceiling. If another call spent it as credit, a call
//! that costs just its ceiling could not be paid to its end. Wallets avoid larger steps of this kind.

use std::time::Duration;

use foldhash::HashMap;
use meterline_protocol::{Amount, PublicKey};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::funds::Funds;
use crate::x402::Payload;

const STEP: Amount = Amount(1);
const MAX_KEPT: usize = 65_536;

/// A signer, and its name for a call.
type Key = (PublicKey, [u8; 8]);

#[derive(Default)]
pub struct ShortSteps(Mutex<HashMap<Key, (Funds, Instant)>>);

impl ShortSteps {
    /// All of `funds` that it does not keep is credit, and so is the rest after `timeout`.
    pub fn keep(&self, payload: &Payload, mut funds: Funds, timeout: Duration) {
        let Some(key) = key(payload).filter(|_| payload.step.0 == STEP) else { return };
        funds.trim(STEP);
        let mut kept = self.0.lock();
        if kept.len() < MAX_KEPT {
            kept.insert(key, (funds, Instant::now() + timeout));
        }
    }

    pub fn take(&self, payload: &Payload) -> Option<Funds> {
        self.0.lock().remove(&key(payload)?).map(|(funds, _)| funds)
    }

    pub fn expire(&self) {
        self.0.lock().retain(|_, (_, until)| Instant::now() < *until);
    }
}

fn key(payload: &Payload) -> Option<Key> {
    Some((payload.signer, payload.call?.0))
}
