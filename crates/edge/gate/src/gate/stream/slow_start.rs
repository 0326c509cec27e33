//! Begins a stream's response while the model server has yet to begin its own.
//!
//! Some servers send no head until they have loaded the model and read the prompt. A proxy that gave
//! up meanwhile would count as a payer that hung up, and no retry can fetch a stream again.

use futures_util::{StreamExt, future::BoxFuture, stream};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use hyper::{
    body::SizeHint,
    header::{CONTENT_TYPE, HeaderValue},
};
use meterline_protocol::Amount;
use tokio::time::timeout;

use super::{KEEP_ALIVE, KEEP_ALIVE_INTERVAL};
use crate::{
    gate::{
        pieces::{self, Piece},
        served::Served,
    },
    http::{self, Body, Response},
    x402::{Bill, Note, StreamError, Text},
};

/// The response to a call that streams: the one that `started` gives, unless that is slow to come.
pub async fn respond(mut started: BoxFuture<'static, Served>, funded: Amount) -> Served {
    match timeout(KEEP_ALIVE_INTERVAL, &mut started).await {
        Ok(served) => served,
        Err(_) => Served::new(early_response(started), funded),
    }
}

fn early_response(started: BoxFuture<'static, Served>) -> Response {
    let parts = stream::unfold(Some(started), |started| async move {
        let mut started = started?;
        Some(match timeout(KEEP_ALIVE_INTERVAL, &mut started).await {
            Err(_) => (http::full(KEEP_ALIVE), Some(started)),
            Ok(it) if it.response.status().is_success() => (it.response.into_body(), None),
            Ok(failed) => (as_error_event(failed).await, None),
        })
    });
    let mut response = Response::new(Body::new(StreamBody::new(parts.flat_map(BodyStream::new))));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/event-stream"));
    response
}

/// It is too late for the failure's status, so the stream ends as any that fails.
async fn as_error_event(failed: Served) -> Body {
    let mut events = Vec::new();
    if let Some((bill, standing)) = failed.bill.zip(failed.standing) {
        Note::Bill(Bill { credit: Text(standing.credit), ..bill }).write(&mut events);
    }
    let (head, mut body) = failed.response.into_parts();
    let first_piece = body.frame().await.and_then(|frame| frame.ok()?.into_data().ok());
    let text = first_piece.unwrap_or_default();
    let message =
        format!("the call failed with {}: {}", head.status, String::from_utf8_lossy(&text));
    StreamError { code: "upstream_failed", message }.write(&mut events);
    let (payer, body) = pieces::channel(SizeHint::default());
    let _ = payer.try_send(Piece::More(events.into()));
    body
}
