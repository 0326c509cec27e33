//! Leaves a store's [marks](meterline_protocol::mark) with one replica or relay, and reads them back.

use std::{sync::Arc, time::Duration};

use meterline_host::frame;
use meterline_protocol::{
    HubId, ProviderId,
    hub::{Finding, Query, Reply, Request},
    ledger::{HubInfo, MAX_ADDRESSES},
    mark::{MAX_MARKS, SignedMark},
};
use tokio::time::{Instant, timeout, timeout_at};

use crate::{Identity, Provider, Route, Trouble, route::Connection};

const SILENCE: Duration = Duration::from_secs(2);

/// A replica or a relay. Each keeps its own marks.
pub struct Witness {
    route: Arc<Route>,
    endpoint: usize,
    identity: Identity,
    provider: ProviderId,
    /// For a relay, the replica to turn to while it is away.
    pub fallback: Option<Box<Self>>,
}

pub struct WitnessLink {
    connection: Connection,
    provider: ProviderId,
    unanswered: usize,
    /// Since when an answer has been due.
    due_since: Instant,
}

impl Provider {
    /// All of a hub's relays, as this client prefers them, or else its replicas.
    pub fn witnesses(&self, hub: &HubInfo) -> Vec<Witness> {
        // Each has a route of its own, since its answers do not show that vouchers get any.
        let witness = |relays, endpoint, fallback| Witness {
            route: self.client().new_route(&HubInfo { relays, ..hub.clone() }),
            endpoint,
            identity: self.identity().clone(),
            provider: self.id(),
            fallback,
        };
        let replica = |place| witness(Vec::new(), place % hub.addresses.len(), None);
        if hub.relays.is_empty() {
            return (0..hub.addresses.len()).map(replica).collect();
        }
        let relay = |relay| {
            let place = hub.relays.iter().position(|it| *it == relay);
            witness(vec![relay], MAX_ADDRESSES, place.map(|it| replica(it).into()))
        };
        self.client().relay_pool.rank(&hub.relays).into_iter().map(relay).collect()
    }
}

impl Witness {
    pub fn hub(&self) -> HubId {
        self.route.hub()
    }

    /// Also returns the marks that it has, unchecked.
    pub async fn connect(&self) -> Result<(WitnessLink, Vec<SignedMark>), Trouble> {
        self.open(&self.identity, Query::Marks { provider: self.provider }).await
    }

    /// Its marks, unchecked. With a store's token, this needs no key.
    pub async fn read(&self, token: Option<u64>) -> Result<Vec<SignedMark>, Trouble> {
        let Some(token) = token else { return Ok(self.connect().await?.1) };
        let query = Query::MarksWith { provider: self.provider, token };
        Ok(self.open(&Identity::anyone(), query).await?.1)
    }

    async fn open(
        &self,
        identity: &Identity,
        query: Query,
    ) -> Result<(WitnessLink, Vec<SignedMark>), Trouble> {
        let connection = self.route.greet(self.endpoint, identity, SILENCE).await?;
        let (provider, due_since) = (self.provider, Instant::now());
        let mut link = WitnessLink { connection, provider, unanswered: 0, due_since };
        link.ask(query).await?;
        let marks = link.answer().await?;
        Ok((link, marks))
    }
}

impl WitnessLink {
    /// It does not wait for the [answer](Self::answer).
    pub async fn tell(&mut self, mark: SignedMark) -> Result<(), Trouble> {
        self.ask(Query::KeepMark { provider: self.provider, mark }).await
    }

    /// Whether the witness has answered for all that it was told.
    pub fn is_answered(&self) -> bool {
        self.unanswered == 0
    }

    /// The next answer, or the end of the connection. Cancel-safe.
    pub async fn answer(&mut self) -> Result<Vec<SignedMark>, Trouble> {
        let Connection { stream, reader, .. } = &mut self.connection;
        loop {
            let reply = match self.unanswered {
                0 => Ok(reader.next(stream).await),
                _ => timeout_at(self.due_since + SILENCE, reader.next(stream)).await,
            };
            match reply.map_err(|_| Trouble::Silent)?? {
                Reply::Found { result: Ok(Finding::Marks(marks)), .. }
                    if self.unanswered > 0 && marks.len() <= MAX_MARKS =>
                {
                    (self.unanswered, self.due_since) = (self.unanswered - 1, Instant::now());
                    return Ok(marks);
                }
                Reply::Found { result: Err(denied), .. } => return Err(denied.into()),
                Reply::Found { .. } => return Err(Trouble::nonsense("an answer to no question")),
                Reply::Goodbye(goodbye) => return Err(goodbye.into()),
                _ => {}
            }
        }
    }

    async fn ask(&mut self, query: Query) -> Result<(), Trouble> {
        if self.unanswered == 0 {
            self.due_since = Instant::now();
        }
        self.unanswered += 1;
        let (stream, request) = (&mut self.connection.stream, Request::Ask { id: 0, query });
        Ok(timeout(SILENCE, frame::send(stream, &request)).await.map_err(|_| Trouble::Silent)??)
    }
}
