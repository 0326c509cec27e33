//! Gives a plan its keys and its genesis, and writes each node's folder.
//!
//! A node's folder holds its own key and its group's, and no other secret.

use std::{
    collections::BTreeMap,
    fs,
    mem::take,
    net::{IpAddr, SocketAddr},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use meterline_client::Network;
use meterline_host::{Host, address::port, keyfile};
use meterline_protocol::{
    HubId, PublicKey, SecretKey,
    ledger::{Admission, Genesis, GenesisHub, ValidatorInfo},
    relay::RelayInfo,
};
use toml::{Table, Value, toml};

use crate::{
    Group, HubPlan, Layout, NodeId, Plan, Site, ValidatorSite,
    layout::{COLD_KEYS, CONFIG, DATA, GENESIS, NETWORK},
};

/// A plan with its keys, of which any part can be written.
pub struct Founding {
    pub network: Network,
    pub genesis: Genesis,
    pub(crate) plan: Plan,
    groups: BTreeMap<Group, ReplicaGroup>,
    /// The validators' and the relays' keys. One is `None` if its operator holds it.
    validator_keys: Vec<Option<SecretKey>>,
    relay_keys: Vec<Option<SecretKey>>,
    /// The admin's and owners' keys that were made here, by name.
    cold_keys: Vec<(String, SecretKey)>,
}

/// The key of a hub or of the ledger, and its replicas' addresses and keys.
struct ReplicaGroup {
    group: Group,
    key: SecretKey,
    members: Vec<(Site, SecretKey)>,
}

impl ReplicaGroup {
    fn new(group: Group, sites: Vec<Site>, key: impl Fn(&str) -> SecretKey) -> Self {
        let keys = group.nodes(sites.len()).map(|node| key(&node.to_string()));
        let members = sites.into_iter().zip(keys).collect();
        Self { group, key: key(&group.to_string()), members }
    }
}

impl ValidatorSite {
    pub fn info(&self, key: PublicKey) -> ValidatorInfo {
        ValidatorInfo { key, address: self.hubs.clone(), proof_address: self.proofs.clone() }
    }
}

impl Plan {
    /// Makes new keys, writes everything into `folder`, and founds every group. The ledger's id is
    /// fixed by those files, so this is only for a fleet that runs here, at once. See [`Self::write_next`].
    pub async fn write(self, folder: &Path) -> Result<Layout> {
        let write = async {
            let founding = self.with_keys(|_| keyfile::generate())?;
            let layout = founding.lay_out(folder)?;
            founding.write(folder, &layout.nodes).await?;
            founding.write_cold_keys(folder)?;
            anyhow::Ok(layout)
        };
        write.await.with_context(|| format!("cannot lay out a fleet in {}", folder.display()))
    }

    /// `key` is asked once for each name. If it gives the same on two machines, so does this.
    pub fn with_keys(mut self, key: impl Fn(&str) -> SecretKey) -> Result<Founding> {
        self.check()?;
        let mut cold_keys = Vec::new();
        let mut cold_key = |given: Option<PublicKey>, name: String| {
            if let Some(given) = given {
                return given;
            }
            let made = key(&name);
            cold_keys.push((name, made.clone()));
            made.public()
        };
        let mut genesis = Genesis::empty(cold_key(self.admin, "admin".into()));
        let mut operators = vec![genesis.admin];

        let mut validator_keys = Vec::new();
        for (node, site) in Group::Validators.nodes(self.validators.len()).zip(&self.validators) {
            let made = key(&node.to_string());
            genesis.validators.push(site.info(site.key.unwrap_or(made.public())));
            validator_keys.push(site.key.is_none().then_some(made));
        }
        let validators = Vec::from_iter(genesis.validators.iter().map(|validator| validator.key));
        operators.extend(&validators);

        let mut relay_keys = Vec::new();
        let mut relays = Vec::new();
        for (node, site) in Group::Relays.nodes(self.relays.len()).zip(&self.relays) {
            let made = key(&node.to_string());
            relays.push(RelayInfo {
                key: site.key.unwrap_or(made.public()),
                address: site.address.clone(),
            });
            relay_keys.push(site.key.is_none().then_some(made));
        }

        let mut groups = BTreeMap::new();
        for index in 0..self.hubs.len() {
            let group = Group::Hub(HubId(index as u16));
            let hub = &self.hubs[index];
            let replicas = ReplicaGroup::new(group, hub.replicas.clone(), &key);
            let owner = cold_key(hub.owner, format!("{group}-owner"));
            let set =
                Vec::from_iter(self.validators_in(hub.validator_set).map(|it| validators[it]));
            let admission = self.admission(hub, replicas.key.public(), owner, &set, &relays);
            operators.extend([admission.key, admission.owner]);
            // The lists are moved, since they may hold millions.
            let accounts = take(&mut self.hubs[index].accounts);
            genesis.hubs.push(GenesisHub { admission, accounts });
            groups.insert(group, replicas);
        }

        let sites = self.ledger.iter().cloned();
        let sites = sites
            .map(|site| Site { clients: site.clients, private: None, peers: site.peers })
            .collect();
        let ledger = ReplicaGroup::new(Group::Ledger, sites, &key);
        let ledger_key = ledger.key.public();
        groups.insert(Group::Ledger, ledger);

        genesis.salt = u64::from_le_bytes(*ledger_key.0.first_chunk().expect("a key has 32 bytes"));
        genesis.terms = self.terms;
        genesis.providers = take(&mut self.providers);
        genesis.balances = take(&mut self.balances);
        genesis.balances.extend(operators.into_iter().map(|key| (key, self.fee_money)));
        let network = Network {
            ledger: genesis.id(),
            key: ledger_key,
            addresses: self.ledger.iter().map(|site| site.clients.clone()).collect(),
            proof_sources: Vec::new(),
        };
        Ok(Founding { network, genesis, plan: self, groups, validator_keys, relay_keys, cold_keys })
    }

    /// What the ledger's admin must state in order to admit `hub` with these keys.
    pub fn admission(
        &self,
        hub: &HubPlan,
        key: PublicKey,
        owner: PublicKey,
        validators: &[PublicKey],
        relays: &[RelayInfo],
    ) -> Admission {
        Admission {
            key,
            owner,
            addresses: hub.addresses(),
            relays: relays.to_vec(),
            validators: validators.to_vec(),
            quorum: self.quorum(hub.validator_set),
            max_pairs: hub.max_pairs,
        }
    }

    /// Writes the folders of a hub that a running ledger has admitted as `id`, with hot key `key`.
    pub async fn write_hub(
        &self,
        hub: &HubPlan,
        id: HubId,
        key: SecretKey,
        network: &Network,
        folder: &Path,
    ) -> Result<Vec<NodeId>> {
        let group = Group::Hub(id);
        let replicas = ReplicaGroup::new(group, hub.replicas.clone(), |_| keyfile::generate());
        let replicas = ReplicaGroup { key, ..replicas };
        let nodes = Vec::from_iter(group.nodes(hub.replicas.len()));
        for node in &nodes {
            self.write_replica(&replicas, node.replica, network, folder).await?;
        }
        Ok(nodes)
    }

    /// Writes a validator's folder. Without `key`, its operator must put `validator.key` there.
    pub fn write_validator(
        &self,
        node: NodeId,
        key: Option<&SecretKey>,
        network: &Network,
        parent: &Path,
    ) -> Result<()> {
        let site = &self.validators[usize::from(node.replica)];
        let folder = parent.join(node.to_string());
        fs::create_dir_all(folder.join(DATA))?;
        if let Some(key) = key {
            keyfile::write(&folder.join("validator.key"), key)?;
        }
        let mut config = toml! {
            folder = DATA
            key_file = "validator.key"
            listen = (bound(self.listen_private, &site.hubs)?)
            proofs_listen = (bound(self.listen, &site.proofs)?)
            network = (self.admitted_network(network)?)
        };
        if let Some(store) = &site.store {
            config.insert("store".into(), store.as_str().into());
        }
        merge(&mut config, &self.validator_tuning);
        write_synced(&folder.join(CONFIG), toml::to_string_pretty(&config)?.as_bytes())
    }

    /// Writes a relay's folder. Without `key`, its operator must put `relay.key` there.
    pub fn write_relay(
        &self,
        node: NodeId,
        key: Option<&SecretKey>,
        network: &Network,
        parent: &Path,
    ) -> Result<()> {
        let site = &self.relays[usize::from(node.replica)];
        let folder = parent.join(node.to_string());
        fs::create_dir_all(folder.join(DATA))?;
        if let Some(key) = key {
            keyfile::write(&folder.join("relay.key"), key)?;
        }
        let mut config = toml! {
            folder = DATA
            key_file = "relay.key"
            listen = (bound(self.listen, &site.address)?)
            network = (Table::try_from(network)?)
        };
        let mut private_addresses = Table::new();
        for replica in self.hubs.iter().flat_map(|hub| &hub.replicas) {
            if let Some(private) = &replica.private {
                private_addresses.insert(replica.clients.clone(), private.as_str().into());
            }
        }
        config.insert("private_addresses".into(), private_addresses.into());
        merge(&mut config, &self.relay_tuning);
        write_synced(&folder.join(CONFIG), toml::to_string_pretty(&config)?.as_bytes())
    }

    async fn write_replica(
        &self,
        replicas: &ReplicaGroup,
        replica: u8,
        network: &Network,
        parent: &Path,
    ) -> Result<()> {
        let folder = parent.join(NodeId { group: replicas.group, replica }.to_string());
        let (site, replica_key) = &replicas.members[usize::from(replica)];
        let key_file = format!("{}.key", replicas.group.kind());
        fs::create_dir_all(folder.join(DATA))?;
        keyfile::write(&folder.join(&key_file), &replicas.key)?;
        keyfile::write(&folder.join("replica.key"), replica_key)?;
        let member = |(site, key): &(Site, SecretKey)| {
            toml! {
                address = (site.peers.as_str())
                key = (key.public().to_string())
            }
        };
        let mut config = toml! {
            folder = DATA
            listen = (bound(self.listen, &site.clients)?)
            key_file = (key_file.as_str())
            replica_key_file = "replica.key"

            [replica]
            id = replica
            listen = (bound(self.listen_private, &site.peers)?)
            members = (replicas.members.iter().map(member).collect::<Vec<Table>>())
        };
        if let Group::Hub(HubId(hub)) = replicas.group {
            config.extend(toml! {
                hub = (i64::from(hub))
                epoch_ms = (i64::try_from(self.epoch_ms)?)
                network = (self.admitted_network(network)?)
            });
            if let Some(private) = &site.private {
                config.insert("private_listen".into(), bound(self.listen_private, private)?.into());
            }
            merge(&mut config, &self.hub_tuning);
        } else {
            config.extend(toml! {
                admitted_listen = (bound(self.listen_private, &self.ledger[usize::from(replica)].admitted)?)
                genesis_file = GENESIS
            });
            merge(&mut config, &self.ledger_tuning);
        }
        write_synced(&folder.join(CONFIG), toml::to_string_pretty(&config)?.as_bytes())?;
        let replica: meterline_replica::Config = config["replica"].clone().try_into()?;
        let replica = match replicas.group {
            Group::Hub(hub) => replica.of_hub(network.ledger, hub),
            _ => replica.of_ledger(network.ledger),
        };
        found(&folder.join(DATA), &replica).await
    }

    /// The network as hubs and validators see it, with the ledger's addresses for admitted keys.
    fn admitted_network(&self, network: &Network) -> Result<Table> {
        let addresses = self.ledger.iter().map(|site| site.admitted.clone()).collect();
        Ok(Table::try_from(Network { addresses, proof_sources: Vec::new(), ..*network })?)
    }
}

/// What a node binds to in order to be reached at `address`.
pub(crate) fn bound(host: Option<IpAddr>, address: &str) -> Result<String> {
    let Some(host) = host else { return Ok(address.into()) };
    Ok(SocketAddr::new(host, port(address)?).to_string())
}

impl Founding {
    pub(crate) fn lay_out(&self, folder: &Path) -> Result<Layout> {
        let layout = Layout::new(std::path::absolute(folder)?, self.network.clone(), &self.genesis);
        ensure!(!layout.network_file().exists(), "it holds one already: choose another folder");
        Ok(layout)
    }

    pub(crate) fn write_cold_keys(&self, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder.join(COLD_KEYS))?;
        for (name, key) in &self.cold_keys {
            keyfile::write(&folder.join(COLD_KEYS).join(format!("{name}.key")), key)?;
        }
        Ok(())
    }

    pub(crate) fn ledger_key(&self) -> &SecretKey {
        &self.groups[&Group::Ledger].key
    }

    /// The admin's, the owners' and the validators' keys, as far as they were made here.
    pub(crate) fn operators(&self) -> impl Iterator<Item = &SecretKey> {
        self.cold_keys.iter().map(|(_, key)| key).chain(self.validator_keys.iter().flatten())
    }

    /// Writes the network file and the folders of `nodes` into `folder`.
    pub async fn write(&self, folder: &Path, nodes: &[NodeId]) -> Result<()> {
        fs::create_dir_all(folder)?;
        write_synced(&folder.join(NETWORK), toml::to_string_pretty(&self.network)?.as_bytes())?;
        self.write_nodes(folder, nodes).await
    }

    pub(crate) async fn write_nodes(&self, folder: &Path, nodes: &[NodeId]) -> Result<()> {
        for &node in nodes {
            let index = usize::from(node.replica);
            let unknown = || format!("the fleet has no {node}");
            if node.group == Group::Validators {
                let key = self.validator_keys.get(index).with_context(unknown)?;
                self.plan.write_validator(node, key.as_ref(), &self.network, folder)?;
                continue;
            }
            if node.group == Group::Relays {
                let key = self.relay_keys.get(index).with_context(unknown)?;
                self.plan.write_relay(node, key.as_ref(), &self.network, folder)?;
                continue;
            }
            let replicas = self.groups.get(&node.group).filter(|it| index < it.members.len());
            let replicas = replicas.with_context(unknown)?;
            self.plan.write_replica(replicas, node.replica, &self.network, folder).await?;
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
    let host = Host::os(data)?;
    meterline_replica::create(&host, config).await?;
    Ok(meterline_replica::founding_date::write(&host).await?)
}

/// A node that loses power just after it was laid out must still find its files.
pub(crate) fn write_synced(path: &Path, bytes: &[u8]) -> Result<()> {
    let written = fs::write(path, bytes).and_then(|()| fs::File::open(path)?.sync_all());
    written.with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn merge(into: &mut Table, from: &Table) {
    for (key, value) in from {
        match (into.get_mut(key), value) {
            (Some(Value::Table(into)), Value::Table(from)) => merge(into, from),
            _ => drop(into.insert(key.clone(), value.clone())),
        }
    }
}
