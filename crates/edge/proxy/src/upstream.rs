//! The provider, as a call's wallet reaches it.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use http_body_util::{BodyExt, Limited};
use hyper::{
    HeaderMap, Method, Uri,
    body::Body as _,
    header::{self, HeaderValue},
    http::request::Parts,
};
use hyper_rustls::HttpsConnector;
use meterline_gate::{
    Origin,
    shared::{Answer, Lines, Reuse, connector, remove_if, strip_hop},
    x402::{self, CALL_QUERY, REFUND_QUERY},
};
use meterline_http::{Body, Dialler, Protection, full};
use meterline_wallet::{Content, Lost, Response, Target, Transport, names_terms};
use parking_lot::Mutex;
use tokio::{sync::OwnedSemaphorePermit, time::timeout};

use crate::{cookies, redirects, state::Log};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A server may wait 25 s for a hub's failover.
pub const PAYMENT_TIMEOUT: Duration = Duration::from_secs(30);
/// The longest silence of a provider that is working on a call.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(600);
/// The most that is read of a 402's body, which holds the price table.
const MAX_OFFER_BYTES: usize = 4 << 20;
/// An answer of up to this length is read whole before any of it is passed on.
const MAX_WHOLE_BYTES: u64 = 256 << 10;

/// What all providers' connections share: their limit, and the root certificates.
pub struct Connections {
    limit: Lines,
    all: Mutex<Vec<Weak<Lines>>>,
    plain: HttpsConnector<Dialler>,
    /// A machine with no root certificates can still reach providers without TLS.
    secure: Mutex<Option<HttpsConnector<Dialler>>>,
}

impl Connections {
    pub fn new(most: usize) -> Result<Arc<Self>> {
        let plain = connector(&Uri::default(), Some(CONNECT_TIMEOUT))?;
        let limit = Lines::new(plain.clone(), Uri::default(), most);
        Ok(Self { limit, all: Mutex::default(), plain, secure: None.into() }.into())
    }

    fn to(&self, origin: Uri) -> Result<Arc<Lines>> {
        let connector = match (origin.scheme_str(), &mut *self.secure.lock()) {
            (Some("https"), Some(secure)) => secure.clone(),
            (Some("https"), none) => {
                none.insert(connector(&origin, Some(CONNECT_TIMEOUT))?).clone()
            }
            _ => self.plain.clone(),
        };
        let (lines, mut all) = (Arc::new(self.limit.sibling(connector, origin)), self.all.lock());
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&lines));
        Ok(lines)
    }

    /// Otherwise the providers that were called earlier would keep all the connections, unused.
    fn make_room(&self) {
        if self.limit.is_full() {
            self.all.lock().iter().filter_map(Weak::upgrade).for_each(|it| it.close_idle());
        }
    }
}

pub struct Upstream {
    pub origin: Origin,
    /// What clients put before its paths. It is empty for a proxy's only provider.
    prefix: String,
    host: HeaderValue,
    lines: Arc<Lines>,
    connections: Arc<Connections>,
    /// The method and the path of the last route that named its terms.
    pub paid_route: Mutex<Option<(Method, String)>>,
}

impl Upstream {
    pub fn new(origin: Origin, name: &str, connections: Arc<Connections>) -> Result<Self> {
        let uri: Uri = origin.to_string().parse()?;
        let host = uri.authority().expect("an origin has a host").as_str().parse()?;
        let prefix = if name.is_empty() { String::new() } else { format!("/{name}") };
        let lines = connections.to(uri)?;
        Ok(Self { origin, prefix, host, lines, connections, paid_route: None.into() })
    }

    pub fn prepare_request(&self, headers: &mut HeaderMap, body: &[u8]) {
        if headers.contains_key(header::TRANSFER_ENCODING) {
            headers.insert(header::CONTENT_LENGTH, body.len().into());
        }
        strip_hop(headers);
        headers.remove(header::EXPECT);
        headers.remove(x402::SIGNATURE);
        headers.insert(header::HOST, self.host.clone());
        // The wallet must read price tables and streams.
        headers.insert(header::ACCEPT_ENCODING, HeaderValue::from_static("identity"));
    }

    pub async fn exchange(&self, request: hyper::Request<Body>) -> Result<Response<Answer>, Lost> {
        self.connections.make_room();
        let response = self.lines.send(request, Reuse::Allowed).await.map_err(|error| {
            // Any other error is from before there was a connection.
            let lost = if error.is::<hyper::Error>() { Lost::Broken } else { Lost::Unsent };
            lost(format!("{error:#}"))
        })?;
        let is_short = response.size_hint().exact().is_some_and(|it| it <= MAX_WHOLE_BYTES);
        if !is_short && !names_terms(&response) {
            return Ok(response.map(Content::Arriving));
        }
        let (head, body) = response.into_parts();
        match Limited::new(body, MAX_OFFER_BYTES).collect().await {
            Ok(body) => Ok(Response::from_parts(head, Content::Whole(body.to_bytes()))),
            Err(error) => Err(Lost::Broken(error.to_string())),
        }
    }

    pub fn prepare_response(&self, headers: &mut HeaderMap, request: &Uri) {
        strip_hop(headers);
        remove_if(headers, |name| name.starts_with("access-control-") || name == "alt-svc");
        if self.prefix.is_empty() {
            return redirects::lead_back(headers, &self.origin);
        }
        if headers.contains_key(header::LOCATION) {
            redirects::lead_under(headers, &self.prefix, &format!("{}{request}", self.origin));
        }
        cookies::confine(headers, &self.prefix);
    }
}

/// One client's request, which may have to be sent several times.
pub struct Forwarder {
    pub upstream: Arc<Upstream>,
    pub log: Arc<Log>,
    pub head: Parts,
    pub body: Bytes,
    /// The request's share of memory, and its connection's place.
    pub _resources: (OwnedSemaphorePermit, Option<Protection>),
}

impl Forwarder {
    pub(crate) fn request(&self, target: Target) -> Result<hyper::Request<Body>, Lost> {
        match target {
            Target::Call => {
                let Parts { method, uri, headers, .. } = &self.head;
                let path = uri.path_and_query().map_or("/", |it| it.as_str());
                build(method.clone(), path, headers.clone(), self.body.clone())
            }
            Target::Pay(call) => self.follow_up(Method::POST, &format!("{CALL_QUERY}{call}")),
            Target::Decline(call) => self.follow_up(Method::DELETE, &format!("{CALL_QUERY}{call}")),
            Target::Inquire => self.follow_up(Method::POST, REFUND_QUERY),
        }
    }

    pub(crate) fn follow_up(
        &self,
        method: Method,
        query: &str,
    ) -> Result<hyper::Request<Body>, Lost> {
        let mut headers = self.head.headers.clone();
        remove_if(&mut headers, |name| name.starts_with("content-"));
        headers.insert(header::CONTENT_LENGTH, 0.into());
        build(method, &format!("{}?{query}", self.head.uri.path()), headers, Bytes::new())
    }
}

fn build(
    method: Method,
    target: &str,
    headers: HeaderMap,
    body: Bytes,
) -> Result<hyper::Request<Body>, Lost> {
    let request = hyper::Request::builder().method(method).uri(target).body(full(body));
    let mut request = request.map_err(|error| Lost::Unsent(error.to_string()))?;
    *request.headers_mut() = headers;
    Ok(request)
}

impl Transport for Forwarder {
    type Body = Answer;

    async fn send(
        &self,
        target: Target,
        payment: Option<HeaderValue>,
    ) -> Result<Response<Answer>, Lost> {
        let patience = if target == Target::Call { ANSWER_TIMEOUT } else { PAYMENT_TIMEOUT };
        let response = match payment {
            Some(payment) => {
                self.log.sync().await.map_err(Lost::Unsent)?;
                timeout(patience, self.send_watched(target, payment)).await
            }
            None => timeout(patience, self.upstream.exchange(self.request(target)?)).await,
        };
        let response = response.unwrap_or(Err(Lost::TimedOut))?;
        if target == Target::Call && names_terms(&response) {
            let route = (self.head.method.clone(), self.head.uri.path().into());
            *self.upstream.paid_route.lock() = Some(route);
        }
        Ok(response)
    }

    async fn pause(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    async fn watch(&self, duration: Duration) {
        self.pause(duration).await;
    }
}
