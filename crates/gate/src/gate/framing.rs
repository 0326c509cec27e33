//! What a body's own bytes say about where its message ends, for when the API's HTTP cannot be relied on.

use hyper::{
    HeaderMap,
    header::{CONTENT_ENCODING, CONTENT_TYPE},
};

const METHODS: [&str; 9] =
    ["GET", "HEAD", "POST", "PUT", "DELETE", "CONNECT", "OPTIONS", "TRACE", "PATCH"];

/// Whether an API that reads none of a request's body, or only some, could take the rest for a request.
///
/// A request line names a version. Lenient servers also take one that has only a method and a target,
/// with no end of line, and with any blank of Latin-1 between the two.
pub fn may_hold_request(body: &[u8]) -> bool {
    let is_blank = |byte: &u8| matches!(byte, 0..=b' ' | 0x85 | 0xa0);
    let has_method = |method: &&str| {
        memchr::memmem::find_iter(body, method)
            .any(|start| body.get(start + method.len()).is_some_and(is_blank))
    };
    body.windows(5).any(|it| it.eq_ignore_ascii_case(b"HTTP/")) || METHODS.iter().any(has_method)
}

/// Follows the brackets of a JSON document, to tell whether it has been cut short.
#[derive(Default)]
pub struct Brackets {
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
    /// Something other than an object or an array was at the top level, so nothing is concluded.
    is_unknown: bool,
}

impl Brackets {
    /// Gives one only for an answer that says that it is plain JSON in UTF-8.
    pub fn for_answer(headers: &HeaderMap) -> Option<Self> {
        let kind = headers.get(CONTENT_TYPE)?.to_str().ok()?.to_ascii_lowercase().replace(' ', "");
        let is_json = matches!(&*kind, "application/json" | "application/json;charset=utf-8");
        (is_json && !headers.contains_key(CONTENT_ENCODING)).then(Self::default)
    }

    pub fn read(&mut self, bytes: &[u8]) {
        for byte in bytes {
            match byte {
                _ if self.is_escaped => self.is_escaped = false,
                b'\\' if self.is_in_string => self.is_escaped = true,
                b'"' if self.depth > 0 => self.is_in_string = !self.is_in_string,
                _ if self.is_in_string => {}
                b'{' | b'[' => self.depth += 1,
                b'}' | b']' if self.depth > 0 => self.depth -= 1,
                _ => self.is_unknown |= self.depth == 0 && !byte.is_ascii_whitespace(),
            }
        }
    }

    pub fn is_cut_short(&self) -> bool {
        self.depth > 0 && !self.is_unknown
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_found_anywhere_in_a_body_and_in_any_form_that_a_server_takes() {
        let requests: [&[u8]; 5] = [
            b"padding GET /work HTTP/1.1\r\n\r\n",
            b"PROPFIND /work http/1.1",
            b"GET work",
            b"xxPOST\t/work x",
            b"GET\xa0/work",
        ];
        assert!(requests.into_iter().all(may_hold_request));
        assert!(!may_hold_request(br#"{"method": "GET", "url": "http://a/b", "q": "get it"}"#));
    }

    #[test]
    fn every_part_of_a_document_is_cut_short_and_nothing_else_is() {
        let is_cut_short = |text: &[u8]| {
            let mut brackets = Brackets::default();
            text.chunks(3).for_each(|piece| brackets.read(piece));
            brackets.is_cut_short()
        };
        let document = br#"{"rows": [1, {"a": "]}\"}\\"}, []], "b": "["}"#;
        assert!((1..document.len()).all(|end| is_cut_short(&document[..end])));
        for whole in [&document[..], b"", b"12", br#""[""#, b"{}\n[]\n", b"no JSON {"] {
            assert!(!is_cut_short(whole));
        }
    }
}
