//! The ledger's rules, as one deterministic state machine that knows no socket, disk or clock.
//!
//! ```text
//! bytes --> Envelope --verify--> Checked --Chain::admit--> mempool --Chain::make_block--> Book
//!           (cheap)   (any core)           (pays the fee)            (6,000 at most)    (the money)
//! ```
//!
//! The same rules are compiled for Solana (S10), whose target is `bpf`. So nothing happens at the end
//! of a block without a transaction, and no rule reads history.
//!
//! On the mock every table is a persistent map, so a copy of the whole state takes constant
//! time. Readers and checkpoints each hold such a copy, and never see half a block.

#![cfg_attr(target_arch = "bpf", no_std)]

extern crate alloc;

mod book;
#[cfg(not(target_arch = "bpf"))]
mod chain;
mod check;
#[cfg(not(target_arch = "bpf"))]
mod feed;
#[cfg(not(target_arch = "bpf"))]
mod history;
#[cfg(not(target_arch = "bpf"))]
mod mempool;
#[cfg(not(target_arch = "bpf"))]
mod table;

#[cfg(not(target_arch = "bpf"))]
pub use book::format8;
pub use book::{Book, Key, Storage};
#[cfg(not(target_arch = "bpf"))]
pub use chain::Chain;
pub use check::{Authentic, Checked, Envelope, Operation, check};
#[cfg(not(target_arch = "bpf"))]
pub use table::Chunks;
