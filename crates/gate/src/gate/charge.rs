//! The one decision that ends a call: how much of its price is earned. The rest is credit.
//!
//! In the store a payment is credit from its receipt on. Only [`Charge::earn`] changes that, and the
//! last byte of an answer leaves only when that is on the disk. So whatever stops a call before then,
//! the payer has credit, and a payer that has a whole answer has been charged for it.

use std::sync::Arc;

use meterline_protocol::Amount;

use super::Gate;
use crate::till::{Funds, Item};

/// What a call will be charged once its work is done.
#[must_use = "it is earned or waived"]
pub struct Charge {
    gate: Arc<Gate>,
    funds: Funds,
    item: Item,
}

impl Charge {
    /// All of the funds beyond `price` are credit again at once.
    pub fn new(gate: Arc<Gate>, mut funds: Funds, price: Amount, item: Item) -> Self {
        funds.trim(price);
        Self { gate, funds, item }
    }

    /// Records the sale at once. The future completes when that would survive a power cut.
    ///
    /// A gateway that is cutting its answers off earns nothing more, and completes no answer.
    pub fn earn(self) -> impl Future<Output = ()> + Send {
        self.gate.till.earn(self.funds, &self.item)
    }

    /// Leaves the price as credit, which it already is in the store.
    pub fn waive(self) {}
}
