//! The paid calls of tools that this instance has sent, and what their payers have done about them.
//!
//! A tool that its payer stops may have had its effect, and one that hangs must be free. Once it is
//! stopped nobody can tell the two apart, so its silence until then decides.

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

/// A tool that has begun or spoken within this time is at work.
const ALIVE_FOR: Duration = Duration::from_secs(5);
/// One that has been silent for this long may hang. The official clients give up after twice that.
const HUNG_AFTER: Duration = Duration::from_secs(30);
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

#[derive(Clone, Copy)]
pub struct State {
    last_life: Instant,
    pub is_cancelled: bool,
    pub stopped: Option<Stopped>,
    /// Whether the server has put a question to the client in the session's own stream meanwhile.
    pub was_asked: bool,
    /// Whether it is charged, and its client is to fetch the response.
    is_polled: bool,
}

/// How a tool was when its payer's stop was passed on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stopped {
    AtWork,
    Silent,
}

impl ToolList {
    pub fn add(&self, mut request: (Parts, String), id: &Value, alias: String) -> Arc<Listed> {
        // A call can outlive its connection.
        request.0.extensions.clear();
        let state = State {
            last_life: Instant::now(),
            is_cancelled: false,
            stopped: None,
            was_asked: false,
            is_polled: false,
        };
        let call = Arc::new(Listed { alias, id: id.clone(), request, state: state.into() });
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
        (state.last_life, state.stopped) =
            (Instant::now(), state.stopped.and(Some(Stopped::AtWork)));
    }

    pub fn note_stop(&self) {
        let mut state = self.state.lock();
        let may_hang = state.last_life.elapsed() >= HUNG_AFTER;
        state.stopped.get_or_insert(if may_hang { Stopped::Silent } else { Stopped::AtWork });
    }

    /// Whether a stop must wait for the tool's next message, now or after so much more silence.
    pub fn holds_stops(&self, ahead: Duration) -> bool {
        let State { last_life, stopped, is_polled, .. } = *self.state.lock();
        stopped.is_none()
            && !is_polled
            && (ALIVE_FOR - ahead..HUNG_AFTER).contains(&last_life.elapsed())
    }
}
