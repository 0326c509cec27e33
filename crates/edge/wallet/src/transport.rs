//! How a call reaches its provider.

use std::time::Duration;

use bytes::Bytes;
use http::{StatusCode, header::HeaderValue};
use meterline_billing::x402;
use meterline_orders::CallId;

use crate::messages::Settlement;

/// Sends the requests of one call. It must follow no redirect.
pub trait Transport: Sync {
    type Body: Send;

    /// `payment` is the value of `PAYMENT-SIGNATURE`. If the books are kept on disk, each entry so far
    /// that [must be saved](crate::Entry::must_be_saved) has to be there before a payment leaves.
    fn send(
        &self,
        target: Target,
        payment: Option<HeaderValue>,
    ) -> impl Future<Output = Result<Response<Self::Body>, Lost>> + Send;

    fn pause(&self, duration: Duration) -> impl Future<Output = ()> + Send;

    /// As [`Self::pause`], beside a request that is under way. By default no hop is watched for.
    fn watch(&self, _duration: Duration) -> impl Future<Output = ()> + Send {
        std::future::pending()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// The caller's own request.
    Call,
    /// A `POST` with the caller's path and headers, no body, and a query that names this call.
    Pay(CallId),
    /// The same, as a `DELETE`.
    Decline(CallId),
    /// As [`Self::Pay`], with the query of an inquiry.
    Inquire,
}

pub type Response<B> = http::Response<Content<B>>;

pub enum Content<B> {
    /// A response that [`names_terms`] must have been read whole.
    Whole(Bytes),
    Arriving(B),
}

pub fn names_terms<B>(response: &http::Response<B>) -> bool {
    response.status() == StatusCode::PAYMENT_REQUIRED
        && response.headers().contains_key(x402::REQUIRED)
}

/// Gives the response back, and says whether it decides anything about its order.
pub fn decides<B>(
    response: Result<Response<B>, Lost>,
    target: Target,
) -> (Result<Response<B>, Lost>, bool) {
    let reply = Reply::new(response);
    let is_decided = !reply.is_undecided(target);
    (reply.response, is_decided)
}

/// The network error that came in place of a response.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Lost {
    /// None of the request has left.
    #[error("{0}")]
    Unsent(String),
    #[error("{0}")]
    Broken(String),
    #[error("no answer came in time")]
    TimedOut,
}

pub(crate) struct Reply<B> {
    pub response: Result<Response<B>, Lost>,
    pub settlement: Option<Settlement>,
}

impl<B> Reply<B> {
    pub fn new(response: Result<Response<B>, Lost>) -> Self {
        let header = response.as_ref().ok().and_then(|it| it.headers().get(x402::RESPONSE));
        Self { settlement: header.and_then(Settlement::parse), response }
    }

    pub fn code(&self) -> Option<&str> {
        self.settlement.as_ref()?.code()
    }

    pub fn is_funded(&self) -> bool {
        self.settlement.is_some() && self.code().is_none()
    }

    pub fn may_be_cancelled(&self) -> bool {
        let bill = self.settlement.as_ref().and_then(|it| it.bill.as_ref());
        self.code() == Some("meterline_closed") && bill.is_none_or(|it| it.charged.0.0 > 0)
    }

    /// It is 0 if no response came.
    pub fn status(&self) -> u16 {
        self.response.as_ref().map_or(0, |it| it.status().as_u16())
    }

    /// A proxy in front of the gateway gives an error of its own for what it has lost or turned away.
    /// Those from 520 are Cloudflare's.
    pub fn is_lost(&self, target: Target) -> bool {
        let is_proxy_error = match target {
            Target::Call => matches!(self.status(), 502..=504 | 520..=527),
            _ => self.status() >= 400,
        };
        self.response.is_err() || (is_proxy_error && self.settlement.is_none())
    }

    /// Whether it decides nothing about the call.
    pub fn is_undecided(&self, target: Target) -> bool {
        let codes = ["settlement_pending", "meterline_busy", "meterline_replay"];
        self.is_lost(target) || self.code().is_some_and(|code| codes.contains(&code))
    }
}
