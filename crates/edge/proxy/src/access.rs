//! Which requests may spend, and the removal of their API keys.

use std::sync::Arc;

use hyper::{
    StatusCode,
    header::{HOST, HeaderValue},
    http::{request::Parts, uri::Authority},
};
use memchr::memmem;
use meterline_gate::{shared::KEY_HEADERS, x402::CALL_QUERY};
use meterline_wallet::Spender;
use percent_encoding::percent_decode_str;

use crate::{ApiKeys, input::host_address};

/// Browsers set these, and a page cannot. `Sec-Fetch-Mode` is no sign: Node's `fetch` sends it too.
const BROWSER_HEADERS: [&str; 2] = ["origin", "sec-fetch-site"];

pub struct Access {
    pub keys: ApiKeys,
    pub is_on_loopback: bool,
}

/// The status, the code and the message of a refusal.
pub type Denial = (StatusCode, &'static str, &'static str);

impl Access {
    /// Returns whose request this is. Its head then has no trace of the key.
    pub fn admit(&self, head: &mut Parts) -> Result<Arc<Spender>, Denial> {
        if BROWSER_HEADERS.iter().any(|name| head.headers.contains_key(*name)) {
            let message = "web pages may not spend here: this request has a browser's headers";
            return Err((StatusCode::FORBIDDEN, "browser_refused", message));
        }
        // A page can point its own name at loopback, and its requests then have no such header.
        if self.is_on_loopback && head.headers.get(HOST).is_some_and(|host| !is_address(host)) {
            let message = "call the proxy by its address, or as localhost";
            return Err((StatusCode::FORBIDDEN, "wrong_host", message));
        }
        let offered = KEY_HEADERS.iter().flat_map(|name| head.headers.get_all(*name)).map(key_in);
        let mut known = offered.filter_map(|key| Some((key.to_vec(), self.keys.spender(key)?)));
        let Some((key, spender)) = known.next() else {
            let message =
                "send a key from the proxy's --api-key-file, as `Authorization: Bearer KEY`";
            return Err((StatusCode::UNAUTHORIZED, "invalid_api_key", message));
        };
        let has_key = |bytes: &[u8]| memmem::find(bytes, &key).is_some();
        let target = head.uri.path_and_query().map_or("", |it| it.as_str());
        if !target.starts_with('/')
            || target.contains(CALL_QUERY)
            || has_key(&std::borrow::Cow::from(percent_decode_str(target)))
        {
            let message =
                "the URL must be a path, with neither the API key nor `meterline-call` in it";
            return Err((StatusCode::BAD_REQUEST, "invalid_request", message));
        }
        let secret = (head.headers.iter()).filter(|(name, value)| {
            KEY_HEADERS.contains(&name.as_str()) || has_key(value.as_bytes())
        });
        for name in Vec::from_iter(secret.map(|(name, _)| name.clone())) {
            head.headers.remove(name);
        }
        Ok(spender)
    }
}

fn is_address(host: &HeaderValue) -> bool {
    Authority::try_from(host.as_bytes()).is_ok_and(|it| host_address(it.host()).is_some())
}

fn key_in(header: &HeaderValue) -> &[u8] {
    match header.as_bytes().split_at_checked("bearer ".len()) {
        Some((scheme, key)) if scheme.eq_ignore_ascii_case(b"bearer ") => key.trim_ascii(),
        _ => header.as_bytes(),
    }
}
