//! Ends a broken stream of events for an MCP client, which would otherwise wait until its timeout.

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::{
    HeaderMap,
    body::Body as _,
    header::{CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE},
};
use memchr::memmem;
use meterline_gate::shared::{RpcError, RpcRequest};
use meterline_http::{Body, BodyError};

use crate::bodies::{Source, body_of};

const ID_FIELD: &[u8] = b"id:";

/// If the answer is a plain stream of events for a JSON-RPC `request`, an error comes before its break.
pub fn with_last_event(head: &HeaderMap, body: Body, request: &[u8]) -> Body {
    let kind = head.get(CONTENT_TYPE);
    let is_plain_stream = kind.is_some_and(|it| it.as_bytes().starts_with(b"text/event-stream"))
        && !head.contains_key(CONTENT_ENCODING)
        && !head.contains_key(CONTENT_LENGTH)
        && body.size_hint().exact().is_none();
    let Some(request) = is_plain_stream.then(|| RpcRequest::of(request)).flatten() else {
        return body;
    };
    let message = "the answer broke off, and the provider did not repeat it";
    let error = RpcError::new(request.id, "meterline_closed", message).to_json();
    let last_event = Some(format!("\n\ndata: {error}\n\n").into());
    body_of(RpcStream { body, last_event, tail: b"\n".into(), failure: None })
}

struct RpcStream {
    body: Body,
    /// It is `None` once an event has had an id. The client then resumes, and may yet get the response.
    last_event: Option<Bytes>,
    /// The last bytes, in which an id's field may have begun.
    tail: Vec<u8>,
    failure: Option<BodyError>,
}

impl RpcStream {
    fn look_for_id(&mut self, chunk: &[u8]) {
        let seen = [&self.tail, chunk].concat();
        let begins_line = |at: usize| matches!(seen[..at].last(), Some(b'\n' | b'\r'));
        self.last_event.take_if(|_| memmem::find_iter(&seen, ID_FIELD).any(begins_line));
        self.tail = seen[seen.len().saturating_sub(ID_FIELD.len())..].into();
    }
}

impl Source for RpcStream {
    async fn next(&mut self) -> Result<Option<Bytes>, BodyError> {
        if let Some(error) = self.failure.take() {
            // Hyper drops what it has buffered when a body fails, and writes it when a body waits.
            tokio::task::yield_now().await;
            return Err(error);
        }
        match self.body.frame().await.transpose() {
            Ok(frame) => {
                let chunk = frame.map(|it| it.into_data().unwrap_or_default());
                if let Some(chunk) = chunk.as_ref().filter(|_| self.last_event.is_some()) {
                    self.look_for_id(chunk);
                }
                Ok(chunk)
            }
            Err(error) if self.last_event.is_none() => Err(error),
            Err(error) => {
                self.failure = Some(error);
                Ok(self.last_event.take())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::stream;
    use http_body_util::StreamBody;
    use hyper::body::Frame;

    use super::*;

    #[tokio::test]
    async fn an_error_comes_before_the_break_unless_the_client_can_resume() {
        let head = HeaderMap::from_iter([(CONTENT_TYPE, "text/event-stream".parse().unwrap())]);
        for (events, has_error) in [("data: id: 1\n\n", true), ("data: 1\n\nid: 1\n\n", false)] {
            let frames = events.bytes().map(|it| Ok(Frame::data(Bytes::from(vec![it]))));
            let frames = stream::iter(frames.chain([Err(BodyError::from("it broke off"))]));
            let body = StreamBody::new(frames).boxed_unsync();
            let mut body = with_last_event(&head, body, br#"{"jsonrpc":"2.0","id":7}"#);
            let mut text = String::new();
            while let Ok(frame) = body.frame().await.unwrap() {
                text += str::from_utf8(frame.data_ref().unwrap()).unwrap();
            }
            assert_eq!(text.strip_prefix(events).unwrap().contains(r#""id":7"#), has_error);
        }
    }
}
