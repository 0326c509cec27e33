//! Follows the MCP requests under way. One that its client leaves is reported to the provider at once,
//! and a stopping proxy goes on listening for the others.

use std::{
    ops::{Deref, DerefMut},
    sync::Arc,
    time::Duration,
};

use hyper::{
    HeaderMap, Method,
    body::Body as _,
    header::{CONTENT_LENGTH, CONTENT_TYPE},
    http::request::Parts,
};
use meterline_gate::{
    shared::{Answer, RpcRequest},
    x402,
};
use meterline_wallet::{Call, Content, Target};
use serde_json::Value;
use tokio::{
    runtime::Handle,
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::upstream::{ANSWER_TIMEOUT, Forwarder, PAYMENT_TIMEOUT};

/// A client lists the tools after a result, and drops the result if that fails.
const TIME_TO_LIST: Duration = Duration::from_secs(1);
/// A longer response is not recognised, which costs a needless report at most.
const LONGEST_EVENT: usize = 64 << 10;

#[derive(Default)]
struct Census {
    open: usize,
    /// When a stream last ended with no response, which its client may resume.
    paused_at: Option<Instant>,
}

#[derive(Clone, Default)]
pub struct ToolCalls(Arc<watch::Sender<Census>>);

impl ToolCalls {
    pub fn follow(&self, call: Call<Forwarder>) -> Followed {
        let request = RpcRequest::of(&call.transport().body);
        let tool = request.filter(is_request).map(|_| {
            self.0.send_modify(|it| it.open += 1);
            Tool { calls: self.clone(), event: None }
        });
        Followed { call, tool }
    }

    /// Returns once no client can need another request to get a result.
    pub async fn ended(&self) {
        let may_resume = |it: &Census| it.paused_at.is_some_and(|at| at.elapsed() < ANSWER_TIMEOUT);
        let is_over = |it: &Census| it.open == 0 && !may_resume(it);
        let mut census = self.0.subscribe();
        if !is_over(&census.borrow()) {
            let _ = census.wait_for(is_over).await.is_ok();
            sleep(TIME_TO_LIST).await;
        }
    }
}

/// Whether it starts nothing: it resumes a stream, replies, cancels or lists.
pub fn continues_a_call(head: &Parts, body: &[u8]) -> bool {
    let is_about_a_session = matches!(head.method, Method::GET | Method::DELETE)
        && ["last-event-id", "mcp-session-id"].iter().any(|it| head.headers.contains_key(*it));
    is_about_a_session
        || RpcRequest::of(body).is_some_and(|it| !is_request(&it) || it.item().ends_with("/list "))
}

fn is_request(message: &RpcRequest) -> bool {
    !message.id.is_null() && !message.item().starts_with(' ')
}

/// A request that has had no response.
struct Tool {
    calls: ToolCalls,
    /// The end of the event that is arriving, if the answer is a stream of events.
    event: Option<Vec<u8>>,
}

impl Drop for Tool {
    fn drop(&mut self) {
        self.calls.0.send_modify(|it| it.open -= 1);
    }
}

/// To drop it before it has a response or an end is to leave it.
pub struct Followed {
    call: Call<Forwarder>,
    tool: Option<Tool>,
}

impl Followed {
    pub fn note_head(&mut self, headers: &HeaderMap, content: &Content<Answer>) {
        let has_length = headers.contains_key(CONTENT_LENGTH)
            || !matches!(content, Content::Arriving(it) if it.size_hint().exact().is_none());
        self.tool.take_if(|_| has_length);
        let kind = headers.get(CONTENT_TYPE);
        if let Some(tool) = &mut self.tool {
            tool.event =
                kind.filter(|it| it.as_bytes().starts_with(b"text/event-stream")).map(|_| vec![]);
        }
    }

    pub fn note_body(&mut self, chunk: &[u8]) {
        self.tool.take_if(|it| it.event.as_mut().is_some_and(|event| has_response(event, chunk)));
    }

    /// The call or its answer has ended, and not by its client's doing.
    pub fn note_end(&mut self) {
        if let Some(tool) = self.tool.take().filter(|it| it.event.is_some()) {
            tool.calls.0.send_modify(|it| it.paused_at = Some(Instant::now()));
        }
    }
}

impl Deref for Followed {
    type Target = Call<Forwarder>;

    fn deref(&self) -> &Self::Target {
        &self.call
    }
}

impl DerefMut for Followed {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.call
    }
}

impl Drop for Followed {
    /// If the report is lost, the next order carries it.
    fn drop(&mut self) {
        let Some(report) = self.tool.take().and_then(|_| self.call.leave()) else { return };
        let forwarder = self.call.transport();
        if let (Ok(mut request), Ok(runtime)) =
            (forwarder.request(Target::Inquire), Handle::try_current())
        {
            request.headers_mut().insert(x402::SIGNATURE, report);
            let upstream = forwarder.upstream.clone();
            runtime.spawn(
                async move { _ = timeout(PAYMENT_TIMEOUT, upstream.exchange(request)).await },
            );
        }
    }
}

/// Adds the chunk to an `unfinished` event, and says whether that completes a JSON-RPC response.
fn has_response(unfinished: &mut Vec<u8>, chunk: &[u8]) -> bool {
    unfinished.extend(chunk.iter().filter(|it| **it != b'\r'));
    let (mut start, mut is_found) = (0, false);
    for end in memchr::memmem::find_iter(unfinished, b"\n\n") {
        let lines = unfinished[start..end].split(|it| *it == b'\n');
        let data = Vec::from_iter(lines.filter_map(|it| it.strip_prefix(b"data:"))).join(&b'\n');
        let message: Value = serde_json::from_slice(&data).unwrap_or_default();
        is_found |= message.get("id").is_some() && message.get("method").is_none();
        start = end + 2;
    }
    unfinished.drain(..start.max(unfinished.len().saturating_sub(LONGEST_EVENT)));
    is_found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_response_ends_a_tools_call() {
        let events = "id: 1\ndata:\n\n: ping\n\ndata: {\"id\":7,\"method\":\"elicitation/create\"}\n\n\
            event: message\r\ndata: {\"id\":1,\r\ndata: \"result\":{\"method\":2}}\r\n\r\n";
        let mut unfinished = Vec::new();
        let found = events.bytes().position(|it| has_response(&mut unfinished, &[it]));
        assert_eq!(found, Some(events.len() - 1));
    }
}
