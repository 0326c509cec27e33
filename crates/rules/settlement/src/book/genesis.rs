//! Block 0. It passes the same checks as any other block, but its money is minted and it pays no
//! fees.

use meterline_protocol::{
    Amount, HubId, PublicKey,
    ledger::{BadGenesis, Failure, Genesis, GenesisAccount, GenesisProvider},
};

use super::{Book, Head};
use crate::check::{check_admission, check_validator, is_weak};

impl Book {
    pub fn new(genesis: &Genesis) -> Result<Self, BadGenesis> {
        genesis.terms.check()?;
        supply(genesis).ok_or(BadGenesis::TooMuchMoney)?;
        check_key(genesis.admin)?;
        let head = Head {
            ledger: genesis.id(),
            admin: Some(genesis.admin),
            terms: genesis.terms,
            ..Head::default()
        };
        let mut book = Self { head, ..Self::default() };
        for &GenesisProvider { key, payee } in &genesis.providers {
            check_key(key)?;
            if payee != key {
                check_key(payee)?;
            }
            book.check_unused(&key, None).map_err(refused(key))?;
            book.add_provider(key, payee);
        }
        for validator in &genesis.validators {
            let key = validator.key;
            check_key(key)?;
            check_validator(&validator.address, &validator.proof_address).map_err(refused(key))?;
            book.validators.insert(key, validator.clone());
        }
        for (id, hub) in (0..).map(HubId).zip(&genesis.hubs) {
            let key = hub.admission.key;
            check_admission(&hub.admission).map_err(refused(key))?;
            book.admit_hub(genesis.admin, &hub.admission).map_err(refused(key))?;
            for &GenesisAccount { owner, signer, deposit, pairs } in &hub.accounts {
                book.check_new_account(owner, id, signer, deposit).map_err(refused(owner))?;
                book.add_account(owner, id, signer, deposit, pairs);
            }
        }
        // A weak key can send no transaction, so money on one is lost and harms nobody else.
        for &(key, amount) in &genesis.balances {
            book.credit(key, amount);
        }
        book.end_block();
        Ok(book)
    }
}

/// All the money that there will ever be, unless that overflows.
fn supply(genesis: &Genesis) -> Option<Amount> {
    let balances = genesis.balances.iter().map(|(_, amount)| *amount);
    let deposits = genesis.hubs.iter().flat_map(|hub| &hub.accounts).map(|account| account.deposit);
    balances.chain(deposits).try_fold(Amount::ZERO, Amount::checked_add)
}

fn check_key(key: PublicKey) -> Result<(), BadGenesis> {
    if is_weak(&key) { Err(refused(key)(Failure::WeakKey)) } else { Ok(()) }
}

fn refused(key: PublicKey) -> impl Fn(Failure) -> BadGenesis {
    move |failure| BadGenesis::Entry { key, failure }
}
