//! Takes orders through a provider's store and its payers' hubs, by the rules of [`meterline_orders`].
//!
//! ```text
//! order --> store: open an attempt --> hub: receipt --> store: credit it, and hold the call's funds
//!                                       the work --> store: charge it, and save the answer
//! ```
//!
//! A [`Processor`] keeps nothing that the store lacks, so any instance can take any order, and can
//! finish what a dead one left. It reaches the world only through its client, a [`Store`] and an
//! [`Exposure`], so the simulation runs it as it is.

mod cache;
mod catching_up;
mod deposits;
mod handles;
mod hubs;
mod lookup;
mod moves;
mod outcome;
mod processor;
mod recall;
mod receipts;
mod store;
mod sweep;
mod take;
mod unstoppable;

pub use crate::{
    handles::{Finished, Released, RunningCall, Unconfirmed},
    lookup::Lookup,
    outcome::{Accepted, Outcome, Refused},
    processor::{Health, Processor},
    store::{Exposure, Fee, HubLimits, Store, Unavailable},
};
