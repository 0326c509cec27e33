//! Gives each paid MCP call a JSON-RPC id that no other request can have.
//!
//! A server sends a response to whichever request of the session last used its id. So under its payer's
//! id, a paid call could get a free one's error, and be credited, while a third took its result.

use std::{collections::HashMap, mem::take, sync::Arc};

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

/// A session, and a payer's id as JSON.
type Name = (HeaderValue, String);

/// The aliases of the calls that run at this instance, which their cancellations need.
#[derive(Clone, Default)]
pub struct Aliases(Arc<Mutex<HashMap<Name, String>>>);

/// It is listed until it is dropped.
pub struct Alias {
    pub text: String,
    name: Option<Name>,
    list: Aliases,
}

impl Aliases {
    pub fn add(&self, session: Option<&HeaderValue>, id: &Value) -> Alias {
        let text = format!("{PREFIX}{:016x}{}", Os.random(), hex::encode(id.to_string()));
        let name = session.map(|session| (session.clone(), id.to_string()));
        self.0.lock().extend(name.clone().map(|name| (name, text.clone())));
        Alias { text, name, list: self.clone() }
    }

    pub fn find(&self, session: Option<&HeaderValue>, id: &Value) -> Option<String> {
        self.0.lock().get(&(session?.clone(), id.to_string())).cloned()
    }
}

impl Drop for Alias {
    fn drop(&mut self) {
        if let Some(name) = &self.name {
            self.list.0.lock().remove(name);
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
    _alias: Option<Alias>,
}

impl IdRestorer {
    /// It keeps the `alias` listed for as long as the answer lasts.
    pub fn new(alias: Option<Alias>) -> Self {
        Self { _alias: alias, ..Self::default() }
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
