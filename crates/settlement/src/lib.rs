//! The ledger's rules, as one deterministic state machine that knows no socket, disk or clock.
//!
//! ```text
//! bytes --check--> Checked --Chain::admit--> queue --Chain::make_block--> Book
//!       (any core)         (in log order)            (6,000 at most)      (the money)
//! ```
//!
//! Every table is a persistent map, so a copy of the whole state takes constant time. Readers
//! and checkpoints each hold such a copy, and never see half a block.

mod book;
mod chain;
mod check;
mod feed;
mod history;
mod queue;
mod table;

pub use book::Book;
pub use chain::Chain;
pub use check::{Checked, Operation, check};
pub use table::Chunks;
