//! Measures how long a peer keeps its connection waiting, by not sending or by not reading.
//!
//! A peer could hide a stall by moving a byte now and then. So waits add up, and only bytes pay
//! them off, at a minimum data rate.

use std::time::Duration;

use tokio::time::Instant;

use crate::{Connection, connections::Direction};

/// A peer that moves this many bytes for each second that we wait is not stalling.
const MIN_BYTES_PER_SECOND: u32 = 16 << 10;

/// The waits in one direction of one connection.
pub struct Stall {
    connection: Connection,
    direction: Direction,
    /// The earlier waits that no bytes have paid off.
    debt: Duration,
    waiting_since: Option<Instant>,
}

impl Stall {
    pub(crate) fn new(connection: Connection, direction: Direction) -> Self {
        Self { connection, direction, debt: Duration::ZERO, waiting_since: None }
    }

    pub fn note_waiting(&mut self) {
        if self.waiting_since.is_none() {
            self.waiting_since = Some(Instant::now());
            self.connection.set_stalled(self.direction, self.since());
        }
    }

    /// If we are waiting, since when. The earlier waits that no bytes have paid off count too.
    pub fn since(&self) -> Option<Instant> {
        self.waiting_since.map(|since| since - self.debt)
    }

    pub fn note_progress(&mut self, bytes: usize) {
        if let Some(since) = self.waiting_since.take() {
            self.debt += since.elapsed();
            self.connection.set_stalled(self.direction, None);
        }
        let paid = Duration::from_secs(bytes as u64) / MIN_BYTES_PER_SECOND;
        self.debt = self.debt.saturating_sub(paid);
    }
}

impl Drop for Stall {
    fn drop(&mut self) {
        self.note_progress(0);
    }
}
