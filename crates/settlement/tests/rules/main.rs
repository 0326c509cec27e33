//! The ledger's rules, from outside the crate.

mod book;
mod chain;
mod model;
mod vectors;
mod world;
