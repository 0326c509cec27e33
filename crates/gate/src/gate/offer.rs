//! What a request costs, as a 402 tells it and as a payment must accept it.

use hyper::{StatusCode, http::request::Parts};
use meterline_protocol::Amount;
use serde_json::json;

use crate::{
    Till,
    billing::{Endpoint, Quote},
    failure::Failure,
    http::{self, Response},
    x402::{self, Requirements},
};

pub enum Offer<'a> {
    /// One amount, which is paid before the request is passed on.
    Fixed(Amount),
    /// A call to a model.
    Call(&'a Endpoint, Quote),
}

/// Checks the terms of a model call that do not depend on its body, which is all but the amount.
/// The payer chooses that. A stock x402 client cannot pay again, so it leaves the most.
pub fn check_prices(
    till: &Till,
    endpoint: &Endpoint,
    accepted: &Requirements,
) -> Result<(), Failure> {
    let prices_id = Some(endpoint.prices_id().into());
    Requirements::new(till.ledger(), till.provider(), accepted.amount.0, prices_id).check(accepted)
}

impl Offer<'_> {
    /// The least that the request can start with.
    pub fn least(&self) -> Amount {
        match self {
            Self::Fixed(price) => *price,
            Self::Call(_, quote) => quote.first.0,
        }
    }

    /// The most that the request can cost.
    pub fn most(&self) -> Amount {
        match self {
            Self::Fixed(price) => *price,
            Self::Call(_, quote) => quote.most.0,
        }
    }

    fn requirements(&self, till: &Till) -> Requirements {
        let (amount, prices_id) = match self {
            Self::Fixed(price) => (*price, None),
            Self::Call(endpoint, quote) => (quote.most.0, Some(endpoint.prices_id().into())),
        };
        Requirements::new(till.ledger(), till.provider(), amount, prices_id)
    }

    /// Checks the terms that a payment accepted. Returns the funds that the request starts with.
    pub fn check(&self, till: &Till, accepted: &Requirements) -> Result<Amount, Failure> {
        let ours = self.requirements(till);
        let Self::Call(endpoint, quote) = self else {
            ours.check(accepted)?;
            return Ok(ours.amount.0);
        };
        check_prices(till, endpoint, accepted)?;
        if accepted.amount.0 < quote.first.0 {
            return Err(Failure::Terms(format!("`amount` must be at least {}", quote.first.0)));
        }
        Ok(accepted.amount.0.min(quote.most.0))
    }

    /// The 402 for a request that has no payment.
    pub fn payment_required(&self, till: &Till, head: &Parts) -> Response {
        let cost = match self {
            Self::Fixed(price) => format!("this route costs {price} per request"),
            Self::Call(_, quote) => format!("this call costs at most {}", quote.most.0),
        };
        let why = format!("{cost}: send a PAYMENT-SIGNATURE header");
        self.respond(till, head, &why, json!({"message": why}))
    }

    /// The 402 for a payment that was refused.
    pub fn payment_refused(&self, till: &Till, head: &Parts, failure: &Failure) -> Response {
        let error = http::error_body(failure.code(), &failure.to_string());
        self.respond(till, head, failure.code(), error)
    }

    /// The header is x402's `PaymentRequired`. The body is the same, with the fields of `more` and
    /// with the price table, which could be too long for a header.
    fn respond(&self, till: &Till, head: &Parts, error: &str, more: serde_json::Value) -> Response {
        let text = |name| head.headers.get(name).and_then(|value| value.to_str().ok());
        let scheme = text("x-forwarded-proto").unwrap_or("http");
        let host = text("host").unwrap_or("localhost");
        let mut body = json!({
            "x402Version": x402::VERSION,
            "error": error,
            "resource": {"url": format!("{scheme}://{host}{}", head.uri.path())},
            "accepts": [self.requirements(till)],
        });
        let header = x402::to_header(&body);
        for (name, value) in more.as_object().into_iter().flatten() {
            body[name] = value.clone();
        }
        if let Self::Call(endpoint, quote) = self {
            body["prices"] = endpoint.table().clone();
            body["call"] = json!(quote);
        }
        let mut response = http::json(StatusCode::PAYMENT_REQUIRED, &body);
        response.headers_mut().insert(x402::REQUIRED, header);
        response
    }
}
