//! The paid calls of tools that this instance has sent, and what their payers have done about them.
//!
//! A tool that its payer stops may have had its effect, and one that hangs must be free. Once it is
//! stopped nobody can tell the two apart, so a call that says no more is in doubt.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Weak},
    time::Duration,
};

use hyper::{header::HeaderValue, http::request::Parts};
use meterline_orders::RETENTION_MS;
use parking_lot::Mutex;
use serde_json::Value;
use tokio::time::Instant;

use super::tool_call::SESSION;

/// The most calls that can still be cancelled after their servers have ended their streams.
const MAX_POLLED: usize = 4096;

#[derive(Default)]
pub struct ToolList {
    by_session: Mutex<HashMap<HeaderValue, Vec<Weak<Listed>>>>,
    /// Oldest first, and since when.
    polled: Mutex<VecDeque<(Arc<Listed>, Instant)>>,
}

/// It is listed until it is dropped.
pub struct Listed {
    pub alias: String,
    /// The payer's own id.
    pub id: Value,
    /// Its request's head, and the route's spelling of the path.
    pub request: (Parts, String),
    pub state: Mutex<State>,
}

#[derive(Clone, Copy, Default)]
pub struct State {
    pub is_cancelled: bool,
    pub stopped: Option<Stopped>,
    /// Whether the server has put a question to the client in the session's own stream meanwhile.
    pub was_asked: bool,
    /// Whether it is charged, and its client is to fetch the response.
    is_polled: bool,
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
        let call = Arc::new(Listed { alias, id: id.clone(), request, state: Mutex::default() });
        if let Some(session) = call.session() {
            self.by_session.lock().entry(session.clone()).or_default().push(Arc::downgrade(&call));
        }
        call
    }

    pub fn keep_polled(&self, call: Arc<Listed>) {
        call.state.lock().is_polled = true;
        let mut polled = self.polled.lock();
        if polled.len() == MAX_POLLED {
            polled.pop_front();
        }
        polled.push_back((call, Instant::now()));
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
        self.polled.lock().retain(|it| it.1.elapsed() < Duration::from_millis(RETENTION_MS));
        let mut sessions = self.by_session.lock();
        sessions.retain(|_, calls| {
            calls.retain(|it| it.strong_count() > 0);
            !calls.is_empty()
        });
        sessions.values().flatten().filter_map(Weak::upgrade).collect()
    }

    /// Whether a call runs, or has been left to its client within this time.
    pub fn has_any_within(&self, time: Duration) -> bool {
        let is_recent = self.polled.lock().back().is_some_and(|it| it.1.elapsed() < time);
        is_recent || self.all().iter().any(|it| !it.state.lock().is_polled)
    }
}

impl Listed {
    pub fn session(&self) -> Option<&HeaderValue> {
        self.request.0.headers.get(SESSION)
    }

    pub fn note_life(&self) {
        let mut state = self.state.lock();
        state.stopped = state.stopped.and(Some(Stopped::AtWork));
    }

    pub fn note_stop(&self) {
        self.state.lock().stopped.get_or_insert(Stopped::Silent);
    }
}
