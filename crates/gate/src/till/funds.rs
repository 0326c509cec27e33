//! A hold on a payer's credit, from which one call is charged.

use meterline_keeper::{
    sales::{Day, Item, Totals},
    store::{Change, KeyedSale, SaleKey},
};
use meterline_protocol::{AccountId, Amount, PublicKey};

use super::book::Book;
use crate::x402::CallId;

/// A payer's money, set aside for one call. What is left when it is dropped is credit again.
///
/// Holds exist only in memory. In the store the money is credit until it is charged, so a crash
/// gives the payer all that was held.
pub struct Funds {
    book: Book,
    account: AccountId,
    signer: PublicKey,
    amount: Amount,
    charged: Amount,
    /// The day of the first charge. The whole call is recorded under it.
    day: Option<Day>,
    /// The payer's name for the call.
    pub(super) call: Option<CallId>,
}

impl Funds {
    pub(super) fn new(book: Book, account: AccountId, signer: PublicKey, amount: Amount) -> Self {
        Self { book, account, signer, amount, charged: Amount::ZERO, day: None, call: None }
    }

    pub fn account(&self) -> AccountId {
        self.account
    }

    pub fn signer(&self) -> PublicKey {
        self.signer
    }

    pub fn amount(&self) -> Amount {
        self.amount
    }

    /// Takes from the payer's credit until there is `amount`, or no more credit.
    pub fn fill(&mut self, amount: Amount) {
        if amount > self.amount {
            self.amount += self.book.draw(self.signer, amount - self.amount);
        }
    }

    /// Adds other funds to these. Those of another signer become that signer's credit instead.
    pub fn absorb(&mut self, mut other: Self) {
        if other.signer == self.signer {
            self.amount += std::mem::take(&mut other.amount);
        }
    }

    /// Gives back all but `keep`, as credit.
    pub fn trim(&mut self, keep: Amount) {
        if self.amount > keep {
            self.book.give_back(self.signer, self.amount - keep);
            self.amount = keep;
        }
    }

    /// Spends `amount`, and records it as a sale of `item`. The first charge counts the call.
    pub fn charge(&mut self, amount: Amount, item: &Item) {
        let is_first = self.day.is_none();
        if is_first || amount > Amount::ZERO {
            self.amount -= amount;
            self.charged += amount;
            self.record(item, signed(amount), Amount::ZERO);
        }
    }

    /// Charges all that is left, as a sale that [`Book::cancel`] can undo. If `key` is not new, it
    /// returns false, and the funds are credit.
    pub fn spend(mut self, key: SaleKey, item: &Item) -> bool {
        let Self { account, amount, .. } = self;
        let (day, change) = self.change(item, signed(amount), Amount::ZERO);
        let sale = KeyedSale::Charged { day, item: item.clone(), account, amount };
        let is_sold = self.book.sell(key, sale, change);
        if is_sold {
            self.amount = Amount::ZERO;
            self.book.note_charge(signed(amount));
        }
        is_sold
    }

    /// Takes back part of what these funds were charged, when an estimate turns out too high.
    pub fn refund(&mut self, amount: Amount, item: &Item) {
        if amount > Amount::ZERO {
            self.charged -= amount;
            self.amount += amount;
            self.record(item, -signed(amount), Amount::ZERO);
        }
    }

    /// Records that the call cost `amount` more than the payer had (B6). Nobody owes it.
    pub fn write_off(&mut self, amount: Amount, item: &Item) {
        if amount > Amount::ZERO {
            self.record(item, 0, amount);
        }
    }

    fn record(&mut self, item: &Item, charged: i64, written_off: Amount) {
        let (_, change) = self.change(item, charged, written_off);
        self.book.store.append(change);
        self.book.note_charge(charged);
    }

    fn change(&mut self, item: &Item, charged: i64, written_off: Amount) -> (Day, Change) {
        let calls = u32::from(self.day.is_none());
        let day = *self.day.get_or_insert_with(Day::today);
        let totals = Totals { charged, calls, written_off: written_off.0 };
        (day, Change::Sold { day, item: item.clone(), account: self.account, totals })
    }
}

impl Drop for Funds {
    fn drop(&mut self) {
        self.trim(Amount::ZERO);
    }
}

pub(super) fn signed(amount: Amount) -> i64 {
    amount.0.try_into().expect("the store takes far less than this")
}
