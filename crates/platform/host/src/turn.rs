//! Limits how much a task may read from its sockets in one poll.
//!
//! The limit applies below TLS. A peer can send records that cost time and carry no data, such as
//! key updates, so a limit on frames or on decrypted bytes would never end its turn.

use std::{cell::Cell, pin::pin, task::Context};

thread_local! {
    /// How many more bytes the current turn may read. It is `None` outside a turn.
    static BYTES_LEFT: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Runs `poll`, in which sockets stop being readable once `limit` bytes have been read. The task is
/// woken again if that happens. Also returns how many bytes were read.
pub fn with_read_limit<T>(limit: usize, poll: impl FnOnce() -> T) -> (T, usize) {
    let outer = BYTES_LEFT.replace(Some(limit));
    let result = poll();
    let left = BYTES_LEFT.replace(outer).unwrap_or(0);
    (result, limit - left)
}

/// Has the task woken again, but only once its thread has polled its other sockets.
pub fn wake_after_others(cx: &mut Context<'_>) {
    let _ = pin!(tokio::task::yield_now()).poll(cx);
}

/// How many more bytes may be read before the poll ends.
pub(crate) fn bytes_left() -> usize {
    BYTES_LEFT.get().unwrap_or(usize::MAX)
}

pub(crate) fn count_read(bytes: usize) {
    BYTES_LEFT.set(BYTES_LEFT.get().map(|left| left.saturating_sub(bytes)));
}
