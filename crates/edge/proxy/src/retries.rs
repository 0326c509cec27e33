//! Tells a client's retry from a new request.

use hyper::http::request::Parts;
use memchr::memmem;
use meterline_gate::Origin;
use meterline_wallet::{Fingerprint, Spender};
use sha2::{Digest, Sha256};

const IDEMPOTENCY_KEY: &str = "idempotency-key";
/// These may differ between the tries of one request, and do not change its answer. A name that
/// ends with a dash stands for all that begin with it.
const ABOUT_THE_TRY: [&str; 21] = [
    "amz-sdk-request",
    "b3",
    "baggage",
    "cf-ray",
    "date",
    "elastic-apm-traceparent",
    "newrelic",
    "request-id",
    "sentry-trace",
    "traceparent",
    "tracestate",
    "uber-trace-id",
    "x-amzn-trace-id",
    "x-b3-",
    "x-client-request-id",
    "x-cloud-trace-context",
    "x-datadog-",
    "x-envoy-attempt-count",
    "x-envoy-expected-rq-timeout-ms",
    "x-request-id",
    "x-stainless-retry-count",
];
const ABOUT_THE_BOUNDARY: [&str; 2] = ["content-length", "content-type"];

pub struct Fingerprints {
    /// It keeps whoever reads the state folder from confirming a guess at a request.
    pub secret: [u8; 32],
}

impl Fingerprints {
    /// Only a client's word makes a retry. The same bytes with no key may mean a new call.
    pub fn of(
        &self,
        spender: &Spender,
        provider: &Origin,
        head: &Parts,
        body: &[u8],
    ) -> Option<Fingerprint> {
        head.headers.get(IDEMPOTENCY_KEY).filter(|it| !it.is_empty())?;
        let [mut call, mut details] = [self.secret; 2].map(Sha256::new_with_prefix);
        let target = format!("{} {} {provider}{}", spender.name, head.method, head.uri);
        add(&mut call, target.as_bytes());
        let (boundary, mut from) = (boundary_of(body), 0);
        if let Some(boundary) = boundary {
            for at in memmem::find_iter(body, boundary) {
                add(&mut call, &body[from..at]);
                from = at + boundary.len();
            }
        }
        add(&mut call, &body[from..]);
        let headers = head.headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
        let mut headers = Vec::from_iter(headers.filter(|it| !is_about_the_try(it.0)));
        headers.retain(|it| boundary.is_none() || !ABOUT_THE_BOUNDARY.contains(&it.0));
        headers.sort_by_key(|it| it.0);
        for (name, value) in headers {
            let hash = if name == IDEMPOTENCY_KEY { &mut call } else { &mut details };
            add(hash, name.as_bytes());
            add(hash, value);
        }
        let [call, details] = [call, details]
            .map(|hash| *hash.finalize().first_chunk().expect("a hash has 32 bytes"));
        Some(Fingerprint { call, details })
    }
}

fn add(hash: &mut Sha256, part: &[u8]) {
    hash.update((part.len() as u64).to_le_bytes());
    hash.update(part);
}

fn is_about_the_try(name: &str) -> bool {
    ABOUT_THE_TRY.iter().any(|&it| name == it || it.ends_with('-') && name.starts_with(it))
}

/// An HTTP client draws a new one each time that it sends a form. It has two dashes and up to 70 bytes.
fn boundary_of(body: &[u8]) -> Option<&[u8]> {
    let line = &body[..memmem::find(&body[..body.len().min(74)], b"\r\n")?];
    let is_closed = || memmem::find(body, &[line, b"--"].concat()).is_some();
    (line.len() > 2 && line.starts_with(b"--") && is_closed()).then_some(line)
}
