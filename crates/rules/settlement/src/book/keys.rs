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
            .chain(of(&self.paid, Key::Paid))
            .chain(of(&self.accounts, Key::Account))
            .chain(of(&self.account_ids, Key::AccountId))
            .chain(of(&self.exits.recovered, Key::Recovered))
            .chain(of(&self.exits.charged, Key::Charged))
            .chain(of(&self.exits.presented, Key::Presented))
            .chain(of(&self.exits.reservations.by_account, Key::Reserving))
            .chain(of(&self.exits.reservations.totals, Key::Reserved))
            .chain(of(&self.exits.reservations.free_to_settle, Key::FreeToSettle))
    }
}
