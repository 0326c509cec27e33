//! Gives each paid MCP call a JSON-RPC id that no other request can have.
//!
//! A server sends a response to whichever request of the session last used its id. So under its payer's
//! id, a paid call could get a free one's error, and be credited, while a third took its result.

use std::{
    collections::{HashMap, hash_map::Entry},
    mem::take,
    sync::Arc,
};

use bytes::Bytes;
use hyper::header::HeaderValue;
use meterline_host::{Os, System};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::sync::oneshot;

/// An alias is this and then, in hex, a nonce, the payer's id, and after a hyphen the call's ticket. So any
/// instance can restore that id, even in a stream that was resumed.
const PREFIX: &str = "meterline-call-";
const NONCE_BYTES: usize = 8;
const MAX_TICKET_BYTES: usize = 64;
/// With its quotes.
const MAX_ALIAS: usize =
    PREFIX.len() + 2 * (NONCE_BYTES + crate::billing::MAX_ID_BYTES + MAX_TICKET_BYTES) + 3;
const KEY: [u8; 5] = *b"\"id\":";

/// The calls that run at this instance, by their sessions and their aliases.
#[derive(Clone, Default)]
pub struct Aliases(Arc<Mutex<HashMap<HeaderValue, HashMap<String, Listed>>>>);

struct Listed {
    /// The payer's own id.
    id: Value,
    /// A cancellation, and an end of the session, that wait until these are dropped.
    holds: [Option<oneshot::Sender<()>>; 2],
    /// Whether the payer's stop has been passed on.
    is_stopped: bool,
    /// Whether the server has put a question to the client in the session's own stream meanwhile.
    was_asked: bool,
}

/// It is listed until it is dropped.
pub struct Alias {
    pub text: String,
    pub id: Value,
    pub session: Option<HeaderValue>,
    list: Aliases,
}

impl Aliases {
    pub fn add(&self, session: Option<&HeaderValue>, id: &Value, ticket: &[u8]) -> Alias {
        let text = format!(
            "{PREFIX}{:016x}{}-{}",
            Os.random(),
            hex::encode(id.to_string()),
            hex::encode(ticket)
        );
        if let Some(session) = session {
            let call =
                Listed { id: id.clone(), holds: [None, None], is_stopped: false, was_asked: false };
            self.0.lock().entry(session.clone()).or_default().insert(text.clone(), call);
        }
        Alias { text, id: id.clone(), session: session.cloned(), list: self.clone() }
    }

    /// Notes that a payer would stop its call with this `id`, or all of a session's. Returns each one's
    /// alias, and what that stop must wait for, unless the same stop is waiting already.
    pub fn hold_stop(
        &self,
        session: &HeaderValue,
        id: Option<&Value>,
    ) -> Vec<(String, Option<oneshot::Receiver<()>>)> {
        let mut sessions = self.0.lock();
        let calls = sessions.get_mut(session).into_iter().flatten();
        // A tool may have told its payer the alias itself.
        let calls =
            calls.filter(|(alias, call)| id.is_none_or(|id| call.id == *id || *alias == id));
        let hold = |(alias, call): (&String, &mut Listed)| {
            let (place, (hold, released)) =
                (&mut call.holds[usize::from(id.is_none())], oneshot::channel());
            let is_first = place.is_none();
            place.get_or_insert(hold);
            (alias.clone(), is_first.then_some(released))
        };
        calls.take(if id.is_some() { 1 } else { usize::MAX }).map(hold).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub fn has_calls_in(&self, session: &HeaderValue) -> bool {
        self.0.lock().contains_key(session)
    }

    pub fn note_question(&self, session: &HeaderValue) {
        if let Some(calls) = self.0.lock().get_mut(session) {
            calls.values_mut().for_each(|call| call.was_asked = true);
        }
    }

    /// Notes that the end of a session is being passed on.
    pub fn note_end(&self, session: &HeaderValue) {
        if let Some(calls) = self.0.lock().get_mut(session) {
            calls.values_mut().for_each(|call| call.is_stopped = true);
        }
    }
}

impl Alias {
    /// The tool has shown that it does not hang, so any stop may now reach it.
    pub fn note_life(&self) {
        self.with_entry(|call| call.is_stopped |= take(&mut call.holds)[0].is_some());
    }

    pub fn was_asked(&self) -> bool {
        self.with_entry(|call| call.was_asked) == Some(true)
    }

    pub fn note_stop(&self) {
        self.with_entry(|call| call.is_stopped = true);
    }

    /// Whether this instance has passed on the payer's cancellation, or its end of the session.
    pub fn is_stopped(&self) -> bool {
        self.with_entry(|call| call.is_stopped) == Some(true)
    }

    fn with_entry<T>(&self, change: impl FnOnce(&mut Listed) -> T) -> Option<T> {
        self.list.0.lock().get_mut(self.session.as_ref()?)?.get_mut(&self.text).map(change)
    }
}

impl Drop for Alias {
    fn drop(&mut self) {
        if let Some(session) = self.session.take()
            && let Entry::Occupied(mut calls) = self.list.0.lock().entry(session)
        {
            calls.get_mut().remove(&self.text);
            if calls.get().is_empty() {
                calls.remove();
            }
        }
    }
}

/// Puts payers' ids back into an answer, and pads them with spaces, so that its length stays.
#[derive(Default)]
pub struct IdRestorer {
    /// The last bytes that were passed on, without white space.
    recent: [u8; KEY.len()],
    /// The start of an id that may be an alias.
    held: Vec<u8>,
    on_ticket: Option<Box<OnTicket>>,
}

type OnTicket = dyn Fn(&[u8]) + Send + Sync;

impl IdRestorer {
    /// One that also reports the ticket in each alias.
    pub fn reporting(on_ticket: Box<OnTicket>) -> Self {
        Self { on_ticket: Some(on_ticket), ..Self::default() }
    }

    pub fn held_bytes(&self) -> u64 {
        self.held.len() as u64
    }

    pub fn restore(&mut self, bytes: &[u8], is_last: bool) -> Bytes {
        let mut output = Vec::with_capacity(self.held.len() + bytes.len());
        for &byte in bytes {
            if !self.held.is_empty() {
                self.held.push(byte);
                if byte == b'"' || self.held.len() == MAX_ALIAS {
                    let text = take(&mut self.held);
                    let Some((id, ticket)) = parse_alias(&text) else {
                        output.extend(text);
                        continue;
                    };
                    self.on_ticket.iter().for_each(|report| report(&ticket));
                    output.extend(id);
                }
            } else if byte == b'"' && self.recent == KEY {
                (self.held, self.recent) = (vec![byte], Default::default());
            } else {
                output.push(byte);
                if !byte.is_ascii_whitespace() {
                    let [_, a, b, c, d] = self.recent;
                    self.recent = [a, b, c, d, byte];
                }
            }
        }
        if is_last {
            output.append(&mut self.held);
        }
        output.into()
    }
}

/// The payer's id, padded, and the ticket.
fn parse_alias(quoted: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
    let digits = quoted[1..].strip_prefix(PREFIX.as_bytes())?.strip_suffix(b"\"")?;
    let mut parts =
        digits.get(2 * NONCE_BYTES..)?.split(|it| *it == b'-').map(|it| hex::decode(it).ok());
    let mut id = parts.next()??;
    // Data that only looks like an alias must not change the structure around it.
    serde_json::from_slice::<Value>(&id).ok().filter(|it| it.to_string().as_bytes() == id)?;
    id.resize(quoted.len(), b' ');
    Some((id, parts.next().flatten().unwrap_or_default()))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_an_alias_that_is_an_id_is_restored_wherever_the_answer_is_cut() {
        for id in [json!(7), json!("a\"b"), json!("x".repeat(crate::billing::MAX_ID_BYTES - 2))] {
            let alias = Aliases::default().add(None, &id, &[7; MAX_TICKET_BYTES]);
            let result = json!({"id": "other", "text": alias.text});
            let sent = format!("{:#}", json!({"id": alias.text, "result": result})).into_bytes();
            for cut in 0..sent.len() {
                let (mut restorer, (start, end)) = (IdRestorer::default(), sent.split_at(cut));
                let got = [restorer.restore(start, false), restorer.restore(end, true)].concat();
                let message: Value = serde_json::from_slice(&got).unwrap();
                assert_eq!((message, got.len()), (json!({"id": id, "result": result}), sent.len()));
            }
        }
    }
}
