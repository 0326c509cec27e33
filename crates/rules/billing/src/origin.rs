//! Where agents reach a server.

use std::{fmt, net::SocketAddr, str::FromStr};

use http::Uri;
use serde::Deserialize;
use url::Url;

/// An origin as browsers write it: in lower case, with no default port and no trailing slash.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Origin(String);

impl Origin {
    /// The origins at which an agent reaches a server directly. There are none for `0.0.0.0`.
    pub fn of_listener(address: SocketAddr) -> Vec<Self> {
        let mut hosts = Vec::new();
        if !address.ip().is_unspecified() {
            hosts.push(address.to_string());
        }
        if address.ip().is_loopback() {
            hosts.push(format!("localhost:{}", address.port()));
        }
        hosts.iter().filter_map(|host| format!("http://{host}").parse().ok()).collect()
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn contains(&self, url: &Uri) -> bool {
        url.to_string().strip_prefix(&self.0).is_some_and(|rest| rest.starts_with('/'))
    }
}

impl FromStr for Origin {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let wrong = String::from("it is not an origin such as https://api.example.com");
        let url = Url::parse(text).map_err(|why| format!("{wrong}: {why}"))?;
        let is_origin = matches!(url.scheme(), "http" | "https")
            && url.path() == "/"
            && !text.contains(['?', '#', '@', '*', ',']);
        if is_origin { Ok(Self(url.origin().ascii_serialization())) } else { Err(wrong) }
    }
}

impl TryFrom<String> for Origin {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn origins_are_written_as_browsers_write_them() {
        let cases = [
            ("https://API.example.com/", Some("https://api.example.com")),
            ("https://example.com:443", Some("https://example.com")),
            ("http://example.com:443", Some("http://example.com:443")),
            ("http://[::1]:80", Some("http://[::1]")),
            (" https://example.com:8443 ", Some("https://example.com:8443")),
            ("https://bücher.example", Some("https://xn--bcher-kva.example")),
            ("example.com", None),
            ("example.com:8443", None),
            ("https://example.com/v1", None),
            ("https://*.example.com", None),
            ("https://user@example.com", None),
            ("https://example.com:84430", None),
            ("https://example.com:84o2", None),
            ("https://a.example,b.example", None),
        ];
        for (text, expected) in cases {
            let origin = text.parse::<Origin>().ok().map(|origin| origin.0);
            assert_eq!(origin.as_deref(), expected, "{text}");
        }
    }
}
