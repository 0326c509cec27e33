//! Block 0, made by the same rules as any other, out of money that is minted for the purpose.

use meterline_protocol::{
    Amount, HubId, PublicKey,
    ledger::{BadGenesis, Failure, Genesis, GenesisAccount, Outcome, addresses_fit},
};

use super::{Book, Head};
use crate::check::is_weak;

impl Book {
    pub fn new(genesis: &Genesis) -> Result<Self, BadGenesis> {
        genesis.terms.check()?;
        supply(genesis).ok_or(BadGenesis::TooMuchMoney)?;
        let head = Head { ledger: genesis.id(), terms: genesis.terms, ..Head::default() };
        let mut book = Self { head, ..Self::default() };
        for &key in &genesis.providers {
            blame(key, strong(key).and_then(|()| book.register_provider(key)))?;
        }
        for (id, hub) in (0..).map(HubId).zip(&genesis.hubs) {
            let fit = addresses_fit(&hub.addresses).then_some(()).ok_or(Failure::BadAddresses);
            book.credit(hub.key, hub.bond);
            let register = |()| book.register_hub(hub.key, &hub.addresses, hub.bond);
            blame(hub.key, strong(hub.key).and(fit).and_then(register))?;
            for &GenesisAccount { owner, signer, deposit } in &hub.accounts {
                book.credit(owner, deposit);
                blame(owner, book.open(owner, id, signer, deposit))?;
            }
        }
        for &(key, amount) in &genesis.balances {
            book.credit(key, amount);
        }
        book.end_block();
        Ok(book)
    }
}

/// All the money there will ever be, unless that overflows.
fn supply(genesis: &Genesis) -> Option<Amount> {
    let balances = genesis.balances.iter().map(|(_, amount)| *amount);
    let bonds = genesis.hubs.iter().map(|hub| hub.bond);
    let deposits = genesis.hubs.iter().flat_map(|hub| &hub.accounts).map(|account| account.deposit);
    balances.chain(bonds).chain(deposits).try_fold(Amount::ZERO, Amount::checked_add)
}

fn strong(key: PublicKey) -> Result<(), Failure> {
    if is_weak(&key) { Err(Failure::WeakKey) } else { Ok(()) }
}

fn blame(key: PublicKey, outcome: Outcome) -> Result<(), BadGenesis> {
    outcome.map(drop).map_err(|failure| BadGenesis::Entry { key, failure })
}
