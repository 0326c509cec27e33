//! What a seed decides before the run begins: the fleet, its settings and its customers.

use std::sync::Arc;

use meterline_archive::Memory;
use meterline_client::Network;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId, LedgerId, SecretKey,
    ledger::{Genesis, GenesisAccount, GenesisHub, Terms},
};
use meterline_replica::Tuning;

use crate::{
    dice::Dice,
    world::{Millis, Weather},
};

/// What each payer has on the ledger besides its deposit. More than it will ever top up.
pub const PURSE: Amount = Amount(1 << 40);
/// A retry horizon that no run reaches.
pub const ENDLESS_HORIZON: u32 = 1 << 16;

/// What a run is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Story {
    /// Every promise holds through faults.
    Faults,
    /// The same, with the ways of a busy hub: batches are lent, and payers are held back.
    Busy,
    /// One hub meets demands through faults, and then dies for good.
    DeadHub,
    /// Replicas forget what they helped to commit, again and again. It tests the restart barrier.
    Amnesia,
}

/// A set of replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Group {
    Ledger,
    Hub(HubId),
}

impl Group {
    /// The name of a replica's machine.
    pub fn machine(self, replica: usize) -> String {
        match self {
            Self::Ledger => format!("ledger-{replica}"),
            Self::Hub(hub) => format!("hub{hub}-{replica}"),
        }
    }

    pub fn client_address(self, replica: usize) -> String {
        format!("{}:clients", self.machine(replica))
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// One fault at a time, on a minority, so that the promised 10 s must hold throughout.
    pub gentle: bool,
    pub busy: bool,
    /// Every episode is aimed at the restart barrier.
    pub amnesia: bool,
    pub tick: Millis,
    pub weather: Weather,
    pub sync_ms: Millis,
    pub hubs: u16,
    pub hub_replicas: usize,
    pub ledger_replicas: usize,
    pub epoch_ms: Millis,
    pub lease_s: u32,
    pub retry_horizon: u32,
    /// When the last fault has ended.
    pub calm_at: Millis,
    /// When the hub dies for good, if it does.
    pub dies_at: Option<Millis>,
}

impl Settings {
    fn draw(dice: &mut Dice) -> Self {
        let gentle = dice.chance(0.15);
        let (sizes, loss, lease_s): (&[usize], _, _) = match gentle {
            true => (&[3, 3, 5], 0.0, 600),
            false => {
                (&[1, 3, 3, 3, 5, 5], dice.pick(&[0.0, 0.0, 0.002]), dice.pick(&[600, 600, 8]))
            }
        };
        Self {
            gentle,
            busy: false,
            amnesia: false,
            tick: dice.pick(&[2, 5, 5, 10]),
            weather: Weather { max_delay: dice.pick(&[0, 5, 20]), loss },
            sync_ms: dice.pick(&[0, 4, 12, 30]),
            hubs: dice.pick(&[1, 1, 1, 2]),
            hub_replicas: dice.pick(sizes),
            ledger_replicas: dice.pick(sizes),
            epoch_ms: dice.pick(&[500, 2000, 4000]),
            lease_s,
            retry_horizon: dice.pick(&[2, 40, ENDLESS_HORIZON, ENDLESS_HORIZON]),
            calm_at: dice.roll(15_000..=if gentle { 60_000 } else { 40_000 }),
            dies_at: None,
        }
    }

    /// The hub has half a minute after the faults to answer what it owes.
    fn with_a_death(self, dice: &mut Dice) -> Self {
        let dies_at = Some(self.calm_at + dice.roll(30_000..=34_000));
        Self { hubs: 1, lease_s: dice.pick(&[8, 20]), dies_at, ..self }
    }

    fn with_amnesia(self, dice: &mut Dice) -> Self {
        Self {
            amnesia: true,
            gentle: false,
            hubs: 1,
            hub_replicas: dice.pick(&[3, 3, 3, 5]),
            ledger_replicas: 1,
            ..self
        }
    }

    pub fn terms(&self) -> Terms {
        let terms = Terms { lease_s: self.lease_s, ..Terms::local() };
        // A hub with most replicas down is not up, so the windows outlast faults that are not gentle.
        let (answer, silence) = if self.gentle { (15, 20) } else { (30, 35) };
        // Demands are free, so that balances show payments alone.
        let (backlog, presentation, page_fee) = (2, 12, Amount::ZERO);
        match self.dies_at {
            Some(_) => {
                Terms { finality: 3, answer, silence, backlog, presentation, page_fee, ..terms }
            }
            None => terms,
        }
    }

    /// When the dead hub's replicas start again, well after its freeze.
    pub fn haunts_at(&self) -> Option<Millis> {
        Some(self.dies_at? + Millis::from(self.terms().silence) * 2000 + 10_000)
    }

    pub fn groups(&self) -> impl Iterator<Item = Group> + use<> {
        self.hub_ids().map(Group::Hub).chain([Group::Ledger])
    }

    pub fn hub_ids(&self) -> impl Iterator<Item = HubId> + use<> {
        (0..self.hubs).map(HubId)
    }

    pub fn replicas(&self, group: Group) -> usize {
        if group == Group::Ledger { self.ledger_replicas } else { self.hub_replicas }
    }

    /// Every replica of every group.
    pub fn members(&self) -> impl Iterator<Item = (Group, usize)> {
        self.groups()
            .flat_map(|group| (0..self.replicas(group)).map(move |replica| (group, replica)))
    }

    pub fn client_addresses(&self, group: Group) -> Vec<String> {
        (0..self.replicas(group)).map(|replica| group.client_address(replica)).collect()
    }
}

pub struct Payer {
    pub owner: SecretKey,
    pub signer: SecretKey,
    pub hub: HubId,
    pub deposit: Amount,
    /// Of a hub's payers that may run dry only one does, which keeps the checker's search short.
    pub withdraws: bool,
    /// `None` for one that opens its account during the run.
    pub account: Option<AccountId>,
}

pub struct Scenario {
    pub settings: Settings,
    pub tuning: Tuning,
    pub genesis: Genesis,
    pub ledger: LedgerId,
    pub ledger_key: SecretKey,
    pub hub_keys: Vec<SecretKey>,
    pub providers: Vec<SecretKey>,
    pub payers: Vec<Payer>,
    pub archive: Arc<Memory>,
}

impl Scenario {
    pub fn draw(story: Story, dice: &mut Dice) -> Self {
        let settings = match story {
            Story::Faults => Settings::draw(dice),
            Story::Busy => Settings { busy: true, ..Settings::draw(dice) },
            Story::DeadHub => Settings::draw(dice).with_a_death(dice),
            Story::Amnesia => Settings::draw(dice).with_amnesia(dice),
        };
        let hub_keys: Vec<_> = settings.hub_ids().map(|_| dice.key()).collect();
        let providers: Vec<_> = (0..dice.roll(1..=4)).map(|_| dice.key()).collect();
        let payers: Vec<_> = settings.hub_ids().flat_map(|hub| payers(hub, dice)).collect();
        let terms = settings.terms();
        let hub = |(hub, key): (HubId, &SecretKey)| GenesisHub {
            key: key.public(),
            addresses: settings.client_addresses(Group::Hub(hub)),
            bond: terms.bond,
            accounts: (payers.iter().filter(|payer| payer.hub == hub && payer.account.is_some()))
                .map(|Payer { owner, signer, deposit, .. }| GenesisAccount {
                    owner: owner.public(),
                    signer: signer.public(),
                    deposit: *deposit,
                })
                .collect(),
        };
        let genesis = Genesis {
            salt: dice.any(),
            terms,
            balances: payers.iter().map(|payer| (payer.owner.public(), PURSE)).collect(),
            providers: providers.iter().map(SecretKey::public).collect(),
            hubs: settings.hub_ids().zip(&hub_keys).map(hub).collect(),
        };
        let (ledger, ledger_key) = (genesis.id(), dice.key());
        Self {
            settings,
            tuning: tuning(dice),
            genesis,
            ledger,
            ledger_key,
            hub_keys,
            providers,
            payers,
            archive: Arc::default(),
        }
    }

    pub fn network(&self) -> Network {
        let addresses = self.settings.client_addresses(Group::Ledger);
        Network { ledger: self.ledger, key: self.ledger_key.public(), addresses, archive: None }
    }
}

/// Sizes are tiny, so that logs are purged, read back from disk, and replaced by checkpoints.
fn tuning(dice: &mut Dice) -> Tuning {
    Tuning {
        streams: dice.pick(&[1, 2, 6]),
        entries_in_flight: dice.pick(&[1, 3, 8]),
        segment_bytes: dice.pick(&[2 << 10, 16 << 10, 1 << 20]),
        cache_bytes: dice.pick(&[0, 4 << 10, 1 << 20]),
        checkpoint_floor_bytes: dice.pick(&[1 << 10, 8 << 10, 1 << 20]),
        checkpoint_bytes_per_s: dice.pick(&[32 << 10, 256 << 20]),
        ..Tuning::default()
    }
}

/// The first never runs dry, the second soon does, and the last is not in the genesis.
fn payers(hub: HubId, dice: &mut Dice) -> Vec<Payer> {
    let count = dice.roll(3..=5) as u32;
    let payer = |index| Payer {
        owner: dice.key(),
        signer: dice.key(),
        hub,
        deposit: Amount(match index {
            0 => 1 << 30,
            1 => dice.roll(1..=1000),
            _ => dice.roll(1..=8000),
        }),
        withdraws: index == 0 || index == 2,
        account: (index + 1 < count).then_some(AccountId { hub, index: AccountIndex(index) }),
    };
    (0..count).map(payer).collect()
}
