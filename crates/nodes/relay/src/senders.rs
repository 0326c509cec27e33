//! All the channels that one connection has on one link are one sender in that link's fair queue.
//!
//! The sender lasts as long as the connection. So neither opening many channels nor replacing them
//! gains a provider any turns.

use std::sync::{Arc, Weak};

use meterline_listener::SenderId;

use crate::shared_link::SharedLink;

/// One connection's senders.
#[derive(Default)]
pub struct Senders(Vec<Entry>);

struct Entry {
    link: Weak<SharedLink>,
    id: SenderId,
    in_use: Weak<Sender>,
}

/// Each open channel holds a reference. What still waits when the last has gone is discarded.
pub struct Sender {
    pub link: Arc<SharedLink>,
    pub id: SenderId,
}

impl Senders {
    /// The connection's sender on `link`. If it has none there yet, it gets `unused_id`.
    pub fn on(&mut self, link: Arc<SharedLink>, unused_id: SenderId) -> Arc<Sender> {
        self.0.retain(|entry| entry.link.strong_count() > 0);
        let known = self.0.iter().position(|entry| entry.link.as_ptr() == Arc::as_ptr(&link));
        let index = known.unwrap_or_else(|| {
            self.0.push(Entry { link: Arc::downgrade(&link), id: unused_id, in_use: Weak::new() });
            self.0.len() - 1
        });
        let entry = &mut self.0[index];
        let sender =
            entry.in_use.upgrade().unwrap_or_else(|| Arc::new(Sender { link, id: entry.id }));
        entry.in_use = Arc::downgrade(&sender);
        sender
    }
}

impl Drop for Senders {
    fn drop(&mut self) {
        for entry in &self.0 {
            if let Some(link) = entry.link.upgrade() {
                link.forget(entry.id);
            }
        }
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.link.discard(self.id);
    }
}
