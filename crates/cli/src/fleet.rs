//! From a fleet file to the folders that its machines run.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Subcommand;
use meterline_client::{Client, Network};
use meterline_cluster::{FleetFile, Group, NodeId, Plan, RelaySite, Written};
use meterline_host::keyfile;
use meterline_protocol::{
    Amount, HubId, LedgerId, PublicKey, SecretKey,
    ledger::{Action, Effect, HubInfo},
    relay::RelayInfo,
};

use crate::{Whereabouts, report::with_steps_left};

#[derive(Subcommand)]
pub enum Command {
    /// Make a new fleet's keys and genesis, and a folder for each node to copy to its machine
    ///
    /// Run this twice. The first time it writes only the ledger's folders. Start those, so that the
    /// ledger draws its id. The second time it asks for that id, and writes all else.
    Write {
        /// The fleet file. deploy/fleet.toml is an example
        file: PathBuf,
        folder: PathBuf,
        /// The id in the running ledger's log, if this machine cannot reach the ledger
        #[arg(long, value_name = "ID")]
        ledger_id: Option<LedgerId>,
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
    /// Make keys and folders for the file's relays that have no `key`, and list exactly the file's relays for some hubs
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
        self.take_steps(network).await.map_err(with_steps_left)
    }

    async fn take_steps(self, network: &Whereabouts) -> Result<()> {
        let (nodes, folder) = match self {
            Self::Write { file, folder, ledger_id } => {
                let next = async |plan: Plan, into: &Path| plan.write_next(into, ledger_id).await;
                (write(&file, &folder, next).await?, folder)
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
                add_validator(&file, node, &key, &network.read()?, &folder).await?;
                (vec![node], folder)
            }
            Self::SetRelays { file, folder, hubs, key } => {
                let owner = keyfile::read(&key)?;
                return set_relays(&file, &hubs, &owner, &network.read()?, &folder).await;
            }
        };
        nodes.iter().for_each(|node| println!("{}", folder.join(node.to_string()).display()));
        Ok(())
    }
}

pub async fn write(
    file: &Path,
    folder: &Path,
    lay_out: impl AsyncFnOnce(Plan, &Path) -> Result<Written>,
) -> Result<Vec<NodeId>> {
    let (plan, mut text) = (Plan::read(file)?, FleetFile::read(file)?);
    let copy = folder.join("fleet.toml");
    ensure!(
        !copy.exists()
            || folder.join("network.toml").exists()
            || copy.canonicalize()? == file.canonicalize()?,
        "{} would be overwritten: choose another folder",
        copy.display()
    );
    let (nodes, layout) = match lay_out(plan, folder).await? {
        Written::Rest(nodes, layout) => (nodes, layout),
        Written::Ledger(nodes) => {
            eprintln!(
                "Start the ledger's replicas. Then run this command again, for all other folders."
            );
            eprintln!("Until then keep {} secret: every key follows from it.", folder.display());
            return Ok(nodes);
        }
    };
    for (node, validator) in
        Group::Validators.nodes(layout.validators.len()).zip(&layout.validators)
    {
        text.name(node, validator.key);
    }
    for (node, relay) in Group::Relays.nodes(layout.relays.len()).zip(&layout.relays) {
        text.name(node, relay.key);
    }
    text.write(&copy)?;
    eprintln!("Keep {}, which names the new keys, and use it for every change.", copy.display());
    eprintln!("Any keys in {} belong on no node.", folder.join("cold-keys").display());
    Ok(nodes)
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
                let sites = plan.validators_in(hub.validator_set).map(|it| &plan.validators[it]);
                let validators = sites.map(|it| named(it.key, &it.hubs));
                let (validators, relays) = (validators.collect::<Result<Vec<_>>>()?, relays(plan)?);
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

/// A node is never looked up by its address, which anyone can claim on the ledger.
fn named(key: Option<PublicKey>, address: &str) -> Result<PublicKey> {
    key.with_context(|| {
        format!(
            "give the line for {address} its `key`, as in the fleet.toml that `fleet write` made"
        )
    })
}

fn relays(plan: &Plan) -> Result<Vec<RelayInfo>> {
    let info = |site: &RelaySite| {
        Ok(RelayInfo { key: named(site.key, &site.address)?, address: site.address.clone() })
    };
    plan.relays.iter().map(info).collect()
}

fn record(file: &Path, node: NodeId, key: PublicKey) -> Result<()> {
    let mut text = FleetFile::read(file)?;
    text.name(node, key);
    text.write(file)
}

/// This can be repeated until it succeeds, since each new key is in the file before it is listed.
async fn set_relays(
    file: &Path,
    hubs: &[HubId],
    owner: &SecretKey,
    network: &Network,
    folder: &Path,
) -> Result<()> {
    let plan = Plan::read(file)?;
    let client = Client::connect(network);
    let mut listed = Vec::new();
    for &hub in hubs {
        let info = client.hub(hub).await?;
        ensure!(
            info.owner == owner.public(),
            "this is not the key of hub {hub}'s owner: run the command once for each owner"
        );
        ensure!(info.frozen.is_none(), "hub {hub} is frozen: leave it out");
        listed.extend(info.relays);
    }
    let lines = Group::Relays.nodes(plan.relays.len()).zip(&plan.relays);
    let new = Vec::from_iter(lines.filter(|(_, site)| site.key.is_none()));
    for (node, RelaySite { address, .. }) in &new {
        if let Some(RelayInfo { key, .. }) = listed.iter().find(|it| it.address == *address) {
            bail!(
                "the relay at {address} is listed with {key}: give its line that `key`, or first take it off the list"
            );
        }
        // It may be that of a relay which was taken off the list because its key was stolen.
        let place = folder.join(node.to_string());
        ensure!(
            !place.exists(),
            "{} holds another relay's key: give a new folder for the relay at {address}",
            place.display()
        );
    }
    for (node, _) in new {
        let key = keyfile::generate();
        plan.write_relay(node, Some(&key), network, folder)?;
        record(file, node, key.public())?;
        println!("{}", folder.join(node.to_string()).display());
    }
    let relays = relays(&Plan::read(file)?)?;
    for &hub in hubs {
        let action = Action::SetHubRelays { hub, relays: relays.clone() };
        let listed = client.ledger().execute(owner, action).await;
        listed.with_context(|| format!("cannot list the relays for hub {hub}"))?;
    }
    Ok(())
}

async fn add_validator(
    file: &Path,
    node: NodeId,
    key: &Path,
    network: &Network,
    folder: &Path,
) -> Result<()> {
    let plan = Plan::read(file)?;
    let site = plan.validators.get(usize::from(node.replica));
    let site = site.with_context(|| format!("the file has no {node}: add it to `validators`"))?;
    let key = keyfile::read(key)?;
    ensure!(
        site.key.is_none_or(|listed| listed == key.public()),
        "the file lists another key for {node}"
    );
    if site.key.is_none() {
        record(file, node, key.public())?;
    }
    let action = Action::RegisterValidator {
        address: site.hubs.clone(),
        proof_address: site.proofs.clone(),
    };
    Client::connect(network).ledger().execute(&key, action).await?;
    plan.write_validator(node, Some(&key), network, folder)
}
