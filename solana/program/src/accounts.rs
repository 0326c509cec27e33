//! The accounts that an instruction was given, and every check of them.
//!
//! Nothing is trusted for its place in the list. The program derives the address that it needs,
//! and looks for that.

use alloc::{boxed::Box, vec::Vec};
use core::{cell::RefCell, ops::Range};

use borsh::BorshSerialize;
use meterline_protocol::encode;
use meterline_solana_layout::{
    Address, Fault, Seed,
    data::{self, Table},
};
use pinocchio::{
    AccountView, ProgramResult, Resize,
    account::Ref,
    cpi::{self, Signer},
    sysvars::{Sysvar, rent::Rent},
};
use pinocchio_system::instructions::{Assign, Transfer};

use crate::{refuse, require};

pub struct Accounts {
    pub program: Address,
    pub payer: AccountView,
    all: Vec<AccountView>,
    /// The seeds whose addresses have been derived.
    derived: RefCell<Vec<(Seed, AccountView)>>,
    /// Those that [`Self::pay_rent`] must look at.
    grown: RefCell<Vec<AccountView>>,
}

pub fn address(account: &AccountView) -> Address {
    Address(account.address().to_bytes())
}

pub fn bytes(account: &AccountView) -> Ref<'_, [u8]> {
    account.try_borrow().expect("no write is under way")
}

impl Accounts {
    pub fn new(program: &pinocchio::Address, all: &[AccountView]) -> &'static Self {
        for (place, account) in all.iter().enumerate() {
            // Two views are equal if they are of one account.
            require(!all[..place].contains(account), Fault::REPEATED_ACCOUNT);
        }
        Box::leak(Box::new(Self {
            program: Address(program.to_bytes()),
            payer: *all.first().unwrap_or_else(|| refuse(Fault::MISSING_ACCOUNT)),
            all: all.to_vec(),
            derived: RefCell::default(),
            grown: RefCell::default(),
        }))
    }

    pub fn at(&self, address: &Address) -> AccountView {
        let address = pinocchio::Address::from(address.0);
        let found = self.all.iter().find(|account| *account.address() == address);
        *found.unwrap_or_else(|| refuse(Fault::MISSING_ACCOUNT))
    }

    /// Those that belong to the program. Only the program can have written to them.
    pub fn owned(&self) -> impl Iterator<Item = AccountView> {
        self.all.iter().copied().filter(|account| self.owns(account))
    }

    pub fn owns(&self, account: &AccountView) -> bool {
        account.owned_by(&self.program.0.into())
    }

    /// The account of `seed`. It is empty if it does not exist, whatever lamports were sent to it.
    #[inline(never)]
    pub fn of(&self, seed: Seed) -> AccountView {
        if let Some(&(_, account)) = self.derived.borrow().iter().find(|known| known.0 == seed) {
            return account;
        }
        let account = self.at(&seed.address(&self.program));
        let is_unused = account.owned_by(&pinocchio_system::ID) && account.is_data_empty();
        require(is_unused || self.owns(&account), Fault::WRONG_OWNER);
        self.derived.borrow_mut().push((seed, account));
        account
    }

    /// Calls another program with the signature of `seed`'s address.
    pub fn signed(
        &self,
        seed: Seed,
        call: impl FnOnce(&[Signer]) -> ProgramResult,
    ) -> ProgramResult {
        let mut joined = encode(&seed);
        joined.push(self.program.derive(&joined).1);
        let seeds = Vec::from_iter(joined.chunks(32).map(cpi::Seed::from));
        call(&[Signer::from(&seeds[..])])
    }

    /// Sets the only row of a table, and creates the account if need be.
    pub fn set(&self, seed: Seed, table: Table, value: &impl BorshSerialize) {
        self.edit(self.created(seed), table, 0, Some(&encode(value)));
    }

    #[inline(never)]
    pub fn created(&self, seed: Seed) -> AccountView {
        let account = self.of(seed);
        if !self.owns(&account) {
            let assign = Assign { account: &account, owner: &self.program.0.into() };
            self.signed(seed, |it| assign.invoke_signed(it)).expect("the account is not borrowed");
        }
        account
    }

    /// Sets or removes a row of one of the program's accounts.
    #[inline(never)]
    pub fn edit(&self, mut account: AccountView, table: Table, number: u32, value: Option<&[u8]>) {
        require(account.is_writable(), Fault::READ_ONLY);
        let (size, edits) =
            (account.data_len(), data::edits(&bytes(&account), table, number, value));
        for (range, new) in edits {
            splice(&mut account, range, &new).expect("an account grows by less than 10 KiB");
        }
        if account.data_len() > size && !self.grown.borrow().contains(&account) {
            self.grown.borrow_mut().push(account);
        }
    }

    /// Takes the rent of all that has grown from the payer, in one transfer. A transaction may make
    /// only 63 calls, so each account must take at most one.
    #[inline(never)]
    pub fn pay_rent(&self) -> ProgramResult {
        let (rent, mut head, mut lacking) = (Rent::get()?, self.of(Seed::Head), Vec::new());
        for account in self.grown.take() {
            let least = rent.try_minimum_balance(account.data_len())?;
            lacking.push((account, least.saturating_sub(account.lamports())));
        }
        Transfer { from: &self.payer, to: &head, lamports: lacking.iter().map(|it| it.1).sum() }
            .invoke()?;
        for (mut account, lamports) in lacking {
            head.set_lamports(head.lamports() - lamports);
            account.set_lamports(account.lamports() + lamports);
        }
        Ok(())
    }
}

fn splice(account: &mut AccountView, range: Range<usize>, new: &[u8]) -> ProgramResult {
    let (before, end) = (account.data_len(), range.start + new.len());
    if end != range.end {
        let after = before - range.end + end;
        account.resize(before.max(after))?;
        account.try_borrow_mut()?.copy_within(range.end..before, end);
        account.resize(after)?;
    }
    account.try_borrow_mut()?[range.start..end].copy_from_slice(new);
    Ok(())
}
