//! How far a provider's store has come, as each hub keeps it in its replicated state.
//!
//! A store that is restored together with its machine looks sound. Only a copy that contains a hub's
//! anchor may replace it, and credit is spent without a voucher only after that. So of two copies
//! that have gone apart, one is stopped.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ProviderId;

/// For each part, a hub keeps the anchors of this many of a provider's stores, so that a store which was
/// replaced and its successor leave each other's alone.
pub const MAX_STORES: usize = 4;

/// Which part of a store an anchor is of. Parts have separate histories, and never fence each other.
/// A store that is not divided is part 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Part(pub u8);

/// A place in a store's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    /// The random name of one writer's unbroken stretch of that history.
    pub run: u64,
    /// It rises through all runs.
    pub count: u64,
    /// The latest date in the id of a call that the store has run.
    pub latest_call_ms: u64,
    /// Every copy of the store has it. It tells the store from its provider's others, and lets a reader
    /// without the hot key ask for this anchor.
    pub token: u64,
    /// Authenticates the rest under the store's secret. A hub can withhold an anchor, but not invent one.
    pub tag: u64,
}

/// A provider's request that a hub keep an anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Keep {
    pub provider: ProviderId,
    pub part: Part,
    pub anchor: Anchor,
    /// The tag of another run's anchor, which the store has read, and contains or did not make.
    pub replaces: Option<u64>,
}

impl Keep {
    /// Whether it takes the place of the anchor with its token that the hub holds. A late copy of it never does.
    pub fn displaces(&self, held: &Anchor) -> bool {
        self.replaces == Some(held.tag)
            || (self.anchor.run == held.run && self.anchor.count > held.count)
    }
}
