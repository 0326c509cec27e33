//! The connections that the peer thread has authenticated, while they wait for a hub's thread.

use std::collections::VecDeque;

use meterline_listener::Place;
use meterline_protocol::PublicKey;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::connection::Connection;

/// Enough for the seven replicas that may share a hot key, twice over. Only a hub and its validators
/// get this far. If they shared one limit, any of them could keep the others out.
const MAX_WAITING_PER_KEY: usize = 16;

#[derive(Default)]
pub(crate) struct Handover {
    waiting: Mutex<VecDeque<(Connection, PublicKey, Place)>>,
    arrived: Notify,
}

impl Handover {
    /// Closes the connection if too many of that key's are waiting.
    pub fn push(&self, connection: Connection, key: PublicKey, place: Place) {
        let mut waiting = self.waiting.lock();
        if waiting.iter().filter(|(_, other, _)| *other == key).count() < MAX_WAITING_PER_KEY {
            waiting.push_back((connection, key, place));
            self.arrived.notify_one();
        }
    }

    pub async fn next(&self) -> (Connection, PublicKey, Place) {
        loop {
            if let Some(oldest) = self.waiting.lock().pop_front() {
                return oldest;
            }
            self.arrived.notified().await;
        }
    }
}
