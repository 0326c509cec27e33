//! Gives an answer a length, or else gzip's framing, for a client that could not otherwise tell that it broke off.
//!
//! After `Connection: close`, Node's `fetch` takes the end of a connection for the last chunk. We never
//! send that header with chunks, but a reverse proxy before us may, and so does hyper if it is asked to.

use std::{io::Write, sync::Arc};

use bytes::Bytes;
use flate2::{Compression, write::GzEncoder};
use futures_util::StreamExt;
use http_body_util::{BodyExt, BodyStream, StreamBody};
use hyper::{
    HeaderMap,
    body::Body as _,
    header::{
        ACCEPT_ENCODING, CONNECTION, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, HeaderValue,
    },
};
use meterline_http::{Body, BodyError, full};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    bodies::{Source, body_of, read},
    upstream::ANSWER_TIMEOUT,
};

/// The most that is held of one answer, and of all.
const MAX_HELD_BYTES: usize = 64 << 20;
pub const HELD_BYTES: usize = 1 << 30;
/// A length that no answer reaches, so that even a kill of this process shows as a break. Node ends a
/// whole answer at the zeros that follow its gzip, and then hangs up.
const ENDLESS: u64 = 1 << 50;
const FORWARDING_HEADERS: [&str; 4] = ["forwarded", "via", "x-forwarded-for", "x-forwarded-proto"];

/// What a request shows of how its answer will be read.
pub struct Client {
    /// Whether it is from Node's `fetch`, and its answer is likely to say `Connection: close`.
    needs_length: bool,
    /// Whether it is from Node's `fetch`, and takes gzip. A reverse proxy need not show itself.
    needs_gzip: bool,
    /// Whether its connection ends with this answer.
    closes: bool,
}

impl Client {
    pub fn of(request: &HeaderMap) -> Self {
        let lists = |name, word: &str| {
            let value = request.get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
            value.split(',').any(|it| it.trim().eq_ignore_ascii_case(word))
        };
        let is_node = request.contains_key("sec-fetch-mode");
        let is_forwarded = FORWARDING_HEADERS.iter().any(|name| request.contains_key(*name));
        Self {
            needs_length: is_node && (is_forwarded || lists(CONNECTION, "close")),
            needs_gzip: is_node && lists(ACCEPT_ENCODING, "gzip"),
            closes: lists(CONNECTION, "close"),
        }
    }

    pub async fn frame(
        &self,
        head: &mut HeaderMap,
        mut body: Body,
        room: &Arc<Semaphore>,
    ) -> Result<Body, BodyError> {
        if head.contains_key(CONTENT_LENGTH) {
            return Ok(body);
        }
        let kind = head.get(CONTENT_TYPE);
        let may_never_end = kind.is_some_and(|it| it.as_bytes().starts_with(b"text/event-stream"));
        if self.needs_length && !may_never_end {
            body = with_length(body, room).await?;
        }
        if self.needs_gzip
            && body.size_hint().exact().is_none()
            && !head.contains_key(CONTENT_ENCODING)
        {
            head.insert(CONTENT_ENCODING, HeaderValue::from_static("gzip"));
            if self.closes {
                head.insert(CONTENT_LENGTH, ENDLESS.into());
                // nginx would otherwise keep the last bytes until that length is reached.
                head.insert("x-accel-buffering", HeaderValue::from_static("no"));
            }
            body = body_of(Gzipped {
                is_endless: self.closes,
                body,
                encoder: Some(GzEncoder::new(Vec::new(), Compression::none())),
                awaits_hang_up: false,
            });
        }
        Ok(body)
    }
}

/// Node takes gzip that is cut short for whole too, but fails on gzip that is damaged.
struct Gzipped {
    body: Body,
    encoder: Option<GzEncoder<Vec<u8>>>,
    is_endless: bool,
    awaits_hang_up: bool,
}

impl Source for Gzipped {
    async fn next(&mut self) -> Result<Option<Bytes>, BodyError> {
        const INVALID_BLOCK: &[u8] = &[0xff];
        if self.awaits_hang_up {
            // Node 20 never reports the damage if the body ends first, so the client is left to hang up.
            tokio::time::sleep(ANSWER_TIMEOUT).await;
            return Err("the answer broke off".into());
        }
        let Some(mut encoder) = self.encoder.take() else { return Ok(None) };
        let chunk = match self.body.frame().await {
            Some(Ok(frame)) => frame.into_data().unwrap_or_default(),
            Some(Err(_)) => {
                (self.body, self.awaits_hang_up) = (full(""), true);
                return Ok(Some(INVALID_BLOCK.into()));
            }
            None if self.is_endless => {
                (self.body, self.awaits_hang_up) = (full(""), true);
                return Ok(Some([encoder.finish()?, vec![0; 8]].concat().into()));
            }
            None => return Ok(Some(encoder.finish()?.into())),
        };
        encoder.write_all(&chunk)?;
        encoder.flush()?;
        Ok(Some(std::mem::take(self.encoder.insert(encoder).get_mut()).into()))
    }
}

/// Reads a body to its end. One for which there is no room is passed on as it arrives.
async fn with_length(mut body: Body, room: &Arc<Semaphore>) -> Result<Body, BodyError> {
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
