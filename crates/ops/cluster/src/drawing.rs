//! Writes a fleet whose ledger draws its id. That takes two steps, since every folder but the
//! ledger's names the id, and the ledger has none until it has run.

use std::{fs, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::future::select_ok;
use meterline_client::{Network, ledger};
use meterline_host::{Tls, keyfile};
use meterline_protocol::{LedgerId, ledger::Genesis};
use tokio::time::{Instant, sleep};

use crate::{
    Group, Layout, NodeId, Plan,
    founding::write_synced,
    unfinished::{self, Unfinished},
};

/// For a ledger that was started a moment ago.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(50);

/// The nodes whose folders a step has written.
pub enum Written {
    Ledger(Vec<NodeId>),
    Rest(Vec<NodeId>, Box<Layout>),
}

impl Plan {
    /// Takes the next step in `folder`. One that fails can be repeated. The second asks the ledger
    /// for its `id`, unless that is given.
    pub async fn write_next(self, folder: &Path, id: Option<LedgerId>) -> Result<Written> {
        let seed = unfinished::seed(folder)?.unwrap_or_else(keyfile::generate);
        let mut founding = self.with_keys(|name| unfinished::derive(&seed, name))?;
        founding.genesis.salt = Genesis::UNDRAWN;
        founding.network.ledger = founding.genesis.id();
        let unfinished = Unfinished::open(folder)?;
        let (draft, genesis) = (&unfinished.draft, founding.genesis.to_bytes());
        let nodes = founding.lay_out(draft)?.nodes.into_iter();
        let (ledgers, others): (Vec<_>, Vec<_>) = nodes.partition(|it| it.group == Group::Ledger);

        if !unfinished.genesis_file().try_exists()? {
            ensure!(id.is_none(), "a ledger has no id before its folders are written and started");
            founding.write_nodes(draft, &ledgers).await?;
            unfinished.publish(&seed)?;
            write_synced(&draft.join("genesis"), &genesis)?;
            fs::rename(draft.join("genesis"), unfinished.genesis_file())?;
            return Ok(Written::Ledger(ledgers));
        }

        ensure!(
            fs::read(unfinished.genesis_file())? == genesis,
            "the ledger's folders in {} were written from another fleet file: give the same again",
            folder.display()
        );
        founding.network.ledger = match id {
            Some(id) => id,
            None => drawn_id(&founding.network).await?,
        };
        founding.write(draft, &others).await?;
        founding.write_cold_keys(draft)?;
        unfinished.publish(&seed)?;
        unfinished.finish()?;
        let layout = Layout::new(std::path::absolute(folder)?, founding.network, &founding.genesis);
        Ok(Written::Rest(others, Box::new(layout)))
    }
}

async fn drawn_id(network: &Network) -> Result<LedgerId> {
    let (net, deadline) = (Tls::default(), Instant::now() + PATIENCE);
    loop {
        let asked = network.addresses.iter().map(|it| Box::pin(ledger::id_of(&net, network, it)));
        match select_ok(asked).await {
            Err(_) if Instant::now() < deadline => sleep(POLL).await,
            answer => {
                return answer.map(|(id, _)| id).context(
                    "the ledger has not told its id. Start all its replicas, and run this again. \
                     If they cannot be reached from here, give the id from their logs with --ledger-id",
                );
            }
        }
    }
}
