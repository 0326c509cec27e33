//! Reads what an MCP server's answer to a call holds, as its bytes pass. A message may have any size,
//! and its payer chooses much of it, so only a member in the right place counts.

use std::mem::take;

use super::{
    mcp::REFUSALS,
    scan::{Scanner, Step, keep},
};

const MAX_EVENT_ID_BYTES: usize = 4096;

/// What one message of the answer is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Said {
    /// Progress or a log line.
    #[default]
    Interim,
    /// A request, to which the client owes a reply.
    Question,
    Response,
    /// Any error but a refusal.
    Error,
    /// A result with `isError`.
    ToolError,
    /// The server has not run the call.
    Refusal,
}

#[derive(Default)]
pub struct AnswerReader {
    /// It is `None` if the answer is one JSON message, and no stream of events.
    line: Option<Line>,
    is_after_cr: bool,
    message: MessageReader,
    /// How many messages came before the response.
    pub interim: usize,
    /// How many lines were comments, which servers send as keep-alives.
    pub comments: usize,
    /// Whether the last message was a question.
    pub has_asked: bool,
    pub response: Option<Said>,
    /// Whether the event that holds the response has ended too.
    pub is_over: bool,
    /// Whether an event had an `id`, with which a client can ask the server for the rest.
    pub is_resumable: bool,
    /// The values of the newest fields `id` and `retry`.
    pub last_id: Vec<u8>,
    pub retry: Vec<u8>,
    pub is_in_event: bool,
}

enum Line {
    /// The name of its field, so far.
    Name(Vec<u8>),
    Data,
    Id,
    Retry,
    Other,
}

impl AnswerReader {
    pub fn new(is_event_stream: bool) -> Self {
        Self { line: is_event_stream.then(|| Line::Name(Vec::new())), ..Self::default() }
    }

    /// Takes in bytes up to the end of an event, and returns how many.
    pub fn push_one_event(&mut self, bytes: &[u8]) -> usize {
        let is_end = |byte: &u8| {
            self.push(&[*byte]);
            !self.is_in_event
        };
        bytes.iter().position(is_end).map_or(bytes.len(), |at| at + 1)
    }

    pub fn push(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            self.is_in_event |= !matches!(byte, b'\r' | b'\n');
            let is_after_cr = std::mem::replace(&mut self.is_after_cr, byte == b'\r');
            match (&mut self.line, byte) {
                (Some(_), b'\n') if is_after_cr => {}
                (Some(line), b'\r' | b'\n') => {
                    if matches!(line, Line::Name(name) if name.is_empty()) {
                        self.is_in_event = false;
                        (self.is_over, self.message) =
                            (self.response.is_some(), Default::default());
                    }
                    *line = Line::Name(Vec::new());
                }
                (Some(Line::Name(name)), b':') => {
                    let name = name.strip_prefix("\u{feff}".as_bytes()).unwrap_or(name);
                    self.is_resumable |= name == b"id";
                    self.comments += usize::from(name.is_empty());
                    self.line = Some(match name {
                        b"data" => Line::Data,
                        b"id" => {
                            self.last_id.clear();
                            Line::Id
                        }
                        b"retry" => {
                            self.retry.clear();
                            Line::Retry
                        }
                        _ => Line::Other,
                    });
                }
                (Some(Line::Id), _) if self.last_id.len() < MAX_EVENT_ID_BYTES => {
                    self.last_id.push(byte)
                }
                (Some(Line::Retry), _) => keep(&mut self.retry, byte),
                (Some(Line::Name(name)), _) => keep(name, byte),
                (None | Some(Line::Data), _) if self.response.is_none() => {
                    match self.message.read(byte) {
                        Some(said @ (Said::Interim | Said::Question)) => {
                            self.interim += 1;
                            self.has_asked = said == Said::Question;
                        }
                        said => self.response = said,
                    }
                    self.is_over = self.line.is_none() && self.response.is_some();
                }
                _ => {}
            }
        }
    }
}

#[derive(Default)]
struct MessageReader {
    json: Scanner,
    said: Said,
}

impl MessageReader {
    /// Returns what the message is, at its last byte.
    fn read(&mut self, byte: u8) -> Option<Said> {
        let Step::Ended { depth, word, is_last } = self.json.read(byte)? else { return None };
        self.said = self.said.max(match (depth, self.json.keys()) {
            (1, [b"\"id\"", _]) => Said::Question,
            (1, [b"\"result\"", _]) => Said::Response,
            (1, [b"\"error\"", _]) => Said::Error,
            (2, [b"\"result\"", b"\"isError\""]) if word == b"true" => Said::ToolError,
            (2, [b"\"error\"", b"\"code\""])
                if REFUSALS.iter().any(|code| code.to_string().as_bytes() == word) =>
            {
                Said::Refusal
            }
            _ => Said::Interim,
        });
        (is_last && depth == 1).then(|| take(self).said)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_response_and_what_came_before_it_are_found_however_the_bytes_arrive() {
        let refusal = "data: {'error':{'code':-32602}}\r\n\r\n";
        let long = "x".repeat(100_000);
        let cases = [
            (format!("id: 1\ndata:\n\n: ping\n\n{refusal}"), 0, Some(Said::Refusal)),
            (format!("data: {{'method':'m'}}\n\n{refusal}"), 1, Some(Said::Refusal)),
            ("data: {'error':{'code':0}}\n\n".into(), 0, Some(Said::Error)),
            ("data: {'result':{'isError':true}}\n\n".into(), 0, Some(Said::ToolError)),
            (refusal.trim_end().into(), 0, None),
            (
                format!("data:{{'result':{{'a':'{long}',\rdata: 'isError' : true}}}}\r\r"),
                0,
                Some(Said::ToolError),
            ),
            (
                "data: {'result':{'a':{'isError':true},'isError':'true'}}\n\n".into(),
                0,
                Some(Said::Response),
            ),
            (
                "data: {'result':{'a':'\\',\\'isError\\':true}\\\\'}}\n\n".into(),
                0,
                Some(Said::Response),
            ),
            (": {'result':1}\ndata: {'params':{'result':1}}\n\n".into(), 1, None),
        ];
        for (answer, interim, response) in cases {
            let mut reader = AnswerReader::new(true);
            answer.replace('\'', "\"").bytes().for_each(|byte| reader.push(&[byte]));
            let found = (reader.interim, reader.response.filter(|_| reader.is_over));
            assert_eq!(found, (interim, response), "{answer:.80}");
            assert_eq!(reader.is_resumable, answer.starts_with("id"));
        }
    }
}
