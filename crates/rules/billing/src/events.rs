//! Splits a stream of server-sent events into whole events.
//!
//! A line ends with LF, CRLF or a lone CR, as the standard has it. The splitter changes each of them
//! to LF. So every client finds the same events that the gateway billed, including the many clients
//! that do not know a lone CR.

use std::borrow::Cow;

/// The longest event. The last one of an answer may repeat all of it.
const MAX_EVENT_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct Splitter {
    buffer: Vec<u8>,
    /// Where the next event starts in the buffer.
    start: usize,
    /// How much of the buffer is known to hold no end of an event.
    searched: usize,
    /// Whether the last byte was a CR, so that an LF which comes next is part of the same line end.
    after_cr: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub struct EventTooLong;

impl Splitter {
    /// Adds bytes. The caller must take all complete events before it adds more.
    pub fn push(&mut self, bytes: &[u8]) -> Result<(), EventTooLong> {
        self.push_within(bytes, MAX_EVENT_BYTES)
    }

    /// The same, with another bound on an event.
    pub fn push_within(&mut self, mut bytes: &[u8], most: usize) -> Result<(), EventTooLong> {
        self.buffer.drain(..self.start);
        self.searched -= self.start;
        self.start = 0;
        if self.buffer.len() > most {
            return Err(EventTooLong);
        }
        while !bytes.is_empty() {
            if self.after_cr {
                bytes = bytes.strip_prefix(b"\n").unwrap_or(bytes);
            }
            let cr = memchr::memchr(b'\r', bytes);
            self.after_cr = cr.is_some();
            let Some(cr) = cr else {
                self.buffer.extend_from_slice(bytes);
                break;
            };
            self.buffer.extend_from_slice(&bytes[..cr]);
            self.buffer.extend_from_slice(b"\n");
            bytes = &bytes[cr + 1..];
        }
        Ok(())
    }

    /// The next complete event, with the blank line that ends it.
    #[allow(clippy::should_implement_trait, reason = "an event borrows from the splitter")]
    pub fn next(&mut self) -> Option<&[u8]> {
        while let Some(offset) = memchr::memchr(b'\n', &self.buffer[self.searched..]) {
            let at = self.searched + offset;
            self.searched = at + 1;
            if at == self.start || self.buffer[at - 1] == b'\n' {
                let start = std::mem::replace(&mut self.start, at + 1);
                return Some(&self.buffer[start..=at]);
            }
        }
        self.searched = self.buffer.len();
        None
    }

    /// Takes the bytes of the event that was too long.
    pub fn take_unfinished(&mut self) -> Vec<u8> {
        std::mem::take(self).buffer
    }

    /// Completes the last event, for a server that ends its stream without a blank line.
    pub fn end(&mut self) {
        if self.start < self.buffer.len() {
            let missing = if self.buffer.ends_with(b"\n") { "\n" } else { "\n\n" };
            self.buffer.extend_from_slice(missing.as_bytes());
        }
    }
}

/// The `data` lines of an event, joined by spaces, which mean the same to JSON as line ends.
pub fn data(event: &[u8]) -> Cow<'_, [u8]> {
    let mut data = Cow::default();
    let mut start = 0;
    for end in memchr::memchr_iter(b'\n', event) {
        match event[start..end].strip_prefix(b"data:") {
            Some(part) if <[u8]>::is_empty(&data) => data = Cow::Borrowed(part.trim_ascii()),
            Some(part) => data = Cow::Owned([&*data, part.trim_ascii()].join(&b' ')),
            None => {}
        }
        start = end + 1;
    }
    data
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each event, and its data.
    const EVENTS: [(&str, &str); 5] = [
        ("data: {\"text\":\"a\\n\\nb\"}\n\n", "{\"text\":\"a\\n\\nb\"}"),
        ("data:{}\n\n", "{}"),
        ("event: x\ndata: [1,\ndata: 2]\nid: 7\n\n", "[1, 2]"),
        (": keep-alive\n\n", ""),
        ("data: [DONE]\n\n", "[DONE]"),
    ];

    #[test]
    fn events_do_not_depend_on_line_ends_or_on_how_the_bytes_arrive() {
        for line_end in ["\n", "\r\n", "\r"] {
            for piece_size in [1, 2, 7, 10_000] {
                let sent = EVENTS.map(|(event, _)| event.replace('\n', line_end)).concat();
                let mut splitter = Splitter::default();
                let mut events = Vec::new();
                for piece in sent.as_bytes().chunks(piece_size) {
                    splitter.push(piece).unwrap();
                    events.extend(std::iter::from_fn(|| splitter.next().map(<[u8]>::to_vec)));
                }
                assert_eq!(
                    events,
                    EVENTS.map(|(event, _)| event.as_bytes()),
                    "{line_end:?} {piece_size}"
                );
            }
        }
        for (event, expected) in EVENTS {
            assert_eq!(data(event.as_bytes()), expected.as_bytes());
        }
    }

    #[test]
    fn an_unfinished_event_is_bounded_and_not_lost() {
        let mut splitter = Splitter::default();
        splitter.push(b"data: a").unwrap();
        splitter.end();
        assert_eq!(splitter.next().unwrap(), b"data: a\n\n");
        let pushed = (0..100).take_while(|_| splitter.push(&[b'a'; 1 << 20]).is_ok()).count();
        assert_eq!(pushed, 5);
    }
}
