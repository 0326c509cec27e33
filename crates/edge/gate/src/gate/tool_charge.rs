//! Finds out why a call of a tool ended, which decides its charge.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use hyper::{Method, StatusCode, header::HeaderValue, http::request::Parts};
use tokio::time::{sleep, timeout};

use super::{
    Gate,
    headers::remove_if,
    lines::Answer,
    tool_call::is_event_stream,
    tool_list::{Listed, State, Stopped},
    upstream::Silence,
};
use crate::billing::{AnswerReader, Cause, Message, Said};

/// A server that is stopping may end its streams just before it closes its port.
const TIME_TO_STOP: Duration = Duration::from_millis(500);
/// How long a server has for a message of the gateway's own.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// A paid call that has been sent to its server.
pub struct ToolCall {
    pub gate: Arc<Gate>,
    pub listed: Arc<Listed>,
    pub has_free_errors: bool,
    pub answer: AnswerReader,
}

/// Why no more of an answer is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stop {
    /// The server has ended it in good order, or has answered with a status of 500.
    Ended,
    BrokeOff,
    TimedOut,
    /// Its payer has hung up, and the server works on.
    HungUp,
    /// The gateway cannot keep the answer.
    NoRoom,
}

impl ToolCall {
    pub fn receive(&mut self, bytes: &[u8]) {
        let before = self.answer.interim;
        self.answer.push(bytes);
        if self.answer.interim > before {
            self.listed.note_life();
        }
    }

    /// It also tells the server to stop a call that has timed out.
    pub async fn cause(&self, stop: Stop) -> Cause {
        let AnswerReader { interim, response, is_resumable, has_asked, .. } = self.answer;
        match response {
            Some(Said::Refusal) if interim == 0 => return Cause::Refused,
            Some(Said::ToolError) if interim == 0 && self.has_free_errors => return Cause::Refused,
            None if stop == Stop::HungUp => return Cause::Spoiled,
            None | Some(Said::Error) => self.gate.look_at_notes(&self.listed).await,
            Some(_) => return Cause::Answered,
        }
        if stop == Stop::TimedOut {
            cancel(&self.gate, &self.listed).await;
        }
        let State { stopped, was_asked, .. } = *self.listed.state.lock();
        match (stopped, stop) {
            // Some servers answer a stop with an error.
            (Some(Stopped::Silent), _) if response.is_some() => Cause::InDoubt,
            _ if response.is_some() => Cause::Answered,
            // A server that cannot be reached has heard of no stop either.
            (Some(_), _) if !self.is_reachable().await => Cause::Failed,
            // The tool has worked on in spite of its stop.
            (Some(Stopped::AtWork), Stop::Ended | Stop::TimedOut) => Cause::Spoiled,
            (Some(_), _) => Cause::InDoubt,
            (None, Stop::TimedOut) if has_asked || was_asked => Cause::InDoubt,
            (None, Stop::TimedOut) => Cause::Failed,
            _ if is_resumable && (stop == Stop::Ended || interim > 0) => {
                if self.is_up(stop).await {
                    self.gate.tools.keep_polled(self.listed.clone());
                    return Cause::Answered;
                }
                // The session may be gone because its client has had the response, and left.
                self.gate.look_at_notes(&self.listed).await;
                let has_left = self.listed.state.lock().stopped.is_some();
                if has_left && self.is_reachable().await { Cause::Spoiled } else { Cause::Failed }
            }
            _ => Cause::Failed,
        }
    }

    /// The rest of a stream that its server has ended for polling, if the response may yet be a free error.
    pub async fn poll(&self) -> Option<Answer> {
        let AnswerReader { interim, response, last_id, retry, .. } = &self.answer;
        if !self.has_free_errors || *interim > 0 || response.is_some() || last_id.is_empty() {
            return None;
        }
        let retry_ms = str::from_utf8(retry).ok().and_then(|it| it.trim().parse().ok());
        sleep(Duration::from_millis(retry_ms.unwrap_or(0)).max(TIME_TO_STOP)).await;
        let (mut head, path) = self.listed.request.clone();
        head.method = Method::GET;
        remove_if(&mut head.headers, |name| name == "mcp-method" || names_call(name));
        head.headers.insert("last-event-id", HeaderValue::from_bytes(last_id.trim_ascii()).ok()?);
        let answer = self.gate.send_message(head, &path, Bytes::new(), None).await.ok()?;
        (answer.status().is_success() && is_event_stream(answer.headers()))
            .then(|| answer.into_body().restore_ids())
    }

    /// Whether the server still has the call's session, in which a client can resume its stream.
    async fn is_up(&self, stop: Stop) -> bool {
        sleep(TIME_TO_STOP).await;
        match self.ping().await {
            Ok(status) => status != StatusCode::NOT_FOUND && !status.is_server_error(),
            // One that has ended its stream in good order, and keeps its port open, is busy with the tool.
            Err(silence) => silence.is_timeout() && stop == Stop::Ended,
        }
    }

    async fn is_reachable(&self) -> bool {
        self.ping().await.is_ok_and(|it| !it.is_server_error())
    }

    async fn ping(&self) -> Result<StatusCode, Silence> {
        let id = format!("{}-ping", self.listed.alias);
        let ping = serde_json::json!({"jsonrpc": "2.0", "id": id, "method": "ping"});
        send(&self.gate, self.listed.request.clone(), "ping", ping.to_string().into()).await
    }
}

pub async fn cancel(gate: &Gate, call: &Listed) {
    let body = Message::cancellation_of(&call.alias);
    let _ = send(gate, call.request.clone(), "notifications/cancelled", body).await;
}

fn names_call(header: &str) -> bool {
    header == "mcp-name" || header.starts_with("mcp-param-")
}

/// Sends a message in the session of a call's request.
async fn send(
    gate: &Gate,
    (mut head, path): (Parts, String),
    method: &'static str,
    body: Vec<u8>,
) -> Result<StatusCode, Silence> {
    remove_if(&mut head.headers, names_call);
    head.headers.insert("mcp-method", HeaderValue::from_static(method));
    let sent = timeout(REPLY_TIMEOUT, Box::pin(gate.send_message(head, &path, body.into(), None)));
    Ok(sent.await.map_err(|_| Silence::TimedOut)??.status())
}
