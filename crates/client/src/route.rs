//! The way to one hub, and what all connections to it learn together: which replicas are
//! alive, and which groups of receipts have been checked already.

use std::{
    cell::RefCell,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meterline_host::{Net, Stream, System, frame};
use meterline_protocol::{
    BadReceipt, HubId, LedgerId, PublicKey, SecretKey, Signature, VERSION,
    hub::{Goodbye, Hello, MAX_REPLY, Party, Reply, Request},
};
use meterline_verify::{Check, Key, Verifier};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use crate::{Ledger, Trouble};

/// How long the first try at a connection may take. It doubles after each silence, twice, so
/// that a hub that is only slow to shake hands is reached in the end.
const GREETING: Duration = Duration::from_secs(1);
/// How long a handshake is waited for while the replica is heard from on other connections.
const BUSY_GREETING: Duration = Duration::from_secs(8);
/// The pause after a round of visits that found no replica.
const ESCAPE_BACKOFF: Duration = Duration::from_millis(200);
/// Handshakes under way with one replica. More would only make each one slower, on both sides.
const HANDSHAKES: usize = 256;
/// Of those, the ones by links that still have a connection. A prompt replica takes thousands a
/// second even so, and a hub that is short of time gets only as many as it has time for.
const VISITS: usize = 16;
/// How long a silent replica is passed over, unless it is heard from sooner.
const SHUNNED: Duration = Duration::from_secs(10);
/// A group's answers all arrive within milliseconds, so few groups need be remembered.
const CHECKED_GROUPS: usize = 1024;

/// The least time between two lookups of a hub's addresses.
const ADDRESS_LOOKUP_INTERVAL: Duration = Duration::from_secs(4);

/// Whom a connection speaks for, and the key that proves it.
#[derive(Clone, Debug)]
pub struct Identity {
    pub party: Party,
    pub key: Option<SecretKey>,
}

impl Identity {
    pub const ANYONE: Self = Self { party: Party::Anyone, key: None };

    pub fn new(party: Party, key: SecretKey) -> Self {
        Self { party, key: Some(key) }
    }
}

/// A group's message and its signature. Both count: a receipt carries the signature onward.
type Signed = ([u8; 39], Signature);

/// One hub as its clients see it. Make one for each hub, and share it between links and threads.
pub struct Route {
    net: Arc<dyn Net>,
    system: Arc<dyn System>,
    ledger: LedgerId,
    hub: HubId,
    key: PublicKey,
    /// `None` for a weak key, whose signatures mean nothing.
    prepared: Option<Key>,
    replicas: Vec<Replica>,
    next_home: AtomicUsize,
    checked: Vec<Mutex<Option<Signed>>>,
    /// Where to look the hub's addresses up again, and when that was last done.
    address_source: OnceLock<Arc<dyn Ledger>>,
    looked_up: Mutex<Option<Instant>>,
}

struct Replica {
    address: Mutex<String>,
    /// Rises as long as any connection hears from the replica.
    pulse: AtomicU64,
    /// When it was last found silent, and its pulse then.
    silent: Mutex<Option<(Instant, u64)>>,
    handshakes: Semaphore,
    visits: Arc<Semaphore>,
    /// Visits that found it silent, or not serving.
    rebuffs: AtomicU64,
    /// Handshakes are numbered as they begin: the last one begun, and the highest answered.
    begun: AtomicU64,
    answered: AtomicU64,
}

/// A connection that a replica has welcomed.
pub(crate) struct Connection {
    pub replica: usize,
    pub stream: Stream,
    pub reader: frame::Reader,
}

impl Route {
    /// # Panics
    /// If there are no `addresses`. The ledger registers no such hub.
    pub fn new(
        net: Arc<dyn Net>,
        system: Arc<dyn System>,
        ledger: LedgerId,
        hub: HubId,
        key: PublicKey,
        addresses: Vec<String>,
    ) -> Arc<Self> {
        assert!(!addresses.is_empty(), "a hub has an address");
        let replica = |address| Replica {
            address: Mutex::new(address),
            pulse: 0.into(),
            silent: None.into(),
            handshakes: Semaphore::new(HANDSHAKES),
            visits: Semaphore::new(VISITS).into(),
            begun: 0.into(),
            rebuffs: 0.into(),
            answered: 0.into(),
        };
        Arc::new(Self {
            prepared: Key::prepare(&key.0),
            next_home: usize::from(system.random() as u16).into(),
            replicas: addresses.into_iter().map(replica).collect(),
            checked: (0..CHECKED_GROUPS).map(|_| None.into()).collect(),
            address_source: OnceLock::new(),
            looked_up: Mutex::new(None),
            net,
            system,
            ledger,
            hub,
            key,
        })
    }

    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    pub fn hub(&self) -> HubId {
        self.hub
    }

    /// The key that the hub signs receipts with.
    pub fn key(&self) -> PublicKey {
        self.key
    }

    pub fn addresses(&self) -> impl ExactSizeIterator<Item = String> {
        self.replicas.iter().map(|replica| replica.address.lock().clone())
    }

    /// Makes the route look the hub's addresses up on `ledger` whenever no replica can be reached,
    /// since the hub's owner may have changed them (S1).
    pub(crate) fn follow(&self, ledger: Arc<dyn Ledger>) {
        self.address_source.get_or_init(|| ledger);
    }

    /// The number of replicas stays as it was, so addresses are repeated or left out to fit it.
    pub(crate) fn set_addresses(&self, addresses: &[String]) {
        for (replica, address) in self.replicas.iter().zip(addresses.iter().cycle()) {
            replica.address.lock().clone_from(address);
        }
    }

    /// Looks the addresses up in the background, so that a slow ledger delays no failover.
    fn refresh_addresses(self: &Arc<Self>) {
        let Some(ledger) = self.address_source.get().cloned() else { return };
        let mut looked_up = self.looked_up.lock();
        if looked_up.is_some_and(|at| at.elapsed() < ADDRESS_LOOKUP_INTERVAL) {
            return;
        }
        *looked_up = Some(Instant::now());
        let route = self.clone();
        tokio::spawn(async move {
            if let Ok(Ok(Some(hub))) = timeout(ADDRESS_LOOKUP_INTERVAL, ledger.hub(route.hub)).await
            {
                route.set_addresses(&hub.addresses);
            }
        });
    }

    /// Checks the hub's signature on a group, unless some connection has done so lately.
    pub(crate) fn check(&self, signed: Signed) -> Result<(), BadReceipt> {
        thread_local!(static VERIFIER: RefCell<(Verifier, Vec<bool>)> = RefCell::default());
        let (message, Signature(signature)) = &signed;
        let [.., a, b] = *message;
        let slot = &self.checked[usize::from(u16::from_le_bytes([a, b])) % CHECKED_GROUPS];
        if *slot.lock() == Some(signed) {
            return Ok(());
        }
        let key = self.prepared.as_ref().ok_or(BadReceipt::Signature)?;
        let holds = VERIFIER.with_borrow_mut(|(verifier, verdicts)| {
            verifier.verify(&[Check { key, message, signature }], verdicts);
            verdicts[0]
        });
        holds.then(|| *slot.lock() = Some(signed)).ok_or(BadReceipt::Signature)
    }

    pub(crate) fn pulse(&self, replica: usize) -> u64 {
        self.replicas[replica].pulse.load(Relaxed)
    }

    pub(crate) fn heard_from(&self, replica: usize) {
        self.replicas[replica].pulse.fetch_add(1, Relaxed);
    }

    /// Whether the replica was found silent lately, and nobody has heard from it since.
    pub(crate) fn is_shunned(&self, replica: usize) -> bool {
        let silent = *self.replicas[replica].silent.lock();
        silent.is_some_and(|(at, pulse)| pulse == self.pulse(replica) && at.elapsed() < SHUNNED)
    }

    /// Between half and all of `most`, so that clients that failed together do not retry together.
    pub(crate) fn jitter(&self, most: Duration) -> Duration {
        let half = most.as_micros() as u64 / 2;
        Duration::from_micros(half + self.system.random() % (half + 1))
    }

    /// Gives up on a replica that nobody has heard from `within` that time. A handshake that is
    /// abandoned at a live replica costs it as much as one that is finished, and is then repeated.
    pub(crate) async fn greet(
        &self,
        replica: usize,
        identity: &Identity,
        within: Duration,
    ) -> Result<Connection, Trouble> {
        let was_shunned = self.is_shunned(replica);
        let _turn = self.replicas[replica].handshakes.acquire().await;
        if !was_shunned && self.is_shunned(replica) {
            return Err(Trouble::Silent);
        }
        let number = self.replicas[replica].begun.fetch_add(1, Relaxed) + 1;
        let greet = async {
            let address = self.replicas[replica].address.lock().clone();
            let mut stream = self.net.dial(&address, self.key, identity.key.as_ref()).await?;
            let (ledger, hub, party) = (self.ledger, self.hub, identity.party);
            let hello = Request::Hello(Hello { version: VERSION, ledger, hub, party });
            frame::send(&mut stream, &hello).await?;
            let mut reader = frame::Reader::new(MAX_REPLY);
            let reply = reader.next(&mut stream).await?;
            self.heard_from(replica);
            self.replicas[replica].answered.fetch_max(number, Relaxed);
            match reply {
                Reply::Welcome => Ok(Connection { replica, stream, reader }),
                Reply::Goodbye(goodbye) => Err(goodbye.into()),
                _ => Err(Trouble::nonsense("a reply before its welcome")),
            }
        };
        tokio::select! {
            biased;
            greeted = greet => greeted,
            () = self.silence(replica, number, within) => Err(Trouble::Silent),
        }
    }

    /// Greets a replica on behalf of a link that has a connection already.
    pub(crate) async fn visit(
        self: &Arc<Self>,
        replica: usize,
        identity: &Identity,
    ) -> Option<Connection> {
        let Replica { visits, rebuffs, .. } = &self.replicas[replica];
        let rebuffs_before = rebuffs.load(Relaxed);
        let turn = visits.clone().acquire_owned().await;
        // Those in line would learn the same, a few at a time and each after a wait.
        if rebuffs.load(Relaxed) != rebuffs_before {
            return None;
        }
        // If the link changes its mind the replica still has the work, so the turn is still taken.
        let (route, identity) = (self.clone(), identity.clone());
        let visit = tokio::spawn(async move {
            let greeted = route.greet(replica, &identity, GREETING).await;
            if let Err(Trouble::Silent | Trouble::Goodbye(Goodbye::Elsewhere)) = greeted {
                route.replicas[replica].rebuffs.fetch_add(1, Relaxed);
            }
            drop(turn);
            greeted
        });
        visit.await.ok()?.ok()
    }

    /// Finds another connection for a link that `from` keeps waiting. It tries the other replicas in
    /// turn, and then `from` itself, since it may be only one connection that is dead. A visit that is
    /// slow may be on a dead path too, so the next one does not wait for it to end.
    pub(crate) async fn escape(self: Arc<Self>, identity: Identity, from: usize) -> Connection {
        let count = self.replicas.len();
        let mut visits = FuturesUnordered::new();
        loop {
            for replica in (1..=count).map(|step| (from + step) % count) {
                if !self.is_shunned(replica) && visits.len() < count {
                    visits.push(self.visit(replica, &identity));
                }
                if let Ok(Some(Some(connection))) = timeout(GREETING, visits.next()).await {
                    return connection;
                }
            }
            sleep(self.jitter(ESCAPE_BACKOFF)).await;
        }
    }

    /// Resolves once a whole `span` has passed in which the replica answered no handshake.
    async fn handshakes_stall(&self, replica: usize, span: Duration) {
        let answered = &self.replicas[replica].answered;
        loop {
            let before = answered.load(Relaxed);
            sleep(span).await;
            if answered.load(Relaxed) == before {
                return;
            }
        }
    }

    /// Signs of life excuse a slow handshake only until a later one is answered. Then ours is
    /// probably lost: a machine that lost power says nothing of the connections it had.
    async fn silence(&self, replica: usize, handshake: u64, span: Duration) {
        const LOOKS: u32 = 4;
        let (began, mut pulse, mut still) = (Instant::now(), self.pulse(replica), 0);
        while still < LOOKS && began.elapsed() < BUSY_GREETING {
            sleep(span / LOOKS).await;
            let before = std::mem::replace(&mut pulse, self.pulse(replica));
            let overtaken = self.replicas[replica].answered.load(Relaxed) > handshake;
            still = if before == pulse || overtaken { still + 1 } else { 0 };
        }
    }
}

/// One client's search for a replica that serves.
pub(crate) struct Search {
    pub route: Arc<Route>,
    pub identity: Identity,
    /// Where it belongs while all replicas are well. Homes are dealt out in turn.
    pub home: usize,
    next: usize,
    failures: u32,
    silences: u32,
}

impl Search {
    pub fn new(route: Arc<Route>, identity: Identity) -> Self {
        let home = route.next_home.fetch_add(1, Relaxed) % route.replicas.len();
        Self { route, identity, home, next: home, failures: 0, silences: 0 }
    }

    /// Tries one replica, after a pause if the last tries failed.
    pub async fn connect(&mut self) -> Result<Connection, Trouble> {
        if self.failures > 0 {
            let most = Duration::from_millis((10 << self.failures.min(6)).min(400));
            sleep(self.route.jitter(most)).await;
        }
        let count = self.route.replicas.len();
        if self.failures as usize >= count {
            self.route.refresh_addresses();
        }
        let mut ring = (self.next..self.next + count).map(|replica| replica % count);
        // A replica that was silent may have recovered. If the others have refused us twice each, it
        // gets its turn again, or we would ask only those that do not serve until it is forgiven.
        let tries_all = self.failures as usize >= 2 * count;
        let is_worth_trying = |replica: &usize| tries_all || !self.route.is_shunned(*replica);
        let replica = ring.find(is_worth_trying).unwrap_or(self.next);
        let within = GREETING * (1 << self.silences.min(2));
        // A replica that others hear from is waited for longer. That makes sense while it works
        // through a queue of handshakes. If it answers none, our path to it may be dead.
        let elsewhere = async {
            self.route.handshakes_stall(replica, within + GREETING).await;
            self.route.clone().escape(self.identity.clone(), replica).await
        };
        let greeted = tokio::select! {
            biased;
            greeted = self.route.greet(replica, &self.identity, within) => greeted,
            connection = elsewhere => Ok(connection),
        };
        greeted.inspect_err(|trouble| self.failed(replica, trouble))
    }

    /// The replica in use has answered, so the next failure is met promptly. Returns whether
    /// that ends a run of failures.
    pub fn served(&mut self) -> bool {
        self.silences = 0;
        std::mem::take(&mut self.failures) > 0
    }

    pub fn failed(&mut self, replica: usize, trouble: &Trouble) {
        let (route, count) = (&self.route, self.route.replicas.len());
        tracing::debug!(hub = %route.hub, replica, %trouble, "leaving a replica");
        if *trouble == Trouble::Silent {
            *route.replicas[replica].silent.lock() = Some((Instant::now(), route.pulse(replica)));
            self.silences = self.silences.saturating_add(u32::from(self.failures > 0));
        }
        // A failed replica's clients scatter over all the others; from there they go round.
        let scatter = self.failures == 0 && count > 2;
        let skip = if scatter { route.system.random() as usize % (count - 1) } else { 0 };
        self.next = (replica + 1 + skip) % count;
        self.failures = self.failures.saturating_add(1);
    }
}
