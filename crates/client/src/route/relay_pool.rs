//! Which relays a client prefers, and its connections to them.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use meterline_host::Net;
use meterline_protocol::{Hash, PublicKey, SecretKey, relay::RelayInfo};
use parking_lot::Mutex;

use super::channel::{Channel, RelayConnection};

/// A relay's key and address, and the key that we prove to it. One hub may list a wrong address.
type Ends = (PublicKey, String, Option<PublicKey>);

/// One client's connections to relays. The routes to all hubs share it.
pub(crate) struct RelayPool {
    seed: u64,
    /// The place, in a hub's list, of a relay that comes first whatever the seed.
    preferred: Option<usize>,
    connections: Mutex<BTreeMap<Ends, Weak<RelayConnection>>>,
}

impl RelayPool {
    pub fn new(seed: u64) -> Self {
        Self { seed, preferred: None, connections: Mutex::default() }
    }

    pub fn preferring(self, place: usize) -> Self {
        Self { preferred: Some(place), ..self }
    }

    /// Orders relays by rendezvous hashing. So this client prefers the same relay for every hub, and
    /// a change to the list moves only the clients of the relays that came or went.
    pub fn rank(&self, relays: &[RelayInfo]) -> Vec<RelayInfo> {
        let mut ranked = relays.to_vec();
        ranked.sort_by_cached_key(|relay| Hash::of(&[&self.seed.to_le_bytes(), &relay.key.0]).0);
        if let Some(place) = self.preferred.and_then(|place| place.checked_rem(relays.len())) {
            ranked.sort_by_key(|relay| *relay != relays[place]);
        }
        ranked
    }

    /// Opens a channel, on a new connection if there is none. A failure to connect shows when it is read.
    pub fn open(&self, net: &Arc<dyn Net>, relay: &RelayInfo, ours: Option<&SecretKey>) -> Channel {
        let mut connections = self.connections.lock();
        connections.retain(|_, connection| connection.strong_count() > 0);
        let entry = connections
            .entry((relay.key, relay.address.clone(), ours.map(SecretKey::public)))
            .or_default();
        let connection = match entry.upgrade().filter(|it| !it.has_failed()) {
            Some(connection) => connection,
            None => RelayConnection::open(net.clone(), relay.clone(), ours.cloned()),
        };
        *entry = Arc::downgrade(&connection);
        connection.open_channel()
    }
}
