//! What a seed decides before the run begins: the fleet, its settings and its customers.

mod settings;

use meterline_client::Network;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId, LedgerId, PublicKey, SecretKey,
    ledger::{Admission, Genesis, GenesisAccount, GenesisHub, GenesisProvider},
};
use meterline_replica::Tuning;

pub use self::settings::Settings;
use crate::{
    dice::Dice,
    overload, relays,
    validators::{self, Script},
};

/// What each key that sends transactions starts with. It is more than any will ever need.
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
    /// A provider sells by orders, while its instances, its store and its hub fail. Every unit paid is work or credit.
    Orders,
    /// Only validators fail. One is not felt, two delay only roots, and one may be replaced.
    Validators,
    /// One hub is closed, drained and frozen in the midst of faults, and its payers move.
    Retire,
    /// After its faults, all of one hub's replicas are restored from an old backup.
    Restore,
    /// The same, and its operator overrides the anchors. The hub must stop at the first root that it lacks.
    ForcedRestore,
    /// Any set of machines goes back to a snapshot. A group that then lacks an anchor must not serve.
    Snapshots,
    /// A hub dies as in `dead-hub`, and a thief with its hot key tries what it can.
    Theft,
    /// One hub stays up through faults, and then dies for good.
    DeadHub,
    /// Replicas forget what they helped to commit, again and again. It tests the restart barrier.
    Amnesia,
    /// Followers fall behind, and meet other faults while they are sent the layers that have changed.
    CatchUp,
    /// Leaders turn sick and stay so, and replicas may be far apart. The 10 s must hold throughout.
    Gray,
    /// The seeds of `gray`, with steal time that fails a leader at `cpu` but not at `run`.
    MildSteal,
    /// The same faults, with distant replicas, tiny thresholds and one entry in flight. That carries
    /// less than the load, so every promise but the 10 s must hold.
    OneInFlight,
    /// One of two hubs is down for a while, and then only relays fail. The 10 s must hold throughout.
    Relays,
    /// A hub with a small CPU budget is offered four times its limit, and may lose its leader meanwhile.
    Overload,
    /// A split puts a minority of a hub's replicas and some of its relays on one side. The 10 s must hold throughout.
    Split,
    /// Syncs take up to 0.9 s on some or all of a hub's disks, and it may lose its leader meanwhile. The 10 s must hold throughout.
    SlowDisks,
    /// The same, with syncs of up to 2 s.
    SlowerDisks,
    /// The seeds of `amnesia`, with all replicas 200 ms apart.
    DistantAmnesia,
    /// A hub that uses most of its CPU budget loses its leader. The 10 s must hold throughout.
    NoRoom,
    /// A whole hub loses power, and returns to many providers that offer one, two or five times its limit.
    Backlog,
    /// The same, and the hub must use as much of its CPU budget as in `overload`.
    BacklogAtFullSpeed,
    /// A hub's replicas are added, promoted, moved and removed, in the midst of faults.
    Membership,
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

    /// Where a replica of the ledger takes hubs and validators.
    pub fn admitted_address(self, replica: usize) -> String {
        format!("{}:admitted", self.machine(replica))
    }
}

pub struct Payer {
    pub owner: SecretKey,
    pub signer: SecretKey,
    pub hub: HubId,
    pub deposit: Amount,
    /// Its first allowance of pairs.
    pub pairs: u32,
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
    pub hub_owners: Vec<SecretKey>,
    /// The four validators' keys, and the spare's.
    pub validator_keys: Vec<SecretKey>,
    pub validator_script: Script,
    pub relay_script: relays::Script,
    /// The providers' hot keys, and the cold keys that their earnings go to.
    pub providers: Vec<SecretKey>,
    pub payees: Vec<PublicKey>,
    /// A key with money and no role.
    pub stranger: SecretKey,
    pub payers: Vec<Payer>,
}

impl Scenario {
    pub fn draw(story: Story, dice: &mut Dice, relay_dice: &mut Dice) -> Self {
        let settings = Settings::of(story, dice);
        let count = if settings.is_overload() {
            overload::parties(&settings)
        } else {
            dice.roll(1..=4) as u32
        };
        let providers: Vec<_> = (0..count).map(|_| dice.key()).collect();
        let hubs_with_payers = if settings.hub_ends() { 1 } else { settings.hubs };
        let payers = (0..hubs_with_payers).flat_map(|hub| payers(HubId(hub), &settings, dice));
        let mut scenario = Self {
            payers: payers.collect(),
            settings,
            tuning: if settings.has_real_sizes() { Tuning::default() } else { tuning(dice) },
            genesis: Genesis::empty(dice.key().public()),
            ledger: LedgerId::default(),
            ledger_key: dice.key(),
            hub_keys: settings.hub_ids().map(|_| dice.key()).collect(),
            hub_owners: settings.hub_ids().map(|_| dice.key()).collect(),
            validator_keys: (0..=validators::SPARE).map(|_| dice.key()).collect(),
            validator_script: Script::draw(&settings, &mut dice.fork()),
            relay_script: relays::Script::draw(&settings, relay_dice),
            payees: providers.iter().map(|_| dice.key().public()).collect(),
            providers,
            stranger: dice.key(),
        };
        if settings.has_one_in_flight {
            scenario.tuning.entries_in_flight = 1;
        }
        if settings.falls_behind {
            scenario.tuning.checkpoint_floor_bytes = dice.pick(&[8 << 10, 64 << 10]);
        }
        scenario.genesis = scenario.write_genesis(dice.any());
        scenario.ledger = scenario.genesis.id();
        scenario
    }

    fn write_genesis(&self, salt: u64) -> Genesis {
        let owners = self.payers.iter().map(|payer| &payer.owner);
        let senders = owners.chain(&self.providers).chain(&self.hub_keys).chain(&self.hub_owners);
        let provider =
            |(key, &payee): (&SecretKey, _)| GenesisProvider { key: key.public(), payee };
        let validator = |(index, key)| validators::info(index, key);
        Genesis {
            salt,
            admin: self.genesis.admin,
            terms: self.settings.terms(),
            balances: senders.chain([&self.stranger]).map(|key| (key.public(), PURSE)).collect(),
            providers: self.providers.iter().zip(&self.payees).map(provider).collect(),
            validators: self.validator_keys.iter().enumerate().map(validator).collect(),
            hubs: self.settings.hub_ids().map(|hub| self.genesis_hub(hub)).collect(),
        }
    }

    fn genesis_hub(&self, hub: HubId) -> GenesisHub {
        let validators = self.validator_keys.iter().take(validators::COUNT);
        let group = Group::Hub(hub);
        let admission = Admission {
            key: self.hub_keys[usize::from(hub.0)].public(),
            owner: self.hub_owners[usize::from(hub.0)].public(),
            addresses: self.settings.client_addresses(group)[..self.settings.founders(group)]
                .into(),
            relays: self.relay_script.infos(),
            validators: validators.map(SecretKey::public).collect(),
            quorum: validators::QUORUM,
            max_pairs: self.settings.max_pairs,
        };
        let founders =
            self.payers.iter().filter(|payer| payer.hub == hub && payer.account.is_some());
        let account = |payer: &Payer| GenesisAccount {
            owner: payer.owner.public(),
            signer: payer.signer.public(),
            deposit: payer.deposit,
            pairs: payer.pairs,
        };
        GenesisHub { admission, accounts: founders.map(account).collect() }
    }

    pub fn network(&self) -> Network {
        let addresses = self.settings.client_addresses(Group::Ledger);
        let key = self.ledger_key.public();
        Network { ledger: self.ledger, key, addresses, proof_sources: Vec::new() }
    }

    /// The ledger as hubs and validators reach it.
    pub fn admitted_network(&self) -> Network {
        let replicas = 0..self.settings.ledger_replicas;
        let addresses = replicas.map(|replica| Group::Ledger.admitted_address(replica)).collect();
        Network { addresses, ..self.network() }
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
        scrub_interval_ms: dice.pick(&[100, 100, 500, 3_600_000]),
        ..Tuning::default()
    }
}

/// The first never runs dry, the second soon does, and the last is not in the genesis.
fn payers(hub: HubId, settings: &Settings, dice: &mut Dice) -> Vec<Payer> {
    if settings.is_overload() {
        return (0..overload::parties(settings))
            .map(|index| overload::payer(index, dice))
            .collect();
    }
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
        pairs: if index + 1 < count {
            dice.pick(&[1, 2, 1000, 1000])
        } else {
            settings.opening_pairs
        },
        withdraws: index == 0 || index == 2,
        account: (index + 1 < count).then_some(AccountId { hub, index: AccountIndex(index) }),
    };
    (0..count).map(payer).collect()
}
