//! The provider, as a call's wallet reaches it.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use http_body_util::{BodyExt, Limited};
use hyper::{
    HeaderMap, Method, Uri,
    body::Body as _,
    header::{self, HeaderValue},
    http::request::Parts,
};
use meterline_gate::{
    Origin,
    shared::{Answer, Lines, Reuse, connector, remove_if, strip_hop},
    x402::{self, CALL_QUERY, REFUND_QUERY},
};
use meterline_http::{Body, Protection, full};
use meterline_wallet::{Content, Lost, Response, Target, Transport, names_terms};
use tokio::{sync::OwnedSemaphorePermit, time::timeout};

use crate::{redirects, state::Log};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A server may wait 25 s for a hub's failover.
pub const PAYMENT_TIMEOUT: Duration = Duration::from_secs(30);
/// The longest silence of a provider that is working on a call.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(600);
/// The most that is read of a 402's body, which holds the price table.
const MAX_OFFER_BYTES: usize = 4 << 20;
/// An answer of up to this length is read whole before any of it is passed on.
const MAX_WHOLE_BYTES: u64 = 256 << 10;

pub struct Upstream {
    pub origin: Origin,
    host: HeaderValue,
    lines: Lines,
}

impl Upstream {
    pub fn new(origin: Origin, most_connections: usize) -> Result<Self> {
        let uri: Uri = origin.to_string().parse()?;
        let host = uri.authority().expect("an origin has a host").as_str().parse()?;
        let lines = Lines::new(connector(&uri, Some(CONNECT_TIMEOUT))?, uri, most_connections);
        Ok(Self { origin, host, lines })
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

    pub fn prepare_response(&self, headers: &mut HeaderMap) {
        strip_hop(headers);
        remove_if(headers, |name| name.starts_with("access-control-") || name == "alt-svc");
        redirects::lead_back(headers, &self.origin);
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
        response.unwrap_or(Err(Lost::TimedOut))
    }

    async fn pause(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    async fn watch(&self, duration: Duration) {
        self.pause(duration).await;
    }
}
