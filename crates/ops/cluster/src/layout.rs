//! Where a fleet's files are, and what its nodes are called.

use std::{
    fmt, fs,
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::{Context, Result};
use meterline_client::Network;
use meterline_protocol::{
    HubId, PublicKey,
    ledger::{Genesis, ValidatorInfo},
    relay::RelayInfo,
};

pub(crate) const CONFIG: &str = "node.toml";
/// A node of the ledger that has this in place of [`CONFIG`] is a mirror.
pub(crate) const MIRROR_CONFIG: &str = "mirror.toml";
pub(crate) const WALLET: &str = "wallet.key";
pub(crate) const DATA: &str = "data";
pub(crate) const NETWORK: &str = "network.toml";
pub(crate) const GENESIS: &str = "genesis.bin";
/// The folder of the keys that belong on no node: the admin's, and the hubs' owners'.
pub(crate) const COLD_KEYS: &str = "cold-keys";

/// The ledger's replicas, the validators, one hub's replicas, or the relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Group {
    Ledger,
    Validators,
    Hub(HubId),
    Relays,
}

impl Group {
    /// The subcommand of `meterline` that runs its replicas.
    pub fn kind(self) -> &'static str {
        match self {
            Self::Ledger => "ledger",
            Self::Validators => "validator",
            Self::Hub(_) => "hub",
            Self::Relays => "relay",
        }
    }

    /// The group's first `count` nodes.
    pub fn nodes(self, count: usize) -> impl Iterator<Item = NodeId> {
        (0..=u8::MAX).take(count).map(move |replica| NodeId { group: self, replica })
    }
}

impl fmt::Display for Group {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ledger | Self::Validators | Self::Relays => f.pad(self.kind()),
            Self::Hub(hub) => f.pad(&format!("hub{hub}")),
        }
    }
}

/// Written `ledger-2`, `validator-3`, `relay-0` or `hub0-1`, which is also the name of its folder.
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

impl FromStr for NodeId {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let parse = || {
            let (group, replica) = name.split_once('-')?;
            let group = match group {
                "ledger" => Group::Ledger,
                "validator" => Group::Validators,
                "relay" => Group::Relays,
                hub => Group::Hub(HubId(hub.strip_prefix("hub")?.parse().ok()?)),
            };
            Some(Self { group, replica: replica.parse().ok()? })
        };
        parse()
            .ok_or_else(|| "a node is named like ledger-2, validator-3, relay-0 or hub0-1".into())
    }
}

#[derive(Clone, Debug)]
pub struct Layout {
    pub folder: PathBuf,
    pub network: Network,
    /// Each hub's key, and where its replicas take clients.
    pub hubs: Vec<(PublicKey, Vec<String>)>,
    pub validators: Vec<ValidatorInfo>,
    /// The relays, which all hubs share.
    pub relays: Vec<RelayInfo>,
    pub nodes: Vec<NodeId>,
}

impl Layout {
    /// Finds again what [`Plan::write`](crate::Plan::write) left in `folder`.
    pub fn read(folder: &Path) -> Result<Self> {
        let folder = std::path::absolute(folder)?;
        let network = Network::read(folder.join(NETWORK))?;
        let genesis = Self::read_genesis(&folder)?;
        Ok(Self::new(folder, network, &genesis))
    }

    /// What the fleet in `folder` began with.
    pub fn read_genesis(folder: &Path) -> Result<Genesis> {
        let path =
            folder.join(NodeId { group: Group::Ledger, replica: 0 }.to_string()).join(GENESIS);
        let genesis = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Genesis::from_bytes(&genesis)?)
    }

    pub(crate) fn new(folder: PathBuf, network: Network, genesis: &Genesis) -> Self {
        let admissions = genesis.hubs.iter().map(|hub| &hub.admission);
        let hubs = Vec::from_iter(admissions.map(|hub| (hub.key, hub.addresses.clone())));
        let validators = genesis.validators.clone();
        let mut nodes = Vec::from_iter(Group::Ledger.nodes(network.addresses.len()));
        nodes.extend(Group::Validators.nodes(validators.len()));
        for (hub, (_, addresses)) in (0..).map(HubId).zip(&hubs) {
            nodes.extend(Group::Hub(hub).nodes(addresses.len()));
        }
        let relays = genesis.hubs.first().map_or(Vec::new(), |hub| hub.admission.relays.clone());
        nodes.extend(Group::Relays.nodes(relays.len()));
        Self { folder, network, hubs, validators, relays, nodes }
    }

    /// The file of the ledger's admin key, unless the fleet file named that key.
    pub fn admin_key_file(&self) -> PathBuf {
        self.folder.join(COLD_KEYS).join("admin.key")
    }

    /// The file of a hub's owner key, unless the fleet file named that key.
    pub fn owner_key_file(&self, hub: HubId) -> PathBuf {
        self.folder.join(COLD_KEYS).join(format!("{}-owner.key", Group::Hub(hub)))
    }

    /// The file of the key with which a mirror pays on Solana, and earns the ledger's fees.
    pub fn wallet_file(&self, mirror: NodeId) -> PathBuf {
        self.folder_of(mirror).join(WALLET)
    }

    pub fn network_file(&self) -> PathBuf {
        self.folder.join(NETWORK)
    }

    pub fn folder_of(&self, node: NodeId) -> PathBuf {
        self.folder.join(node.to_string())
    }
}
