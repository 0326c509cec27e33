//! What a request costs, as a 402 tells it and as a payment must accept it.

use hyper::{StatusCode, http::request::Parts};
use meterline_protocol::Amount;
use serde_json::json;

use crate::{
    billing::{Endpoint, Quote},
    failure::Failure,
    http::{self, Response},
    instance::Instance,
    x402::{self, Requirements},
};

pub enum Offer<'a> {
    /// One amount, which is paid before the request is passed on. Payments may still accept the
    /// `earlier` ones, and are charged the lower of what they accept and `price`.
    Fixed { price: Amount, earlier: Vec<Amount> },
    /// A call to a model, and the most that it could cost at the prices that were just replaced.
    Call(&'a Endpoint, Quote, Amount),
}

impl Offer<'_> {
    /// Whether a request that starts with these funds can need no more.
    pub fn is_covered_by(&self, funds: Amount) -> bool {
        matches!(self, Self::Fixed { .. }) || funds == self.most()
    }

    /// The most that the request can cost.
    fn most(&self) -> Amount {
        match self {
            Self::Fixed { price, .. } => *price,
            Self::Call(_, quote, _) => quote.most.0,
        }
    }

    fn requirements(&self, instance: &Instance) -> Requirements {
        match self {
            // A stock client pays no more than it was first told, and its payment may reach an instance
            // that has not been reloaded yet.
            Self::Fixed { price, earlier } => {
                instance.requirements(earlier.iter().copied().fold(*price, Ord::max), None)
            }
            Self::Call(endpoint, quote, earlier) => {
                instance.requirements(quote.most.0.max(*earlier), Some(endpoint.prices_id()))
            }
        }
    }

    /// Checks the terms that a payment accepted, and its order's limit. Returns the funds that the
    /// request starts with.
    pub fn check(
        &self,
        instance: &Instance,
        accepted: &Requirements,
        limit: Amount,
    ) -> Result<Amount, Failure> {
        let mut ours = self.requirements(instance);
        if let Self::Fixed { price, earlier } = self
            && (accepted.amount.0 == *price || earlier.contains(&accepted.amount.0))
        {
            ours.amount = accepted.amount;
        }
        let (mut least, mut most) = (ours.amount.0, ours.amount.0.min(self.most()));
        // A wallet pays for a model from the price table, so it has seen no `amount` for this body.
        if let Self::Call(_, quote, _) = self {
            (ours.amount, least, most) = (accepted.amount, quote.first.0, quote.most.0);
        }
        ours.check(accepted).map_err(Failure::Terms)?;
        if limit < least {
            return Err(Failure::Terms(format!("`limit` must be at least {least}")));
        }
        Ok(limit.min(most))
    }

    /// The 402 for a request that has no payment.
    pub fn payment_required(&self, instance: &Instance, head: &Parts) -> Response {
        let cost = match self {
            Self::Fixed { price, .. } => format!("this route costs {price} per request"),
            Self::Call(_, quote, _) => format!("this call costs at most {}", quote.most.0),
        };
        let why = format!("{cost}: send a PAYMENT-SIGNATURE header");
        self.respond(instance, head, &why, json!({"message": why}))
    }

    /// The 402 for a payment that was refused.
    pub fn payment_refused(
        &self,
        instance: &Instance,
        head: &Parts,
        failure: &Failure,
    ) -> Response {
        let error = http::error_body(failure.code(), &failure.to_string());
        self.respond(instance, head, failure.code(), error)
    }

    /// The header is x402's `PaymentRequired`. The body is the same, with the fields of `more` and
    /// with the price table, which could be too long for a header.
    fn respond(
        &self,
        instance: &Instance,
        head: &Parts,
        error: &str,
        more: serde_json::Value,
    ) -> Response {
        let text = |name| head.headers.get(name).and_then(|value| value.to_str().ok());
        let scheme = text("x-forwarded-proto").unwrap_or("http");
        let host = text("host").unwrap_or("localhost");
        let mut body = json!({
            "x402Version": x402::VERSION,
            "error": error,
            "resource": {"url": format!("{scheme}://{host}{}", head.uri.path())},
            "accepts": [self.requirements(instance)],
        });
        if instance.keeper.orders().is_shared() {
            body["accepts"][0]["extra"]["takesProbes"] = true.into();
        }
        let header = x402::to_header(&body);
        for (name, value) in more.as_object().into_iter().flatten() {
            body[name] = value.clone();
        }
        if let Self::Call(endpoint, quote, _) = self {
            body["prices"] = endpoint.table().clone();
            body["call"] = json!(quote);
        }
        let mut response = http::json(StatusCode::PAYMENT_REQUIRED, &body);
        response.headers_mut().insert(x402::REQUIRED, header);
        response
    }
}
