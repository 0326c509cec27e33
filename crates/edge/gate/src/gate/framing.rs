//! What a body's own bytes say about where its message ends, for when the API's HTTP cannot be relied on.

use memchr::{memchr_iter, memchr2_iter, memchr3_iter};

const METHODS: [&str; 9] =
    ["GET", "HEAD", "POST", "PUT", "DELETE", "CONNECT", "OPTIONS", "TRACE", "PATCH"];

/// Whether an API that reads none of a request's body, or only some, could take the rest for a request.
///
/// A request line names a version. Lenient servers also take one that has only a method and a target,
/// with no end of line, and with any blank of Latin-1 between the two.
pub fn may_hold_request(body: &[u8]) -> bool {
    let is_blank = |byte: &u8| matches!(byte, 0..=b' ' | 0x85 | 0xa0);
    let ends_version = |end: usize| {
        body[..end].last_chunk::<4>().is_some_and(|it| it.eq_ignore_ascii_case(b"HTTP"))
    };
    let ends_method = |last: usize| {
        body.get(last + 1).is_some_and(is_blank)
            && METHODS.iter().any(|it| body[..=last].ends_with(it.as_bytes()))
    };
    // Each method ends in one of these letters.
    let letters = memchr3_iter(b'T', b'D', b'E', body).chain(memchr2_iter(b'S', b'H', body));
    memchr_iter(b'/', body).any(ends_version) || { letters }.any(ends_method)
}

/// Whether this is one JSON object or array. No longer JSON text begins with one, but for blanks.
pub fn is_whole_json(body: &[u8]) -> bool {
    matches!(body.trim_ascii_start(), [b'{' | b'[', ..])
        && serde_json::from_slice::<serde::de::IgnoredAny>(body).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_start_of_a_json_text_passes_for_a_whole_one() {
        for text in [r#" {"a": ["}", {}], "b": 10}"#, "[[], [1]]", "1234", r#""{}""#] {
            assert!((0..text.len()).all(|cut| !is_whole_json(&text.as_bytes()[..cut])), "{text}");
            assert_eq!(is_whole_json(text.as_bytes()), text.ends_with(['}', ']']));
        }
    }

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
        assert!(METHODS.iter().all(|it| may_hold_request(format!("{it} /").as_bytes())));
        assert!(!may_hold_request(br#"{"method": "GET", "url": "http://a/b", "q": "get it"}"#));
    }
}
