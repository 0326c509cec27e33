//! The entries of a hub's log. A stale or repeated one does nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    AccountIndex, Amount, AttemptId, Epoch, HubId, LedgerId, ProviderId, Root, Signature,
    Submission, feed::Page,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Command {
    Vouchers(Vec<Checked>),
    /// The next events from the ledger.
    Ledger(Page),
    /// Ends `epoch`. `at_ms` is the proposer's date, from which the lease will run (R14).
    Seal {
        epoch: Epoch,
        at_ms: u64,
    },
    /// A replica's word on the root of the newest seal (R8).
    Computed {
        replica: u8,
        root: Root,
    },
    /// Settings go through the log, so that replicas configured apart still decide alike.
    Terms(Terms),
}

/// A submission, after a replica has tried its signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Checked {
    /// The account's signer signed it (R1).
    Signed(Payment),
    /// The replica had no key for the account. Its copy may lag, so only the log can say
    /// whether the account exists (R3).
    KeyUnknown(AccountIndex),
}

/// A submission without its hub, which the log implies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    pub account: AccountIndex,
    pub provider: ProviderId,
    pub total: Amount,
    pub attempt: AttemptId,
    pub price: Option<Amount>,
    pub signature: Signature,
}

impl From<&Submission> for Payment {
    fn from(&Submission { voucher, attempt, price }: &Submission) -> Self {
        let (provider, total, signature) = (voucher.provider, voucher.total, voucher.signature);
        Self { account: voucher.account.index, provider, total, attempt, price, signature }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    pub limits: Limits,
    /// How long the hub may go on after the seal of its newest posted root. The ledger sets it.
    pub lease_ms: u64,
    /// Whose state this is, once the ledger has confirmed it. Each replica holds its own
    /// configuration to this.
    pub name: Option<(LedgerId, HubId)>,
}

/// What bounds a hub's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// A pair takes about 150 bytes, trees included.
    pub pairs: u32,
    pub pairs_per_account: u32,
    /// How many overtaken statements are kept for retries (R4), at 36 bytes each. Size it to
    /// outlast a failover at the hub's peak rate.
    pub retry_horizon: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self { pairs: 100_000_000, pairs_per_account: u32::MAX, retry_horizon: 1 << 24 }
    }
}
