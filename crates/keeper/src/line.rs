//! Keeps payments in order while they wait for the store's naming, a hub's first count or their pair's note.
//!
//! A voucher that overtook an earlier one of its pair would supersede it. So payments that must wait
//! form a first-in, first-out line, and later ones join it until it is empty.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

/// Tokio's mutex is fair. A line lasts while a payment holds it or waits for it.
type Line = tokio::sync::Mutex<()>;

#[derive(Default)]
pub struct Lines<K>(Mutex<BTreeMap<K, Weak<Line>>>);

impl<K: Ord> Lines<K> {
    /// Waits for a payment's turn, which lasts until the result is dropped. A payment that
    /// `is_ready` takes no turn unless others are waiting.
    pub async fn turn(&self, key: K, is_ready: bool) -> Option<OwnedMutexGuard<()>> {
        let line = {
            let mut lines = self.0.lock();
            match lines.get(&key).and_then(Weak::upgrade) {
                Some(line) => line,
                None if is_ready => return None,
                None => {
                    lines.retain(|_, line| line.strong_count() > 0);
                    let line = Arc::default();
                    lines.insert(key, Arc::downgrade(&line));
                    line
                }
            }
        };
        // It is boxed, or the state of this rare step would be part of every payment.
        Some(Box::pin(line.lock_owned()).await)
    }
}
