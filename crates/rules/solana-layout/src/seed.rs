//! The program's accounts, and which of them holds each row of the book.

use borsh::BorshSerialize;
use meterline_protocol::{AccountId, HubId, ProviderId, PublicKey, encode, ledger::TransactionId};
use meterline_settlement::Key;

use crate::{Address, data::Table};

/// One of the program's accounts. Its address is derived from this value's encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub enum Seed {
    Head,
    /// The token account that holds all the money. It is its own authority.
    Vault,
    /// Shows that a transaction was executed, until it has expired.
    Mark(TransactionId),
    Balance(PublicKey),
    Validator(PublicKey),
    Hub(HubId),
    HubName(PublicKey),
    Roots(HubId),
    Provider(ProviderId),
    ProviderName(PublicKey),
    /// A payer's account. The seed omits its index, which is not known before it opens.
    Account {
        owner: PublicKey,
        hub: HubId,
        signer: PublicKey,
    },
    /// What was presented or reserved for a pair, after a freeze.
    Pair(AccountId, ProviderId),
    /// A provider's refunds to one signer.
    Repaid(ProviderId, PublicKey),
}

impl Seed {
    pub fn address(&self, program: &Address) -> Address {
        program.derive(&encode(self)).0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    Seed(Seed),
    /// The [`Seed::Account`] whose [`Table::AccountId`] holds this id.
    Account(AccountId),
}

/// Where a row is: in which account, in which of its tables, and under which number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub holder: Holder,
    pub table: Table,
    pub number: u32,
}

impl Place {
    pub fn of(key: Key) -> Self {
        let at = |seed, table, number| Self { holder: Holder::Seed(seed), table, number };
        let of_account = |id, table, number| Self { holder: Holder::Account(id), table, number };
        match key {
            Key::Counts => at(Seed::Head, Table::Counts, 0),
            Key::Balance(key) => at(Seed::Balance(key), Table::Balance, 0),
            Key::Validator(key) => at(Seed::Validator(key), Table::Validator, 0),
            Key::Hub(hub) => at(Seed::Hub(hub), Table::Hub, 0),
            Key::Paused(hub) => at(Seed::Hub(hub), Table::Paused, 0),
            Key::HubId(key) => at(Seed::HubName(key), Table::HubId, 0),
            Key::Root((hub, epoch)) => at(Seed::Roots(hub), Table::Roots, epoch.0),
            Key::Provider(id) => at(Seed::Provider(id), Table::Provider, 0),
            Key::ProviderId(key) => at(Seed::ProviderName(key), Table::ProviderId, 0),
            Key::ReplacedKey(key) => at(Seed::ProviderName(key), Table::ReplacedKey, 0),
            Key::Paid((id, hub)) => at(Seed::Provider(id), Table::Paid, hub.0.into()),
            Key::Recovered((hub, id)) => at(Seed::Provider(id), Table::Recovered, hub.0.into()),
            Key::AccountId((owner, hub, signer)) => {
                at(Seed::Account { owner, hub, signer }, Table::AccountId, 0)
            }
            Key::Repaid((id, signer)) => at(Seed::Repaid(id, signer), Table::Repaid, 0),
            Key::Float(id) => at(Seed::Provider(id), Table::Float, 0),
            Key::Refunded((id, provider)) => of_account(id, Table::Refunded, provider.0),
            Key::Secured((id, provider)) => of_account(id, Table::Secured, provider.0),
            Key::Account(id) => of_account(id, Table::Account, 0),
            Key::Moves(id) => of_account(id, Table::Moves, 0),
            Key::Charged(id) => of_account(id, Table::Charged, 0),
            Key::Reserving((id, provider)) => of_account(id, Table::Reserving, provider.0),
            Key::Presented((id, provider)) => at(Seed::Pair(id, provider), Table::Presented, 0),
            Key::Reserved((provider, id)) => at(Seed::Pair(id, provider), Table::Reserved, 0),
            Key::FreeToSettle((id, provider)) => {
                at(Seed::Pair(id, provider), Table::FreeToSettle, 0)
            }
        }
    }
}
