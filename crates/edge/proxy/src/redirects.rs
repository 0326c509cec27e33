//! Keeps a client that follows a redirect from taking its API key anywhere else.

use hyper::{
    HeaderMap,
    header::{HeaderValue, LOCATION},
};
use meterline_gate::Origin;
use url::{Position, Url};

/// Where a redirect's target is put if no client may follow it by itself.
const WITHHELD: &str = "meterline-location";

/// Makes a `Location` at the provider lead back to the proxy, which alone can pay there.
pub fn lead_back(headers: &mut HeaderMap, provider: &Origin) {
    let location = headers.get(LOCATION).filter(|it| !stays_here(it));
    if let Some(path) = location.and_then(|it| path_at(provider, it)).filter(stays_here) {
        headers.insert(LOCATION, path);
    }
}

/// An API behind TLS often names itself with `http`, so the scheme may differ.
fn path_at(provider: &Origin, location: &HeaderValue) -> Option<HeaderValue> {
    let provider = Url::parse(&provider.to_string()).ok()?;
    let target = provider.join(str::from_utf8(location.as_bytes()).ok()?).ok()?;
    let is_there = (target.host(), target.port()) == (provider.host(), provider.port());
    target[Position::BeforePath..].parse().ok().filter(|_| is_there)
}

/// Whichever header has the key, some client sends it to another origin too.
pub fn withhold_if_leaving(headers: &mut HeaderMap) {
    // Python's `urllib` follows this obsolete header if there is no `Location`.
    headers.remove("uri");
    if !headers.get_all(LOCATION).iter().all(stays_here)
        && let Some(target) = headers.remove(LOCATION)
    {
        headers.insert(WITHHELD, target);
    }
}

/// Whether it names neither a scheme nor a host. Clients skip tabs, and take a backslash for a slash.
fn stays_here(location: &HeaderValue) -> bool {
    let location = location.as_bytes().trim_ascii();
    let first_mark = location.iter().find(|byte| b":/?#".contains(byte));
    first_mark != Some(&b':')
        && !location.starts_with(b"//")
        && !location.iter().any(|byte| b"\t\\".contains(byte))
}
