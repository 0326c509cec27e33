//! Keeps an API from working on and on for answers that cannot be sold.
//!
//! A payer can provoke such an answer, so a route is closed only to the signer whose requests had them.

use std::{collections::HashMap, sync::Arc, time::Duration};

use meterline_protocol::PublicKey;
use parking_lot::Mutex;
use tokio::time::Instant;

/// After this many unsold answers in a row, only one request passes in each [`PAUSE`].
const MAX_IN_A_ROW: u32 = 3;
const PAUSE: Duration = Duration::from_secs(60);
const MAX_ENTRIES: usize = 4096;

/// A signer, and a route's pattern.
pub type Buyer = (PublicKey, Arc<str>);

/// How many answers in a row were not sold, and when the last request passed.
#[derive(Default)]
pub struct Unsold(Mutex<HashMap<Buyer, (u32, Instant)>>);

impl Unsold {
    pub fn admits(&self, buyer: &Buyer) -> bool {
        let mut all = self.0.lock();
        let Some((MAX_IN_A_ROW.., last)) = all.get_mut(buyer) else { return true };
        let is_due = last.elapsed() >= PAUSE;
        if is_due {
            *last = Instant::now();
        }
        is_due
    }

    pub fn note_sale(&self, buyer: &Buyer) {
        self.0.lock().remove(buyer);
    }

    pub fn note_unsold(&self, buyer: Buyer) {
        let mut all = self.0.lock();
        if all.len() >= MAX_ENTRIES {
            all.clear();
        }
        let count = all.get(&buyer).map_or(0, |it| it.0);
        all.insert(buyer, (count.saturating_add(1), Instant::now()));
    }
}
