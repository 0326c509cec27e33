//! The listener that hubs, relays, validators and the ledger all use. It keeps a node serving
//! through overload and attack, by charging every cost to a caller.
//!
//! There are three resources: places for connections, the time that a connection's task runs, and
//! the bytes that its buffers hold. Each [`Class`] of callers has a reserved share of all three,
//! and may use whatever the other classes leave.
//!
//! ```text
//! Listener::accept --> Place --> Runner::spawn --> the node's own code for a connection
//!   (places.rs evicts)   ^        (schedule gives turns)          |
//!                        '------ identify, buffer ----------------'
//! ```
//!
//! Most of a voucher's cost comes after it has been read, so hubs and relays also pass vouchers
//! through a [`FairQueue`], which divides them by the providers' [`Rates`].
//!
//! Time is read from `tokio::time`, so the simulator runs this code deterministically.

mod class;
mod place;
mod places;
mod queue;
mod rates;
mod report;
mod runner;
mod schedule;
mod threads;

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    num::NonZeroUsize,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use meterline_host::Incoming;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

pub use self::{
    class::{Caller, Class},
    place::{Buffer, Frames, Place},
    queue::{BURST_TIME, FairQueue, MAX_SPARE_WINDOW, Pushed, SenderId, Share, Turn},
    rates::{Allowances, PERIOD, Rates, SumOfRates},
    report::{ClassReport, Listening, Reason, Report, Throttled},
    runner::{Meter, Runner},
};
use self::{
    place::Signals,
    places::{Evicted, Id, NoRoom, Places},
    report::RecentThrottles,
};

/// The descriptors that the public may never take. They are for the node's files, its own outgoing
/// connections, its metrics and its private listener.
const RESERVED_DESCRIPTORS: usize = 3000;
const MAX_DEFAULT_CONNECTIONS: usize = 1 << 16;
const MAX_PRIVATE_CONNECTIONS: usize = 2048;
const MAX_DEFERRED: usize = 128;

/// The `[listener]` table of a node's configuration.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The most connections to the public port. The default is 65,536. It takes no more than
    /// `ulimit -n` allows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub connections: Option<NonZeroUsize>,
    /// The most that the buffers and queues of all the node's connections may hold together.
    pub buffer_mib: NonZeroUsize,
}

impl Default for Settings {
    fn default() -> Self {
        Self { connections: None, buffer_mib: NonZeroUsize::new(512).expect("it is not zero") }
    }
}

type Accepted = (Box<dyn Incoming>, Place);

/// The places and bytes of one port. Clones share them.
#[derive(Clone)]
pub struct Listener(Arc<Shared>);

struct Shared {
    /// The class that pays for the time of connections that are still anonymous.
    handshake_class: Class,
    /// For a private port, the public one whose budget of bytes it shares.
    public: Option<Listener>,
    state: Mutex<State>,
    place_freed: Notify,
    is_short_of_bytes: AtomicBool,
}

struct State {
    places: Places<Arc<Signals>>,
    /// The count of references to each entry is the number of that caller's connections.
    callers: BTreeMap<Caller, Weak<()>>,
    /// Newcomers from crowded addresses. They wait here, so that nobody waits behind them in the kernel.
    deferred: VecDeque<(Box<dyn Incoming>, Caller)>,
    /// The part of the budget of bytes that the private port holds.
    private_bytes: usize,
    throttles: RecentThrottles,
    report: Report,
}

impl Listener {
    /// For a port that anyone can reach. `descriptors` is how many this process may have open.
    pub fn public(settings: Settings, descriptors: usize) -> Self {
        let spare = descriptors.saturating_sub(RESERVED_DESCRIPTORS).max(descriptors / 4);
        let wanted = settings.connections.map_or(MAX_DEFAULT_CONNECTIONS, NonZeroUsize::get);
        let connections = wanted.min(spare);
        let max_bytes = settings.buffer_mib.get().saturating_mul(1 << 20);
        Self::new(connections, max_bytes, Class::Anonymous, None)
    }

    /// For the port of the operator's own keys. `handshakes` is the class that pays for their time.
    /// On a thread that also serves the public it should be [`Class::Operator`], so that they do
    /// not queue with the public's handshakes.
    ///
    /// The two ports share one budget of bytes. This one may take three quarters of it, whatever
    /// the `public` one holds.
    pub fn private(public: &Self, descriptors: usize, handshakes: Class) -> Self {
        let connections = MAX_PRIVATE_CONNECTIONS.min(descriptors / 4);
        let max_bytes = public.report().max_bytes / 4 * 3;
        Self::new(connections, max_bytes, handshakes, Some(public.clone()))
    }

    fn new(connections: usize, max_bytes: usize, handshakes: Class, public: Option<Self>) -> Self {
        let report = Report {
            name: if public.is_some() { "private" } else { "public" },
            max_connections: connections.max(1),
            max_bytes,
            ..Report::default()
        };
        let state = State {
            places: Places::default(),
            callers: BTreeMap::new(),
            deferred: VecDeque::new(),
            private_bytes: 0,
            throttles: RecentThrottles::new(Instant::now()),
            report,
        };
        Self(Arc::new(Shared {
            handshake_class: handshakes,
            public,
            state: Mutex::new(state),
            place_freed: Notify::new(),
            is_short_of_bytes: AtomicBool::new(false),
        }))
    }

    /// Accepts connections for ever, and runs each of them on this thread.
    pub async fn serve<F: Future + Send + 'static>(
        self,
        mut socket: Box<dyn meterline_host::Listener>,
        connection: impl Fn(Box<dyn Incoming>, Place) -> F,
    ) -> Infallible {
        let mut runner = Runner::start();
        loop {
            let (incoming, place) = self.accept(&mut *socket).await;
            runner.spawn(place.clone(), connection(incoming, place));
        }
    }

    /// Accepts one connection, for a node that hands it to the [`Runner`] of another thread.
    pub async fn accept(&self, socket: &mut dyn meterline_host::Listener) -> Accepted {
        loop {
            let incoming = match self.place_deferred() {
                Some(Ok(placed)) => return placed,
                Some(Err(NoRoom { retry_at, .. })) => {
                    match timeout_at(retry_at, socket.accept()).await {
                        Ok(incoming) => incoming,
                        Err(_) => continue,
                    }
                }
                None => socket.accept().await,
            };
            let caller = incoming.source().map_or(Caller::Anonymous, Caller::at);
            match self.take_place_for(caller).await {
                Some(place) => return (incoming, place),
                None => self.0.state.lock().defer(incoming, caller),
            }
        }
    }

    /// Tries again for the oldest newcomer that was deferred, if there is one.
    fn place_deferred(&self) -> Option<Result<Accepted, NoRoom>> {
        let (incoming, caller) = self.0.state.lock().deferred.pop_front()?;
        Some(match self.try_take_place(caller) {
            Ok(place) => Ok((incoming, place)),
            Err(no_room) => {
                self.0.state.lock().deferred.push_front((incoming, caller));
                Err(no_room)
            }
        })
    }

    /// Finds a place for one more connection, unless its address is crowded. It waits only if every
    /// caller that should give way has one young connection, since all later newcomers wait too.
    async fn take_place_for(&self, caller: Caller) -> Option<Place> {
        loop {
            match self.try_take_place(caller) {
                Ok(place) => return Some(place),
                Err(NoRoom { is_crowded: true, .. }) => return None,
                Err(NoRoom { retry_at, .. }) => {
                    drop(timeout_at(retry_at, self.0.place_freed.notified()).await);
                }
            }
        }
    }

    #[cfg(test)]
    async fn take_place(&self) -> Place {
        self.take_place_for(Caller::Anonymous).await.unwrap()
    }

    fn try_take_place(&self, caller: Caller) -> Result<Place, NoRoom> {
        let now = Instant::now();
        let mut state = self.0.state.lock();
        if state.places.len() >= state.report.max_connections {
            let was_used = |signals: &Arc<Signals>| signals.was_used.swap(false, Relaxed);
            let is_silent = |signals: &Arc<Signals>| signals.is_silent.load(Relaxed);
            let evicted = state.places.evict_for_place(caller, now, was_used, is_silent)?;
            state.close(evicted, Reason::Places);
        }
        state.report.accepted += 1;
        let signals = Arc::<Signals>::default();
        let id = state.places.open(now, signals.clone());
        drop(state);
        let place = Place::new(self.clone(), id, signals);
        place.identify(Class::Anonymous, caller);
        Ok(place)
    }

    pub fn report(&self) -> Report {
        let mut state = self.0.state.lock();
        let mut report = state.report.clone();
        report.throttled = state.throttles.list(Instant::now());
        for (class, totals) in Class::ALL.into_iter().zip(&mut report.classes) {
            (totals.connections, totals.bytes) = state.places.held_by(class);
        }
        report
    }

    /// `bytes` is called under the lock, since several threads may change one connection's buffers.
    fn set_bytes(&self, id: Id, bytes: impl FnOnce() -> usize) {
        let mut state = self.0.state.lock();
        state.places.set_bytes(id, bytes());
        state.keep_to_budget();
        let is_short = state.places.bytes() > state.report.max_bytes / 4 * 3;
        self.0.is_short_of_bytes.store(is_short, Relaxed);
        if let Some(public) = &self.0.public {
            let mut public = public.0.state.lock();
            public.private_bytes = state.places.bytes();
            public.keep_to_budget();
        }
    }
}

impl State {
    fn keep_to_budget(&mut self) {
        while self.places.bytes() + self.private_bytes > self.report.max_bytes {
            let evicted = self.places.evict_for_bytes();
            self.close(evicted, Reason::Bytes);
        }
    }

    /// Closes the connection if too many wait already.
    fn defer(&mut self, incoming: Box<dyn Incoming>, caller: Caller) {
        if self.deferred.len() < MAX_DEFERRED.min(self.report.max_connections) {
            self.deferred.push_back((incoming, caller));
        } else {
            self.count_throttle(Class::Anonymous, caller, Reason::Places);
        }
    }

    fn count_throttle(&mut self, class: Class, caller: Caller, reason: Reason) {
        self.report.classes[class as usize].throttles[reason as usize] += 1;
        self.throttles.count(caller, reason, Instant::now());
    }

    fn close(&mut self, evicted: Evicted<Arc<Signals>>, reason: Reason) {
        self.count_throttle(evicted.class, evicted.caller, reason);
        evicted.handle.is_evicted.store(true, Relaxed);
        evicted.handle.task.wake();
    }

    /// Counts one more connection of `caller`, until the result is given to [`Self::leave`].
    fn join(&mut self, caller: Caller) -> Arc<()> {
        let listed = self.callers.entry(caller).or_default();
        let connections = listed.upgrade().unwrap_or_default();
        *listed = Arc::downgrade(&connections);
        connections
    }

    fn leave(&mut self, caller: Caller, connections: Arc<()>) {
        if Arc::into_inner(connections).is_some() {
            self.callers.remove(&caller);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, time::Duration};

    use meterline_protocol::ProviderId;
    use tokio::{sync::oneshot, time::sleep};

    use super::{
        places::{MIN_AGE, MIN_SILENT_AGE},
        *,
    };

    fn listener(connections: usize) -> Listener {
        let buffer_mib = NonZeroUsize::MIN;
        Listener::public(
            Settings { connections: NonZeroUsize::new(connections), buffer_mib },
            usize::MAX,
        )
    }

    /// Starts a connection that holds `bytes`. The receiver is closed when the connection ends.
    fn hold(runner: &mut Runner, place: Place, bytes: usize) -> oneshot::Receiver<()> {
        let (alive, ended) = oneshot::channel();
        runner.spawn(place.clone(), async move {
            let _alive = alive;
            let mut buffer = place.buffer();
            buffer.set(bytes);
            pending::<()>().await
        });
        ended
    }

    fn strangers_evicted(listener: &Listener) -> u64 {
        listener.report().classes[Class::Anonymous as usize].throttles[Reason::Places as usize]
    }

    fn has_ended(connection: &mut oneshot::Receiver<()>) -> bool {
        connection.try_recv() == Err(oneshot::error::TryRecvError::Closed)
    }

    #[test]
    fn the_default_number_of_places_follows_the_limit_on_descriptors() {
        for (descriptors, places) in
            [(1024, 256), (10_240, 7240), (20_000, 17_000), (65_536, 62_536), (usize::MAX, 65_536)]
        {
            let listener = Listener::public(Settings::default(), descriptors);
            assert_eq!(listener.report().max_connections, places);
            let settings = Settings { connections: NonZeroUsize::new(9000), ..Settings::default() };
            let listener = Listener::public(settings, descriptors);
            assert_eq!(listener.report().max_connections, places.min(9000));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_silent_strangers_evicts_only_strangers_and_none_too_soon() {
        let listener = listener(4);
        let mut runner = Runner::start();
        let began = Instant::now();
        let place = listener.take_place().await;
        place.identify(Class::Registered, Caller::Provider(ProviderId(1)));
        let mut provider = hold(&mut runner, place, 0);
        let mut strangers = Vec::new();
        for _ in 0..9 {
            strangers.push(hold(&mut runner, listener.take_place().await, 0));
        }
        assert_eq!(began.elapsed(), 2 * MIN_SILENT_AGE);
        sleep(MIN_AGE).await;
        assert!(!has_ended(&mut provider));
        let ended = Vec::from_iter(strangers.iter_mut().map(has_ended));
        assert_eq!(ended, [true, true, true, true, true, true, false, false, false]);
        assert_eq!(strangers_evicted(&listener), 6);
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_ends_makes_room_at_once() {
        let listener = listener(1);
        let began = Instant::now();
        let first = listener.take_place().await;
        let leave = async {
            tokio::task::yield_now().await;
            drop(first);
        };
        let (_second, ()) = tokio::join!(listener.take_place(), leave);
        assert_eq!(began.elapsed(), Duration::ZERO);
        assert_eq!(strangers_evicted(&listener), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn the_budget_of_bytes_closes_the_largest_holder() {
        let listener = listener(10);
        let mut runner = Runner::start();
        let mut connections = Vec::new();
        for kib in [256, 512, 128, 256] {
            connections.push(hold(&mut runner, listener.take_place().await, kib << 10));
        }
        sleep(MIN_AGE).await;
        let ended = Vec::from_iter(connections.iter_mut().map(has_ended));
        assert_eq!(ended, [false, true, false, false]);
        assert_eq!(listener.report().classes[Class::Anonymous as usize].bytes, 640 << 10);
    }

    #[tokio::test(start_paused = true)]
    async fn both_ports_share_one_budget_and_the_public_one_gives_way() {
        let public = listener(10);
        let private = Listener::private(&public, 100, Class::Operator);
        let mut runner = Runner::start();
        let mut connections = Vec::new();
        for (port, kib) in [(&public, 400), (&public, 300), (&private, 640), (&public, 320)] {
            connections.push(hold(&mut runner, port.take_place().await, kib << 10));
            sleep(MIN_AGE).await;
        }
        let ended = Vec::from_iter(connections.iter_mut().map(has_ended));
        assert_eq!(ended, [true, false, false, true]);
    }

    /// One turn for each of the connections takes 5 s.
    #[tokio::test(start_paused = true)]
    async fn a_connection_that_waits_long_for_its_turn_may_write_but_not_read() {
        let listener = listener(1000);
        let mut runner = Runner::start_charging(Duration::from_millis(5));
        let last_ones_events = Arc::<Mutex<Vec<_>>>::default();
        for provider in (0..1000).rev() {
            let place = listener.try_take_place(Caller::Anonymous).unwrap();
            place.identify(Class::Registered, Caller::Provider(ProviderId(provider)));
            let events = if provider == 0 { last_ones_events.clone() } else { Arc::default() };
            runner.spawn(place.clone(), async move {
                let input = std::pin::pin!(async {
                    for _ in 0..2 {
                        events.lock().push("read");
                        tokio::task::yield_now().await;
                    }
                });
                place.only_in_turns(input, || events.lock().push("write")).await;
            });
        }
        sleep(Duration::from_secs(30)).await;
        let mut events = last_ones_events.lock().clone();
        events.dedup();
        assert_eq!(events, ["read", "write", "read", "write"]);
    }

    #[test]
    fn an_ipv6_prefix_is_one_caller_and_a_mapped_address_is_its_ipv4_one() {
        let at = |address: &str| Caller::at(address.parse().unwrap());
        assert_eq!(at("2001:db8::1"), at("2001:db8::ffff:2"));
        assert_ne!(at("2001:db8::1"), at("2001:db8:0:1::1"));
        assert_eq!(at("::ffff:192.0.2.1"), at("192.0.2.1"));
        assert_ne!(at("::ffff:192.0.2.1"), at("::ffff:192.0.2.2"));
    }

    #[tokio::test]
    async fn a_callers_connections_are_counted_until_the_last_has_gone() {
        let listener = listener(10);
        let mut places = Vec::new();
        for provider in [1, 1, 2] {
            let place = listener.take_place().await;
            place.identify(Class::Registered, Caller::Provider(ProviderId(provider)));
            places.push(place);
        }
        assert_eq!(Vec::from_iter(places.iter().map(Place::connections)), [2, 2, 1]);
        places.clear();
        let state = listener.0.state.lock();
        assert!(state.callers.is_empty() && state.places.len() == 0);
    }
}
