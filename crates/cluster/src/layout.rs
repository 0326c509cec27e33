//! A plan on disk: keys, genesis and every node's configuration.

use std::{
    fmt, fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use meterline_client::Network;
use meterline_host::{Host, Os, System, keyfile};
use meterline_protocol::{
    HubId, PublicKey, SecretKey,
    ledger::{Genesis, GenesisHub},
};
use toml::{Table, Value, toml};

use crate::{Plan, Site};

pub(crate) const CONFIG: &str = "node.toml";
pub(crate) const DATA: &str = "data";
const NETWORK: &str = "network.toml";
const GENESIS: &str = "genesis.bin";

/// Replicas that hold the same state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Group {
    Ledger,
    Hub(HubId),
}

impl Group {
    /// The subcommand of `meterline` that runs its replicas.
    pub fn kind(self) -> &'static str {
        match self {
            Self::Ledger => "ledger",
            Self::Hub(_) => "hub",
        }
    }
}

impl fmt::Display for Group {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ledger => f.pad("ledger"),
            Self::Hub(hub) => f.pad(&format!("hub{hub}")),
        }
    }
}

/// Written `ledger-2` or `hub0-1`, which is also the name of its folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId {
    pub group: Group,
    pub replica: u8,
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}-{}", self.group, self.replica))
    }
}

#[derive(Clone, Debug)]
pub struct Layout {
    pub folder: PathBuf,
    pub network: Network,
    /// Each hub's key, and where its replicas take clients.
    pub hubs: Vec<(PublicKey, Vec<String>)>,
    pub nodes: Vec<NodeId>,
}

impl Layout {
    /// Finds again what [`Plan::write`] left in `folder`.
    pub fn read(folder: &Path) -> Result<Self> {
        let folder = std::path::absolute(folder)?;
        let network = Network::read(folder.join(NETWORK))?;
        let path =
            folder.join(NodeId { group: Group::Ledger, replica: 0 }.to_string()).join(GENESIS);
        let genesis = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self::new(folder, network, &Genesis::from_bytes(&genesis)?))
    }

    fn new(folder: PathBuf, network: Network, genesis: &Genesis) -> Self {
        let hubs: Vec<_> =
            genesis.hubs.iter().map(|hub| (hub.key, hub.addresses.clone())).collect();
        let groups =
            (0..).zip(&hubs).map(|(hub, (_, sites))| (Group::Hub(HubId(hub)), sites.len()));
        let groups = [(Group::Ledger, network.addresses.len())].into_iter().chain(groups);
        let members =
            |(group, count)| (0..).take(count).map(move |replica| NodeId { group, replica });
        Self { nodes: groups.flat_map(members).collect(), folder, network, hubs }
    }

    pub fn network_file(&self) -> PathBuf {
        self.folder.join(NETWORK)
    }

    pub fn folder_of(&self, node: NodeId) -> PathBuf {
        self.folder.join(node.to_string())
    }

    async fn write_group(
        &self,
        group: Group,
        key: &SecretKey,
        sites: &[Site],
        common: &Table,
    ) -> Result<()> {
        let keys: Vec<SecretKey> = sites.iter().map(|_| keyfile::generate()).collect();
        let member = |(site, key): (&Site, &SecretKey)| {
            toml! {
                address = (site.peers.as_str())
                key = (key.public().to_string())
            }
        };
        let members: Vec<Table> = sites.iter().zip(&keys).map(member).collect();
        let key_file = format!("{}.key", group.kind());
        for (replica, (site, replica_key)) in (0..).zip(sites.iter().zip(&keys)) {
            let node = NodeId { group, replica };
            let folder = self.folder_of(node);
            fs::create_dir_all(folder.join(DATA))?;
            keyfile::write(&folder.join(&key_file), key)?;
            keyfile::write(&folder.join("replica.key"), replica_key)?;
            let mut config = toml! {
                folder = DATA
                listen = (site.clients.as_str())
                key_file = (key_file.as_str())
                replica_key_file = "replica.key"

                [replica]
                id = replica
                listen = (site.peers.as_str())
                members = (members.clone())
            };
            merge(&mut config, common);
            fs::write(folder.join(CONFIG), toml::to_string_pretty(&config)?)?;
            found(&folder.join(DATA), &config["replica"].clone().try_into()?).await?;
        }
        Ok(())
    }
}

impl Plan {
    /// Makes new keys, writes everything into `folder`, and founds every group.
    pub async fn write(self, folder: &Path) -> Result<Layout> {
        let shown = folder.display();
        self.write_in(folder).await.with_context(|| format!("cannot lay out a fleet in {shown}"))
    }

    async fn write_in(mut self, folder: &Path) -> Result<Layout> {
        self.terms.check()?;
        for sites in self.hubs.iter().map(|hub| &hub.replicas).chain([&self.ledger]) {
            ensure!([1, 3, 5].contains(&sites.len()), "a group has 1, 3 or 5 replicas");
        }
        let ledger_key = keyfile::generate();
        let hub_keys: Vec<SecretKey> = self.hubs.iter().map(|_| keyfile::generate()).collect();
        let genesis = self.take_genesis(&hub_keys);
        let (key, addresses) = (ledger_key.public(), clients(&self.ledger));
        let network = Network { ledger: genesis.id(), key, addresses };
        let layout = Layout::new(std::path::absolute(folder)?, network, &genesis);
        ensure!(!layout.network_file().exists(), "it holds one already: choose another folder");
        fs::create_dir_all(folder)?;
        fs::write(layout.network_file(), toml::to_string_pretty(&layout.network)?)?;

        let mut common = toml! { genesis_file = GENESIS };
        merge(&mut common, &self.ledger_tuning);
        layout.write_group(Group::Ledger, &ledger_key, &self.ledger, &common).await?;
        let genesis = genesis.to_bytes();
        for &node in &layout.nodes[..self.ledger.len()] {
            fs::write(layout.folder_of(node).join(GENESIS), &genesis)?;
        }
        for (hub, (plan, key)) in (0..).zip(self.hubs.iter().zip(&hub_keys)) {
            let mut common = toml! {
                hub = (i64::from(hub))
                epoch_ms = (i64::try_from(self.epoch_ms)?)
                network = (Table::try_from(&layout.network)?)
            };
            merge(&mut common, &self.hub_tuning);
            layout.write_group(Group::Hub(HubId(hub)), key, &plan.replicas, &common).await?;
        }
        Ok(layout)
    }

    /// Moves the lists out, since they may hold millions.
    fn take_genesis(&mut self, hub_keys: &[SecretKey]) -> Genesis {
        use std::mem::take;
        let hubs = self.hubs.iter_mut().zip(hub_keys).map(|(hub, key)| GenesisHub {
            key: key.public(),
            addresses: clients(&hub.replicas),
            bond: self.terms.bond,
            accounts: take(&mut hub.accounts),
        });
        Genesis {
            hubs: hubs.collect(),
            salt: Os.random(),
            terms: self.terms,
            balances: take(&mut self.balances),
            providers: take(&mut self.providers),
        }
    }
}

/// Makes `data` the disk of a founding member of a new group (R7). Never for a replacement.
pub async fn found(data: &Path, config: &meterline_replica::Config) -> Result<()> {
    Ok(meterline_replica::create(&Host::os(data)?, config).await?)
}

fn clients(sites: &[Site]) -> Vec<String> {
    sites.iter().map(|site| site.clients.clone()).collect()
}

fn merge(into: &mut Table, from: &Table) {
    for (key, value) in from {
        match (into.get_mut(key), value) {
            (Some(Value::Table(into)), Value::Table(from)) => merge(into, from),
            _ => drop(into.insert(key.clone(), value.clone())),
        }
    }
}
