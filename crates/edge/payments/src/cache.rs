//! Recent answers of the ledger and the validators. Parallel requests share one question.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::Instant};

const TIMEOUT: Duration = Duration::from_secs(3);
/// How long an answer is used. A top-up or a move is noticed within this time.
const KEEP: Duration = Duration::from_secs(2);
/// The same after a timeout, so that an outage of the ledger or the validators delays few calls.
const KEEP_AFTER_TIMEOUT: Duration = Duration::from_secs(30);

/// An answer, and until when it is used.
type Entry<V> = Arc<OnceCell<(V, Instant)>>;

pub struct Cache<K, V, const MOST: usize>(Mutex<BTreeMap<K, Entry<V>>>);

impl<K, V, const MOST: usize> Default for Cache<K, V, MOST> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, V: Clone, const MOST: usize> Cache<K, V, MOST> {
    /// `look_up` must end by the deadline that it is given.
    pub async fn get<F: Future<Output = V>>(
        &self,
        key: K,
        look_up: impl FnOnce(Instant) -> F,
    ) -> V {
        let look_up = || async {
            let deadline = Instant::now() + TIMEOUT;
            let (answer, now) = (look_up(deadline).await, Instant::now());
            (answer, now + if now < deadline { KEEP } else { KEEP_AFTER_TIMEOUT })
        };
        self.entry(key).get_or_init(look_up).await.0.clone()
    }

    fn entry(&self, key: K) -> Entry<V> {
        let mut entries = self.0.lock();
        if entries.len() >= MOST {
            entries.clear();
        }
        let entry = entries.entry(key).or_default();
        if entry.get().is_some_and(|(_, until)| *until <= Instant::now()) {
            *entry = Entry::default();
        }
        entry.clone()
    }
}
