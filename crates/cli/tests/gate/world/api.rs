//! A provider's API, which knows nothing of payment.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, Full, StreamBody, combinators::UnsyncBoxBody};
use hyper::{
    Request, Response,
    body::{Frame, Incoming},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::{
    net::TcpSocket,
    sync::{Notify, Semaphore, mpsc},
    time::{Instant, sleep, sleep_until, timeout},
};

pub const CHAT: &str = "/v1/chat/completions";
/// Where a gateway asks whether unread bodies are discarded. That is no call.
const ABOUT_BODIES: &str = "/.well-known/meterline-bodies";

/// Tokens are stamped with the microseconds since this.
pub static DAWN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// For each stream in lockstep, how many more tokens the API may make.
static LOCKSTEP: Mutex<BTreeMap<u64, Arc<Semaphore>>> = Mutex::new(BTreeMap::new());

/// A chat request. The API answers it as vLLM would, and reports one token of input.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Prompt {
    pub stream: bool,
    pub tokens: u64,
    pub gap_us: u64,
    /// Whether the connection is cut where the usage and `[DONE]` should come.
    pub breaks: bool,
    /// If set, a token is made only when the reader has had the one before. The gateway reads ahead
    /// of the money, so without this a fast stream is paid for in a few payments of any size.
    pub lockstep: Option<u64>,
}

impl Prompt {
    pub fn body(&self) -> serde_json::Value {
        json!({"model": "counter", "stream": self.stream, "metadata": self})
    }

    /// The permits that the API takes, one for each token.
    pub fn permits(&self) -> Option<Arc<Semaphore>> {
        let first_token = || Arc::new(Semaphore::new(1));
        Some(LOCKSTEP.lock().entry(self.lockstep?).or_insert_with(first_token).clone())
    }
}

pub struct Api {
    pub url: String,
    /// Told each time that a `/rows` breaks off.
    pub gave_up: Arc<Notify>,
    /// That answer then breaks off once this is notified.
    pub may_break: Arc<Notify>,
    calls: Arc<AtomicU64>,
    connections: Arc<AtomicU64>,
}

impl Api {
    pub async fn start() -> Self {
        LazyLock::force(&DAWN);
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (listener, (calls, connections)) = (socket.listen(4096).unwrap(), Default::default());
        let url = format!("http://{}", listener.local_addr().unwrap());
        let api =
            Self { url, gave_up: Arc::default(), may_break: Arc::default(), calls, connections };
        let (gave_up, may_break) = (api.gave_up.clone(), api.may_break.clone());
        let (calls, connections) = (api.calls.clone(), api.connections.clone());
        let service = service_fn(move |request: Request<Incoming>| {
            calls.fetch_add((request.uri().path() != ABOUT_BODIES).into(), SeqCst);
            answer(request, gave_up.clone(), may_break.clone())
        });
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                connections.fetch_add(1, SeqCst);
                stream.set_nodelay(true).unwrap();
                let stream = TokioIo::new(stream);
                tokio::spawn(http1::Builder::new().serve_connection(stream, service.clone()));
            }
        });
        api
    }

    pub fn connections(&self) -> u64 {
        self.connections.load(SeqCst)
    }

    pub fn calls(&self) -> u64 {
        self.calls.load(SeqCst)
    }
}

type Body = UnsyncBoxBody<Bytes, io::Error>;

/// Chats and any `/rows` stream. Anything else echoes the request, unless its path says to fail or never to end.
async fn answer(
    request: Request<Incoming>,
    gave_up: Arc<Notify>,
    may_break: Arc<Notify>,
) -> io::Result<Response<Body>> {
    let (head, body) = request.into_parts();
    if head.uri.path().ends_with("/rows") {
        let (out, mut made) = mpsc::channel(1);
        tokio::spawn(async move {
            rows(body, &out).await;
            gave_up.notify_one();
            may_break.notified().await;
        });
        let made = stream::poll_fn(move |context| made.poll_recv(context));
        let pieces = made.map(|piece| Ok(Frame::data(piece))).chain(stream::once(break_off()));
        return Ok(Response::new(StreamBody::new(pieces).boxed_unsync()));
    }
    if head.uri.path() == "/work/endless" {
        tokio::spawn(body.collect());
        let begun = stream::iter([Ok(Frame::data("work".into()))]).chain(stream::pending());
        return Ok(Response::new(StreamBody::new(begun).boxed_unsync()));
    }
    let body = body.collect().await.map_err(io::Error::other)?.to_bytes();
    let (status, kind) = match head.uri.path() {
        CHAT => return Ok(chat(&serde_json::from_slice(&body)?).await),
        "/work/cut" => return Err(io::Error::other("no answer")),
        "/work/moved" => (307, "application/json"),
        "/work/fail" => (500, "application/json"),
        _ => (200, "application/json"),
    };
    let header = |name| head.headers.get(name).map(|value| value.to_str().unwrap());
    let echo = json!({
        "host": header("host"),
        "target": head.uri.to_string(),
        "payer": header("meterline-payer"),
        "payment": header("payment-signature"),
        "authorization": header("authorization"),
        "body": String::from_utf8_lossy(&body),
    });
    let body = Full::from(echo.to_string()).map_err(|never| match never {}).boxed_unsync();
    let then = if head.uri.path() == "/work/last" { "close" } else { "keep-alive" };
    let response = Response::builder().status(status).header("connection", then);
    // The query names the headers that a test wants in the answer.
    let wanted =
        head.uri.query().unwrap_or_default().split('&').filter_map(|pair| pair.split_once('='));
    let response = wanted.fold(response, |response, (name, value)| response.header(name, value));
    Ok(response.header("content-type", kind).body(body).unwrap())
}

/// Works on a request as it comes: `w` or an empty request asks for a piece of work, and `m` for more
/// and more. Stops at anything else, at the end, or at a peer that keeps it waiting.
async fn rows(mut request: Incoming, out: &mpsc::Sender<Bytes>) -> Option<()> {
    let (patience, mut frame) = (Duration::from_millis(200), request.frame().await);
    if frame.is_none() {
        out.send("work".into()).await.ok()?;
    }
    loop {
        for row in frame?.ok()?.into_data().ok()? {
            match row {
                b'w' => out.send("work".into()).await.ok()?,
                b'm' => {
                    let piece = Bytes::from("work".repeat(4096));
                    // The gate reads 32 MiB ahead. A wait before then is the machine's, not the payer's.
                    for _ in 0..(32 << 20) / piece.len() {
                        out.send(piece.clone()).await.ok()?;
                    }
                    loop {
                        out.send_timeout(piece.clone(), patience).await.ok()?;
                    }
                }
                _ => return None,
            }
        }
        frame = timeout(patience, request.frame()).await.ok()?;
    }
}

async fn break_off<T>() -> io::Result<T> {
    // Lets what came before be flushed first.
    sleep(Duration::from_millis(100)).await;
    Err(io::Error::other("broken"))
}

async fn chat(request: &serde_json::Value) -> Response<Body> {
    let mut prompt: Prompt = serde_json::from_value(request["metadata"].clone()).unwrap();
    prompt.tokens = prompt.tokens.min(request["max_tokens"].as_u64().unwrap_or(u64::MAX));
    if prompt.stream {
        let has_counts = request["stream_options"]["continuous_usage_stats"] == true;
        let response = Response::builder().header("content-type", "text/event-stream");
        return response.body(chat_events(prompt, has_counts)).unwrap();
    }
    if let Some(permits) = prompt.permits() {
        permits.acquire_many(2).await.unwrap().forget();
    }
    let answer = format!("{{\"choices\":[{{\"text\":\"the answer\"}}]{}}}", usage(prompt.tokens));
    let body = Full::from(answer).map_err(|never| match never {}).boxed_unsync();
    Response::builder().status(if prompt.breaks { 500 } else { 200 }).body(body).unwrap()
}

fn usage(tokens: u64) -> String {
    format!(
        ",\"usage\":{{\"prompt_tokens\":1,\"total_tokens\":{},\"completion_tokens\":{tokens}}}",
        tokens + 1
    )
}

/// Each token is its number and the time at which it was made.
fn chat_events(prompt: Prompt, has_counts: bool) -> Body {
    let began = Instant::now();
    let token = move |number: u64| async move {
        if let Some(permits) = prompt.permits() {
            permits.acquire().await.unwrap().forget();
        }
        if number * prompt.gap_us > 0 {
            sleep_until(began + Duration::from_micros(number * prompt.gap_us)).await;
        }
        let made = DAWN.elapsed().as_micros();
        let count = if has_counts { usage(number + 1) } else { String::new() };
        Ok(format!(
            "data: {{\"id\":\"chatcmpl-1\",\"object\":\"chat.completion.chunk\",\"created\":1,\
             \"model\":\"counter\",\"choices\":[{{\"index\":0,\"finish_reason\":null,\
             \"delta\":{{\"content\":\"<{number} {made}>\"}}}}]{count}}}\n\n"
        ))
    };
    let end = async move {
        if prompt.breaks {
            return break_off().await;
        }
        Ok(format!("data: {{\"choices\":[]{}}}\n\ndata: [DONE]\n\n", usage(prompt.tokens)))
    };
    let events = stream::iter(0..prompt.tokens).then(token).chain(stream::once(end));
    StreamBody::new(events.map(|event| event.map(|it| Frame::data(it.into())))).boxed_unsync()
}
