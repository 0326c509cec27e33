//! The token account that holds all balances and pools.
//!
//! Every call goes to the fixed address of SPL Token, which checks that both accounts are of one
//! mint. A mint's supply is a `u64`, so no sum of balances and pools can overflow.

use meterline_protocol::Amount;
use meterline_solana_layout::{Address, Fault, Seed};
use pinocchio::{AccountView, ProgramResult};
use pinocchio_system::create_account_with_minimum_balance_signed as create_account;
use pinocchio_token::instructions::{InitializeAccount3, Transfer};

use crate::{accounts::Accounts, require};

const TOKEN_ACCOUNT_BYTES: usize = 165;

fn vault(accounts: &Accounts) -> AccountView {
    accounts.at(&Seed::Vault.address(&accounts.program))
}

fn of_tokens(account: AccountView) -> AccountView {
    require(account.owned_by(&pinocchio_token::ID), Fault::WRONG_OWNER);
    account
}

/// A transfer from the vault to itself would succeed, and move nothing.
fn vault_and_other(accounts: &Accounts, other: &Address) -> (AccountView, AccountView) {
    let (vault, other) = (vault(accounts), accounts.at(other));
    require(vault != other, Fault::REPEATED_ACCOUNT);
    (of_tokens(vault), of_tokens(other))
}

#[inline(never)]
pub fn create(accounts: &Accounts, mint: &Address) -> ProgramResult {
    let (mut vault, mint) = (vault(accounts), of_tokens(accounts.at(mint)));
    let (owner, payer) = (&pinocchio_token::ID, &accounts.payer);
    accounts.signed(Seed::Vault, |signers| {
        create_account(&mut vault, TOKEN_ACCOUNT_BYTES, owner, payer, None, signers)
    })?;
    InitializeAccount3::new(&vault, &mint, vault.address()).invoke()
}

#[inline(never)]
pub fn take(accounts: &Accounts, from: &Address, amount: Amount) -> ProgramResult {
    let (vault, from) = vault_and_other(accounts, from);
    Transfer::new(&from, &vault, &accounts.payer, amount.0).invoke()
}

#[inline(never)]
pub fn pay(accounts: &Accounts, to: &Address, amount: Amount) -> ProgramResult {
    let (vault, to) = vault_and_other(accounts, to);
    let transfer = Transfer::new(&vault, &to, &vault, amount.0);
    accounts.signed(Seed::Vault, |signers| transfer.invoke_signed(signers))
}
