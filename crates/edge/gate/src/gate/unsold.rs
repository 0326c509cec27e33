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

/// A signer, and a route's pattern or a model's name.
pub type Buyer = (PublicKey, Arc<str>);

#[derive(Default)]
pub struct Unsold(Mutex<HashMap<Buyer, Entry>>);

struct Entry {
    /// How many answers were not sold.
    count: u32,
    last_unsold: Instant,
    last_passed: Instant,
}

impl Unsold {
    pub fn admits(&self, buyer: &Buyer) -> bool {
        let mut all = self.0.lock();
        let Some(Entry { count: MAX_IN_A_ROW.., last_passed: last, .. }) = all.get_mut(buyer)
        else {
            return true;
        };
        let is_due = last.elapsed() >= PAUSE;
        if is_due {
            *last = Instant::now();
        }
        is_due
    }

    pub fn note_sale(&self, buyer: &Buyer) {
        self.0.lock().remove(buyer);
    }

    /// For a model, whose payer can put a tiny call between the others. A sale then forgives only one
    /// unsold answer for each [`PAUSE`] since the last.
    pub fn note_cheap_sale(&self, buyer: &Buyer) {
        let mut all = self.0.lock();
        let Some(entry) = all.get_mut(buyer) else { return };
        let forgiven = (entry.last_unsold.elapsed().as_secs() / PAUSE.as_secs()) as u32;
        entry.count = entry.count.min(MAX_IN_A_ROW).saturating_sub(forgiven);
        entry.last_unsold += PAUSE * forgiven;
        if entry.count == 0 {
            all.remove(buyer);
        }
    }

    pub fn note_unsold(&self, buyer: Buyer) {
        let mut all = self.0.lock();
        if all.len() >= MAX_ENTRIES {
            all.clear();
        }
        let (count, now) = (all.get(&buyer).map_or(0, |it| it.count), Instant::now());
        all.insert(
            buyer,
            Entry { count: count.saturating_add(1), last_unsold: now, last_passed: now },
        );
    }
}
