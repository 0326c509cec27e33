//! Tells a load balancer whether to give this instance a request, on the port that would take it.

use hyper::{StatusCode, header::CACHE_CONTROL};
use meterline_metrics::Vitals as _;

use super::{Gate, busy};
use crate::http::Response;

pub const PATH: &str = "/.meterline-ready";

impl Gate {
    /// As `/readyz`, but anyone can ask, so it gives no reason.
    pub(super) fn answer_readiness(&self) -> Response {
        if self.vitals().hindrance().is_some() {
            return busy("the gateway is not ready");
        }
        let head = hyper::Response::builder().status(StatusCode::NO_CONTENT);
        head.header(CACHE_CONTROL, "no-store").body(Default::default()).expect("it is well formed")
    }
}
