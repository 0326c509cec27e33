//! Which headers pass through the gateway, in each direction.

use hyper::{
    HeaderMap,
    header::{self, HeaderValue},
};

/// Frameworks let these replace a request's method or path, after the gateway has priced it.
const OVERRIDES: [&str; 5] = [
    "x-http-method",
    "x-http-method-override",
    "x-method-override",
    "x-original-url",
    "x-rewrite-url",
];
/// A shared cache obeys these, and any `*-Cache-Control`, in place of `Cache-Control`.
const CACHE_OVERRIDES: [&str; 3] = ["surrogate-control", "edge-control", "x-accel-expires"];
/// What a client needs of a model server's headers, besides those of CORS.
const MODEL_HEADERS: [&str; 10] = [
    "content-type",
    "content-encoding",
    "cache-control",
    "date",
    "vary",
    "retry-after",
    "retry-after-ms",
    "x-should-retry",
    "request-id",
    "x-request-id",
];

/// Removes a client's headers that could make the API read its request otherwise than we did.
///
/// Like nginx, it keeps only names of letters, digits and hyphens. Servers take others for CGI
/// variables: `SCRIPT_NAME` changes which path Gunicorn serves, and `Meterline_Payer` names a payer.
/// MCP lets the name of a tool's own header be any token, and none of those can pass for another header.
pub fn strip_ambiguous(headers: &mut HeaderMap) {
    let is_plain = |name: &str| name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
    remove_if(headers, |name| {
        !(is_plain(name) || name.starts_with("mcp-param-")) || OVERRIDES.contains(&name)
    });
}

/// Removes the headers that concern only one connection.
pub fn strip_hop(headers: &mut HeaderMap) {
    let lists = headers.get_all(header::CONNECTION).iter().filter_map(|list| list.to_str().ok());
    let named: Vec<String> =
        lists.flat_map(|it| it.split(',')).map(|it| it.trim().into()).collect();
    named.iter().for_each(|name| drop(headers.remove(name)));
    let always = ["connection", "keep-alive", "proxy-authorization", "proxy-connection", "te"];
    let framing = ["trailer", "transfer-encoding", "upgrade"];
    remove_if(headers, |name| always.contains(&name) || framing.contains(&name));
}

/// Removes what a model server says of the provider's own account: its name, cookies, limits and
/// spending. Each server has its own names for those, so only known headers stay.
pub fn strip_account(headers: &mut HeaderMap) {
    remove_if(headers, |it| !MODEL_HEADERS.contains(&it) && !it.starts_with("access-control-"));
}

/// Keeps a paid answer out of any shared cache in front of the gateway, which would give it away.
/// The payer's own cache may still keep it for as long as the API said.
pub fn make_private(headers: &mut HeaderMap) {
    remove_if(headers, |name| name.ends_with("-cache-control") || CACHE_OVERRIDES.contains(&name));
    let is_for_the_payer = |directive: &&str| {
        let name = directive.split('=').next().unwrap_or_default();
        let is_shared = |it: &&str| it.eq_ignore_ascii_case(name);
        !["", "public", "private", "s-maxage"].iter().any(is_shared) && !directive.contains('"')
    };
    let lists = headers.get_all(header::CACHE_CONTROL).iter().filter_map(|it| it.to_str().ok());
    let kept = lists.flat_map(|list| list.split(',')).map(str::trim).filter(is_for_the_payer);
    let directives = Vec::from_iter(kept.chain(["private"])).join(", ");
    let value = HeaderValue::try_from(directives).expect("it is made of parts of a header");
    headers.insert(header::CACHE_CONTROL, value);
}

pub fn is_event_stream(headers: &HeaderMap) -> bool {
    const KIND: &[u8] = b"text/event-stream";
    let start = headers.get(header::CONTENT_TYPE).and_then(|it| it.as_bytes().get(..KIND.len()));
    start.is_some_and(|it| it.eq_ignore_ascii_case(KIND))
}

/// Tells each hop before the gateway to pass a stream's events on as they come. One that compressed or
/// buffered them would hold back the requests for money, a tool's questions, and keep-alives.
pub fn keep_events_flowing(headers: &mut HeaderMap) {
    if !is_event_stream(headers) {
        return;
    }
    headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    // Some hops read only the header's first line.
    let lists = headers.get_all(header::CACHE_CONTROL).iter().filter_map(|it| it.to_str().ok());
    let others =
        lists.flat_map(|list| list.split(',')).map(str::trim).filter(|it| *it != "no-transform");
    let directives = Vec::from_iter(others.chain(["no-transform"])).join(", ");
    let value = HeaderValue::try_from(directives).expect("it is made of parts of a header");
    headers.insert(header::CACHE_CONTROL, value);
}

pub fn remove_if(headers: &mut HeaderMap, is_unwanted: impl Fn(&str) -> bool) {
    for name in Vec::from_iter(headers.keys().filter(|it| is_unwanted(it.as_str())).cloned()) {
        headers.remove(name);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What `change` leaves of these lines, sorted.
    fn after(change: fn(&mut HeaderMap), lines: &[&str]) -> Vec<String> {
        let pairs = lines.iter().map(|line| line.split_once(": ").unwrap());
        let mut headers =
            pairs.map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap())).collect();
        change(&mut headers);
        let line =
            |(name, value): (_, &HeaderValue)| format!("{name}: {}", value.to_str().unwrap());
        let mut lines = Vec::from_iter(headers.iter().map(line));
        lines.sort();
        lines
    }

    #[test]
    fn no_header_lets_a_shared_cache_keep_a_paid_answer() {
        let overrides = [
            "X-Accel-Expires: 600",
            "CDN-Cache-Control: max-age=600",
            "Cloudflare-CDN-Cache-Control: max-age=600",
            "Surrogate-Control: max-age=600",
            "Edge-Control: cache-maxage=1h",
            "Cache-Control: Public, S-Maxage=600",
            "Cache-Control: private=\"set-cookie, etag\"",
        ];
        for line in overrides {
            assert_eq!(after(make_private, &[line]), ["cache-control: private"], "{line}");
        }
        let lines = ["cache-control: public, max-age=60", "cache-control: immutable", "etag: 1"];
        let expected = ["cache-control: max-age=60, immutable, private", "etag: 1"];
        assert_eq!(after(make_private, &lines), expected);
    }

    #[test]
    fn a_payer_learns_nothing_of_the_providers_account_at_the_model_server() {
        let private = [
            "openai-organization: org-1",
            "anthropic-organization-id: 1",
            "set-cookie: a=b",
            "x-litellm-key-spend: 12.5",
            "x-ratelimit-remaining-tokens: 9",
        ];
        let needed = ["access-control-allow-origin: *", "content-type: a/b", "retry-after: 3"];
        assert_eq!(after(strip_account, &[&private[..], &needed].concat()), needed);
    }
}
