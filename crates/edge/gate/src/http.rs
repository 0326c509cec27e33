//! HTTP as every server here speaks it, and errors as agents expect them.

use std::task::Poll;

use bytes::Bytes;
use hyper::{
    StatusCode,
    body::Frame,
    header::{CACHE_CONTROL, HeaderValue},
};
pub use meterline_http::*;
use serde::Serialize;

/// What a body gives when it is polled.
pub type NextFrame<E = hyper::Error> = Poll<Option<Result<Frame<Bytes>, E>>>;

/// A reply of our own. It is about one request and its payment, so no cache may keep it.
pub fn json(status: StatusCode, body: &impl Serialize) -> Response {
    let mut response = meterline_http::json(status, body);
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

/// In OpenAI's shape, so that its clients show the message.
pub fn error_body(code: &str, message: &str) -> serde_json::Value {
    serde_json::json!({"error": {"type": "payment_error", "code": code, "message": message}})
}

pub fn error(status: StatusCode, code: &str, message: &str) -> Response {
    json(status, &error_body(code, message))
}
