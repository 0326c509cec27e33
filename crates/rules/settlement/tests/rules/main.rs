//! The ledger's rules, from outside the crate.

mod accounts;
mod chain;
mod exits;
mod floats;
mod format;
mod growth;
mod hubs;
mod model;
mod moves;
mod open_bugs;
mod privacy;
mod repayments;
mod roots;
mod vectors;
mod world;
