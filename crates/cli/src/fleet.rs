//! From a fleet file to the folders that its machines run.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Subcommand;
use meterline_client::{Client, Network};
use meterline_cluster::{Group, NodeId, Plan};
use meterline_host::keyfile;
use meterline_protocol::{
    Amount, HubId, PublicKey, SecretKey,
    ledger::{Action, Effect, HubInfo},
    relay::RelayInfo,
};

use crate::Whereabouts;

#[derive(Subcommand)]
pub enum Command {
    /// Make a new fleet's keys and genesis, and a folder for each node to copy to its machine
    Write {
        /// The fleet file. deploy/fleet.toml is an example
        file: PathBuf,
        folder: PathBuf,
    },
    /// Admit the file's last hub on the running ledger, and make its replicas' folders
    AddHub(AddHub),
    /// Register one of the file's validators on the running ledger, and make its folder
    AddValidator {
        file: PathBuf,
        folder: PathBuf,
        /// Its place among the file's validators, from 0
        #[arg(long)]
        index: u8,
        /// The validator's key, whose balance pays for registering
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Make folders for the file's new relays, and list exactly the file's relays for some hubs
    SetRelays {
        file: PathBuf,
        folder: PathBuf,
        /// A hub to list them for. Give this once for each hub
        #[arg(long = "hub", value_name = "HUB", required = true)]
        hubs: Vec<HubId>,
        /// Those hubs' owner key
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct AddHub {
    /// The fleet file, whose last [[hub]] must name its `owner`
    file: PathBuf,
    folder: PathBuf,
    /// The new hub's hot key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The ledger's admin key
    #[arg(long, value_name = "FILE")]
    admin: PathBuf,
    /// The admin tops the hot key and the owner's key up to this much, so that they can pay fees
    #[arg(long, default_value_t = Amount(100_000_000))]
    fee_money: Amount,
}

impl Command {
    pub async fn run(self, network: &Whereabouts) -> Result<()> {
        let (nodes, folder) = match self {
            Self::Write { file, folder } => {
                let layout = Plan::read(&file)?.write(&folder).await?;
                eprintln!("Any keys in {} belong on no node.", folder.join("cold-keys").display());
                (layout.nodes, folder)
            }
            Self::AddHub(args) => {
                let plan = Plan::read(&args.file)?;
                let key = keyfile::read(&args.key)?;
                let admin = keyfile::read(&args.admin)?;
                let new_hub = NewHub { plan: &plan, key, admin, fee_money: args.fee_money };
                (new_hub.add(&network.read()?, &args.folder).await?, args.folder)
            }
            Self::AddValidator { file, folder, index, key } => {
                let node = NodeId { group: Group::Validators, replica: index };
                add_validator(&Plan::read(&file)?, node, &key, &network.read()?, &folder).await?;
                (vec![node], folder)
            }
            Self::SetRelays { file, folder, hubs, key } => {
                let owner = keyfile::read(&key)?;
                let plan = Plan::read(&file)?;
                (set_relays(&plan, &hubs, &owner, &network.read()?, &folder).await?, folder)
            }
        };
        nodes.iter().for_each(|node| println!("{}", folder.join(node.to_string()).display()));
        Ok(())
    }
}

/// The last hub of a plan, with the keys that admitting it takes.
pub struct NewHub<'a> {
    pub plan: &'a Plan,
    pub key: SecretKey,
    pub admin: SecretKey,
    pub fee_money: Amount,
}

impl NewHub<'_> {
    /// This can be repeated until it succeeds, since a hot key is not admitted twice.
    pub async fn add(self, network: &Network, folder: &Path) -> Result<Vec<NodeId>> {
        let Self { plan, key, admin, fee_money } = self;
        let client = Client::connect(network);
        let ledger = client.ledger();
        let hub = plan.hubs.last().context("add a [[hub]] to the end of the fleet file")?;
        let owner = hub.owner.context("give the new [[hub]] an `owner`: a cold public key")?;
        let hubs = ledger.hubs().await?;
        let id = match hubs.iter().find(|known| known.key == key.public()) {
            Some(HubInfo { id, addresses, newest, .. }) => {
                ensure!(*addresses == hub.addresses(), "this key is hub {id}'s: make a new one");
                ensure!(newest.is_none(), "hub {id} runs already: do not found it twice");
                *id
            }
            None => {
                let is_taken =
                    |it: &HubInfo| it.frozen.is_none() && it.addresses == hub.addresses();
                ensure!(
                    !hubs.iter().any(is_taken),
                    "the file's last hub is admitted already: add the new [[hub]] after it"
                );
                let validators = validator_keys(plan, &hubs)?;
                let relays =
                    plan.relays.iter().filter_map(|site| listed_relay(&site.address, &hubs));
                let relays = Vec::from_iter(relays);
                let admission = plan.admission(hub, key.public(), owner, &validators, &relays);
                match ledger.submit(&admin, Action::AdmitHub(admission)).await?.outcome {
                    Ok(Effect::HubAdmitted { hub }) => hub,
                    Ok(other) => return Err(anyhow!("the ledger answered {other:?}")),
                    Err(why) => return Err(anyhow!("the ledger does not admit the hub: {why}")),
                }
            }
        };
        for to in [key.public(), owner] {
            let amount = fee_money.saturating_sub(ledger.balance(to).await?);
            if amount > Amount::ZERO {
                let sent = ledger.execute(&admin, Action::Transfer { to, amount }).await;
                sent.context("the admin key cannot give the hub money for fees")?;
            }
        }
        plan.write_hub(hub, id, key, network, folder).await
    }
}

/// The keys of the plan's validators. One that the plan does not name is found by its address
/// among the validators of the newest hubs.
fn validator_keys(plan: &Plan, hubs: &[HubInfo]) -> Result<Vec<PublicKey>> {
    let mut keys = Vec::new();
    for site in &plan.validators {
        let mut known = hubs.iter().rev().flat_map(|hub| &hub.validators);
        let found = known.find(|validator| validator.address == site.hubs).map(|it| it.key);
        let unknown = || format!("no hub uses the validator at {}: give its `key`", site.hubs);
        keys.push(site.key.or(found).with_context(unknown)?);
    }
    Ok(keys)
}

/// The relay that the newest live hub lists at `address`.
fn listed_relay(address: &str, hubs: &[HubInfo]) -> Option<RelayInfo> {
    let live = hubs.iter().rev().filter(|hub| hub.frozen.is_none());
    live.flat_map(|hub| &hub.relays).find(|relay| relay.address == address).cloned()
}

/// Returns the relays that no hub listed yet. This can be repeated until it succeeds, since a
/// relay whose folder exists keeps the key that is in it.
async fn set_relays(
    plan: &Plan,
    hubs: &[HubId],
    owner: &SecretKey,
    network: &Network,
    folder: &Path,
) -> Result<Vec<NodeId>> {
    let client = Client::connect(network);
    let known = client.ledger().hubs().await?;
    let mut relays = Vec::new();
    let mut new_nodes = Vec::new();
    for (node, site) in Group::Relays.nodes(plan.relays.len()).zip(&plan.relays) {
        if let Some(relay) = listed_relay(&site.address, &known) {
            relays.push(relay);
            continue;
        }
        let key_file = folder.join(node.to_string()).join("relay.key");
        if !key_file.exists() {
            plan.write_relay(node, &keyfile::generate(), network, folder)?;
        }
        // The folder may be that of a relay which was taken off the list because its key was stolen.
        ensure!(
            plan.is_folder_of_relay(node, folder)?,
            "{} holds another relay's key: give a new folder for the relay at {}",
            key_file.display(),
            site.address
        );
        let key = keyfile::read(&key_file)?.public();
        relays.push(RelayInfo { key, address: site.address.clone() });
        new_nodes.push(node);
    }
    for &hub in hubs {
        let action = Action::SetHubRelays { hub, relays: relays.clone() };
        let listed = client.ledger().execute(owner, action).await;
        listed.with_context(|| format!("cannot list the relays for hub {hub}"))?;
    }
    Ok(new_nodes)
}

async fn add_validator(
    plan: &Plan,
    node: NodeId,
    key: &Path,
    network: &Network,
    folder: &Path,
) -> Result<()> {
    let site = plan.validators.get(usize::from(node.replica));
    let site = site.with_context(|| format!("the file has no {node}: add it to `validators`"))?;
    let key = keyfile::read(key)?;
    ensure!(
        site.key.is_none_or(|listed| listed == key.public()),
        "the file lists another key for {node}"
    );
    let action = Action::RegisterValidator {
        address: site.hubs.clone(),
        proof_address: site.proofs.clone(),
    };
    Client::connect(network).ledger().execute(&key, action).await?;
    plan.write_validator(node, Some(&key), network, folder)
}
