//! The requests on one connection, and which of their answers say that it will close.
//!
//! A client that is not told would send its next request into the closing connection. But an answer
//! of unknown length must never say so: Node's `fetch` then takes the end of the connection for the
//! final chunk, and a broken answer for a whole one. Hyper adds `Connection: close` by itself once it
//! knows that it will close, so it learns of a shutdown or of an unread body only after the head.

use std::{convert::Infallible, future::poll_fn, pin::pin, sync::Arc, task::Poll};

use hyper::{
    Version,
    body::{Body as _, Incoming},
    header::{CONNECTION, CONTENT_LENGTH, HeaderValue},
    server::conn::http1::Builder,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use tokio::{net::TcpStream, sync::watch};

use crate::{Connection, End, Request, RequestBody, Response, socket::Socket};

/// Serves a connection until it ends. Once the server `is_stopping`, it takes no further request.
pub(crate) async fn converse<F: Future<Output = Response>>(
    builder: Builder,
    stream: TcpStream,
    connection: Connection,
    answer: impl Fn(Request) -> F,
    is_stopping: watch::Receiver<bool>,
) -> hyper::Result<()> {
    let socket = Socket::new(stream, connection.clone(), is_stopping.clone());
    let mut stop = is_stopping.clone();
    // A request holds a clone until its answer's head is ready.
    let head_due = Arc::new(());
    let requests = Arc::downgrade(&head_due);
    let service = service_fn(move |request| {
        let head_due = head_due.clone();
        let response = respond(request, &connection, &answer, is_stopping.clone());
        async move {
            let _head_due = head_due;
            Ok::<_, Infallible>(response.await)
        }
    });
    let mut serving = pin!(builder.serve_connection(TokioIo::new(socket), service));
    tokio::select! {
        ended = &mut serving => return ended,
        _ = stop.wait_for(|is_stopping| *is_stopping) => {}
    }
    let head_is_out = poll_fn(|context| match serving.as_mut().poll(context) {
        Poll::Pending if requests.strong_count() == 1 => Poll::Ready(None),
        ended => ended.map(Some),
    });
    if let Some(ended) = head_is_out.await {
        return ended;
    }
    serving.as_mut().graceful_shutdown();
    serving.await
}

fn respond<F: Future<Output = Response>, A: Fn(Request) -> F>(
    request: hyper::Request<Incoming>,
    connection: &Connection,
    answer: &A,
    is_stopping: watch::Receiver<bool>,
) -> impl Future<Output = Response> + use<F, A> {
    let is_http_1_0 = request.version() < Version::HTTP_11;
    if is_http_1_0 {
        connection.set_close_delimited();
    }
    let mut request = request.map(RequestBody::new);
    request.extensions_mut().insert(connection.clone());
    let body = request.body().share();
    let response = answer(request);
    async move {
        let mut response = response.await;
        if is_http_1_0 {
            // Hyper then ignores a request for keep-alive. A connection that stayed open would still
            // be reset when it ends, which could drop the end of this answer.
            *response.version_mut() = Version::HTTP_10;
        }
        let will_close = *is_stopping.borrow() || body.end().get() != Some(&End::Whole);
        let has_length = response.body().size_hint().exact().is_some()
            || response.headers().contains_key(CONTENT_LENGTH);
        if will_close && has_length {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}
