//! Links between replicas. Each end proves that it holds a member's key.
//!
//! Whoever dials a link also watches it: if an answer does not come in time the link is dropped,
//! and the next use dials afresh. So a frozen peer or a black hole costs only time. A link is
//! made of whichever streams open (see `dial`), and it survives the death of all but one of them
//! (see `multipath`). If the way to a peer is cut, its streams go through a third replica (see `detour`).

mod append;
pub mod burst;
mod client;
pub mod dedup;
pub mod detour;
mod dial;
mod link;
pub mod message;
mod multipath;
mod partners;
pub mod server;
pub mod share;
pub mod shortcut;
#[cfg(test)]
mod tests;
mod throttle;
mod transfer;

use std::{
    collections::BTreeMap,
    io,
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use futures_util::future::select_ok;
use meterline_host::{Host, Net, Stream, System};
use meterline_protocol::SecretKey;
use parking_lot::Mutex;
use tokio::{
    io::AsyncWriteExt,
    time::{Instant, sleep_until, timeout_at},
};

pub use self::{
    client::Network,
    link::Link,
    message::{Call, Purpose, Reply, Report},
};
use self::{
    dedup::Received, detour::Detours, dial::Hedger, message::Hello, partners::Partners,
    throttle::Throttle,
};
use crate::{
    Config, ReplicaId,
    error::invalid,
    membership::Directory,
    timeouts::{RecentLongest, RoundTrip, Timeouts},
};

/// One for TCP, and one for TLS 1.3.
const HANDSHAKE_ROUND_TRIPS: u32 = 2;

/// A peer, and the replica through which it is reached, unless it is reached directly.
type Path = (ReplicaId, Option<ReplicaId>);

/// The way out to the other members.
pub struct Peers {
    net: Arc<dyn Net>,
    system: Arc<dyn System>,
    config: Arc<Config>,
    members: Arc<Directory>,
    key: SecretKey,
    /// Links for calls, and since when each has been idle. A link carries one call at a time.
    idle: Mutex<BTreeMap<Path, Vec<(Instant, Link)>>>,
    pub detours: Mutex<Detours>,
    /// The commands that each has forwarded to us, and who need not be sent them.
    pub received: Mutex<Received>,
    pub partners: Mutex<Partners>,
    /// The index from which each needs the log, as of the latest checkpoint that it was sent.
    checkpoints_sent: Mutex<BTreeMap<ReplicaId, u64>>,
    pub throttle: Mutex<Throttle>,
    round_trips: Mutex<BTreeMap<ReplicaId, RoundTrip>>,
    /// Each peer's store time, as it last reported it, and the quickest majority's.
    store_times: Mutex<BTreeMap<ReplicaId, Duration>>,
    pub quorum_store_time: Mutex<Duration>,
    /// How long frames of entries or commands take to arrive here.
    receive_times: Mutex<RecentLongest>,
    hedgers: Mutex<BTreeMap<ReplicaId, Hedger>>,
    /// Raft sends nothing while this is alive.
    silence: Mutex<Weak<()>>,
}

impl Peers {
    pub fn new(host: &Host, config: Arc<Config>, members: Arc<Directory>, key: SecretKey) -> Self {
        let (net, system) = (host.net.clone(), host.system.clone());
        Self {
            throttle: Mutex::new(Throttle::new(&config.tuning)),
            partners: Mutex::new(Partners::new(config.tuning.heartbeats(1))),
            hedgers: Mutex::default(),
            members,
            net,
            system,
            config,
            key,
            idle: Mutex::default(),
            detours: Mutex::default(),
            received: Mutex::default(),
            round_trips: Mutex::default(),
            store_times: Mutex::default(),
            quorum_store_time: Mutex::default(),
            receive_times: Mutex::default(),
            silence: Mutex::default(),
            checkpoints_sent: Mutex::default(),
        }
    }

    pub fn forget(&self, peer: ReplicaId) {
        self.round_trips.lock().remove(&peer);
        self.received.lock().forget_member(peer);
        self.partners.lock().forget(peer);
        self.idle.lock().retain(|(to, between), _| *to != peer && *between != Some(peer));
    }

    pub fn farthest_round_trip(&self) -> Duration {
        self.round_trips.lock().values().filter_map(RoundTrip::estimate).max().unwrap_or_default()
    }

    pub fn timeouts(&self) -> Timeouts {
        Timeouts::new(&self.config.tuning, self.farthest_round_trip())
            .with_store_time(*self.quorum_store_time.lock())
    }

    /// The timeouts for what this peer must store, even if the others could do without it.
    pub fn timeouts_for(&self, peer: ReplicaId) -> Timeouts {
        let theirs = self.store_times.lock().get(&peer).copied().unwrap_or_default();
        let store_time = theirs.max(*self.quorum_store_time.lock());
        self.timeouts().with_store_time(store_time)
    }

    pub fn note_store_time(&self, peer: ReplicaId, store_time: Duration) {
        self.store_times.lock().insert(peer, store_time);
    }

    pub fn note_receive_time(&self, took: Duration) {
        self.receive_times.lock().record(Instant::now(), took);
    }

    pub fn receive_time(&self) -> Duration {
        self.receive_times.lock().get(Instant::now())
    }

    /// Waits for an answer that the peer gives once it has stored something. The limit is looked at
    /// again when it is reached, since the peer may have reported meanwhile that it is still at work.
    async fn once_stored<T>(
        &self,
        peer: ReplicaId,
        answer: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let (began, mut answer) = (Instant::now(), pin!(answer));
        let deadline = || began + self.timeouts_for(peer).stored_answer();
        loop {
            match timeout_at(deadline(), &mut answer).await {
                Err(_) if Instant::now() < deadline() => {}
                outcome => return outcome?,
            }
        }
    }

    /// How long a call or a handshake may take before it counts as late.
    fn hedge_delay(&self, peer: ReplicaId) -> Duration {
        self.late_after(peer, HANDSHAKE_ROUND_TRIPS)
    }

    /// How long this many round trips may take before they count as late. A dead path gives no
    /// answer and a congested one gives slow answers, so only congestion lengthens this.
    fn late_after(&self, peer: ReplicaId, round_trips: u32) -> Duration {
        let round_trip = self.round_trips.lock().get(&peer).and_then(RoundTrip::slowest);
        self.config.tuning.heartbeats(1) + round_trip.unwrap_or_default() * round_trips
    }

    /// Keeps Raft from sending anything until the result is dropped.
    pub fn silence(&self) -> Arc<()> {
        let mut silence = self.silence.lock();
        let guard = silence.upgrade().unwrap_or_default();
        *silence = Arc::downgrade(&guard);
        guard
    }

    fn check_not_silent(&self) -> io::Result<()> {
        if self.silence.lock().strong_count() > 0 {
            return Err(io::Error::other("this replica is silent, so that another can be elected"));
        }
        Ok(())
    }

    /// Opens a link for bulk data, of as many streams as will open.
    pub async fn dial(self: &Arc<Self>, peer: ReplicaId, purpose: Purpose) -> io::Result<Link> {
        let wanted = usize::from(self.config.tuning.streams);
        let grace = self.hedge_delay(peer);
        let opened = async {
            let connect = || self.connect((peer, self.choose_detour(peer)));
            let streams = dial::up_to(wanted, grace, connect).await?;
            self.greet(peer, streams, purpose).await
        };
        within(self.timeouts().link(), opened).await
    }

    async fn connect(&self, (peer, between): Path) -> io::Result<Stream> {
        match between {
            None => self.connect_directly(peer).await,
            Some(between) => self.connect_through(between, peer).await,
        }
    }

    async fn connect_directly(&self, peer: ReplicaId) -> io::Result<Stream> {
        let key = self.members.endpoint(peer).ok_or_else(|| invalid("no such member"))?.key;
        let (addresses, began) = (self.members.addresses(peer), Instant::now());
        let dials =
            Vec::from_iter(addresses.iter().map(|at| self.net.dial(at, key, Some(&self.key))));
        let (stream, _) = select_ok(dials).await?;
        // Without a first estimate, the first call to a distant peer would never end in time.
        let mut round_trips = self.round_trips.lock();
        let round_trip = round_trips.entry(peer).or_default();
        if round_trip.estimate().is_none() {
            round_trip.record(began.elapsed() / HANDSHAKE_ROUND_TRIPS);
        }
        Ok(stream)
    }

    /// The greeting for a new link of one stream.
    fn hello(&self, purpose: Purpose) -> Hello {
        Hello::new(&self.config, purpose, self.system.random())
    }

    /// Tells the peer that these streams form one link.
    async fn greet(
        self: &Arc<Self>,
        peer: ReplicaId,
        mut streams: Vec<Stream>,
        purpose: Purpose,
    ) -> io::Result<Link> {
        let first = Hello { streams: streams.len() as u8, ..self.hello(purpose) };
        for (index, stream) in (0..).zip(&mut streams) {
            let hello = Hello { stream: index, ..first };
            stream.write_all(&borsh::to_vec(&hello)?).await?;
            stream.flush().await?;
        }
        Ok(self.link_over(peer, purpose, streams))
    }

    fn link_over(
        self: &Arc<Self>,
        peer: ReplicaId,
        purpose: Purpose,
        streams: Vec<Stream>,
    ) -> Link {
        let peers = self.clone();
        let stall_timeout = move || peers.late_after(peer, 1);
        match purpose {
            Purpose::Share => Link::queued(streams, stall_timeout),
            _ => Link::over(streams, stall_timeout),
        }
    }

    /// Every call is safe to repeat, so one whose reply is late is also sent on another link.
    pub async fn call(self: &Arc<Self>, peer: ReplicaId, call: &Call) -> io::Result<Reply> {
        let limit = self.timeouts().link();
        let attempt = || {
            let peers = self.clone();
            let call = call.clone();
            async move {
                let reply = peers.call_once(peer, &call);
                match call {
                    Call::Vote(..) | Call::Floor { .. } => peers.once_stored(peer, reply).await,
                    _ => within(limit, reply).await,
                }
            }
        };
        let hedger = self.hedgers.lock().entry(peer).or_default().clone();
        hedger.first_of(self.hedge_delay(peer), attempt).await
    }

    async fn call_once(self: &Arc<Self>, peer: ReplicaId, call: &Call) -> io::Result<Reply> {
        let between = if matches!(call, Call::Probe) { None } else { self.choose_detour(peer) };
        let path = (peer, between);
        // The peer may have restarted since the link was last used.
        if let Some(link) = self.take_idle_link(path)
            && let Ok(reply) = self.call_on(link, path, call).await
        {
            return Ok(reply);
        }
        let link = self.greet(peer, vec![self.connect(path).await?], Purpose::Calls).await?;
        self.call_on(link, path, call).await
    }

    /// Takes the link that answered last, and closes those that are no longer needed.
    fn take_idle_link(&self, path: Path) -> Option<Link> {
        let limit = self.timeouts().link();
        let mut idle = self.idle.lock();
        let links = idle.entry(path).or_default();
        links.retain(|(idle_since, _)| idle_since.elapsed() < limit);
        links.pop().map(|(_, link)| link)
    }

    async fn call_on(&self, mut link: Link, path: Path, call: &Call) -> io::Result<Reply> {
        let (peer, _) = path;
        let began = Instant::now();
        link.writer.send(call, &[call.padding()]).await?;
        let (reply, _) = link.reader.receive().await?;
        if matches!(call, Call::Poll) {
            self.round_trips.lock().entry(peer).or_default().record(began.elapsed());
        }
        self.idle.lock().entry(path).or_default().push((Instant::now(), link));
        Ok(reply)
    }

    pub async fn poll(self: &Arc<Self>, peer: ReplicaId) -> Option<Report> {
        match self.call(peer, &Call::Poll).await {
            Ok(Reply::Report(report)) => Some(report),
            _ => None,
        }
    }

    /// Rests after sending `bytes`, if the peer is held to a pace.
    async fn rest(&self, peer: ReplicaId, bytes: usize) {
        let until = self.throttle.lock().sent(Instant::now(), peer, bytes);
        if let Some(until) = until {
            sleep_until(until).await;
        }
    }

    pub fn checkpoint_sent(&self, peer: ReplicaId) -> Option<u64> {
        self.checkpoints_sent.lock().get(&peer).copied()
    }
}

async fn within<T>(limit: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(limit, work).await?
}
