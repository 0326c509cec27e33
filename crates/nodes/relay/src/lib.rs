//! A relay: it holds providers' connections, so that a hub need not.
//!
//! ```text
//! provider --one connection, a channel for each hub--> session --> a few links to a hub ---> hub
//!          <------------------------------------------ outbox <--- cuts each provider's proof <--'
//! ```
//!
//! A hub's machines run out of packets long before they run out of CPU. A relay merges thousands of
//! small frames into a few large ones, and relays can be added without limit, since they keep no state.
//! Each thread is one [loop](worker) over its own connections and links.
//!
//! A relay decides nothing. It checks that each voucher comes from its own provider, and passes the
//! hub's answers back. The provider verifies each receipt against the hub's key, as it would without a relay.

mod channel;
mod channels;
mod config;
mod connection;
mod connections;
mod directory;
mod hub_keys;
mod hub_links;
mod metrics;
mod outbox;
mod private_net;
mod queries;
mod rates;
mod reach;
mod session;
mod splitter;
mod upstream;
mod vitals;
mod worker;

use std::{collections::BTreeMap, convert::Infallible, io, sync::Arc, time::Duration};

use futures_util::FutureExt;
use meterline_client::{Client, Identity, Inquirer, ledger::Remote};
use meterline_host::{Host, Priority, Probe, System, keyfile};
use meterline_listener::{Listener, Listening};
use meterline_protocol::{HubId, SecretKey, hub::Party, ledger::HubInfo};
use parking_lot::RwLock;
use tokio::{
    sync::{Notify, oneshot, watch},
    time::{sleep, timeout},
};

pub use self::{
    config::Config,
    private_net::PrivateAddresses,
    vitals::{HubVitals, Vitals},
};
use self::{
    directory::Directory,
    upstream::{Upstream, UpstreamId},
    worker::{Task, Workers},
};

/// The ledger's list of hubs is read this often, and sooner if a provider asks for an unknown one, or
/// a hub does not answer.
const HUB_LOOKUP_INTERVAL: Duration = Duration::from_secs(60);
const MIN_HUB_LOOKUP_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("in the relay's configuration, {0}")]
    Config(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What all of a relay's threads share.
struct Relay {
    client: Client,
    system: Arc<dyn System>,
    identity: Identity,
    directory: Arc<Directory>,
    /// The hubs that list this relay on the ledger.
    hubs: RwLock<BTreeMap<HubId, Arc<Upstream>>>,
    /// Asks for the list of hubs to be read again.
    hub_is_missing: Arc<Notify>,
    /// Says that some hub has become unreachable, or reachable again.
    reach_changed: watch::Sender<()>,
}

/// Runs a relay until `shutdown` resolves.
pub async fn run(
    host: Host,
    config: Config,
    probe: Probe<Listening<Vitals>>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
    let key = keyfile::read(&config.key_file)?;
    run_with(host, config, key, probe, shutdown).await
}

/// As [`run`], for those who bring their own key.
pub async fn run_with(
    host: Host,
    config: Config,
    key: SecretKey,
    probe: Probe<Listening<Vitals>>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
    config.check().map_err(Error::Config)?;
    let threads = config.threads(&host);
    let (socket, datagrams) = host.net.listen_with_datagrams(&config.listen, &key, threads).await?;
    let ledger = Remote::connect(host.net.clone(), host.system.clone(), &config.network);
    let listener = Listener::public(config.listener, host.system.descriptors());
    let net = meterline_host::intercept(host.net.clone(), config.private_addresses.clone());
    let relay = Arc::new(Relay {
        client: Client::new(net, host.system.clone(), Arc::new(ledger)),
        system: host.system.clone(),
        identity: Identity::new(Party::Relay, key.clone()),
        directory: Arc::default(),
        hubs: RwLock::default(),
        hub_is_missing: Arc::default(),
        reach_changed: watch::Sender::new(()),
    });
    let probed = relay.clone();
    let reported = listener.clone();
    probe.attach(move || Listening {
        node: vitals::read(&probed),
        listeners: vec![reported.report()],
    });
    let workers = Workers::start(&host, &relay, threads, datagrams);
    // Accepting has its own thread, so that a flood delays neither the feed nor the health checks.
    let (_running, stopped) = oneshot::channel::<()>();
    let accepting = accept(listener, socket, workers.clone());
    host.spawn("accept", Priority::Foreground, async move {
        tokio::select! {
            biased;
            _ = stopped => {}
            never = accepting => match never {},
        }
    });
    tokio::select! {
        biased;
        () = shutdown => {}
        never = relay.directory.follow(&relay.client) => match never {},
        never = reach::follow(&relay) => match never {},
        never = follow_hubs(&relay, &key, &workers) => match never {},
    }
    relay.hubs.write().clear();
    Ok(())
}

/// Deals connections out to the threads in turn.
async fn accept(
    listener: Listener,
    mut socket: Box<dyn meterline_host::Listener>,
    workers: Workers,
) -> Infallible {
    loop {
        for thread in 0..workers.count() {
            let (incoming, place) = listener.accept(&mut *socket).await;
            workers.send(thread, Task::Serve(incoming, place));
        }
    }
}

/// Keeps links open to exactly the hubs that list this relay.
async fn follow_hubs(relay: &Relay, key: &SecretKey, workers: &Workers) -> Infallible {
    let mut last_id = 0;
    loop {
        match relay.client.ledger().hubs().await {
            Ok(hubs) => {
                for hub in &hubs {
                    let is_listed = hub.relays.iter().any(|listed| listed.key == key.public());
                    update_hub(relay, hub, is_listed, workers, &mut last_id);
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot read the list of hubs");
                relay.hub_is_missing.notify_one();
            }
        }
        sleep(MIN_HUB_LOOKUP_INTERVAL).await;
        let _ = timeout(HUB_LOOKUP_INTERVAL, relay.hub_is_missing.notified()).await;
    }
}

fn update_hub(
    relay: &Relay,
    hub: &HubInfo,
    is_listed: bool,
    workers: &Workers,
    last_id: &mut UpstreamId,
) {
    let present = relay.hubs.read().get(&hub.id).cloned();
    // A frozen hub's refusals are passed on for as long as it runs.
    let is_running = present.as_ref().is_some_and(|upstream| upstream.is_connected());
    if !is_listed || (hub.frozen.is_some() && !is_running) {
        relay.hubs.write().remove(&hub.id);
        return;
    }
    // This also gives the existing links the hub's newest addresses.
    let route = relay.client.route_to(hub);
    if present.is_none() {
        tracing::info!(hub = %hub.id, "relaying for a hub");
        let inquirer = Inquirer::new(route.clone(), relay.identity.clone());
        *last_id += 1;
        let upstream = Arc::new(Upstream::open(*last_id, route, relay, hub.relays.len(), workers));
        let following = rates::follow(
            Arc::downgrade(&upstream),
            relay.directory.clone(),
            inquirer,
            relay.hub_is_missing.clone(),
        );
        workers.spawn(usize::from(hub.id.0) % workers.count(), following.map(drop));
        relay.hubs.write().insert(hub.id, upstream);
    }
}
