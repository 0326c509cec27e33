//! One replica of a hub: the I/O around [`meterline_escrow`].
//!
//! ```text
//!  clients <--> intake threads --lane--> log --> machine --answers--> the same intake thread
//!               (admit, verify,                     |
//!                sign receipts)                     '--seal--> sealer --> root, changed leaves
//!                                                                              |
//!  validators <--> certifier: sends the leaves, and logs the signatures <------'
//!  ledger <------> steward: follows blocks, calls seals, and posts each certified root
//! ```

mod anchoring;
mod anchors;
mod busy_keys;
mod certifier;
mod config;
mod delta;
mod directory;
mod duties;
mod exposure;
mod hello;
mod idle;
mod intake;
mod ledgers_anchor;
mod machine;
mod queries;
mod rates;
mod restore;
mod sealer;
mod signatures;
mod steward;
mod tally;
#[cfg(test)]
mod testing;

use std::{
    convert::Infallible,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use meterline_escrow::{Checksummed, Command, Head};
use meterline_host::{Host, Priority, Probe};
use meterline_ledger_client::Remote;
use meterline_listener::Listening;
use meterline_protocol::{Epoch, Height, SecretKey, encode, hub::Vitals};
use meterline_replica::{Replica, Status, Unknown};
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

pub use self::config::{Config, Keys, Tuning};
use self::{
    certifier::ValidatorStates,
    duties::Fees,
    machine::{Machine, View},
    sealer::Roots,
    signatures::Readers,
    tally::Tally,
};

/// How long a call to the ledger is retried before it is reported. It outlasts a failover.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(15);
/// How long clients are kept while a group's first anchor is being confirmed.
const ANCHOR_GRACE: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("in the hub's configuration, {0}")]
    Config(String),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Replica(#[from] meterline_replica::Error),
    #[error(
        "this replica's root for epoch {0} is not the majority's (R8): empty its folder and start it again"
    )]
    Diverged(Epoch),
}

/// What all of a replica's threads share.
struct Hub {
    host: Host,
    config: Config,
    /// The hub's key, which every replica holds.
    key: SecretKey,
    replica: Replica<Machine>,
    view: Arc<View>,
    roots: Roots,
    readers: Readers,
    validators: ValidatorStates,
    /// What this replica last read on the ledger about the hot key's money.
    fees: Mutex<Option<Fees>>,
    tally: Tally,
    ledgers_anchor: ledgers_anchor::Held,
    anchors: anchors::Queue,
    replication_sent_bytes: Arc<AtomicU64>,
    client_sent_bytes: Arc<AtomicU64>,
    phase: watch::Sender<Phase>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// Cannot answer for now: at the restart barrier, without a leader or a lease, or behind.
    Away,
    /// Replaying its log, or waiting for its first anchor, while its peers do too. Providers and relays are welcomed, and wait.
    Starting,
    Serving,
    Stopped,
}

/// Runs a replica until `shutdown` resolves, or until it must stop.
pub async fn run(
    host: Host,
    config: Config,
    probe: Probe<Listening<Vitals>>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
    let keys = Keys::read(&config)?;
    config.check().map_err(Error::Config)?;
    // Opening the log adds a file, and a start that fails for a port may be repeated for days.
    drop(intake::Ports::open(&host, &config, &keys.hub).await?);
    run_with(host, config, keys, probe, shutdown).await
}

/// As [`run`], for those who bring their own keys.
pub async fn run_with(
    host: Host,
    config: Config,
    keys: Keys,
    probe: Probe<Listening<Vitals>>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
    config.check().map_err(Error::Config)?;
    let (machine, view, seals) = Machine::new(host.system.clone());
    let group = config.replica.clone().of_hub(config.network.ledger, config.hub);
    if meterline_replica::owns_folder(&host, &group)? {
        steward::check_notes(&host, &config, keys.hub.public())?;
    }
    let replication_sent_bytes = Arc::<AtomicU64>::default();
    let net = meterline_host::count_sent(host.net.clone(), replication_sent_bytes.clone());
    let anchoring = Some(anchoring::of(&config, keys.hub.clone(), view.clone()));
    let own_host = Host { net, ..host.clone() };
    let replica = Replica::start_with(own_host, group, keys.replica, machine, anchoring).await?;
    // A port that was open during the restore would keep callers waiting, where a closed one refuses.
    let client_sent_bytes = Arc::<AtomicU64>::default();
    let net = meterline_host::count_sent(host.net.clone(), client_sent_bytes.clone());
    let ports = intake::Ports::open(&Host { net, ..host.clone() }, &config, &keys.hub).await?;
    let ledger = Remote::connect_admitted(
        host.net.clone(),
        host.system.clone(),
        &config.network,
        &keys.hub,
        LEDGER_TIMEOUT,
    );
    let hub = Arc::new(Hub {
        roots: Roots::default(),
        readers: Readers::default(),
        validators: ValidatorStates::default(),
        fees: Mutex::default(),
        tally: Tally::default(),
        ledgers_anchor: ledgers_anchor::load(&*host.disk),
        anchors: anchors::Queue::default(),
        replication_sent_bytes,
        client_sent_bytes,
        phase: watch::Sender::new(Phase::Away),
        key: keys.hub,
        host,
        config,
        replica,
        view,
    });
    let probed = hub.clone();
    let listeners = ports.listeners();
    probe.attach(move || Listening {
        node: probed.vitals(),
        listeners: listeners.iter().map(|listener| listener.report()).collect(),
    });
    let saver = ledgers_anchor::keep_saved(hub.clone(), hub.ledgers_anchor.subscribe());
    hub.spawn("anchor", Priority::Normal, saver);
    intake::start(&hub, ports);
    hub.spawn("sealer", Priority::Background, sealer::run(hub.clone(), seals));
    hub.spawn("certifier", Priority::Background, certifier::run(hub.clone()));
    hub.prepare_keys();
    let result = tokio::select! {
        biased;
        error = hub.replica.failed() => Err(error.into()),
        () = shutdown => Ok(()),
        error = steward::run(&hub, &ledger) => Err(error),
        never = duties::run(&hub, &ledger) => match never {},
        never = hub.report_foreign_root() => match never {},
        never = hub.replica.confirm_founding(steward::has_no_root(&hub, &ledger)) => match never {},
        never = anchoring::start_if_frozen(&hub, &ledger) => match never {},
        never = hub.keep_phase() => match never {},
        never = anchors::run(&hub) => match never {},
        never = rates::run(&hub) => match never {},
    };
    hub.phase.send_replace(Phase::Stopped);
    hub.replica.stop().await;
    result
}

impl Hub {
    /// Gives `job` a thread until the replica stops.
    fn spawn(
        &self,
        name: &str,
        priority: Priority,
        job: impl Future<Output = ()> + Send + 'static,
    ) {
        let mut phase = self.phase.subscribe();
        self.host.spawn(name, priority, async move {
            tokio::select! {
                biased;
                _ = phase.wait_for(|phase| *phase == Phase::Stopped) => {}
                () = job => {}
            }
        });
    }

    fn prepare_keys(&self) {
        // After a start, the intake threads' cores are idle until the log has been replayed.
        for _ in 0..self.config.tuning.intake_threads(&self.host) {
            let view = self.view.clone();
            self.spawn("keys", Priority::Background, async move {
                directory::prepare_ahead(&view.directory, view.head.subscribe()).await;
            });
        }
        let view = self.view.clone();
        self.spawn(
            "keys",
            Priority::Background,
            async move { busy_keys::run(&view.directory).await },
        );
    }

    /// Waits until this replica's state has what `find` looks for.
    async fn when<T>(&self, find: impl Fn(&Head) -> Option<T>) -> T {
        let mut head = self.view.head.subscribe();
        loop {
            if let Some(found) = find(&head.borrow_and_update()) {
                return found;
            }
            head.changed().await.expect("the view holds the sender");
        }
    }

    /// Tries once to append a command to the log. On success, this replica has applied it.
    async fn propose(&self, command: Command) -> Result<(), Unknown> {
        self.replica.propose(encode(&command).into()).await.map(drop)
    }

    fn vitals(&self) -> Vitals {
        let lease_ms = self.view.verified_head().terms.lease_ms;
        let ledger_height = self.fees.lock().map_or(Height(0), |fees| fees.height);
        let public = (queries::status(self), self.tally.read());
        Vitals {
            public,
            epoch_ms: self.config.epoch_ms,
            lease_ms,
            ledger_height,
            replication_sent_bytes: self.replication_sent_bytes.load(Relaxed),
            client_sent_bytes: self.client_sent_bytes.load(Relaxed),
            spare_replicas: (self.replica.voters().len() > 1)
                .then(|| self.replica.status().borrow().spare_replicas),
        }
    }

    /// The replicas whose roots count (R8).
    fn voters(&self) -> Vec<u8> {
        self.replica.voters().iter().map(|id| id.0).collect()
    }

    /// Whether a receipt may leave at this instant (R14).
    fn holds_lease(&self) -> bool {
        self.host.system.unix_ms() < self.view.verified_head().lease_ends_ms()
    }

    /// Waits for a phase that is `wanted`, but only for a while.
    async fn phase_within(
        &self,
        patience: Duration,
        wanted: impl Fn(Phase) -> bool,
    ) -> Option<Phase> {
        let mut phase = self.phase.subscribe();
        let found = tokio::time::timeout(patience, phase.wait_for(|phase| wanted(*phase))).await;
        Some(*found.ok()?.ok()?)
    }

    /// The process stays up, so that its status and its health check can give the reason too.
    async fn report_foreign_root(&self) -> Infallible {
        let foreign_root = self.when(|head| head.foreign_root).await;
        tracing::error!("{foreign_root}");
        std::future::pending().await
    }

    async fn keep_phase(&self) -> Infallible {
        let (mut status, mut head) = (self.replica.status(), self.view.head.subscribe());
        let mut caught_up = None;
        loop {
            // A frozen hub serves refusals, so that its clients learn what has happened.
            let frozen = head.borrow_and_update().verified().frozen;
            let Status { serving, starting, is_anchored, .. } = *status.borrow_and_update();
            let phase = match () {
                () if serving && !is_anchored => {
                    // Later on, a peer may reach those whom this replica cannot.
                    let waited = caught_up.get_or_insert_with(Instant::now).elapsed();
                    if waited < ANCHOR_GRACE { Phase::Starting } else { Phase::Away }
                }
                () if serving && (frozen || self.holds_lease()) => Phase::Serving,
                () if starting => Phase::Starting,
                () => Phase::Away,
            };
            if self.phase.send_if_modified(|old| std::mem::replace(old, phase) != phase) {
                tracing::info!(
                    ?phase,
                    frozen,
                    lease = self.holds_lease(),
                    "the replica's phase changed"
                );
            }
            tokio::select! {
                biased;
                Ok(()) = status.changed() => {}
                Ok(()) = head.changed() => {}
                () = tokio::time::sleep(Duration::from_millis(500)) => {}
            }
        }
    }
}
