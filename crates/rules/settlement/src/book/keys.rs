//! The book as separate rows, which is how a chain stores it.

use alloc::vec::Vec;

use meterline_protocol::{AccountId, Epoch, HubId, ProviderId, PublicKey};

/// One row of one table. Its value is encoded as in the mock's checkpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    /// How many hubs, live hubs and providers there are, as three `u32`.
    Counts,
    Balance(PublicKey),
    Validator(PublicKey),
    Hub(HubId),
    /// The hub that has this hot key.
    HubId(PublicKey),
    Root((HubId, Epoch)),
    Provider(ProviderId),
    /// The provider that has this hot key.
    ProviderId(PublicKey),
    Paid((ProviderId, HubId)),
    Recovered((HubId, ProviderId)),
    Account(AccountId),
    /// The account with this owner, hub and signer.
    AccountId((PublicKey, HubId, PublicKey)),
    Charged(AccountId),
    /// That the pair has a reserved total. These are listed by account.
    Reserving((AccountId, ProviderId)),
    Presented((AccountId, ProviderId)),
    Reserved((ProviderId, AccountId)),
    FreeToSettle((AccountId, ProviderId)),
    /// That the hub turns new accounts away.
    Paused(HubId),
    /// The provider whose hot key this was.
    ReplacedKey(PublicKey),
    Moves(AccountId),
    /// What this provider has refunded to this signer.
    Repaid((ProviderId, PublicKey)),
    Float(ProviderId),
    /// What has gone back to this account from this provider.
    Refunded((AccountId, ProviderId)),
    /// What this account has paid this provider, if that was by a presented receipt.
    Secured((AccountId, ProviderId)),
}

/// Where a program keeps the rows. If a row is out of its reach, it must abort the transaction.
/// Were such a row read as absent, leaving out a pair would pay its receipt twice.
pub trait Storage {
    /// An account's rows are asked for only if the account exists.
    fn read(&self, key: Key) -> Option<Vec<u8>>;
    /// `None` removes the row. A new account's [`Key::AccountId`] comes before its other rows.
    fn write(&self, key: Key, value: Option<&[u8]>);
    /// Whether this account is within reach. If it is not, it may exist all the same.
    fn reaches(&self, account: AccountId) -> bool;
    /// The least provider that has a [`Key::Reserving`] with this account.
    fn first_reserving(&self, account: AccountId) -> Option<ProviderId>;
}

#[cfg(not(target_arch = "bpf"))]
impl super::Book {
    /// Takes over one row of a [`Storage`]. No feed hears of it.
    pub fn set_row(&mut self, key: Key, value: &[u8]) -> std::io::Result<()> {
        fn set<K: Ord + Clone, V: Clone + borsh::BorshDeserialize>(
            table: &mut imbl::OrdMap<K, V>,
            key: K,
            value: &[u8],
        ) -> std::io::Result<()> {
            borsh::from_slice(value).map(|value| drop(table.insert(key, value)))
        }

        let reservations = &mut self.exits.reservations;
        match key {
            Key::Counts | Key::HubId(_) => Ok(()),
            Key::Balance(at) => set(&mut self.balances, at, value),
            Key::Validator(at) => set(&mut self.validators, at, value),
            Key::Hub(at) => set(&mut self.hubs, at, value),
            Key::Paused(at) => set(&mut self.paused, at, value),
            Key::Root(at) => set(&mut self.roots, at, value),
            Key::Provider(at) => set(&mut self.providers, at, value),
            Key::ProviderId(at) => set(&mut self.provider_ids, at, value),
            Key::ReplacedKey(at) => set(&mut self.replaced_keys, at, value),
            Key::Moves(at) => set(&mut self.moves, at, value),
            Key::Repaid(at) => set(&mut self.repaid, at, value),
            Key::Float(at) => set(&mut self.floats.all, at, value),
            Key::Refunded(at) => set(&mut self.floats.refunded, at, value),
            Key::Secured(at) => set(&mut self.floats.secured, at, value),
            Key::Paid(at) => set(&mut self.paid, at, value),
            Key::Account(at) => set(&mut self.accounts, at, value),
            Key::AccountId(at) => set(&mut self.account_ids, at, value),
            Key::Recovered(at) => set(&mut self.exits.recovered, at, value),
            Key::Charged(at) => set(&mut self.exits.charged, at, value),
            Key::Presented(at) => set(&mut self.exits.presented, at, value),
            Key::Reserving(at) => set(&mut reservations.by_account, at, value),
            Key::Reserved(at) => set(&mut reservations.totals, at, value),
            Key::FreeToSettle(at) => set(&mut reservations.free_to_settle, at, value),
        }
    }

    /// All that a [`Storage`] holds once it has executed what this book has.
    pub fn rows(&self) -> impl Iterator<Item = (Key, Vec<u8>)> {
        use meterline_protocol::encode;

        fn of<K: Ord + Copy, V: borsh::BorshSerialize>(
            table: &imbl::OrdMap<K, V>,
            key: fn(K) -> Key,
        ) -> impl Iterator<Item = (Key, Vec<u8>)> {
            table.iter().map(move |(at, value)| (key(*at), encode(value)))
        }

        let (hubs, live) = self.hub_counts();
        let counts = [hubs as u32, live as u32, self.provider_count()];
        let counts = (counts != [0; 3]).then(|| (Key::Counts, encode(&counts)));
        let hub_ids = self.hubs.iter().map(|(id, hub)| (Key::HubId(hub.key), encode(id)));
        hub_ids
            .chain(counts)
            .chain(of(&self.balances, Key::Balance))
            .chain(of(&self.validators, Key::Validator))
            .chain(of(&self.hubs, Key::Hub))
            .chain(of(&self.paused, Key::Paused))
            .chain(of(&self.roots, Key::Root))
            .chain(of(&self.providers, Key::Provider))
            .chain(of(&self.provider_ids, Key::ProviderId))
            .chain(of(&self.replaced_keys, Key::ReplacedKey))
            .chain(of(&self.moves, Key::Moves))
            .chain(of(&self.repaid, Key::Repaid))
            .chain(of(&self.paid, Key::Paid))
            .chain(of(&self.accounts, Key::Account))
            .chain(of(&self.account_ids, Key::AccountId))
            .chain(of(&self.floats.all, Key::Float))
            .chain(of(&self.floats.refunded, Key::Refunded))
            .chain(of(&self.floats.secured, Key::Secured))
            .chain(of(&self.exits.recovered, Key::Recovered))
            .chain(of(&self.exits.charged, Key::Charged))
            .chain(of(&self.exits.presented, Key::Presented))
            .chain(of(&self.exits.reservations.by_account, Key::Reserving))
            .chain(of(&self.exits.reservations.totals, Key::Reserved))
            .chain(of(&self.exits.reservations.free_to_settle, Key::FreeToSettle))
    }
}
