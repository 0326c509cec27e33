//! The API that the shop sells: a fixed answer, and a model that counts. It notes each call it runs.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::{StatusCode, body::Frame, header::HeaderName};
use meterline_http::{Request, Response, typed};
use meterline_orders::CallId;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::{
    net::TcpSocket,
    time::{Instant, sleep_until},
};

use super::records::Run;
use crate::time::{Clock, Micros};

pub const WORK: &str = "/work";
pub const CHAT: &str = "/v1/chat/completions";
/// Gives all [`Run`]s so far.
pub const RUNS: &str = "/runs";
pub const MODEL: &str = "counter";
/// In a request's body, the id in its order follows this. A fixed answer begins with that id.
pub const CALL: &str = "\"call\":\"";
/// In place of the id, in the requests of the baseline.
pub const UNPAID: &str = "--------------------------------";
/// In a fixed answer: when its request had arrived.
pub const RAN: HeaderName = HeaderName::from_static("x-shop-ran");
/// A token is this, its number, a space, when it was made, and `>`.
pub const TOKEN_START: &str = "\"content\":\"<";

const MAX_CONNECTIONS: usize = 1 << 16;

#[derive(Clone, Debug, clap::Args)]
pub struct ShopApi {
    address: std::net::SocketAddr,
    /// When the run's clock started, in Unix microseconds
    zero: Micros,
}

impl ShopApi {
    /// Serves until standard input closes. Starts a runtime of its own.
    pub fn serve(self) -> Result<bool> {
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(0)
        });
        let (clock, runs) = (Clock::starting_at(self.zero), Arc::default());
        tokio::runtime::Runtime::new()?.block_on(async {
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind(self.address)?;
            let answer = move |request| answer(request, clock, Arc::clone(&runs));
            let listener = socket.listen(4096)?;
            meterline_http::serve(listener, MAX_CONNECTIONS, answer, std::future::pending()).await;
            Ok(true)
        })
    }
}

/// All is in the body, since a gateway gives a model none of the payer's headers.
#[derive(Deserialize)]
struct Asked<'a> {
    #[serde(borrow)]
    metadata: Work<'a>,
}

#[derive(Deserialize)]
struct Work<'a> {
    call: &'a str,
    /// The bytes of a fixed answer, or the tokens of a stream.
    size: u32,
    gap_us: u64,
}

async fn answer(request: Request, clock: Clock, runs: Arc<Mutex<Vec<Run>>>) -> Response {
    let (head, body) = request.into_parts();
    let body = body.collect().await.map(|it| it.to_bytes()).unwrap_or_default();
    let work = serde_json::from_slice(&body).map(|it: Asked| it.metadata);
    let (at, path) = (clock.now(), head.uri.path());
    let call = work.as_ref().map_or("", |it| it.call);
    if [WORK, CHAT].contains(&path) && call != UNPAID {
        runs.lock().push(Run { call: call.parse::<CallId>().ok(), at });
    }
    match (path, work) {
        (WORK, Ok(Work { call, size, .. })) => {
            let mut answer = Vec::from(call);
            answer.resize(answer.len().max(size as usize), b' ');
            let mut response = typed(StatusCode::OK, "text/plain", answer);
            response.headers_mut().insert(RAN, at.into());
            response
        }
        (CHAT, Ok(Work { size, gap_us, .. })) => count(size, Duration::from_micros(gap_us), clock),
        (RUNS, _) => {
            let runs = meterline_protocol::encode(&*runs.lock());
            typed(StatusCode::OK, "application/octet-stream", runs)
        }
        _ => typed(StatusCode::NOT_FOUND, "text/plain", ""),
    }
}

/// As vLLM does, it reports the usage in every event.
fn count(tokens: u32, gap: Duration, clock: Clock) -> Response {
    let usage = |tokens| {
        let all = tokens + 1;
        format!(
            r#""usage":{{"prompt_tokens":1,"total_tokens":{all},"completion_tokens":{tokens}}}"#
        )
    };
    let began = Instant::now();
    let token = move |number: u32| async move {
        if number > 0 {
            sleep_until(began + gap * number).await;
        }
        format!(
            "data: {{\"id\":\"chatcmpl-1\",\"object\":\"chat.completion.chunk\",\"created\":1,\
             \"model\":\"{MODEL}\",\"choices\":[{{\"index\":0,\"finish_reason\":null,\
             \"delta\":{{{TOKEN_START}{number} {}>\"}}}}],{}}}\n\n",
            clock.now(),
            usage(number + 1)
        )
    };
    let end = format!("data: {{\"choices\":[],{}}}\n\ndata: [DONE]\n\n", usage(tokens));
    let events = stream::iter(0..tokens).then(token).chain(stream::iter([end]));
    let body = StreamBody::new(events.map(|event| Ok(Frame::data(event.into())))).boxed_unsync();
    typed(StatusCode::OK, "text/event-stream", "").map(|_| body)
}
