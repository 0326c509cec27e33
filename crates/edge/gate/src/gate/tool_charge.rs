//! Decides whether a call of a tool is charged, as the table in `docs/mcp.md` has it.
//!
//! A call with no response is free, unless its payer brought that about or can still fetch one. It may
//! have had the tool's effect or its progress by then.

use std::{sync::Arc, time::Duration};

use hyper::{StatusCode, header::HeaderValue, http::request::Parts};
use tokio::time::{sleep, timeout};

use super::{Gate, call_alias::Alias, headers::remove_if, tool_call::SESSION};
use crate::billing::{AnswerReader, Message, Said};

/// A server that is stopping may end its streams just before it closes its port.
const TIME_TO_STOP: Duration = Duration::from_millis(500);
/// How long a server has for a message of the gateway's own.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// A paid call that has been sent to its server.
pub struct ToolCall {
    pub gate: Arc<Gate>,
    /// Its request's head, and the route's spelling of the path.
    pub request: (Parts, String),
    pub alias: Alias,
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
}

impl ToolCall {
    pub async fn is_charged(&self, stop: Stop) -> bool {
        let AnswerReader { interim, response, is_resumable, .. } = self.answer;
        match response {
            Some(Said::Refusal) => interim > 0,
            Some(Said::ToolError) => interim > 0 || !self.has_free_errors,
            Some(_) => true,
            None if stop == Stop::HungUp || self.alias.is_given_up() => true,
            None => {
                // The payer of a call that timed out was given no event to resume from.
                let may_resume =
                    is_resumable && stop != Stop::TimedOut && (stop == Stop::Ended || interim > 0);
                let may_be_ended_elsewhere = stop != Stop::BrokeOff
                    && self.request.0.headers.contains_key(SESSION)
                    && self.gate.instance.keeper.orders().is_shared();
                (may_resume || may_be_ended_elsewhere)
                    && match self.ping().await {
                        // It may have fetched the response meanwhile, and left.
                        _ if self.alias.is_given_up() => true,
                        Some(StatusCode::NOT_FOUND) => may_be_ended_elsewhere,
                        status => may_resume && status.is_some_and(|it| !it.is_server_error()),
                    }
            }
        }
    }

    /// Tells the server to stop work that nobody will pay for.
    pub async fn cancel(&self) {
        self.send("notifications/cancelled", Message::cancellation_of(&self.alias.text)).await;
    }

    /// A server that is up answers 404 once the call's session has been ended.
    async fn ping(&self) -> Option<StatusCode> {
        sleep(TIME_TO_STOP).await;
        let id = format!("{}-ping", self.alias.text);
        let ping = serde_json::json!({"jsonrpc": "2.0", "id": id, "method": "ping"});
        self.send("ping", ping.to_string().into()).await
    }

    /// Sends a message in the call's session.
    async fn send(&self, method: &'static str, body: Vec<u8>) -> Option<StatusCode> {
        let (mut head, path) = self.request.clone();
        remove_if(&mut head.headers, |name| name == "mcp-name" || name.starts_with("mcp-param-"));
        head.headers.insert("mcp-method", HeaderValue::from_static(method));
        let sent = timeout(
            REPLY_TIMEOUT,
            Box::pin(self.gate.send_message(head, &path, body.into(), None)),
        );
        Some(sent.await.ok()?.ok()?.status())
    }
}
