//! What payers and providers share: the ledger, and through it the way to every hub.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::future::join_all;
use meterline_host::{Net, Os, System, Tls, frame};
use meterline_protocol::{
    AccountId, Amount, Epoch, Height, HubId, PublicKey, Root, VERSION,
    hub::{Finding, Hello, MAX_REPLY, Party, Query, Reply, Request, Status},
    ledger::{AccountInfo, BLOCK_INTERVAL, HubInfo, Terms},
    relay::RelayInfo,
};
use parking_lot::Mutex;
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep, timeout_at},
};

use crate::{
    Error, Identity, Inquirer, Ledger, Network, PATIENCE, Route, Trouble,
    ledger::{ProofSource, Remote},
    proofs::ConnectionPool,
    receipt_key::ReceiptKey,
    route::RelayPool,
};

/// Blocks without a root that a usual epoch and a failover do not explain.
const QUIET: u64 = 12;
/// How many transaction fees a deposit leaves on the owner's key (S8). Without any, the owner
/// could not ask for its deposit back.
const RESERVED_FEES: u64 = 10;

/// A handle on one Meterline network. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    pub(crate) net: Arc<dyn Net>,
    pub(crate) system: Arc<dyn System>,
    ledger: Arc<dyn Ledger>,
    terms: Arc<OnceCell<Terms>>,
    pub(crate) extra_proof_sources: Arc<[ProofSource]>,
    pub(crate) connections: Arc<ConnectionPool>,
    routes: Arc<Mutex<BTreeMap<HubId, Arc<Route>>>>,
    receipt_keys: Arc<Mutex<BTreeMap<HubId, Arc<ReceiptKey>>>>,
    pub(crate) relay_pool: Arc<RelayPool>,
}

impl Client {
    /// Connects in the background, on the calling Tokio runtime.
    pub fn connect(network: &Network) -> Self {
        let (net, system) = (Arc::new(Tls::default()), Arc::new(Os));
        let ledger = Arc::new(Remote::connect(net.clone(), system.clone(), network));
        Self::new(net, system, ledger).with_proof_sources(&network.proof_sources)
    }

    /// For another ledger, or a simulated network.
    pub fn new(net: Arc<dyn Net>, system: Arc<dyn System>, ledger: Arc<dyn Ledger>) -> Self {
        Self {
            relay_pool: Arc::new(RelayPool::new(system.random())),
            receipt_keys: Arc::default(),
            net,
            system,
            ledger,
            terms: Arc::default(),
            extra_proof_sources: Arc::default(),
            connections: Arc::default(),
            routes: Arc::default(),
        }
    }

    /// A client that has its own connections to hubs and relays, and learns by itself which of them
    /// are alive. It shares this one's connection to the ledger, and its cache of checked signatures.
    pub fn independent(&self) -> Self {
        self.with_relay_pool(RelayPool::new(self.system.random()))
    }

    /// As [`Self::independent`], but it tries the relay at this `place` in a hub's list first. The
    /// place is taken modulo the number of relays. Its second choice is still a random one.
    pub fn preferring_relay(&self, place: usize) -> Self {
        self.with_relay_pool(RelayPool::new(self.system.random()).preferring(place))
    }

    fn with_relay_pool(&self, relay_pool: RelayPool) -> Self {
        Self {
            connections: Arc::default(),
            routes: Arc::default(),
            relay_pool: Arc::new(relay_pool),
            ..self.clone()
        }
    }

    /// Asks these sources for proofs before it asks a hub's validators.
    pub fn with_proof_sources(self, sources: &[ProofSource]) -> Self {
        Self { extra_proof_sources: sources.into(), ..self }
    }

    /// The ledger's windows and fees, which never change.
    pub async fn terms(&self) -> Result<Terms, Error> {
        let look_up = async || Ok::<_, Error>(self.ledger.status().await?.terms);
        self.terms.get_or_try_init(look_up).await.copied()
    }

    /// The most that `key` can deposit with a transaction that costs `cost`, and still pay the
    /// fees for getting the deposit back.
    pub async fn depositable(&self, key: PublicKey, cost: Amount) -> Result<Amount, Error> {
        let reserve = Amount(self.terms().await?.fee.0.saturating_mul(RESERVED_FEES));
        Ok(self.ledger.balance(key).await?.saturating_sub(cost).saturating_sub(reserve))
    }

    pub fn ledger(&self) -> &Arc<dyn Ledger> {
        &self.ledger
    }

    /// The way to a hub. Its key and addresses come from the ledger, never from the hub itself.
    pub async fn route(&self, hub: HubId) -> Result<Arc<Route>, Error> {
        let known = self.routes.lock().get(&hub).cloned();
        match known {
            Some(route) => Ok(route),
            None => Ok(self.route_to(&self.hub(hub).await?)),
        }
    }

    /// The way to a hub, by the addresses and the relays that `hub` lists.
    pub fn route_to(&self, hub: &HubInfo) -> Arc<Route> {
        let mut routes = self.routes.lock();
        if let Some(route) = routes.get(&hub.id) {
            route.update(hub);
            return route.clone();
        }
        let route = self.new_route(hub);
        route.follow(self.ledger.clone());
        routes.insert(hub.id, route.clone());
        route
    }

    pub(crate) fn new_route(&self, hub: &HubInfo) -> Arc<Route> {
        let new_key = || Arc::new(ReceiptKey::new(hub.key));
        let receipt_key = self.receipt_keys.lock().entry(hub.id).or_insert_with(new_key).clone();
        let route = Route::sharing(
            self.net.clone(),
            self.system.clone(),
            self.ledger.id(),
            hub.id,
            &hub.addresses,
            receipt_key,
            self.relay_pool.clone(),
        );
        route.update(hub);
        route
    }

    /// Checks that one of a hub's relays is up, and has a connection to that hub.
    pub async fn check_relay(&self, relay: &RelayInfo, hub: HubId) -> Result<(), Trouble> {
        let hello = Hello { version: VERSION, ledger: self.ledger.id(), hub, party: Party::Anyone };
        let mut channel = RelayPool::new(0).open(&self.net, relay, None);
        frame::send(&mut channel, &Request::Hello(hello)).await?;
        match frame::Reader::new(MAX_REPLY).next(&mut channel).await? {
            Reply::Welcome => Ok(()),
            Reply::Goodbye(goodbye) => Err(goodbye.into()),
            _ => Err(Trouble::nonsense("a reply before its welcome")),
        }
    }

    pub async fn account(&self, account: AccountId) -> Result<AccountInfo, Error> {
        self.ledger.account(account).await?.ok_or(Error::UnknownAccount(account))
    }

    pub async fn hub(&self, hub: HubId) -> Result<HubInfo, Error> {
        self.ledger.hub(hub).await?.ok_or(Error::UnknownHub(hub))
    }

    /// Waits for a root that holds what the hub receipted in `epoch`, which can then be claimed.
    pub async fn root_holding(&self, hub: HubId, epoch: Epoch) -> Result<Root, Error> {
        self.await_root(hub, |root| root.epoch >= epoch).await
    }

    /// Waits until all that the hub has receipted by now can be claimed.
    pub async fn settled(&self, hub: HubId) -> Result<Root, Error> {
        // A lookup first, since the newest block that we have heard of may not be the newest.
        self.hub(hub).await?;
        let now = self.ledger.reach(Height(0)).await?;
        // A root that has seen a later block was sealed later.
        self.await_root(hub, |root| root.seen > now).await
    }

    /// Resolves once the hub has posted nothing for a while, and no replica of it serves. Race it
    /// against a wait for a root, which otherwise lasts until the hub is frozen.
    pub async fn outage(&self, hub: HubId) -> Error {
        self.outage_for(hub, None).await
    }

    pub(crate) async fn outage_for(&self, hub: HubId, provider: Option<&Identity>) -> Error {
        let watch = async {
            let terms = self.terms().await?;
            let mut height = Height(0);
            loop {
                height = Height(self.ledger.reach(height).await?.0 + 1);
                let info = self.hub(hub).await?;
                if info.frozen.is_some() {
                    return Ok(Error::Frozen(hub));
                }
                let posted = info.newest.map_or(info.admitted, |last| last.posted);
                let is_quiet = height.0 > posted.0 + QUIET;
                if is_quiet && self.serving_status(&info, provider).await.is_none() {
                    return Ok(Error::Down { hub, from: info.silent_from(&terms) });
                }
            }
        };
        watch.await.unwrap_or_else(|error| error)
    }

    /// As [`crate::Provider::overdue`].
    pub(crate) async fn overdue(&self, hub: HubId, patience: Duration, provider: &Identity) {
        let began = Instant::now();
        let (mut deadline, mut first_epoch) = (began + patience, None);
        // The open epoch, if the hub serves and no sealed one is waiting for its root.
        let on_time = async || {
            let status = self.serving_status(&self.hub(hub).await.ok()?, Some(provider)).await?;
            // Two epochs fit in the lease, so a hub cannot put the deadline off for ever.
            let lease = self.terms().await.ok()?.lease();
            let is_on_time = status.epoch == status.posted.next() && began.elapsed() < lease;
            is_on_time.then_some(status.epoch)
        };
        while let Ok(epoch) = timeout_at(deadline, on_time()).await {
            // The first root may have been sealed too early for the caller.
            if epoch.is_some_and(|epoch| epoch <= first_epoch.get_or_insert(epoch).next()) {
                deadline = Instant::now() + patience;
            }
            if timeout_at(deadline, sleep(BLOCK_INTERVAL)).await.is_err() {
                break;
            }
        }
    }

    /// A hub's public port may be closed to providers, so a provider also asks through the relays.
    pub(crate) async fn serving_status(
        &self,
        hub: &HubInfo,
        provider: Option<&Identity>,
    ) -> Option<Status> {
        let route = self.route_to(hub);
        let asked = (0..hub.addresses.len()).map(|replica| route.status(replica, PATIENCE / 5));
        let direct = join_all(asked).await.into_iter().flatten().find(|status| status.serving);
        if direct.is_some() || hub.relays.is_empty() {
            return direct;
        }
        match Inquirer::new(route, provider?.clone()).ask(Query::Status, PATIENCE).await {
            Ok(Finding::Status(status)) if status.serving => Some(*status),
            _ => None,
        }
    }

    /// Looks at the hub after each block, until its newest root is `wanted` or it is frozen.
    pub(crate) async fn await_root(
        &self,
        hub: HubId,
        wanted: impl Fn(&Root) -> bool,
    ) -> Result<Root, Error> {
        let mut height = Height(0);
        loop {
            height = Height(self.ledger.reach(height).await?.0 + 1);
            let info = self.hub(hub).await?;
            match info.newest.filter(|newest| wanted(&newest.root)) {
                Some(posted) => return Ok(posted.root),
                None if info.frozen.is_some() => return Err(Error::Frozen(hub)),
                None => {}
            }
        }
    }
}
