//! A validator's rules (S2), as pure state machines. Nothing here knows a socket, disk, clock or
//! thread.
//!
//! ```text
//! the ledger's feed --> HubState --begin_check--> OfferCheck --> Snapshot --commit--> HubState
//!                          '-----begin_refill---> TreeBuilder -> Snapshot --adopt---> HubState
//! ```
//!
//! [`HubState`] decides whether a root may be signed at all. [`OfferCheck`] then checks the root's
//! changed leaves as they arrive, and [`TreeBuilder`] hashes them into a [`Snapshot`]. The two
//! expensive steps, [`VoucherChecker::check`] and [`HashJob::run`], are values that the caller may
//! run on any thread.
//!
//! Everything that a hub or another validator sends is hostile until it has been checked. So all
//! arithmetic on it is checked, and every number that indexes or sizes memory is first compared
//! with a bound from the ledger.

mod accounts;
mod builder;
mod feed;
mod offer;
mod snapshot;
mod state;
mod vouchers;

pub use self::{
    builder::{HashJob, HashedTrees, TreeBuilder},
    offer::OfferCheck,
    snapshot::{Export, Snapshot},
    state::{Decision, HubState, Signed},
    vouchers::{CheckedPairs, VoucherChecker},
};
