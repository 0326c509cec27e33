//! The ledger's rules, as one deterministic state machine that knows no socket, disk or clock.
//!
//! ```text
//! bytes --> Envelope --verify--> Checked --Chain::admit--> mempool --Chain::make_block--> Book
//!           (cheap)   (any core)           (pays the fee)            (6,000 at most)    (the money)
//! ```
//!
//! The rules are meant to be ported to a real chain (S10). So nothing happens at the end of a block
//! without a transaction, and no rule reads history.
//!
//! Every table is a persistent map, so a copy of the whole state takes constant time. Readers
//! and checkpoints each hold such a copy, and never see half a block.

mod book;
mod chain;
mod check;
mod feed;
mod history;
mod mempool;
mod table;

pub use book::Book;
pub use chain::Chain;
pub use check::{Authentic, Checked, Envelope, Operation, check};
pub use table::Chunks;
