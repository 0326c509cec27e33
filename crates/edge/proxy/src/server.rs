//! Takes clients' requests, and makes a call of each.

use std::{
    net::SocketAddr,
    path::Path,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use anyhow::Result;
use hyper::{Method, StatusCode, Version, body::Body as _, header::CONTENT_LENGTH};
use meterline_gate::{
    Origin,
    shared::{Answer, RpcError, RpcRequest, error, json},
};
use meterline_http::{BodyError, Connection, Request, Response};
use meterline_protocol::{AccountId, SecretKey};
use meterline_wallet::{Budget, Call, Delivery, Options, PaymentError, Wallet};
use tokio::{
    net::TcpListener,
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout_at},
};

use crate::{
    ApiKeys, Providers, ProxyVitals,
    access::Access,
    bodies, lengths,
    metrics::Traffic,
    redirects, reread,
    retries::Fingerprints,
    rpc_streams,
    state::{Log, Writer},
    tool_calls::{Followed, ToolCalls, continues_a_call},
    upstream::Forwarder,
};

/// A request is kept whole, since it may have to be sent again.
const MAX_BODY_BYTES: u32 = 64 << 20;
/// The most for all requests' bodies. Further ones wait.
const BODIES_BYTES: usize = 1 << 30;

pub struct Settings<'a> {
    pub providers: Providers,
    pub signer: SecretKey,
    pub account: AccountId,
    pub limits: Options,
    pub api_keys: ApiKeys,
    pub state: &'a Path,
    /// The call whose false bill is no longer to stop payments.
    pub forgive: Option<u64>,
}

pub struct Proxy {
    handler: Arc<Handler>,
    writer: Writer,
}

pub struct Handler {
    pub access: Access,
    pub providers: Providers,
    pub wallet: Arc<Wallet>,
    pub budget: Budget,
    pub log: Arc<Log>,
    pub traffic: Traffic,
    fingerprints: Fingerprints,
    body_bytes: Arc<Semaphore>,
    held_bytes: Arc<Semaphore>,
    tool_calls: ToolCalls,
    is_stopping: AtomicBool,
}

impl Proxy {
    /// `address` is where it listens.
    pub fn open(settings: Settings, address: SocketAddr) -> Result<Self> {
        let Settings { providers, signer, account, limits, api_keys, state, forgive } = settings;
        let (log, books, writer) = Log::open(state, signer.public())?;
        let (fingerprints, budget) =
            (Fingerprints { secret: *signer.expose_seed() }, limits.budget);
        let wallet = Arc::new(Wallet::new(signer, account, limits, books, log.clone()));
        forgive.inspect(|call| wallet.forgive(*call));
        let access = Access { keys: api_keys, is_on_loopback: address.ip().is_loopback() };
        let body_bytes = Semaphore::new(BODIES_BYTES).into();
        let held_bytes = Semaphore::new(lengths::HELD_BYTES).into();
        let (tool_calls, is_stopping, traffic) = Default::default();
        let handler = Arc::new(Handler {
            access,
            providers,
            wallet,
            budget,
            log,
            traffic,
            fingerprints,
            body_bytes,
            held_bytes,
            tool_calls,
            is_stopping,
        });
        let weak = Arc::downgrade(&handler);
        std::thread::Builder::new().name("files".into()).spawn(move || {
            while let Some(handler) = weak.upgrade() {
                handler.access.keys.reread();
                handler.providers.reread();
                drop(handler);
                std::thread::sleep(reread::LOOK_EVERY);
            }
        })?;
        Ok(Self { handler, writer })
    }

    pub fn wallet(&self) -> Arc<Wallet> {
        self.handler.wallet.clone()
    }

    pub fn vitals(&self) -> ProxyVitals {
        ProxyVitals(self.handler.clone())
    }

    /// Gives the method and the path of a paid route, for each provider that has named its terms.
    /// It also stops, with an error, once the state folder cannot be written.
    pub async fn serve(
        self,
        on: TcpListener,
        shutdown: impl Future<Output = ()>,
    ) -> Result<Vec<(Origin, Method, String)>> {
        let Self { handler, writer } = self;
        let stopping = handler.clone();
        let stop = async {
            tokio::select! {
                () = shutdown => {}
                () = stopping.log.failed() => {}
            }
            stopping.is_stopping.store(true, Relaxed);
            let deadline = Instant::now() + meterline_http::DRAIN;
            let _ = timeout_at(deadline, stopping.tool_calls.ended()).await;
            deadline
        };
        let most = handler.providers.most_clients;
        let answer = move |request| Box::pin(handler.clone().answer_and_count(request));
        meterline_http::serve_until(on, most, answer, stop).await.shutdown().await;
        writer.finish()?;
        let routes = stopping.providers.all().into_iter().filter_map(|it| {
            let (method, path) = it.paid_route.lock().take()?;
            Some((it.origin.clone(), method, path))
        });
        Ok(routes.collect())
    }
}

impl Handler {
    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Relaxed)
    }

    async fn answer_and_count(self: Arc<Self>, request: Request) -> Response {
        let began = Instant::now();
        let response = self.answer(request).await;
        self.traffic.note(response.status(), began.elapsed());
        response
    }

    async fn answer(&self, request: Request) -> Response {
        let (mut head, body) = request.into_parts();
        let spender = match self.access.admit(&mut head) {
            Ok(spender) => spender,
            Err((status, code, message)) => return error(status, code, message),
        };
        let Some(upstream) = self.providers.find(&mut head.uri) else {
            let message = "the path must begin with a name from the proxy's --providers file";
            return error(StatusCode::NOT_FOUND, "unknown_provider", message);
        };
        // A request that has begun to arrive is under way.
        let is_late = self.is_stopping();
        let protection = head.extensions.get().map(Connection::protect);
        let most = body.size_hint().upper().unwrap_or(u64::MAX).min(MAX_BODY_BYTES.into());
        let (body, memory) = match self.read_body(body, most as usize).await {
            Ok(read) => read,
            Err(why) => return error(StatusCode::PAYLOAD_TOO_LARGE, "bad_body", &why),
        };
        if let Some(response) = self.log_failure() {
            return response;
        }
        if is_late && !continues_a_call(&head, &body) {
            return error(StatusCode::SERVICE_UNAVAILABLE, "stopping", "the proxy is stopping");
        }
        let client = lengths::Client::of(&head.headers);
        upstream.prepare_request(&mut head.headers, &body);
        let request = meterline_wallet::Request {
            method: head.method.clone(),
            origin: upstream.origin.clone(),
            path: head.uri.path().into(),
            body: body.clone(),
            fingerprint: self.fingerprints.of(&spender, &upstream.origin, &head, &body),
            spender,
        };
        let (log, sent) = (self.log.clone(), body.clone());
        let forwarder = Forwarder { upstream, log, head, body, _resources: (memory, protection) };
        let mut call = self.tool_calls.follow(Call::new(self.wallet.clone(), request, forwarder));
        match call.start().await {
            Ok(answer) => self.pass_on(call, answer, client).await.unwrap_or_else(|why| {
                refusal(&PaymentError::new("meterline_closed", why.to_string()), &sent)
            }),
            Err(failure) => {
                call.note_end();
                drop(call);
                self.log.flush().await;
                self.log_failure().unwrap_or_else(|| refusal(&failure, &sent))
            }
        }
    }

    /// A body of unknown length takes the memory for the `most` that may come only once it is large.
    async fn read_body(
        &self,
        body: meterline_http::RequestBody,
        most: usize,
    ) -> Result<(bytes::Bytes, OwnedSemaphorePermit), String> {
        let reserve = async |bytes: usize| {
            self.body_bytes
                .clone()
                .acquire_many_owned(bytes as u32)
                .await
                .expect("it is never closed")
        };
        let is_large = Notify::new();
        if body.size_hint().exact().is_some() {
            is_large.notify_one();
        }
        let note_size = |size| {
            if size > meterline_http::BUFFER {
                is_large.notify_one();
            }
        };
        let mut reading = pin!(meterline_http::read(body, most, note_size));
        tokio::select! {
            biased;
            () = is_large.notified() => {}
            body = &mut reading => {
                let body = body?;
                let memory = reserve(body.len().saturating_sub(meterline_http::BUFFER)).await;
                return Ok((body, memory));
            }
        }
        let mut memory = reserve(most).await;
        let body = reading.await?;
        drop(memory.split(most - body.len()));
        Ok((body, memory))
    }

    async fn pass_on(
        &self,
        mut call: Followed,
        (answer, delivery): (meterline_wallet::Response<Answer>, Delivery),
        client: lengths::Client,
    ) -> Result<Response, BodyError> {
        let (mut head, content) = answer.into_parts();
        call.note_head(&head.headers, &content);
        call.transport().upstream.prepare_response(&mut head.headers, &call.transport().head.uri);
        head.version = Version::HTTP_11;
        if head.status.is_redirection() {
            redirects::withhold_if_leaving(&mut head.headers);
        }
        let delivery = match delivery {
            // All of a redirect's answer is in its head.
            Delivery::Paid if head.status.is_redirection() => {
                call.note_answered();
                Delivery::Unpaid
            }
            // The gateway's notes are taken out.
            Delivery::Metered => {
                head.headers.remove(CONTENT_LENGTH);
                delivery
            }
            Delivery::Paid | Delivery::Unpaid => delivery,
        };
        self.log.flush().await;
        let request = call.transport().body.clone();
        let mut body = bodies::deliver(call, content, delivery);
        if delivery == Delivery::Paid {
            body = rpc_streams::with_last_event(&head.headers, body, &request);
            body = client.frame(&mut head.headers, body, &self.held_bytes).await?;
        }
        Ok(Response::from_parts(head, body))
    }

    fn log_failure(&self) -> Option<Response> {
        let why = self.log.check().err()?;
        Some(error(StatusCode::SERVICE_UNAVAILABLE, "state_unavailable", &why))
    }
}

/// Clients try a new call after a 502, and report a 402.
fn refusal(PaymentError { code, message, .. }: &PaymentError, request: &[u8]) -> Response {
    let is_fault = matches!(&**code, "connection_failed" | "meterline_closed");
    let status = if is_fault { StatusCode::BAD_GATEWAY } else { StatusCode::PAYMENT_REQUIRED };
    match RpcRequest::of(request) {
        Some(request) => json(status, &RpcError::new(request.id, code, message).to_json()),
        None => error(status, code, message),
    }
}
