//! What one commit appends to the log.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountId, Amount, AttemptId, PublicKey, Submission};

use super::{
    keyed::{KeyedSale, SaleKey},
    run::Run,
};
use crate::sales::{Day, Item, Totals};

/// A change to a gateway's accounts, other than a receipt.
#[derive(Clone, Debug)]
pub enum Change {
    /// A voucher is about to be sent to its hub.
    Attempted(Attempt),
    /// The attempt ended with no payment.
    Refused(AttemptId),
    /// The attempt got no receipt, but we are paid this much for it, which becomes credit.
    Recovered(AttemptId, Amount),
    /// The account's payments become this key's credit. It precedes the account's first credit.
    Signer(AccountId, PublicKey),
    /// The account's signer spent credit. A negative amount corrects an earlier, provisional sale.
    Sold { day: Day, item: Item, account: AccountId, totals: Totals },
    /// As [`super::KeyedSales::set`]. It moves no money.
    Keyed(SaleKey, Option<KeyedSale>),
}

/// A submission whose outcome is not known yet. It has a price.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    pub submission: Submission,
    /// The key that signed the voucher, unless the store has the account's signer already.
    pub signer: Option<PublicKey>,
}

/// The changes of one commit, grouped by kind. They apply in the order of the fields.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The day of the commit, on which its receipts count as received.
    pub day: Day,
    pub signers: Vec<(AccountId, PublicKey)>,
    pub attempts: Vec<Attempt>,
    pub runs: Vec<Run>,
    pub recoveries: Vec<(AttemptId, Amount)>,
    pub refusals: Vec<AttemptId>,
    pub sales: BTreeMap<(Day, Item), Vec<(AccountId, Totals)>>,
    pub keyed_sales: Vec<(SaleKey, Option<KeyedSale>)>,
}

impl Batch {
    pub fn push(&mut self, change: Change) {
        match change {
            Change::Attempted(attempt) => self.attempts.push(attempt),
            Change::Refused(attempt) => self.refusals.push(attempt),
            Change::Recovered(attempt, amount) => self.recoveries.push((attempt, amount)),
            Change::Signer(account, key) => self.signers.push((account, key)),
            Change::Keyed(key, sale) => self.keyed_sales.push((key, sale)),
            Change::Sold { day, item, account, totals } => {
                self.sales.entry((day, item)).or_default().push((account, totals));
            }
        }
    }
}
