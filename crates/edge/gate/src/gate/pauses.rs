//! Notices that this process has stood still for so long that others may have taken it for dead.

use std::{
    convert::Infallible,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use tokio::time::{Instant, sleep};

use super::TICK;

/// No shorter pause can outlast a lease, which has 6 s and is renewed each second.
const LONG: Duration = Duration::from_secs(4);

pub struct Pauses {
    start: Instant,
    /// When the process was last seen to run, since `start`.
    seen_ms: AtomicU64,
    count: AtomicU64,
}

impl Pauses {
    pub fn new() -> Self {
        Self { start: Instant::now(), seen_ms: 0.into(), count: 0.into() }
    }

    /// It rises with each long pause, for whichever task asks first after it.
    pub fn count(&self) -> u64 {
        let now_ms = self.start.elapsed().as_millis() as u64;
        if now_ms.saturating_sub(self.seen_ms.load(SeqCst)) >= LONG.as_millis() as u64 {
            self.count.fetch_add(1, SeqCst);
            self.seen_ms.fetch_max(now_ms, SeqCst);
        }
        self.count.load(SeqCst)
    }

    pub async fn watch(&self) -> Infallible {
        loop {
            let now_ms = self.start.elapsed().as_millis() as u64;
            self.count();
            self.seen_ms.fetch_max(now_ms, SeqCst);
            sleep(TICK).await;
        }
    }
}
