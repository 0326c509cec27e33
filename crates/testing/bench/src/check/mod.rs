//! The checker: what clients sent and got back, held against the promises. Pure.
//!
//! [`Checker`] judges each answer as it arrives, from what one thread knows. It leaves a
//! [`Record`], and once the run is over [`audit`] holds all records against the ledger.

mod answers;
mod audit;
pub mod failover;
mod roots;
mod violation;

pub use answers::{Checker, Pair, Record, Sent, Verdict};
pub use audit::{Chain, Findings, audit};
pub use violation::{Promise, Violation, Violations};
