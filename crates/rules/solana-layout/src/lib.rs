//! The Solana program's interface: what it is sent, what it stores and what it answers.
//!
//! The program, its mirrors and its tests share this crate. `docs/solana.md` describes the bytes.

#![no_std]

extern crate alloc;

mod address;
#[cfg(not(target_arch = "bpf"))]
mod call;
pub mod data;
mod head;
mod instruction;
mod seed;

pub use address::{Address, NotAddress};
#[cfg(not(target_arch = "bpf"))]
pub use call::{AccountMeta, Call};
pub use head::{Head, Rent};
pub use instruction::{Fault, Instruction, Report, Setup};
pub use seed::{Holder, Place, Seed};

/// The longest signed transaction of version 1.
pub const MAX_TRANSACTION_BYTES: usize = 4096;
/// The most addresses in one, the program's included.
pub const MAX_TRANSACTION_ADDRESSES: usize = 64;
/// The heap that a transaction should ask for.
pub const HEAP_BYTES: u32 = 256 << 10;
/// The most providers on a ledger. With this limit and the next, every proof fits a transaction.
pub const MAX_PROVIDERS: u32 = 1 << 20;
/// The most accounts at one hub.
pub const MAX_ACCOUNTS: u32 = 1 << 23;
