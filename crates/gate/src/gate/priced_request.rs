//! Sells one request at a fixed price, or at the cost that the API names in a header.
//!
//! Once it is passed on, a request runs in a task of its own. So its charge goes by what the API does,
//! whether or not the payer waits for that.

use std::{pin::pin, sync::Arc, time::Duration};

use hyper::{
    Method, StatusCode, Uri,
    header::{self, HeaderValue},
};
use meterline_protocol::Amount;
use tokio::time::{Instant, timeout};

use super::{
    Gate, Served, busy,
    charge::Charge,
    detached,
    download::Download,
    fairness::Place,
    lines::Answer,
    offer::Offer,
    routes::{Price, RequestPrice},
    stream::TICK,
    upload::{Progress, Upload},
    upstream::Silence,
};
use crate::{
    billing::Money,
    http::{self, Connection, End, Request, Response},
    till::{Funds, Item},
    x402::{Bill, Text},
};

/// A request whose payment has its receipt.
struct Admitted {
    request: hyper::Request<Upload>,
    funds: Funds,
    price: RequestPrice,
    item: Item,
    place: Place,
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
        let connection: &Connection = head.extensions.get().expect("every request has one");
        let mut upload = Upload::new(body, self.upload_spools.spool(), connection.watch_upload());
        let offer = Offer::Fixed(price.amount);
        let taken = tokio::select! {
            biased;
            taken = self.take_first_payment(&head, &offer, None) => taken,
            never = upload.read_ahead() => match never {},
        };
        let (funds, paid) = match taken {
            Ok(taken) => taken,
            Err(refusal) => return refusal,
        };
        if !self.config.upstream_drains_bodies {
            upload.await_short_body().await;
        }
        let served = match self.open_requests.take(funds.signer()).filter(|_| paid.has_place()) {
            _ if upload.progress.end.get() == Some(&End::Broken) => {
                drop(funds);
                broken_upload("the payment is now credit").into()
            }
            None => {
                drop(funds);
                busy("too many requests are under way, and the payment is now credit").into()
            }
            Some(place) => {
                let request = hyper::Request::from_parts(head, upload);
                let item = Item::new(path, None);
                let admitted = Admitted { request, funds, price: price.clone(), item, place };
                detached(self.clone().forward(admitted)).await
            }
        };
        self.with_settlement(served, paid)
    }

    /// Passes the request on, with both bodies streamed, and settles what it costs.
    async fn forward(self: Arc<Self>, admitted: Admitted) -> Served {
        let Admitted { request, funds, price, item, place } = admitted;
        let signer = funds.signer();
        let target = request.uri().clone();
        let upload = request.body().progress.clone();
        let method = request.method().clone();
        let holds_no_request = request.body().holds_no_request();
        let payer = Some(funds.account());
        let asking = self.upstream.pass_on(request.map(http::boxed), payer, holds_no_request);
        let (mut answer, paused) = count_pauses(asking).await;
        let is_withheld = is_withheld(&upload, &answer, paused);
        let cost = match &mut answer {
            _ if is_withheld => price.amount,
            Ok(answer) => self.take_cost(&method, &target, answer, &price),
            Err(_) => Amount::ZERO,
        };
        let charge = Charge::new(self.clone(), funds, cost, item);
        let credit = Text(self.till.credit(signer));
        let bill = price.cost_header.map(|_| Bill { call: None, charged: Text(cost), credit });
        let response = match answer {
            answer if cost == Amount::ZERO => {
                charge.waive();
                answer.map_or_else(Into::into, |answer| answer.map(http::boxed))
            }
            Ok(answer) if !is_withheld => {
                let (head, body) = answer.into_parts();
                let spool = self.download_spools.spool();
                let download = Download::new(body, spool, upload, price.earned_at_first_byte);
                Response::from_parts(
                    head,
                    download.start(charge, place, self.upstream.patience).await,
                )
            }
            _ => {
                charge.earn().await;
                broken_upload("the API had begun on the request, so it is charged")
            }
        };
        Served { response, bill, due: None }
    }

    /// What an answer costs if it does not break off. It removes the header that names the cost, and
    /// points a free redirect at the gateway.
    fn take_cost(
        &self,
        method: &Method,
        target: &Uri,
        answer: &mut hyper::Response<Answer>,
        price: &RequestPrice,
    ) -> Amount {
        let named = price.cost_header.as_ref().and_then(|name| answer.headers_mut().remove(name));
        let is_redirect = self.redirects_to_priced_route(method, target, answer);
        if is_redirect {
            self.upstream.hide_own_address(answer.headers_mut());
        }
        let did_no_work = is_redirect || answer.status().as_u16() >= 400;
        match named {
            Some(cost) => read_cost(&cost).min(price.amount),
            None if did_no_work => Amount::ZERO,
            None => price.amount,
        }
    }

    /// Whether an answer only sends the payer to another priced route here, as FastAPI does for a
    /// trailing slash. A redirect to anywhere else, such as a signed download, may be the work itself.
    fn redirects_to_priced_route(
        &self,
        method: &Method,
        from: &Uri,
        answer: &hyper::Response<Answer>,
    ) -> bool {
        if !matches!(answer.status().as_u16(), 301 | 307 | 308) {
            return false;
        }
        let location = answer.headers().get(header::LOCATION).and_then(|it| it.to_str().ok());
        let Some(path) = location.and_then(|location| self.path_of(from, location)) else {
            return false;
        };
        // Most clients follow a 301 to a POST with a GET, and some do not.
        let may_change = answer.status() == StatusCode::MOVED_PERMANENTLY && method == Method::POST;
        let routes = [method, if may_change { &Method::GET } else { method }]
            .map(|method| self.routes.find(method, &path).ok().flatten());
        let is_free = routes.iter().flatten().any(|route| matches!(route.price, Price::Free));
        routes.iter().any(Option::is_some) && !is_free
    }

    /// The path at this gateway that `location` names in an answer to `from`, if it names one.
    fn path_of(&self, from: &Uri, location: &str) -> Option<String> {
        let location = location.split(['?', '#']).next()?;
        let has_scheme = location.split('/').next()?.contains(':');
        if !has_scheme && !location.starts_with('/') {
            return Some(resolve(from.path(), location));
        }
        let schemes: &[_] = if location.starts_with("//") { &["http:", "https:"] } else { &[""] };
        schemes.iter().find_map(|scheme| {
            let url: Uri = format!("{scheme}{location}").parse().ok()?;
            let is_ours = self.config.origins.iter().any(|origin| origin.contains(&url));
            (if is_ours { Some(url.path()) } else { self.upstream.own_path(&url) }).map(Into::into)
        })
    }
}

/// Runs `work`, and also returns for how long this process was paused meanwhile.
async fn count_pauses<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let mut work = pin!(work);
    let mut paused = Duration::ZERO;
    loop {
        let began = Instant::now();
        let outcome = timeout(TICK, &mut work).await;
        if began.elapsed() > 2 * TICK {
            paused += began.elapsed();
        }
        if let Ok(outcome) = outcome {
            return (outcome, paused);
        }
    }
}

/// Whether a request failed for want of its own body. The API may have worked on its head meanwhile.
fn is_withheld(
    upload: &Progress,
    answer: &Result<hyper::Response<Answer>, Silence>,
    paused: Duration,
) -> bool {
    match answer {
        Ok(answer) => answer.status() == StatusCode::REQUEST_TIMEOUT && upload.is_stalled(paused),
        Err(_) if upload.end.get() == Some(&End::Broken) => true,
        Err(silence) if silence.is_timeout() && paused.is_zero() => upload.is_awaited(),
        Err(_) => upload.is_stalled(paused),
    }
}

/// Resolves a relative path against a request's, as RFC 3986 does but for a last slash.
fn resolve(base: &str, relative: &str) -> String {
    if relative.is_empty() {
        return base.into();
    }
    let mut segments = Vec::from_iter(base.split('/').skip(1));
    segments.pop();
    for segment in relative.split('/') {
        match segment {
            "." => {}
            ".." => drop(segments.pop()),
            _ => segments.push(segment),
        }
    }
    format!("/{}", segments.join("/"))
}

/// A cost that cannot be read is the provider's mistake, so the payer is charged nothing.
fn read_cost(value: &HeaderValue) -> Amount {
    let Some(Money(cost)) = value.to_str().ok().and_then(Money::rounded_up) else {
        tracing::warn!(?value, "the API's `cost_header` is not a cost, so the request is free");
        return Amount::ZERO;
    };
    cost
}

fn broken_upload(outcome: &str) -> Response {
    http::error(StatusCode::BAD_REQUEST, "bad_body", &format!("the body broke off; {outcome}"))
}
