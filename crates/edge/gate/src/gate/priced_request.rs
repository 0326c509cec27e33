//! Sells one request at a fixed price, or at the cost that the API names in a header.
//!
//! Once it is passed on, a request runs in a task of its own. So its charge goes by what the API does,
//! whether or not the payer waits for that.

use std::{
    future::pending,
    pin::{Pin, pin},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use hyper::{Method, StatusCode, http::request::Parts};
use meterline_orders::{Item, Work};
use meterline_payments::Refused;
use meterline_protocol::Amount;
use tokio::time::{Instant, timeout};

use super::{
    Gate, TICK,
    answer_copy::AnswerCopy,
    busy,
    call_end::{CallEnd, Sale},
    catalog::Catalogs,
    charge::{Caller, FundedCall},
    departure::Departure,
    download::Download,
    fairness::Place,
    lines::Answer,
    orders::{Paid, Payment},
    pieces,
    routes::{Price, RequestPrice},
    served::Served,
    spool::PIECE_BYTES,
    upload::{Progress, Upload},
    upstream::Silence,
    whole_answer::WholeAnswer,
};
use crate::{
    billing::{Cause, Charge, Ending},
    failure::Failure,
    http::{self, Connection, End, RequestBody, Response},
    x402::{Bill, Text},
};

/// A request whose price is held.
pub struct PricedRequest {
    pub gate: Arc<Gate>,
    pub funds: FundedCall,
    pub price: RequestPrice,
    /// Whether its answer is all that it gives. Any other has had its effect, even if that answer is lost.
    pub is_read: bool,
}

impl Gate {
    /// `path` is the route's pattern, under which the sale is recorded.
    pub(super) async fn sell_request(
        self: &Arc<Self>,
        (head, body): (Parts, RequestBody),
        payment: Payment,
        path: &str,
        price: &RequestPrice,
        catalogs: &Catalogs,
    ) -> Response {
        let connection: &Connection = head.extensions.get().expect("every request has one");
        let mut upload = Upload::new(body, self.upload_spools.spool(), connection.watch_upload());
        let offer = catalogs.fixed_offer(&head, price.amount, |earlier| match earlier {
            Price::PerRequest(price) => Some(price.amount),
            _ => None,
        });
        let item = Item::new(path, None);
        let route = item.route.clone();
        let started = tokio::select! {
            biased;
            started = self.start_call(&head, payment, &offer, item) => started,
            never = upload.read_ahead() => match never {},
        };
        let (funds, paid) = match started {
            Ok(started) => started,
            Err(response) => return response,
        };
        let most = if self.upstream.drains_bodies() {
            self.config.max_prompt_bytes.get()
        } else {
            PIECE_BYTES
        };
        upload.await_body_of(most).await;
        let place = self.open_requests.take(paid.report.signer).filter(|_| paid.has_place());
        let price = RequestPrice { amount: funds.funded(), ..price.clone() };
        let is_read = matches!(head.method, Method::GET | Method::HEAD);
        let request = PricedRequest { gate: self.clone(), funds, price, is_read };
        let upload = hyper::Request::from_parts(head, upload);
        self.run_priced(request, paid, |request, caller| request.run(upload, route, place, caller))
            .await
    }

    pub(super) async fn run_priced<F: Future<Output = Served> + Send + 'static>(
        &self,
        request: PricedRequest,
        mut paid: Paid,
        run: impl FnOnce(PricedRequest, Caller) -> F,
    ) -> Response {
        let ((caller, _waiting), funded) = (Caller::new(), request.funds.funded());
        let served = self.instance.detach(run(request, caller)).await;
        // A head that leaves before its charge counts what that charge will leave as credit.
        if let (Ok(cost), None, Some(standing)) =
            (&served.amount, served.standing, &mut paid.report.standing)
        {
            standing.credit += funded - *cost;
        }
        self.respond(served, paid)
    }
}

impl PricedRequest {
    /// Passes the request on, with both bodies streamed, and settles what it costs.
    async fn run(
        mut self,
        mut request: hyper::Request<Upload>,
        route: Arc<str>,
        place: Option<Place>,
        caller: Caller,
    ) -> Served {
        let upload = request.body().progress.clone();
        if upload.end.get() == Some(&End::Broken) {
            // The call is dropped, so that a retry with the whole body can run it.
            return Served::new(broken_upload("the payment is now credit"), Amount::ZERO);
        }
        let Some(place) = place else { return Box::pin(self.refuse_for_room()).await };
        let (gate, buyer) = (self.gate.clone(), (self.funds.running.signer(), route));
        if !gate.unsold.admits(&buyer) {
            return self.fail(Silence::Paused.into(), Cause::Refused).await;
        }
        let departure = Departure::of(request.extensions_mut());
        let (method, target) = (request.method().clone(), request.uri().clone());
        let holds_no_request = request.body().holds_no_request();
        let payer = Some(self.funds.payer);
        // A future that is passed by value is held, and copied, once more by each that wraps it.
        let asked = {
            let asking =
                pin!(gate.upstream.pass_on(request.map(http::boxed), payer, holds_no_request));
            departure.unless_left(&caller, &mut self.funds, pin!(count_pauses(asking))).await
        };
        let (mut answer, paused) = match asked {
            Ok(answer) => answer,
            Err(left) => return left,
        };
        if is_withheld(&upload, &answer, paused) {
            let error = broken_upload("the API had begun on the request, so it is charged");
            return self.fail(error, Cause::Spoiled).await;
        }
        let cost = gate.take_cost(&method, &target, &mut answer, &self.price).await;
        match answer {
            // The API may have worked on the head of a request that was broken off.
            Err(Silence::Overridden) => gate.unsold.note_unsold(buyer),
            Err(Silence::Unframed | Silence::UnknownUnit) => gate.unsold.note_unsold(buyer),
            Ok(_) if cost > Amount::ZERO => gate.unsold.note_sale(&buyer),
            _ => {}
        }
        let (head, body) = match answer {
            Ok(answer) => answer.into_parts(),
            Err(silence) => return self.fail(silence.into(), Cause::Failed).await,
        };
        let answer = WholeAnswer { bill: self.bill(cost), ..WholeAnswer::new(head, Bytes::new()) };
        let download = self.download(body, upload);
        self.deliver(answer, cost, download, place, caller).await
    }

    pub async fn refuse_for_room(self) -> Served {
        let error = busy("too many requests are under way, and the payment is now credit");
        self.fail(error, Cause::Refused).await
    }

    pub fn download(&self, body: Answer, upload: Arc<Progress>) -> Download {
        let Self { gate, price, .. } = self;
        let copy = gate.config.store_answers.then(|| AnswerCopy::new(gate.clone()));
        Download::new(body, gate.download_spools.spool(), copy, upload, price.earned_at_first_byte)
    }

    /// Passes on an answer whose head has come, and charges `cost` before its last bytes.
    pub async fn deliver(
        self,
        answer: WholeAnswer,
        cost: Amount,
        mut download: Download,
        place: Place,
        caller: Caller,
    ) -> Served {
        let gate = self.gate.clone();
        let length = download.length();
        // With no body, or a short one, the head is among the last bytes.
        if let Some(body) = download.short_body() {
            return self
                .sell(
                    WholeAnswer { body, ..answer },
                    download.ending(Cause::Answered, cost),
                    Some(caller),
                )
                .await;
        }
        if length.exact().is_some() && !download.can_be_kept().await && cost > Amount::ZERO {
            let error =
                busy("the answer cannot be kept for a retry, and the payment is now credit");
            return self
                .sell(WholeAnswer::of_error(error).await, Ending::new(Cause::NoRoom, cost), None)
                .await;
        }
        // Most of this answer will leave before its charge, so it does not begin in an outage.
        if self.funds.running.has_shared_store()
            && length.upper().is_none_or(|it| it > PIECE_BYTES as u64)
        {
            match self.funds.running.holds_funds().await {
                Ok(true) => {}
                Ok(false) => return Failure::Closed(Amount::ZERO).into(),
                Err(why) => return Failure::Refused(Refused::Store(why)).into(),
            }
        }
        let (payer, mut body) = pieces::channel(length);
        if caller.has_hung_up() {
            // That closes the channel, so that no piece counts as having left.
            body = http::full(Bytes::new());
        }
        let served = answer.clone().into_served_with(body, cost);
        drop(gate.instance.detach(async move {
            self.sell_in_pieces(answer, cost, download, payer).await;
            drop(place);
        }));
        served
    }

    /// Charges for an answer that has yet to leave, and is all in memory.
    async fn sell(self, answer: WholeAnswer, ending: Ending, caller: Option<Caller>) -> Served {
        let Self { gate, funds, is_read, .. } = self;
        // The store refunds only what no retry can fetch.
        let kept = (!matches!(ending.charge(), Charge::RefundedTo(_))).then_some(&answer);
        let mut end = CallEnd::new(gate.clone(), funds);
        let charged = end.close(ending, |it| sale(&gate, it, ending.price, is_read, kept)).await;
        end.send_at_once(caller.is_some_and(|it| it.has_hung_up()));
        match charged {
            Ok((amount, standing)) => answer.into_served(amount).with_standing(standing),
            Err(served) => served,
        }
    }

    /// `head` has left already.
    async fn sell_in_pieces(
        self,
        head: WholeAnswer,
        cost: Amount,
        mut download: Download,
        payer: pieces::Sender,
    ) {
        let Self { gate, funds, is_read, .. } = self;
        let mut end = CallEnd::new(gate.clone(), funds);
        let ending =
            download.send_all_but_the_end(&payer, cost, gate.upstream.patience, &mut end).await;
        if ending.cause == Cause::Failed && download.is_resumable {
            // None of its answer has left. A call that is dropped is free, but charged if its response is fetched.
            return;
        }
        let answer = download.take_copy().await.map(|body| WholeAnswer { body, ..head });
        end.commit(ending, |charge| sale(&gate, charge, cost, is_read, answer.as_ref()));
        end.send_the_rest(payer, || download.next_piece(), pending()).await;
    }

    /// It is boxed, or every request would have room for it.
    pub fn fail(self, error: Response, cause: Cause) -> impl Future<Output = Served> {
        let ending = Ending::new(cause, self.price.amount);
        let bill = self.bill(ending.charge().amount());
        Box::pin(async move {
            self.sell(WholeAnswer { bill, ..WholeAnswer::of_error(error).await }, ending, None)
                .await
        })
    }

    /// Only a route whose API names the cost has bills.
    fn bill(&self, cost: Amount) -> Option<Bill> {
        let bill = Bill { call: None, charged: Text(cost), credit: Text(Amount::ZERO) };
        self.price.cost_header.is_some().then_some(bill)
    }
}

fn sale(
    gate: &Gate,
    charge: Charge,
    price: Amount,
    is_read: bool,
    answer: Option<&WholeAnswer>,
) -> Sale {
    let cost = charge.before_refund(price);
    let pledge = charge.pledge(price - cost);
    let written_off = if pledge > Amount::ZERO { price - cost } else { Amount::ZERO };
    let stored = answer.filter(|it| gate.config.stores(it.body.len())).map(WholeAnswer::encode);
    (Work { cost, written_off, pledge, is_read, ..Work::default() }, stored)
}

/// Runs `work`, and also returns for how long this process was paused meanwhile.
async fn count_pauses<T>(mut work: Pin<&mut impl Future<Output = T>>) -> (T, Duration) {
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
