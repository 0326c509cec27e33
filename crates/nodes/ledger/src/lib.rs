//! One replica of the mock chain: the rules of `meterline-settlement`, replicated and served.
//!
//! ```text
//! connection --> intake (checks, on any core) --> log --> machine --> tip --> connection
//!                pacer (the leader, every 2 s) ----^
//! ```
//!
//! The mempool is replicated state, so a block is one tiny log entry that executes what is queued.
//!
//! There are two listeners, each with its own event loop and intake. One is public. The other
//! serves only admitted hubs and their validators, so roots never queue behind strangers (S8).

mod config;
mod connection;
mod intake;
mod machine;
mod mirror;
mod pacer;

use std::{io, sync::Arc};

use meterline_host::{Host, Priority, Probe};
use meterline_listener::{Class, Listener, Listening};
use meterline_protocol::ledger::{BadGenesis, Genesis, Status};
use meterline_replica::Replica;
use meterline_settlement::Chain;
use tokio::sync::oneshot;

pub use crate::config::{Config, Identity};
use crate::{
    connection::{Audience, Node},
    intake::Intake,
    machine::Mock,
};

/// The most threads that verify the public's transactions.
const MAX_INTAKE_THREADS: usize = 4;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Genesis(#[from] BadGenesis),
    #[error(transparent)]
    Replica(#[from] meterline_replica::Error),
}

/// Reads the files that `config` names, and runs until `shutdown` or until the replica must stop.
pub async fn run(
    host: Host,
    config: Config,
    probe: Probe<Listening<Status>>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
    let (identity, genesis) = config.read_files()?;
    run_with(host, config, identity, genesis, probe, shutdown).await
}

/// As [`run`], given the contents of those files.
pub async fn run_with(
    host: Host,
    config: Config,
    identity: Identity,
    genesis: Genesis,
    probe: Probe<Listening<Status>>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
    let (machine, view) = Mock::new(Chain::new(&genesis)?);
    drop(genesis);
    let (id, ledger) = (config.replica.id, view.chain().read(|chain| chain.book().ledger()));
    let public_socket = host.net.listen(&config.listen, &identity.key).await?;
    let admitted_socket = host.net.listen(&config.admitted_listen, &identity.key).await?;
    let group = config.replica.of_ledger(ledger);
    let replica = Replica::start(host.clone(), group, identity.replica_key, machine).await?;
    tracing::info!(%ledger, listen = config.listen, "the ledger replica has started");

    let node = |audience, threads| {
        let intake = Intake::start(&host, &replica, &view, threads);
        Arc::new(Node {
            audience,
            id,
            ledger,
            replica: replica.clone(),
            view: view.clone(),
            intake,
        })
    };
    let public = node(Audience::Anyone, host.system.cores().clamp(1, MAX_INTAKE_THREADS));
    let admitted = node(Audience::Admitted, 1);
    let probed = admitted.clone();
    let descriptors = host.system.descriptors();
    let public_listener = Listener::public(config.listener, descriptors);
    let admitted_listener = Listener::private(&public_listener, descriptors, Class::Anonymous);
    let listeners = [public_listener.clone(), admitted_listener.clone()];
    probe.attach(move || Listening {
        node: probed.status(),
        listeners: listeners.iter().map(Listener::report).collect(),
    });
    let serve =
        |node: Arc<Node>| move |incoming, place| connection::serve(incoming, node.clone(), place);
    let serve_public = public_listener.serve(public_socket, serve(public));

    // The public gets a thread of its own, so that a flood of it cannot delay the pacer either.
    let (running, stopped) = oneshot::channel::<()>();
    host.spawn("public", Priority::Foreground, async move {
        tokio::select! {
            biased;
            _ = stopped => {}
            never = serve_public => match never {},
        }
    });
    let result = tokio::select! {
        () = shutdown => Ok(()),
        error = replica.failed() => Err(error.into()),
        () = pacer::run(&replica, view, &*host.system) => Ok(()),
        never = admitted_listener.serve(admitted_socket, serve(admitted)) => match never {},
    };
    drop(running);
    replica.stop().await;
    result
}
