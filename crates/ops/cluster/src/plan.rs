//! What a fleet is to consist of: the fleet file, which `docs/operations.md` describes.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use meterline_host::{
    Os, System,
    address::{check_dialable, port},
    reserve,
};
use meterline_protocol::{
    Amount, HubId, PublicKey,
    ledger::{GenesisAccount, GenesisProvider, MAX_VALIDATORS, Terms},
    relay::MAX_RELAYS,
};
use serde::Deserialize;

use crate::{Group, NodeId};

/// How many replicas the ledger has, and how many validators there are, unless a file says.
pub const LEDGER_REPLICAS: usize = 3;
pub const VALIDATORS: usize = 4;

/// Below the ports that systems give to outgoing connections, so none takes a stopped node's.
const PORTS: std::ops::Range<u16> = 10_000..32_000;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub ledger: Vec<LedgerSite>,
    /// The validators. Each hub has those of one set.
    pub validators: Vec<ValidatorSite>,
    /// How many of a set must sign a root. By default it is two thirds, rounded up.
    pub quorum: Option<u8>,
    /// The relays, which all hubs share. A small fleet needs none.
    #[serde(default)]
    pub relays: Vec<RelaySite>,
    /// The key that admits hubs. By default, one is made.
    pub admin: Option<PublicKey>,
    #[serde(rename = "hub")]
    pub hubs: Vec<HubPlan>,
    /// What nodes bind their public ports to, if not the hosts that others call them by.
    pub listen: Option<IpAddr>,
    /// The same for their private ports. `listen` never applies to those.
    pub listen_private: Option<IpAddr>,
    pub epoch_ms: u64,
    /// What genesis gives the admin key, each validator, and each hub's hot key and owner key, so
    /// that they can pay fees.
    #[serde(default = "default_fee_money")]
    pub fee_money: Amount,
    #[serde(default)]
    pub terms: Terms,
    /// Who holds money at genesis, besides the deposits in `hubs`.
    #[serde(default)]
    pub balances: Vec<(PublicKey, Amount)>,
    /// Who is a provider at genesis, in the order of their ids.
    #[serde(default)]
    pub providers: Vec<GenesisProvider>,
    /// Merged into the `node.toml` of every hub replica.
    #[serde(default)]
    pub hub_tuning: toml::Table,
    /// Merged into the `node.toml` of every ledger replica.
    #[serde(default)]
    pub ledger_tuning: toml::Table,
    /// Merged into the `node.toml` of every validator.
    #[serde(default)]
    pub validator_tuning: toml::Table,
    /// Merged into the `node.toml` of every relay.
    #[serde(default)]
    pub relay_tuning: toml::Table,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HubPlan {
    pub replicas: Vec<Site>,
    /// The hub's cold key. By default, one is made.
    pub owner: Option<PublicKey>,
    /// The [set](ValidatorSite::set) of its validators.
    #[serde(default)]
    pub validator_set: u8,
    /// The most pairs that the hub may ever hold. A pair takes about 170 bytes at each replica.
    #[serde(default = "default_max_pairs")]
    pub max_pairs: u32,
    /// The accounts that are open at genesis, in the order of their indexes.
    #[serde(skip)]
    pub accounts: Vec<GenesisAccount>,
}

/// Where one replica is. Each address has the form `host:port`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    pub clients: String,
    /// Where a hub's replica serves only its relays and its operator.
    pub private: Option<String>,
    pub peers: String,
}

/// Where one replica of the ledger is.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerSite {
    pub clients: String,
    /// Where it serves only hubs and validators.
    pub admitted: String,
    pub peers: String,
}

/// Where one validator is, and what it keeps its leaves in.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorSite {
    /// Where it accepts hubs and other validators.
    pub hubs: String,
    /// Where it serves proofs to the public.
    pub proofs: String,
    /// The public half of its key, if its own operator has made one. By default, one is made.
    pub key: Option<PublicKey>,
    /// `s3://bucket/prefix`, which no other validator may share. By default it uses its folder.
    pub store: Option<String>,
    /// It serves only the hubs that name this set.
    #[serde(default)]
    pub set: u8,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelaySite {
    /// Where it accepts providers, as `host:port`.
    pub address: String,
    /// The public half of its key. By default, one is made.
    pub key: Option<PublicKey>,
}

impl HubPlan {
    pub fn addresses(&self) -> Vec<String> {
        self.replicas.iter().map(|site| site.clients.clone()).collect()
    }
}

impl Plan {
    pub fn read(path: &Path) -> Result<Self> {
        let shown = path.display();
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {shown}"))?;
        let plan: Self = meterline_host::settings::parse(&bytes, &["rpc"])
            .with_context(|| format!("correct {shown}"))?;
        plan.check().with_context(|| format!("correct {shown}"))?;
        Ok(plan)
    }

    pub(crate) fn check(&self) -> Result<()> {
        self.terms.check()?;
        ensure!(self.epoch_ms > 0, "epoch_ms must be above 0");
        let longest = self.terms.lease().as_millis() / 2;
        ensure!(
            u128::from(self.epoch_ms) <= longest,
            "epoch_ms must be at most {longest}, half of the lease"
        );
        for replicas in self.hubs.iter().map(|hub| hub.replicas.len()).chain([self.ledger.len()]) {
            ensure!([1, 3, 5].contains(&replicas), "a group has 1, 3 or 5 replicas");
        }
        self.check_validator_sets()?;
        self.check_accounts()?;
        let hubs = self.hubs.iter().flat_map(|hub| &hub.replicas);
        let hubs =
            hubs.flat_map(|site| [&site.clients, &site.peers].into_iter().chain(&site.private));
        let ledger = self.ledger.iter().flat_map(|it| [&it.clients, &it.admitted, &it.peers]);
        let validators = self.validators.iter().flat_map(|site| [&site.hubs, &site.proofs]);
        ensure!(self.relays.len() <= MAX_RELAYS, "list at most {MAX_RELAYS} relays");
        let relays = self.relays.iter().map(|site| &site.address);
        let mut taken = BTreeSet::new();
        for address in hubs.chain(ledger).chain(validators).chain(relays) {
            port(address)?;
            ensure!(taken.insert(address), "{address} is given twice");
        }
        self.dialled_addresses().into_iter().try_for_each(|it| check_dialable(it))?;
        for store in self.validators.iter().filter_map(|site| site.store.as_ref()) {
            ensure!(taken.insert(store), "two validators share the store {store}");
        }
        Ok(())
    }

    /// The ledger reads its genesis at every start, and would be slow to start if it did this.
    fn check_accounts(&self) -> Result<()> {
        let accounts = self.hubs.iter().flat_map(|hub| &hub.accounts);
        for key in BTreeSet::from_iter(accounts.flat_map(|it| [it.owner, it.signer])) {
            let is_strong = meterline_verify::Key::prepare(&key.0).is_some();
            ensure!(is_strong, "an account's key {key} is weak, so anyone could sign for it");
        }
        Ok(())
    }

    fn check_validator_sets(&self) -> Result<()> {
        ensure!((1..=255).contains(&self.validators.len()), "list 1 to 255 validators in all");
        let named = self.hubs.iter().map(|hub| hub.validator_set);
        for set in BTreeSet::from_iter(self.validators.iter().map(|site| site.set).chain(named)) {
            let count = self.validators_in(set).count();
            ensure!(
                (1..=MAX_VALIDATORS).contains(&count),
                "list 1 to {MAX_VALIDATORS} validators in set {set}"
            );
            ensure!(
                (count / 2 + 1..=count).contains(&self.quorum(set).into()),
                "the quorum must be a majority of the {count} validators in set {set}"
            );
        }
        Ok(())
    }

    /// All but those that are only listened at: a lone replica's port for peers, and private ports
    /// in a fleet without relays.
    fn dialled_addresses(&self) -> Vec<&String> {
        let mut dialled = Vec::from_iter(self.relays.iter().map(|site| &site.address));
        dialled.extend(self.validators.iter().flat_map(|site| [&site.hubs, &site.proofs]));
        for site in &self.ledger {
            dialled.extend([&site.clients, &site.admitted]);
            dialled.extend((self.ledger.len() > 1).then_some(&site.peers));
        }
        for HubPlan { replicas, .. } in &self.hubs {
            for site in replicas {
                dialled.push(&site.clients);
                dialled.extend((replicas.len() > 1).then_some(&site.peers));
                dialled.extend(site.private.as_ref().filter(|_| !self.relays.is_empty()));
            }
        }
        dialled
    }

    /// The places of one set's members among [`Self::validators`].
    pub fn validators_in(&self, set: u8) -> impl Iterator<Item = usize> {
        (0..self.validators.len()).filter(move |&place| self.validators[place].set == set)
    }

    pub fn quorum(&self, set: u8) -> u8 {
        self.quorum.unwrap_or((2 * self.validators_in(set).count()).div_ceil(3) as u8)
    }

    /// A ledger of three replicas, four validators, and `hubs` hubs of `replicas` each, on
    /// loopback, with nobody in it.
    pub fn local(hubs: u16, replicas: u8) -> Result<Self> {
        let mut free = free_addresses();
        Self::at(hubs, replicas, |_| {
            free.next().context("there are too few free ports on loopback")
        })
    }

    /// Gives each hub replica a private port on loopback.
    pub fn add_local_private_ports(&mut self) -> Result<()> {
        for site in self.hubs.iter_mut().flat_map(|hub| &mut hub.replicas) {
            site.private =
                Some(free_addresses().next().context("there is no free port on loopback")?);
        }
        Ok(())
    }

    /// Adds `count` relays on loopback. Where it can, it gives each an IP address of its own.
    pub fn add_local_relays(&mut self, count: usize) -> Result<()> {
        for _ in 0..count {
            let address = free_addresses().next().context("there is no free port on loopback")?;
            self.relays.push(RelaySite { address, key: None });
        }
        Ok(())
    }

    /// As [`Self::local`], with each address of each node taken from `address`.
    pub fn at(
        hubs: u16,
        replicas: u8,
        mut address: impl FnMut(NodeId) -> Result<String>,
    ) -> Result<Self> {
        let mut plan = Self {
            ledger: Vec::new(),
            validators: Vec::new(),
            quorum: None,
            relays: Vec::new(),
            admin: None,
            hubs: Vec::new(),
            listen: None,
            listen_private: None,
            epoch_ms: 2000,
            fee_money: default_fee_money(),
            terms: Terms::default(),
            balances: Vec::new(),
            providers: Vec::new(),
            hub_tuning: toml::Table::new(),
            ledger_tuning: toml::Table::new(),
            validator_tuning: toml::Table::new(),
            relay_tuning: toml::Table::new(),
        };
        for node in Group::Ledger.nodes(LEDGER_REPLICAS) {
            let site = LedgerSite {
                clients: address(node)?,
                admitted: address(node)?,
                peers: address(node)?,
            };
            plan.ledger.push(site);
        }
        for node in Group::Validators.nodes(VALIDATORS) {
            let site = ValidatorSite {
                hubs: address(node)?,
                proofs: address(node)?,
                key: None,
                store: None,
                set: 0,
            };
            plan.validators.push(site);
        }
        for hub in (0..hubs).map(HubId) {
            let site =
                |node| Ok(Site { clients: address(node)?, private: None, peers: address(node)? });
            plan.hubs.push(HubPlan {
                replicas: Group::Hub(hub)
                    .nodes(replicas.into())
                    .map(site)
                    .collect::<Result<_>>()?,
                owner: None,
                validator_set: 0,
                max_pairs: default_max_pairs(),
                accounts: Vec::new(),
            });
        }
        Ok(plan)
    }
}

/// At the default fee, this pays for a root every 30 s for nearly a year.
fn default_fee_money() -> Amount {
    Amount(1_000_000_000)
}

fn default_max_pairs() -> u32 {
    100_000_000
}

/// On Linux all of 127/8 is loopback, so each fleet has an address to itself. Elsewhere, a random
/// first port keeps fleets apart.
pub fn free_addresses() -> impl Iterator<Item = String> {
    let [a, b, c, d, e, ..] = Os.random().to_le_bytes();
    let own = Ipv4Addr::new(127, a.max(1), b, c.clamp(1, 254));
    let host = if reserve((own, 0).into()).is_ok() { own } else { Ipv4Addr::LOCALHOST };
    let skip = usize::from(u16::from_le_bytes([d, e])) % PORTS.len();
    let ports = PORTS.cycle().skip(skip).take(PORTS.len());
    let free = ports.filter(move |&port| reserve((host, port).into()).is_ok());
    free.map(move |port| format!("{host}:{port}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_hub_is_admitted_with_its_own_set_of_validators() {
        let mut plan = Plan::local(2, 1).unwrap();
        plan.hubs[1].validator_set = 7;
        assert!(plan.check().unwrap_err().to_string().contains("in set 7"));
        plan.validators[1].set = 7;
        assert!(Plan { quorum: Some(3), ..plan.clone() }.check().is_err());

        let genesis = plan.with_keys(|_| meterline_host::keyfile::generate()).unwrap().genesis;
        let keys = Vec::from_iter(genesis.validators.iter().map(|it| it.key));
        let [first, second] = [0, 1].map(|hub| genesis.hubs[hub].admission.clone());
        assert_eq!((first.validators, first.quorum), (vec![keys[0], keys[2], keys[3]], 2));
        assert_eq!((second.validators, second.quorum), (vec![keys[1]], 1));
    }

    #[test]
    fn no_fleet_is_founded_with_an_account_that_anyone_could_sign_for() {
        let (strong, weak) = (meterline_host::keyfile::generate().public(), PublicKey([0; 32]));
        for (owner, signer) in [(strong, strong), (strong, weak), (weak, strong)] {
            let mut plan = Plan::local(1, 1).unwrap();
            plan.hubs[0].accounts.push(GenesisAccount {
                owner,
                signer,
                deposit: Amount(1),
                pairs: 1,
            });
            let founded = plan.with_keys(|_| meterline_host::keyfile::generate());
            assert_eq!(founded.is_ok(), owner == signer);
        }
    }

    #[test]
    fn a_fleet_may_have_port_0_only_where_nobody_dials() {
        let check = |replicas, change: fn(&mut Site) -> &mut String| {
            let mut plan = Plan::local(1, replicas).unwrap();
            *change(&mut plan.hubs[0].replicas[0]) = "127.0.0.1:0".into();
            plan.check()
        };
        assert!(check(1, |site| &mut site.peers).is_ok());
        assert!(check(3, |site| &mut site.peers).is_err());
        assert!(check(1, |site| &mut site.clients).is_err());
    }
}
