//! A model of the settlement rules S1 to S10, for tests only.
//!
//! The model is the rules written as a small program, with amounts of a few units and with
//! signatures and hashes that cannot be forged. [`search`] visits every state that a scenario can
//! reach, and checks every promise in each. There are four models, since they share no state:
//!
//! - [`settlement`] has the ledger, a hub, its validators, two payers and two providers.
//! - [`handover`] decides when a hub's leader gives way to another replica (S4).
//! - [`cap`] computes a provider's default cap (S5).
//! - [`copies`] has copies of a provider's store, and its anchors at two hubs (S5).
//!
//! Every important sentence of the rules is a [`Clause`] that can be switched off. The tests show
//! that all promises hold with every clause on, and that one breaks with any single clause off.
//!
//! To try a new rule, add a `Clause`, test it with [`Rules::has`] where it applies, and name the
//! scenario that needs it in `tests/clauses.rs`. To see a shortest trace of what goes wrong without
//! each clause, run `cargo test -p meterline-model --test clauses -- --nocapture`.

pub mod cap;
mod clause;
pub mod copies;
pub mod handover;
mod search;
pub mod settlement;

pub use clause::{Clause, Rules};
pub use search::{Counterexample, Promises, Violation, search};
