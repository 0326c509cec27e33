//! Where a fleet's files are, and what its nodes are called.

use std::{
    fmt, fs,
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::{Context, Result};
use meterline_client::Network;
use meterline_protocol::{HubId, PublicKey, ledger::Genesis};

pub(crate) const CONFIG: &str = "node.toml";
pub(crate) const DATA: &str = "data";
pub(crate) const NETWORK: &str = "network.toml";
pub(crate) const GENESIS: &str = "genesis.bin";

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

impl FromStr for NodeId {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let parse = || {
            let (group, replica) = name.split_once('-')?;
            let group = match group {
                "ledger" => Group::Ledger,
                hub => Group::Hub(HubId(hub.strip_prefix("hub")?.parse().ok()?)),
            };
            Some(Self { group, replica: replica.parse().ok()? })
        };
        parse().ok_or_else(|| "a node is named like ledger-2 or hub0-1".into())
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
    /// Finds again what [`Plan::write`](crate::Plan::write) left in `folder`.
    pub fn read(folder: &Path) -> Result<Self> {
        let folder = std::path::absolute(folder)?;
        let network = Network::read(folder.join(NETWORK))?;
        let path =
            folder.join(NodeId { group: Group::Ledger, replica: 0 }.to_string()).join(GENESIS);
        let genesis = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self::new(folder, network, &Genesis::from_bytes(&genesis)?))
    }

    pub(crate) fn new(folder: PathBuf, network: Network, genesis: &Genesis) -> Self {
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
}
