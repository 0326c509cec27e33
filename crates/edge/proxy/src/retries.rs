//! Tells a client's retry from a new request.

use hyper::http::request::Parts;
use memchr::memmem;
use meterline_gate::Origin;
use meterline_wallet::{Fingerprint, Spender};
use sha2::{Digest, Sha256};

const IDEMPOTENCY_KEY: &str = "idempotency-key";
/// These may differ between the tries of one request, and do not change its answer.
const ABOUT_THE_TRY: [&str; 9] = [
    "baggage",
    "date",
    "sentry-trace",
    "traceparent",
    "tracestate",
    "x-amzn-trace-id",
    "x-client-request-id",
    "x-request-id",
    "x-stainless-retry-count",
];
const ABOUT_THE_BOUNDARY: [&str; 2] = ["content-length", "content-type"];

pub struct Fingerprints {
    pub provider: Origin,
    /// It keeps whoever reads the state folder from confirming a guess at a request.
    pub secret: [u8; 32],
}

impl Fingerprints {
    /// Only a client's word makes a retry. The same bytes with no key may mean a new call.
    pub fn of(&self, spender: &Spender, head: &Parts, body: &[u8]) -> Option<Fingerprint> {
        head.headers.get(IDEMPOTENCY_KEY).filter(|it| !it.is_empty())?;
        let mut hash = Sha256::new_with_prefix(self.secret);
        let mut add = |part: &[u8]| {
            hash.update((part.len() as u64).to_le_bytes());
            hash.update(part);
        };
        let target = format!("{} {} {}{}", spender.name, head.method, self.provider, head.uri);
        add(target.as_bytes());
        let (boundary, mut from) = (boundary_of(body), 0);
        if let Some(boundary) = boundary {
            for at in memmem::find_iter(body, boundary) {
                add(&body[from..at]);
                from = at + boundary.len();
            }
        }
        add(&body[from..]);
        let headers = head.headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
        let mut headers = Vec::from_iter(headers.filter(|it| !ABOUT_THE_TRY.contains(&it.0)));
        headers.retain(|it| boundary.is_none() || !ABOUT_THE_BOUNDARY.contains(&it.0));
        headers.sort_by_key(|it| it.0);
        for (name, value) in headers {
            add(name.as_bytes());
            add(value);
        }
        Some(hash.finalize().into())
    }
}

/// An HTTP client draws a new one each time that it sends a form. It has two dashes and up to 70 bytes.
fn boundary_of(body: &[u8]) -> Option<&[u8]> {
    let line = &body[..memmem::find(&body[..body.len().min(74)], b"\r\n")?];
    let is_closed = || memmem::find(body, &[line, b"--"].concat()).is_some();
    (line.len() > 2 && line.starts_with(b"--") && is_closed()).then_some(line)
}
