//! Finds the server's report in events that are too long to keep, as their bytes pass.
//!
//! The last events of a Responses stream repeat the whole answer, and a payer can make them as long
//! as it likes. It also chooses some of their members, so only a `usage` in the right place counts.

/// No key that matters and no report is longer than this.
const MAX_KEPT_BYTES: usize = 4096;

#[derive(Default)]
pub struct Skimmer {
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
    /// The newest string, which is a member's key if a container follows it.
    string: Vec<u8>,
    /// Whether we are in the event's `response`.
    is_in_response: bool,
    /// The `usage` that is being read, and the depth at which it ends.
    open: Option<(Vec<u8>, usize)>,
    /// The newest whole `usage`.
    pub usage: Option<Vec<u8>>,
}

impl Skimmer {
    pub fn push(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            if let Some((usage, _)) = &mut self.open {
                keep(usage, byte);
            }
            if self.is_in_string {
                self.read_in_string(byte);
            } else {
                self.read_between_strings(byte);
            }
        }
    }

    fn read_in_string(&mut self, byte: u8) {
        // JSON has no line end in a string, so this was a quotation mark in a comment.
        self.is_in_string = !matches!(byte, b'\n' | b'\r') && (self.is_escaped || byte != b'"');
        self.is_escaped = !self.is_escaped && byte == b'\\';
        if self.is_in_string {
            keep(&mut self.string, byte);
        }
    }

    fn read_between_strings(&mut self, byte: u8) {
        match byte {
            b'"' => {
                self.is_in_string = true;
                self.string.clear();
            }
            b'{' | b'[' => {
                if self.depth == 1 {
                    self.is_in_response = self.string == b"response";
                }
                let is_reports_place = self.depth == 1 || (self.depth == 2 && self.is_in_response);
                if is_reports_place && self.string == b"usage" && self.open.is_none() {
                    self.open = Some((vec![byte], self.depth));
                }
                self.depth += 1;
            }
            b'}' | b']' => {
                self.depth = self.depth.saturating_sub(1);
                if let Some((usage, _)) = self.open.take_if(|(_, depth)| *depth == self.depth) {
                    self.usage = Some(usage);
                }
            }
            _ => {}
        }
    }
}

fn keep(kept: &mut Vec<u8>, byte: u8) {
    if kept.len() < MAX_KEPT_BYTES {
        kept.push(byte);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_servers_own_usage_is_found() {
        let cases = [
            (r#"data: {"usage":{"a":{"b":1}}}"#, Some(r#"{"a":{"b":1}}"#)),
            (r#"data: {"response":{"t":"}\"\\","usage":{"a":1}}}"#, Some(r#"{"a":1}"#)),
            (r#"data: {"response":{"usage":{"a":1},"metadata":{"usage":{}}}}"#, Some(r#"{"a":1}"#)),
            (r#"data: {"item":{"usage":{}},"response":{"text":"\"usage\":{}"}}"#, None),
            (": it's 5\" long\n\ndata: {\"usage\":{}}", Some("{}")),
        ];
        for (event, expected) in cases {
            let mut skimmer = Skimmer::default();
            event.bytes().for_each(|byte| skimmer.push(&[byte]));
            assert_eq!(skimmer.usage.as_deref(), expected.map(str::as_bytes), "{event}");
        }
    }
}
