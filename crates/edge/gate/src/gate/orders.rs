//! Takes the order that a request carries. It starts a call, or is answered from the call's row.

use std::sync::Arc;

use http_body_util::BodyExt;
use hyper::{
    Method, StatusCode, Uri,
    header::{CONNECTION, HeaderValue},
    http::request::Parts,
};
use meterline_orders::{CallId, Closed, Ending, Item, Order, Purpose};
use meterline_payments::{Accepted, Refused};
use meterline_protocol::Amount;

use super::{
    Gate,
    charge::FundedCall,
    fairness::Place,
    headers,
    offer::Offer,
    served::{Served, error_response},
};
use crate::{
    failure::Failure,
    http::{self, Connection, Protection, Response},
    settlement::{self, OrderReport},
    x402::{self, Bill, Need, Requirements, Settlement},
};

/// A request's well-signed order, and the terms that it accepts. It is `None` if it has no payment.
pub type Payment = Option<Result<(Order, Requirements), Failure>>;

pub fn order_of(payment: Payment) -> Option<Order> {
    Some(payment?.ok()?.0)
}

/// An order that the store has accepted, and the connection that it came on.
pub struct Paid {
    pub report: OrderReport,
    protection: Protection,
    place: Option<Place>,
}

impl Paid {
    /// Whether it may begin new work. If not, the gateway or this payer has too many connections.
    pub fn has_place(&self) -> bool {
        self.place.is_some()
    }
}

enum Taken {
    Started(Box<FundedCall>),
    /// Another request does the work, with these funds.
    Running(Amount),
    Closed(Closed),
    /// The work is done, and this is its answer or its price.
    Done(Box<Served>),
}

/// The text that names the call under way which a request pays for, if it is such a request.
pub fn call_in_query(uri: &Uri) -> Option<&str> {
    uri.query()?.split('&').find_map(|pair| pair.strip_prefix(x402::CALL_QUERY))
}

impl Gate {
    pub(super) async fn read_payment(&self, head: &Parts) -> Payment {
        Some(self.instance.verifier.read_header(head.headers.get(x402::SIGNATURE)?).await)
    }

    /// Starts the call that a request orders. The error is the response to give instead, which for
    /// a retry may be the call's answer.
    pub(super) async fn start_call(
        self: &Arc<Self>,
        head: &Parts,
        payment: Payment,
        offer: &Offer<'_>,
        item: Item,
    ) -> Result<(FundedCall, Paid), Response> {
        let refuse = |failure: Failure, report: Option<&OrderReport>| {
            let response = match failure.status() {
                StatusCode::PAYMENT_REQUIRED => {
                    offer.payment_refused(&self.instance, head, &failure)
                }
                _ => error_response(&failure),
            };
            with_header(response, &self.instance.refusal(report, &failure), report)
        };
        let payment = payment.ok_or_else(|| offer.payment_required(&self.instance, head))?;
        let (order, accepted) = payment.map_err(|failure| refuse(failure, None))?;
        let funds = match offer.check(&self.instance, &accepted, order.limit) {
            Ok(funds) => funds,
            Err(other_terms) => {
                let resumed = self.resume(head, Some(order)).await;
                return Err(resumed.unwrap_or_else(|| refuse(other_terms, None)));
            }
        };
        let purpose = Purpose::Start { item, funds, is_whole: offer.is_covered_by(funds) };
        let (taken, report) = self.take(head, Order { limit: funds, ..order }, purpose).await;
        match taken {
            Ok(Taken::Started(call)) => Ok((*call, self.paid(report, head))),
            Err(failure) => Err(refuse(failure, Some(&report))),
            begun => Err(self.answer_retry(head, begun, report)),
        }
    }

    /// The response to a retry of a call that has begun, or `None` if the order is no such retry.
    ///
    /// That call keeps its terms, whatever is on sale now. So ask this before a request is refused,
    /// or passed on unpaid, for what the catalog says of it.
    pub(super) async fn resume(
        self: &Arc<Self>,
        head: &Parts,
        order: Option<Order>,
    ) -> Option<Response> {
        let order = order.filter(|it| it.seq > 1 && !it.is_inquiry())?;
        match Box::pin(self.take(head, order, Purpose::Resume)).await {
            (Err(Failure::Refused(Refused::NotStarted)), _) => None,
            (taken, report) => Some(self.answer_retry(head, taken, report)),
        }
    }

    fn answer_retry(
        &self,
        head: &Parts,
        taken: Result<Taken, Failure>,
        report: OrderReport,
    ) -> Response {
        let failure = match taken {
            Ok(Taken::Started(_)) => unreachable!("a retry starts no call"),
            Ok(Taken::Done(served)) => {
                let mut response = self.respond(*served, self.paid(report, head));
                response.headers_mut().insert("meterline-stored", 1.into());
                return response;
            }
            Ok(Taken::Running(_)) => Failure::Running,
            Ok(Taken::Closed(closed)) => Failure::Closed(closed.charge),
            Err(failure) => failure,
        };
        let mut settlement = self.instance.refusal(Some(&report), &failure);
        if matches!(failure, Failure::Running) {
            settlement.extra.time_to_run = Some(self.config.upstream_timeout_s.get().into());
        }
        with_header(error_response(&failure), &settlement, Some(&report))
    }

    /// Handles a payer's reply to a call that asked for money.
    pub(super) async fn follow_up(self: &Arc<Self>, head: &Parts, call: &str) -> Response {
        let malformed = |why: &str| Failure::Malformed(why.into());
        let read = async {
            let call: CallId = call.parse().map_err(|_| malformed("the URL names no call"))?;
            let payment = self.read_payment(head).await;
            let (order, _) =
                payment.ok_or_else(|| malformed("there is no PAYMENT-SIGNATURE header"))??;
            match (head.method == Method::DELETE, order.call == call) {
                (false, true) => Ok((order, Purpose::Resume)),
                (false, false) => Ok((order, Purpose::TopUp(call))),
                (true, true) => Ok((order, Purpose::Decline)),
                (true, false) => Err(malformed("only an order of the call itself can decline")),
            }
        };
        match read.await {
            Ok((order, purpose)) => self.answer_order(head, order, purpose).await,
            Err(failure) => {
                with_header(error_response(&failure), &self.instance.refusal(None, &failure), None)
            }
        }
    }

    /// Answers an order that starts nothing, and so needs no body: a follow-up or an inquiry.
    pub(super) async fn answer_order(
        self: &Arc<Self>,
        head: &Parts,
        order: Order,
        purpose: Purpose,
    ) -> Response {
        let limit = order.limit;
        let (taken, report) = self.take(head, order, purpose.clone()).await;
        let amount = match (taken, &purpose) {
            (Ok(Taken::Done(served)), _) => return self.respond(*served, self.paid(report, head)),
            (Ok(Taken::Started(_)), _) => unreachable!("only `Purpose::Start` starts a call"),
            // A stream may end without the money that it asked for, which is then credit.
            (
                Ok(Taken::Running(_) | Taken::Closed(Closed { ending: Ending::Finished, .. })),
                Purpose::TopUp(_),
            ) => Ok(limit),
            (Ok(Taken::Running(funded)), _) => Ok(funded),
            (Ok(Taken::Closed(closed)), Purpose::Decline) => Ok(closed.charge),
            (Ok(Taken::Closed(closed)), _) => Err(Failure::Closed(closed.charge)),
            (Err(failure), _) => Err(failure),
        };
        let settlement = match &amount {
            Ok(amount) => settlement::success(self.instance.ledger(), &report, *amount),
            Err(failure) => self.instance.refusal(Some(&report), failure),
        };
        let mut response = Response::default();
        match (&amount, purpose) {
            (Ok(_), Purpose::Decline) => *response.status_mut() = StatusCode::NO_CONTENT,
            (Ok(_), _) => response = http::json(StatusCode::OK, &settlement),
            (Err(failure), _) => response = error_response(failure),
        }
        with_header(response, &settlement, Some(&report))
    }

    /// It goes on if the payer hangs up, who could otherwise pay for a due answer, disown that
    /// charge, and so have the work done for nothing.
    async fn take(
        self: &Arc<Self>,
        head: &Parts,
        order: Order,
        purpose: Purpose,
    ) -> (Result<Taken, Failure>, OrderReport) {
        let id = if let Purpose::TopUp(call) = purpose { call } else { order.call };
        let (signer, payer, seq) = (order.signer, order.voucher.account, order.seq);
        let (gate, path) = (self.clone(), head.uri.path().to_owned());
        let take = async move {
            let (instance, pauses) = (&gate.instance, gate.pauses.count());
            let entry = instance.unsent.add(signer, id);
            let (accepted, report) =
                instance.take(order, purpose, instance.processor.new_token()).await;
            let taken = match accepted {
                Ok(Accepted::Started(running)) => {
                    Ok(Taken::Started(FundedCall { running, payer, seq, path, pauses }.into()))
                }
                Ok(Accepted::Running(progress)) => Ok(Taken::Running(progress.funded)),
                Ok(Accepted::Sending) => Err(Failure::Running),
                Ok(Accepted::Due { funded, cost }) => {
                    Ok(Taken::Done(Served::due(Need::new(&path, id, funded, cost)).into()))
                }
                Ok(Accepted::Answered { charge, answer, delivery }) => {
                    let served = gate.send_stored(signer, answer, charge, entry.charged(delivery));
                    served.await.map(|served| Taken::Done(served.into()))
                }
                Ok(Accepted::Closed(closed)) => Ok(Taken::Closed(closed)),
                Ok(Accepted::Settled { charge }) => Err(Failure::Closed(charge)),
                Ok(Accepted::Inquiry) => Err(Failure::Inquiry),
                Err(failure) => Err(failure),
            };
            (taken, report)
        };
        self.instance.detach(take).await
    }

    fn paid(&self, report: OrderReport, head: &Parts) -> Paid {
        let connection: &Connection = head.extensions.get().expect("every request has one");
        let place = self.protected_connections.take(report.signer);
        Paid { report, protection: connection.protect(), place }
    }

    pub(super) fn respond(&self, served: Served, paid: Paid) -> Response {
        let Served { response, amount, standing, bill, due } = served;
        let Paid { mut report, protection, place } = paid;
        report.standing = standing.or(report.standing);
        let settlement = match amount {
            Ok(amount) => {
                let mut settlement = settlement::success(self.instance.ledger(), &report, amount);
                settlement.extra.bill = bill.map(|bill| Bill { credit: report.credit(), ..bill });
                settlement.extra.due = due;
                settlement.extra.time_to_pay = Some(self.config.payment_timeout().as_secs());
                settlement
            }
            Err(failure) => self.instance.refusal(Some(&report), &failure),
        };
        // The body owns the connection's protection, so that it lasts until the response has ended.
        let keep_protection = move |error| {
            let _ = (&protection, &place);
            error
        };
        with_header(response, &settlement, Some(&report))
            .map(|body| body.map_err(keep_protection).boxed_unsync())
    }
}

fn with_header(
    mut response: Response,
    settlement: &Settlement,
    report: Option<&OrderReport>,
) -> Response {
    if let Some(timing) = report.and_then(|it| it.timing.clone()) {
        response.headers_mut().append("server-timing", timing);
    }
    if settlement.extra.outage.is_some() {
        // A balancer of connections would bring each retry back here, whatever its health check says.
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response.headers_mut().insert(x402::RESPONSE, x402::to_header(settlement));
    headers::make_private(response.headers_mut());
    headers::keep_events_flowing(response.headers_mut());
    response
}
