//! Timeouts for connections, which do not turn an overload into a storm of handshakes.
//!
//! A handshake costs both sides about ten requests. So whoever drops a connection for being slow
//! makes the cause worse, whether that is the peer's load or its own.

use std::{pin::pin, time::Duration};

use tokio::time::error::Elapsed;

/// It is more than twice the turns that a task needs to connect, shake hands and read an answer.
const STEPS: u32 = 10;
const MAX_DOUBLINGS: usize = 2;

/// As [`tokio::time::timeout`], but the time by which this task is run late does not count. However
/// busy its thread is, `work` gets ten turns.
pub async fn timeout<T>(limit: Duration, work: impl Future<Output = T>) -> Result<T, Elapsed> {
    let (mut work, mut steps_left) = (pin!(work), STEPS);
    loop {
        steps_left -= 1;
        let step = tokio::time::timeout(limit / STEPS, &mut work).await;
        if step.is_ok() || steps_left == 0 {
            return step;
        }
    }
}

/// Waits for as long as [`timeout`] would.
pub async fn sleep(limit: Duration) {
    let _ = timeout(limit, std::future::pending::<()>()).await;
}

/// By how much to lengthen a timeout, after so many in a row at any of so many `peers`. One silent
/// peer has probably failed. If all are silent they may be busy, and then only waiting helps.
pub fn backoff(timeouts: usize, peers: usize) -> u32 {
    1 << (timeouts / peers.max(1)).min(MAX_DOUBLINGS)
}
