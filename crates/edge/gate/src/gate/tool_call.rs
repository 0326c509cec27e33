//! Stands before an MCP server's Streamable HTTP endpoint, and sells each call of a tool.

use std::{pin::pin, sync::Arc};

use bytes::Bytes;
use hyper::{
    Method, StatusCode,
    header::{self, HeaderValue},
    http::request::Parts,
};
use meterline_orders::Item;
use meterline_protocol::{AccountId, Amount};

use super::{
    Gate, busy,
    call_alias::new_alias,
    catalog::Catalogs,
    charge::Caller,
    departure::Departure,
    fairness::Place,
    framing::may_hold_request,
    headers::{is_event_stream, keep_events_flowing, make_private, remove_if},
    lines::Answer,
    memory::Reservation,
    orders::Payment,
    priced_request::PricedRequest,
    resumed_results::Ticket,
    routes::{Price, RequestPrice},
    served::Served,
    tool_charge::{Stop, ToolCall},
    tool_list::Listed,
    upload::Progress,
    upstream::{Silence, passed_on},
    whole_answer::WholeAnswer,
};
use crate::{
    billing::{AnswerReader, Cause, Ending, Message, RpcError, ToolPrices, dollars},
    http::{self, RequestBody, Response},
};

pub const SESSION: &str = "mcp-session-id";

impl Gate {
    /// `path` is the route's own spelling, which is what the server gets.
    pub(super) async fn serve_mcp(
        self: &Arc<Self>,
        (head, body): (Parts, RequestBody),
        payment: Payment,
        path: &str,
        prices: &Arc<ToolPrices>,
        catalogs: &Catalogs,
    ) -> Response {
        if head.method != Method::POST {
            return self.serve_session(head, path).await;
        }
        let memory = self.unpaid_requests.reserve(None);
        let admit = async {
            let message = self.read_message(&head, body, prices, &memory).await;
            if !message.as_ref().is_ok_and(|it| it.price > Amount::ZERO)
                && let Some(Ok((order, _))) = &payment
                && let Some(response) = self.resume(&head, Some(order.clone())).await
            {
                return Err(response);
            }
            let mut message = message?;
            let body = std::mem::take(&mut message.body);
            if message.price == Amount::ZERO {
                return Err(match &message.cancelled {
                    _ if head.headers.contains_key(crate::x402::COPY) => {
                        super::probe::refuse_copy()
                    }
                    Some(id) => self.cancel_call(head.clone(), path, id, body).await,
                    None => {
                        passed_on(self.send_message(head.clone(), path, body.into(), None).await)
                    }
                });
            }
            let offer = catalogs.fixed_offer(&head, message.price, |earlier| match earlier {
                Price::PerTool(prices) => prices.price(&message.method, &message.name),
                _ => None,
            });
            if payment.is_none() {
                let required = offer.payment_required(&self.instance, &head);
                return Err(required.map(|_| http::full(payment_required(&message).to_string())));
            }
            let item = Item::new(path, Some(&message.name));
            Ok((self.start_call(&head, payment, &offer, item).await?, message, body))
        };
        let admitted = tokio::select! {
            admitted = admit => admitted,
            () = memory.evicted() => Err(busy("too many large requests are arriving")),
        };
        drop(memory);
        let ((funds, paid), message, mut body) = match admitted {
            Ok(admitted) => admitted,
            Err(response) => return response,
        };
        let alias = new_alias(&message.id, &self.tickets.seal(Ticket::new(&funds, &message)));
        Message::insert_id(&mut body, &alias.as_str().into());
        let listed = self.tools.add((head.clone(), path.into()), &message.id, alias);
        let place = self.open_requests.take(paid.report.signer).filter(|_| paid.has_place());
        let room = place.zip(self.hold_prompt(body));
        let price = RequestPrice {
            amount: funds.funded(),
            cost_header: None,
            cost_unit: None,
            earned_at_first_byte: true,
            allow_unframed: true,
        };
        let (request, path) =
            (PricedRequest { gate: self.clone(), funds, price, is_read: false }, path.to_owned());
        self.run_priced(request, paid, move |request, caller| async move {
            match room {
                Some(room) => {
                    request.call_tool(head, &path, (&message, listed), room, caller).await
                }
                None => request.refuse_for_room().await,
            }
        })
        .await
    }

    /// Passes on a request that listens to a session, ends it, or asks about CORS.
    async fn serve_session(self: &Arc<Self>, head: Parts, path: &str) -> Response {
        if !matches!(head.method, Method::GET | Method::DELETE | Method::OPTIONS) {
            let message = "an MCP endpoint takes POST, GET and DELETE";
            return http::error(StatusCode::METHOD_NOT_ALLOWED, "no_route", message);
        }
        if head.method == Method::DELETE {
            return self.end_session(head, path).await;
        }
        let session = head.headers.get(SESSION).cloned();
        let answer = self.send_message(head, path, Bytes::new(), None).await;
        let mut response = match answer {
            Ok(mut answer) if is_event_stream(answer.headers()) => {
                answer.headers_mut().remove(header::CONTENT_LENGTH);
                answer.map(|body| self.guard_results(body, session))
            }
            other => passed_on(other),
        };
        // A stream that is resumed has a paid call's result.
        make_private(response.headers_mut());
        keep_events_flowing(response.headers_mut());
        response
    }

    async fn read_message(
        &self,
        head: &Parts,
        body: RequestBody,
        prices: &Arc<ToolPrices>,
        memory: &Reservation,
    ) -> Result<Message, Response> {
        let refuse = |error: RpcError| http::json(StatusCode::BAD_REQUEST, &error.to_json());
        let (body, prices) = (self.read_prompt(body, memory).await?, prices.clone());
        let message = self.parse(body, move |body| prices.check(body)).await?.map_err(refuse)?;
        for (name, value) in &head.headers {
            message.check_header(name.as_str(), value.as_bytes()).map_err(refuse)?;
        }
        Ok(message)
    }

    pub(super) async fn send_message(
        &self,
        mut head: Parts,
        path: &str,
        body: Bytes,
        payer: Option<AccountId>,
    ) -> Result<hyper::Response<Answer>, Silence> {
        head.uri = path.parse().expect("a route's path was checked at the start");
        remove_if(&mut head.headers, |name| name.starts_with("content-"));
        head.headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
        head.headers.insert(header::ACCEPT_ENCODING, HeaderValue::from_static("identity"));
        let holds_no_request = !may_hold_request(&body);
        let request = hyper::Request::from_parts(head, http::full(body));
        self.upstream.pass_on(request, payer, holds_no_request).await
    }
}

impl PricedRequest {
    /// Nothing leaves before the answer's first message or keep-alive, so that the head can say what most calls cost.
    async fn call_tool(
        mut self,
        mut head: Parts,
        path: &str,
        (message, listed): (&Message, Arc<Listed>),
        (place, body): (Place, Bytes),
        caller: Caller,
    ) -> Served {
        let (gate, price) = (self.gate.clone(), self.price.amount);
        let mut call = ToolCall::new(gate.clone(), &self.funds, listed, message.has_free_errors);
        let payer = Some(self.funds.payer);
        let departure = Departure::of(&mut head.extensions);
        let asking = async {
            tokio::select! {
                answer = gate.send_message(head, path, body, payer) => answer,
                () = call.listed.must_close.notified() => Err(Silence::Failed),
            }
        };
        let answer = match departure.unless_left(&caller, &mut self.funds, pin!(asking)).await {
            Ok(answer) => answer,
            Err(left) => return left,
        };
        let (mut head, body) = match answer {
            Ok(answer) => answer.into_parts(),
            Err(silence) => return self.fail_tool(message, &call, silence).await,
        };
        let body = body.restore_ids();
        let mut download = self.download(body, Progress::of_whole_body());
        let is_encoded =
            head.headers.get(header::CONTENT_ENCODING).is_some_and(|it| it != "identity");
        let cause = if head.status == StatusCode::INTERNAL_SERVER_ERROR {
            // Servers also answer so when a call's session is ended while it runs.
            call.cause(Stop::Ended).await
        } else if !head.status.is_success() {
            Cause::Refused
        } else if is_encoded {
            Cause::Answered
        } else {
            call.answer = AnswerReader::new(is_event_stream(&head.headers));
            // The answer ends with its response, whatever follows that.
            head.headers.remove(header::CONTENT_LENGTH);
            match download.read_first_message(call).await {
                (_, None | Some(Stop::NoRoom)) => Cause::Answered,
                (call, Some(Stop::Ended)) => match call.cause(Stop::Ended).await {
                    Cause::Failed => {
                        return self.send_failure(message, Silence::Failed, Cause::Failed).await;
                    }
                    cause => cause,
                },
                (call, Some(Stop::TimedOut)) => {
                    return self.fail_tool(message, call, Silence::TimedOut).await;
                }
                (call, Some(_)) => return self.fail_tool(message, call, Silence::Failed).await,
            }
        };
        if cause == Cause::InDoubt {
            return self.send_failure(message, Silence::Failed, cause).await;
        }
        let cost = Ending::new(cause, price).charge().amount();
        self.deliver(WholeAnswer::new(head, Bytes::new()), cost, download, place, caller).await
    }

    async fn fail_tool(self, message: &Message, call: &ToolCall, silence: Silence) -> Served {
        let stop = if silence.is_timeout() { Stop::TimedOut } else { Stop::BrokeOff };
        self.send_failure(message, silence, call.cause(stop).await).await
    }

    async fn send_failure(self, message: &Message, silence: Silence, cause: Cause) -> Served {
        let (status, code, what) = match silence.is_timeout() {
            true => {
                (StatusCode::GATEWAY_TIMEOUT, "upstream_timeout", "the tool did not answer in time")
            }
            false => (StatusCode::BAD_GATEWAY, "upstream_failed", "the MCP server did not answer"),
        };
        let outcome = match cause {
            Cause::Spoiled => "the call was cancelled or its session ended, so it is charged",
            _ => "the payment is now credit",
        };
        let why = &format!("{what}; {outcome}");
        let error = RpcError::new(message.id.clone(), code, why).to_json();
        self.fail(http::json(status, &error), cause).await
    }
}

/// A wallet reads the terms from the header. This is for a client that has none.
fn payment_required(Message { id, name, price, .. }: &Message) -> serde_json::Value {
    let why = format!(
        "`{name}` costs {}: connect through a Meterline wallet, or `meterline proxy`",
        dollars(price.0)
    );
    RpcError::new(id.clone(), "payment_required", &why).to_json()
}
