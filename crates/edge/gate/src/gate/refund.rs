//! Takes a payer's request for its credit, at any path.

use std::sync::Arc;

use hyper::{Uri, http::request::Parts};
use meterline_orders::Purpose;
use meterline_protocol::Amount;

use super::{Gate, offer::Offer};
use crate::{
    failure::Failure,
    http::Response,
    x402::{self, REFUND_QUERY},
};

pub fn is_in_query(uri: &Uri) -> bool {
    uri.query() == Some(REFUND_QUERY)
}

impl Gate {
    /// With no payment it names the provider and its ledger, as a paid route does.
    pub(super) async fn answer_refund(self: &Arc<Self>, head: &Parts) -> Response {
        let offer = Offer::Fixed { price: Amount::ZERO, earlier: Vec::new() };
        let failure = match self.read_payment(head).await {
            None => return offer.payment_required(&self.instance, head),
            Some(Ok((order, _))) if order.is_inquiry() => {
                return self.answer_order(head, order, Purpose::Resume).await;
            }
            Some(Ok(_)) => Failure::Malformed("a request for a refund has a `limit` of 0".into()),
            Some(Err(failure)) => failure,
        };
        let mut response = offer.payment_refused(&self.instance, head, &failure);
        let refusal = x402::to_header(&self.instance.refusal(None, &failure));
        response.headers_mut().insert(x402::RESPONSE, refusal);
        response
    }
}
