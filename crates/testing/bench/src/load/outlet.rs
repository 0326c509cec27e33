//! How one sender reaches the hubs: through the client library, with connections of its own.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures_util::future::try_join_all;
use meterline_client::{
    Client, Error, Identity, Outcome, Provider, Trouble,
    link::{Limits, Link, Sink},
};
use meterline_protocol::{HubId, Submission, hub::Party};
use tokio::time::sleep;

use super::{Shared, shard::Token};
use crate::plan::{Providers, Sender, Share};

/// How long a provider waits for a hub. Its link resends a voucher meanwhile, as a caller would.
const HUB_TIMEOUT: Duration = Duration::from_secs(7 * 86_400);
const POLL: Duration = Duration::from_millis(1);

pub enum Outlet {
    /// The library's lowest level, by hub. A sender uses it if none of its vouchers is priced.
    Links(Vec<Link<Token>>),
    /// What a provider's own code uses: one for each of these providers, on shared connections.
    Providers(Providers, Vec<Arc<Provider>>),
}

impl Outlet {
    /// Returns once the sender can reach every hub.
    pub async fn open(
        shared: &Shared,
        sender: &Sender,
        sink: impl Sink<Token = Token> + Clone + Send + 'static,
    ) -> Result<Self> {
        let client = shared.client.preferring_relay(first_relay(&shared.manner.share));
        let streams = &shared.scene.workload.streams;
        if sender.sources.iter().any(|source| streams[source.stream].priced) {
            return Self::open_providers(shared, &client, sender.providers).await;
        }
        let identity = identity(shared, sender.providers);
        let mut links = Vec::new();
        for hub in &shared.hubs {
            let limits = limits(shared, sender, hub.id);
            links.push(Link::open(client.route_to(hub), identity.clone(), limits, sink.clone()));
        }
        while links.iter().any(|link| link.connection().is_err()) {
            sleep(POLL).await;
        }
        Ok(Self::Links(links))
    }

    async fn open_providers(shared: &Shared, client: &Client, ids: Providers) -> Result<Self> {
        let mut providers: Vec<Arc<Provider>> = Vec::new();
        for id in ids.iter() {
            let key = shared.scene.keys.provider(id).clone();
            providers.push(Arc::new(match providers.first() {
                Some(first) => first.sibling(id, key),
                None => Provider::new(client, id, key).with_patience(HUB_TIMEOUT),
            }));
        }
        for hub in &shared.hubs {
            client.route_to(hub);
        }
        try_join_all(shared.hubs.iter().map(|hub| providers[0].connect(hub.id))).await?;
        Ok(Self::Providers(ids, providers))
    }
}

/// Which relay a sender tries first, modulo their number. Senders on one relay get the same hub
/// signatures, so a generator's senders use as few relays as leaves those evenly loaded: with as
/// many generators as relays, just one.
fn first_relay(share: &Share) -> usize {
    share.index + share.weights.len() * usize::from(rand::random::<u16>())
}

fn identity(shared: &Shared, providers: Providers) -> Identity {
    let keys = &shared.scene.keys;
    let mut providers = providers.iter();
    let first = providers.next().expect("a sender speaks for some provider");
    let identity = Identity::new(Party::Provider(first), keys.provider(first).clone());
    for id in providers {
        identity.add_provider(shared.client.ledger().id(), id, keys.provider(id));
    }
    identity
}

/// A dedicated sender is one client, and sheds what the library would. Any other stands for many,
/// so it has room for what they would queue through the longest outage that is promised.
fn limits(shared: &Shared, sender: &Sender, hub: HubId) -> Limits {
    let Limits { window, queue } = Limits::default();
    let sources = sender.sources.iter().filter(|source| source.hub == hub && !sender.is_dedicated);
    let rate = sources.map(|source| source.traffic.rate()).sum::<f64>() as usize;
    let window = shared.manner.window.unwrap_or(window);
    Limits { window: window.max(rate / 20), queue: queue.max(rate * 12) }
}

/// A call of [`Provider::accept`], taken apart into its two steps so that the checker can know the
/// attempt id.
pub struct Call {
    pub provider: Arc<Provider>,
    pub submission: Submission,
    pub token: Token,
}

/// How a [`Call`] ended.
pub struct Return {
    pub submission: Submission,
    pub token: Token,
    /// It is unknown only if the voucher was shed, or if the hub's refusal was inconclusive.
    pub outcome: Outcome,
}

impl Call {
    pub async fn make(self) -> Return {
        let mut resent = false;
        loop {
            let outcome = match resent {
                false => self.provider.submit_new(self.submission).await,
                true => self.provider.submit(self.submission).await,
            };
            if let Some(outcome) = if_final(outcome, resent) {
                return Return { submission: self.submission, token: self.token, outcome };
            }
            resent = true;
            sleep(POLL).await;
        }
    }
}

/// Keeps an outcome that ends a call. An unknown one does only if the voucher never left, or if
/// the hub will never be able to tell.
fn if_final(outcome: Outcome, resent: bool) -> Option<Outcome> {
    let is_final = match &outcome {
        Outcome::Unknown { why: Error::Hub { trouble: Trouble::Backlog, .. }, .. } => !resent,
        Outcome::Unknown { why, .. } => matches!(why, Error::Inconclusive { .. }),
        Outcome::Paid(_) | Outcome::Refused(_) => true,
    };
    is_final.then_some(outcome)
}
