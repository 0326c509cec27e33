//! Cuts a stream of server-sent events into whole events, and counts the tokens in each. Pure.

use std::{borrow::Cow, collections::BTreeMap};

use bytes::{Bytes, BytesMut};
use serde::Deserialize;
use serde_json::value::RawValue;

/// The last event of an answer may repeat all of it.
const LONGEST: usize = 4 << 20;

#[derive(Debug)]
pub struct Event {
    /// As they came, with the blank line.
    pub bytes: Bytes,
    pub tokens: u64,
    /// Whether it is `[DONE]`, after which clients read no more.
    pub last: bool,
}

#[derive(Default)]
pub struct Splitter {
    buffer: BytesMut,
    /// Where the line being read starts, and how far it has been searched for its end.
    line: usize,
    searched: usize,
}

impl Splitter {
    pub fn push(&mut self, bytes: &[u8]) -> Result<(), &'static str> {
        if self.buffer.len() > LONGEST {
            return Err("it sent an event of more than 4 MiB");
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    pub fn next(&mut self) -> Option<Event> {
        while let Some(at) = memchr::memchr(b'\n', &self.buffer[self.searched..]) {
            let end = self.searched + at + 1;
            if matches!(&self.buffer[self.line..end], b"\n" | b"\r\n") {
                (self.line, self.searched) = (0, 0);
                return Some(Event::new(self.buffer.split_to(end).freeze()));
            }
            (self.line, self.searched) = (end, end);
        }
        self.searched = self.buffer.len();
        None
    }

    /// Completes the last event, for an upstream that ends without a blank line.
    pub fn end(&mut self) {
        if !self.buffer.is_empty() {
            let lacking = if self.buffer.ends_with(b"\n") { "\n" } else { "\n\n" };
            self.buffer.extend_from_slice(lacking.as_bytes());
        }
    }
}

impl Event {
    fn new(bytes: Bytes) -> Self {
        let ends = memchr::memchr_iter(b'\n', &bytes);
        let lines = ends.scan(0, |start, end| Some(&bytes[std::mem::replace(start, end + 1)..end]));
        let mut parts = lines.filter_map(|line| line.strip_prefix(b"data:")).map(Cow::from);
        let first = parts.next().unwrap_or_default();
        let data = parts.fold(first, |mut data, part| {
            data.to_mut().extend([b'\n'].iter().chain(&*part));
            data
        });
        let (tokens, last) = match data.trim_ascii() {
            b"" => (0, false),
            b"[DONE]" => (0, true),
            // What we cannot read may well be output, so it is not free.
            data => (Chunk::read(data).and_then(Chunk::tokens).unwrap_or(1), false),
        };
        Self { bytes, tokens, last }
    }
}

#[derive(Deserialize)]
struct Chunk<'a> {
    #[serde(borrow)]
    choices: Option<Vec<Choice<'a>>>,
    #[serde(rename = "type")]
    kind: Option<&'a str>,
    error: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct Choice<'a> {
    #[serde(borrow)]
    text: Option<&'a RawValue>,
    delta: Option<BTreeMap<&'a str, &'a RawValue>>,
}

impl<'a> Chunk<'a> {
    /// Checking all the text at once is cheaper than checking each string.
    fn read(data: &'a [u8]) -> Option<Self> {
        serde_json::from_str(str::from_utf8(data).ok()?).ok()
    }

    fn tokens(self) -> Option<u64> {
        let filled = |value: &RawValue| !matches!(value.get(), "null" | "\"\"" | "[]" | "{}");
        let has_output = |choice: &&Choice| {
            let mut delta = choice.delta.iter().flatten();
            choice.text.is_some_and(filled) || delta.any(|(&key, it)| key != "role" && filled(it))
        };
        match (&self.choices, self.kind) {
            (Some(choices), _) => Some(choices.iter().filter(has_output).count() as u64),
            (None, Some(kind)) => {
                Some((kind.ends_with(".delta") || kind == "content_block_delta").into())
            }
            (None, None) => self.error.map(|_| 0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EVENTS: [(&str, u64); 14] = [
        (r#"data: {"choices":[{"delta":{"role":"assistant","content":""}}]}"#, 0),
        (r#"data: {"choices":[{"delta":{"content":"a\n\nb"},"finish_reason":null}]}"#, 1),
        (r#"data:{"choices":[{"delta":{"content":null,"reasoning":"hm"}}]}"#, 1),
        (r#"data: {"choices":[{"delta":{"tool_calls":[{"index":0}]}}]}"#, 1),
        (r#"data: {"choices":[{"text":"a"},{"text":""},{"text":"b"}]}"#, 2),
        (r#"data: {"choices":[{"delta":{},"finish_reason":"stop"}]}"#, 0),
        (r#"data: {"choices":[],"usage":{"completion_tokens":5}}"#, 0),
        ("event: x\ndata: {\"type\":\"response.output_text.delta\",\ndata: \"delta\":\"a\"}", 1),
        (r#"data: {"type":"response.completed"}"#, 0),
        (r#"data: {"error":{"message":"no"}}"#, 0),
        (r#"data: {"token":"of some other format"}"#, 1),
        ("data: plain text", 1),
        (": keep-alive", 0),
        ("data: [DONE]", 0),
    ];

    #[test]
    fn events_and_their_tokens_do_not_depend_on_how_the_bytes_arrive() {
        for (newline, piece) in [("\n", 1), ("\n", 7), ("\r\n", 1), ("\r\n", 10_000)] {
            let sent = EVENTS.map(|(event, _)| format!("{event}\n\n").replace('\n', newline));
            let (mut splitter, mut events) = (Splitter::default(), Vec::new());
            for piece in sent.concat().as_bytes().chunks(piece) {
                splitter.push(piece).unwrap();
                events.extend(std::iter::from_fn(|| splitter.next()));
            }
            assert_eq!(events.len(), EVENTS.len());
            for ((event, sent), (_, tokens)) in events.iter().zip(&sent).zip(EVENTS) {
                assert_eq!(event.bytes, sent);
                assert_eq!((event.tokens, event.last), (tokens, sent.contains("DONE")), "{sent}");
            }
        }
    }

    #[test]
    fn an_unfinished_event_is_bounded_and_not_lost() {
        let mut splitter = Splitter::default();
        splitter.push(b"data: a").unwrap();
        splitter.end();
        assert_eq!(splitter.next().unwrap().bytes, "data: a\n\n");
        let pushed = (0..100).take_while(|_| splitter.push(&[b'a'; 1 << 20]).is_ok()).count();
        assert_eq!(pushed, 5);
    }
}
