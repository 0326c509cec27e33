//! Who may come in, and how many. Limits attach to a party, not to a connection.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use meterline_protocol::{
    PublicKey, VERSION,
    hub::{Goodbye, Hello, Party},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::sleep,
};

use crate::{Hub, Tuning};

/// How long a hello is held at a replica that is not serving. During an election none is, and
/// turning clients away at once would only have them shake hands with each in turn.
const PATIENCE: Duration = Duration::from_millis(300);

/// How long a place on the porch is safe, however many are waiting for one.
const GRACE: Duration = Duration::from_millis(400);

/// The most connections from all relays together. They come out of the descriptors that are kept back.
const RELAY_LINKS: usize = 1024;

pub struct Door {
    /// Places for those who have not said who they are, so that they cannot crowd out the rest.
    porch: Arc<Semaphore>,
    /// Tells whoever has lingered there longest to make way.
    porch_is_full: Notify,
    inside: Arc<Mutex<Inside>>,
    most_named: usize,
}

#[derive(Default)]
struct Inside {
    by_party: BTreeMap<Party, Arc<()>>,
    named: usize,
}

/// A party's place inside, given up when it is dropped.
pub struct Pass {
    pub party: Party,
    /// One reference for each of the party's connections, and one in the map.
    tally: Arc<()>,
    inside: Arc<Mutex<Inside>>,
}

impl Door {
    pub fn new(tuning: &Tuning, descriptors: usize) -> Self {
        let most_named = tuning.connections(descriptors);
        tracing::info!(
            descriptors,
            "there is room for {most_named} payers' and providers' connections"
        );
        Self {
            most_named,
            porch: Arc::new(Semaphore::new(tuning.anonymous_connections)),
            porch_is_full: Notify::new(),
            inside: Arc::default(),
        }
    }

    pub async fn place_on_porch(&self) -> OwnedSemaphorePermit {
        if self.porch.available_permits() == 0 {
            self.porch_is_full.notify_one();
        }
        self.porch.clone().acquire_owned().await.expect("the porch is never closed")
    }

    /// Resolves when a caller who is slow to say hello must give up its place. Otherwise a
    /// stranger could keep the door shut with connections that say nothing.
    pub async fn must_make_way(&self) {
        sleep(GRACE).await;
        self.porch_is_full.notified().await;
    }

    pub fn enter(&self, party: Party, tuning: &Tuning) -> Option<Pass> {
        let mut inside = self.inside.lock();
        let theirs = inside.by_party.get(&party).map_or(0, |tally| Arc::strong_count(tally) - 1);
        let room = match party {
            Party::Anyone => theirs < tuning.anonymous_connections,
            // A crowd must not keep the operator from draining the hub.
            Party::Operator => theirs < tuning.connections_per_party,
            // One link from a relay carries thousands of providers, so it too has a reserved place.
            Party::Relay => theirs < RELAY_LINKS,
            _ => theirs < tuning.connections_per_party && inside.named < self.most_named,
        };
        room.then(|| {
            inside.named += usize::from(party != Party::Anyone);
            Pass {
                party,
                tally: inside.by_party.entry(party).or_default().clone(),
                inside: self.inside.clone(),
            }
        })
    }
}

impl Pass {
    /// How many connections the party has to this replica.
    pub fn connections(&self) -> usize {
        Arc::strong_count(&self.tally) - 1
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let mut inside = self.inside.lock();
        inside.named -= usize::from(self.party != Party::Anyone);
        if self.connections() == 1 {
            inside.by_party.remove(&self.party);
        }
        // Let go under the lock, so that the next to leave counts rightly.
        self.tally = Arc::new(());
    }
}

/// Decides on a hello from the holder of `key`.
pub async fn admit(hub: &Hub, hello: Hello, key: Option<PublicKey>) -> Result<Pass, Goodbye> {
    let (ledger, id, party) = (hub.config.network.ledger, hub.config.hub, hello.party);
    if hello.version != VERSION {
        return Err(Goodbye::Version { speaks: VERSION });
    }
    if (hello.ledger, hello.hub) != (ledger, id) {
        return Err(Goodbye::WrongHub { ledger, hub: id });
    }
    let needs_service = !matches!(party, Party::Anyone | Party::Operator);
    if needs_service && !hub.serves_within(PATIENCE).await {
        return Err(Goodbye::Elsewhere);
    }
    if speaks_for(hub, key, party) != Some(true) {
        // Our copy may lag. After a read it has all that the hub knew when the hello came (R3).
        hub.replica.read(|_| ()).await.map_err(|_| Goodbye::Elsewhere)?;
    }
    match speaks_for(hub, key, party) {
        None => Err(Goodbye::UnknownParty),
        Some(false) => Err(Goodbye::WrongKey),
        Some(true) => hub.door.enter(party, &hub.config.tuning).ok_or(Goodbye::Crowded),
    }
}

pub fn may_submit(party: Party) -> bool {
    matches!(party, Party::Provider(_) | Party::Relay)
}

/// Whether `key` speaks for `party`, or `None` if this replica does not know the party.
pub fn speaks_for(hub: &Hub, key: Option<PublicKey>, party: Party) -> Option<bool> {
    let directory = &hub.view.directory;
    Some(match party {
        Party::Anyone => true,
        Party::Provider(provider) => key == Some(directory.provider_key(provider)?),
        Party::Payer(index) => {
            let keys = directory.account(index)?.keys;
            key == Some(keys.owner) || key == Some(keys.signer)
        }
        Party::Relay => key.is_some_and(|key| hub.view.head.borrow().terms.relays.contains(&key)),
        Party::Operator => {
            let owner = hub.view.head.borrow().terms.owner;
            key.is_some_and(|key| key == hub.key.public() || Some(key) == owner)
        }
    })
}

#[cfg(test)]
mod tests {
    use meterline_protocol::ProviderId;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn silent_callers_make_way_for_the_next() {
        let tuning = Tuning { anonymous_connections: 10, ..Tuning::default() };
        let door = Arc::new(Door::new(&tuning, 20_000));
        let start = tokio::time::Instant::now();
        for _ in 0..=30 {
            let (place, door) = (door.place_on_porch().await, door.clone());
            tokio::spawn(async move {
                let _ = tokio::time::timeout(GRACE * 100, door.must_make_way()).await;
                drop(place);
            });
        }
        assert_eq!(start.elapsed(), GRACE * 3);
    }

    #[test]
    fn the_room_inside_follows_the_limit_on_descriptors() {
        for (descriptors, room) in
            [(1024, 256), (10_240, 7240), (20_000, 17_000), (65_536, 62_536), (usize::MAX, 65_536)]
        {
            assert_eq!(Door::new(&Tuning::default(), descriptors).most_named, room);
        }
    }

    #[test]
    fn each_cap_holds_and_leaving_makes_room() {
        let tuning = Tuning {
            connections: Some(3),
            connections_per_party: 2,
            anonymous_connections: 1,
            ..Tuning::default()
        };
        let (door, mut passes) = (Door::new(&tuning, 20_000), Vec::new());
        let [a, b] = [0, 1].map(|id| Party::Provider(ProviderId(id)));
        for _ in 0..2 {
            for (party, admitted) in [
                (a, true),
                (a, true),
                (a, false),
                (b, true),
                (b, false),
                (Party::Anyone, true),
                (Party::Anyone, false),
            ] {
                let pass = door.enter(party, &tuning);
                assert_eq!(pass.is_some(), admitted, "{party:?}");
                passes.extend(pass);
            }
            assert_eq!(passes[0].connections(), 2);
            passes.clear();
            assert!(door.inside.lock().by_party.is_empty());
        }
    }
}
