//! Why a hub turns a submission away.

use alloc::{format, string::String};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Amount, HubId};

/// A definite no to one submission. It changed nothing, and the voucher stays spendable (R3).
///
/// The reasons are checked in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub enum Refusal {
    #[error("this is hub {this}: send the voucher to the hub that its account names")]
    WrongHub { this: HubId },
    #[error("the hub knows no such account: open it on the ledger, and wait for the next block")]
    UnknownAccount,
    #[error("the signature is not the account signer's: check the key and the ledger id")]
    BadSignature,
    #[error("the hub is frozen: present receipts and take refunds on the ledger")]
    Frozen,
    #[error("the hub knows no such provider: register it on the ledger first")]
    UnknownProvider,
    #[error("the pair's total is already {total}: sign a higher one")]
    Superseded { total: Amount },
    #[error("the hub is retired: withdraw the deposit, and open an account at {}", name(*successor))]
    Retired { successor: Option<HubId> },
    #[error("the pair's total is only {total}: the voucher before this one has not arrived")]
    Early { total: Amount },
    #[error("the pair's total is {total}, so this voucher adds less than the price: sign again")]
    Underpaid { total: Amount },
    #[error("only {available} of the deposit is left: top it up on the ledger")]
    OverLimit { available: Amount },
    #[error("the hub has no room for a new pair: pay this provider from an account at another hub")]
    HubFull,
    #[error("the account has used its allowance of {allowance} pairs: buy more on the ledger")]
    AllowanceUsed { allowance: u32 },
    #[error(
        "the hub's operator refuses this account: withdraw the deposit, or ask the operator why"
    )]
    PayerRefused,
}

impl Refusal {
    /// Whether the same submission can never be accepted. A total never falls, but a gap closes
    /// and a deposit is topped up.
    pub fn is_final(&self) -> bool {
        use Refusal::*;
        match self {
            Superseded { .. } | Underpaid { .. } | WrongHub { .. } | BadSignature => true,
            Frozen | Retired { .. } => true,
            Early { .. } | OverLimit { .. } | HubFull | AllowanceUsed { .. } => false,
            UnknownAccount | UnknownProvider | PayerRefused => false,
        }
    }

    /// Whether a hub that had accepted an earlier copy of the submission could answer this. It
    /// forgets old statements (R4), and gives no receipt once it is frozen.
    pub fn may_hide_a_receipt(&self) -> bool {
        matches!(self, Self::Superseded { .. } | Self::Frozen)
    }
}

fn name(successor: Option<HubId>) -> String {
    successor.map_or("another hub".into(), |hub| format!("its successor, hub {hub}"))
}
