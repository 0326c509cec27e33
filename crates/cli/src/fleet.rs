//! From a fleet file to the folders that its machines run.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Subcommand;
use meterline_client::{Client, Network};
use meterline_cluster::{NodeId, Plan};
use meterline_host::keyfile;
use meterline_protocol::ledger::Action;

use crate::Whereabouts;

#[derive(Subcommand)]
pub enum Command {
    /// Make a new fleet's keys and genesis, and a folder for each node to copy to its machine
    Write {
        /// The fleet file. deploy/fleet.toml is an example
        file: PathBuf,
        folder: PathBuf,
    },
    /// Register the file's last hub on the running ledger, and make its replicas' folders
    AddHub {
        file: PathBuf,
        folder: PathBuf,
        /// The new hub's key, whose balance pays the bond
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
}

impl Command {
    pub async fn run(self, network: &Whereabouts) -> Result<()> {
        let (nodes, folder) = match self {
            Self::Write { file, folder } => {
                (Plan::read(&file)?.write(&folder).await?.nodes, folder)
            }
            Self::AddHub { file, folder, key } => {
                (add_hub(&Plan::read(&file)?, &folder, &key, &network.read()?).await?, folder)
            }
        };
        nodes.iter().for_each(|node| println!("{}", folder.join(node.to_string()).display()));
        Ok(())
    }
}

/// Can be repeated until it succeeds, since a key that is a hub's already is not registered again.
async fn add_hub(plan: &Plan, folder: &Path, key: &Path, network: &Network) -> Result<Vec<NodeId>> {
    let (key, client) = (keyfile::read(key)?, Client::connect(network));
    let sites = &plan.hubs.last().context("add a [[hub]] to the end of the fleet file")?.replicas;
    let addresses: Vec<_> = sites.iter().map(|site| site.clients.clone()).collect();
    let ledger = client.ledger();
    loop {
        let hubs = ledger.hubs().await?;
        if let Some(hub) = hubs.iter().find(|hub| hub.key == key.public()) {
            ensure!(hub.addresses == addresses, "this key is hub {}'s: make a new one", hub.id);
            ensure!(hub.newest.is_none(), "hub {} runs already: do not found it twice", hub.id);
            return plan.write_newcomer((hub.id, key, sites), network, folder).await;
        }
        let is_new = hubs.iter().all(|hub| hub.addresses != addresses);
        ensure!(is_new, "the file's last hub is registered already: add the new [[hub]] after it");
        let action = Action::RegisterHub { addresses: addresses.clone(), bond: plan.terms.bond };
        let outcome = ledger.submit(&key, action).await?.outcome;
        outcome.map_err(|why| anyhow!("the ledger does not register the hub: {why}"))?;
    }
}
