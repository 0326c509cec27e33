//! Takes clients' requests, and makes a call of each.

use std::{net::SocketAddr, path::Path, sync::Arc};

use anyhow::Result;
use hyper::{StatusCode, Version, body::Body as _, header::CONTENT_LENGTH};
use meterline_gate::{
    Origin,
    shared::{RpcError, RpcRequest, error, fit_connections, json},
};
use meterline_http::{Connection, Request, Response};
use meterline_protocol::{AccountId, SecretKey};
use meterline_wallet::{Books, Call, Delivery, Options, PaymentError, Wallet};
use tokio::{net::TcpListener, sync::Semaphore};

use crate::{
    ApiKeys,
    access::{Access, Admitted},
    bodies, lengths, redirects,
    state::{Log, Writer},
    upstream::{Forwarder, Upstream},
};

const MAX_CONNECTIONS: usize = 4096;
/// Besides its own, a call may need a connection to the provider for its answer and one to pay.
const UPSTREAM_PER_CALL: usize = 2;
/// A request is kept whole, since it may have to be sent again.
const MAX_BODY_BYTES: u32 = 64 << 20;
/// The most for all requests' bodies. Further ones wait.
const BODIES_BYTES: usize = 1 << 30;

pub struct Settings<'a> {
    pub to: Origin,
    pub signer: SecretKey,
    pub account: AccountId,
    pub limits: Options,
    pub api_keys: ApiKeys,
    pub state: &'a Path,
}

pub struct Proxy {
    handler: Arc<Handler>,
    writer: Writer,
}

struct Handler {
    access: Access,
    wallet: Arc<Wallet>,
    log: Arc<Log>,
    upstream: Arc<Upstream>,
    body_bytes: Arc<Semaphore>,
    held_bytes: Arc<Semaphore>,
}

impl Proxy {
    /// `address` is where it listens.
    pub fn open(settings: Settings, address: SocketAddr) -> Result<Self> {
        let Settings { to, signer, account, limits, api_keys, state } = settings;
        let (log, books, writer) = Log::open(state, signer.public())?;
        let wallet = Wallet::new(signer, account, limits, books, log.clone()).into();
        let upstream = Upstream::new(to, UPSTREAM_PER_CALL * MAX_CONNECTIONS)?.into();
        let access = Access { keys: api_keys, is_on_loopback: address.ip().is_loopback() };
        let body_bytes = Semaphore::new(BODIES_BYTES).into();
        let held_bytes = Semaphore::new(lengths::HELD_BYTES).into();
        let handler = Handler { access, wallet, log, upstream, body_bytes, held_bytes };
        Ok(Self { handler: handler.into(), writer })
    }

    pub fn wallet(&self) -> Arc<Wallet> {
        self.handler.wallet.clone()
    }

    pub fn books(&self) -> Books {
        self.handler.wallet.books()
    }

    /// It also stops, with an error, once the state folder cannot be written.
    pub async fn serve(self, on: TcpListener, shutdown: impl Future<Output = ()>) -> Result<()> {
        let Self { handler, writer } = self;
        let log = handler.log.clone();
        let stop = async {
            tokio::select! {
                () = shutdown => {}
                () = log.failed() => {}
            }
        };
        let most = fit_connections(MAX_CONNECTIONS, 1 + UPSTREAM_PER_CALL);
        let answer = move |request| Box::pin(handler.clone().answer(request));
        meterline_http::serve(on, most, answer, stop).await.shutdown().await;
        writer.finish()
    }
}

impl Handler {
    async fn answer(self: Arc<Self>, request: Request) -> Response {
        let (mut head, body) = request.into_parts();
        let Admitted { spender, key_follows_redirects } = match self.access.admit(&mut head) {
            Ok(admitted) => admitted,
            Err((status, code, message)) => return error(status, code, message),
        };
        let protection = head.extensions.get().map(Connection::protect);
        let most = body.size_hint().upper().unwrap_or(u64::MAX).min(MAX_BODY_BYTES.into());
        let memory = self.body_bytes.clone().acquire_many_owned(most as u32).await;
        let mut memory = memory.expect("it is never closed");
        let body = match meterline_http::read(body, most as usize, |_| {}).await {
            Ok(body) => body,
            Err(why) => return error(StatusCode::PAYLOAD_TOO_LARGE, "bad_body", &why),
        };
        drop(memory.split(most as usize - body.len()));
        if let Some(response) = self.log_failure() {
            return response;
        }
        let may_miss_a_break = lengths::may_miss_a_break(&head.headers);
        self.upstream.prepare_request(&mut head.headers, &body);
        let request = meterline_wallet::Request {
            method: head.method.clone(),
            origin: self.upstream.origin.clone(),
            path: head.uri.path().into(),
            body: body.clone(),
            spender,
        };
        let (upstream, log, sent) = (self.upstream.clone(), self.log.clone(), body.clone());
        let forwarder = Forwarder { upstream, log, head, body, _resources: (memory, protection) };
        let mut call = Call::new(self.wallet.clone(), request, forwarder);
        match call.start().await {
            Ok((mut response, delivery)) => {
                self.upstream.prepare_response(response.headers_mut());
                if key_follows_redirects && response.status().is_redirection() {
                    redirects::withhold_if_leaving(response.headers_mut());
                }
                if delivery == Delivery::Metered {
                    // The gateway's notes are taken out.
                    response.headers_mut().remove(CONTENT_LENGTH);
                }
                *response.version_mut() = Version::HTTP_11;
                let (head, content) = response.into_parts();
                // All of a redirect's answer is in its head.
                let is_redirect = delivery == Delivery::Paid && head.status.is_redirection();
                let delivery = if is_redirect { Delivery::Unpaid } else { delivery };
                let body = bodies::deliver(call, content, delivery);
                if !(may_miss_a_break
                    && delivery == Delivery::Paid
                    && lengths::lacks_length(&head.headers))
                {
                    return Response::from_parts(head, body);
                }
                match lengths::with_length(body, &self.held_bytes).await {
                    Ok(body) => Response::from_parts(head, body),
                    Err(why) => {
                        refusal(&PaymentError::new("meterline_closed", why.to_string()), &sent)
                    }
                }
            }
            Err(failure) => self.log_failure().unwrap_or_else(|| refusal(&failure, &sent)),
        }
    }

    fn log_failure(&self) -> Option<Response> {
        let why = self.log.check().err()?;
        Some(error(StatusCode::SERVICE_UNAVAILABLE, "state_unavailable", &why))
    }
}

/// Clients try a new call after a 502, and report a 402.
fn refusal(PaymentError { code, message }: &PaymentError, request: &[u8]) -> Response {
    let is_fault = matches!(&**code, "connection_failed" | "meterline_closed");
    let status = if is_fault { StatusCode::BAD_GATEWAY } else { StatusCode::PAYMENT_REQUIRED };
    match RpcRequest::of(request) {
        Some(request) => json(status, &RpcError::new(request.id, code, message).to_json()),
        None => error(status, code, message),
    }
}
