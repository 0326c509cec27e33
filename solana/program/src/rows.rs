//! The book's rows, in the instruction's accounts.

use alloc::vec::Vec;

use meterline_protocol::{AccountId, ProviderId};
use meterline_settlement::{Key, Storage};
use meterline_solana_layout::{
    Fault, Holder, Place, Rent, Seed,
    data::{self, Table},
};
use pinocchio::AccountView;

use crate::{
    accounts::{Accounts, bytes},
    refuse,
};

pub struct Rows {
    pub accounts: &'static Accounts,
    /// The rent of any pair that this instruction creates.
    pub pair_rent: Rent,
}

impl Rows {
    fn find(&self, holder: Holder) -> AccountView {
        match holder {
            Holder::Seed(seed) => self.accounts.of(seed),
            Holder::Account(id) => self.by_id(id).unwrap_or_else(|| refuse(Fault::MISSING_ACCOUNT)),
        }
    }

    fn by_id(&self, id: AccountId) -> Option<AccountView> {
        self.accounts.owned().find(|it| data::read(&bytes(it), Table::AccountId) == Some(id))
    }
}

impl Storage for Rows {
    fn read(&self, key: Key) -> Option<Vec<u8>> {
        let Place { holder, table, number } = Place::of(key);
        data::get(&bytes(&self.find(holder)), table, number).map(Vec::from)
    }

    fn write(&self, key: Key, value: Option<&[u8]>) {
        let Place { holder, table, number } = Place::of(key);
        let account = self.find(holder);
        if data::get(&bytes(&account), table, number) == value {
            return;
        }
        if let Holder::Seed(seed) = holder
            && !self.accounts.owns(&account)
        {
            self.accounts.created(seed);
            if let Seed::Pair(..) = seed {
                self.accounts.set(seed, Table::Rent, &self.pair_rent);
            }
        }
        self.accounts.edit(account, table, number, value);
    }

    fn reaches(&self, account: AccountId) -> bool {
        self.by_id(account).is_some()
    }

    fn first_reserving(&self, account: AccountId) -> Option<ProviderId> {
        data::first(&bytes(&self.find(Holder::Account(account))), Table::Reserving).map(ProviderId)
    }
}
