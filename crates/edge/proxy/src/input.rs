//! Amounts, origins and addresses, as people type them.

use std::net::IpAddr;

use hyper::Uri;
use meterline_gate::{Origin, shared::Money};
use meterline_protocol::Amount;

/// A decimal must name its currency: `50000.0` could be meant as units, and `0.05` as dollars.
pub fn amount(text: &str) -> Result<Amount, String> {
    let plain = text.trim().to_ascii_lowercase().replace('_', "");
    let number = plain.trim_start_matches("usd").trim_end_matches("usd").trim().trim_matches('$');
    let written = match number.trim() {
        _ if number == plain => plain.clone(),
        dollars if dollars.starts_with('.') => format!("$0{dollars}"),
        dollars => format!("${dollars}"),
    };
    let advice = "write an amount above 0 such as 0.05usd, or '$0.05' in single quotes, or a whole \
                  number of millionths such as 50000";
    written.parse().ok().map(|Money(it)| it).filter(|it| *it > Amount::ZERO).ok_or(advice.into())
}

/// The scheme may be left out, and a base URL's `/v1` is dropped, since clients send it themselves.
pub fn origin(text: &str) -> Result<Origin, String> {
    let text = text.trim().trim_end_matches('/');
    let text = text.strip_suffix("/v1").unwrap_or(text);
    if text.contains("://") {
        return text.parse();
    }
    let is_local = |host| host_address(host).is_some_and(|it| it.is_loopback());
    let is_plain = text.parse::<Uri>().ok().as_ref().and_then(Uri::host).is_some_and(is_local);
    format!("{}://{text}", if is_plain { "http" } else { "https" }).parse()
}

/// An [origin], and the path after it.
pub fn url(text: &str) -> Result<(Origin, String), String> {
    let text = text.trim().split(['?', '#']).next().unwrap_or_default();
    let host = text.find("://").map_or(0, |at| at + "://".len());
    let (site, path) = text[host..].find('/').map_or((text, "/"), |at| text.split_at(host + at));
    Ok((origin(site)?, path.into()))
}

/// A port alone is on loopback.
pub fn listen_address(text: &str) -> String {
    let text = text.trim().trim_start_matches("http://").trim_end_matches('/');
    match text.strip_prefix(':').unwrap_or(text).parse::<u16>() {
        Ok(port) => format!("127.0.0.1:{port}"),
        Err(_) => text.into(),
    }
}

/// The address of a host whose name needs no name server.
pub(crate) fn host_address(host: &str) -> Option<IpAddr> {
    if host.eq_ignore_ascii_case("localhost") {
        return Some([127, 0, 0, 1].into());
    }
    host.trim_matches(['[', ']']).parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_amount_is_read_as_it_was_meant_or_is_refused() {
        for text in
            ["50000", "50_000", "$0.05", " $.05\r", "0.05usd", "0.05 USD", "USD 0.05", "0.05$"]
        {
            assert_eq!(amount(text), Ok(Amount(50_000)), "{text}");
        }
        // The first four are what a shell makes of `$5`, `$50`, `$1.50` and `$0.05`.
        let unclear =
            ["", "0", ".50", "bash.05", "0.05", "50000.0", "1,000", "$0,05", "-1", "$", "usd"];
        for text in
            unclear.into_iter().chain(["$5/day", "5k", "1e6", "$0.0000001", "$18446744073710"])
        {
            assert!(amount(text).is_err(), "{text}");
        }
    }

    #[test]
    fn an_origin_is_plain_http_only_if_it_says_so_or_is_on_this_machine() {
        for (text, expected) in [
            ("API.example.com", Some("https://api.example.com")),
            (" https://api.example.com:443/v1/\r", Some("https://api.example.com")),
            ("10.0.0.1:8402", Some("https://10.0.0.1:8402")),
            ("localhost.example.com", Some("https://localhost.example.com")),
            ("localhost:8402/v1", Some("http://localhost:8402")),
            ("[::1]:8402", Some("http://[::1]:8402")),
            ("https://api.example.com/v1/messages", None),
            ("https://user:secret@api.example.com", None),
            ("ftp://api.example.com", None),
            ("", None),
        ] {
            assert_eq!(origin(text).ok().map(|it| it.to_string()).as_deref(), expected, "{text}");
        }
    }
}
