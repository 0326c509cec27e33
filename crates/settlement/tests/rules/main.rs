//! The ledger's rules, from outside the crate.

mod book;
mod chain;
mod disputes;
mod evidence;
mod exhaustive;
mod exits;
mod format;
mod model;
mod vectors;
mod world;
