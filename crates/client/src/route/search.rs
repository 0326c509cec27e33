//! Which endpoint a client tries next: when it has no connection, when its connection is stuck, and
//! when it is not at the endpoint that it prefers.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meterline_host::note_rare;
use meterline_protocol::{
    PublicKey,
    hub::{Goodbye, Party},
};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use super::{Connection, LAST_RELAY, Route, handshake::HANDSHAKE_TIMEOUT, tries::Tries};
use crate::{Identity, Trouble};

/// The backoff after a round of visits that found no replica.
const ESCAPE_BACKOFF: Duration = Duration::from_millis(200);
/// A client of relays spaces its visits, doubling the interval up to this. When a hub is down, every
/// provider is stuck, and they share nothing that could limit their handshakes. Three intervals fit
/// in the promised 10 s: the one under way, and one each for a failed relay and a failed replica.
const MAX_ESCAPE_BACKOFF: Duration = Duration::from_secs(3);
/// About how often a link that is not at its preferred endpoint tries to return.
const RETURN_INTERVAL: Duration = Duration::from_secs(20);
/// How soon it tries if its present replica is overloaded, since its own may be idle. That
/// doubles with each try, since thousands of links may be overloaded together.
const OVERLOADED_RETURN_DELAY: Duration = Duration::from_secs(1);
/// A link that has left a starved endpoint ignores zones for this long, since the replicas in its own
/// may be too few for the load.
const ANY_ZONE_FOR: Duration = Duration::from_secs(600);
/// About how often a link that has no trouble looks for changes to its hub's relays.
const ROUTINE_LOOKUP_INTERVAL: Duration = Duration::from_secs(3600);

/// Spaces one connection's rounds of [`Search::relief`], over all its searches. At a hub that just keeps
/// up, thousands of backlogs grow and shrink by turns, and each time a search begins and ends.
#[derive(Clone, Default)]
pub(crate) struct ReliefBackoff(Arc<Mutex<Option<NextRound>>>);

#[derive(Clone, Copy)]
struct NextRound {
    at: Instant,
    backoff: Duration,
}

impl ReliefBackoff {
    async fn wait(&self, route: &Route) {
        let next = self.0.lock().filter(|next| next.at.elapsed() < RETURN_INTERVAL);
        if let Some(next) = next {
            sleep_until(next.at).await;
        }
        let backoff = (next.map_or(ESCAPE_BACKOFF, |next| next.backoff) * 2).min(RETURN_INTERVAL);
        *self.0.lock() = Some(NextRound { at: Instant::now() + route.jitter(backoff), backoff });
    }
}

/// One client's search for an endpoint that serves.
#[derive(Clone)]
pub(crate) struct Search {
    pub route: Arc<Route>,
    pub identity: Identity,
    /// The replica that it prefers. A route deals these out in turn. It is taken modulo the number of near ones.
    home_replica: usize,
    /// The place in [`Self::candidates`] to try next.
    next: usize,
    failures: u32,
    /// Whether the last try has waited out a silence, which serves as its backoff.
    was_silent: bool,
    tries: Tries,
    /// Whether it has escaped from an endpoint since its last answer.
    has_escaped: bool,
    /// Whether its home replica was alive, and only not serving yet, when it last failed there.
    is_home_alive: bool,
    /// The replicas that have said, since the last answer, that they are of another hub or version.
    mismatched: BTreeSet<usize>,
    /// After it has left a starved endpoint, it stays where it is until then, unless that one fails.
    stays_until: Option<Instant>,
}

impl Search {
    pub fn new(route: Arc<Route>, identity: Identity) -> Self {
        let home_replica = route.next_home_replica();
        Self {
            route,
            identity,
            home_replica,
            next: 0,
            failures: 0,
            was_silent: false,
            tries: Tries::default(),
            has_escaped: false,
            is_home_alive: false,
            mismatched: BTreeSet::new(),
            stays_until: None,
        }
    }

    fn home(&self) -> usize {
        match self.stays_until.is_some_and(|until| Instant::now() < until + ANY_ZONE_FOR) {
            true => self.home_replica % self.route.replica_count(),
            false => self.route.near_replica(self.home_replica),
        }
    }

    /// The relays that this client may use, best first. Only providers use relays.
    fn relays(&self) -> impl Iterator<Item = usize> {
        let is_provider = matches!(self.identity.party, Party::Provider(_));
        self.route.relay_endpoints().filter(move |_| is_provider)
    }

    /// Every endpoint, best first. So a provider reaches the replicas even if all its relays are down.
    fn candidates(&self) -> Vec<usize> {
        let (count, home) = (self.route.replica_count(), self.home());
        let replicas = (0..count).map(|step| (home + step) % count);
        self.relays().chain(replicas).collect()
    }

    /// Tries one endpoint, after a backoff if the last tries failed. A handshake that is overdue is
    /// reported as a failure, but goes on for a while, and a later call takes it if it succeeds. So
    /// each silent endpoint costs a second, however many there are.
    pub async fn connect(&mut self) -> Result<Connection, Trouble> {
        let connection = self.try_next().await?;
        self.tries = Tries::default();
        Ok(connection)
    }

    async fn try_next(&mut self) -> Result<Connection, Trouble> {
        if self.failures > 0 && !self.was_silent {
            let most = Duration::from_millis((10 << self.failures.min(6)).min(400));
            let backoff = self.route.jitter(most);
            if let Ok(greeted) = timeout(backoff, self.tries.outcome(None)).await {
                return greeted;
            }
        }
        let Some(endpoint) = self.choose() else {
            let (_, greeted) = self.tries.next().await;
            return greeted;
        };
        let overdue = self.tries.begin(self.route.clone(), self.identity.clone(), endpoint);
        // An endpoint that others hear from is waited for longer. That makes sense while it works
        // through a queue of handshakes. If it answers none, our path to it may be dead.
        let other = self.clone();
        let elsewhere = async {
            other.route.handshakes_stall(endpoint, 2 * HANDSHAKE_TIMEOUT).await;
            other.go_round(Some(endpoint)).await
        };
        let greeted = tokio::select! {
            biased;
            greeted = self.tries.outcome(Some(endpoint)) => greeted,
            Ok(()) = overdue => Err(Trouble::Silent),
            connection = elsewhere => Ok(connection),
        };
        if let Err(trouble) = &greeted {
            self.failed(endpoint, trouble);
        }
        greeted
    }

    /// The next endpoint to try, unless all are being tried.
    fn choose(&self) -> Option<usize> {
        let mut candidates = self.candidates();
        let count = candidates.len();
        if self.failures as usize >= count {
            self.route.refresh(Duration::ZERO);
        }
        candidates.rotate_left(self.next % count);
        candidates.retain(|endpoint| !self.tries.is_trying(*endpoint));
        // An endpoint that was silent may have recovered. If the others have refused us twice each, it
        // gets its turn again, or we would ask only those that do not serve until it is forgiven.
        let tries_all = self.failures as usize >= 2 * count;
        let is_usable = |endpoint: &&usize| tries_all || !self.route.is_shunned(**endpoint);
        candidates.iter().find(is_usable).or(candidates.first()).copied()
    }

    /// The endpoint in use has answered, so the next failure is met promptly.
    pub fn served(&mut self) {
        self.has_escaped = false;
        self.mismatched.clear();
        self.failures = 0;
    }

    /// The client has left an endpoint that kept it waiting, for one that [`Self::escape`] found.
    pub fn escaped(&mut self) {
        self.has_escaped = true;
    }

    /// The client has left a starved endpoint, for one that [`Self::relief`] found.
    pub fn relieved(&mut self) {
        self.stays_until = Some(Instant::now() + self.route.jitter(RETURN_INTERVAL));
    }

    async fn stay(&self) {
        if let Some(until) = self.stays_until {
            sleep_until(until).await;
        }
    }

    pub fn failed(&mut self, endpoint: usize, trouble: &Trouble) {
        tracing::debug!(hub = %self.route.hub, endpoint, %trouble, "leaving an endpoint");
        if endpoint == self.home() {
            self.is_home_alive = *trouble == Goodbye::Elsewhere.into();
        }
        if trouble.is_mismatch() && !self.route.is_relay(endpoint) {
            self.mismatched.insert(endpoint);
        }
        self.was_silent = *trouble == Trouble::Silent;
        if self.was_silent {
            self.route.shun(endpoint);
        }
        if matches!(trouble, Trouble::Silent | Trouble::Unreachable(_)) {
            self.route.note_lost(endpoint);
        }
        if endpoint == LAST_RELAY {
            self.route.replace_last_relay();
        }
        let candidates = self.candidates();
        let place = candidates.iter().position(|&candidate| candidate == endpoint).unwrap_or(0);
        // A failed replica's clients scatter over all the others, and from there they go round.
        // Relays need no scattering, since each client ranks them differently.
        let scatter = self.failures == 0 && candidates.len() > 2 && self.relays().next().is_none();
        let skip =
            if scatter { self.route.system.random() as usize % (candidates.len() - 1) } else { 0 };
        self.next = place + 1 + skip;
        self.failures = self.failures.saturating_add(1);
    }

    /// Whether there is no point in asking on after `trouble`. A minority of the replicas may have
    /// the wrong configuration or version while the others serve.
    pub fn is_hopeless(&self, trouble: &Trouble) -> bool {
        let is_majority = 2 * self.mismatched.len() > self.route.replica_count();
        trouble.is_lasting() && (is_majority || !trouble.is_mismatch())
    }

    /// Finds another connection for a link that `from`, which holds `key`, keeps waiting.
    pub async fn escape(mut self, from: usize, key: PublicKey) -> Connection {
        if !self.route.is_relay(from) {
            return self.go_round(Some(from)).await;
        }
        tokio::select! {
            biased;
            () = self.until_delisted(key) => {}
            connection = self.go_round(Some(from)) => return connection,
        }
        // The old list's failures say nothing of the new one, so neither their order nor their backoff holds.
        (self.has_escaped, self.failures) = (false, 0);
        self.go_round(None).await
    }

    /// Looks the hub up once, as soon as that is allowed, and waits until its list lacks this relay.
    async fn until_delisted(&self, key: PublicKey) {
        let (route, since) = (&self.route, Instant::now());
        while self.relays().any(|relay| route.key_of(relay) == Some(key))
            || route.last_relays.lock().iter().any(|relay| relay.key == key)
        {
            sleep(ESCAPE_BACKOFF).await;
            route.refresh(since.elapsed());
        }
    }

    /// Tries the endpoints after `from` in turn, and then `from` itself, since it may be only one
    /// connection that is dead. A visit that is slow may be on a dead path too, so the next one does
    /// not wait for it to end.
    async fn go_round(&self, from: Option<usize>) -> Connection {
        let mut visits = FuturesUnordered::new();
        let mut backoff = ESCAPE_BACKOFF;
        if from == Some(LAST_RELAY) {
            self.route.replace_last_relay();
        }
        loop {
            let mut candidates = self.candidates();
            let count = candidates.len();
            let place = candidates.iter().position(|&candidate| Some(candidate) == from);
            candidates.rotate_left(place.map_or(0, |place| place + 1));
            // A relay shows that it is stuck only once it is tried. After two, the rest are likely to be.
            // It makes no difference whether the one before `from` was stuck or silent.
            if self.has_escaped || self.failures > 0 {
                candidates.sort_by_key(|&endpoint| self.route.is_relay(endpoint));
            }
            for endpoint in candidates {
                if self.route.is_shunned(endpoint) && visits.is_empty() {
                    continue;
                }
                if !self.route.is_shunned(endpoint) && visits.len() < count {
                    visits.push(self.route.visit(endpoint, &self.identity));
                }
                let began = Instant::now();
                if let Ok(Some(Some(connection))) = timeout(HANDSHAKE_TIMEOUT, visits.next()).await
                {
                    return connection;
                }
                if self.relays().next().is_some() {
                    let next_visit = began + self.route.jitter(backoff);
                    while let Ok(Some(outcome)) = timeout_at(next_visit, visits.next()).await {
                        if let Some(connection) = outcome {
                            return connection;
                        }
                    }
                    sleep_until(next_visit).await;
                    backoff = (backoff * 2).min(MAX_ESCAPE_BACKOFF);
                }
            }
            // The hub may have endpoints that we have not heard of.
            self.route.refresh(Duration::ZERO);
            self.route.replace_last_relay();
            sleep(self.route.jitter(ESCAPE_BACKOFF)).await;
        }
    }

    /// Finds a replica that has no queue, for a link that `from` answers too slowly. If the whole hub
    /// is overloaded there is none, and the link keeps its place.
    pub async fn relief(self, from: usize, backoff: ReliefBackoff) -> Connection {
        self.stay().await;
        loop {
            backoff.wait(&self.route).await;
            // Asking the relay costs no handshake. Those of all providers would take a hub's CPU.
            if self.route.is_relay(from) && self.route.is_blamed_by(from, &self.identity).await {
                note_rare("hub-blamed");
                continue;
            }
            let count = self.route.replica_count();
            let first = self.route.system.random() as usize % count;
            for replica in (first..first + count).map(|place| place % count) {
                if replica != from
                    && !self.route.is_shunned(replica)
                    && let Some(mut connection) = self.route.visit(replica, &self.identity).await
                    && connection.has_room().await
                {
                    return connection;
                }
            }
        }
    }

    /// Finds a connection to an endpoint that this client prefers to its `present` one, which holds
    /// `key`. Without this, every fault would leave the load a little more uneven, for good.
    pub async fn improve(
        self,
        present: usize,
        key: PublicKey,
        overloaded: Arc<Notify>,
    ) -> Connection {
        self.stay().await;
        // A relay that has just kept this client waiting would welcome it, and keep it waiting again.
        // It may also have been taken off the list, and not know that yet.
        if self.has_escaped && self.relays().next().is_some() {
            sleep(self.route.jitter(RETURN_INTERVAL)).await;
            self.route.refresh(Duration::ZERO);
        }
        // After an election, most links are at the replica that served first. A relay's are few and
        // heavy, and would be slow to move once that replica is overloaded.
        if self.identity.party == Party::Relay && self.is_home_alive && !self.has_escaped {
            overloaded.notify_one();
        }
        // A relay may be away because it was replaced, so the first failed visit causes a lookup.
        let mut max_age = Duration::ZERO;
        let mut delay = OVERLOADED_RETURN_DELAY;
        loop {
            if timeout(self.route.jitter(RETURN_INTERVAL), overloaded.notified()).await.is_ok() {
                sleep(self.route.jitter(delay)).await;
                delay = (delay * 2).min(RETURN_INTERVAL);
            }
            for endpoint in self.better_than(present, key) {
                // Boxed, since every link holds this future, and few are ever visiting.
                if let Some(connection) = Box::pin(self.route.visit(endpoint, &self.identity)).await
                {
                    return connection;
                }
                if self.route.is_relay(endpoint) {
                    self.route.refresh(max_age);
                    max_age = RETURN_INTERVAL * 3;
                }
            }
            self.route.refresh(self.route.jitter(ROUTINE_LOOKUP_INTERVAL * 2));
        }
    }

    fn better_than(&self, present: usize, key: PublicKey) -> Vec<usize> {
        let mut better = Vec::new();
        for relay in self.relays() {
            if self.route.key_of(relay) == Some(key) {
                return better;
            }
            better.push(relay);
        }
        let home = self.home();
        if present != home {
            better.push(home);
        }
        better
    }
}
