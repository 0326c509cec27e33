//! A mirror of the ledger's program on Solana. It speaks the mock's protocol, so its clients need
//! neither Solana's formats nor SOL.
//!
//! ```text
//! client --> connection --> carrier ------------------------------> RPC node --> the program
//!               ^--- finished blocks <-- replay <-- follower <----- finalized instructions
//! ```
//!
//! It holds nothing that the chain lacks, so it can be killed at any time, or lose its disk.

mod carrier;
mod checkpoint;
mod config;
mod follower;
mod founding;
mod rent;
mod replay;
pub mod solana;
mod stakes;
mod sync;

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use meterline_host::{Host, Priority, Probe, keyfile};
use meterline_ledger::server::{Publisher, Server};
use meterline_listener::Listening;
use meterline_protocol::{
    LedgerId,
    ledger::{BadGenesis, Status},
};
use tokio::{sync::watch, time::sleep};

use crate::{
    carrier::Carrier,
    rent::Sweeper,
    replay::{Finished, Replay},
    solana::{Commitment, Head, Http, Rpc},
    sync::Syncer,
};
pub use crate::{
    config::{Config, Identity},
    founding::Founder,
    replay::Diverged,
};

/// The pause between attempts to find the ledger at the start.
const RETRY: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Solana(#[from] solana::Error),
    #[error(transparent)]
    Genesis(#[from] BadGenesis),
    #[error(transparent)]
    Diverged(#[from] Diverged),
    #[error("the program holds ledger {0}: check `ledger`, `program` and `rpc`")]
    WrongLedger(LedgerId),
    #[error("`rpc` is empty: list Solana's RPC nodes")]
    NoNode,
    #[error("key {0} must sign for its part in the founding: give its file")]
    NoKey(meterline_protocol::PublicKey),
    #[error("someone else has registered as provider {0}: begin again in another folder")]
    IdTaken(meterline_protocol::ProviderId),
}

/// Reads the files that `config` names, and runs until `shutdown` or until the mirror must stop.
pub async fn run(
    host: Host,
    config: Config,
    probe: Probe<Listening<Status>>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
    let (key, wallet) = (keyfile::read(&config.key_file)?, keyfile::read(&config.wallet_file)?);
    let node = |url: &String| Ok(Arc::new(Http::local(url)?) as Arc<dyn Rpc>);
    let nodes = config.rpc.iter().map(node).collect::<solana::Result<_>>()?;
    tokio::select! {
        () = shutdown => Ok(()),
        Err(error) = run_with(host, config, Identity { key, wallet }, nodes, probe) => Err(error),
    }
}

/// As [`run`], given the keys and the nodes. Dropping it stops the mirror.
pub async fn run_with(
    host: Host,
    config: Config,
    Identity { key, wallet }: Identity,
    nodes: Vec<Arc<dyn Rpc>>,
    probe: Probe<Listening<Status>>,
) -> Result<Infallible, Error> {
    let (program, head) = (config.program, find_head(&config, &nodes).await?);
    let addresses = [&*config.listen, &*config.admitted_listen];
    let server = Server::bind(&host, addresses, &key, config.listener).await?;
    let start =
        checkpoint::load(&*host.disk, &head).map_or_else(|| Finished::genesis(&head), Ok)?;
    let (ledger, block) = (head.ledger, start.chain.height());
    tracing::info!(%ledger, %block, listen = config.listen, "the mirror has started");

    let (publisher, view) = Publisher::new(&start.chain);
    let (syncer, freshness) = Syncer::new(nodes.into());
    let (to_save, newest) = watch::channel(start.clone());
    let saving = checkpoint::keep(host.disk.clone(), head, newest);
    host.spawn("checkpoint", Priority::Background, saving);
    let carrier = |()| Carrier::new(&config, wallet.clone(), view.clone(), freshness.clone());
    let carriers = [(); 2].map(carrier);
    let replay = Replay::resume(head, start);
    tokio::select! {
        biased;
        stop = syncer.run(program, &*host.system, replay, publisher, to_save) => Err(stop.into()),
        never = server.start(&host, &view, carriers.clone(), &probe) => Ok(never),
        never = carriers[0].keep_settling() => Ok(never),
        never = carriers[1].keep_settling() => Ok(never),
        never = Sweeper { program, wallet: &wallet, view: &view }.run(&freshness) => Ok(never),
    }
}

/// Waits until a node shows the ledger's founding as final.
async fn find_head(config: &Config, nodes: &[Arc<dyn Rpc>]) -> Result<Head, Error> {
    for (node, rpc) in nodes.iter().enumerate().cycle() {
        match rpc.head(config.program, Commitment::Finalized).await {
            Ok((_, head)) if head.ledger == config.ledger => return Ok(head),
            Ok((_, head)) => return Err(Error::WrongLedger(head.ledger)),
            Err(error @ solana::Error::NotLocal(_)) => return Err(error.into()),
            Err(error) => tracing::warn!(node, %error, "cannot find the ledger yet"),
        }
        sleep(RETRY).await;
    }
    Err(Error::NoNode)
}
