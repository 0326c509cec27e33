//! Finds out why a call of a tool ended, which decides its charge.

use std::{sync::Arc, time::Duration};

use hyper::{StatusCode, header::HeaderValue, http::request::Parts};
use tokio::time::{Instant, sleep, timeout};

use super::{Gate, call_alias::Alias, headers::remove_if, tool_stops::Stopping, upstream::Silence};
use crate::billing::{AnswerReader, Cause, Message, Said};

/// A server that is stopping may end its streams just before it closes its port.
const TIME_TO_STOP: Duration = Duration::from_millis(500);
/// How long a server has for a message of the gateway's own.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// How often a call asks a shared store whether it was cancelled at another instance.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// A paid call that has been sent to its server.
pub struct ToolCall {
    pub gate: Arc<Gate>,
    /// Its request's head, and the route's spelling of the path.
    pub request: (Parts, String),
    pub alias: Arc<Alias>,
    /// When it last looked for a cancellation at another instance.
    pub looked_at: Instant,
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
        if self.answer.interim == before {
            return;
        }
        self.alias.note_life();
        if self.looked_at.elapsed() >= LOOK_INTERVAL && !self.alias.is_stopped() {
            self.looked_at = Instant::now();
            let (gate, alias, request) =
                (self.gate.clone(), self.alias.clone(), self.request.clone());
            tokio::spawn(async move {
                if gate.was_stopped_elsewhere(&alias, Stopping::Call).await {
                    alias.note_stop();
                    cancel(&gate, request, &alias).await;
                }
            });
        }
    }

    /// It also tells the server to stop a call that has timed out.
    pub async fn cause(&self, stop: Stop) -> Cause {
        let AnswerReader { interim, response, is_resumable, has_asked, .. } = self.answer;
        match response {
            Some(Said::Refusal) if interim == 0 => Cause::Refused,
            Some(Said::ToolError) if interim == 0 && self.has_free_errors => Cause::Refused,
            Some(_) => Cause::Answered,
            // The tool may have had its effect.
            None if stop == Stop::HungUp || self.alias.is_stopped() => Cause::Spoiled,
            None if stop == Stop::TimedOut => {
                cancel(&self.gate, self.request.clone(), &self.alias).await;
                if has_asked || self.alias.was_asked() {
                    Cause::InDoubt
                } else {
                    self.cause_of_failure().await
                }
            }
            None if is_resumable
                && (stop == Stop::Ended || interim > 0)
                && self.is_up(stop).await =>
            {
                *self.gate.last_left_to_resume.lock() = Some(Instant::now());
                Cause::Answered
            }
            None => self.cause_of_failure().await,
        }
    }

    async fn cause_of_failure(&self) -> Cause {
        let was_ended = self.gate.was_stopped_elsewhere(&self.alias, Stopping::Session).await;
        // A server that cannot be reached has heard of no end either.
        if was_ended && self.ping().await.is_ok_and(|it| !it.is_server_error()) {
            Cause::Spoiled
        } else {
            Cause::Failed
        }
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

    async fn ping(&self) -> Result<StatusCode, Silence> {
        let id = format!("{}-ping", self.alias.text);
        let ping = serde_json::json!({"jsonrpc": "2.0", "id": id, "method": "ping"});
        send(&self.gate, self.request.clone(), "ping", ping.to_string().into()).await
    }
}

async fn cancel(gate: &Gate, request: (Parts, String), alias: &Alias) {
    let _ =
        send(gate, request, "notifications/cancelled", Message::cancellation_of(&alias.text)).await;
}

/// Sends a message in the session of a call's request.
async fn send(
    gate: &Gate,
    (mut head, path): (Parts, String),
    method: &'static str,
    body: Vec<u8>,
) -> Result<StatusCode, Silence> {
    remove_if(&mut head.headers, |name| name == "mcp-name" || name.starts_with("mcp-param-"));
    head.headers.insert("mcp-method", HeaderValue::from_static(method));
    let sent = timeout(REPLY_TIMEOUT, Box::pin(gate.send_message(head, &path, body.into(), None)));
    Ok(sent.await.map_err(|_| Silence::TimedOut)??.status())
}
