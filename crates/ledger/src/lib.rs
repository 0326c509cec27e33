//! One replica of the mock chain: the rules of `meterline-settlement`, replicated and served.
//!
//! ```text
//! connection --> intake (checks, on any core) --> log --> machine --> tip --> connection
//!                pacer (the leader, every 2 s) ----^
//! ```
//!
//! The queue is replicated state, so a block is one tiny log entry that executes what is queued.

mod config;
mod connection;
mod door;
mod intake;
mod machine;
mod pacer;

use std::{io, sync::Arc};

use meterline_host::{Host, Probe};
use meterline_protocol::ledger::{BadGenesis, Genesis, Status};
use meterline_replica::Replica;
use meterline_settlement::Chain;

pub use crate::config::{Config, Identity};
use crate::{connection::Node, intake::Intake, machine::Mock};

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
    probe: Probe<Status>,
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
    probe: Probe<Status>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
    let (machine, view) = Mock::new(Chain::new(&genesis)?);
    drop(genesis);
    let (id, ledger) = (config.replica.id, view.chain().book().ledger());
    let listener = host.net.listen(&config.listen, &identity.key).await?;
    let replica =
        Replica::start(host.clone(), config.replica, identity.replica_key, machine).await?;
    tracing::info!(%ledger, listen = config.listen, "the ledger replica has started");

    let intake = Intake::start(&host, &replica, ledger);
    let node = Arc::new(Node { id, ledger, replica: replica.clone(), view: view.clone(), intake });
    let probed = node.clone();
    probe.attach(move || probed.status());
    let result = tokio::select! {
        () = shutdown => Ok(()),
        error = replica.failed() => Err(error.into()),
        () = pacer::run(&replica, view, &*host.system) => Ok(()),
        never = door::run(listener, node, config.max_connections) => match never {},
    };
    replica.stop().await;
    result
}
