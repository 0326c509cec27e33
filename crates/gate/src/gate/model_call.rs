//! Sells one call to a model: checks it, takes its first payment, and runs it.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::{
    HeaderMap, StatusCode,
    body::Body,
    header::{self, HeaderValue},
    http::{request, response},
};
use meterline_protocol::{AccountId, Amount};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit},
    time::{Instant, sleep, timeout},
};

use super::{
    Gate, PROMPT_BYTES, Paid, Served, Taken, busy,
    call_funds::CallFunds,
    calls::{ANSWERS, Inbox, Message},
    detached,
    fairness::MIN_PAYMENT_TIMEOUT,
    memory::{Reservation, SMALL_BODY},
    offer::{Offer, check_prices},
    paid_answer::PaidAnswer,
    stream,
};
use crate::{
    billing::{Endpoint, Outcome, usage_of_answer},
    http::{self, Request, Response},
    till::Item,
    x402::{self, Need, Payment, Text},
};

/// The largest answer that is not streamed. A full batch of embeddings takes about half of it.
const MAX_ANSWER_BYTES: usize = 64 << 20;

/// The payer's later payments wait for this one, and only for 3 s. So if a prompt takes longer than
/// this to arrive, its payment is taken meanwhile. It is credit if the request is then refused.
const SLOW_UPLOAD: Duration = Duration::from_secs(1);

/// A call whose first payment has its receipt.
struct Admitted {
    funds: CallFunds,
    paid: Paid,
    payer: AccountId,
    /// The request for the model server.
    request: hyper::Request<Vec<u8>>,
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
        request: Request,
        path: &str,
        endpoint: &Arc<Endpoint>,
    ) -> Response {
        let _arriving = self.arriving_calls.clone();
        let memory = self.unpaid_requests.reserve(None);
        let admitted = tokio::select! {
            admitted = self.admit(request, path, endpoint, &memory) => admitted,
            () = memory.evicted() => Err(busy("too many large requests are arriving")),
        };
        drop(memory);
        let Admitted { funds, paid, payer, request } = match admitted {
            Ok(admitted) => admitted,
            Err(refusal) => return refusal,
        };
        let (head, prompt) = request.into_parts();
        let prompt = self.hold_prompt(prompt).filter(|_| funds.has_place() && paid.has_place());
        let served = if let Some(prompt) = prompt {
            detached(run(funds, hyper::Request::from_parts(head, http::full(prompt)), payer)).await
        } else {
            give_for_free(funds, busy("too many calls are under way")).await
        };
        self.with_settlement(served, paid)
    }

    /// Returns `None` if the model server has too many large prompts still to read.
    fn hold_prompt(&self, mut bytes: Vec<u8>) -> Option<Bytes> {
        bytes.shrink_to_fit();
        if bytes.len() <= SMALL_BODY {
            return Some(bytes.into());
        }
        let size = bytes.len().min(PROMPT_BYTES) as u32;
        let _memory = self.paid_prompts.clone().try_acquire_many_owned(size).ok()?;
        Some(Bytes::from_owner(Prompt { bytes, _memory }))
    }

    async fn admit(
        self: &Arc<Self>,
        request: Request,
        path: &str,
        endpoint: &Arc<Endpoint>,
        memory: &Reservation,
    ) -> Result<Admitted, Response> {
        let (head, body) = request.into_parts();
        let mut upload = pin!(self.read_prompt(body, memory));
        let (body, early) = match timeout(SLOW_UPLOAD, &mut upload).await {
            Ok(body) => (body, None),
            Err(_) => tokio::join!(upload, self.take_early(&head, endpoint)),
        };
        let checked = async { self.model_request(&head, body?, path, endpoint).await };
        let (call, request) = match checked.await {
            Ok(checked) => checked,
            Err(refusal) => {
                let Some(Ok((funds, sale))) = early else { return Err(refusal) };
                drop(funds);
                return Err(self.with_settlement(refusal.into(), self.paid(sale, &head.extensions)));
            }
        };

        let offer = Offer::Call(endpoint, call.quote);
        let (funds, paid) = self.take_first_payment(&head, &offer, early).await?;
        let payer = funds.account();
        let item = Item::new(path, Some(&call.model.name));
        Ok(Admitted {
            funds: CallFunds::new(self.clone(), call, funds, item),
            paid,
            payer,
            request,
        })
    }

    /// Takes a request's payment before its price is known, unless it would be refused at any price.
    async fn take_early(&self, head: &request::Parts, endpoint: &Endpoint) -> Option<Taken> {
        let payment = Payment::from_header(head.headers.get(x402::SIGNATURE)?).ok()?;
        let payload = self.bindings.verify(&payment.payload).ok()?;
        check_prices(&self.till, endpoint, &payment.accepted).ok()?;
        Some(self.till.take(payload, None).await)
    }
}

/// Sends a call to the model server, and makes the payer's response from its answer.
async fn run(funds: CallFunds, request: hyper::Request<http::Body>, payer: AccountId) -> Served {
    let gate = funds.gate.clone();
    let began = Instant::now();
    let (mut head, body) = match gate.upstream.call(request, Some(payer)).await {
        Ok(answer) => answer.into_parts(),
        Err(silence) => return give_for_free(funds, silence.into()).await,
    };
    if head.status.is_success() && funds.call.streams {
        if !is_plain_event_stream(&head.headers) {
            return fail(funds, StatusCode::BAD_GATEWAY, "it sent no plain event stream").await;
        }
        // An nginx in front of the gateway would otherwise hold back its requests for money.
        head.headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
        return Response::from_parts(head, stream::start(funds, body, began)).into();
    }
    let Some((body, _slot)) =
        read_answer(body, gate.upstream.patience, &gate.large_answer_slots).await
    else {
        return fail(funds, StatusCode::BAD_GATEWAY, "its answer broke off").await;
    };
    if body.len() > MAX_ANSWER_BYTES {
        return refuse_long_answer(funds).await;
    }
    if head.status.is_client_error() {
        return give_for_free(funds, Response::from_parts(head, http::full(body))).await;
    }
    if !head.status.is_success() {
        // The body stays here. llama.cpp quotes the model's output when it cannot parse it.
        let text = String::from_utf8_lossy(&body[..body.len().min(200)]);
        tracing::warn!(status = %head.status, %text, "the model server sent an error");
        let status =
            if head.status.is_server_error() { head.status } else { StatusCode::BAD_GATEWAY };
        return fail(funds, status, &format!("it answered with {}", head.status)).await;
    }
    let Some(usage) = usage_of_answer(funds.call.format, &body) else {
        return fail(funds, StatusCode::BAD_GATEWAY, "it did not report its usage").await;
    };
    let mut answer = HeldAnswer { funds, head, body, outcome: Outcome::reported(usage) };
    let missing = answer.draw();
    if missing == Amount::ZERO {
        let room = gate.room_for_answer(answer.funds.signer(), answer.body.len()).await;
        return answer.release().serve(room).await;
    }
    let inbox = gate.calls.open(ANSWERS);
    let due = payment_due(&inbox, missing);
    tokio::spawn(answer.wait_for_payment(inbox));
    due
}

fn is_plain_event_stream(headers: &HeaderMap) -> bool {
    let text = |name| headers.get(name).and_then(|value| value.to_str().ok());
    text(header::CONTENT_TYPE).is_some_and(|kind| kind.starts_with("text/event-stream"))
        && text(header::CONTENT_ENCODING).is_none_or(|encoding| encoding == "identity")
}

/// Returns `None` if the answer breaks off. It stops reading once the answer is too long.
///
/// A payer chooses how long its answers are, so large ones take turns in `slots`, which bounds their
/// memory. The server has the whole answer ready by then, and so a turn is short. The caller
/// keeps the slot until another budget counts the answer.
async fn read_answer(
    mut body: impl Body<Data = Bytes> + Unpin,
    silence_timeout: Duration,
    slots: &Semaphore,
) -> Option<(Bytes, Option<SemaphorePermit<'_>>)> {
    let mut answer = BytesMut::new();
    let mut slot = None;
    while let Some(frame) = timeout(silence_timeout, body.frame()).await.ok()? {
        answer.extend_from_slice(&frame.ok()?.into_data().unwrap_or_default());
        if answer.len() > SMALL_BODY && slot.is_none() {
            slot = Some(slots.acquire().await.ok()?);
        }
        if answer.len() > MAX_ANSWER_BYTES {
            break;
        }
    }
    Some((answer.freeze(), slot))
}

/// The server has done all the work, and the payer chose how long the answer would be. If this were
/// free, a payer could keep the server busy for nothing.
async fn refuse_long_answer(funds: CallFunds) -> Served {
    let message = format!("the answer is longer than {} MiB: ask for less", MAX_ANSWER_BYTES >> 20);
    let response = http::error(StatusCode::PAYLOAD_TOO_LARGE, "answer_too_long", &message);
    let outcome = funds.call.prepaid_outcome();
    Served { response, bill: Some(funds.close(outcome).await), due: None }
}

async fn fail(funds: CallFunds, status: StatusCode, why: &str) -> Served {
    tracing::warn!(model = funds.call.model.name, "the model server failed: {why}");
    let message = format!("the model server failed: {why}; the payment is now credit");
    give_for_free(funds, http::error(status, "upstream_failed", &message)).await
}

async fn give_for_free(funds: CallFunds, response: Response) -> Served {
    Served { response, bill: Some(funds.close(Outcome::default()).await), due: None }
}

fn payment_due(inbox: &Inbox, amount: Amount) -> Served {
    let message =
        format!("the answer is ready, and costs {amount} more: pay that at {}", inbox.url);
    Served {
        response: http::error(StatusCode::PAYMENT_REQUIRED, "payment_due", &message),
        bill: None,
        due: Some(Need { url: inbox.url.clone(), amount: Text(amount) }),
    }
}

/// A whole answer, which is released only when the call's funds reach its reported cost.
struct HeldAnswer {
    funds: CallFunds,
    head: response::Parts,
    body: Bytes,
    outcome: Outcome,
}

impl HeldAnswer {
    /// Draws on the payer's credit, and returns what is still missing.
    fn draw(&mut self) -> Amount {
        self.funds.draw(self.funds.call.price(self.outcome.usage))
    }

    fn release(self) -> Arc<PaidAnswer> {
        PaidAnswer::new(self.funds, self.outcome, self.head, self.body)
    }

    /// If the payment does not come, the answer is dropped and the call is charged its funds. But if
    /// the payer has had no fair chance to pay, they are credit.
    async fn wait_for_payment(mut self, mut inbox: Inbox) {
        let memory = self.funds.gate.unpaid_answers.reserve(Some(self.funds.signer()));
        memory.resize(self.body.len());
        let began = Instant::now();
        let mut owed_if_dropped = self.funds.total();
        loop {
            self.funds.tick();
            if self.funds.time_since(began) >= self.funds.payment_timeout() {
                break;
            }
            let message = tokio::select! {
                message = inbox.messages.recv() => message,
                () = sleep(stream::TICK) => continue,
                () = memory.evicted() => None,
            };
            let (payment, reply) = match message {
                Some(Message::Paid(payment, reply)) => (payment, reply),
                Some(Message::Paying(payment, undecided)) => {
                    self.funds.note_paying(&payment, undecided);
                    continue;
                }
                Some(Message::TurnedAway(payment)) => {
                    self.funds.note_turned_away(&payment);
                    continue;
                }
                Some(Message::Declined) | None => break,
            };
            if payment.signer() != self.funds.signer() {
                // That is the other signer's credit, and must not fetch the answer with the payer's.
                drop(payment);
                let price = self.funds.call.price(self.outcome.usage);
                if self.funds.total() < price {
                    let _ = reply.send(payment_due(&inbox, price - self.funds.total()));
                }
                continue;
            }
            self.funds.add(payment);
            if reply.is_closed() {
                // Its request was cut off. The money is kept for the answer, until its payer fetches that.
                continue;
            }
            let missing = self.draw();
            owed_if_dropped = self.funds.total();
            if missing == Amount::ZERO {
                let gate = self.funds.gate.clone();
                let room = tokio::select! {
                    biased;
                    room = gate.room_for_answer(self.funds.signer(), self.body.len()) => room,
                    () = memory.evicted() => return drop(self.funds.close_free(self.outcome).await),
                };
                drop(memory);
                let answer = self.release();
                let _ = reply.send(answer.serve(room).await);
                serve_again(answer, inbox).await;
                return;
            }
            let _ = reply.send(payment_due(&inbox, missing));
        }
        let is_evicted = memory.is_evicted();
        self.body = Bytes::new();
        drop(memory);
        let had_no_chance = is_evicted
            && (began.elapsed() < MIN_PAYMENT_TIMEOUT || self.tries_to_pay(began, inbox).await);
        if had_no_chance || self.funds.was_unable_to_pay() {
            self.funds.close_free(self.outcome).await;
        } else {
            // Credit that has come meanwhile would buy its payer nothing.
            self.funds.charge_at_most(owed_if_dropped);
            self.funds.close(self.outcome).await;
        }
    }

    /// Whether the payer of an answer that was dropped early pays within its time, or is unable to.
    /// Its payment may have been on its way already, and is credit.
    async fn tries_to_pay(&mut self, began: Instant, mut inbox: Inbox) -> bool {
        loop {
            self.funds.tick();
            let is_late = self.funds.time_since(began) >= self.funds.payment_timeout();
            let is_paid = self.funds.total() >= self.funds.call.price(self.outcome.usage);
            if is_paid || self.funds.was_unable_to_pay() {
                return true;
            }
            match timeout(stream::TICK, inbox.messages.recv()).await {
                _ if is_late => return false,
                Ok(Some(Message::Paying(payment, undecided))) => {
                    self.funds.note_paying(&payment, undecided)
                }
                Ok(Some(Message::Paid(payment, _))) => self.funds.add(payment),
                Ok(Some(Message::TurnedAway(payment))) => self.funds.note_turned_away(&payment),
                Ok(Some(Message::Declined) | None) => return false,
                Err(_) => {}
            }
        }
    }
}

/// The response to the last payment may be lost. Its payer then answers a challenge, or pays again,
/// which is credit.
async fn serve_again(answer: Arc<PaidAnswer>, mut inbox: Inbox) {
    let gate = &answer.gate;
    let memory = gate.kept_answers.reserve(Some(answer.signer));
    // Even a small answer counts, since no connection or place bounds these.
    memory.resize(answer.size().max(SMALL_BODY + 1));
    let serve = async {
        while let Some(message) = inbox.messages.recv().await {
            let Message::Paid(payment, reply) = message else { continue };
            let is_its_payer = payment.signer() == answer.signer;
            drop(payment);
            if is_its_payer {
                let room = gate.room_for_answer(answer.signer, answer.size()).await;
                let _ = reply.send(answer.serve(room).await);
            }
        }
    };
    tokio::select! {
        _ = timeout(gate.config.payment_timeout(), serve) => {}
        () = memory.evicted() => {}
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_large_answer_waits_for_a_slot_and_a_small_one_does_not() {
        for (size, free_slots, is_read) in
            [(SMALL_BODY, 0, true), (SMALL_BODY + 1, 0, false), (SMALL_BODY + 1, 1, true)]
        {
            let slots = Semaphore::new(free_slots);
            let read = read_answer(http::full(vec![0; size]), Duration::from_secs(1), &slots);
            assert_eq!(read.now_or_never().flatten().is_some(), is_read, "{size}");
            assert_eq!(slots.available_permits(), free_slots);
        }
    }
}
