//! Turns what a model server did into a charge and a bill.

use meterline_orders::Work;
use meterline_protocol::Amount;

use crate::{
    billing::{Call, Charge, Outcome},
    metrics::GateMetrics,
    x402::{Bill, CallBill, Text},
};

/// Bills the work. What is not charged is written off: a debt would not stop a cheat, who can open
/// another account, and could lock an honest payer out. The bill's `credit` is left to fill in.
pub fn bill(call: &Call, done: Outcome, charge: Charge, metrics: &GateMetrics) -> (Work, Bill) {
    let outcome = Outcome { usage: call.bounded(done.usage), ..done };
    metrics.count_call(&outcome);
    if done.usage.all_input() > call.quote.input_bound {
        tracing::warn!(
            model = call.model.name,
            tokens = done.usage.all_input(),
            bound = call.quote.input_bound,
            "a prompt had more tokens than its bound: raise `template_tokens`, `image_tokens` or `context`"
        );
    }
    let price = outcome.cost(&call.model);
    let cost = charge.before_refund(price).min(price);
    // The provider's books also show the work that was beyond the bounds.
    let written_off = done.cost(&call.model) - cost;
    let work = Work { cost, written_off, pledge: charge.pledge(written_off), ..Work::default() };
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

/// The bill for the same work, where the store has decided what is charged for it.
pub fn with_charge(mut bill: Bill, charge: Amount) -> Bill {
    if let Some(call) = &mut bill.call {
        call.unpaid = Text((call.unpaid.0 + bill.charged.0).saturating_sub(charge));
    }
    Bill { charged: Text(charge), ..bill }
}
