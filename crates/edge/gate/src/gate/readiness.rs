//! Tells a load balancer whether to give this instance a request, on the port that would take it.

use hyper::{HeaderMap, StatusCode, header::CACHE_CONTROL};
use meterline_metrics::Vitals as _;

use super::{Gate, busy};
use crate::{
    http::Response,
    x402::{self, Payment},
};

pub const PATH: &str = "/.meterline-ready";
/// With this header, the check also fails if another instance should take the payment that comes with it.
const CHECK_HUB: &str = "meterline-check-hub";

impl Gate {
    /// As `/readyz`, but anyone can ask, so it gives no reason.
    pub(super) fn answer_readiness(&self, headers: &HeaderMap) -> Response {
        let vitals = self.vitals();
        if vitals.hindrance().is_some() {
            return busy("the gateway is not ready");
        }
        let payment = headers.get(x402::SIGNATURE).and_then(|it| x402::from_header(it).ok());
        let hub = payment.map(|it: Payment| it.payload.voucher.account.hub);
        // A request with no such header may have a payment in its body, at any hub.
        let is_shunned =
            headers.contains_key(CHECK_HUB) && vitals.shuns(|it| hub.is_none_or(|hub| hub == it));
        let status = if is_shunned { StatusCode::FORBIDDEN } else { StatusCode::NO_CONTENT };
        let head = hyper::Response::builder().status(status);
        head.header(CACHE_CONTROL, "no-store").body(Default::default()).expect("it is well formed")
    }
}
