//! Links between replicas. Each end proves that it holds a member's key.
//!
//! Whoever dials a link also watches it: if an answer does not come in time the link is dropped,
//! and the next use dials afresh. So a frozen peer or a black hole costs only time.

mod append;
mod client;
mod link;
pub mod message;
pub mod server;
mod throttle;
mod transfer;

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use futures_util::future::try_join_all;
use meterline_host::{Host, Net, System};
use meterline_protocol::SecretKey;
use parking_lot::Mutex;
use tokio::{
    io::AsyncWriteExt,
    time::{Instant, sleep_until},
};

pub use self::{
    client::Network,
    link::Link,
    message::{Call, Purpose, Reply, Report},
};
use self::{message::Hello, throttle::Throttle};
use crate::{Config, ReplicaId, error::invalid};

/// Idle links kept for calls to one peer. Each carries one call at a time.
const IDLE_LINKS: usize = 4;

/// The way out to the other members.
pub struct Peers {
    net: Arc<dyn Net>,
    system: Arc<dyn System>,
    config: Arc<Config>,
    key: SecretKey,
    idle: Mutex<BTreeMap<ReplicaId, Vec<Link>>>,
    /// The last index of the latest checkpoint sent to each. It needs the log from there on.
    checkpoints_sent: Mutex<BTreeMap<ReplicaId, u64>>,
    pub throttle: Mutex<Throttle>,
}

impl Peers {
    pub fn new(host: &Host, config: Arc<Config>, key: SecretKey) -> Self {
        let (net, system) = (host.net.clone(), host.system.clone());
        Self {
            throttle: Mutex::new(Throttle::new(&config.tuning)),
            net,
            system,
            config,
            key,
            idle: Mutex::default(),
            checkpoints_sent: Mutex::default(),
        }
    }

    pub async fn dial(&self, peer: ReplicaId, purpose: Purpose) -> io::Result<Link> {
        let member = self.config.member(peer).ok_or_else(|| invalid("no such member"))?;
        let streams = if purpose == Purpose::Calls { 1 } else { self.config.tuning.streams };
        let link = self.system.random();
        let open = async |stream| {
            let hello = Hello { version: Hello::VERSION, purpose, link, stream, streams };
            let mut stream = self.net.dial(&member.address, member.key, Some(&self.key)).await?;
            stream.write_all(&borsh::to_vec(&hello)?).await?;
            stream.flush().await.map(|()| stream)
        };
        let opened = try_join_all((0..streams).map(open));
        within(self.config.tuning.patience(), opened).await.map(Link::new)
    }

    pub async fn call(&self, peer: ReplicaId, call: &Call) -> io::Result<Reply> {
        let attempt = async {
            let idle = self.idle.lock().entry(peer).or_default().pop();
            // The peer may have restarted since the link was last used. Every call can be repeated.
            if let Some(link) = idle
                && let Ok(reply) = self.call_on(link, peer, call).await
            {
                return Ok(reply);
            }
            self.call_on(self.dial(peer, Purpose::Calls).await?, peer, call).await
        };
        let result = within(self.config.tuning.patience(), attempt).await;
        if result.is_err() {
            self.idle.lock().remove(&peer);
        }
        result
    }

    async fn call_on(&self, mut link: Link, peer: ReplicaId, call: &Call) -> io::Result<Reply> {
        link.writer.send(call, &[]).await?;
        let (reply, _) = link.reader.receive().await?;
        let mut idle = self.idle.lock();
        let links = idle.entry(peer).or_default();
        if links.len() < IDLE_LINKS {
            links.push(link);
        }
        Ok(reply)
    }

    pub async fn poll(&self, peer: ReplicaId) -> Option<Report> {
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
