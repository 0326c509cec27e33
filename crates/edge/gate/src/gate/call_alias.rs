//! Gives each paid MCP call a JSON-RPC id that no other request can have.
//!
//! A server sends a response to whichever request of the session last used its id. So under its payer's
//! id, a paid call could get a free one's error, and be credited, while a third took its result.

use std::mem::take;

use bytes::Bytes;
use meterline_host::{Os, System};
use serde_json::Value;

/// An alias is this and then, in hex, a nonce, the payer's id, and after a hyphen the call's ticket. So any
/// instance can restore that id, even in a stream that was resumed.
const PREFIX: &str = "meterline-call-";
const NONCE_BYTES: usize = 8;
const MAX_TICKET_BYTES: usize = 72;
/// With its quotes.
const MAX_ALIAS: usize =
    PREFIX.len() + 2 * (NONCE_BYTES + crate::billing::MAX_ID_BYTES + MAX_TICKET_BYTES) + 3;
const KEY: [u8; 5] = *b"\"id\":";

pub fn new_alias(id: &Value, ticket: &[u8]) -> String {
    format!("{PREFIX}{:016x}{}-{}", Os.random(), hex::encode(id.to_string()), hex::encode(ticket))
}

pub fn is_alias(id: &Value) -> bool {
    id.as_str().is_some_and(|it| it.starts_with(PREFIX))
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
        self.restore_and_report(bytes, is_last, |_, _| ())
    }

    /// It reports the payer's id and the ticket in each alias.
    pub fn restore_and_report(
        &mut self,
        bytes: &[u8],
        is_last: bool,
        mut report: impl FnMut(&[u8], &[u8]),
    ) -> Bytes {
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
                    report(&id, &ticket);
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
            let alias = new_alias(&id, &[7; MAX_TICKET_BYTES]);
            let result = json!({"id": "other", "text": alias});
            let sent = format!("{:#}", json!({"id": alias, "result": result})).into_bytes();
            for cut in 0..sent.len() {
                let (mut restorer, (start, end)) = (IdRestorer::default(), sent.split_at(cut));
                let got = [restorer.restore(start, false), restorer.restore(end, true)].concat();
                let message: Value = serde_json::from_slice(&got).unwrap();
                assert_eq!((message, got.len()), (json!({"id": id, "result": result}), sent.len()));
            }
        }
    }
}
