//! A bounded table of connections, in which a newcomer evicts instead of being turned away.
//!
//! The victim is the oldest connection of the party that has the most, and all unidentified
//! callers count as one party. So idle sockets cannot lock anyone out, and a flood mostly evicts
//! itself.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use meterline_protocol::PublicKey;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, timeout_at},
};

/// The key of a caller who has been identified.
type Party = Option<PublicKey>;

pub(crate) struct Slots {
    capacity: usize,
    /// No connection is evicted before it is this old. Otherwise a burst of honest callers would
    /// evict each other in the middle of their handshakes.
    min_lifetime: Duration,
    table: Mutex<Table>,
    freed: Notify,
}

#[derive(Default)]
struct Table {
    next_id: u64,
    len: usize,
    /// Each party's connections by id, which is their order of arrival.
    parties: BTreeMap<Party, BTreeMap<u64, Entry>>,
}

struct Entry {
    admitted: Instant,
    /// Dropping this ends the connection.
    _keep: oneshot::Sender<()>,
}

/// One connection's entry in the table, which is freed when this is dropped.
pub(crate) struct Slot {
    slots: Arc<Slots>,
    party: Party,
    id: u64,
}

/// Resolves when the connection has been evicted.
pub(crate) struct Eviction(oneshot::Receiver<()>);

impl Slots {
    pub fn new(capacity: usize, min_lifetime: Duration) -> Arc<Self> {
        let capacity = capacity.max(1);
        Arc::new(Self { capacity, min_lifetime, table: Mutex::default(), freed: Notify::new() })
    }

    /// Finds room for one more connection, which takes at most the minimum lifetime.
    pub async fn admit(self: &Arc<Self>, party: Party) -> (Slot, Eviction) {
        while let Some(retry_at) = self.make_room() {
            let _ = timeout_at(retry_at, self.freed.notified()).await;
        }
        let (keep, eviction) = oneshot::channel();
        let mut table = self.table.lock();
        let id = table.next_id;
        table.next_id += 1;
        table.insert(party, id, Entry { admitted: Instant::now(), _keep: keep });
        (Slot { slots: self.clone(), party, id }, Eviction(eviction))
    }

    /// Evicts a connection if the table is full. If the victim is too young, returns when it will
    /// be old enough.
    fn make_room(&self) -> Option<Instant> {
        let mut table = self.table.lock();
        if table.len < self.capacity {
            return None;
        }
        let oldest_of_each = table.parties.iter().filter_map(|(party, entries)| {
            let (id, entry) = entries.first_key_value()?;
            Some((entries.len(), std::cmp::Reverse(*id), *party, entry.admitted))
        });
        let (_, std::cmp::Reverse(id), party, admitted) = oldest_of_each.max()?;
        if admitted.elapsed() < self.min_lifetime {
            return Some(admitted + self.min_lifetime);
        }
        table.remove(party, id);
        None
    }
}

impl Table {
    fn insert(&mut self, party: Party, id: u64, entry: Entry) {
        self.parties.entry(party).or_default().insert(id, entry);
        self.len += 1;
    }

    fn remove(&mut self, party: Party, id: u64) -> Option<Entry> {
        let entries = self.parties.get_mut(&party)?;
        let entry = entries.remove(&id)?;
        if entries.is_empty() {
            self.parties.remove(&party);
        }
        self.len -= 1;
        Some(entry)
    }
}

impl Slot {
    /// Counts the connection against `key` from now on. Anyone can make a key, so call this only
    /// for one that the ledger knows.
    pub fn identify(&mut self, key: PublicKey) {
        let mut table = self.slots.table.lock();
        if let Some(entry) = table.remove(self.party, self.id) {
            self.party = Some(key);
            table.insert(self.party, self.id, entry);
        }
    }

    pub fn is_identified(&self) -> bool {
        self.party.is_some()
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.slots.table.lock().remove(self.party, self.id);
        self.slots.freed.notify_one();
    }
}

impl Eviction {
    /// Runs a connection's `work` until it ends or the connection is evicted.
    pub async fn interrupts<T>(self, work: impl Future<Output = T>) {
        tokio::select! {
            biased;
            _ = self.0 => {}
            _ = work => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIN_LIFETIME: Duration = Duration::from_secs(1);

    fn is_evicted((_, eviction): &mut (Slot, Eviction)) -> bool {
        eviction.0.try_recv() == Err(oneshot::error::TryRecvError::Closed)
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_strangers_evicts_only_strangers_and_none_too_soon() {
        let slots = Slots::new(4, MIN_LIFETIME);
        let began = Instant::now();
        let mut provider = slots.admit(None).await;
        provider.0.identify(PublicKey([1; 32]));
        let mut strangers = Vec::new();
        for _ in 0..9 {
            strangers.push(slots.admit(None).await);
        }
        assert_eq!(began.elapsed(), 2 * MIN_LIFETIME);
        assert!(!is_evicted(&mut provider));
        let evicted: Vec<bool> = strangers.iter_mut().map(is_evicted).collect();
        assert_eq!(evicted, [true, true, true, true, true, true, false, false, false]);

        // A connection that ends makes room at once.
        drop(provider);
        slots.admit(None).await;
        assert_eq!(began.elapsed(), 2 * MIN_LIFETIME);
    }
}
