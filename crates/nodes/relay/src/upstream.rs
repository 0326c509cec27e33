//! What all of a relay's threads know about one hub. Each has its own [links](crate::hub_links) to it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use meterline_client::{Inquirer, Route};
use meterline_listener::Rates;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

use crate::{
    Relay,
    hub_keys::HubKeys,
    hub_links::Order,
    queries::Queries,
    reach::Absence,
    worker::{Task, Workers},
};

/// All of a hub's relays together open at least this many links to it. That is one for each intake
/// thread of three 8-core replicas. More would only make the frames smaller.
const LINKS_TO_A_HUB: usize = 12;
/// No relay opens more than this to one hub, unless it has more threads.
const MAX_LINKS: usize = 6;
/// A hub is taken to have a queue for this long after it has said so. It is asked twice a second.
const QUEUE_REMEMBERED: Duration = Duration::from_secs(3);

/// A hub that drops this relay and lists it again gets a new one.
pub type UpstreamId = u64;

/// Its links are closed when it is dropped. Each channel to the hub holds a reference.
pub struct Upstream {
    pub id: UpstreamId,
    threads: Vec<(Arc<Mutex<Status>>, oneshot::Sender<()>)>,
    pub queries: Queries,
    /// The providers' rates at this hub, and its operator's rules.
    pub rates: Arc<Rates>,
    /// Whether those rules have been read since this was opened.
    pub has_rules: AtomicBool,
    pub keys: Arc<HubKeys>,
    pub absence: Absence,
    /// Whether the hub has answered nothing during the last query for rates, although links are open.
    /// An idle link sends nothing, and so never notices that.
    pub is_silent: AtomicBool,
    queue_seen_at: Mutex<Option<Instant>>,
}

/// How one thread's links were doing at the end of its last pass.
#[derive(Clone, Copy, Default)]
pub struct Status {
    pub connected_links: usize,
    pub is_cut_off: bool,
    /// Whether submissions wait for their turns.
    pub is_backlogged: bool,
    /// How many submissions wait for a place in a link's window.
    pub backlog: usize,
    pub counters: Counters,
}

/// How many submissions had each outcome.
#[derive(Clone, Copy, Default)]
pub struct Counters {
    pub receipted: u64,
    pub refused: u64,
    pub again: u64,
    /// Those that were sent to the hub more than once.
    pub resent: u64,
}

impl Upstream {
    /// Opens this relay's share of the links to a hub that lists `relays` relays.
    pub fn open(
        id: UpstreamId,
        route: Arc<Route>,
        relay: &Relay,
        relays: usize,
        workers: &Workers,
    ) -> Self {
        let rates = Arc::<Rates>::default();
        let first_thread = usize::from(route.hub().0);
        let links = LINKS_TO_A_HUB.div_ceil(relays).min(MAX_LINKS).max(workers.count());
        let open = |index: usize| {
            let count = (links - index).div_ceil(workers.count());
            let (status, (wanted, is_wanted)) = (Arc::<Mutex<_>>::default(), oneshot::channel());
            let (route, rates) = (route.clone(), rates.clone());
            let order = Order { id, count, route, rates, status: status.clone(), is_wanted };
            workers.send((first_thread + index) % workers.count(), Task::OpenLinks(order.into()));
            (status, wanted)
        };
        let threads = (0..workers.count()).map(open).collect();
        workers.spawn(first_thread % workers.count(), route.prefer_near_replicas());
        let (queries, asking) = Queries::start(Inquirer::new(route, relay.identity.clone()));
        workers.spawn(first_thread % workers.count(), asking);
        let (has_rules, keys, absence, is_silent, queue_seen_at) = Default::default();
        Self { id, threads, queries, rates, has_rules, keys, absence, is_silent, queue_seen_at }
    }

    pub fn note_queue_at_hub(&self) {
        *self.queue_seen_at.lock() = Some(Instant::now());
    }

    /// If so, a provider would gain nothing by going around this relay.
    pub fn has_queue_at_hub(&self) -> bool {
        self.queue_seen_at.lock().is_some_and(|at| at.elapsed() < QUEUE_REMEMBERED)
    }

    /// One for each thread.
    pub fn statuses(&self) -> impl Iterator<Item = Status> {
        self.threads.iter().map(|(status, _)| *status.lock())
    }

    pub fn is_connected(&self) -> bool {
        self.statuses().any(|status| status.connected_links > 0)
    }

    /// The hub leaves it to its relays to turn a refused provider away.
    pub fn may_welcome(&self) -> bool {
        self.has_rules.load(Relaxed) && self.is_connected() && !self.is_unreachable()
    }

    pub fn hears_hub(&self) -> bool {
        self.is_connected() && !self.is_silent.load(Relaxed)
    }

    /// How many submissions the hub has decided.
    pub fn decided(&self) -> u64 {
        self.statuses().map(|it| it.counters.receipted + it.counters.refused).sum()
    }

    /// Whether it has no working connection, and that is not merely a failover.
    pub fn is_unreachable(&self) -> bool {
        let is_cut_off = || self.statuses().any(|status| status.is_cut_off);
        (!self.is_connected() && is_cut_off())
            || (!self.hears_hub() && self.absence.is_longer_than_a_failover())
    }
}
