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

/// An alias is this and then, in hex, a nonce and the payer's id. So any instance can restore that id,
/// even in a stream that was resumed.
const PREFIX: &str = "meterline-call-";
const NONCE_BYTES: usize = 8;
/// With its quotes.
const MAX_ALIAS: usize = PREFIX.len() + 2 * (NONCE_BYTES + crate::billing::MAX_ID_BYTES) + 2;
const KEY: [u8; 5] = *b"\"id\":";

/// The calls that run at this instance, by their sessions and their aliases.
#[derive(Clone, Default)]
pub struct Aliases(Arc<Mutex<HashMap<HeaderValue, HashMap<String, Listed>>>>);

struct Listed {
    /// The payer's own id.
    id: Value,
    is_given_up: bool,
}

/// It is listed until it is dropped.
pub struct Alias {
    pub text: String,
    session: Option<HeaderValue>,
    list: Aliases,
}

impl Aliases {
    pub fn add(&self, session: Option<&HeaderValue>, id: &Value) -> Alias {
        let text = format!("{PREFIX}{:016x}{}", Os.random(), hex::encode(id.to_string()));
        if let Some(session) = session {
            let call = Listed { id: id.clone(), is_given_up: false };
            self.0.lock().entry(session.clone()).or_default().insert(text.clone(), call);
        }
        Alias { text, session: session.cloned(), list: self.clone() }
    }

    /// Notes that a payer cancels its call with this `id`, and returns that call's alias.
    /// A tool may have told it the alias itself.
    pub fn cancel(&self, session: Option<&HeaderValue>, id: &Value) -> Option<String> {
        let mut sessions = self.0.lock();
        let (alias, call) =
            sessions.get_mut(session?)?.iter_mut().find(|it| it.1.id == *id || it.0 == id)?;
        call.is_given_up = true;
        Some(alias.clone())
    }

    pub fn end_session(&self, session: &HeaderValue) {
        if let Some(calls) = self.0.lock().get_mut(session) {
            calls.values_mut().for_each(|call| call.is_given_up = true);
        }
    }
}

impl Alias {
    /// Whether the payer has cancelled the call or ended its session, at this instance.
    pub fn is_given_up(&self) -> bool {
        self.session.as_ref().is_some_and(|it| self.list.0.lock()[it][&self.text].is_given_up)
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
}

impl IdRestorer {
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
                    output.extend(payers_id(&text).unwrap_or(text));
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

fn payers_id(quoted: &[u8]) -> Option<Vec<u8>> {
    let digits = quoted[1..].strip_prefix(PREFIX.as_bytes())?.strip_suffix(b"\"")?;
    let mut id = hex::decode(digits.get(2 * NONCE_BYTES..)?).ok()?;
    // Data that only looks like an alias must not change the structure around it.
    serde_json::from_slice::<Value>(&id).ok().filter(|it| it.to_string().as_bytes() == id)?;
    id.resize(quoted.len(), b' ');
    Some(id)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_an_alias_that_is_an_id_is_restored_wherever_the_answer_is_cut() {
        for id in [json!(7), json!("a\"b"), json!("x".repeat(crate::billing::MAX_ID_BYTES - 2))] {
            let alias = Aliases::default().add(None, &id);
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
