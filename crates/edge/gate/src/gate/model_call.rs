//! Sells one call to a model: checks it, takes its order, and runs it.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::{Bytes, BytesMut};
use futures_util::FutureExt;
use http_body_util::BodyExt;
use hyper::{HeaderMap, StatusCode, body::Body, header, http::request::Parts};
use meterline_orders::{Item, RETENTION_MS, Work};
use meterline_protocol::Amount;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit},
    time::{Instant, timeout},
};

use super::{
    Gate, PROMPT_BYTES, busy,
    call_end::CallEnd,
    catalog::{Catalog, Catalogs},
    charge::{Caller, FundedCall},
    departure::Departure,
    fairness::Place,
    memory::SMALL_BODY,
    model_bill::{bill, with_charge},
    offer::Offer,
    orders::{Payment, order_of},
    served::Served,
    stream,
    upstream::Upstream,
    whole_answer::WholeAnswer,
};
use crate::{
    billing::{BEYOND_BOUND, Call, Cause, Ending, Endpoint, Outcome, usage_of_answer},
    http::{self, RequestBody, Response},
};

/// The largest answer that is not streamed. A full batch of embeddings takes about half of it.
const MAX_ANSWER_BYTES: usize = 64 << 20;

/// A call to a model that has its first funds.
struct ModelCall {
    gate: Arc<Gate>,
    upstream: Arc<Upstream>,
    call: Call,
    funds: FundedCall,
    caller: Caller,
}

/// A large prompt, which holds its memory until the model server has read it.
struct Prompt {
    bytes: Vec<u8>,
    _memory: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Prompt {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Gate {
    /// `path` is the route's own spelling, which is what the model server gets.
    pub(super) async fn sell_call(
        self: &Arc<Self>,
        (head, body): (Parts, RequestBody),
        payment: Payment,
        path: &str,
        (catalog, endpoint): (&Catalog, &Arc<Endpoint>),
        catalogs: &Catalogs,
    ) -> Response {
        let _arriving = self.arriving_calls.clone();
        let (caller, waiting) = Caller::new();
        let memory = self.unpaid_requests.reserve(None);
        let admit = async {
            let body = self.read_prompt(body, &memory).await?;
            let (call, request) =
                match self.model_request(&head, body.clone(), path, endpoint).await {
                    Ok(accepted) => accepted,
                    Err(refusal) => {
                        return Err(self.resume(&head, order_of(payment)).await.unwrap_or(refusal));
                    }
                };
            let mut earlier_most = Amount::ZERO;
            if let Some(body) = payment.is_none().then_some(body)
                && let Some(earlier) = catalogs.replaced_endpoint(&head, endpoint)
                && let Ok((call, _)) = self.model_request(&head, body, path, earlier).await
            {
                earlier_most = call.quote.most.0;
            }
            let offer = Offer::Call(endpoint, call.quote, earlier_most);
            let item = Item::new(path, Some(&call.model.name));
            let (funds, paid) = self.start_call(&head, payment, &offer, item).await?;
            let upstream = catalog.upstream(&call.model).clone();
            Ok((ModelCall { gate: self.clone(), upstream, call, funds, caller }, paid, request))
        };
        let admitted = tokio::select! {
            admitted = admit => admitted,
            () = memory.evicted() => Err(busy("too many large requests are arriving")),
        };
        drop(memory);
        let (call, paid, request) = match admitted {
            Ok(admitted) => admitted,
            Err(response) => return response,
        };
        let (head, prompt) = request.into_parts();
        let place = self.open_calls.take(paid.report.signer).filter(|_| paid.has_place());
        let room = place.zip(self.hold_prompt(prompt));
        let (streams, funded) = (call.call.streams, call.funds.funded());
        let served = self.instance.detach(async move {
            let Some((place, prompt)) = room else {
                return call.give_for_free(busy("too many calls are under way")).await;
            };
            call.run(hyper::Request::from_parts(head, http::full(prompt)), place).await
        });
        // A stream's early response takes this over, and so shows whether its payer is still there.
        let served = served.inspect(move |_| drop(waiting));
        let served =
            if streams { stream::respond(Box::pin(served), funded).await } else { served.await };
        self.respond(served, paid)
    }

    /// Returns `None` if the model server has too many large prompts still to read.
    pub(super) fn hold_prompt(&self, mut bytes: Vec<u8>) -> Option<Bytes> {
        bytes.shrink_to_fit();
        if bytes.len() <= SMALL_BODY {
            return Some(bytes.into());
        }
        let size = bytes.len().min(PROMPT_BYTES) as u32;
        let _memory = self.paid_prompts.clone().try_acquire_many_owned(size).ok()?;
        Some(Bytes::from_owner(Prompt { bytes, _memory }))
    }
}

impl ModelCall {
    /// Sends the call to the model server, and makes the payer's response from its answer.
    async fn run(mut self, mut request: hyper::Request<http::Body>, place: Place) -> Served {
        let (gate, signer) = (self.gate.clone(), self.funds.running.signer());
        if !gate.admits_call(signer, &self.call) {
            let why = format!("it is asked once a minute, since {BEYOND_BOUND}");
            return self.fail(StatusCode::BAD_GATEWAY, &why).await;
        }
        let (began, departure) = (Instant::now(), Departure::of(request.extensions_mut()));
        let asked = {
            let asking = pin!(self.upstream.call(request, Some(self.funds.payer)));
            departure.unless_left(&self.caller, &mut self.funds, asking).await
        };
        let answer = match asked {
            Ok(answer) => answer,
            Err(left) => return left,
        };
        let (head, body) = match answer {
            Ok(answer) => answer.into_parts(),
            Err(silence) => return self.give_for_free(silence.into()).await,
        };
        if head.status.is_success() && self.call.streams {
            if !is_plain_event_stream(&head.headers) {
                return self.fail(StatusCode::BAD_GATEWAY, "it sent no plain event stream").await;
            }
            let funded = self.funds.funded();
            let body = stream::start(gate, self.call, self.funds, place, body, began);
            return Served::new(Response::from_parts(head, body), funded);
        }
        let own = self.upstream.own_slot();
        let Some((body, _slot)) =
            read_answer(body, gate.upstream.patience, [&own, &gate.large_answer_slots]).await
        else {
            return self.fail(StatusCode::BAD_GATEWAY, "its answer broke off").await;
        };
        if body.len() > MAX_ANSWER_BYTES {
            let message =
                format!("the answer is longer than {} MiB: ask for less", MAX_ANSWER_BYTES >> 20);
            let error = http::error(StatusCode::PAYLOAD_TOO_LARGE, "answer_too_long", &message);
            // The report was not read, so the work may be worth all that the call can cost.
            let (done, worth) = (self.call.prepaid_outcome(), self.call.quote.most.0);
            return self.refuse_for_room(error, done, worth).await;
        }
        if head.status.is_client_error() {
            return self
                .sell(WholeAnswer::new(head, body), Outcome::default(), Cause::Refused)
                .await;
        }
        if !head.status.is_success() {
            // The body stays here. llama.cpp quotes the model's output when it cannot parse it.
            let text = String::from_utf8_lossy(&body[..body.len().min(200)]);
            tracing::warn!(status = %head.status, %text, "the model server sent an error");
            let status =
                if head.status.is_server_error() { head.status } else { StatusCode::BAD_GATEWAY };
            return self.fail(status, &format!("it answered with {}", head.status)).await;
        }
        let Some(usage) = usage_of_answer(self.call.format, &body) else {
            return self.fail(StatusCode::BAD_GATEWAY, "it did not report its usage").await;
        };
        gate.note_input(signer, &self.call, self.call.is_beyond_bound(usage));
        if self.call.is_beyond_bound(usage) {
            return self.fail(StatusCode::BAD_GATEWAY, BEYOND_BOUND).await;
        }
        let (done, price) = (Outcome::reported(usage), self.call.price(usage));
        let is_stored = price > self.funds.funded() || gate.config.stores(body.len());
        if is_stored
            && body.len() > SMALL_BODY
            && !gate.instance.keeper.orders().has_room_for(body.len() as u64)
        {
            let error = busy("there is no room to keep the answer, and the payment is now credit");
            return self.refuse_for_room(error, done, price).await;
        }
        self.sell(WholeAnswer::new(head, body), done, Cause::Answered).await
    }

    /// Charges for the work, and gives its answer. If that is above the call's funds,
    /// the answer waits in the store, and an order at any instance can pay for it.
    async fn sell(self, mut answer: WholeAnswer, done: Outcome, cause: Cause) -> Served {
        let Self { gate, call, funds, caller, .. } = self;
        // A due answer holds no place and no money, so it can wait out an outage of either side.
        let time_to_pay_ms =
            RETENTION_MS.max(u64::from(gate.config.payment_timeout_s.get()) * 1000);
        let ending = Ending::of_whole(cause, call.price_of(done), answer.body.len() as u64);
        let (signer, is_due) = (funds.running.signer(), ending.price > funds.funded());
        let sale = |charge| {
            let (work, bill) = bill(&call, done, charge, &gate.metrics);
            answer.bill = Some(bill);
            let stored = (is_due || gate.config.stores(answer.body.len())).then(|| answer.encode());
            (Work { time_to_pay_ms, ..work }, stored)
        };
        let mut end = CallEnd::new(gate.clone(), funds);
        let charged = end.close(ending, sale).await;
        match charged {
            Ok((amount, standing)) => {
                let room = gate.room_for_answer(signer, answer.body.len()).await;
                if caller.has_hung_up() {
                    end.send_at_once(true);
                    return answer.into_served(amount).with_standing(standing);
                }
                gate.send(answer, amount, end, room).with_standing(standing)
            }
            Err(served) => {
                if is_due {
                    *gate.last_due.lock() = Some(Instant::now());
                }
                served
            }
        }
    }

    /// Gives `error` in place of an answer whose work was `done`, and is `worth` at most that.
    async fn refuse_for_room(self, error: Response, done: Outcome, worth: Amount) -> Served {
        let Self { gate, call, funds, .. } = self;
        let is_funded = funds.funded() >= worth;
        let ending = Ending { is_funded, ..Ending::new(Cause::NoRoom, call.price_of(done)) };
        let mut billed = None;
        let sale = |charge| {
            let (work, bill) = bill(&call, done, charge, &gate.metrics);
            billed = Some(bill);
            (work, None)
        };
        match CallEnd::new(gate.clone(), funds).close(ending, sale).await {
            Ok((charged, standing)) => {
                let bill = billed.map(|bill| with_charge(bill, charged));
                Served { bill, ..Served::new(error, charged) }.with_standing(standing)
            }
            Err(served) => served,
        }
    }

    async fn fail(self, status: StatusCode, why: &str) -> Served {
        tracing::warn!(model = self.call.model.name, "the model server failed: {why}");
        let message = format!("the model server failed: {why}; the payment is now credit");
        self.give_for_free(http::error(status, "upstream_failed", &message)).await
    }

    async fn give_for_free(self, error: Response) -> Served {
        self.sell(WholeAnswer::of_error(error).await, Outcome::default(), Cause::Failed).await
    }
}

fn is_plain_event_stream(headers: &HeaderMap) -> bool {
    let text = |name| headers.get(name).and_then(|value| value.to_str().ok());
    text(header::CONTENT_TYPE).is_some_and(|kind| kind.starts_with("text/event-stream"))
        && text(header::CONTENT_ENCODING).is_none_or(|encoding| encoding == "identity")
}

/// Returns `None` if the answer breaks off. It stops reading once the answer is too long.
///
/// A payer chooses how long its answers are, so large ones take turns in either kind of slot, which bounds
/// their memory. The server has the whole answer ready by then, and so a turn is short. The caller
/// keeps the slot until another budget counts the answer.
async fn read_answer<'a>(
    mut body: impl Body<Data = Bytes> + Unpin,
    silence_timeout: Duration,
    [own, common]: [&'a Semaphore; 2],
) -> Option<(Bytes, Option<SemaphorePermit<'a>>)> {
    let mut answer = BytesMut::new();
    let mut held = None;
    while let Some(frame) = timeout(silence_timeout, body.frame()).await.ok()? {
        answer.extend_from_slice(&frame.ok()?.into_data().unwrap_or_default());
        if answer.len() > SMALL_BODY && held.is_none() {
            held = Some(tokio::select! {
                biased;
                slot = own.acquire() => slot.ok()?,
                slot = common.acquire() => slot.ok()?,
            });
        }
        if answer.len() > MAX_ANSWER_BYTES {
            break;
        }
    }
    Some((answer.freeze(), held))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_large_answer_waits_for_a_slot_and_a_small_one_does_not() {
        for (size, free_slots, is_read) in [
            (SMALL_BODY, [0, 0], true),
            (SMALL_BODY + 1, [0, 0], false),
            (SMALL_BODY + 1, [0, 1], true),
            (SMALL_BODY + 1, [1, 0], true),
        ] {
            let slots = free_slots.map(Semaphore::new);
            let read =
                read_answer(http::full(vec![0; size]), Duration::from_secs(1), slots.each_ref());
            assert_eq!(read.now_or_never().flatten().is_some(), is_read, "{size}");
            assert_eq!(slots.each_ref().map(Semaphore::available_permits), free_slots);
        }
    }
}
