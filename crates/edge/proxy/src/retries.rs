//! Tells a client's retry from a new request.

use hyper::http::request::Parts;
use meterline_gate::Origin;
use meterline_wallet::{Fingerprint, Spender};
use sha2::{Digest, Sha256};

const IDEMPOTENCY_KEY: &str = "idempotency-key";
/// The OpenAI and Anthropic clients count their tries here.
const RETRY_COUNT: &str = "x-stainless-retry-count";
/// These may differ between the tries of one request, and do not change its answer.
const ABOUT_THE_TRY: [&str; 9] = [
    RETRY_COUNT,
    "baggage",
    "date",
    "sentry-trace",
    "traceparent",
    "tracestate",
    "x-amzn-trace-id",
    "x-client-request-id",
    "x-request-id",
];

pub fn says_retry(head: &Parts) -> bool {
    head.headers.get(RETRY_COUNT).is_some_and(|it| it != "0")
}

pub struct Fingerprints {
    pub provider: Origin,
    /// It keeps whoever reads the state folder from confirming a guess at a request.
    pub secret: [u8; 32],
    /// An answer leaves once its call's end is written, but not synced. So after a loss of power only
    /// an idempotency key shows that a client did not have it.
    pub boot_id: String,
}

impl Fingerprints {
    pub fn of(&self, spender: &Spender, head: &Parts, body: &[u8]) -> Fingerprint {
        let mut hash = Sha256::new_with_prefix(self.secret);
        let mut add = |part: &[u8]| {
            hash.update((part.len() as u64).to_le_bytes());
            hash.update(part);
        };
        let target = format!("{} {} {}{}", spender.name, head.method, self.provider, head.uri);
        let has_key = head.headers.get(IDEMPOTENCY_KEY).is_some_and(|it| !it.is_empty());
        add(target.as_bytes());
        add(body);
        add(if has_key { b"" } else { self.boot_id.as_bytes() });
        let headers = head.headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
        let mut headers = Vec::from_iter(headers.filter(|it| !ABOUT_THE_TRY.contains(&it.0)));
        headers.sort_by_key(|it| it.0);
        for (name, value) in headers {
            add(name.as_bytes());
            add(value);
        }
        Fingerprint { hash: hash.finalize().into(), has_key }
    }
}
