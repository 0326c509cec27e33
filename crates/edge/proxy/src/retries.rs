//! Tells a client's retry from a new request.

use hyper::http::request::Parts;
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
        add(body);
        let headers = head.headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
        let mut headers = Vec::from_iter(headers.filter(|it| !ABOUT_THE_TRY.contains(&it.0)));
        headers.sort_by_key(|it| it.0);
        for (name, value) in headers {
            add(name.as_bytes());
            add(value);
        }
        Some(hash.finalize().into())
    }
}
