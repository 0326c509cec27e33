//! The windows and prices that a ledger fixes at genesis.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::BLOCK_INTERVAL;
use crate::Amount;

/// A failover may take 10 s, and then an answer needs a block or two to land.
const LEAST_ANSWER: u32 = 8;

/// When a demand or a receipt finds its lane full, no open window of that hub closes for this many
/// blocks: enough to try again, and to get through the lane.
pub const GRACE: u64 = 32;

/// While a demand holds one of its roots, a hub's roots lie this many times `root_gap` apart.
const HELD_GAPS: u32 = 4;

/// Windows count blocks, so a ledger that stalls shortens none of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Terms {
    /// A root in block `h` is final at the end of block `h + finality`, unless it is disputed.
    pub finality: u32,
    /// Seconds for which a hub may return receipts after sealing a root that reached a block (R14).
    pub lease_s: u32,
    /// Anyone may freeze a hub whose roots have seen none of this many newest blocks.
    pub silence: u32,
    /// How long after a freeze newer receipts may be presented.
    pub presentation: u32,
    /// How long presenting all of one hub's receipts takes, at worst.
    pub backlog: u32,
    /// How long a hub has to answer a demand.
    pub answer: u32,
    /// The least blocks from one root of a hub to the next. It bounds what auditing can cost.
    pub root_gap: u32,
    /// The least bond of a hub.
    pub bond: Amount,
    /// What a demand costs, for each page of its answer.
    pub page_fee: Amount,
}

impl Default for Terms {
    fn default() -> Self {
        Self {
            finality: 300,
            lease_s: 600,
            silence: 1800,
            presentation: 1800,
            backlog: 900,
            answer: 150,
            root_gap: 10,
            bond: Amount(1_000_000_000),
            page_fee: Amount(10_000),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{term}` must be at least {least}, so that {reason}")]
pub struct BadTerms {
    pub term: &'static str,
    pub least: u32,
    pub reason: &'static str,
}

impl Terms {
    /// For a cluster on one machine, where nobody wants to wait ten minutes to claim.
    pub fn local() -> Self {
        Self { finality: 1, root_gap: 0, ..Self::default() }
    }

    pub fn lease(&self) -> Duration {
        Duration::from_secs(self.lease_s.into())
    }

    /// The least blocks from one root of a hub to the next, while a demand holds one.
    pub fn held_root_gap(&self) -> u32 {
        self.root_gap.saturating_mul(HELD_GAPS)
    }

    /// Refuses windows that do not fit each other (R14).
    pub fn check(&self) -> Result<(), BadTerms> {
        let block_s = BLOCK_INTERVAL.as_secs() as u32;
        let lease = self.lease_s.div_ceil(block_s);
        let rules = [
            ("finality", self.finality, 1, "a root can be disputed before it is final"),
            ("lease_s", self.lease_s, 3 * block_s, "a root can land before the lease ends"),
            (
                "lease_s",
                self.lease_s,
                self.held_root_gap().saturating_mul(4 * block_s),
                "a hub that must keep `root_gap` has half of its lease to spare",
            ),
            ("silence", self.silence, lease, "a hub that holds a lease is not frozen as dead"),
            ("backlog", self.backlog, 1, "the last receipt can be presented"),
            (
                "presentation",
                self.presentation,
                lease.saturating_add(self.backlog),
                "it outlasts the lease and the backlog",
            ),
            ("answer", self.answer, LEAST_ANSWER, "a hub that fails over can still answer"),
        ];
        match rules.into_iter().find(|(_, value, least, _)| value < least) {
            Some((term, _, least, reason)) => Err(BadTerms { term, least, reason }),
            None => Ok(()),
        }
    }
}
