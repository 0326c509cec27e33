//! Tells the provider and the payer where a slow payment's time went.

use std::time::Duration;

use hyper::header::HeaderValue;
use meterline_orders::CallId;
use meterline_protocol::AccountId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The default threshold.
pub const SLOW_PAYMENT_MS: u32 = 500;
/// An outage makes every payment slow.
const LOG_INTERVAL: Duration = Duration::from_millis(100);

pub struct SlowPayments {
    threshold: Duration,
    /// When the next may be logged, and how many were not since the last line.
    log: Mutex<(Instant, u64)>,
}

impl SlowPayments {
    pub fn new(threshold: Duration) -> Self {
        Self { threshold, log: Mutex::new((Instant::now(), 0)) }
    }

    /// Gives the value of `Server-Timing`, if the payment was slow.
    pub fn note(
        &self,
        call: CallId,
        payer: AccountId,
        total: Duration,
        store: Duration,
    ) -> Option<HeaderValue> {
        if total < self.threshold {
            return None;
        }
        let [hub_ms, store_ms] =
            [total.saturating_sub(store), store].map(|it| it.as_millis() as u64);
        let (mut log, now) = (self.log.lock(), Instant::now());
        if now < log.0 {
            log.1 += 1;
        } else {
            let (_, unlogged) = std::mem::replace(&mut *log, (now + LOG_INTERVAL, 0));
            tracing::info!(%call, %payer, hub_ms, store_ms, unlogged, "a payment was slow");
        }
        format!("pay-hub;dur={hub_ms}, pay-store;dur={store_ms}").try_into().ok()
    }
}
