//! Meterline's ledger as a Solana program. `docs/solana.md` describes it.
//!
//! The rules are those of `meterline-settlement`. This crate gives them accounts to keep their rows
//! in, and moves the tokens.

#![no_std]
#![feature(abi_unadjusted, alloc_error_handler)]
#![allow(internal_features, unexpected_cfgs)]

extern crate alloc;

mod accounts;
mod instructions;
mod rows;
mod vault;
mod wide;

use meterline_solana_layout::{Fault, Instruction};
use meterline_solana_syscalls::syscall;
use pinocchio::{AccountView, Address, ProgramResult};
use solana_compiler_builtins as _;

use crate::accounts::Accounts;

pinocchio::program_entrypoint!(run, { meterline_solana_layout::MAX_TRANSACTION_ADDRESSES });
pinocchio::default_allocator!();

#[inline(never)]
fn run(program: &Address, accounts: &mut [AccountView], data: &[u8]) -> ProgramResult {
    let accounts = Accounts::new(program, accounts);
    match borsh::from_slice(data).unwrap_or_else(|_| refuse(Fault::MALFORMED)) {
        Instruction::Initialize(setup) => instructions::initialize(accounts, &setup),
        Instruction::Fund { from, to, amount } => instructions::fund(accounts, &from, to, amount),
        Instruction::Execute(transaction) => instructions::execute(accounts, &transaction, false),
        Instruction::ExecuteForRent(it) => instructions::execute(accounts, &it, true),
        Instruction::Sweep => instructions::sweep(accounts),
    }
}

/// Ends the transaction, which then changes nothing. It does not return an error, because a rule
/// that misses an account has no way to pass one on.
fn refuse(Fault(text): Fault) -> ! {
    syscall!("sol_log_", text.as_ptr(), text.len());
    loop {
        syscall!("abort");
    }
}

fn require(holds: bool, fault: Fault) {
    if !holds {
        refuse(fault);
    }
}

#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    refuse(Fault("an invariant is broken"))
}

#[alloc_error_handler]
fn out_of_heap(_: core::alloc::Layout) -> ! {
    refuse(Fault("the heap is used up"))
}
