//! The provider's API, behind the gate.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hyper::{
    HeaderMap, StatusCode, Uri, Version,
    body::Body as _,
    header::{self, HeaderName, HeaderValue},
};
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::connect::HttpConnector;
use meterline_protocol::AccountId;
use prometheus_client::metrics::counter::Counter;
use rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs};
use tokio::time::timeout;

use super::{
    Config,
    lines::{Answer, Lines, Reuse},
};
use crate::{
    descriptors,
    http::{self, Body, Response},
    x402,
};

/// Tells the API who is paying. An agent cannot set it.
const PAYER: HeaderName = HeaderName::from_static("meterline-payer");

/// Frameworks let these replace a request's method or path, after the gateway has priced it.
const OVERRIDES: [&str; 5] = [
    "x-http-method",
    "x-http-method-override",
    "x-method-override",
    "x-original-url",
    "x-rewrite-url",
];

pub struct Upstream {
    lines: Lines,
    /// What goes before every path, with no slash at its end.
    base: String,
    headers: HeaderMap,
    drains_bodies: bool,
    silences: Counter,
    pub patience: Duration,
}

/// The API gave no answer.
pub struct Silence(StatusCode);

impl Upstream {
    pub fn new(config: &Config, silences: Counter) -> Result<Self> {
        let advice = "`upstream` must be an address such as http://127.0.0.1:8000";
        let uri: Uri = config.upstream.parse().context(advice)?;
        ensure!(
            matches!(uri.scheme_str(), Some("http" | "https")) && uri.query().is_none(),
            advice
        );
        let (tls, crypto) = (HttpsConnectorBuilder::new(), aws_lc_rs::default_provider());
        let tls = if uri.scheme_str() == Some("https") {
            tls.with_provider_and_native_roots(crypto).context("no root certificates")?
        } else {
            // A machine with no root certificates can still reach a plain upstream.
            let unused = ClientConfig::builder_with_provider(crypto.into())
                .with_safe_default_protocol_versions()?
                .with_root_certificates(RootCertStore::empty());
            tls.with_tls_config(unused.with_no_client_auth())
        };
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let connector = tls.https_or_http().enable_http1().wrap_connector(tcp);
        let header = |(name, value): (&String, &String)| {
            let header = name.parse::<HeaderName>().ok().zip(value.parse::<HeaderValue>().ok());
            header.with_context(|| format!("`upstream_headers`: {name} is not a lawful header"))
        };
        let mut headers: HeaderMap =
            config.upstream_headers.iter().map(header).collect::<Result<_>>()?;
        let host = uri.authority().and_then(|it| it.as_str().rsplit('@').next()).context(advice)?;
        headers.entry(header::HOST).or_insert(host.parse()?);
        let most_lines = descriptors::spare().saturating_sub(config.max_connections.get());
        Ok(Self {
            base: uri.path().trim_end_matches('/').into(),
            lines: Lines::new(connector, uri, most_lines),
            headers,
            drains_bodies: config.upstream_drains_bodies,
            silences,
            patience: Duration::from_secs(config.upstream_timeout_s.get().into()),
        })
    }

    /// The path at the gateway of a URL that the API gave out, if that URL is one of the API's own.
    pub fn own_path<'a>(&self, url: &'a Uri) -> Option<&'a str> {
        let is_own = url.authority().is_none_or(|host| self.headers[header::HOST] == host.as_str());
        url.path().strip_prefix(&self.base).filter(|_| is_own)
    }

    /// Makes a `Location` that names the API's own address, which agents cannot reach, name ours.
    pub fn hide_own_address(&self, headers: &mut HeaderMap) {
        let url = headers.get(header::LOCATION).and_then(|it| Uri::try_from(it.as_bytes()).ok());
        let Some(url) = url.filter(|url| url.scheme().is_some()) else { return };
        let Some(path) = self.own_path(&url) else { return };
        let query = url.query().map(|query| format!("?{query}")).unwrap_or_default();
        if let Ok(location) = format!("{path}{query}").try_into() {
            headers.insert(header::LOCATION, location);
        }
    }

    /// Sends a request whose body the gateway wrote.
    pub async fn call(
        &self,
        request: hyper::Request<Body>,
        payer: Option<AccountId>,
    ) -> Result<hyper::Response<Answer>, Silence> {
        self.send(request, payer, Reuse::Allowed).await
    }

    /// Sends a request as its client wrote it. By default, one with a body ends its connection.
    ///
    /// That prevents request smuggling. An API that answers without reading a body may read it as
    /// the next request, which would then run unpaid, and with any `meterline-payer` that it names.
    /// So it is told to close, unless the body `holds_no_request`: some servers then leave out the
    /// chunks by which a crash can be told from the end of an answer.
    pub async fn pass_on(
        &self,
        mut request: hyper::Request<Body>,
        payer: Option<AccountId>,
        holds_no_request: bool,
    ) -> Result<hyper::Response<Answer>, Silence> {
        strip_ambiguous(request.headers_mut());
        let is_safe = self.drains_bodies || request.body().is_end_stream();
        let reuse = match (is_safe, holds_no_request) {
            (true, _) => Reuse::Allowed,
            (false, true) => Reuse::Avoided,
            (false, false) => Reuse::Forbidden,
        };
        self.send(request, payer, reuse).await
    }

    async fn send(
        &self,
        mut request: hyper::Request<Body>,
        payer: Option<AccountId>,
        reuse: Reuse,
    ) -> Result<hyper::Response<Answer>, Silence> {
        let target = super::target(request.uri());
        let uri = format!("{}{target}", self.base).parse();
        *request.uri_mut() = uri.map_err(|_| Silence(StatusCode::URI_TOO_LONG))?;
        *request.version_mut() = Version::HTTP_11;
        let is_chunked = request.body().size_hint().exact().is_none();
        let headers = request.headers_mut();
        strip_hop(headers);
        if is_chunked {
            // Without this, hyper leaves out the body of a GET.
            headers.insert(header::TRANSFER_ENCODING, HeaderValue::from_static("chunked"));
        }
        for name in [header::EXPECT, x402::SIGNATURE, PAYER] {
            headers.remove(name);
        }
        headers.extend(self.headers.clone());
        let text = |payer: AccountId| payer.to_string().try_into().expect("digits and a slash");
        headers.extend(payer.map(|payer| (PAYER, text(payer))));
        let silence = |status, error: anyhow::Error| {
            tracing::warn!(error = format!("{error:#}"), "the API did not answer");
            self.silences.inc();
            Silence(status)
        };
        let mut response = (timeout(self.patience, self.lines.send(request, reuse)).await)
            .map_err(|late| silence(StatusCode::GATEWAY_TIMEOUT, late.into()))?
            .map_err(|error| silence(StatusCode::BAD_GATEWAY, error))?;
        strip_hop(response.headers_mut());
        *response.version_mut() = Version::HTTP_11;
        Ok(response)
    }
}

impl Silence {
    pub fn is_timeout(&self) -> bool {
        self.0 == StatusCode::GATEWAY_TIMEOUT
    }
}

impl From<Silence> for Response {
    fn from(Silence(status): Silence) -> Self {
        let code = if status == StatusCode::GATEWAY_TIMEOUT {
            "upstream_timeout"
        } else {
            "upstream_failed"
        };
        http::error(status, code, "the API did not answer; any payment is now credit")
    }
}

/// Removes a client's headers that could make the API read its request otherwise than we did.
///
/// Like nginx, it keeps only names of letters, digits and hyphens. Servers take others for CGI
/// variables: `SCRIPT_NAME` changes which path Gunicorn serves, and `Meterline_Payer` names a payer.
fn strip_ambiguous(headers: &mut HeaderMap) {
    let is_plain = |name: &str| name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
    let is_ambiguous = |name: &str| !is_plain(name) || OVERRIDES.contains(&name);
    let names = Vec::from_iter(headers.keys().filter(|it| is_ambiguous(it.as_str())).cloned());
    for name in names {
        headers.remove(name);
    }
}

/// Removes the headers that concern only one connection.
fn strip_hop(headers: &mut HeaderMap) {
    let lists = headers.get_all(header::CONNECTION).iter().filter_map(|list| list.to_str().ok());
    let named: Vec<String> =
        lists.flat_map(|it| it.split(',')).map(|it| it.trim().into()).collect();
    let always = ["connection", "keep-alive", "proxy-authorization", "proxy-connection", "te"];
    let framing = ["trailer", "transfer-encoding", "upgrade"];
    for name in named.iter().map(String::as_str).chain(always).chain(framing) {
        headers.remove(name);
    }
}
