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
    if let Some(path) = location.and_then(|it| path_at(provider.as_str(), it)).filter(stays_here) {
        headers.insert(LOCATION, path);
    }
}

/// As [`lead_back`], for a provider whose paths are under a `prefix` here. Any other path is
/// another provider's, so even a relative `Location` is resolved, against the request's `url`.
pub fn lead_under(headers: &mut HeaderMap, prefix: &str, url: &str) {
    let Some(location) = headers.remove(LOCATION) else { return };
    let path = path_at(url, &location).map(|path| [prefix.as_bytes(), path.as_bytes()].concat());
    match path.and_then(|it| HeaderValue::try_from(it).ok()) {
        Some(path) => headers.insert(LOCATION, path),
        None => headers.insert(if stays_here(&location) { WITHHELD } else { "location" }, location),
    };
}

/// An API behind TLS often names itself with `http`, so the scheme may differ.
fn path_at(base: &str, location: &HeaderValue) -> Option<HeaderValue> {
    let provider = Url::parse(base).ok()?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_redirect_leads_to_another_provider() {
        for (location, expected) in [
            ("/b/work?q", Some("/a/b/work?q")),
            ("next", Some("/a/v1/next")),
            ("../../b/work", Some("/a/b/work")),
            ("/%2e%2e/b/work", Some("/a/b/work")),
            ("..\\..\\b", Some("/a/b")),
            ("http://a.example/x", Some("/a/x")),
            ("//b.example/x", None),
            ("http://127.0.0.1:8404/b/work", None),
        ] {
            let mut headers = HeaderMap::from_iter([(LOCATION, location.parse().unwrap())]);
            lead_under(&mut headers, "/a", "https://a.example/v1/items");
            withhold_if_leaving(&mut headers);
            assert_eq!(headers.get(LOCATION).map(|it| it.to_str().unwrap()), expected);
            assert_eq!(headers.contains_key(WITHHELD), expected.is_none());
        }
    }
}
