//! Stands before an MCP server's Streamable HTTP endpoint, and sells each call of a tool.
//!
//! A tool that has begun is charged, whatever it returns. Its payer can make it fail, hang or end
//! early, and may have had its effect or its progress by then.

use std::sync::Arc;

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
    call_alias::{Alias, IdRestorer},
    catalog::Catalogs,
    charge::Caller,
    fairness::Place,
    framing::may_hold_request,
    headers::{make_private, remove_if},
    lines::Answer,
    memory::Reservation,
    orders::Payment,
    priced_request::PricedRequest,
    routes::{Price, RequestPrice},
    served::Served,
    upload::Progress,
    upstream::{Silence, passed_on},
    whole_answer::WholeAnswer,
};
use crate::{
    billing::{FirstMessage, Message, RpcError, ToolPrices, dollars},
    http::{self, RequestBody, Response},
};

const SESSION: &str = "mcp-session-id";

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
            let Some(body) = message.body.take() else {
                return Err(http::typed(StatusCode::ACCEPTED, "application/json", ""));
            };
            if message.price == Amount::ZERO {
                let session = head.headers.get(SESSION);
                let alias = message.cancelled.and_then(|id| self.aliases.find(session, &id));
                let body = alias.map_or(body, |alias| Message::cancellation_of(&alias));
                return Err(passed_on(
                    self.send_message(head.clone(), path, body.into(), None).await,
                ));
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
        let alias = self.aliases.add(head.headers.get(SESSION), &message.id);
        Message::insert_id(&mut body, &alias.text.as_str().into());
        let place = self.open_requests.take(paid.report.signer).filter(|_| paid.has_place());
        let room = place.zip(self.hold_prompt(body));
        let price = RequestPrice {
            amount: funds.funded(),
            cost_header: None,
            cost_unit: None,
            earned_at_first_byte: true,
            allow_unframed: true,
        };
        let (request, path) = (PricedRequest { gate: self.clone(), funds, price }, path.to_owned());
        self.run_priced(request, paid, move |request, caller| async move {
            match room {
                Some(room) => request.call_tool(head, &path, (&message, alias), room, caller).await,
                None => request.refuse_for_room().await,
            }
        })
        .await
    }

    /// Passes on a request that listens to a session, ends it, or asks about CORS.
    async fn serve_session(&self, head: Parts, path: &str) -> Response {
        if !matches!(head.method, Method::GET | Method::DELETE | Method::OPTIONS) {
            let message = "an MCP endpoint takes POST, GET and DELETE";
            return http::error(StatusCode::METHOD_NOT_ALLOWED, "no_route", message);
        }
        let answer = self.send_message(head, path, Bytes::new(), None).await;
        let restore = |body: Answer| body.restore_ids(IdRestorer::new(None));
        let mut response = passed_on(answer.map(|answer| answer.map(restore)));
        // A stream that is resumed has a paid call's result.
        make_private(response.headers_mut());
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

    async fn send_message(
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
    /// Nothing leaves before the answer's first message, which decides the charge.
    async fn call_tool(
        mut self,
        head: Parts,
        path: &str,
        (message, alias): (&Message, Alias),
        (place, body): (Place, Bytes),
        caller: Caller,
    ) -> Served {
        let (gate, price) = (self.gate.clone(), self.price.amount);
        self.funds.running.begin();
        let answer = gate.send_message(head, path, body, Some(self.funds.payer)).await;
        let (mut head, body) = match answer {
            Ok(answer) => answer.into_parts(),
            Err(silence) => return self.fail_tool(message, silence).await,
        };
        let kind = head.headers.get(header::CONTENT_TYPE);
        let has_events = kind.is_some_and(|it| it.as_bytes().starts_with(b"text/event-stream"));
        let body = body.restore_ids(IdRestorer::new(Some(alias)));
        let mut download = self.download(body, Progress::of_whole_body());
        let first = download.peek(gate.upstream.patience, |it| FirstMessage::of(it, has_events));
        let first = match first.await {
            Ok(first) => first,
            Err(silence) => return self.fail_tool(message, silence).await,
        };
        // Servers answer 500 when a call's session is ended while it runs.
        let may_have_begun =
            head.status.is_success() || head.status == StatusCode::INTERNAL_SERVER_ERROR;
        let is_free = match first {
            Some(FirstMessage::Refusal) => true,
            Some(FirstMessage::ToolError) => message.has_free_errors,
            _ => !may_have_begun,
        };
        // Clients hang up at the response, so it must be among the last bytes, which follow the charge.
        if first.is_some_and(|it| it != FirstMessage::Interim) {
            head.headers.remove(header::CONTENT_LENGTH);
            download.end_here();
        }
        let cost = if is_free { Amount::ZERO } else { price };
        self.deliver(WholeAnswer::new(head, Bytes::new()), cost, download, place, caller).await
    }

    /// Some servers never answer a call that was cancelled, so a timeout is charged.
    async fn fail_tool(self, message: &Message, silence: Silence) -> Served {
        let (status, code, why, cost) = if silence.is_timeout() {
            let why = "the tool did not answer in time; it had begun, so it is charged";
            (StatusCode::GATEWAY_TIMEOUT, "upstream_timeout", why, self.price.amount)
        } else {
            let why = "the MCP server did not answer; the payment is now credit";
            (StatusCode::BAD_GATEWAY, "upstream_failed", why, Amount::ZERO)
        };
        let error = RpcError::new(message.id.clone(), code, why).to_json();
        self.fail(http::json(status, &error), cost).await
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
