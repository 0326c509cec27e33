//! The reverse proxy: a receipt first, and then the work.

mod charge;
mod config;
mod events;
mod lines;
mod meter;
mod routes;
mod streams;
mod turns;
mod upstream;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use http_body_util::BodyExt;
use hyper::{
    Method, StatusCode,
    header::{self, HeaderValue},
};
use meterline_client::{Client, Network, keyfile};
use meterline_protocol::Amount;
use serde::Deserialize;
use serde_json::json;
use tokio::net::TcpListener;

pub use self::config::Config;
use self::{
    charge::Charge,
    meter::{Meter, UNIT},
    routes::Price,
    streams::{Streams, Word},
    turns::Turns,
    upstream::Upstream,
};
use crate::{
    Origin, Till, Vitals, binding,
    failure::Failure,
    http::{self, Request, Response},
    till::Funds,
    vitals::GateFigures,
    x402::{self, Payload, Payment, Requirements},
};

pub struct Gate {
    config: Config,
    till: Till,
    upstream: Upstream,
    streams: Streams,
    turns: Turns,
    figures: Arc<GateFigures>,
}

impl Gate {
    pub async fn open(mut config: Config, address: SocketAddr) -> Result<Self> {
        if config.origins.is_empty() {
            config.origins = Origin::of_listener(address);
        }
        ensure!(
            !config.origins.is_empty(),
            "set `origins` to where agents reach this gateway, such as [\"https://api.example.com\"]"
        );
        let figures = Arc::<GateFigures>::default();
        let upstream = Upstream::new(&config, figures.silences.clone())?;
        let streams = Streams::new(config.instance.as_deref());
        let key = keyfile::read(&config.key_file)?;
        let client = Client::connect(&Network::read(&config.network_file)?);
        let claim_every = Duration::from_secs(config.claim_every_s.get().into());
        let till = Till::open(client, key, &config.folder, claim_every, config.cap).await?;
        Ok(Self { config, till, upstream, streams, turns: Turns::start(), figures })
    }

    pub fn vitals(&self) -> Vitals {
        Vitals { gate: Some(self.figures.clone()), ..self.till.vitals() }
    }

    pub async fn serve(self, on: TcpListener, shutdown: impl Future<Output = ()>) -> Result<()> {
        let this = Arc::new(self);
        let Self { till, config, .. } = &*this.clone();
        let answer = move |request| this.clone().answer(request);
        till.serve(on, config.max_connections.get(), answer, shutdown).await
    }

    async fn answer(self: Arc<Self>, request: Request) -> Response {
        let (method, path) = (request.method(), request.uri().path());
        if path.starts_with(streams::PREFIX) {
            return self.hear(&request).await;
        }
        match routes::price(&self.config.routes, method, path) {
            Ok(Some(Price::Free)) => {
                let response = self.upstream.call(request.map(BodyExt::boxed_unsync), None).await;
                response.map_or_else(Into::into, |response| response.map(BodyExt::boxed_unsync))
            }
            Ok(Some(
                kind @ (Price::PerRequest(it) | Price::AtFirstByte(it) | Price::PerUnit(it)),
            )) => self.sell(request, it, kind).await,
            Ok(None) => {
                let message = format!("{method} {path} is not on offer here");
                http::error(StatusCode::NOT_FOUND, "no_route", &message)
            }
            Err(why) => http::error(StatusCode::BAD_REQUEST, "ambiguous_path", why),
        }
    }

    async fn sell(self: Arc<Self>, request: Request, price: Amount, kind: Price) -> Response {
        let unit = matches!(kind, Price::PerUnit(_)).then_some(UNIT);
        let terms = Requirements::new(self.till.ledger(), self.till.provider(), price, unit);
        let Some(header) = request.headers().get(x402::SIGNATURE) else {
            let per = unit.map_or("request".into(), |tokens| format!("{tokens} tokens"));
            let why =
                format!("this route costs {price} per {per}: send a PAYMENT-SIGNATURE header");
            let offer = offer(&request, &terms, &why);
            let mut response = http::json(StatusCode::PAYMENT_REQUIRED, &offer);
            response.headers_mut().insert(x402::REQUIRED, x402::to_header(&offer));
            return response;
        };
        let payment = match Payment::from_header(header) {
            Ok(payment) => payment,
            Err(failure) => return self.refuse(&failure, None),
        };
        let payload = match self.verify(&payment) {
            Ok(payload) => payload,
            Err(failure) => return self.refuse(&failure, None),
        };
        let buy = async {
            terms.check(&payment.accepted)?;
            self.till.buy(payload, price).await
        };
        let (funds, sale) = match buy.await {
            Ok(bought) => bought,
            Err(failure) => {
                let mut response = self.refuse(&failure, Some(payload));
                if response.status() == StatusCode::PAYMENT_REQUIRED {
                    let offer = offer(&request, &terms, failure.code());
                    response.headers_mut().insert(x402::REQUIRED, x402::to_header(&offer));
                }
                return response;
            }
        };
        let mut response = match unit {
            Some(_) => self.stream(request, funds).await,
            None => self.forward(request, funds, matches!(kind, Price::AtFirstByte(_))).await,
        };
        if response.status().as_u16() >= 400 {
            self.till.saved().await;
        }
        let headers = response.headers_mut();
        headers.insert(x402::RESPONSE, x402::to_header(&self.till.settlement(&sale)));
        // A shared cache in front of us would give the answer away.
        headers.append(header::CACHE_CONTROL, HeaderValue::from_static("private"));
        response
    }

    /// One request, with both bodies passed on as they come.
    async fn forward(self: &Arc<Self>, request: Request, funds: Funds, is_firm: bool) -> Response {
        let (payer, mut charge) = (funds.account(), Charge::new(funds, self.clone(), is_firm));
        let request = request.map(|body| charge.upload(body));
        let response = self.upstream.call(request, Some(payer)).await;
        if !response.as_ref().is_ok_and(|response| response.status().as_u16() < 400) {
            charge.waive();
        }
        response.map_or_else(Into::into, |response| response.map(|answer| charge.body(answer)))
    }

    /// A request whose answer is paid for by the token. `funds` are the price of one unit.
    async fn stream(self: &Arc<Self>, request: Request, funds: Funds) -> Response {
        #[derive(Deserialize)]
        struct Prompt {
            stream: bool,
        }
        let (mut head, body) = request.into_parts();
        let body = match http::read(body, self.config.max_prompt_bytes.get()).await {
            Ok(body) => body,
            Err(why) => return http::error(StatusCode::PAYLOAD_TOO_LARGE, "bad_body", &why),
        };
        if !serde_json::from_slice(&body).is_ok_and(|Prompt { stream }| stream) {
            let message = "this route is priced by the token: send JSON with \"stream\": true";
            return http::error(StatusCode::BAD_REQUEST, "stream_required", message);
        }
        head.headers.insert(header::ACCEPT_ENCODING, HeaderValue::from_static("identity"));
        let request = hyper::Request::from_parts(head, http::full(body));
        let (mut head, body) = match self.upstream.call(request, Some(funds.account())).await {
            Ok(response) if response.status().is_success() => response.into_parts(),
            Ok(response) => return response.map(BodyExt::boxed_unsync),
            Err(silence) => return silence.into(),
        };
        let text = |name| head.headers.get(name).and_then(|value| value.to_str().ok());
        if !text(header::CONTENT_TYPE).is_some_and(|kind| kind.starts_with("text/event-stream"))
            || text(header::CONTENT_ENCODING).is_some_and(|encoding| encoding != "identity")
        {
            let message = "the API sent no plain event stream; the payment is now credit";
            return http::error(StatusCode::BAD_GATEWAY, "upstream_failed", message);
        }
        head.headers.remove(header::CONTENT_LENGTH);
        // An nginx in front of us would hold back our requests for money.
        head.headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
        Response::from_parts(head, Meter::body(self.clone(), body, funds.amount(), funds))
    }

    /// An agent's answer to a stream that asked for money.
    async fn hear(&self, request: &Request) -> Response {
        let url = request.uri().path();
        if !self.streams.is_ours(url) {
            let message = "another instance has this stream: route by the path's second part";
            return http::error(StatusCode::MISDIRECTED_REQUEST, "wrong_instance", message);
        }
        if request.method() == Method::DELETE {
            self.streams.tell(url, Word::Declined);
            let mut response = Response::default();
            *response.status_mut() = StatusCode::NO_CONTENT;
            return response;
        }
        let missing = || Failure::Malformed("there is no PAYMENT-SIGNATURE header".into());
        let header = request.headers().get(x402::SIGNATURE).ok_or_else(missing);
        let payload = match header.and_then(Payment::from_header).and_then(|it| self.verify(&it)) {
            Ok(payload) => payload,
            Err(failure) => return self.refuse(&failure, None),
        };
        match self.till.take(payload).await {
            Ok((funds, sale)) => {
                self.streams.tell(url, Word::Paid(funds));
                let settlement = self.till.settlement(&sale);
                let mut response = http::json(StatusCode::OK, &settlement);
                response.headers_mut().insert(x402::RESPONSE, x402::to_header(&settlement));
                response
            }
            Err(failure) => self.refuse(&failure, Some(payload)),
        }
    }

    fn verify(&self, payment: &Payment) -> Result<Payload, Failure> {
        binding::verify(&payment.payload, self.till.ledger(), &self.config.origins)
    }

    fn refuse(&self, failure: &Failure, payload: Option<Payload>) -> Response {
        let mut response = http::error(failure.status(), failure.code(), &failure.to_string());
        let settlement = self.till.refusal(failure, payload);
        response.headers_mut().insert(x402::RESPONSE, x402::to_header(&settlement));
        response
    }
}

/// x402's `PaymentRequired`.
fn offer(request: &Request, terms: &Requirements, error: &str) -> serde_json::Value {
    let text = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
    let (scheme, host) = (text("x-forwarded-proto"), text("host"));
    let (scheme, host) = (scheme.unwrap_or("http"), host.unwrap_or("localhost"));
    json!({
        "x402Version": x402::VERSION,
        "error": error,
        "resource": {"url": format!("{scheme}://{host}{}", request.uri().path())},
        "accepts": [terms],
    })
}
