//! Follows a call of a tool to its response, or finds out why it ended without one.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{FutureExt, future::BoxFuture};
use hyper::{Method, StatusCode, header::HeaderValue, http::request::Parts};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    Gate,
    charge::FundedCall,
    headers::{is_event_stream, remove_if},
    lines::Answer,
    tool_list::{Listed, State, Stopped},
    upstream::Silence,
};
use crate::billing::{AnswerReader, Cause, Message, Said};

/// A server may ask for a longer wait.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long a server has for a message of the gateway's own.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// A paid call that has been sent to its server.
pub struct ToolCall {
    gate: Arc<Gate>,
    pub listed: Arc<Listed>,
    has_free_errors: bool,
    pub answer: AnswerReader,
    pub began: Instant,
    /// When it times out, if it has had no message by then.
    pub deadline: Option<Instant>,
    /// How many polls its server has answered.
    polls: usize,
    has_polled_since_stop: bool,
    _looking_for_payer: JoinSet<()>,
}

/// What a server has made of a poll.
pub enum Polled {
    Rest(Box<Answer>),
    /// It no longer has the stream.
    Lost,
    /// It may yet give the rest to the client.
    Away,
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
    /// Its payer has given it up, and its server is told so by the closing of its connection.
    Cancelled,
    /// Another instance has closed the call, and it cannot be charged in time.
    Closed,
}

impl ToolCall {
    pub fn new(
        gate: Arc<Gate>,
        funds: &FundedCall,
        listed: Arc<Listed>,
        has_free_errors: bool,
    ) -> Box<Self> {
        Box::new(Self {
            _looking_for_payer: gate.cancel_if_abandoned(funds, listed.clone()),
            gate,
            listed,
            has_free_errors,
            answer: AnswerReader::default(),
            began: Instant::now(),
            deadline: None,
            polls: 0,
            has_polled_since_stop: false,
        })
    }

    /// It rises while the tool is at work. A server also writes comments for a tool that hangs.
    pub fn signs_of_life(&self) -> usize {
        self.answer.interim + self.polls
    }

    /// Gives the server its time for a first message.
    pub fn await_message(&mut self) {
        self.deadline =
            (self.answer.interim == 0).then(|| Instant::now() + self.gate.upstream.patience);
    }

    pub fn note_polled(&mut self) {
        self.polls += 1;
        self.await_message();
    }

    pub fn receive(&mut self, bytes: &[u8]) {
        let before = self.answer.interim;
        self.answer.push(bytes);
        if self.answer.interim > before {
            self.deadline = None;
            self.listed.note_life();
        }
    }

    /// It also tells the server to stop a call that has timed out.
    pub async fn cause(&self, stop: Stop) -> Cause {
        let AnswerReader { interim, response, has_asked, .. } = self.answer;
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
            _ => Cause::Failed,
        }
    }

    /// Asks for the rest of a stream that has ended before its response, if it can be resumed. A tool
    /// that its payer has stopped is polled once more, since it may have finished by then.
    pub fn poll(&mut self) -> Option<BoxFuture<'static, Polled>> {
        let AnswerReader { response, last_id, retry, is_in_event, .. } = &self.answer;
        let last_id = last_id.trim_ascii();
        if response.is_some() || last_id.is_empty() || *is_in_event || self.has_polled_since_stop {
            return None;
        }
        self.has_polled_since_stop = self.listed.state.lock().stopped.is_some();
        let retry_ms = str::from_utf8(retry).ok().and_then(|it| it.trim().parse().ok());
        let wait = Duration::from_millis(retry_ms.unwrap_or(0)).max(MIN_POLL_INTERVAL);
        let (gate, (mut head, path)) = (self.gate.clone(), self.listed.request.clone());
        head.method = Method::GET;
        remove_if(&mut head.headers, |name| name == "mcp-method" || names_call(name));
        head.headers.insert("last-event-id", HeaderValue::from_bytes(last_id).ok()?);
        let polling = async move {
            // A client may poll sooner than it is asked to, and this one must before the call times out.
            sleep(wait.min(gate.upstream.patience / 2)).await;
            match gate.send_message(head, &path, Bytes::new(), None).await {
                Ok(rest) if rest.status().is_success() && is_event_stream(rest.headers()) => {
                    Polled::Rest(rest.into_body().restore_ids().into())
                }
                Ok(refusal) if !refusal.status().is_server_error() => Polled::Lost,
                _ => Polled::Away,
            }
        };
        Some(polling.boxed())
    }

    async fn is_reachable(&self) -> bool {
        let id = format!("{}-ping", self.listed.alias);
        let ping = serde_json::json!({"jsonrpc": "2.0", "id": id, "method": "ping"});
        send(&self.gate, self.listed.request.clone(), "ping", ping.to_string().into())
            .await
            .is_ok_and(|it| !it.is_server_error())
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
