//! The endpoints through which one hub is reached, and what all connections learn about them together.
//!
//! An endpoint is one of the hub's replicas, or one of the few relays that this client prefers.
//! Endpoints are numbered with the replicas first, in the order of the hub's addresses. There are
//! numbers for as many replicas as the ledger allows, since addresses can be added later.

mod budget;
mod channel;
mod handshake;
mod multiplex;
mod outgoing;
mod relay_pool;
mod search;
mod tries;
mod zone;

use std::{
    collections::VecDeque,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use meterline_host::{Net, System};
use meterline_protocol::{
    HubId, LedgerId, PublicKey,
    ledger::{HubInfo, MAX_ADDRESSES},
    relay::RelayInfo,
};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

pub(crate) use self::{
    channel::Port,
    handshake::Connection,
    multiplex::LastWrite,
    outgoing::{Outgoing, return_buffer, take_buffer},
    relay_pool::RelayPool,
    search::{ReliefBackoff, Search},
};
use crate::{Ledger, receipt_key::ReceiptKey};

/// How many relays a provider tries before it goes to the hub's replicas.
const RELAY_CHOICES: usize = 3;
const LAST_RELAY: usize = MAX_ADDRESSES + RELAY_CHOICES - 1;
/// Handshakes under way with one endpoint. More would only make each one slower, on both sides.
const HANDSHAKES: usize = 256;
/// Of those, the ones by links that still have a connection. A prompt replica takes thousands a
/// second even so, and a hub that is short of time gets only as many as it has time for.
const VISITS: usize = 16;
/// How long a silent endpoint is passed over, unless it is heard from sooner.
const SHUNNED: Duration = Duration::from_secs(10);
/// The least time between two lookups of a hub on the ledger.
const MIN_LOOKUP_INTERVAL: Duration = Duration::from_secs(4);

/// One hub as its clients see it. Make one for each hub, and share it between links and threads.
pub struct Route {
    net: Arc<dyn Net>,
    system: Arc<dyn System>,
    ledger: LedgerId,
    hub: HubId,
    pub(crate) receipt_key: Arc<ReceiptKey>,
    relay_pool: Arc<RelayPool>,
    endpoints: Vec<Endpoint>,
    /// The relays from the last of our choices on. The first is in use, and the others stand by.
    last_relays: Mutex<VecDeque<RelayInfo>>,
    replica_count: AtomicUsize,
    next_home: AtomicUsize,
    /// Where to look the hub up again, and when that was last done.
    source: OnceLock<Arc<dyn Ledger>>,
    looked_up: Mutex<Instant>,
}

struct Endpoint {
    /// Its address and TLS key. It is `None` while the hub lists too few of its kind.
    target: Mutex<Option<(String, PublicKey)>>,
    /// Rises as long as any connection hears from the endpoint.
    pulse: AtomicU64,
    /// When it was last found silent, and its pulse then.
    silent: Mutex<Option<(Instant, u64)>>,
    /// Its pulse when it was last found silent or unreachable.
    lost: Mutex<Option<u64>>,
    /// It is measured only for [`Route::prefer_near_replicas`].
    round_trip: Mutex<Option<Duration>>,
    handshakes: Semaphore,
    visits: Arc<Semaphore>,
    /// Visits that found it silent, or not serving.
    rebuffs: AtomicU64,
    /// Handshakes are numbered as they begin: the last one begun, and the highest answered.
    begun: AtomicU64,
    answered: AtomicU64,
}

impl Endpoint {
    fn new() -> Self {
        Self {
            target: Mutex::new(None),
            pulse: 0.into(),
            silent: None.into(),
            lost: None.into(),
            round_trip: None.into(),
            handshakes: Semaphore::new(HANDSHAKES),
            visits: Semaphore::new(VISITS).into(),
            begun: 0.into(),
            rebuffs: 0.into(),
            answered: 0.into(),
        }
    }
}

impl Route {
    /// A route straight to these replicas. [`crate::Client::route`] also finds the hub's relays.
    ///
    /// # Panics
    /// If there are no `addresses`. The ledger admits no such hub.
    pub fn new(
        net: Arc<dyn Net>,
        system: Arc<dyn System>,
        ledger: LedgerId,
        hub: HubId,
        key: PublicKey,
        addresses: Vec<String>,
    ) -> Arc<Self> {
        let receipt_key = Arc::new(ReceiptKey::new(key));
        Self::sharing(
            net,
            system,
            ledger,
            hub,
            &addresses,
            receipt_key,
            Arc::new(RelayPool::new(0)),
        )
    }

    /// As [`Self::new`], with the parts that outlive one route.
    pub(crate) fn sharing(
        net: Arc<dyn Net>,
        system: Arc<dyn System>,
        ledger: LedgerId,
        hub: HubId,
        addresses: &[String],
        receipt_key: Arc<ReceiptKey>,
        relay_pool: Arc<RelayPool>,
    ) -> Arc<Self> {
        assert!(!addresses.is_empty(), "a hub has an address");
        let route = Self {
            next_home: usize::from(system.random() as u16).into(),
            endpoints: (0..MAX_ADDRESSES + RELAY_CHOICES).map(|_| Endpoint::new()).collect(),
            last_relays: Mutex::default(),
            replica_count: 0.into(),
            source: OnceLock::new(),
            looked_up: Mutex::new(Instant::now()),
            net,
            system,
            ledger,
            hub,
            receipt_key,
            relay_pool,
        };
        route.set_addresses(addresses);
        Arc::new(route)
    }

    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    pub fn hub(&self) -> HubId {
        self.hub
    }

    /// The key that the hub signs receipts with.
    pub fn key(&self) -> PublicKey {
        self.receipt_key.public
    }

    /// The replicas' addresses.
    pub fn addresses(&self) -> impl ExactSizeIterator<Item = String> {
        let address = |replica: &Endpoint| replica.target.lock().clone().map(|target| target.0);
        self.endpoints[..self.replica_count()].iter().map(move |it| address(it).unwrap_or_default())
    }

    pub fn is_relay(&self, endpoint: usize) -> bool {
        endpoint >= MAX_ADDRESSES
    }

    fn replica_count(&self) -> usize {
        self.replica_count.load(Relaxed)
    }

    pub(crate) fn relay_endpoints(&self) -> impl Iterator<Item = usize> {
        (MAX_ADDRESSES..self.endpoints.len()).filter(|&relay| self.key_of(relay).is_some())
    }

    fn key_of(&self, endpoint: usize) -> Option<PublicKey> {
        self.endpoints[endpoint].target.lock().as_ref().map(|(_, key)| *key)
    }

    fn next_home_replica(&self) -> usize {
        self.next_home.fetch_add(1, Relaxed)
    }

    /// Makes the route look its hub up on `ledger` when endpoints cannot be reached, since the
    /// hub's owner may have changed its addresses or its relays (S1).
    pub(crate) fn follow(&self, ledger: Arc<dyn Ledger>) {
        self.source.get_or_init(|| ledger);
    }

    /// Takes the addresses and the relays that the ledger now lists.
    pub(crate) fn update(&self, hub: &HubInfo) {
        self.set_addresses(&hub.addresses);
        let mut relays = self.relay_pool.rank(&hub.relays);
        let (mut last_relays, rest) =
            (self.last_relays.lock(), relays.get_mut(RELAY_CHOICES - 1..).unwrap_or_default());
        // A relay that stands in for another keeps its place.
        let place = rest.iter().position(|it| Some(it) == last_relays.front());
        rest.rotate_left(place.unwrap_or(0));
        *last_relays = rest.iter().cloned().collect();
        relays.iter().take(RELAY_CHOICES).for_each(|relay| self.net.prepare(&relay.address));
        let mut relays = relays.into_iter();
        for endpoint in &self.endpoints[MAX_ADDRESSES..] {
            *endpoint.target.lock() = relays.next().map(|relay| (relay.address, relay.key));
        }
    }

    /// Gives the last choice to the next relay of the ranking, since the hub's own port may be closed.
    fn replace_last_relay(&self) {
        let mut relays = self.last_relays.lock();
        if relays.len() > 1 {
            relays.rotate_left(1);
            let (RelayInfo { address, key }, endpoint) =
                (relays[0].clone(), &self.endpoints[LAST_RELAY]);
            self.net.prepare(&address);
            *endpoint.target.lock() = Some((address, key));
            (*endpoint.silent.lock(), *endpoint.lost.lock()) = (None, None);
        }
    }

    fn set_addresses(&self, addresses: &[String]) {
        addresses.iter().for_each(|address| self.net.prepare(address));
        for (place, replica) in self.endpoints[..MAX_ADDRESSES].iter().enumerate() {
            *replica.target.lock() = addresses.get(place).map(|it| (it.clone(), self.key()));
        }
        self.replica_count.store(addresses.len().clamp(1, MAX_ADDRESSES), Relaxed);
    }

    /// Looks the hub up again, unless that was done less than `max_age` ago. It works in the
    /// background, so that a slow ledger delays no failover.
    fn refresh(self: &Arc<Self>, max_age: Duration) {
        let Some(ledger) = self.source.get().cloned() else { return };
        let mut looked_up = self.looked_up.lock();
        if looked_up.elapsed() < max_age.max(MIN_LOOKUP_INTERVAL) {
            return;
        }
        *looked_up = Instant::now();
        let route = self.clone();
        tokio::spawn(async move {
            if let Ok(Ok(Some(hub))) = timeout(MIN_LOOKUP_INTERVAL, ledger.hub(route.hub)).await {
                route.update(&hub);
            }
        });
    }

    pub(crate) fn pulse(&self, endpoint: usize) -> u64 {
        self.endpoints[endpoint].pulse.load(Relaxed)
    }

    pub(crate) fn prefetch_pulse(&self, endpoint: usize) {
        meterline_host::prefetch(&self.endpoints[endpoint].pulse);
    }

    pub(crate) fn heard_from(&self, endpoint: usize) {
        self.endpoints[endpoint].pulse.fetch_add(1, Relaxed);
    }

    fn note_lost(&self, endpoint: usize) {
        *self.endpoints[endpoint].lost.lock() = Some(self.pulse(endpoint));
    }

    fn is_lost(&self, endpoint: usize) -> bool {
        *self.endpoints[endpoint].lost.lock() == Some(self.pulse(endpoint))
    }

    /// Whether so many replicas were lost, and not heard from since, that the rest cannot elect a leader.
    pub(crate) fn has_lost_majority(&self) -> bool {
        let count = self.replica_count();
        2 * (0..count).filter(|&replica| self.is_lost(replica)).count() >= count
    }

    fn shun(&self, endpoint: usize) {
        *self.endpoints[endpoint].silent.lock() = Some((Instant::now(), self.pulse(endpoint)));
    }

    /// Whether the endpoint was found silent lately, and nobody has heard from it since.
    pub(crate) fn is_shunned(&self, endpoint: usize) -> bool {
        self.is_shunned_at(endpoint, Instant::now())
    }

    pub(crate) fn is_shunned_at(&self, endpoint: usize, now: Instant) -> bool {
        let silent = *self.endpoints[endpoint].silent.lock();
        silent.is_some_and(|(at, pulse)| pulse == self.pulse(endpoint) && now - at < SHUNNED)
    }

    /// Between half and all of `most`, so that clients that failed together do not retry together.
    pub(crate) fn jitter(&self, most: Duration) -> Duration {
        let half = most.as_micros() as u64 / 2;
        Duration::from_micros(half + self.system.random() % (half + 1))
    }
}
