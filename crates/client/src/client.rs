//! What payers and providers share: the ledger, and through it the way to every hub.

use std::{collections::BTreeMap, fs, io, path::Path, sync::Arc};

use futures_util::future::join_all;
use meterline_archive::{self as archive, Archive, Copying, Store};
use meterline_host::{Net, Os, System, Tls};
use meterline_protocol::{
    Epoch, Height, HubId, Root,
    ledger::{HubInfo, PostedRoot},
};
use parking_lot::Mutex;

use crate::{Error, Ledger, Network, PATIENCE, Route, ledger::Remote};

/// Blocks without a root that a usual epoch and a failover do not explain.
const QUIET: u64 = 12;

/// A handle on one Meterline network. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    net: Arc<dyn Net>,
    pub(crate) system: Arc<dyn System>,
    ledger: Arc<dyn Ledger>,
    store: Result<Arc<dyn Store>, archive::Error>,
    routes: Arc<Mutex<BTreeMap<HubId, Arc<Route>>>>,
}

impl Network {
    /// Reads a `network.toml`. An archive's folder is relative to it.
    pub fn read(path: impl AsRef<Path>) -> io::Result<Self> {
        let read = || {
            let mut network: Self =
                toml::from_str(&fs::read_to_string(&path)?).map_err(io::Error::other)?;
            if network.addresses.is_empty() {
                return Err(io::Error::other("`addresses` is empty: list the ledger's replicas"));
            }
            if let Some(folder) = network.archive.as_mut().filter(|at| !at.contains("://")) {
                let beside = std::path::absolute(&path)?.with_file_name("").join(&folder);
                *folder = beside.to_string_lossy().into();
            }
            Ok(network)
        };
        read().map_err(|error: io::Error| {
            let path = path.as_ref().display();
            io::Error::new(error.kind(), format!("network file {path}: {error}"))
        })
    }
}

impl Client {
    /// Connects in the background, on the calling Tokio runtime.
    pub fn connect(network: &Network) -> Self {
        let (net, system) = (Arc::new(Tls::default()), Arc::new(Os));
        let ledger = Arc::new(Remote::connect(net.clone(), system.clone(), network));
        let location = network.archive.as_deref().ok_or(archive::Error::Unknown);
        let store = location.and_then(|location| Ok(archive::open(location)?));
        Self { store, ..Self::new(net, system, ledger) }
    }

    /// For another ledger, or a simulated network.
    pub fn new(net: Arc<dyn Net>, system: Arc<dyn System>, ledger: Arc<dyn Ledger>) -> Self {
        Self { net, system, ledger, store: Err(archive::Error::Unknown), routes: Arc::default() }
    }

    /// Reads hubs' leaves from `store`, whatever the network file says.
    pub fn with_archive(self, store: Arc<dyn Store>) -> Self {
        Self { store: Ok(store), ..self }
    }

    /// Keeps in `copy` whatever it reads from the archive, which a hub that lies may later empty.
    pub fn keeping(self, copy: Arc<dyn Store>) -> Self {
        let store = self.store.clone().map(|source| Arc::new(Copying { source, copy }) as _);
        Self { store, ..self }
    }

    /// The hub's leaves, which are there whether or not the hub is.
    pub fn archive(&self, hub: HubId) -> Result<Archive, archive::Error> {
        Ok(Archive::new(self.store.clone()?, self.ledger.id(), hub))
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

    pub fn route_to(&self, hub: &HubInfo) -> Arc<Route> {
        let route = || {
            let (net, system) = (self.net.clone(), self.system.clone());
            Route::new(net, system, self.ledger.id(), hub.id, hub.key, hub.addresses.clone())
        };
        self.routes.lock().entry(hub.id).or_insert_with(route).clone()
    }

    pub async fn hub(&self, hub: HubId) -> Result<HubInfo, Error> {
        self.ledger.hub(hub).await?.ok_or(Error::UnknownHub(hub))
    }

    /// Waits until what the hub receipted in `epoch` can be claimed.
    pub async fn finality(&self, hub: HubId, epoch: Epoch) -> Result<Root, Error> {
        self.await_root(hub, |hub| hub.newest_final.filter(|last| last.root.epoch >= epoch)).await
    }

    /// Waits until all that the hub has receipted by now can be claimed.
    pub async fn settled(&self, hub: HubId) -> Result<Root, Error> {
        // A lookup first, since the newest block that we have heard of may not be the newest.
        self.hub(hub).await?;
        let now = self.ledger.reach(Height(0)).await?;
        // A root that has seen a later block was sealed later.
        self.await_root(hub, |hub| hub.newest_final.filter(|last| last.root.seen > now)).await
    }

    /// Resolves once the hub has posted nothing for a while, and no replica of it serves. Race it
    /// against a wait for a root, which otherwise lasts until the hub is frozen.
    pub async fn outage(&self, hub: HubId) -> Error {
        let watch = async {
            let (mut height, silence) = (Height(0), self.ledger.status().await?.terms.silence);
            loop {
                height = Height(self.ledger.reach(height).await?.0 + 1);
                let info = self.hub(hub).await?;
                let (posted, seen) =
                    info.newest.map_or((0, 0), |last| (last.posted.0, last.root.seen.0));
                if info.frozen.is_some() {
                    return Ok(Error::Frozen(hub));
                } else if height.0 > posted + QUIET && !self.serves(&info).await {
                    return Ok(Error::Down { hub, from: Height(seen + u64::from(silence) + 1) });
                }
            }
        };
        watch.await.unwrap_or_else(|error| error)
    }

    async fn serves(&self, hub: &HubInfo) -> bool {
        let route = self.route_to(hub);
        let asked = (0..hub.addresses.len()).map(|replica| route.status(replica, PATIENCE / 5));
        join_all(asked).await.iter().flatten().any(|status| status.serving)
    }

    /// Looks at the hub after each block, until `pick` finds a root or none can come any more.
    pub(crate) async fn await_root(
        &self,
        hub: HubId,
        pick: impl Fn(&HubInfo) -> Option<PostedRoot>,
    ) -> Result<Root, Error> {
        let mut height = Height(0);
        loop {
            height = Height(self.ledger.reach(height).await?.0 + 1);
            let info = self.hub(hub).await?;
            match pick(&info) {
                Some(posted) => return Ok(posted.root),
                None if info.frozen.is_some() => return Err(Error::Frozen(hub)),
                None => {}
            }
        }
    }
}
