//! The `upstream` setting: where the API is, and what goes with every request to it.

use std::{str::FromStr, sync::Arc};

use anyhow::{Context, Error, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use hyper::{HeaderMap, Uri, header::HeaderValue};
use percent_encoding::percent_decode_str;
use url::{Url, form_urlencoded};

use super::key_mask::Spelling;
use crate::billing::Server;

/// A shorter value is more likely a setting, such as a country's code, which an answer may repeat.
const MIN_KEY_BYTES: usize = 8;

pub struct BaseUrl {
    /// The scheme, the host and the port.
    pub origin: Uri,
    /// What goes before every path, with no slash at its end.
    pub path: String,
    query: String,
    /// The parameters of the query that may be secret.
    pub keys: Arc<[Spelling]>,
    /// The URL's user and password, as a header.
    pub authorization: Option<HeaderValue>,
}

impl FromStr for BaseUrl {
    type Err = Error;

    /// No message repeats the text, which may hold a password.
    fn from_str(text: &str) -> Result<Self> {
        const ADVICE: &str = "`upstream` must be an address such as http://127.0.0.1:8000";
        ensure!(!text.contains('#'), "`upstream` may not have a `#`: write it as %23");
        let url = Url::parse(text).context(ADVICE)?;
        ensure!(matches!(url.scheme(), "http" | "https"), ADVICE);
        let credentials = format!("{}:{}", url.username(), url.password().unwrap_or_default());
        let basic = BASE64_STANDARD.encode(Vec::from_iter(percent_decode_str(&credentials)));
        let authorization = HeaderValue::try_from(format!("Basic {basic}"))?;
        Ok(Self {
            origin: url.origin().ascii_serialization().parse().context(ADVICE)?,
            path: url.path().trim_end_matches('/').into(),
            query: url.query().unwrap_or_default().into(),
            keys: url.query().unwrap_or_default().split('&').flat_map(spellings).collect(),
            authorization: (credentials != ":").then_some(authorization),
        })
    }
}

impl BaseUrl {
    /// The path and query at the API. A client cannot replace a parameter that the provider set.
    pub fn target(&self, request: &Uri) -> String {
        self.target_below(&self.path, request)
    }

    /// The same at a model server. Its address is often given with `/v1`, as clients want it.
    pub fn model_target(&self, request: &Uri) -> String {
        let root = self.path.strip_suffix("/v1").filter(|_| request.path().starts_with("/v1/"));
        self.target_below(root.unwrap_or(&self.path), request)
    }

    /// Refuses the address of one of a model server's endpoints, below which there is nothing.
    pub fn check_for(&self, server: Server) -> Result<()> {
        for format in server.formats() {
            let end = format.path().trim_start_matches("/v1");
            ensure!(
                !self.path.ends_with(end),
                "leave `{end}` out of `upstream`: the route adds it"
            );
        }
        Ok(())
    }

    /// Removes the provider's parameters, which may hold its key, from the URLs in an answer's headers.
    /// An API repeats its request's query in a redirect or a link, or inside one parameter of it.
    /// Returns whether there were any.
    pub fn hide_query(&self, headers: &mut HeaderMap) -> bool {
        let mut has_changed = false;
        if !self.query.is_empty() {
            for (_, value) in headers.iter_mut().filter(|(name, _)| has_urls(name.as_str())) {
                let kept = self.without_query(value.as_bytes());
                has_changed |= kept != value.as_bytes();
                *value = kept.try_into().expect("it is parts of a header");
            }
        }
        has_changed
    }

    fn without_query(&self, mut rest: &[u8]) -> Vec<u8> {
        let mut kept = Vec::new();
        while let Some(start) = memchr::memchr(b'?', rest) {
            kept.extend(&rest[..start]);
            let query =
                rest[start + 1..].split(|it| b"#> ".contains(it)).next().unwrap_or_default();
            let url = rest[..start].rsplit(|it| b"< ".contains(it)).next().unwrap_or_default();
            let host =
                Uri::try_from(url).ok().and_then(|it| it.scheme().and(it.authority()).cloned());
            let is_foreign = host.is_some_and(|it| Some(&it) != self.origin.authority());
            let pairs =
                query.split(|it| *it == b'&').filter(|pair| !self.is_repeated_in(pair, is_foreign));
            for (index, pair) in pairs.enumerate() {
                kept.push(if index == 0 { b'?' } else { b'&' });
                kept.extend(pair);
            }
            rest = &rest[start + 1 + query.len()..];
        }
        [&kept, rest].concat()
    }

    /// A link to another host may be signed, and need a plain parameter such as an API's version.
    fn is_repeated_in(&self, pair: &[u8], is_foreign: bool) -> bool {
        let has_ours = |text: &[u8]| {
            let mut pairs = text
                .split(|it| *it == b'?')
                .flat_map(form_urlencoded::parse)
                .filter(|(name, value)| !is_foreign || may_be_secret(name, value));
            pairs.any(|it| form_urlencoded::parse(self.query.as_bytes()).any(|ours| ours == it))
        };
        has_ours(pair) || form_urlencoded::parse(pair).any(|(_, value)| has_ours(value.as_bytes()))
    }

    fn target_below(&self, base: &str, request: &Uri) -> String {
        if self.query.is_empty() {
            return format!("{base}{}", request.path_and_query().map_or("/", |it| it.as_str()));
        }
        let names = |query| form_urlencoded::parse(query).map(|(name, _)| name);
        let theirs = request.query().unwrap_or_default().split_terminator('&').filter(|pair| {
            let is_ours = |name: &str| {
                names(self.query.as_bytes()).any(|ours| ours.eq_ignore_ascii_case(name))
            };
            !names(pair.as_bytes()).any(|name| is_ours(&name))
        });
        let query = Vec::from_iter(theirs.chain([&*self.query])).join("&");
        format!("{base}{}?{query}", request.path())
    }
}

fn may_be_secret(name: &str, value: &str) -> bool {
    value.len() >= 20 || names_secret(name)
}

fn names_secret(name: &str) -> bool {
    let name = name.to_lowercase();
    ["key", "token", "secret", "pass", "auth", "sig", "code", "appid"]
        .iter()
        .any(|it| name.contains(it))
}

/// To hide a plain setting would spoil answers, so this is stricter than [`may_be_secret`].
fn is_key(name: &str, value: &str) -> bool {
    let name = name.to_lowercase();
    let ends = ["key", "token", "secret", "password", "auth", "sig", "signature", "appid"];
    let is_words =
        value.len() < 20 && value.bytes().all(|it| it.is_ascii_lowercase() || it == b'_');
    (name == "code" || ends.iter().any(|it| name.ends_with(it)))
        && value.len() >= MIN_KEY_BYTES
        && !is_words
}

/// A secret parameter as it is sent, as the API reads it, and as a part of another parameter.
fn spellings(pair: &str) -> Vec<Spelling> {
    let secret = pair.split_once('=').filter(|(name, value)| is_key(name, value));
    let Some((_, value)) = secret else { return Vec::new() };
    let ways: [fn(&str) -> Vec<u8>; 3] = [
        |text| text.into(),
        |text| percent_decode_str(text).collect(),
        |text| String::from_iter(form_urlencoded::byte_serialize(text.as_bytes())).into(),
    ];
    ways.map(|spell| (spell(pair), spell(value).len())).into()
}

fn has_urls(header: &str) -> bool {
    header.ends_with("location") || matches!(header, "link" | "refresh")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_goes_below_the_path_and_with_the_query() {
        // The setting, the request, and its target at any API and at a model server.
        let cases = [
            ("http://a", "/b?c=d", "/b?c=d", None),
            ("http://a/api/", "/v1/messages", "/api/v1/messages", None),
            ("http://a/v1", "/v1/models", "/v1/v1/models", Some("/v1/models")),
            ("http://a/api/v1/ ", "/v1/models", "/api/v1/v1/models", Some("/api/v1/models")),
            ("http://a/v1", "/chat", "/v1/chat", None),
            ("http://a?api-version=1", "/chat", "/chat?api-version=1", None),
            ("http://a/?key=1", "/b?q=%20&KEY=2&k%65y=3&keys=4", "/b?q=%20&keys=4&key=1", None),
        ];
        for (text, request, target, model_target) in cases {
            let (base, request) = (text.parse::<BaseUrl>().unwrap(), request.parse().unwrap());
            assert_eq!(base.target(&request), target, "{text}");
            assert_eq!(base.model_target(&request), model_target.unwrap_or(target), "{text}");
        }
    }

    #[test]
    fn no_url_in_an_answer_repeats_the_providers_query() {
        let base: BaseUrl = "http://a?v=1&key=s%2B1".parse().unwrap();
        for (sent, expected) in [
            ("/b/?key=s%2b1", "/b/"),
            ("http://c/?key=s%2B1&q=%20#top", "http://c/?q=%20#top"),
            ("</b?p=2&key=s%2B1>; rel=next, </b?key=s%2B1>", "</b?p=2>; rel=next, </b>"),
            ("/login?next=%2Fb%3Fkey%3Ds%252B1&a", "/login?a"),
            ("http://c/signed?v=1&sig=a", "http://c/signed?v=1&sig=a"),
            ("http://a/b?v=1", "http://a/b"),
            ("http://c/signed?key=other", "http://c/signed?key=other"),
        ] {
            assert_eq!(base.without_query(sent.as_bytes()), expected.as_bytes(), "{sent}");
        }
    }

    #[test]
    fn a_user_and_a_password_are_sent_as_basic_authentication() {
        let cases = [
            ("https://a:8443", None),
            ("https://Aladdin:open%20sesame@a:8443", Some("Basic QWxhZGRpbjpvcGVuIHNlc2FtZQ==")),
            ("https://token@a:8443", Some("Basic dG9rZW46")),
        ];
        for (text, expected) in cases {
            let base: BaseUrl = text.parse().unwrap();
            assert_eq!(base.authorization, expected.map(HeaderValue::from_static));
            assert_eq!(base.origin, "https://a:8443/");
        }
    }

    #[test]
    fn a_mistyped_address_is_refused_with_its_cause_and_without_its_password() {
        let cases = [
            ("localhost:8000", "an address such as"),
            ("http://u:secret@a:80000", "invalid port"),
            ("http://a:8o", "invalid port"),
            ("http://u:secret#1@a", "%23"),
            ("http://a/v1/chat/completions", "leave `/chat/completions` out"),
        ];
        for (text, cause) in cases {
            let checked = text.parse().and_then(|it: BaseUrl| it.check_for(Server::Vllm));
            let error = format!("{:#}", checked.unwrap_err());
            assert!(error.contains(cause) && !error.contains("secret"), "{text}: {error}");
        }
    }
}
