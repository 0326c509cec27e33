//! Connecting to one endpoint, and how long that is waited for.

use std::{
    future::ready,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use meterline_host::{Stream, frame};
use meterline_protocol::{
    PublicKey, VERSION,
    hub::{Goodbye, Hello, MAX_REPLY, Query, Reply, Request},
    relay::RelayInfo,
};
use tokio::time::{Instant, sleep, timeout};

use super::{Endpoint, Port, Route, budget};
use crate::{Identity, Trouble};

/// How long a silent handshake is waited for before another endpoint is tried.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a handshake is waited for while the endpoint is heard from on other connections.
const BUSY_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);

/// A connection to a replica, or a channel through a relay.
pub(crate) struct Connection {
    pub endpoint: usize,
    /// The key that the other end has proved.
    pub key: PublicKey,
    pub stream: Stream,
    pub reader: frame::Reader,
    /// It is present if the socket is shared with other channels.
    pub port: Option<Port>,
}

impl Connection {
    /// Whether a replica to which nothing has been submitted yet says that no vouchers wait there.
    pub(super) async fn has_room(&mut self) -> bool {
        matches!(self.ping().await, Some(Reply::Pong))
    }

    pub(crate) async fn ping(&mut self) -> Option<Reply> {
        let ping = async {
            frame::send(&mut self.stream, &Request::Ping).await.ok()?;
            self.reader.next(&mut self.stream).await.ok()
        };
        timeout(HANDSHAKE_TIMEOUT, ping).await.ok()?
    }
}

impl Route {
    async fn dial(&self, endpoint: usize, identity: &Identity) -> Result<Connection, Trouble> {
        let target = self.endpoints[endpoint].target.lock().clone();
        let (address, key) = target.ok_or(Goodbye::Elsewhere)?;
        let reader = frame::Reader::new(MAX_REPLY);
        if !self.is_relay(endpoint) {
            let stream = self.net.dial(&address, key, identity.key().as_ref()).await?;
            return Ok(Connection { endpoint, key, stream, reader, port: None });
        }
        let relay = RelayInfo { key, address };
        let channel = self.relay_pool.open(&self.net, &relay, identity.key().as_ref());
        let port = Some(channel.port());
        Ok(Connection { endpoint, key, stream: Box::new(channel), reader, port })
    }

    /// Gives up on an endpoint that nobody has heard from `within` that time. A handshake that is
    /// abandoned at a live endpoint costs it as much as one that is finished, and is then repeated.
    pub(crate) async fn greet(
        &self,
        endpoint: usize,
        identity: &Identity,
        within: Duration,
    ) -> Result<Connection, Trouble> {
        self.greet_until(endpoint, identity, within, ready(())).await
    }

    /// As [`Self::greet`], but once it is overdue it goes on until `overtime` has run to its end.
    pub(super) async fn greet_until(
        &self,
        endpoint: usize,
        identity: &Identity,
        within: Duration,
        overtime: impl Future<Output = ()>,
    ) -> Result<Connection, Trouble> {
        let was_shunned = self.is_shunned(endpoint);
        let turn = self.endpoints[endpoint].handshakes.acquire().await;
        if !was_shunned && self.is_shunned(endpoint) {
            return Err(Trouble::Silent);
        }
        let number = self.endpoints[endpoint].begun.fetch_add(1, Relaxed) + 1;
        let greet = async {
            let mut connection = self.dial(endpoint, identity).await?;
            let hello = Hello {
                version: VERSION,
                ledger: self.ledger,
                hub: self.hub,
                party: identity.party,
            };
            frame::send(&mut connection.stream, &Request::Hello(hello)).await?;
            let reply = connection.reader.next(&mut connection.stream).await?;
            self.heard_from(endpoint);
            self.endpoints[endpoint].answered.fetch_max(number, Relaxed);
            match reply {
                Reply::Welcome => Ok(connection),
                Reply::Goodbye(goodbye) => Err(goodbye.into()),
                _ => Err(Trouble::nonsense("a reply before its welcome")),
            }
        };
        let give_up = async {
            self.silence(endpoint, number, within).await;
            drop(turn);
            overtime.await;
        };
        tokio::select! {
            biased;
            greeted = greet => greeted,
            () = give_up => Err(Trouble::Silent),
        }
    }

    /// Greets an endpoint on behalf of a link that has a connection already.
    pub(crate) async fn visit(
        self: &Arc<Self>,
        endpoint: usize,
        identity: &Identity,
    ) -> Option<Connection> {
        let Endpoint { visits, rebuffs, .. } = &self.endpoints[endpoint];
        let rebuffs_before = rebuffs.load(Relaxed);
        let turn = visits.clone().acquire_owned().await;
        // Those in line would learn the same, a few at a time and each after a wait.
        if rebuffs.load(Relaxed) != rebuffs_before {
            return None;
        }
        let permit = budget::VISITS.try_acquire(&*self.system)?;
        // If the link changes its mind the endpoint still has the work, so the turn is still taken.
        let (route, identity) = (self.clone(), identity.clone());
        let visit = tokio::spawn(async move {
            let greeted = route.greet(endpoint, &identity, HANDSHAKE_TIMEOUT).await;
            if let Err(Trouble::Silent | Trouble::Goodbye(Goodbye::Elsewhere)) = greeted {
                route.endpoints[endpoint].rebuffs.fetch_add(1, Relaxed);
            }
            drop((turn, permit));
            greeted
        });
        visit.await.ok()?.ok()
    }

    /// Whether `relay` promptly says, on a new channel, that vouchers wait at the hub. One that is too
    /// busy to read says `SlowDown` unasked. So a query that it denies follows the ping, and shows when
    /// that has been answered.
    pub(super) async fn is_blamed_by(self: &Arc<Self>, relay: usize, identity: &Identity) -> bool {
        let ask = async {
            let Connection { stream, reader, .. } = &mut self.visit(relay, identity).await?;
            for request in [Request::Ping, Request::Ask { id: 0, query: Query::Rules }] {
                frame::send(stream, &request).await.ok()?;
            }
            loop {
                match reader.next(stream).await.ok()? {
                    Reply::SlowDown => {}
                    reply => return Some(reply),
                }
            }
        };
        matches!(timeout(HANDSHAKE_TIMEOUT, ask).await, Ok(Some(Reply::Found { .. })))
    }

    /// Resolves once a whole `span` has passed in which the endpoint answered no handshake.
    pub(super) async fn handshakes_stall(&self, endpoint: usize, span: Duration) {
        let answered = &self.endpoints[endpoint].answered;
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
    async fn silence(&self, endpoint: usize, handshake: u64, span: Duration) {
        const LOOKS: u32 = 4;
        let (began, mut pulse, mut still) = (Instant::now(), self.pulse(endpoint), 0);
        while still < LOOKS && began.elapsed() < BUSY_HANDSHAKE_TIMEOUT {
            sleep(span / LOOKS).await;
            let before = std::mem::replace(&mut pulse, self.pulse(endpoint));
            let overtaken = self.endpoints[endpoint].answered.load(Relaxed) > handshake;
            still = if before == pulse || overtaken { still + 1 } else { 0 };
        }
    }
}
