//! Serving HTTP/1.1 within bounds, and the few shapes of answer that we make ourselves.

mod connections;
mod conversation;
mod dialler;
mod loops;
mod request_body;
mod socket;
mod stall;
mod wire;

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited, combinators::UnsyncBoxBody};
use hyper::{
    StatusCode,
    header::{CONTENT_TYPE, HeaderValue},
    server::conn::http1,
};
use hyper_util::rt::TokioTimer;
use serde::Serialize;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval, sleep, timeout, timeout_at},
};

use self::{connections::Connections, conversation::converse};
pub use self::{
    connections::{Connection, Protection},
    dialler::Dialler,
    loops::{PerLoop, start_loops},
    request_body::{End, RequestBody},
    stall::Stall,
    wire::{Mute, Wire},
};

/// A body that gives an error has its connection cut, so the peer cannot take it for complete.
pub type Body = UnsyncBoxBody<Bytes, BodyError>;
pub type BodyError = Box<dyn std::error::Error + Send + Sync>;
pub type Request = hyper::Request<RequestBody>;
pub type Response = hyper::Response<Body>;

/// The most that one connection buffers each way. It also limits a request's head.
pub const BUFFER: usize = 64 << 10;
/// How long a peer may take to send a head or a body that we wait for, or to accept our bytes.
const SLOWEST: Duration = Duration::from_secs(60);
/// How long answers that are under way may go on after a shutdown.
pub const DRAIN: Duration = Duration::from_secs(10);
/// How often a full server looks for connections to close.
const EVICTION_INTERVAL: Duration = Duration::from_millis(50);

/// Answers requests until `shutdown`. With `most` connections open, newcomers wait in the listener's
/// queue while the server closes connections that are not [protected](Connection::protect).
/// Returns the connections that did not finish in time, which are cut off when dropped.
pub async fn serve<F: Future<Output = Response> + Send + 'static>(
    listener: TcpListener,
    most: usize,
    answer: impl Fn(Request) -> F + Clone + Send + 'static,
    shutdown: impl Future<Output = ()>,
) -> JoinSet<hyper::Result<()>> {
    let deadline = async {
        shutdown.await;
        Instant::now() + DRAIN
    };
    serve_until(listener, most, answer, deadline).await
}

/// As [`serve`], but `shutdown` gives the time until which answers that are under way may go on.
pub async fn serve_until<F: Future<Output = Response> + Send + 'static>(
    listener: TcpListener,
    most: usize,
    answer: impl Fn(Request) -> F + Clone + Send + 'static,
    shutdown: impl Future<Output = Instant>,
) -> JoinSet<hyper::Result<()>> {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(SLOWEST).max_buf_size(BUFFER);
    // Tokens are small, so copying them together costs less than a vectored write.
    builder.writev(false);
    let mut connections = Connections::default();
    let mut evictions = interval(EVICTION_INTERVAL);
    evictions.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut shutdown = pin!(shutdown);
    let (stop, is_stopping) = watch::channel(false);
    let deadline = loop {
        let is_full = connections.tasks.len() >= most;
        let accepted = tokio::select! {
            deadline = &mut shutdown => break deadline,
            Some(()) = connections.reap() => continue,
            _ = evictions.tick(), if is_full => {
                connections.evict();
                continue;
            }
            accepted = listener.accept(), if !is_full => accepted,
        };
        match accepted.and_then(|(stream, _)| tune(stream)?.into_std()) {
            Ok(stream) => connections.spawn(|connection| {
                let (builder, answer, is_stopping) =
                    (builder.clone(), answer.clone(), is_stopping.clone());
                async move {
                    // Its events must come to the loop that serves it.
                    let Ok(stream) = TcpStream::from_std(stream) else { return Ok(()) };
                    converse(builder, stream, connection, answer, is_stopping).await
                }
            }),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(50)).await;
            }
        }
    };
    drop(listener);
    stop.send_replace(true);
    let _ = timeout_at(deadline, async { while connections.reap().await.is_some() {} }).await;
    connections.tasks
}

fn tune(stream: TcpStream) -> std::io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    meterline_host::keep_alive((&stream).into())?;
    // Otherwise a peer that stops reading keeps its place for ever.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(SLOWEST))?;
    // Otherwise a full socket takes nothing until megabytes have left, and a steady reader seems to pause.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(2 * BUFFER as u32)?;
    Ok(stream)
}

/// Reads a whole body of at most `most` bytes, and tells `on_growth` how much memory it holds.
///
/// Each piece is copied, since even a piece of one byte keeps its whole read buffer alive.
pub async fn read(
    body: RequestBody,
    most: usize,
    mut on_growth: impl FnMut(usize),
) -> Result<Bytes, String> {
    let announced = hyper::body::Body::size_hint(&body).lower();
    if announced > most as u64 {
        return Err(format!("the body has {announced} bytes, and may have at most {most}"));
    }
    let copy = async {
        let mut body = Limited::new(body, most);
        let mut whole = Vec::new();
        while let Some(frame) = body.frame().await {
            let piece = frame?.into_data().unwrap_or_default();
            let size = whole.len() + piece.len();
            if size > whole.capacity() {
                whole.reserve_exact(size.next_power_of_two().min(most) - whole.len());
                on_growth(whole.capacity());
            }
            whole.extend_from_slice(&piece);
        }
        Ok::<_, BodyError>(whole)
    };
    match timeout(SLOWEST, copy).await {
        Ok(Ok(body)) => Ok(body.into()),
        Ok(Err(error)) => Err(format!("cannot read the body, of at most {most} bytes: {error}")),
        Err(_) => Err(format!("the body did not arrive within {SLOWEST:?}")),
    }
}

pub fn boxed(
    body: impl hyper::body::Body<Data = Bytes, Error = hyper::Error> + Send + 'static,
) -> Body {
    body.map_err(Into::into).boxed_unsync()
}

pub fn full(bytes: impl Into<Bytes>) -> Body {
    Full::new(bytes.into()).map_err(|never| match never {}).boxed_unsync()
}

pub fn typed(status: StatusCode, content_type: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(full(body));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

pub fn json(status: StatusCode, body: &impl Serialize) -> Response {
    typed(status, "application/json", serde_json::to_vec(body).expect("keys are strings"))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Read;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_full_socket_takes_more_as_soon_as_its_peer_has_read_a_little() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut peer = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let stream = tune(listener.accept().await.unwrap().0).unwrap();
        assert!(socket2::SockRef::from(&stream).keepalive().unwrap());
        while timeout(Duration::from_millis(300), stream.writable()).await.is_ok() {
            let _ = stream.try_write(&[0; BUFFER]);
        }
        peer.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
        // It runs out of bytes if the kernel holds fewer than these.
        let _ = peer.read_exact(&mut vec![0; 8 * BUFFER]);
        timeout(Duration::from_secs(10), stream.writable()).await.unwrap().unwrap();
    }
}
