//! Sells one request at a fixed price, or at the cost that the API names in a header.
//!
//! If the API breaks its answer off, the payer gets the price as credit, unless it did something
//! that can cause such a break. Otherwise it could read nearly all of an answer and pay nothing. A
//! whole request that makes the API fail looks just like a crash.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use hyper::{
    HeaderMap, Method, StatusCode, Uri,
    body::{Body as _, Frame, Incoming, SizeHint},
    header::{self, HeaderName, HeaderValue},
};
use meterline_protocol::Amount;
use tokio::time::Instant;

use super::{
    Gate, Served, detached,
    lines::Answer,
    offer::Offer,
    routes::{Price, RequestPrice},
};
use crate::{
    billing::Money,
    http::{self, Body, Connection, Request, Response, Stall},
    till::{Funds, Item},
    x402::{Bill, Text},
};

/// A payer that leaves an answer unread for this long may be why the API gave up. The waits are
/// added up, since many short ones here can be one long one to the API.
const UNREAD: Duration = Duration::from_millis(100);

/// It is spent when dropped, unless it was waived or we stop. Hanging up does not undo the work.
struct Charge {
    funds: Funds,
    item: Item,
    gate: Arc<Gate>,
    /// No later break makes it credit, once the answer's body has begun.
    is_firm: bool,
    is_uploaded: Arc<AtomicBool>,
}

/// A request's body, which says when the last of it has passed.
struct Upload {
    body: Incoming,
    is_uploaded: Arc<AtomicBool>,
    stall: Stall,
}

struct Charged {
    answer: Answer,
    charge: Charge,
    has_begun: bool,
    /// When we gave out a piece, until we are asked for the next: at once, if the payer reads.
    handed: Option<Instant>,
    unread: Duration,
    /// Kept back for one poll, since a connection that meets an error drops what it has not written.
    broken: Option<hyper::Error>,
}

impl Gate {
    /// `path` is the route's pattern, under which the sale is recorded.
    pub(super) async fn sell_request(
        self: &Arc<Self>,
        request: Request,
        path: &str,
        price: &RequestPrice,
    ) -> Response {
        let (head, body) = request.into_parts();
        let (funds, paid) = match self.take_first_payment(&head, &Offer::Fixed(price.amount)).await
        {
            Ok(taken) => taken,
            Err(refusal) => return refusal,
        };
        // A payer that hangs up pays the true cost, so the API's answer is awaited without the payer.
        let place = price.cost_header.as_ref().and_then(|_| self.open_calls.take(funds.signer()));
        let charge = Charge {
            funds,
            item: Item::new(path, None),
            gate: self.clone(),
            is_firm: price.earned_at_first_byte,
            is_uploaded: Arc::default(),
        };
        let forward = charge.forward(Request::from_parts(head, body), price.cost_header.clone());
        let served = match place {
            Some(place) => {
                detached(async move {
                    let _place = place;
                    forward.await
                })
                .await
            }
            None => forward.await,
        };
        self.with_settlement(served, paid)
    }

    /// Whether an answer only sends the payer to another priced route here, as FastAPI does for a
    /// trailing slash. A redirect to anywhere else, such as a signed download, may be the work itself.
    fn redirects_to_priced_route(&self, status: StatusCode, headers: &HeaderMap) -> bool {
        if !matches!(status.as_u16(), 301 | 307 | 308) {
            return false;
        }
        let location = headers.get(header::LOCATION);
        let Some(url) = location.and_then(|it| Uri::try_from(it.as_bytes()).ok()) else {
            return false;
        };
        let is_ours = self.config.origins.iter().any(|origin| origin.contains(&url));
        let Some(path) = (if is_ours { Some(url.path()) } else { self.upstream.own_path(&url) })
        else {
            return false;
        };
        let routes = [Method::GET, Method::POST]
            .map(|method| self.routes.find(&method, path).ok().flatten());
        let is_free = routes.iter().flatten().any(|route| matches!(route.price, Price::Free));
        routes.iter().any(Option::is_some) && !is_free
    }
}

impl Charge {
    /// Passes the request on, with both bodies streamed, and settles what it costs.
    async fn forward(mut self, request: Request, cost_header: Option<HeaderName>) -> Served {
        let gate = self.gate.clone();
        let payer = self.funds.account();
        let most = self.funds.amount();
        let connection: &Connection = request.extensions().get().expect("every request has one");
        let stall = connection.watch_upload();
        let request = request.map(|body| self.upload(body, stall));
        let mut answer = gate.upstream.pass_on(request, Some(payer)).await;
        let cost = match &mut answer {
            Ok(answer) => {
                let named = cost_header.as_ref().and_then(|name| answer.headers_mut().remove(name));
                let did_no_work = answer.status().as_u16() >= 400
                    || gate.redirects_to_priced_route(answer.status(), answer.headers());
                match named {
                    Some(cost) => read_cost(&cost).min(most),
                    None if did_no_work => Amount::ZERO,
                    None => most,
                }
            }
            Err(_) => Amount::ZERO,
        };
        self.funds.trim(cost);
        let credit = Text(gate.till.credit(self.funds.signer()));
        let bill = cost_header.map(|_| Bill { call: None, charged: Text(cost), credit });
        if cost < most {
            gate.till.saved().await;
        }
        let response = answer.map_or_else(Into::into, |answer| answer.map(|body| self.body(body)));
        Served { response, bill, due: None }
    }

    fn waive(&mut self) {
        self.funds.trim(Amount::ZERO);
    }

    fn upload(&self, body: Incoming, stall: Stall) -> Body {
        self.is_uploaded.store(body.is_end_stream(), Relaxed);
        http::boxed(Upload { body, is_uploaded: self.is_uploaded.clone(), stall })
    }

    fn body(self, answer: Answer) -> Body {
        http::boxed(Charged {
            answer,
            charge: self,
            has_begun: false,
            handed: None,
            unread: Duration::ZERO,
            broken: None,
        })
    }
}

/// A cost that cannot be read is the provider's mistake, so the payer is charged nothing.
fn read_cost(value: &HeaderValue) -> Amount {
    let Some(Money(cost)) = value.to_str().ok().and_then(Money::rounded_up) else {
        tracing::warn!(?value, "the API's `cost_header` is not a cost, so the request is free");
        return Amount::ZERO;
    };
    cost
}

impl Drop for Charge {
    fn drop(&mut self) {
        if !self.gate.till.is_closed() && self.funds.amount() > Amount::ZERO {
            self.funds.charge(self.funds.amount(), &self.item);
        }
    }
}

impl hyper::body::Body for Upload {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(context) else {
            self.stall.note_waiting();
            return Poll::Pending;
        };
        let frame = frame.transpose()?;
        self.stall.note_progress(frame.as_ref().and_then(Frame::data_ref).map_or(0, Bytes::len));
        if frame.as_ref().is_none_or(Frame::is_trailers) || self.body.is_end_stream() {
            self.is_uploaded.store(true, Relaxed);
        }
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl hyper::body::Body for Charged {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Self { answer, charge, has_begun, handed, unread, broken } = self.get_mut();
        if let Some(error) = broken.take() {
            return Poll::Ready(Some(Err(error)));
        }
        *unread += handed.take().map_or(Duration::ZERO, |handed| handed.elapsed());
        match ready!(Pin::new(answer).poll_frame(context)) {
            Some(Err(error)) => {
                let is_earned = *has_begun && (charge.is_firm || *unread >= UNREAD);
                if !is_earned {
                    charge.waive();
                }
                *broken = Some(error);
                context.waker().wake_by_ref();
                Poll::Pending
            }
            frame => {
                // What is still to come of its request, the payer can choose with the work in hand.
                charge.is_firm |= !charge.is_uploaded.load(Relaxed);
                (*has_begun, *handed) = (true, Some(Instant::now()));
                Poll::Ready(frame)
            }
        }
    }

    fn is_end_stream(&self) -> bool {
        self.broken.is_none() && self.answer.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.answer.size_hint()
    }
}
