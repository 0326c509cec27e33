//! Finds the server's report in events that are too long to keep, as their bytes pass.
//!
//! The last events of a Responses stream repeat the whole answer, and a payer can make them as long
//! as it likes. It also chooses some of their members, so only a `usage` in the right place counts.

use super::scan::{Scanner, Step};

/// No report is longer than this.
const MAX_KEPT_BYTES: usize = 4096;

#[derive(Default)]
pub struct Skimmer {
    json: Scanner,
    /// The `usage` that is being read, and the depth of its members.
    open: Option<(Vec<u8>, usize)>,
    /// The newest whole `usage`.
    pub usage: Option<Vec<u8>>,
}

impl Skimmer {
    pub fn push(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            if let Some((usage, _)) = self.open.as_mut().filter(|it| it.0.len() < MAX_KEPT_BYTES) {
                usage.push(byte);
            }
            match (self.json.read(byte), self.json.keys()) {
                (Some(Step::Opened { depth: depth @ 1 }), [b"\"usage\"", _])
                | (Some(Step::Opened { depth: depth @ 2 }), [b"\"response\"", b"\"usage\""]) => {
                    self.open = Some((vec![byte], depth + 1));
                }
                (Some(Step::Ended { depth, is_last: true, .. }), _) => {
                    if let Some((usage, _)) = self.open.take_if(|it| it.1 == depth) {
                        self.usage = Some(usage);
                    }
                }
                _ => {}
            }
        }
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
