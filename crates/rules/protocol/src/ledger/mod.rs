//! The ledger: how it starts, what it is sent, what it answers and what it shows.
//!
//! `docs/protocol-ledger.md` is the specification.

mod block;
mod committee;
mod float;
mod freeze;
mod genesis;
mod moves;
mod outcome;
mod repayment;
mod terms;
mod transaction;
mod view;
pub mod wire;

use alloc::string::String;
use core::time::Duration;

pub use block::{Block, Entry, Header};
pub use committee::{Admission, PairLimit, PendingReplacement, Replacement, ValidatorInfo};
pub use float::{DEFAULT_CEILING, Float, REFUND_DAY};
pub use freeze::{Cause, FraudProof, Freeze, PresentedRow};
pub use genesis::{BadGenesis, Genesis, GenesisAccount, GenesisHub, GenesisProvider};
pub use moves::{
    AccountRecord, MAX_MOVES, MOVE_LIFE_S, Moves, PendingMove, SignedMove, Successor, move_message,
};
pub use outcome::{BadRow, Effect, Executed, Failure, Outcome, Rejection};
pub use repayment::{MAX_REPAID, Repaid, Repayment};
pub use terms::{BadTerms, Terms};
pub use transaction::{
    ALL_FOR_A_MOVE, Action, Body, ClaimRow, Transaction, TransactionId, provider_key_message,
};
pub use view::{
    AccountInfo, Closed, HubInfo, PostedRoot, ProviderInfo, Queued, Status, StorePosition,
};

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
/// The most live hubs on one ledger. Frozen hubs do not count.
pub const MAX_HUBS: usize = 256;
/// The most validators of one hub.
pub const MAX_VALIDATORS: usize = 7;
/// How many of each hub's newest roots the ledger keeps, and so accepts proofs against (S10).
pub const KEPT_ROOTS: u32 = 256;
/// The most replica addresses that a hub lists.
pub const MAX_ADDRESSES: usize = 7;
/// The longest address, in bytes.
pub const MAX_ADDRESS: usize = 255;

/// Whether the ledger accepts this list of addresses.
pub fn addresses_fit(addresses: &[String]) -> bool {
    (1..=MAX_ADDRESSES).contains(&addresses.len())
        && addresses.iter().all(|address| (1..=MAX_ADDRESS).contains(&address.len()))
}
