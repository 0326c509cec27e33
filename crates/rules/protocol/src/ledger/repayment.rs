//! A provider's refunds of credit, which the ledger counts so that no copy of a store repeats one.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use super::StorePosition;
use crate::{AccountId, AccountIndex, Amount, Domain, HubId, LedgerId, ProviderId, encode};

/// The most counts for one provider and signer. From half as many, further accounts share one.
pub const MAX_REPAID: usize = 256;

/// One refund, as its provider's hot key signs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Repayment {
    pub provider: ProviderId,
    /// The store that held the credit. The ledger records this as `AdvanceStore` would.
    pub position: StorePosition,
    /// That store's first name. A backup keeps this when it is restored under another.
    pub origin: u64,
    pub account: AccountId,
    /// What the account's owner gets. The credit was that and one fee.
    pub amount: Amount,
    /// All that the store knows to have gone back for this account.
    pub before: Amount,
    /// The [sum](Repaid::sum) of the signer's counts, as the store has taken them in.
    pub seen: Amount,
    /// The sum of that signer's totals, as the store knew them. No later payment is refunded by this.
    pub totals: Amount,
}

impl Repayment {
    /// Whether this has been paid, or another copy's refund of the same credit.
    pub fn is_within(&self, counts: &[Repaid]) -> bool {
        let find =
            |account| counts.iter().find(|it| (it.origin, it.account) == (self.origin, account));
        let rise = match (find(self.account), find(Repaid::OTHERS)) {
            (Some(own), _) => own.total.saturating_sub(self.before),
            (None, Some(_)) => Repaid::sum(counts, self.origin).saturating_sub(self.seen),
            (None, None) => Amount::ZERO,
        };
        rise >= self.amount
    }

    pub fn message(&self, ledger: LedgerId) -> Vec<u8> {
        encode(&(Domain::Repayment.prefix(), ledger, self))
    }
}

/// What a store, with all its copies and backups, has refunded for one account. The ledger keeps it for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Repaid {
    pub origin: u64,
    pub account: AccountId,
    /// With the fees.
    pub total: Amount,
    /// These two are the last repayment's.
    pub store: u64,
    pub totals: Amount,
}

impl Repaid {
    /// It stands for all accounts that found no room for a count of their own.
    pub const OTHERS: AccountId =
        AccountId { hub: HubId(u16::MAX), index: AccountIndex(u32::MAX - 1) };

    /// It rises with each repayment of that origin.
    pub fn sum(counts: &[Self], origin: u64) -> Amount {
        let totals = counts.iter().filter(|it| it.origin == origin).map(|it| it.total);
        totals.fold(Amount::ZERO, Amount::saturating_add)
    }
}
