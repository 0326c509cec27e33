//! One replica of the mock chain: the rules of `meterline-settlement`, replicated and served.
//!
//! ```text
//! connection --> intake (checks, on any core) --> log --> machine --> tip --> connection
//!                pacer (the leader, every 2 s) ----^
//! ```
//!
//! The mempool is replicated state, so a block is one tiny log entry that executes what is queued.
//!
//! There are two listeners, each with its own threads and intake. One is public. The other
//! serves only admitted hubs and their validators, so roots never queue behind strangers (S8).

mod anchoring;
mod config;
mod connection;
mod copies;
mod dismissal;
mod founding;
mod intake;
mod machine;
mod pacer;
mod replicated;
pub mod server;

use std::io;

use meterline_host::{Host, Probe};
use meterline_listener::Listening;
use meterline_protocol::ledger::{BadGenesis, Genesis, Status};
use meterline_replica::Replica;
use tokio::sync::watch;

pub use crate::config::{Config, Identity};
use crate::{intake::Intake, machine::Mock, replicated::Replicated, server::Server};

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
    let first_hubs = Vec::from_iter(genesis.hubs.iter().map(|hub| hub.admission.clone()));
    let forgeable = genesis.forgeable_key();
    let (machine, view) = Mock::of_genesis(genesis)?;
    let draws_its_id = view.ledger().is_none();
    let (id, ledger) = (config.replica.id, view.chain().read(|chain| chain.book().ledger()));
    let addresses = [&*config.listen, &*config.admitted_listen];
    let server = Server::bind(&host, addresses, &identity.key, config.listener).await?;
    let is_too_old = !draws_its_id && anchoring::is_too_old_to_found(&host)?;
    let group = config.replica.of_ledger(ledger);
    let anchoring = Some(anchoring::of(identity.key.clone(), view.clone(), is_too_old));
    let replica =
        Replica::start_with(host.clone(), group, identity.replica_key, machine, anchoring).await?;
    tracing::info!(listen = config.listen, "the ledger replica has started");

    let is_serving = watch::Sender::new(false);
    let backends = [host.system.cores().clamp(1, MAX_INTAKE_THREADS), 1].map(|threads| {
        let intake = Intake::start(&host, &replica, &view, threads);
        Replicated { id, replica: replica.clone(), intake, serving: is_serving.subscribe() }
    });
    let serving = server.start(&host, &view, backends, &probe);
    // A second founding of a ledger that draws its id is another network, so it needs no witness.
    let has_never_run =
        async { draws_its_id || founding::has_never_run(&host, ledger, first_hubs).await };
    let make_blocks = async {
        if let Some(key) = forgeable {
            founding::refuse_if_new(&replica, &view, key).await?;
        }
        pacer::run(&replica, view.clone(), &*host.system).await;
        Ok(())
    };
    let result = tokio::select! {
        () = shutdown => Ok(()),
        error = replica.failed() => Err(error.into()),
        result = make_blocks => result,
        never = replicated::follow_serving(&replica, &is_serving) => match never {},
        never = replica.confirm_founding(has_never_run) => match never {},
        never = founding::announce_id(view.clone()) => match never {},
        never = serving => match never {},
    };
    replica.stop().await;
    result
}
