//! What a fleet is to consist of.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result};
use meterline_host::{Os, System};
use meterline_protocol::{
    Amount, PublicKey,
    ledger::{GenesisAccount, Terms},
};

/// Below the ports that systems give to outgoing connections, so none takes a stopped node's.
const PORTS: std::ops::Range<u16> = 10_000..32_000;

#[derive(Clone, Debug)]
pub struct Plan {
    pub ledger: Vec<Site>,
    pub hubs: Vec<HubPlan>,
    pub epoch_ms: u64,
    pub terms: Terms,
    /// Who holds money at genesis, besides the deposits in `hubs`.
    pub balances: Vec<(PublicKey, Amount)>,
    /// Who is a provider at genesis, in the order of their ids.
    pub providers: Vec<PublicKey>,
    /// Merged into the `node.toml` of every hub replica.
    pub hub_tuning: toml::Table,
    /// Merged into the `node.toml` of every ledger replica.
    pub ledger_tuning: toml::Table,
}

#[derive(Clone, Debug)]
pub struct HubPlan {
    pub replicas: Vec<Site>,
    /// The accounts that are open at genesis, in the order of their indexes.
    pub accounts: Vec<GenesisAccount>,
}

/// Where one replica is: two addresses of the form `host:port`.
#[derive(Clone, Debug)]
pub struct Site {
    pub clients: String,
    pub peers: String,
}

impl Plan {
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
            epoch_ms: 2000,
            terms: Terms::local(),
            balances: Vec::new(),
            providers: Vec::new(),
            hub_tuning: toml::Table::new(),
            ledger_tuning: toml::Table::new(),
        })
    }
}

/// On Linux all of 127/8 is loopback, so each fleet has an address to itself. Elsewhere, a random
/// first port keeps fleets apart.
fn free_addresses() -> impl Iterator<Item = String> {
    let [a, b, c, d, e, ..] = Os.random().to_le_bytes();
    let own = Ipv4Addr::new(127, a.max(1), b, c.clamp(1, 254));
    let host = if TcpListener::bind((own, 0)).is_ok() { own } else { Ipv4Addr::LOCALHOST };
    let skip = usize::from(u16::from_le_bytes([d, e])) % PORTS.len();
    let ports = PORTS.cycle().skip(skip).take(PORTS.len());
    let free = ports.filter(move |&port| TcpListener::bind((host, port)).is_ok());
    free.map(move |port| format!("{host}:{port}"))
}
