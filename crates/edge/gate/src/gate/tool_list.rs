//! The paid calls of tools that this instance has sent, and what their payers have done about them.
//!
//! A tool that its payer stops may have had its effect, and one that hangs must be free. Once it is
//! stopped nobody can tell the two apart, so a call that says no more is in doubt.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use hyper::{header::HeaderValue, http::request::Parts};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::sync::Notify;

use super::tool_call::SESSION;

/// From this revision on a call has no session, and is cancelled by closing its connection.
const FIRST_WITHOUT_SESSIONS: &str = "2026-07-28";

#[derive(Default)]
pub struct ToolList {
    by_session: Mutex<HashMap<HeaderValue, Vec<Weak<Listed>>>>,
}

/// It is listed until it is dropped.
pub struct Listed {
    pub alias: String,
    /// The payer's own id.
    pub id: Value,
    /// Its request's head, and the route's spelling of the path.
    pub request: (Parts, String),
    pub state: Mutex<State>,
    /// Tells whoever reads the call's answer to close its connection.
    pub must_close: Notify,
}

#[derive(Clone, Copy, Default)]
pub struct State {
    pub is_cancelled: bool,
    pub stopped: Option<Stopped>,
    /// Whether the server has put a question to the client in the session's own stream meanwhile.
    pub was_asked: bool,
}

/// How a tool has been since its payer's stop was passed on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stopped {
    AtWork,
    Silent,
}

impl ToolList {
    pub fn add(&self, mut request: (Parts, String), id: &Value, alias: String) -> Arc<Listed> {
        // A call can outlive its connection.
        request.0.extensions.clear();
        let (state, must_close) = Default::default();
        let call = Arc::new(Listed { alias, id: id.clone(), request, state, must_close });
        if let Some(session) = call.session() {
            self.by_session.lock().entry(session.clone()).or_default().push(Arc::downgrade(&call));
        }
        call
    }

    pub fn in_session(&self, session: &HeaderValue) -> Vec<Arc<Listed>> {
        self.by_session
            .lock()
            .get(session)
            .into_iter()
            .flatten()
            .filter_map(Weak::upgrade)
            .collect()
    }

    /// It also forgets those that have ended, so call it now and then.
    pub fn all(&self) -> Vec<Arc<Listed>> {
        let mut sessions = self.by_session.lock();
        sessions.retain(|_, calls| {
            calls.retain(|it| it.strong_count() > 0);
            !calls.is_empty()
        });
        sessions.values().flatten().filter_map(Weak::upgrade).collect()
    }
}

impl Listed {
    pub fn session(&self) -> Option<&HeaderValue> {
        self.request.0.headers.get(SESSION)
    }

    pub fn is_cancelled_by_closing(&self) -> bool {
        let revision = self.request.0.headers.get("mcp-protocol-version");
        self.session().is_none() && revision.is_some_and(|it| it >= FIRST_WITHOUT_SESSIONS)
    }

    pub fn note_life(&self) {
        let mut state = self.state.lock();
        state.stopped = state.stopped.and(Some(Stopped::AtWork));
    }

    pub fn note_stop(&self) {
        self.state.lock().stopped.get_or_insert(Stopped::Silent);
    }
}
