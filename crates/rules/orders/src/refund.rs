//! A signer's row of refunds, by which unused credit goes back to an account's owner.
//!
//! A request takes nothing: the credit stays spendable until one commit debits it and saves the
//! signed transfer. So a provider that cannot pay leaves its payers no worse off.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId,
    ledger::{Repaid, Transaction, TransactionId},
};

use crate::{Balance, Rows};

/// 0.10 of the currency. Less goes back only if its payer asks.
pub const MIN_REFUND: Amount = Amount(100_000);

/// No account has this id. Under it, [`Refunds::paid`] has the part that other copies of the store paid.
pub(crate) const ELSEWHERE: AccountId =
    AccountId { hub: HubId(u16::MAX), index: AccountIndex(u32::MAX) };
/// Nor has any these. Under the first is the credit that the newest restore brought back, less what was
/// debited of it for other copies' refunds. Under the second is the part that an earlier restore had.
pub(crate) const RESTORED: AccountId = AccountId { index: AccountIndex(u32::MAX - 3), ..ELSEWHERE };
pub(crate) const RESTORED_BEFORE: AccountId =
    AccountId { index: AccountIndex(u32::MAX - 2), ..ELSEWHERE };

/// Under this one is pledged credit that another copy may have refunded. No release frees it.
pub(crate) const MAYBE_REFUNDED: AccountId =
    AccountId { index: AccountIndex(u32::MAX - 4), ..ELSEWHERE };

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refunds {
    /// It rises with each change, so that a step which is late or repeated does nothing.
    pub version: u64,
    pub request: Option<RefundRequest>,
    pub transfer: Option<Transfer>,
    /// All that has gone back for each account, with the fees.
    pub paid: BTreeMap<AccountId, Amount>,
    /// Credit that another copy may have refunded without the counts of our origin showing it.
    pub uncounted: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RefundRequest {
    /// The most that is still to go back, with the transfer under way.
    pub amount: Amount,
    /// The pairs' totals at the time. Roots must hold them first, so that no false receipt becomes cash.
    pub totals: Vec<(AccountId, Amount)>,
}

/// Credit that has been debited, and may have been paid.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    pub account: AccountId,
    /// With the ledger's fee.
    pub amount: Amount,
    pub at_ms: u64,
    pub transaction: Transaction,
}

#[derive(Clone, Debug)]
pub enum RefundStep {
    /// Makes a request for a signer that has been [idle](Rows::idle_since_s) since this time.
    RequestIfIdle { since_s: u32 },
    /// Debits the credit, if it is still free. Only a transfer that is in the row may be sent.
    Begin { version: u64, account: AccountId, amount: Amount, transaction: Box<Transaction> },
    /// The ledger's final word. A transfer that was not paid is credit again, and its request stands.
    End { transaction: TransactionId, is_paid: bool },
    /// Ends a request that cannot be paid.
    Dismiss { version: u64 },
    /// The ledger's counts for the store's origin. `ancestors` are the stores that it was restored from.
    CatchUp { counts: Vec<Repaid>, ancestors: Vec<u64> },
    /// The provider's word that the signer's pledged credit is owed, and may be refunded.
    Release,
    /// A refund that no count shows may have taken `amount`, of which `pledged` is credit now. No
    /// release frees that.
    Doubt { pledged: Amount, amount: Amount },
}

/// What a payer is told. Both amounts include the fees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RefundStatus {
    pub pending: Amount,
    /// Over all time, by this copy of the store.
    pub paid: Amount,
}

/// A row that has a request or a transfer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpenRefund {
    pub row: Refunds,
    /// The transfer that could begin now, roots permitting.
    pub next: Option<(AccountId, Amount)>,
    /// All that could go back now, to all accounts together.
    pub free: Amount,
    /// When the signer's balance last changed.
    pub changed_s: u32,
}

impl Refunds {
    /// Whether its transfer is from a backup, since nothing else leaves one without its request.
    pub(crate) fn has_restored_transfer(&self) -> bool {
        self.transfer.is_some() && self.request.is_none()
    }

    /// All that is known to have gone back, from any copy of the store.
    pub(crate) fn total(&self) -> Amount {
        let paid = self.accounts().chain([Repaid::OTHERS]).map(|it| self.paid_for(it));
        paid.fold(Amount::ZERO, Amount::saturating_add)
    }

    /// Those that have had a refund.
    pub fn accounts(&self) -> impl Iterator<Item = AccountId> {
        self.paid.range(..MAYBE_REFUNDED).map(|it| *it.0)
    }

    /// Sets [`RESTORED`] and [`RESTORED_BEFORE`].
    pub(crate) fn set_restored(&mut self, all: Amount, before: Amount) {
        self.paid.extend([(RESTORED, all), (RESTORED_BEFORE, before.min(all))]);
        self.paid.retain(|_, it| *it > Amount::ZERO);
    }

    pub fn paid_for(&self, account: AccountId) -> Amount {
        self.paid.get(&account).copied().unwrap_or_default()
    }

    /// Those of the ledger's `counts` for our origin that are ahead of ours, and by how much.
    pub fn news_in(&self, counts: &[Repaid]) -> Vec<(Repaid, Amount)> {
        let own = counts.iter().filter(|it| it.account != Repaid::OTHERS);
        let others =
            own.map(|it| self.paid_for(it.account)).fold(self.total(), Amount::saturating_sub);
        let known =
            |account| if account == Repaid::OTHERS { others } else { self.paid_for(account) };
        let news = counts.iter().map(|it| (*it, it.total.saturating_sub(known(it.account))));
        news.filter(|it| it.1 > Amount::ZERO).collect()
    }

    pub fn status(&self) -> RefundStatus {
        let requested = self.request.as_ref().map(|it| it.amount);
        let pending = requested.max(self.transfer.as_ref().map(|it| it.amount));
        let paid =
            self.total().saturating_sub(self.paid.get(&ELSEWHERE).copied().unwrap_or_default());
        RefundStatus { pending: pending.unwrap_or_default(), paid }
    }
}

impl Rows {
    pub fn has_open_refund(&self) -> bool {
        self.refunds.as_ref().is_some_and(|it| it.request.is_some() || it.transfer.is_some())
    }

    pub fn open_refund(&self) -> Option<OpenRefund> {
        let row = self.refunds.as_deref().filter(|_| self.has_open_refund())?;
        let request = row.request.as_ref().filter(|_| row.transfer.is_none());
        let next = request.and_then(|it| self.next_transfer(it));
        let free = request.map_or(Amount::ZERO, |it| it.amount.min(self.free_credit()));
        Some(OpenRefund { row: row.clone(), next, free, changed_s: self.balance.changed_s })
    }

    /// When its balance last changed, if it has no open refund, and credit to refund now or once its
    /// pledge ends. It is zero if its payer has asked already.
    pub fn idle_since_s(&self) -> Option<u32> {
        let Balance { awaits_pledge, changed_s, .. } = self.balance;
        let credit = (self.free_credit() + self.ending_pledge()).min(self.all_shares());
        let is_wanted = (awaits_pledge || credit >= MIN_REFUND) && !self.has_open_refund();
        is_wanted.then_some(if awaits_pledge { 0 } else { changed_s })
    }

    /// The pledged credit that time will free.
    pub(crate) fn ending_pledge(&self) -> Amount {
        self.balance.pledged.saturating_sub(self.balance.doubted)
    }

    /// Pledged credit is left out, since it bounds the work that a payer can have for nothing.
    pub(crate) fn free_credit(&self) -> Amount {
        let Balance { unspent, held, due, pledged, reserved, .. } = self.balance;
        [held, due, pledged, reserved].into_iter().fold(unspent, Amount::saturating_sub)
    }

    /// What a request would send back, to all accounts together.
    pub(crate) fn refundable(&self) -> Amount {
        self.free_credit().min(self.all_shares())
    }

    fn all_shares(&self) -> Amount {
        self.shares().map(|(share, _)| share).fold(Amount::ZERO, Amount::saturating_add)
    }

    fn next_transfer(&self, request: &RefundRequest) -> Option<(AccountId, Amount)> {
        let (share, account) = self.shares().max()?;
        let wanted = share.min(request.amount);
        let amount = self.free_credit().min(wanted);
        (amount > Amount::ZERO).then_some((account, amount))
    }

    /// Anyone can open an account for any signer, so no account gets back more than it has paid.
    pub(crate) fn shares(&self) -> impl Iterator<Item = (Amount, AccountId)> {
        let refunded = |account| self.refunds.as_ref()?.paid.get(account).copied();
        self.pairs.iter().map(move |(account, pair)| {
            let left = pair.newest.saturating_sub(pair.repaid_before);
            (left.saturating_sub(refunded(account).unwrap_or_default()), *account)
        })
    }
}
