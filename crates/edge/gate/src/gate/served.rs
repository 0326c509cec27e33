//! The response to an order that the store has acted on.

use hyper::StatusCode;
use meterline_orders::Standing;
use meterline_protocol::Amount;

use crate::{
    failure::Failure,
    http::{self, Response},
    x402::{Bill, Need},
};

/// A response, and what its settlement should say of the money.
pub struct Served {
    pub response: Response,
    /// What the call holds or was charged, or why the order bought nothing.
    pub amount: Result<Amount, Failure>,
    /// Where the payer stands, if that has changed since its order was taken.
    pub standing: Option<Standing>,
    /// Its `credit` is filled in from the standing.
    pub bill: Option<Bill>,
    pub due: Option<Need>,
}

impl Served {
    pub fn new(response: Response, amount: Amount) -> Self {
        Self { response, amount: Ok(amount), standing: None, bill: None, due: None }
    }

    pub fn due(due: Need) -> Self {
        let Need { url, amount, limit, .. } = &due;
        let message = format!("the answer is ready, and costs {} more: pay at {url}", amount.0);
        let response = http::error(StatusCode::PAYMENT_REQUIRED, "payment_due", &message);
        let funded = limit.0 - amount.0;
        Self { due: Some(due), ..Self::new(response, funded) }
    }

    pub fn with_standing(self, standing: Standing) -> Self {
        Self { standing: Some(standing), ..self }
    }
}

impl From<Failure> for Served {
    fn from(failure: Failure) -> Self {
        let response = error_response(&failure);
        Self { amount: Err(failure), ..Self::new(response, Amount::ZERO) }
    }
}

pub fn error_response(failure: &Failure) -> Response {
    http::error(failure.status(), failure.code(), &failure.to_string())
}
