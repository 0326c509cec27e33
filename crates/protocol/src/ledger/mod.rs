//! The ledger: how it starts, what it is sent, what it answers and what it shows.
//!
//! `docs/protocol-ledger.md` is the specification.

mod block;
mod demand;
mod freeze;
mod genesis;
mod outcome;
mod terms;
mod told;
mod transaction;
mod view;
pub mod wire;

use std::time::Duration;

pub use block::{Block, Entry, Header};
pub use demand::{ANSWER_RATE, Answer, Demand, DemandInfo, LISTED_ROWS, ListedPair, Subject};
pub use freeze::{Cause, Evidence, Freeze, PresentedRow, Recovered};
pub use genesis::{BadGenesis, Genesis, GenesisAccount, GenesisHub};
pub use outcome::{BadRow, Effect, Executed, Failure, Outcome, Rejection};
pub use terms::{BadTerms, GRACE, Terms};
pub use told::Told;
pub use transaction::{Action, Body, ClaimRow, Transaction, TransactionId};
pub use view::{AccountInfo, HubInfo, PostedRoot, ProviderInfo, Queued, Status};

/// The least time between two blocks (R10).
pub const BLOCK_INTERVAL: Duration = Duration::from_secs(2);
/// The most transactions in a block, failed ones included (R10).
pub const MAX_BLOCK: usize = 6000;
/// The longest encoded transaction (R10).
pub const MAX_TRANSACTION: usize = 32 << 10;
/// The most rows in one transaction.
pub const MAX_ROWS: usize = 64;
/// The most blocks by which a transaction's expiry may lie ahead.
pub const MAX_LIFETIME: u64 = 150;
/// The least number of blocks for which a block, and so its outcomes, can be looked up.
pub const KEPT_BLOCKS: u64 = 2 * MAX_LIFETIME;
/// The most hubs on one ledger.
pub const MAX_HUBS: usize = 256;
/// The most replica addresses that a hub lists.
pub const MAX_ADDRESSES: usize = 7;
/// The longest address, in bytes.
pub const MAX_ADDRESS: usize = 255;

/// Whether a hub may list these addresses.
pub fn addresses_fit(addresses: &[String]) -> bool {
    (1..=MAX_ADDRESSES).contains(&addresses.len())
        && addresses.iter().all(|address| (1..=MAX_ADDRESS).contains(&address.len()))
}
