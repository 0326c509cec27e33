//! Gives an answer a length, for a client that could not otherwise tell that it broke off.
//!
//! After `Connection: close`, Node's `fetch` takes the end of a connection for the last chunk. We never
//! send that header with chunks, but a reverse proxy before us may, and so does hyper if it is asked to.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::StreamExt;
use http_body_util::{BodyExt, BodyStream, StreamBody};
use hyper::{
    HeaderMap,
    header::{CONNECTION, CONTENT_LENGTH, CONTENT_TYPE},
};
use meterline_http::{Body, BodyError, full};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::bodies::read;

/// The most that is held of one answer, and of all.
const MAX_HELD_BYTES: usize = 64 << 20;
pub const HELD_BYTES: usize = 1 << 30;
const FORWARDING_HEADERS: [&str; 4] = ["forwarded", "via", "x-forwarded-for", "x-forwarded-proto"];

/// Whether this request is from Node's `fetch`, whose answer may say `Connection: close`.
pub fn may_miss_a_break(request: &HeaderMap) -> bool {
    let closes =
        request.get(CONNECTION).is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"close"));
    request.contains_key("sec-fetch-mode")
        && (closes || FORWARDING_HEADERS.iter().any(|name| request.contains_key(*name)))
}

/// An event stream may never end, and its readers drop an event that is not whole.
pub fn lacks_length(response: &HeaderMap) -> bool {
    let kind = response.get(CONTENT_TYPE);
    !response.contains_key(CONTENT_LENGTH)
        && !kind.is_some_and(|it| it.as_bytes().starts_with(b"text/event-stream"))
}

/// Reads a body to its end. One for which there is no room is passed on as it arrives.
pub async fn with_length(mut body: Body, room: &Arc<Semaphore>) -> Result<Body, BodyError> {
    let mut held = Held { bytes: Vec::new(), memory: room.clone().try_acquire_many_owned(0)? };
    while let Some(chunk) = read(&mut body).await? {
        held.bytes.extend_from_slice(&chunk);
        match room.clone().try_acquire_many_owned(chunk.len().try_into()?) {
            Ok(memory) if held.bytes.len() <= MAX_HELD_BYTES => held.memory.merge(memory),
            _ => {
                let start = BodyStream::new(full(Bytes::from_owner(held)));
                return Ok(StreamBody::new(start.chain(BodyStream::new(body))).boxed_unsync());
            }
        }
    }
    Ok(full(Bytes::from_owner(held)))
}

struct Held {
    bytes: Vec<u8>,
    memory: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
