//! Turns what a model server did into a charge and a bill.

use meterline_orders::Work;
use meterline_protocol::{Amount, PublicKey};

use super::{Gate, unsold::Buyer};
use crate::{
    billing::{BEYOND_BOUND, Call, Charge, Outcome},
    metrics::GateMetrics,
    x402::{Bill, CallBill, Text},
};

/// Bills the work. What is not charged is written off: a debt would not stop a cheat, who can open
/// another account, and could lock an honest payer out. The bill's `credit` is left to fill in.
pub fn bill(call: &Call, done: Outcome, charge: Charge, metrics: &GateMetrics) -> (Work, Bill) {
    let outcome = Outcome { usage: call.bounded(done.usage), ..done };
    metrics.count_call(&outcome);
    let price = outcome.cost(&call.model);
    let cost = charge.before_refund(price).min(price);
    // The provider's books also show the work that was beyond the bounds.
    let written_off = done.cost(&call.model) - cost;
    let pledge = charge.pledge(written_off);
    let work = Work { cost, written_off, pledge, is_read: true, ..Work::default() };
    let call = CallBill {
        model: call.model.name.clone(),
        outcome,
        written_5m: call
            .model
            .written_5m
            .map(|_| outcome.usage.written_5m.min(outcome.usage.written)),
        unpaid: Text(price - cost),
    };
    (work, Bill { call: Some(call), charged: Text(cost), credit: Text(Amount::ZERO) })
}

impl Gate {
    pub(super) fn admits_call(&self, signer: PublicKey, call: &Call) -> bool {
        self.unsold.admits(&buyer(signer, call))
    }

    /// Slows a signer whose prompts have more input than can be charged.
    pub(super) fn note_input(&self, signer: PublicKey, call: &Call, is_beyond_bound: bool) {
        if is_beyond_bound {
            let (model, bound) = (&call.model.name, call.quote.input_bound);
            tracing::warn!(
                model,
                bound,
                "the model server's report cannot be sold: {BEYOND_BOUND}"
            );
            self.unsold.note_unsold(buyer(signer, call));
        } else {
            self.unsold.note_cheap_sale(&buyer(signer, call));
        }
    }
}

fn buyer(signer: PublicKey, call: &Call) -> Buyer {
    (signer, call.model.name.as_str().into())
}

/// The bill for the same work, where the store has decided what is charged for it.
pub fn with_charge(mut bill: Bill, charge: Amount) -> Bill {
    if let Some(call) = &mut bill.call {
        call.unpaid = Text((call.unpaid.0 + bill.charged.0).saturating_sub(charge));
    }
    Bill { charged: Text(charge), ..bill }
}
