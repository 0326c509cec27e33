//! HTTP as every server here speaks it, and errors as agents expect them.

use hyper::StatusCode;
pub use meterline_http::*;

/// In OpenAI's shape, so that its clients show the message.
pub fn error_body(code: &str, message: &str) -> serde_json::Value {
    serde_json::json!({"error": {"type": "payment_error", "code": code, "message": message}})
}

pub fn error(status: StatusCode, code: &str, message: &str) -> Response {
    json(status, &error_body(code, message))
}
