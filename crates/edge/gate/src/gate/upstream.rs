//! The provider's API, behind the gate.

use std::{collections::BTreeMap, convert::Infallible, pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use http_body_util::{BodyExt, Limited};
use hyper::{
    HeaderMap, Method, StatusCode, Uri, Version,
    body::Body as _,
    header::{self, HeaderName, HeaderValue},
};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use meterline_http::Dialler;
use meterline_protocol::AccountId;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use super::{
    Config,
    base_url::BaseUrl,
    customers::Customer,
    draining::{self, Draining},
    headers::{strip_account, strip_ambiguous, strip_hop},
    key_mask::KeyMask,
    lines::{Answer, Lines, Reuse},
    method_guard,
};
use crate::{
    billing::Model,
    descriptors,
    http::{self, Body, Response},
    x402,
};

/// Tells the API who is paying. An agent cannot set it.
const PAYER: HeaderName = HeaderName::from_static("meterline-payer");
/// The same for a customer that passes unpaid.
const CUSTOMER: HeaderName = HeaderName::from_static("meterline-customer");

pub struct Upstream {
    lines: Lines,
    base: BaseUrl,
    headers: HeaderMap,
    draining: Draining,
    silences: Counter,
    pub patience: Duration,
    /// The same for all of a gateway's upstreams.
    shares: Shares,
}

/// Each server's own slot for a large answer, by its origin.
type Shares = Arc<Mutex<BTreeMap<String, Arc<Semaphore>>>>;

/// The API gave no answer that can be passed on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Silence {
    TargetTooLong,
    TimedOut,
    Failed,
    /// Its answer's end could not be told from a crash.
    Unframed,
    /// Its answer's cost could be in dollars or in units.
    UnknownUnit,
    /// It was not asked, since its last answers to this payer could not be sold.
    Paused,
    /// The request's body named a dearer method, so it was broken off.
    Overridden,
    /// It was not asked, since the request's body is in an encoding that cannot be checked.
    Unreadable,
}

pub fn connector(
    origin: &Uri,
    connect_timeout: Option<Duration>,
) -> Result<HttpsConnector<Dialler>> {
    let (tls, crypto) = (HttpsConnectorBuilder::new(), aws_lc_rs::default_provider());
    let tls = if origin.scheme_str() == Some("https") {
        tls.with_provider_and_native_roots(crypto).context("no root certificates")?
    } else {
        // A machine with no root certificates can still reach a plain upstream.
        let unused = ClientConfig::builder_with_provider(crypto.into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(RootCertStore::empty());
        tls.with_tls_config(unused.with_no_client_auth())
    };
    Ok(tls.https_or_http().enable_http1().wrap_connector(Dialler { patience: connect_timeout }))
}

impl Upstream {
    pub fn new(config: &Config, silences: Counter) -> Result<Self> {
        let most = descriptors::spare().saturating_sub(config.max_connections.get());
        let lines = |connector, origin| Lines::new(connector, origin, most);
        Self::at(&config.upstream, &config.upstream_headers, config, lines, silences)
    }

    /// The model's own server, or else this one.
    pub fn for_model(self: &Arc<Self>, config: &Config, model: &Model) -> Result<Arc<Self>> {
        let Some(url) = &model.upstream else { return Ok(self.clone()) };
        let lines = |connector, origin| self.lines.sibling(connector, origin);
        let own = Self::at(url, &model.upstream_headers, config, lines, self.silences.clone())?;
        Ok(Self { shares: self.shares.clone(), ..own }.into())
    }

    /// Other servers may stall while they have all the common slots for large answers.
    pub fn own_slot(&self) -> Arc<Semaphore> {
        let new = || Semaphore::new(1).into();
        self.shares.lock().entry(self.base.origin.to_string()).or_insert_with(new).clone()
    }

    fn at(
        url: &str,
        headers: &BTreeMap<String, String>,
        config: &Config,
        lines: impl FnOnce(HttpsConnector<Dialler>, Uri) -> Lines,
        silences: Counter,
    ) -> Result<Self> {
        let base: BaseUrl = url.parse()?;
        config.server.map(|server| base.check_for(server)).transpose()?;
        let patience = Duration::from_secs(config.upstream_timeout_s.get().into());
        // A timeout may be charged, so an API that cannot be reached must fail before that.
        let connector = connector(&base.origin, Some(patience.mul_f32(0.9)))?;
        let header = |(name, value): (&String, &String)| {
            // A name that is not lawful may be a whole header, with its key.
            let name: HeaderName =
                name.parse().context("`upstream_headers`: write each as name = \"value\"")?;
            let value = value.parse::<HeaderValue>();
            let value = value
                .with_context(|| format!("`upstream_headers`: {name} is not a lawful header"))?;
            Ok((name, value))
        };
        let mut headers: HeaderMap = headers.iter().map(header).collect::<Result<_>>()?;
        let host = base.origin.authority().expect("an origin has a host");
        headers.entry(header::HOST).or_insert(host.as_str().parse()?);
        if let Some(basic) = base.authorization.clone() {
            ensure!(
                headers.insert(header::AUTHORIZATION, basic).is_none(),
                "`upstream` has a user, and `upstream_headers` has `authorization`: remove one"
            );
        }
        Ok(Self {
            lines: lines(connector, base.origin.clone()),
            base,
            headers,
            shares: Shares::default(),
            draining: Draining::new(config.upstream_drains_bodies),
            silences,
            patience,
        })
    }

    /// For a file that belongs to a request.
    pub fn spare_descriptor(&self) -> Option<OwnedSemaphorePermit> {
        self.lines.descriptors.clone().try_acquire_owned().ok()
    }

    /// The path at the gateway of a URL that the API gave out, if that URL is one of the API's own.
    pub fn own_path<'a>(&self, url: &'a Uri) -> Option<&'a str> {
        let is_own = url.authority().is_none_or(|host| self.headers[header::HOST] == host.as_str());
        url.path().strip_prefix(&self.base.path).filter(|_| is_own)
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

    /// Sends the model server a request whose body the gateway wrote.
    pub async fn call(
        &self,
        request: hyper::Request<Body>,
        payer: Option<AccountId>,
    ) -> Result<hyper::Response<Answer>, Silence> {
        let target = self.base.model_target(request.uri());
        let (mut head, mut body) =
            self.send(request, &target, payer, Reuse::Allowed).await?.into_parts();
        strip_account(&mut head.headers);
        // Some servers compress whatever they are asked.
        if head.headers.get(header::CONTENT_ENCODING).is_some_and(|it| it == "gzip") {
            head.headers.remove(header::CONTENT_ENCODING);
            body.gunzip();
        }
        Ok(hyper::Response::from_parts(head, body))
    }

    /// Sends the model server a client's request for its models, without any body.
    pub async fn list_models(
        &self,
        mut head: hyper::http::request::Parts,
    ) -> Result<hyper::Response<Answer>, Silence> {
        strip_ambiguous(&mut head.headers);
        head.headers.remove(header::CONTENT_LENGTH);
        self.call(hyper::Request::from_parts(head, http::full("")), None).await
    }

    pub fn drains_bodies(&self) -> bool {
        self.draining.is_known()
    }

    pub async fn keep_asking_about_bodies(&self) -> Infallible {
        let ask = || async { timeout(self.patience, self.ask_about_bodies()).await.ok()? };
        self.draining.keep_asking(ask).await
    }

    /// Whether one connection takes three requests whose bodies each hide one that would close it.
    async fn ask_about_bodies(&self) -> Option<bool> {
        let (lines, target) =
            (self.lines.apart(), self.base.target(&Uri::from_static(draining::PATH)));
        let hidden = "OPTIONS * HTTP/1.1\r\nhost: api\r\nconnection: close\r\n\r\n";
        let ask = || async {
            let request = hyper::Request::builder().method(Method::OPTIONS).uri(&target);
            let mut request = request.body(http::full(hidden)).ok()?;
            *request.headers_mut() = self.headers.clone();
            let answer = lines.send(request, Reuse::Allowed).await.ok()?.into_body();
            let is_on_used_line = answer.is_on_used_line();
            Limited::new(answer, http::BUFFER).collect().await.ok().map(|_| is_on_used_line)
        };
        ask().await?;
        Some(ask().await == Some(true) && ask().await == Some(true))
    }

    /// Sends a request as its client wrote it.
    ///
    /// An API that answers without reading a body may read it as the next request, which would then
    /// run unpaid, and with any `meterline-payer` that it names. So it is told to close, unless the
    /// body `holds_no_request`. If it were always told, some servers would leave out the chunks by
    /// which a crash can be told from the end of an answer.
    pub async fn pass_on(
        &self,
        mut request: hyper::Request<Body>,
        payer: Option<AccountId>,
        holds_no_request: bool,
    ) -> Result<hyper::Response<Answer>, Silence> {
        strip_ambiguous(request.headers_mut());
        let alarm = method_guard::guard(&mut request);
        let check =
            || alarm.as_ref().and_then(|it| it.get()).map_or(Ok(()), |()| Err(Silence::Overridden));
        check().map_err(|_| Silence::Unreadable)?;
        let has_body = !request.body().is_end_stream();
        if has_body && payer.is_some() {
            self.draining.note_body();
        }
        let reuse = match (holds_no_request, self.drains_bodies()) {
            _ if !has_body => Reuse::Allowed,
            (true, true) => Reuse::AfterSuccess,
            (true, false) => Reuse::Avoided,
            (false, _) => Reuse::Forbidden,
        };
        let target = self.base.target(request.uri());
        let answer = self.send(request, &target, payer, reuse).await;
        check().and(answer)
    }

    async fn send(
        &self,
        mut request: hyper::Request<Body>,
        target: &str,
        payer: Option<AccountId>,
        reuse: Reuse,
    ) -> Result<hyper::Response<Answer>, Silence> {
        *request.uri_mut() = target.parse().map_err(|_| Silence::TargetTooLong)?;
        *request.version_mut() = Version::HTTP_11;
        let is_chunked = request.body().size_hint().exact().is_none();
        let customer = request.extensions_mut().remove::<Customer>();
        let headers = request.headers_mut();
        strip_hop(headers);
        if is_chunked {
            // Without this, hyper leaves out the body of a GET.
            headers.insert(header::TRANSFER_ENCODING, HeaderValue::from_static("chunked"));
        }
        for name in [header::EXPECT, x402::SIGNATURE, x402::COPY, PAYER, CUSTOMER] {
            headers.remove(name);
        }
        headers.extend(self.headers.clone());
        let mask = KeyMask::new(&self.base.keys);
        if mask.is_some() {
            headers.insert(header::ACCEPT_ENCODING, HeaderValue::from_static("identity"));
        }
        let text = |payer: AccountId| payer.to_string().try_into().expect("digits and a slash");
        headers.extend(payer.map(|payer| (PAYER, text(payer))));
        headers.extend(customer.map(|Customer(name)| (CUSTOMER, name)));
        let silence = |silence, error: anyhow::Error| {
            tracing::warn!(error = format!("{error:#}"), "the API did not answer");
            self.silences.inc();
            silence
        };
        let mut response = (timeout(self.patience, pin!(self.lines.send(request, reuse))).await)
            .map_err(|late| silence(Silence::TimedOut, late.into()))?
            .map_err(|error| silence(Silence::Failed, error))?;
        strip_hop(response.headers_mut());
        if self.base.hide_query(response.headers_mut()) && response.status().is_redirection() {
            // Frameworks repeat a redirect's URL in its body.
            response.body_mut().discard();
            response.headers_mut().remove(header::CONTENT_LENGTH);
            response.headers_mut().remove(header::CONTENT_ENCODING);
        }
        if let Some(mut mask) = mask {
            for value in response.headers_mut().values_mut() {
                let masked = HeaderValue::from_maybe_shared(mask.apply(value.as_bytes(), true));
                *value = masked.expect("a header may have stars");
            }
            response.body_mut().mask_keys(mask);
        }
        *response.version_mut() = Version::HTTP_11;
        Ok(response)
    }
}

/// The response to a request that costs nothing.
pub fn passed_on(answer: Result<hyper::Response<Answer>, Silence>) -> Response {
    answer.map_or_else(Into::into, |answer| answer.map(http::boxed))
}

impl Silence {
    pub fn is_timeout(&self) -> bool {
        *self == Self::TimedOut
    }
}

impl From<Silence> for Response {
    fn from(silence: Silence) -> Self {
        let (status, code) = match silence {
            Silence::TargetTooLong => (StatusCode::URI_TOO_LONG, "upstream_failed"),
            Silence::Overridden | Silence::Unreadable => {
                (StatusCode::BAD_REQUEST, "ambiguous_path")
            }
            Silence::TimedOut => (StatusCode::GATEWAY_TIMEOUT, "upstream_timeout"),
            _ => (StatusCode::BAD_GATEWAY, "upstream_failed"),
        };
        let why = match silence {
            Silence::Unframed => "the API's answer had no length, so it could have been cut short",
            Silence::Overridden | Silence::Unreadable => {
                "another method costs more at this path, so the body may not name it in `_method`, and may be compressed only by gzip or deflate, at most 64 to 1"
            }
            Silence::UnknownUnit => "the API named a cost with no unit",
            Silence::Paused => {
                "the API's last answers could not be sold, so it is asked once a minute"
            }
            _ => "the API did not answer",
        };
        http::error(status, code, &format!("{why}; any payment is now credit"))
    }
}
