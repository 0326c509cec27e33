//! Carries a request for a refund to a provider.

use std::time::Duration;

use anyhow::Result;
use hyper::{Method, Request, Uri, header::HeaderValue};
use meterline_gate::{Origin, shared::Answer, x402};
use meterline_host::{Os, System};
use meterline_http::full;
use meterline_orders::CallId;
use meterline_protocol::{AccountId, SecretKey};
use meterline_wallet::{Lost, RefundRequest, Response, Target, Transport};
use tokio::time::timeout;

use crate::upstream::{Connections, PAYMENT_TIMEOUT, Upstream};

/// Any route of a gateway, or a paid one of a service that has an x402 middleware.
pub struct RefundRoute {
    upstream: Upstream,
    method: Method,
    uri: Uri,
}

impl RefundRoute {
    /// It is asked with a `GET` unless `is_post`, since a route that is free would run the request.
    pub fn new((origin, path): (Origin, String), is_post: bool) -> Result<Self> {
        let uri = format!("{path}?{}", x402::REFUND_QUERY).parse()?;
        let method = if is_post { Method::POST } else { Method::GET };
        Ok(Self { upstream: Upstream::new(origin, "", Connections::new(2)?)?, method, uri })
    }

    pub fn request(self, signer: SecretKey, account: AccountId) -> RefundRequest<Self> {
        let (origin, call) =
            (self.upstream.origin.clone(), CallId::new(Os.unix_ms(), Os.random().into()));
        RefundRequest::new(self, signer, account, origin, call)
    }
}

impl Transport for RefundRoute {
    type Body = Answer;

    async fn send(
        &self,
        _: Target,
        payment: Option<HeaderValue>,
    ) -> Result<Response<Answer>, Lost> {
        let mut request = Request::new(full(""));
        (*request.method_mut(), *request.uri_mut()) = (self.method.clone(), self.uri.clone());
        request.headers_mut().insert(hyper::header::CONTENT_LENGTH, 0.into());
        self.upstream.prepare_request(request.headers_mut(), &[]);
        request.headers_mut().extend(payment.map(|it| (x402::SIGNATURE, it)));
        timeout(PAYMENT_TIMEOUT, self.upstream.exchange(request))
            .await
            .unwrap_or(Err(Lost::TimedOut))
    }

    async fn pause(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }
}
