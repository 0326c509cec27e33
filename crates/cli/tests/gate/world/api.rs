//! A provider's API, which knows nothing of payment.

use std::{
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
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::{
    net::TcpSocket,
    sync::{Notify, mpsc},
    time::{Instant, sleep, sleep_until, timeout},
};

/// Tokens are stamped with the microseconds since this.
pub static DAWN: LazyLock<Instant> = LazyLock::new(Instant::now);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Prompt {
    pub stream: bool,
    pub tokens: u64,
    pub gap_us: u64,
    /// Whether the connection is cut where `[DONE]` should come.
    pub breaks: bool,
}

pub struct Api {
    pub url: String,
    /// Told each time that a `/rows` breaks off.
    pub gave_up: Arc<Notify>,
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
        let api = Self { url, gave_up: Arc::default(), calls, connections };
        let gave_up = api.gave_up.clone();
        let (calls, connections) = (api.calls.clone(), api.connections.clone());
        let service = service_fn(move |request| {
            calls.fetch_add(1, SeqCst);
            answer(request, gave_up.clone())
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

/// `/chat` and any `/rows` stream. Anything else echoes the request, unless its path says to fail or never to end.
async fn answer(request: Request<Incoming>, gave_up: Arc<Notify>) -> io::Result<Response<Body>> {
    let (head, body) = request.into_parts();
    if head.uri.path().ends_with("/rows") {
        let (out, mut made) = mpsc::channel(1);
        tokio::spawn(async move {
            rows(body, &out).await;
            gave_up.notify_one();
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
        "/chat" => {
            let response = Response::builder().header("content-type", "text/event-stream");
            return Ok(response.body(chat(serde_json::from_slice(&body)?)).unwrap());
        }
        "/work/cut" => return Err(io::Error::other("no answer")),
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
                b'm' => loop {
                    out.send_timeout("work".repeat(4096).into(), patience).await.ok()?;
                },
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

/// Each token is its number and the time at which it was made.
fn chat(prompt: Prompt) -> Body {
    let began = Instant::now();
    let token = move |number| async move {
        if number * prompt.gap_us > 0 {
            sleep_until(began + Duration::from_micros(number * prompt.gap_us)).await;
        }
        let made = DAWN.elapsed().as_micros();
        Ok(format!(
            "data: {{\"id\":\"chatcmpl-1\",\"object\":\"chat.completion.chunk\",\"created\":1,\
             \"model\":\"counter\",\"choices\":[{{\"index\":0,\"finish_reason\":null,\
             \"delta\":{{\"content\":\"<{number} {made}>\"}}}}]}}\n\n"
        ))
    };
    let end = async move {
        if prompt.breaks {
            return break_off().await;
        }
        Ok("data: [DONE]\n\n".to_string())
    };
    let events = stream::iter(0..prompt.tokens).then(token).chain(stream::once(end));
    StreamBody::new(events.map(|event| event.map(|it| Frame::data(it.into())))).boxed_unsync()
}
