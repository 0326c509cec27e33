//! What a fleet is to consist of: the fleet file, which `docs/operations.md` describes.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use meterline_host::{Os, System, reserve};
use meterline_protocol::{
    Amount, PublicKey,
    ledger::{GenesisAccount, Terms},
};
use serde::Deserialize;

/// Below the ports that systems give to outgoing connections, so none takes a stopped node's.
const PORTS: std::ops::Range<u16> = 10_000..32_000;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub ledger: Vec<Site>,
    #[serde(rename = "hub")]
    pub hubs: Vec<HubPlan>,
    /// What nodes bind to, if not the hosts that others call them by.
    pub listen: Option<IpAddr>,
    pub epoch_ms: u64,
    /// Where hubs keep their leaves (R13): `s3://bucket/prefix`, or a folder that all replicas of a
    /// hub share. A relative one lies beside the nodes' folders.
    #[serde(default = "default_archive")]
    pub archive: String,
    #[serde(default)]
    pub terms: Terms,
    /// Who holds money at genesis, besides the deposits in `hubs`.
    #[serde(default)]
    pub balances: Vec<(PublicKey, Amount)>,
    /// Who is a provider at genesis, in the order of their ids.
    #[serde(default)]
    pub providers: Vec<PublicKey>,
    /// Merged into the `node.toml` of every hub replica.
    #[serde(default)]
    pub hub_tuning: toml::Table,
    /// Merged into the `node.toml` of every ledger replica.
    #[serde(default)]
    pub ledger_tuning: toml::Table,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HubPlan {
    pub replicas: Vec<Site>,
    /// The accounts that are open at genesis, in the order of their indexes.
    #[serde(skip)]
    pub accounts: Vec<GenesisAccount>,
}

/// Where one replica is: two addresses of the form `host:port`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    pub clients: String,
    pub peers: String,
}

impl Plan {
    pub fn read(path: &Path) -> Result<Self> {
        let shown = path.display();
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {shown}"))?;
        let plan: Self = toml::from_str(&text).with_context(|| format!("correct {shown}"))?;
        plan.check().with_context(|| format!("correct {shown}"))?;
        Ok(plan)
    }

    pub(crate) fn check(&self) -> Result<()> {
        self.terms.check()?;
        ensure!(self.epoch_ms > 0, "epoch_ms must be above 0");
        let mut taken = BTreeSet::new();
        for sites in self.hubs.iter().map(|hub| &hub.replicas).chain([&self.ledger]) {
            ensure!([1, 3, 5].contains(&sites.len()), "a group has 1, 3 or 5 replicas");
            for address in sites.iter().flat_map(|site| [&site.clients, &site.peers]) {
                port(address)?;
                ensure!(taken.insert(address), "{address} is given twice");
            }
        }
        Ok(())
    }

    /// A ledger of three replicas and `hubs` hubs of `replicas` each, on loopback, with short
    /// windows and nobody in it.
    pub fn local(hubs: u16, replicas: u8) -> Result<Self> {
        let mut free = free_addresses();
        let mut address = || free.next().context("there are not enough free ports on loopback");
        let mut sites = |count: u8| -> Result<Vec<Site>> {
            (0..count).map(|_| Ok(Site { clients: address()?, peers: address()? })).collect()
        };
        let ledger = sites(3)?;
        let hub = |_| Ok(HubPlan { replicas: sites(replicas)?, accounts: Vec::new() });
        Ok(Self {
            ledger,
            hubs: (0..hubs).map(hub).collect::<Result<_>>()?,
            listen: None,
            epoch_ms: 2000,
            archive: default_archive(),
            terms: Terms::local(),
            balances: Vec::new(),
            providers: Vec::new(),
            hub_tuning: toml::Table::new(),
            ledger_tuning: toml::Table::new(),
        })
    }
}

fn default_archive() -> String {
    "archive".into()
}

pub(crate) fn port(address: &str) -> Result<u16> {
    let port = address.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
    port.with_context(|| format!("`{address}` is not of the form host:port"))
}

/// On Linux all of 127/8 is loopback, so each fleet has an address to itself. Elsewhere, a random
/// first port keeps fleets apart.
fn free_addresses() -> impl Iterator<Item = String> {
    let [a, b, c, d, e, ..] = Os.random().to_le_bytes();
    let own = Ipv4Addr::new(127, a.max(1), b, c.clamp(1, 254));
    let host = if reserve((own, 0).into()).is_ok() { own } else { Ipv4Addr::LOCALHOST };
    let skip = usize::from(u16::from_le_bytes([d, e])) % PORTS.len();
    let ports = PORTS.cycle().skip(skip).take(PORTS.len());
    let free = ports.filter(move |&port| reserve((host, port).into()).is_ok());
    free.map(move |port| format!("{host}:{port}"))
}
