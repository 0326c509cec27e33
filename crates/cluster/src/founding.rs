//! Gives a plan its keys and its genesis, and writes each node's folder.
//!
//! A folder holds its own replica's key and its own group's, and no other secret.

use std::{collections::BTreeMap, fs, mem::take, net::SocketAddr, path::Path};

use anyhow::{Context, Result, ensure};
use meterline_client::Network;
use meterline_host::{Host, keyfile};
use meterline_protocol::{
    HubId, SecretKey,
    ledger::{Genesis, GenesisHub},
};
use toml::{Table, Value, toml};

use crate::{
    Group, Layout, NodeId, Plan, Site,
    layout::{CONFIG, DATA, GENESIS, NETWORK},
    plan::port,
};

/// A plan with its keys, of which any part can be written.
pub struct Founding {
    pub network: Network,
    pub genesis: Genesis,
    plan: Plan,
    crews: BTreeMap<Group, Crew>,
}

/// One group's key, and its replicas' places and keys.
struct Crew {
    group: Group,
    key: SecretKey,
    members: Vec<(Site, SecretKey)>,
}

impl Crew {
    fn new(group: Group, sites: &[Site], key: impl Fn(&str) -> SecretKey) -> Self {
        let member = |(replica, site): (u8, &Site)| {
            (site.clone(), key(&NodeId { group, replica }.to_string()))
        };
        let members = (0..).zip(sites).map(member).collect();
        Self { group, key: key(&group.to_string()), members }
    }
}

impl Plan {
    /// Makes new keys, writes everything into `folder`, and founds every group.
    pub async fn write(self, folder: &Path) -> Result<Layout> {
        let write = async {
            let founding = self.with_keys(|_| keyfile::generate())?;
            let (network, genesis) = (founding.network.clone(), &founding.genesis);
            let mut layout = Layout::new(std::path::absolute(folder)?, network, genesis);
            ensure!(!layout.network_file().exists(), "it holds one already: choose another folder");
            founding.write(folder, &layout.nodes).await?;
            layout.network = Network::read(layout.network_file())?;
            Ok(layout)
        };
        write.await.with_context(|| format!("cannot lay out a fleet in {}", folder.display()))
    }

    /// `key` is asked once for each name. If it gives the same on two machines, so does this.
    pub fn with_keys(mut self, key: impl Fn(&str) -> SecretKey) -> Result<Founding> {
        self.check()?;
        let hubs = (0..).map(|hub| Group::Hub(HubId(hub)));
        let groups = hubs.clone().zip(self.hubs.iter().map(|hub| &hub.replicas));
        let groups = groups.chain([(Group::Ledger, &self.ledger)]);
        let crews: BTreeMap<_, _> =
            groups.map(|(group, sites)| (group, Crew::new(group, sites, &key))).collect();
        // The lists are moved, since they may hold millions.
        let hubs = self.hubs.iter_mut().zip(hubs).map(|(hub, group)| GenesisHub {
            key: crews[&group].key.public(),
            addresses: clients(&hub.replicas),
            bond: self.terms.bond,
            accounts: take(&mut hub.accounts),
        });
        let ledger_key = crews[&Group::Ledger].key.public();
        let genesis = Genesis {
            hubs: hubs.collect(),
            salt: u64::from_le_bytes(*ledger_key.0.first_chunk().expect("a key has 32 bytes")),
            terms: self.terms,
            balances: take(&mut self.balances),
            providers: take(&mut self.providers),
        };
        let (addresses, archive) = (clients(&self.ledger), Some(self.archive.clone()));
        let network = Network { ledger: genesis.id(), key: ledger_key, addresses, archive };
        Ok(Founding { network, genesis, plan: self, crews })
    }

    /// Writes the folders of a hub at `sites` that a running ledger knows as `hub`, by `key`.
    pub async fn write_newcomer(
        &self,
        (hub, key, sites): (HubId, SecretKey, &[Site]),
        network: &Network,
        folder: &Path,
    ) -> Result<Vec<NodeId>> {
        let crew = Crew { key, ..Crew::new(Group::Hub(hub), sites, |_| keyfile::generate()) };
        let mut nodes = Vec::new();
        for replica in (0..).take(sites.len()) {
            self.write_node(&crew, replica, network, folder).await?;
            nodes.push(NodeId { group: crew.group, replica });
        }
        Ok(nodes)
    }

    async fn write_node(
        &self,
        crew: &Crew,
        replica: u8,
        network: &Network,
        parent: &Path,
    ) -> Result<()> {
        let folder = parent.join(NodeId { group: crew.group, replica }.to_string());
        let (site, replica_key) = &crew.members[usize::from(replica)];
        let key_file = format!("{}.key", crew.group.kind());
        fs::create_dir_all(folder.join(DATA))?;
        keyfile::write(&folder.join(&key_file), &crew.key)?;
        keyfile::write(&folder.join("replica.key"), replica_key)?;
        let member = |(site, key): &(Site, SecretKey)| {
            toml! {
                address = (site.peers.as_str())
                key = (key.public().to_string())
            }
        };
        let mut config = toml! {
            folder = DATA
            listen = (self.bound(&site.clients)?)
            key_file = (key_file.as_str())
            replica_key_file = "replica.key"

            [replica]
            id = replica
            listen = (self.bound(&site.peers)?)
            members = (crew.members.iter().map(member).collect::<Vec<Table>>())
        };
        let (own, tuning) = match crew.group {
            Group::Ledger => (toml! { genesis_file = GENESIS }, &self.ledger_tuning),
            Group::Hub(HubId(hub)) => {
                let beside =
                    !self.archive.contains("://") && Path::new(&self.archive).is_relative();
                let network = Network { archive: None, ..network.clone() };
                let own = toml! {
                    hub = (i64::from(hub))
                    epoch_ms = (i64::try_from(self.epoch_ms)?)
                    archive = (format!("{}{}", if beside { "../" } else { "" }, self.archive))
                    network = (Table::try_from(network)?)
                };
                (own, &self.hub_tuning)
            }
        };
        merge(&mut config, &own);
        merge(&mut config, tuning);
        write_synced(&folder.join(CONFIG), toml::to_string_pretty(&config)?.as_bytes())?;
        found(&folder.join(DATA), &config["replica"].clone().try_into()?).await
    }

    fn bound(&self, address: &str) -> Result<String> {
        let Some(host) = self.listen else { return Ok(address.into()) };
        Ok(SocketAddr::new(host, port(address)?).to_string())
    }
}

impl Founding {
    /// Writes the network file and the folders of `nodes` into `folder`.
    pub async fn write(&self, folder: &Path, nodes: &[NodeId]) -> Result<()> {
        fs::create_dir_all(folder)?;
        write_synced(&folder.join(NETWORK), toml::to_string_pretty(&self.network)?.as_bytes())?;
        for node in nodes {
            let crew = self.crews.get(&node.group);
            let crew = crew.filter(|crew| usize::from(node.replica) < crew.members.len());
            let crew = crew.with_context(|| format!("the fleet has no {node}"))?;
            self.plan.write_node(crew, node.replica, &self.network, folder).await?;
            if node.group == Group::Ledger {
                let path = folder.join(node.to_string()).join(GENESIS);
                write_synced(&path, &self.genesis.to_bytes())?;
            }
        }
        Ok(())
    }
}

/// Makes `data` the disk of a founding member of a new group (R7). Never for a replacement.
pub async fn found(data: &Path, config: &meterline_replica::Config) -> Result<()> {
    Ok(meterline_replica::create(&Host::os(data)?, config).await?)
}

/// A node that loses power just after it was laid out must still find its files.
fn write_synced(path: &Path, bytes: &[u8]) -> Result<()> {
    let written = fs::write(path, bytes).and_then(|()| fs::File::open(path)?.sync_all());
    written.with_context(|| format!("cannot write {}", path.display()))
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
