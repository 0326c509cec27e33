//! Sells one request at a fixed price, or at the cost that the API names in a header.
//!
//! Once it is passed on, a request runs in a task of its own. So its charge goes by what the API does,
//! whether or not the payer waits for that.

use std::{pin::pin, sync::Arc, time::Duration};

use hyper::StatusCode;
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
    routes::RequestPrice,
    stream::TICK,
    upload::{Progress, Upload},
    upstream::Silence,
};
use crate::{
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
        let cost = if is_withheld {
            price.amount
        } else {
            self.take_cost(&method, &target, &mut answer, &price)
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

fn broken_upload(outcome: &str) -> Response {
    http::error(StatusCode::BAD_REQUEST, "bad_body", &format!("the body broke off; {outcome}"))
}
