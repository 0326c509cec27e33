//! A mirror of the ledger's program on Solana. It speaks the mock's protocol, so its clients need
//! neither Solana's formats nor SOL.
//!
//! ```text
//! client --> connection --> carrier ------------------------------> RPC node --> the program
//!               ^--- finished blocks <-- replay <-- follower <----- finalized instructions
//! ```
//!
//! It holds nothing that the chain lacks, so it can be killed at any time, or lose its disk.

mod bids;
mod carrier;
mod checkpoint;
mod config;
mod follower;
mod founding;
mod quorum;
mod rent;
mod replay;
mod restore;
pub mod solana;
mod stakes;
mod sync;

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use futures_util::future::join_all;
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
    quorum::agreed,
    rent::Sweeper,
    replay::{Finished, Replay, constants},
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
    #[error("`rpc` is empty, or is shorter than `rpc_quorum`: list Solana's RPC nodes")]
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
    let quorum = config.rpc_quorum.map_or(nodes.len().div_ceil(2), usize::from);
    if !(1..=nodes.len()).contains(&quorum) {
        return Err(Error::NoNode);
    }
    let (program, head) = (config.program, find_head(&config, &nodes, quorum).await?);
    let addresses = [&*config.listen, &*config.admitted_listen];
    let server = Server::bind(&host, addresses, &key, config.listener).await?;
    let start = checkpoint::load(&*host.disk, checkpoint::WHOLE, &head)
        .map_or_else(|| Finished::genesis(&head), Ok)?;
    let (ledger, block) = (head.ledger, start.chain.height());
    tracing::info!(%ledger, %block, quorum, listen = config.listen, "the mirror has started");

    let (publisher, view) = Publisher::new(&start.chain);
    let (syncer, freshness) = Syncer::new(head, nodes.into(), quorum);
    let (to_save, newest) = watch::channel(start.clone());
    let saving = checkpoint::keep(host.disk.clone(), head, newest.clone());
    host.spawn("checkpoint", Priority::Background, saving);
    let carrier =
        |()| Carrier::new(&config, wallet.clone(), view.clone(), newest.clone(), freshness.clone());
    let carriers = [(); 2].map(carrier);
    let replay = Replay::resume(head, start);
    tokio::select! {
        biased;
        stop = syncer.run(program, &host, replay, publisher, to_save) => Err(stop.into()),
        never = server.start(&host, &view, carriers.clone(), &probe) => Ok(never),
        never = carriers[0].keep_settling() => Ok(never),
        never = carriers[1].keep_settling() => Ok(never),
        never = Sweeper { program, wallet: &wallet, view: &view }.run(&freshness) => Ok(never),
    }
}

/// Waits until a quorum shows the ledger's founding as final.
async fn find_head(config: &Config, nodes: &[Arc<dyn Rpc>], quorum: usize) -> Result<Head, Error> {
    loop {
        let asked =
            Vec::from_iter(nodes.iter().map(|rpc| rpc.head(config.program, Commitment::Finalized)));
        let mut heads = Vec::new();
        for (node, answer) in join_all(asked).await.into_iter().enumerate() {
            match answer {
                Ok((_, head)) => heads.push(constants(&head)),
                Err(error @ solana::Error::NotLocal(_)) => return Err(error.into()),
                Err(error) => tracing::warn!(node, %error, "cannot find the ledger yet"),
            }
        }
        let answers = heads.len();
        match agreed(heads, quorum) {
            Some(head) if head.ledger == config.ledger => return Ok(head),
            Some(head) => return Err(Error::WrongLedger(head.ledger)),
            None if answers >= quorum => tracing::warn!("the RPC nodes show different ledgers"),
            None => {}
        }
        sleep(RETRY).await;
    }
}
