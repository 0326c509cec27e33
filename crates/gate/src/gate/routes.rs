//! Which price a request has.
//!
//! Upstreams take many spellings of a path for the same. If we took one of them for another path,
//! a free route could lead to priced work. So we ignore what they commonly ignore, and refuse
//! what they disagree on.

use hyper::Method;
use meterline_protocol::Amount;
use percent_encoding::percent_decode_str;
use serde::Deserialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Price {
    Free,
    PerRequest(Amount),
    /// By the request, and earned even if the API then breaks its answer off.
    AtFirstByte(Amount),
    PerUnit(Amount),
}

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Written")]
pub struct Route {
    method: Option<Method>,
    segments: Vec<Vec<u8>>,
    /// Whether it also covers every path below.
    open: bool,
    price: Price,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    method: Option<String>,
    path: String,
    per_request: Option<Amount>,
    per_100_tokens: Option<Amount>,
    #[serde(default)]
    earned_at_first_byte: bool,
}

impl TryFrom<Written> for Route {
    type Error = &'static str;

    fn try_from(route: Written) -> Result<Self, Self::Error> {
        let price = match (route.per_request, route.per_100_tokens) {
            (Some(Amount::ZERO), None) => Price::Free,
            (Some(price), None) if route.earned_at_first_byte => Price::AtFirstByte(price),
            (Some(price), None) => Price::PerRequest(price),
            (None, Some(Amount::ZERO)) => return Err("for a free route write `per_request = 0`"),
            (None, Some(price)) => Price::PerUnit(price),
            _ => return Err("a route needs either `per_request` or `per_100_tokens`"),
        };
        let open = route.path.ends_with("/*");
        let path = &route.path[..route.path.len() - usize::from(open)];
        if path.contains('*') {
            return Err("a path may have `/*` only at its end");
        }
        let method = route.method.map(|method| method.to_uppercase().parse()).transpose();
        let method = method.map_err(|_| "`method` is not an HTTP method")?;
        Ok(Self { method, segments: segments(path)?, open, price })
    }
}

/// The price of the first route that fits, if any does.
pub fn price(routes: &[Route], method: &Method, path: &str) -> Result<Option<Price>, &'static str> {
    let segments = segments(path)?;
    let fits = |route: &&Route| {
        let covers = |ours| ours == method || (ours == Method::GET && method == Method::HEAD);
        route.method.as_ref().is_none_or(covers)
            && segments.starts_with(&route.segments)
            && (route.open || segments.len() == route.segments.len())
    };
    Ok(routes.iter().find(fits).map(|route| route.price))
}

fn segments(path: &str) -> Result<Vec<Vec<u8>>, &'static str> {
    let path = path.strip_prefix('/').ok_or("a path must start with `/`")?;
    let segment = |text: &str| {
        let bytes: Vec<u8> = percent_decode_str(text).map(|it| it.to_ascii_lowercase()).collect();
        let tricky = |byte: &u8| b"/\\;".contains(byte) || byte.is_ascii_control();
        if matches!(&bytes[..], b"" | b"." | b"..") || bytes.iter().any(tricky) {
            return Err("a path may not hold `//`, `.`, `..`, `\\`, `;` or an escaped `/`");
        }
        Ok(bytes)
    };
    path.split_terminator('/').map(segment).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_spelling_of_a_priced_path_is_free() {
        let routes = [
            "path='/v1/chat'\nper_100_tokens=7",
            "method='get'\npath='/rows/*'\nper_request=3",
            "method='GET'\npath='/*'\nper_request=0",
        ];
        let routes: Vec<Route> = routes.iter().map(|it| toml::from_str(it).unwrap()).collect();
        let (chat, rows) = (Some(Price::PerUnit(Amount(7))), Some(Price::PerRequest(Amount(3))));
        let cases = [
            ("POST /v1/chat", Ok(chat)),
            ("GET /V1/Chat/", Ok(chat)),
            ("GET /v1/%63hat", Ok(chat)),
            ("GET /rows", Ok(rows)),
            ("HEAD /rows/1/2", Ok(rows)),
            ("GET /rowset", Ok(Some(Price::Free))),
            ("GET /", Ok(Some(Price::Free))),
            ("POST /rows/1", Ok(None)),
            ("POST /v1/chat/more", Ok(None)),
            ("GET /x/../v1/chat", Err(())),
            ("GET /x/%2e%2E/v1/chat", Err(())),
            ("GET //v1/chat", Err(())),
            ("GET /v1%2fchat", Err(())),
            ("GET /v1\\chat", Err(())),
            ("GET /v1/chat;x", Err(())),
            ("GET /v1/chat%00", Err(())),
            ("OPTIONS *", Err(())),
        ];
        for (request, expected) in cases {
            let (method, path) = request.split_once(' ').unwrap();
            let found = price(&routes, &method.parse().unwrap(), path);
            assert_eq!(found.map_err(drop), expected, "{request}");
        }
    }
}
