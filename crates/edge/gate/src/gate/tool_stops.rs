//! Passes on a client's cancellation of a call, and its end of a session, once no paid call
//! [holds them back](Listed::holds_stops).

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use hyper::{StatusCode, header::HeaderValue, http::request::Parts};
use serde_json::Value;
use tokio::time::sleep;

use super::{
    Gate, TICK, busy,
    call_alias::is_alias,
    tool_call::SESSION,
    tool_charge::cancel,
    tool_list::Listed,
    tool_notes::{LOOK_INTERVAL, News, Posted},
    upstream::passed_on,
};
use crate::http::{self, Response};

impl Gate {
    pub(super) async fn cancel_call(
        self: &Arc<Self>,
        head: Parts,
        path: &str,
        id: &Value,
        body: Vec<u8>,
    ) -> Response {
        let accepted = || http::typed(StatusCode::ACCEPTED, "application/json", "");
        if let Some(session) = head.headers.get(SESSION) {
            // A tool may have told its payer the alias itself.
            let calls = self.tools.in_session(session);
            if let Some(call) = calls.iter().rfind(|it| it.id == *id || *id == it.alias) {
                self.cancel_soon(call);
                return accepted();
            }
            self.post(session, News::Cancelled(id)).await;
        }
        match is_alias(id) {
            true => accepted(),
            false => passed_on(self.send_message(head, path, body.into(), None).await),
        }
    }

    pub(super) fn cancel_soon(self: &Arc<Self>, call: &Arc<Listed>) {
        if std::mem::replace(&mut call.state.lock().is_cancelled, true) {
            return;
        }
        let (gate, listed) = (self.clone(), Arc::downgrade(call));
        tokio::spawn(async move {
            while listed.upgrade().is_some_and(|it| it.holds_stops(Duration::ZERO)) {
                sleep(TICK).await;
            }
            if let Some(call) = listed.upgrade() {
                call.note_stop();
                cancel(&gate, &call).await;
            }
        });
    }

    pub(super) async fn end_session(self: &Arc<Self>, mut head: Parts, path: &str) -> Response {
        if let Some(session) = head.headers.get(SESSION).cloned() {
            match self.note_end(&session).await {
                Posted::Saved => {}
                Posted::Failed => return busy("the session cannot be ended just now"),
                Posted::Held => {
                    if self.ending_sessions.lock().insert(session.clone()) {
                        head.extensions.clear();
                        tokio::spawn(self.clone().end_later(head, path.into(), session));
                    }
                    return Response::default();
                }
            }
        }
        passed_on(self.send_message(head, path, Bytes::new(), None).await)
    }

    async fn end_later(self: Arc<Self>, head: Parts, path: String, session: HeaderValue) {
        let mut posted = Posted::Held;
        while posted == Posted::Held {
            sleep(LOOK_INTERVAL).await;
            posted = self.note_end(&session).await;
        }
        if posted == Posted::Saved {
            let _ = self.send_message(head, &path, Bytes::new(), None).await;
        }
        self.ending_sessions.lock().remove(&session);
    }

    /// If this is saved, the end must be passed on.
    async fn note_end(self: &Arc<Self>, session: &HeaderValue) -> Posted {
        if self.tools.in_session(session).iter().any(|it| it.holds_stops(Duration::ZERO)) {
            return Posted::Held;
        }
        let posted = self.post(session, News::Ended).await;
        if posted == Posted::Saved {
            self.tools.in_session(session).iter().for_each(|it| it.note_stop());
        }
        posted
    }
}
