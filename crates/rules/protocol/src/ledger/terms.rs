//! The windows and fees that a ledger fixes at genesis (S7, S8).

use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{BLOCK_INTERVAL, PostedRoot};
use crate::{Amount, Height};

/// A ledger's parameters. Windows count blocks, so a ledger that stalls shortens none of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Terms {
    /// For how many seconds a hub may return receipts after the seal of its newest root on the
    /// ledger (R14).
    pub lease_s: u32,
    /// Anyone may freeze a hub whose roots have seen none of this many newest blocks.
    pub silence: u32,
    /// For how many blocks after a freeze providers may present receipts.
    pub presentation: u32,
    /// How many blocks it takes, at worst, to present all of one hub's receipts.
    pub backlog: u32,
    /// What every transaction costs, whether it succeeds or fails. The fee is burned.
    pub fee: Amount,
    /// The further cost of opening an account, or of registering a provider or a validator. It is
    /// burned too.
    pub registration_fee: Amount,
    /// The allowance of pairs that opening an account buys.
    pub opening_pairs: u32,
    /// What one pair of an allowance costs. It is paid to the hub's owner.
    pub pair_price: Amount,
}

impl Default for Terms {
    /// The lease is an hour, `silence` is a day, and `presentation` is three days.
    fn default() -> Self {
        Self {
            lease_s: 3600,
            silence: 43_200,
            presentation: 129_600,
            backlog: 900,
            fee: Amount(1_000),
            registration_fee: Amount(100_000),
            opening_pairs: 1_000,
            pair_price: Amount(100),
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
    pub fn lease(&self) -> Duration {
        Duration::from_secs(self.lease_s.into())
    }

    /// The blocks of notice for replacing a validator (S1). A hub can ignore a request for a
    /// withdrawal for `silence` blocks, so this leaves payers as long again to ask and to collect.
    pub fn notice(&self) -> u64 {
        2 * u64::from(self.silence)
    }

    /// The first block in which anyone may freeze a hub with this newest root (S6).
    pub fn silent_from(&self, admitted: Height, newest: Option<PostedRoot>) -> Height {
        let seen = newest.map_or(Height(0), |newest| newest.root.seen);
        Height(seen.max(admitted).0 + u64::from(self.silence) + 1)
    }

    /// The price of an allowance of `pairs`. It saturates, and no balance can pay that much.
    pub fn price_of_pairs(&self, pairs: u32) -> Amount {
        Amount(self.pair_price.0.saturating_mul(pairs.into()))
    }

    /// All that opening an account costs its owner besides the deposit.
    pub fn opening_cost(&self) -> Amount {
        let pairs = self.price_of_pairs(self.opening_pairs);
        self.fee.saturating_add(self.registration_fee).saturating_add(pairs)
    }

    /// Refuses windows that do not fit each other (R14, S7).
    pub fn check(&self) -> Result<(), BadTerms> {
        let block_s = BLOCK_INTERVAL.as_secs() as u32;
        let lease = self.lease_s.div_ceil(block_s);
        let rules = [
            ("lease_s", self.lease_s, 3 * block_s, "two roots can land before the lease ends"),
            ("silence", self.silence, lease, "a hub that holds a lease is not frozen as dead"),
            ("backlog", self.backlog, 1, "the last receipt can be presented"),
            (
                "presentation",
                self.presentation,
                lease.saturating_add(self.backlog),
                "it outlasts the lease and the backlog",
            ),
        ];
        match rules.into_iter().find(|(_, value, least, _)| value < least) {
            Some((term, _, least, reason)) => Err(BadTerms { term, least, reason }),
            None => Ok(()),
        }
    }
}
