//! A provider's refunds of credit, which the ledger counts so that no copy of a store repeats one.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use super::StorePosition;
use crate::{AccountId, Amount, Domain, LedgerId, ProviderId, encode};

/// The most stores of one provider that can refund one signer.
pub const MAX_REPAYING_STORES: usize = 256;

/// One refund, as its provider's hot key signs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Repayment {
    pub provider: ProviderId,
    /// The store that held the credit. The ledger records this as `AdvanceStore` would.
    pub position: StorePosition,
    pub account: AccountId,
    /// What the account's owner gets. The credit was that and one fee.
    pub amount: Amount,
    /// All the credit of the account's signer that the store knows to have gone back.
    pub before: Amount,
    /// The sum of that signer's totals, as the store knew them. No later payment is refunded by this.
    pub totals: Amount,
}

impl Repayment {
    pub fn message(&self, ledger: LedgerId) -> Vec<u8> {
        encode(&(Domain::Repayment.prefix(), ledger, self))
    }
}

/// What all copies of one store have refunded to one signer. The ledger keeps it for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Repaid {
    pub store: u64,
    /// The least `before` of the next repayment.
    pub total: Amount,
    /// The part of that which these repayments took, with their fees. The rest is from earlier times.
    pub sent: Amount,
    /// These two are the last repayment's.
    pub account: AccountId,
    pub totals: Amount,
}
