//! A validator: it checks the roots of any number of hubs, signs the true ones, keeps their leaves
//! and serves proofs from them (S2 and S4). The rules are in `meterline-validator-core`.
//!
//! ```text
//! the caller's thread    reads the ledger, and finds the hubs there
//! the peer thread        authenticates hubs and validators, hands their connections on, and keeps anchors
//! a thread for each hub  follows its feed; takes its offers; refills; maintains its store
//! workers                verify vouchers and hash trees, taking the hubs' jobs in turn
//! the proof threads      serve clients
//! ```
//!
//! It reaches the world only through a [`Host`], a [`Store`] and a [`LedgerReader`], so the
//! simulator can run it deterministically.

mod anchors;
mod config;
mod connection;
mod discovery;
mod handover;
mod hedge;
mod hub;
mod ledger;
mod metrics;
mod offer;
mod peers;
mod pool;
mod proofs;
mod refill;
mod storage;
pub mod store;
mod vitals;

use std::{collections::BTreeMap, io, sync::Arc};

use meterline_host::{Host, Priority, Probe, keyfile};
use meterline_listener::{Class, Listener};
use meterline_protocol::{HubId, SecretKey};
use parking_lot::RwLock;
use tokio::sync::watch;

pub use self::{
    config::Config,
    ledger::LedgerReader,
    storage::format::MAGIC as OBJECT_FORMAT,
    store::Store,
    vitals::{HubCounters, HubVitals, ProofCounters, Vitals},
};
use self::{hub::ServedHub, pool::Pool, vitals::NodeVitals};

/// What the hubs' threads, their refills and the store get, beyond what every listener keeps free.
const DESCRIPTORS_FOR_HUBS: usize = 3000;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Config(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What all of a validator's threads share.
struct Node {
    host: Host,
    config: Config,
    key: SecretKey,
    ledger: Arc<dyn LedgerReader>,
    store: Arc<dyn Store>,
    workers: Arc<Pool>,
    hubs: RwLock<BTreeMap<HubId, Arc<ServedHub>>>,
    anchors: anchors::Anchors,
    vitals: NodeVitals,
    proof_listener: Listener,
    peer_listener: Listener,
    /// Its sender is dropped when the validator stops.
    running: watch::Receiver<()>,
}

/// Runs a validator until `shutdown` resolves. It fails only if it cannot start.
pub async fn run(
    host: Host,
    config: Config,
    probe: Probe<Vitals>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
    let key = keyfile::read(&config.key_file)?;
    let store = match &config.store {
        Some(url) => store::s3(url)?,
        None => store::on_disk(&host),
    };
    run_with(host, config, key, store, probe, shutdown).await
}

/// As [`run`], for a caller who brings its own key and store.
pub async fn run_with(
    host: Host,
    config: Config,
    key: SecretKey,
    store: Arc<dyn Store>,
    probe: Probe<Vitals>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
    let ledger = Arc::new(ledger::connect(&host, &config, &key));
    run_with_ledger(host, config, key, store, ledger, probe, shutdown).await
}

/// As [`run_with`], for a caller who also brings its own way to read the ledger.
pub async fn run_with_ledger(
    host: Host,
    config: Config,
    key: SecretKey,
    store: Arc<dyn Store>,
    ledger: Arc<dyn LedgerReader>,
    probe: Probe<Vitals>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
    config.check().map_err(Error::Config)?;
    let proof_socket = host.net.listen(&config.proofs_listen, &key).await?;
    let peer_socket = match config.read_only {
        true => None,
        false => Some(host.net.listen(&config.listen, &key).await?),
    };
    let (_stop, running) = watch::channel(());
    let descriptors = host.system.descriptors();
    let for_proofs = descriptors - DESCRIPTORS_FOR_HUBS.min(descriptors / 2);
    let proof_listener = Listener::public(config.listener, for_proofs);
    let node = Arc::new(Node {
        peer_listener: Listener::private(&proof_listener, descriptors, Class::Anonymous),
        proof_listener,
        workers: Arc::new(Pool::start(&host, "check", config.worker_threads(&host))),
        hubs: RwLock::default(),
        anchors: Default::default(),
        vitals: NodeVitals::default(),
        host,
        config,
        key,
        ledger,
        store,
        running,
    });
    // The probe may outlive the node, and must not keep the node's folder locked.
    let probed = Arc::downgrade(&node);
    probe.attach(move || probed.upgrade().map(|node| Vitals::of(&node)).unwrap_or_default());
    node.spawn("proofs", Priority::Foreground, proofs::serve(node.clone(), proof_socket));
    if let Some(socket) = peer_socket {
        node.spawn("peers", Priority::Foreground, peers::serve(node.clone(), socket));
    }
    tokio::select! {
        biased;
        () = shutdown => Ok(()),
        never = discovery::run(&node) => match never {},
    }
}

impl Node {
    /// Runs `job` on a thread of its own, until it ends or the validator stops.
    fn spawn(
        &self,
        name: &str,
        priority: Priority,
        job: impl Future<Output = ()> + Send + 'static,
    ) {
        let mut running = self.running.clone();
        self.host.spawn(name, priority, async move {
            tokio::select! {
                biased;
                _ = running.changed() => {}
                () = job => {}
            }
        });
    }

    fn hub(&self, id: HubId) -> Option<Arc<ServedHub>> {
        self.hubs.read().get(&id).cloned()
    }
}
